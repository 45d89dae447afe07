#!/usr/bin/env bash
# Installs what `make test-openstack` needs: two Nova releases, each in its own environment.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/setup.sh mariadb-server rabbitmq-server
install() {
    local directory=.openstack/$1
    shift
    [[ $(cat "$directory/installed" 2>/dev/null) != "$*" ]] || return 0
    .tools/bin/uv venv --quiet --clear --python /usr/bin/python3 "$directory"
    VIRTUAL_ENV=$directory .tools/bin/uv pip install --quiet --compile-bytecode "$@"
    echo "$*" >"$directory/installed"
}
for name in nova-32 nova-33 identity; do
    install "$name" -r "tests/openstack/$name.lock"
done
