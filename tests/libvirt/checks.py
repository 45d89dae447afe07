"""What the machines themselves report after an upgrade, whatever has performed it."""

import collections

from tests.libvirt.cluster import GUESTS, OSD_NODES
from tests.libvirt.machines import MONITORS


def check_hypervisors(cluster, hosts, libvirt_version, qemu_version):
    assert collections.Counter(cluster.list_hypervisor_versions(hosts)) == {
        f"libvirt {libvirt_version}": len(hosts),
        f"QEMU {qemu_version}": len(GUESTS),
    }


def check_ceph(cluster):
    versions = cluster.query_ceph("versions")
    [(version, daemon_count)] = versions["overall"].items()
    assert version.startswith("ceph version 18.")
    assert daemon_count == 2 * len(MONITORS) + len(OSD_NODES)
    osd_map = cluster.query_ceph("osd dump")
    assert osd_map["require_osd_release"] == "reef"
    assert "noout" not in osd_map["flags_set"]
    assert {tuple(osd["state"]) for osd in osd_map["osds"]} == {("exists", "up")}
