#!/bin/sh
# Unpacks libvirt's Python binding, and the libraries that this machine lacks, into .libvirt/binding.
set -eu
cd "$(dirname "$0")/.."
directory=$PWD/.libvirt/binding
[ -d "$directory" ] && exit

rm -rf "$directory.new"
mkdir -p "$directory.new/archives/partial"
apt-get update -qq
apt-get install -qq --download-only --no-install-recommends -o APT::Sandbox::User=root \
    -o "Dir::Cache::Archives=$directory.new/archives" python3-libvirt
find "$directory.new/archives" -name '*.deb' -exec dpkg-deb --extract {} "$directory.new" \;
mv "$directory.new" "$directory"
