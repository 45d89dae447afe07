"""The static driver's database is lost while a node is silent, or has only outdated replicas."""

import pytest

from hitless.orchestrator.model.errors import RefusedError
from tests.drivers.test_static import POLICY
from tests.drivers.test_static_recovery import (
    copy_replicas,
    cordon_for_lost_maintenance,
    count_step_runs,
    server,  # noqa: F401
)
from tests.support.waiting import wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.timeout(180)


async def recover_without_node(fleet, server, backup):
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.manual.defer_host("node-1", deferred=True, actor="test")
    await server.wait_for_recovery()


def list_blocked_nodes(server):
    return [item.subject for item in server.leader.get_status().blockers]


async def test_rollback_undoes_no_expansion_beside_an_unread_node(fleet, server):
    await server.leader.environment.driver.list_members()  # The backup then has release 1.
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    await server.manual.cordon_host("node-0", actor="test")  # The last node can then be changed.
    await recover_without_node(fleet, server, backup)
    await server.leader.roll_back(POLICY, actor="test")
    await wait_until(lambda: server.leader.get_status().state != "rolling_back", timeout_s=60)
    assert (server.leader.get_status().state, fleet.count_runs("expand.undo")) == ("paused", 0)


@pytest.mark.parametrize("is_in_backup", [False, True])
async def test_silent_node_of_a_lost_maintenance_is_reported(fleet, server, is_in_backup):
    backup = await server.create_backup()
    await cordon_for_lost_maintenance(server, "node-1", "upgrade")
    await recover_without_node(
        fleet, server, await server.create_backup() if is_in_backup else backup
    )
    await fleet.agents["node-1"].start()
    await wait_until(lambda: list_blocked_nodes(server) == ["node-1"], timeout_s=60)
    assert (await server.get_cordons())["node-1"] == ("failed",)
    await server.manual.update_node("node-1", actor="test")
    assert ((await server.get_cordons())["node-1"], list_blocked_nodes(server)) == ((), [])


async def test_late_header_removes_a_cordon_of_the_backup(fleet, server):
    await server.manual.cordon_host("node-1", actor="test")
    backup = await server.create_backup()
    await server.manual.uncordon_host("node-1", actor="test")
    await recover_without_node(fleet, server, backup)
    await fleet.agents["node-1"].start()

    async def is_uncordoned():
        return not (await server.get_cordons())["node-1"]

    await wait_until(is_uncordoned, timeout_s=60)


@pytest.mark.parametrize("has_backup", [False, True])
async def test_replicas_of_the_hold_reopen_no_rollback(fleet, server, has_backup):
    await server.apply("finalized", finalize=True)
    backup = await server.create_backup() if has_backup else None
    await server.stop()
    for node in fleet.agents:
        copy_replicas(fleet, node, "hold")
    await server.lose_database(backup)
    await server.wait_for_recovery()
    with pytest.raises(RefusedError, match="cannot roll back"):
        await server.leader.roll_back(POLICY, actor="test")
    assert server.leader.get_status().state == ("idle" if has_backup else "paused")
    assert (count_step_runs(fleet), fleet.count_runs("expand.undo")) == ([1, 1, 1, 1], 0)
