#!/bin/bash
# Usage: serial-upgrade.sh libvirt HOST... | ceph MONITOR... -- OSD_NODE...
# The baseline: what an operator's script does, one machine after another, with the same packages.
set -euo pipefail
deploy=$(dirname "$0")/../../deploy

upgrade_libvirt() {
    local destination=$2
    for host; do
        for guest in $(ssh "$host" virsh list --name); do
            ssh "$host" virsh migrate --live --p2p --persistent --undefinesource --tls \
                "$guest" "qemu+tls://$destination/system"
        done
        ssh "$host" sh "$deploy/libvirt/releases/11/hypervisor.sh" install bookworm-backports
        boot_id=$(ssh "$host" cat /proc/sys/kernel/random/boot_id)
        ssh "$host" systemctl reboot || true
        until ssh "$host" "! grep -q $boot_id /proc/sys/kernel/random/boot_id && virsh version"; do sleep 1; done
        destination=$host
    done
}

wait_for_clean_groups() {
    sleep 10  # The statistics follow a restart with a delay.
    until ceph pg stat | grep -P '^(\d+) pgs: \1 active\+clean;'; do sleep 1; done
}

# The steps of Reef's release notes.
upgrade_ceph() {
    local names="$*"
    local monitors=${names% -- *} nodes=${names/ -- / }
    ceph osd set noout
    for node in $monitors; do
        ssh "$node" sh "$deploy/ceph/releases/18/install.sh"
        ssh "$node" systemctl restart ceph-mon.target
        until ceph mon stat | grep "quorum.*$node"; do sleep 1; done
    done
    for node in $monitors; do ssh "$node" systemctl restart ceph-mgr.target; done
    until ceph mgr stat | grep '"available": true'; do sleep 1; done
    for node in $nodes; do
        ssh "$node" sh "$deploy/ceph/releases/18/install.sh"
        ssh "$node" systemctl restart ceph-osd.target
        wait_for_clean_groups
    done
    ceph osd require-osd-release reef
    ceph osd unset noout
}

"upgrade_$1" "${@:2}"
