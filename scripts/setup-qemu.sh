#!/bin/sh
# Installs what scenarios with guests.runtime = "qemu" need. The guests' kernel is only unpacked,
# so this machine's own boot configuration does not change.
set -eu

cache_directory=/var/cache/hitless/qemu

if ! command -v qemu-system-x86_64 >/dev/null || ! command -v debugfs >/dev/null; then
    apt-get update -q
    DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends \
        qemu-system-x86 e2fsprogs
fi

if [ ! -d "$cache_directory" ]; then
    apt-get update -q
    mkdir -p "$(dirname "$cache_directory")"
    download_directory=$(mktemp -d "$cache_directory.XXXXXX")
    trap 'rm -rf "$download_directory"' EXIT
    cd "$download_directory"
    chown _apt .
    kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends:/ {print $2; exit}')
    apt-get download -q "$kernel_package" busybox-static
    for package in ./*.deb; do dpkg-deb --extract "$package" root; done
    mv root "$cache_directory"
fi
