#!/usr/bin/env bash
# Installs what `make test-openstack` needs: two Nova releases, each in its own environment.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/setup.sh mariadb-server rabbitmq-server
for name in nova-32 nova-33 identity; do
    directory=.openstack/$name lock=tests/openstack/$name.lock
    cmp -s "$lock" "$directory/$name.lock" && continue
    .tools/bin/uv venv --quiet --allow-existing --python /usr/bin/python3 "$directory"
    VIRTUAL_ENV=$directory .tools/bin/uv pip sync --quiet --compile-bytecode "$lock"
    cp "$lock" "$directory/"
done
for directory in .openstack/nova-*/lib/python3*/site-packages/nova/virt; do
    cp tests/openstack/persistent_fake.py "$directory/"
done
