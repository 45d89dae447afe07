#!/usr/bin/env bash
# Installs the missing Debian packages and the locked Python environment.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(
    conntrack curl gcc haproxy iproute2 iputils-ping libc6-dev nbdkit
    netcat-openbsd nftables postgresql-15 procps python3 python3-venv util-linux "$@"
)
missing=()
for package in "${packages[@]}"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
        missing+=("$package")
done
if ((${#missing[@]})); then
    if ((EUID != 0)); then
        echo "setup needs root to install: ${missing[*]}" >&2
        exit 1
    fi
    # The lab starts its own servers, so the packages must not start theirs.
    if [[ ! -e /usr/sbin/policy-rc.d ]]; then
        printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
        chmod +x /usr/sbin/policy-rc.d
        trap 'rm /usr/sbin/policy-rc.d' EXIT
    fi
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
fi

if [[ ! -x .tools/bin/uv ]]; then
    /usr/bin/python3 -m venv .tools
    .tools/bin/pip install --quiet uv
fi
# Debian's interpreter, because unprivileged services must be able to run it.
[[ -x .venv/bin/python ]] || .tools/bin/uv venv --quiet --python /usr/bin/python3 .venv
if ! cat requirements.lock pyproject.toml | cmp -s - .venv/installed; then
    export VIRTUAL_ENV=$PWD/.venv
    .tools/bin/uv pip install --quiet --compile-bytecode -r requirements.lock
    .tools/bin/uv pip install --quiet --no-deps -e .
    cat requirements.lock pyproject.toml >.venv/installed
fi
