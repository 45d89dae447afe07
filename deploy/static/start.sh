#!/usr/bin/env bash
# Starts the example fleet in $FLEET, on loopback: PostgreSQL for the journal, HAProxy, three node
# agents on release 0.64.8, and three servers.
set -euo pipefail
example=$(realpath "$(dirname "$0")")
cd "$FLEET"
mkdir bundles logs pids

# Runs a daemon in the background. $1 names its log and its PID file.
start_daemon() {
    "${@:2}" >"logs/$1.log" 2>&1 </dev/null &
    echo $! >"pids/$1"
}

# Issues the certificate of $1 with the role $2, and prints its TOML table.
issue_certificate() {
    hitless certificate issue "$1" --role "$2" --address 127.0.0.1 >/dev/null
    local directory=$FLEET/authority/issued/$1
    printf '{ authority = "%s/authority.crt", certificate = "%s/node.crt", key = "%s/node.key" }' \
        "$directory" "$directory" "$directory"
}

install -d -o postgres journal
postgres=(setpriv --reuid postgres --regid postgres --clear-groups)
(umask 077 && head -c 24 /dev/urandom | base64 >journal.password)
chown postgres journal.password
"${postgres[@]}" /usr/lib/postgresql/15/bin/initdb -D journal -E UTF8 \
    --auth scram-sha-256 --pwfile journal.password >/dev/null
start_daemon postgres "${postgres[@]}" /usr/lib/postgresql/15/bin/postgres -D journal -p 7432 -k ''

sqlite3 shop.db "CREATE TABLE products (name TEXT, price REAL);
    INSERT INTO products VALUES ('tea', 2.5), ('coffee', 3.25)"
start_daemon haproxy haproxy -db -f "$example/haproxy.cfg"

hitless certificate init >/dev/null
token_sha256=$(hitless certificate token token)
hitless release pack "$example/releases/0.64.8" --key authority/release.key \
    --output bundles/0.64.8.bundle >/dev/null

for index in 1 2 3; do
    cat >"web-$index.toml" <<TOML
name = "web-$index"
role = "web"
listen = "127.0.0.1:700$index"
tls = $(issue_certificate "web-$index" web)
release_key = "$FLEET/authority/release.pub"
initial_bundle = "$FLEET/bundles/0.64.8.bundle"
state_directory = "$FLEET/web-$index/state"
runtime_directory = "$FLEET/web-$index/run"
variables = { fleet = "$FLEET", port = "800$index" }
TOML
    start_daemon "web-$index" hitless node serve --config "web-$index.toml"

    cat >"server-$index.toml" <<TOML
[server]
name = "server-$index"
listen = "127.0.0.1:710$index"
url = "https://127.0.0.1:710$index"
tls = $(issue_certificate "server-$index" orchestrator)
release_key = "$FLEET/authority/release.pub"
bundle_directory = "$FLEET/bundles"
users = [{ name = "operator", role = "operator", token_sha256 = "$token_sha256" }]

[server.journal]
addresses = ["127.0.0.1:7432"]
name = "postgres"
user = "postgres"
password_file = "$FLEET/journal.password"

[server.driver]
kind = "static"
inventory = "$example/inventory.toml"
initial_release = "0.64.8"
health_url = "http://127.0.0.1:8000/shop/prices.json"
TOML
    start_daemon "server-$index" hitless server --config "server-$index.toml"
done

cat >client.toml <<TOML
[client]
urls = ["https://127.0.0.1:7101", "https://127.0.0.1:7102", "https://127.0.0.1:7103"]
authority = "$FLEET/authority/authority.crt"
token_file = "$FLEET/token"
TOML

for index in 1 2 3; do
    timeout 60 sh -c "until hitless node check web-$index --config client.toml 2>/dev/null |
        grep passes; do sleep 0.5; done"
    timeout 60 sh "$example/haproxy.sh" haproxy.sock uncordon "web-$index"
done
