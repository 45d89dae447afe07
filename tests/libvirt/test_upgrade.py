"""Upgrades of real libvirt, QEMU and Ceph. The tests run in this order, on one lab."""

import json

import pytest

from tests.libvirt.checks import check_ceph, check_hypervisors
from tests.libvirt.cluster import GUESTS, OSD_NODES
from tests.libvirt.machines import HOSTS, RACKS
from tests.libvirt.measurement import probe_guests
from tests.openstack.waiting import wait_until

pytestmark = pytest.mark.timeout(3600)
OPTIONS = "--soak 0s --max-hosts-in-maintenance 2 --yes --detach"


def list_autostarted_guests(cluster, hosts):
    script = "virsh list --all --autostart --name"
    return sorted(name for h in hosts for name in cluster.machines[h].run_script(script).split())


def test_plan_names_a_guest_with_a_snapshot(cluster, libvirt_fleet):
    host, name = cluster.machines[HOSTS[0]], GUESTS[0].server_id
    host.run_script(
        f"virsh snapshot-create {name} /dev/stdin --redefine",
        "<domainsnapshot><name>old</name><state>shutoff</state><creationTime>1</creationTime>"
        f"{host.run_script(f'virsh dumpxml --inactive {name}')}</domainsnapshot>",
    )
    try:
        wait_until(
            lambda: f"{name}/" in libvirt_fleet.try_script("hitless plan --to 11").stdout, 90
        )
    finally:
        host.run_script(f"virsh snapshot-delete {name} old --metadata")
    wait_until(lambda: f"{name}/" not in libvirt_fleet.run_script("hitless plan --to 11"), 90)


def test_hypervisors_upgrade_and_roll_back(cluster, libvirt_fleet):
    with probe_guests(cluster, "hitless, libvirt and QEMU"):
        libvirt_fleet.run_script(f"hitless apply --to 11 {OPTIONS}")
        libvirt_fleet.wait_for_state("ready_to_finalize")
    check_hypervisors(cluster, HOSTS, 11, 10)
    with probe_guests(cluster, "hitless, their rollback"):
        libvirt_fleet.run_script(f"hitless rollback {OPTIONS}")
        libvirt_fleet.wait_for_state("rolled_back")
    check_hypervisors(cluster, HOSTS, 9, 7)
    assert list_autostarted_guests(cluster, HOSTS) == [guest.server_id for guest in GUESTS]


def test_hypervisors_upgrade_with_a_killed_leader_and_a_lost_host(cluster, libvirt_fleet):
    fleet = libvirt_fleet

    def wait_for_migration():
        fleet.run_script(f"hitless apply --to 11 --max-deferred-hosts 1 {OPTIONS}")
        wait_until(lambda: fleet.query("status")["running_migration_count"], 300)

    def find_later_host():
        status = fleet.query("status")
        hosts = (item for item in status["in_maintenance"] if item["activity"] == "install")
        return status["completed_host_count"] and next(hosts, {}).get("node")

    with (
        probe_guests(cluster, "hitless, libvirt and QEMU with a killed leader and a lost host"),
        fleet.kill_leader(wait_for_migration),
    ):
        lost_host = wait_until(find_later_host, 600)  # The canary's loss would pause.
        cluster.machines[lost_host].break_next_boot()
        hosts = [name for name in HOSTS if name != lost_host]

        def has_finished_other_hosts():
            status = fleet.query("status")
            assert not status["needs_resume"], status
            return status["completed_host_count"] == len(hosts) and status["deferred_hosts"]

        assert wait_until(has_finished_other_hosts, 900) == [lost_host]
        check_hypervisors(cluster, hosts, 11, 10)
        inventory = fleet.directory / "hosts.ini"
        inventory.write_text(inventory.read_text().replace("compute-[0:4]", "\n".join(hosts)))
        fleet.run_script(f"""
            ansible-playbook install.yml
            hitless host remove {lost_host} --powered-off --yes
        """)
        fleet.wait_for_state("ready_to_finalize")
    fleet.run_script("hitless finalize --yes")
    assert list_autostarted_guests(cluster, hosts) == [guest.server_id for guest in GUESTS]


def test_ceph_upgrades_with_a_killed_leader(cluster, ceph_fleet):
    fleet = ceph_fleet
    first_epoch = cluster.query_ceph("osd dump")["epoch"]

    def wait_for_two_osd_nodes():
        fleet.run_script("hitless finalize --yes --detach")
        wait_until(lambda: len(fleet.query("status")["in_maintenance"]) == 2, 1500)

    with probe_guests(cluster, "hitless, Ceph with a killed leader"):
        fleet.run_script(f"hitless apply --to 18 {OPTIONS}")
        fleet.wait_for_state("ready_to_finalize")
        assert len(cluster.query_ceph("versions")["overall"]) == 1
        with fleet.kill_leader(wait_for_two_osd_nodes):
            fleet.wait_for_state("finalized")
    check_ceph(cluster)

    # Ceph's own record of every change of an OSD's state.
    last_epoch = cluster.query_ceph("osd dump")["epoch"]
    script = f"for n in $(seq {first_epoch} {last_epoch}); do ceph osd dump $n -f json; done"
    osd_maps = map(json.loads, filter(None, cluster.infra.run_script(script).splitlines()))
    stopped_ids = set()
    for osd_map in osd_maps:
        down = [osd for osd in osd_map["osds"] if not osd["up"]]
        assert all("noout" in osd["state"] and osd["in"] for osd in down), osd_map["epoch"]
        assert len({RACKS[OSD_NODES[osd["osd"]]] for osd in down}) <= 1, osd_map["epoch"]
        stopped_ids |= {osd["osd"] for osd in down}
    assert len(stopped_ids) == len(OSD_NODES)
