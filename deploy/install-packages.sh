#!/bin/sh
# Usage: install-packages.sh SUITE [APT_OPTION...] PACKAGE...
# Installs the packages of SUITE, which the node's APT sources must have, and keeps edited
# configuration files. With --allow-downgrades it also replaces newer versions.
set -eu
export DEBIAN_FRONTEND=noninteractive NEEDRESTART_SUSPEND=1  # needrestart would restart daemons.
preferences=$(mktemp) output=$(mktemp)
# The output goes into the journal, so only a failure prints it.
trap '[ $? = 0 ] || cat "$output" >&3; rm "$preferences" "$output"' EXIT
exec 3>&2 >"$output" 2>&1
printf 'Package: *\nPin: release n=/^%s(-security|-updates)?$/\nPin-Priority: 1001\n' "$1" >"$preferences"
shift
dpkg --force-confdef --force-confold --configure --pending  # After an interrupted run.
apt-get -qq update
apt-get -qq install --no-install-recommends -o "Dir::Etc::Preferences=$preferences" -o DPkg::Lock::Timeout=300 \
    -o Dpkg::Options::=--force-confdef -o Dpkg::Options::=--force-confold -o Dpkg::Use-Pty=0 "$@"
