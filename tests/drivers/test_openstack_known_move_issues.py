"""Open bugs of the OpenStack driver's moves and of its unpin, on the mock of Nova."""

# ruff: noqa: F811

from unittest.mock import AsyncMock

import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.protocol.node_api import NodeUnreachableError
from tests.drivers.test_openstack import (  # noqa: F401
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    reserve_moves,
    start_migration,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("openstack-misread-migration-states")
async def test_tenants_task_on_the_destination_does_not_prolong_a_migration(nova, driver):
    migration_id = await start_migration(driver, server := nova.add_server("a"), "b")
    nova.arrive(server)
    nova.clean_up_source(server)
    server.task_state = "powering-off"
    [migration] = await driver.list_migrations([migration_id])
    with expect_known_issue():
        assert migration.state == "completed"


@mark_known_issue("openstack-misread-migration-states")
async def test_cold_move_to_a_destination_that_is_down_is_not_waiting(nova, driver):
    server = nova.add_server("a", status="SHUTOFF")
    migration_id = await start_migration(driver, server, "b")
    server.host, server.status, server.task_state = "a", "RESIZE", "resize_prep"
    nova.services["b"]["state"] = "down"
    await driver.list_members()
    [migration] = await driver.list_migrations([migration_id])
    with expect_known_issue():
        assert not migration.is_waiting


@mark_known_issue("openstack-state-after-a-restore")
async def test_restore_releases_a_reservation_that_the_backup_lacks(nova, driver):
    await reserve_moves(driver, (server := nova.add_server("a"), "b"))
    async with driver._store.edit() as state:
        state.migrations.clear()  # As in an earlier backup.
    await driver.restore_version(await driver.get_version())
    await driver.restore_cordons({"a": frozenset(), "b": frozenset()})
    assert await driver.list_migrations() == []
    with expect_known_issue():
        assert list(nova.allocations) == [server.id]


@mark_known_issue("openstack-state-after-a-restore")
async def test_restore_of_a_finalized_version_removes_the_unpins_cordon(nova, driver):
    await driver.cordon("a", "unpin")  # As in a backup from the step `activate`.
    await driver.restore_version(CloudVersion("33", "33", "33"))
    await driver.restore_cordons({"a": frozenset()})
    host = await driver.get_host("a")
    with expect_known_issue():
        assert host.cordons == ()


@mark_known_issue("openstack-unpin-holds-without-node-agent")
async def test_unpin_leaves_no_hold_for_a_host_whose_node_agent_is_stopped(
    agents, driver, monkeypatch
):
    await driver.list_members()
    async with driver._store.edit() as state:
        state.version = CloudVersion("33", "33", "32")
    for name in ("get_status", "run_command"):
        monkeypatch.setattr(agents, name, AsyncMock(side_effect=NodeUnreachableError("stopped")))
    monkeypatch.setattr(driver, "prepare_switch", add_holds := AsyncMock())
    monkeypatch.setattr(driver, "finish_switch", release_holds := AsyncMock())
    with pytest.raises((BlockedError, NodeUnreachableError), match="stopped"):
        await driver.set_cap("33")
    with expect_known_issue():
        assert release_holds.await_count == add_holds.await_count
