#!/usr/bin/env bash
# Installs what the libvirt lab needs into .libvirt: the nodes' root file system (Debian 12), and an
# APT repository with libvirt and QEMU of Debian 12 and its backports, and with Ceph of Debian 13.
set -euo pipefail
script=$(realpath "$0")
cd "${script%/*}/.."

scripts/setup.sh debian-archive-keyring dpkg-dev mmdebstrap
mkdir -p .libvirt
install_directory=$(realpath .libvirt)
root=$install_directory/debian-12 repository=$install_directory/repository
cmp -s "$script" "$install_directory/installed" && exit

hypervisor_packages="libvirt-clients libvirt-daemon-system qemu-block-extra qemu-system-x86"
ceph_packages="ceph-common ceph-mgr ceph-mon ceph-osd"
other_packages="busybox-static cpio dbus dosfstools iproute2 iputils-ping kmod linux-image-cloud-amd64
    mtools openssh-server postgresql-15 procps python3-libvirt python3-venv syslinux systemd-sysv"

rm -rf --one-file-system "$root" "$repository"
mkdir -p "$repository/pool/bookworm"
unshare --mount mmdebstrap --quiet --variant=minbase --skip=essential/unlink \
    --include="$hypervisor_packages $ceph_packages $(echo $other_packages)" \
    --customize-hook="sync-out /var/cache/apt/archives $repository/pool/bookworm" bookworm "$root"

# download_upgrades SUITE PACKAGE...: gets what a node needs to install those packages of SUITE.
download_upgrades() {
    local state=$repository/state-$1
    mkdir -p "$state/lists/partial" "$repository/pool/$1/partial"
    printf 'deb http://deb.debian.org/debian %s main\n' bookworm "$1" >"$state/sources.list"
    local options=(-qq -o "Dir::Etc::SourceList=$state/sources.list" -o Dir::Etc::SourceParts=/dev/null
        -o "Dir::State::Lists=$state/lists" -o "Dir::State::status=$root/var/lib/dpkg/status"
        -o "Dir::State::extended_states=$root/var/lib/apt/extended_states"
        -o "Dir::Cache::Archives=$repository/pool/$1" -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache=)
    apt-get "${options[@]}" update
    apt-get "${options[@]}" install --download-only --no-install-recommends -t "$@"
    rm -r "$state"
}

download_upgrades bookworm-backports $hypervisor_packages
download_upgrades trixie $ceph_packages
cd "$repository"
for suite in bookworm bookworm-backports trixie; do
    index=main/binary-amd64/Packages
    mkdir -p "dists/$suite/${index%/*}"
    dpkg-scanpackages "pool/$suite" >"dists/$suite/$index" 2>/dev/null
    cat >"dists/$suite/Release" <<RELEASE
Suite: $suite
Codename: $suite
Date: $(date -Ru)
Architectures: amd64
Components: main
NotAutomatic: $([[ $suite == bookworm ]] && echo no || echo yes)
SHA256:
 $(sha256sum <"dists/$suite/$index" | cut -c -64) $(stat -c %s "dists/$suite/$index") $index
RELEASE
done
cp "$script" "$install_directory/installed"
