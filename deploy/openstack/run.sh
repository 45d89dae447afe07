#!/bin/sh
# Usage: run.sh ENVIRONMENT MARKER PIN PROGRAM [ARGUMENT...]
# Runs a Nova program with its compute RPC version pinned to PIN, unless the file MARKER exists.
[ -e "$2" ] || export OS_UPGRADE_LEVELS__COMPUTE="$3"
program=$1/bin/$4
shift 4
exec "$program" "$@"
