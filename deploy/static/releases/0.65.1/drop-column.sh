#!/bin/sh
# Usage: drop-column.sh DATABASE COLUMN. Succeeds also if `products` has no such column.
set -eu
database=$1 column=$2
run_sql() { sqlite3 -cmd ".timeout 10000" "$database" "$1"; }
count=$(run_sql "SELECT count(*) FROM pragma_table_info('products') WHERE name = '$column'")
[ "$count" = 0 ] || run_sql "ALTER TABLE products DROP COLUMN $column"
