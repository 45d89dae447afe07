"""Open bugs that only real guests show. Daemons stall as on an overloaded host."""

import time

import pytest

from hitless_openstack.node import ovn
from tests.openstack.guests import ECHO_PORT, RESOURCE_NAME, is_listening, read_guests
from tests.openstack.nodes import IN_PLACE_NODES
from tests.openstack.probes import GuestProbe
from tests.openstack.waiting import wait_until
from tests.support.known_issues import expect_known_issue, mark_known_issue

pytestmark = [pytest.mark.timeout(600), pytest.mark.filterwarnings("ignore")]
SOURCE, DESTINATION = IN_PLACE_NODES


@pytest.fixture
def guest(cloud):
    """One on `SOURCE`."""
    server_ids = {item.id for item in cloud.connect().compute.servers(compute_host=SOURCE)}
    return next(item for item in read_guests(cloud) if item.server_id in server_ids)


@mark_known_issue("openstack-unsafe-defaults")
def test_stalled_switch_loses_no_ping(cloud, guest):
    with GuestProbe(guest) as probe:
        wait_until(lambda: probe.round_trips_s)
        cloud.nodes[SOURCE].run_script(
            "systemctl kill -sSTOP ovs-vswitchd; sleep 2.95; systemctl kill -sCONT ovs-vswitchd"
        )
    with expect_known_issue():
        assert not probe.get_lost_ping_times()


@mark_known_issue("openstack-rule-change-delay")
def test_rule_change_applies_within_5_s_of_a_restart_of_ovn_controller(cloud, guest):
    neutron, node = cloud.connect().network, cloud.nodes[SOURCE]
    group_id = neutron.find_security_group(RESOURCE_NAME).id
    [rule] = neutron.security_group_rules(security_group_id=group_id, protocol="tcp")
    option = f"Open_vSwitch . external_ids:{ovn._WAIT_KEY}"
    assert is_listening(guest.address)
    node.run_script(f"ovs-vsctl set {option}=5000; ovn-appctl -t ovn-controller exit --restart")
    try:
        neutron.delete_security_group_rule(rule)
        deleted_at = time.monotonic()
        node.run_script("systemctl restart ovn-controller")
        while is_listening(guest.address):
            admitted_at = time.monotonic()
            assert admitted_at < deleted_at + 60
            time.sleep(0.02)
    finally:
        node.run_script(f"ovs-vsctl remove Open_vSwitch . external_ids {ovn._WAIT_KEY}")
        neutron.create_security_group_rule(
            security_group_id=group_id,
            direction="ingress",
            protocol="tcp",
            port_range_min=ECHO_PORT,
            port_range_max=rule.port_range_max,
        )
        wait_until(lambda: is_listening(guest.address))
    with expect_known_issue():
        assert admitted_at - deleted_at <= 5


@mark_known_issue("openstack-api-limits")
def test_migration_to_a_slow_destination_pauses_for_at_most_500_ms(cloud, guest):
    """The destination's libvirtd, which resumes the guest, stalls until 1 s into the pause."""
    compute, source, key = cloud.connect().compute, cloud.nodes[SOURCE], guest.server_id
    destination = cloud.nodes[DESTINATION]
    pid = destination.run_script("systemctl show --value --property=MainPID libvirtd")
    speed_mib_per_s = source.run_script(f"virsh migrate-getspeed {key}")
    # Without this limit, the copy takes 0.4 s and can end before the SIGSTOP.
    source.run_script(f"virsh migrate-setspeed {key} 1")
    with GuestProbe(guest) as probe:
        compute.live_migrate_server(key, host=DESTINATION, block_migration="auto")
        source.wait_until_succeeds(f"virsh domjobinfo {key} | grep 'Memory processed'")
        destination.run_script(f"kill -STOP {pid}")
        try:
            source.run_script(f"virsh migrate-setspeed {key} {speed_mib_per_s}")
            source.wait_until_succeeds(f"virsh domstate {key} | grep paused")
            time.sleep(1)
        finally:
            destination.run_script(f"kill -CONT {pid}")
        wait_until(lambda: compute.get_server(key).status == "ACTIVE", 180)
    assert compute.get_server(key).compute_host == DESTINATION
    with expect_known_issue():
        assert max(probe.round_trips_s.values()) <= 0.5
