"""The static driver with real node agents. test_static_guide.py runs it on real software."""

import asyncio
import shutil
import signal

import pytest

from hitless.drivers.discovery import load_driver_factory
from hitless.node.client import REPLY_TIMEOUT_S
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.policy import Policy
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.node_api import NodeUnreachableError
from tests.drivers.static_fleet import NAMES, REBOOT
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)
POLICY = Policy(soak_s=0)
TRUE = {"command": ["true"]}


async def wait_for_state(orchestrator, state):
    await wait_until(lambda: orchestrator.get_status().state == state, timeout_s=60)


async def test_node_is_switched_and_checked_out_of_service(fleet, orchestrator):
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    expected = ["1 host.cordon", "1 host.drain", "2 host.check", "2 host.uncordon"]
    assert fleet.list_events("node-1") == expected


async def test_backfill_follows_the_last_node(fleet, orchestrator):
    steps = [TRUE | {"name": "fill", "phase": "migrate", "role": "host"}]
    fleet.add_bundle("2", upgrades_from=["1"], commands=[], schema_steps=steps)
    plan = await orchestrator.create_plan("2", POLICY)
    assert [step.after for step in plan.steps if step.kind == "migrate"] == [("role:host",)]


async def test_node_that_lost_its_disk_returns_to_the_finalized_release(fleet, orchestrator):
    await orchestrator.apply("2", Policy(soak_s=0, finalize=True), actor="test")
    await wait_for_state(orchestrator, "finalized")
    event_count = len(fleet.list_events("node-0"))
    (agent := fleet.agents["node-0"]).power_off()
    shutil.rmtree(agent.config.state_directory)
    await agent.start()

    expected = ["1 host.cordon", "1 host.drain", "2 host.check", "2 host.uncordon"]
    await wait_until(lambda: fleet.list_events("node-0")[event_count:] == expected)
    assert await fleet.list_releases() == ["2", "2"]


async def test_reboot_needs_no_migration(fleet, orchestrator):
    marker = fleet.directory / "reboot-{node}"
    fleet.add_bundle("2", upgrades_from=["1"], reboot=REBOOT | {"reboot": ["touch", str(marker)]})
    await orchestrator.apply("2", POLICY, actor="test")
    for _ in NAMES:
        [path] = await wait_until(lambda: list(fleet.directory.glob("reboot-*")))
        path.unlink()
        agent = fleet.agents[path.name.removeprefix("reboot-")]
        assert fleet.list_events(agent.name)[-1] == "1 host.drain"
        agent.power_off()
        (agent.directory / "boot_id").write_text("boot-2\n")
        await agent.start()
    await wait_for_state(orchestrator, "ready_to_finalize")
    assert await fleet.list_releases() == ["2", "2"]


async def test_defective_cordon_does_not_block_the_rollback(fleet, orchestrator):
    fleet.add_bundle("2", {"host.cordon": "false"}, upgrades_from=["1"])
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    await orchestrator.roll_back(POLICY, actor="test")
    await wait_for_state(orchestrator, "rolled_back")
    changes = [event for event in fleet.list_events("node-1") if "check" not in event]
    assert changes[-4:] == ["2 host.cordon", "1 host.cordon", "1 host.drain", "1 host.uncordon"]


async def test_failed_drain_pauses_and_returns_the_node_to_service(fleet, orchestrator):
    (fleet.directory / "failing-host.drain").touch()
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "paused")
    assert "host.drain of release 1 failed" in orchestrator.get_status().blockers[0].detail
    await wait_until(lambda: fleet.list_events("node-0")[-1] == "1 host.uncordon")
    assert await fleet.list_releases() == ["1", "1"]

    (fleet.directory / "failing-host.drain").unlink()
    await orchestrator.resume(actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")


async def test_rollback_waits_for_an_unreachable_node_on_the_new_release(fleet, orchestrator):
    await orchestrator.apply("2", POLICY, actor="test")
    await wait_for_state(orchestrator, "ready_to_finalize")
    await fleet.stop_node()
    await orchestrator.roll_back(POLICY, actor="test")
    await wait_for_state(orchestrator, "paused")
    assert "2 expand.undo" not in fleet.list_events("node-1")

    await fleet.agents["node-0"].start()
    await wait_for_state(orchestrator, "rolled_back")
    assert await fleet.list_releases() == ["1", "1"]


async def test_new_leader_joins_a_running_schema_step(fleet, elect_leader):
    gate = fleet.directory / "gate"
    bundle = fleet.add_bundle("2", {"expand": f"until [ -e {gate} ]; do sleep 0.05; done"})
    [step] = bundle.manifest.schema_steps
    first = asyncio.create_task((await elect_leader()).advance_schema_step(bundle, step))
    await wait_until(fleet.count_expansions)
    first.cancel()

    second = asyncio.create_task((await elect_leader()).advance_schema_step(bundle, step))
    assert not (await asyncio.wait([second], timeout=0.5))[0]
    gate.touch()
    assert (await second).done
    assert await fleet.count_expansions() == 1


async def test_failed_schema_step_is_repeated_or_undone(fleet, elect_leader):
    driver, [step] = await elect_leader(), fleet.bundle.manifest.schema_steps
    (fleet.directory / "failing-expand").touch()
    for _ in range(2):
        with pytest.raises(BlockedError, match="expand of release 2 failed"):
            await driver.advance_schema_step(fleet.bundle, step)
    await driver.undo_schema_step(fleet.bundle, step)
    assert fleet.list_events("node-0") == ["2 expand", "2 expand", "2 expand.undo"]


async def test_last_node_of_a_role_stays_in_service(fleet, elect_leader):
    driver = await elect_leader()
    await driver.cordon("node-1", "operator")
    with pytest.raises(BlockedError, match="last node of role host"):
        await driver.cordon("node-0", "upgrade")
    assert fleet.list_events("node-0") == []
    await driver.cordon("node-1", "upgrade")


async def test_cordon_is_refused_without_the_bundle_that_declares_it(fleet, elect_leader):
    del fleet.bundles["1"]
    with pytest.raises(BlockedError, match="its cordon command is unknown: no bundle"):
        await (await elect_leader()).cordon("node-0", "operator")


async def test_only_the_operator_removes_a_node(fleet, elect_leader):
    driver = await elect_leader()
    with pytest.raises(BlockedError, match="delete it from"):
        await driver.remove_host("node-0", powered_off=False)
    await fleet.switch_node("node-1", "2")
    fleet.write_inventory(["node-1"])
    driver = await elect_leader()
    with pytest.raises(BlockedError, match="node-0/service"):
        await driver.set_cap("2")

    await driver.remove_host("node-0", powered_off=False)
    await driver.set_cap("2")
    fleet.write_inventory(NAMES)
    assert [node.name for node in await driver.list_nodes()] == list(NAMES)


async def test_wrong_inventory_blocks_the_plan(fleet, orchestrator):
    fleet.write_inventory(NAMES, role="web")
    details = [item.detail for item in (await orchestrator.create_plan("2", POLICY)).blockers]
    assert "has role='web' in the inventory, and 'host' in its node agent" in details

    fleet.write_inventory(NAMES)
    assert (await orchestrator.create_plan("2", POLICY)).blockers == ()
    fleet.write_inventory([*NAMES, NAMES[0]])
    [blocker] = (await orchestrator.create_plan("2", POLICY)).blockers
    assert "several nodes have name='node-0'" in blocker.detail


async def test_failing_health_url_is_a_blocker(fleet, elect_leader):
    # The node agent's port answers no plain HTTP.
    fleet.driver_table["health_url"] = f"http://{fleet.agents['node-0'].config.listen}/"
    driver = await elect_leader()
    assert [item.reason for item in await driver.check_cloud()] == ["api_unhealthy"]
    assert await driver.measure_api_latency() is None


async def test_commands_that_would_not_run_are_refused(fleet, elect_leader):
    commands = [TRUE | {"name": "host.cordon"}, TRUE | {"name": "host.uncorden"}]
    steps = [{"name": "expand", "phase": "expand", "file": "service.py"}]
    bundle = fleet.add_bundle("2", roles=[{"name": "host"}], commands=commands, schema_steps=steps)
    problems = "\n".join(await (await elect_leader()).find_release_problems(bundle))
    assert "host.uncorden would never run" in problems
    assert "also needs the command host.uncordon" in problems
    assert "needs runs_guests = true" in problems
    assert "schema step expand has a file" in problems


@pytest.mark.parametrize(
    ("content", "table", "expected_message"),
    [
        ("nodes = []", {"inventory": "/nonexistent.toml"}, "No such file"),
        ("nodes = []", {"health_url": "localhost"}, "health_url"),
        ("nodes = []", {"health_url": "http://user:pass/word@host/"}, "invalid host or port"),
        ("nodes = []", {"health_authority": "/nonexistent.pem"}, "nonexistent.pem"),
        ("nodes = [{name = 'a', role = 'b', agent_address = 'c'}]", {}, "HOST:PORT"),
    ],
)
def test_server_refuses_an_invalid_configuration(tmp_path, content, table, expected_message):
    (path := tmp_path / "inventory.toml").write_text(content)
    defaults = {"kind": "static", "inventory": str(path), "initial_release": "1"}
    with pytest.raises(ConfigurationError, match=expected_message):
        load_driver_factory(defaults | table)


async def test_node_that_hangs_delays_only_the_first_listing_of_the_members(fleet, elect_leader):
    driver, process = await elect_leader(), fleet.agents["node-1"].process

    async def list_unreachable_nodes():
        return [member.node for member in await driver.list_members(unreachable_only=True)]

    async def has_returned():
        return not await list_unreachable_nodes()

    assert await has_returned()
    process.send_signal(signal.SIGSTOP)
    try:
        assert await list_unreachable_nodes() == ["node-1"]
        async with asyncio.timeout(3 * REPLY_TIMEOUT_S):  # Each would take one timeout.
            assert [await list_unreachable_nodes() for _ in range(5)] == [["node-1"]] * 5
    finally:
        process.send_signal(signal.SIGCONT)
    await wait_until(has_returned)


async def test_callers_of_a_node_that_hangs_share_one_timeout(fleet):
    agent = fleet.agents["node-1"]
    client = agent.create_client()
    agent.process.send_signal(signal.SIGSTOP)
    try:
        async with asyncio.timeout(3 * REPLY_TIMEOUT_S):
            calls = (client.get_status(agent.name) for _ in range(5))
            results = await asyncio.gather(*calls, return_exceptions=True)
    finally:
        agent.process.send_signal(signal.SIGCONT)
    assert [type(result) for result in results] == [NodeUnreachableError] * 5
    assert (await client.get_status(agent.name)).name == agent.name
