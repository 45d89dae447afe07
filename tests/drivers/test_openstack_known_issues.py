"""Promises that OpenStack's APIs give the driver no means to keep."""

# ruff: noqa: F811

from hitless.orchestrator.planning.planner import build_upgrade_steps
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.node import holds
from tests.drivers import test_openstack_release
from tests.drivers.test_openstack import (  # noqa: F401
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    start_migration,
)
from tests.drivers.test_openstack_fencing import cordon_after_takeover
from tests.drivers.test_openstack_restarts import (  # noqa: F401
    create_leader,
    haproxy,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("openstack-api-limits")
async def test_destination_is_reserved_until_nova_claims_it(nova, driver):
    def record_hosts(request, body):
        if "os-migrateLive" in (body or ()):
            claimed_hosts.extend(host for host, _ in nova.allocations.values())

    claimed_hosts, nova.on_request = [], record_hosts
    await start_migration(driver, nova.add_server("a"), "b")
    assert "a" in claimed_hosts
    with expect_known_issue():
        assert "b" in claimed_hosts


@mark_known_issue("openstack-api-limits")
async def test_late_request_is_refused_by_a_proxy_that_missed_the_takeover(
    nova, create_leader, tmp_path
):
    sockets = (str(tmp_path / "unreachable"),)
    await cordon_after_takeover(await create_leader(), lambda: create_leader(sockets))
    with expect_known_issue():
        assert nova.services["a"]["status"] == "enabled"


@mark_known_issue("openstack-holds-and-reboots")
async def test_hold_on_backups_outlasts_a_power_failure_of_the_only_proxy(haproxy, create_leader):
    await create_leader()
    synced_state = haproxy.state_path.read_text()
    holds.add_holds(haproxy.sockets, "a/cinder-backup", ["/backups"], 600)
    haproxy.reboot(haproxy.api_address, synced_state)
    holds.release_holds(haproxy.sockets, "boot-backups")  # As by its expiry.
    is_delayed = haproxy.is_delayed(haproxy.send_request("POST", "/v3/backups"))
    with expect_known_issue():
        assert is_delayed


@mark_known_issue("openstack-holds-and-reboots")
async def test_release_of_backups_outlasts_a_power_failure(haproxy, create_leader):
    await create_leader()
    holds.add_holds(haproxy.sockets, "a/cinder-backup", ["/backups"], 600)
    synced_state = haproxy.state_path.read_text()
    holds.release_holds(haproxy.sockets, "a/cinder-backup")
    haproxy.reboot(haproxy.api_address, synced_state)
    is_held = holds.has_holds(haproxy.sockets, "a/cinder-backup")
    with expect_known_issue():
        assert not is_held


@mark_known_issue("openstack-api-limits")
def test_hosts_change_before_rollback_ends(nova, tmp_path):
    nova.services["control"] = nova.services["a"] | {"host": "control", "binary": "nova-conductor"}
    site = test_openstack_release.SITE.replace("[nodes.compute-0]", "[nodes.a]")
    assert test_openstack_release.generate_files(nova, tmp_path, site).exit_code == 0
    manifest = load_toml(tmp_path / "2026.1/manifest.toml", Manifest)
    names = [step.name for step in build_upgrade_steps(manifest, OpenStackDriver.guarantees)]
    host_index, hold_index = names.index("role:compute"), names.index("hold")
    with expect_known_issue():
        assert host_index < hold_index
