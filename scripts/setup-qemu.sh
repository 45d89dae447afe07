#!/bin/sh
# Installs what scenarios with guests.runtime = "qemu" need. Debian 12's own QEMU loses writes in a
# migration of an emulated guest, so this takes the one of its backports. That and the guests' kernel
# are only unpacked: this machine's QEMU, package sources and boot configuration do not change.
set -eu

image_directory=/var/cache/hitless/qemu
program_directory=/usr/local/lib/hitless/qemu # A guest's sandbox has only /usr.
[ -d "$image_directory" ] && [ -d "$program_directory" ] && exit

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
chown _apt .

# unpack DIRECTORY: replaces the packages of the working directory by their files in DIRECTORY.
unpack() {
    rm -rf "$1.new"
    mkdir -p "$1.new"
    for package in ./*.deb; do dpkg-deb --extract "$package" "$1.new"; done
    rm ./*.deb
    mv "$1.new" "$1"
}

apt-get update -q
if [ ! -d "$image_directory" ]; then
    kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends:/ {print $2; exit}')
    apt-get download -q "$kernel_package" busybox-static
    unpack "$image_directory"
fi

if [ ! -d "$program_directory" ]; then
    mkdir -p lists/partial
    echo "deb http://deb.debian.org/debian bookworm-backports main" >backports.list
    set -- -q -o "Dir::Etc::SourceList=$PWD/backports.list" -o Dir::Etc::SourceParts=/dev/null \
        -o "Dir::State::Lists=$PWD/lists" -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache=
    apt-get "$@" update
    apt-get "$@" download qemu-system-x86 qemu-system-data seabios
    libraries=$(dpkg-deb --field qemu-system-x86_*.deb Depends | tr , '\n' | grep -E '^ ?(lib|zlib)' | paste -sd,)
    DEBIAN_FRONTEND=noninteractive apt-get satisfy -qy --no-install-recommends "$libraries" e2fsprogs
    unpack "$program_directory"
fi
