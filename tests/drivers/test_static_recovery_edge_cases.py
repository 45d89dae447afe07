"""Recovery of the static driver with changed inventories, missing headers and late nodes."""

import msgspec
import pytest

from hitless.orchestrator.runtime.recovery import exchange
from tests.drivers.test_static import POLICY
from tests.drivers.test_static_recovery import (
    count_step_runs,
    delete_headers,
    get_header_path,
    read_header,
    server,  # noqa: F401
)
from tests.support.waiting import wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.timeout(120)


def add_unreachable_nodes(fleet, monkeypatch, count):
    """Return their names. The agent of node-0 refuses each request for one of them."""
    names = [f"added-{index}" for index in range(count)]
    nodes = msgspec.toml.decode(fleet.inventory_path.read_bytes())["nodes"]
    for name in names:
        nodes.append({"name": name, "role": "host", "agent_address": f"{name}:1"})
        monkeypatch.setitem(fleet.agents, name, fleet.agents["node-0"])
    fleet.inventory_path.write_bytes(msgspec.toml.encode({"nodes": nodes}))
    return names


async def test_cordon_is_recovered_although_the_inventory_has_grown(fleet, server, monkeypatch):
    await server.manual.cordon_host("node-1", actor="test")
    await wait_until(lambda: read_header(fleet, "node-0"))
    await server.stop()
    names = add_unreachable_nodes(fleet, monkeypatch, 2)
    await server.lose_database(None)
    for name in names:
        await server.manual.defer_host(name, deferred=True, actor="test")
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def test_grown_inventory_hides_no_old_disk(fleet, server, monkeypatch):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    await server.stop()
    add_unreachable_nodes(fleet, monkeypatch, 20)
    await server.return_old_disk(snapshot)
    await server.wait_for_end_of_term()
    assert (count_step_runs(fleet), fleet.count_runs("expand.undo")) == ([1, 1, 1, 1], 0)


async def test_silent_node_with_the_only_later_header_prevents_the_undo(fleet, server):
    await server.apply("ready_to_finalize")
    snapshot = await server.create_backup()
    await server.leader.finalize(actor="test")
    await server.wait_for_state("finalized")
    await server.stop()
    get_header_path(fleet, "node-0").unlink()
    fleet.agents["node-1"].kill_agent()
    await server.return_old_disk(snapshot)
    await server.leader.roll_back(POLICY, actor="test")
    await server.wait_for_state("paused")
    await fleet.agents["node-1"].start()
    await server.wait_for_end_of_term()
    assert (fleet.count_runs("expand.undo"), await fleet.list_releases()) == (0, ["2", "2"])


async def test_restored_backup_has_the_cordon_of_a_node_without_a_header(fleet, server):
    await server.apply("finalized", finalize=True)
    await server.manual.cordon_host("node-1", actor="test")
    backup = await server.create_backup()
    await server.stop()
    get_header_path(fleet, "node-1").unlink()
    await server.lose_database(None)
    await server.wait_for_state("paused")
    await server.restore_backup(backup)
    await server.wait_for_recovery()
    assert (await server.get_cordons())["node-1"] == ("operator",)


async def restart_cordoned_node_after_a_recovery(fleet, server, monkeypatch):
    """The long `RETRY_INTERVAL_S` leaves node-1's header to the next command."""
    backup = await server.create_backup()
    await server.manual.cordon_host("node-1", actor="test")
    fleet.agents["node-1"].kill_agent()
    await server.lose_database(backup)
    await server.manual.defer_host("node-1", deferred=True, actor="test")
    await server.wait_for_recovery()
    monkeypatch.setattr(exchange, "RETRY_INTERVAL_S", 60)
    await server.restart()
    await fleet.agents["node-1"].start()


async def test_upgrade_keeps_the_cordon_of_a_node_that_has_just_returned(
    fleet, server, monkeypatch
):
    await restart_cordoned_node_after_a_recovery(fleet, server, monkeypatch)
    await server.manual.defer_host("node-1", deferred=False, actor="test")
    await server.apply("paused")  # node-0 is the last node without a cordon.
    assert (await server.get_cordons())["node-1"] == ("operator",)
    assert not [event for event in fleet.list_events("node-1") if event.endswith("uncordon")]


async def test_node_that_has_just_returned_is_uncordoned_with_its_command(
    fleet, server, monkeypatch
):
    await restart_cordoned_node_after_a_recovery(fleet, server, monkeypatch)
    await server.manual.uncordon_host("node-1", actor="test")
    assert (await server.get_cordons())["node-1"] == ()
    assert fleet.list_events("node-1")[-1] == "1 host.uncordon"


async def test_old_backup_in_an_intact_database_can_roll_back_without_headers(fleet, server):
    backup = await server.create_backup()
    await server.apply("ready_to_finalize")
    await server.stop()
    delete_headers(fleet)
    await server.restore_backup(backup)
    status = await wait_until(
        lambda: (status := server.leader.get_status()).state == "paused" and status
    )
    assert status.can_roll_back
    await server.roll_back()
    assert (fleet.count_runs("expand"), fleet.count_runs("expand.undo")) == (1, 1)
