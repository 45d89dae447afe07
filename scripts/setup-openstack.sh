#!/usr/bin/env bash
# Installs what the OpenStack lab needs into .openstack: the nodes' root file system (Debian 12),
# the second versions of the native programs (Debian 13) and one environment for each release.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/setup.sh debian-archive-keyring mmdebstrap
mkdir -p .openstack
install_directory=$(realpath .openstack)

data_plane_packages=(
    dmidecode iproute2 iptables libvirt-clients libvirt-daemon-system openvswitch-switch ovn-central
    ovn-host qemu-block-extra qemu-system-x86 qemu-utils
)
node_packages=(
    busybox-static ceph-common ceph-mgr ceph-mon ceph-osd cpio curl dbus dosfstools ethtool haproxy
    iputils-ping kmod linux-image-cloud-amd64 mariadb-server memcached mtools openssh-server
    postgresql-15 procps python3-libvirt python3-rados python3-rbd rabbitmq-server sudo syslinux
    systemd uwsgi-core uwsgi-plugin-python3
)

install_debian() {
    local directory=$install_directory/$1 suite=$2
    shift 2
    [[ $(cat "$directory.packages" 2>/dev/null) == "$*" ]] && return
    rm -rf --one-file-system "$directory"
    unshare --mount mmdebstrap --quiet --variant=minbase --include="$*" "$suite" "$directory"
    echo "$*" >"$directory.packages"
}

install_debian debian-12 bookworm "${data_plane_packages[@]}" "${node_packages[@]}" &
install_debian debian-13 trixie "${data_plane_packages[@]}" &
for job in $(jobs -p); do
    wait "$job"
done

for release in 2025.2 2026.1; do
    directory=$install_directory/$release lock=tests/openstack/$release.lock
    cmp -s "$lock" "$directory/$release.lock" && continue
    .tools/bin/uv venv --quiet --allow-existing --python /usr/bin/python3 "$directory"
    VIRTUAL_ENV=$directory .tools/bin/uv pip sync --quiet --compile-bytecode "$lock"
    # The bindings of libvirt and Ceph are Debian's. The links resolve in a node.
    for path in "$install_directory"/debian-12/usr/lib/python3/dist-packages/{libvirt,rados.,rbd.}*; do
        ln -sfn "${path#"$install_directory"/debian-12}" "$directory"/lib/python3*/site-packages/
    done
    cp "$lock" "$directory/"
done
