"""Promises that OpenStack's APIs give the driver no means to keep."""

# ruff: noqa: F811

import pytest

from hitless.orchestrator.planner import build_upgrade_steps
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from hitless_openstack.driver import OpenStackDriver
from tests.drivers import test_openstack_release
from tests.drivers.test_openstack import (  # noqa: F401
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    start_migration,
)
from tests.drivers.test_openstack_current_state import create_driver  # noqa: F401
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("openstack-restart-and-accepted-actions")
@pytest.mark.parametrize(("action", "is_admin"), [("createImage", False), ("rebuild", True)])
async def test_every_action_is_refused_during_a_restart(nova, driver, action, is_admin):
    server = nova.add_server("a")
    await driver.prepare_switch("a")
    assert not server.accepts_action("rebuild", is_admin=False)
    with expect_known_issue():
        assert not server.accepts_action(action, is_admin=is_admin)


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
async def test_late_request_of_a_superseded_leader_has_no_effect(nova, create_driver, monkeypatch):
    async def send_after_takeover(*arguments):
        await (await create_driver()).uncordon("a", "operator")
        await update_service(*arguments)

    previous = await create_driver()
    update_service = previous._nova.update_service
    monkeypatch.setattr(previous._nova, "update_service", send_after_takeover)
    await previous.cordon("a", "operator")
    with expect_known_issue():
        assert nova.services["a"]["status"] == "enabled"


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
