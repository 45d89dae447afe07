import asyncio
import os
import shutil
import signal

import pytest

from hitless.node.certificates import issuance as certificates
from hitless.node.state import NodeState, NodeStateError, Selection, StepRecord
from hitless.protocol.bundle import Bundle, pack_bundle
from hitless.protocol.node_api import (
    NodeRefusedError,
    NodeUnreachableError,
    StaleEpochError,
    StepOutcome,
)
from tests.support.waiting import wait_until


def append_marker(text):
    return ["sh", "-c", f'echo {text} >> "$0"', "{marker}"]


REBOOT = {"nodes": ["*"]} | {
    name: append_marker(name) for name in ("install", "reboot", "verify", "undo")
}


async def test_repeated_step_has_one_effect_even_after_a_restart(node):
    await node.client.stage(node.name, node.build_bundle("2", reboot=REBOOT))

    def install():
        return node.client.run_reboot_action(node.name, "step", "2", "install")

    outcomes = await asyncio.gather(install(), install())
    node.kill_agent()
    await node.start()
    assert {outcome.state for outcome in (*outcomes, await install())} == {"succeeded"}
    assert (node.directory / "marker").read_text() == "install\n"


async def test_cancelled_step_cannot_land_later(node):
    assert (await node.client.cancel(node.name, "up")).state == "cancelled"
    assert (await node.switch_to(node.build_bundle("2"), "up")).state == "cancelled"
    assert {process.release for process in (await node.wait_until_settled()).values()} == {"1"}


async def test_older_epoch_is_rejected(node):
    await node.client.observe(node.name, "up")
    await node.create_client(epoch=2).observe(node.name, "up")
    with pytest.raises(StaleEpochError):
        await node.switch_to(node.build_bundle("2"), "up")


async def test_restarted_agent_makes_the_leader_confirm_its_epoch(node):
    await node.client.observe(node.name, "up")
    node.kill_agent()
    shutil.rmtree(node.config.state_directory)
    await node.start()

    async def refuse_confirmation():
        raise StaleEpochError("deposed")

    node.client._confirm_epoch = refuse_confirmation
    with pytest.raises(StaleEpochError, match="deposed"):
        await node.client.observe(node.name, "up")


@pytest.mark.parametrize("empty_disk", [False, True])
async def test_restarted_agent_adopts_services_and_descriptors(node, empty_disk):
    await node.switch_to(node.build_bundle("2"), "up")
    processes = await node.wait_until_settled()
    await node.increment_counters()
    node.kill_agent()
    if empty_disk:
        shutil.rmtree(node.config.state_directory)
    assert await node.start() == processes
    assert (node.directory / "state/services/handed").is_dir()
    os.kill(processes["handed"].pid, signal.SIGKILL)
    await wait_until(lambda: "handed 2 start" in node.read_events())
    assert (await node.wait_until_settled())["handed"].release == "2"
    assert await node.increment_counters() == [2, 2, 2]


async def test_switch_that_the_agent_did_not_finish_is_interrupted(node):
    bundle = node.build_bundle("2", {"passed": "slow_register"})
    switch = asyncio.create_task(node.switch_to(bundle, "up"))
    await wait_until(lambda: "passed 2 register sole=False" in node.read_events())
    node.kill_agent()
    with pytest.raises(NodeUnreachableError):
        await switch
    await node.start()
    assert (await node.client.observe(node.name, "up")).state == "interrupted"
    assert (await node.switch_to(bundle, "up-again")).state == "succeeded"
    assert await node.increment_counters() == [1, 1, 1]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
async def test_command_waits_for_the_one_that_a_killed_agent_left_running(node, signal_number):
    script = 'echo start >> "$0"; sleep 3; echo end >> "$0"'
    reboot = REBOOT | {"install": ["sh", "-c", script, "{marker}"]}
    await node.client.stage(node.name, node.build_bundle("2", reboot=reboot))
    install = asyncio.create_task(node.client.run_reboot_action(node.name, "up", "2", "install"))
    marker = node.directory / "marker"
    await wait_until(marker.exists)
    await node.client.get_status(node.name)  # The agent has finished starting the command.
    node.kill_agent(signal_number)
    await asyncio.gather(install, return_exceptions=True)
    await node.start()
    assert (await node.client.observe(node.name, "up")).state == "interrupted"
    outcome = await node.client.run_reboot_action(node.name, "down", "2", "undo")
    assert outcome.state == "succeeded"
    assert marker.read_text().split() == ["start", "end", "undo"]


async def test_reboot_is_conditional_on_the_boot_id(node):
    await node.client.stage(node.name, node.build_bundle("2", reboot=REBOOT))
    assert (await node.client.reboot(node.name, "reboot", "2", "boot-1", "2")).state == "running"
    marker = node.directory / "marker"
    await wait_until(marker.exists)
    node.power_off()
    (node.directory / "boot_id").write_text("boot-2\n")
    assert {process.release for process in (await node.start()).values()} == {"2"}
    assert (await node.client.observe(node.name, "reboot")).state == "succeeded"
    assert (await node.client.reboot(node.name, "again", "2", "boot-1", "2")).state == "succeeded"
    assert marker.read_text() == "reboot\n"


async def test_reboot_keeps_the_release_of_a_component_that_has_its_own_step(node):
    services = [{"name": "compute", "steps": ["role:host/handed"]}]
    bundle = node.build_bundle("2", format_version=2, services=services, reboot=REBOOT)
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    assert (await node.client.reboot(node.name, "reboot", "2", "boot-1", "1")).state == "running"
    await wait_until((node.directory / "marker").exists)
    node.power_off()
    (node.directory / "boot_id").write_text("boot-2\n")
    releases = {name: process.release for name, process in (await node.start()).items()}
    assert releases == {"handed": "2", "passed": "1", "restarted": "1"}


async def test_reboot_is_repeated_only_if_its_command_never_started(node):
    await node.client.stage(node.name, node.build_bundle("2", reboot=REBOOT))
    node.kill_agent()
    intent = StepRecord("reboot", StepOutcome("running"), "boot-1", "2")
    NodeState(node.directory / "state/node-state.jsonl").append(intent)
    await node.start()
    assert (await node.client.observe(node.name, "reboot")).state == "unknown"
    assert (await node.client.reboot(node.name, "reboot", "2", "boot-1", "2")).state == "running"
    await wait_until((node.directory / "marker").exists)
    await node.client.get_status(node.name)  # The agent has finished starting the command.
    node.kill_agent()
    await node.start()
    assert (await node.client.reboot(node.name, "reboot", "2", "boot-1", "2")).state == "running"
    assert (node.directory / "marker").read_text() == "reboot\n"


async def test_node_certificate_cannot_act_as_the_orchestrator(node):
    with pytest.raises(NodeRefusedError, match="lacks the role"):
        await node.create_client(role="host").get_status(node.name)


async def test_bundle_with_another_signature_is_refused(node):
    bundle = node.build_bundle("2")
    content = pack_bundle(bundle.files, certificates.create_release_keys().private)
    with pytest.raises(NodeRefusedError, match="signature"):
        await node.client.stage(node.name, Bundle(bundle.manifest, "other", content))


async def test_staging_names_each_unmet_requirement(node):
    requires = {"programs": ["sh", "absent-program"], "paths": ["/absent"], "min_kernel": [999]}
    component = {"name": "plain", "roles": ["host"], "command": ["true"], "requires": requires}
    with pytest.raises(NodeRefusedError, match=r"program absent-program.*path /absent.*Linux 999"):
        await node.client.stage(node.name, node.build_bundle("2", components=[component]))


async def test_running_release_cannot_be_replaced_by_another_bundle(node):
    with pytest.raises(NodeRefusedError, match="in use"):
        await node.client.stage(node.name, node.build_bundle("1", reboot=REBOOT))


async def test_staging_deletes_only_releases_that_no_rollback_needs(node):
    bundles = {n: node.build_bundle(str(n), upgrades_from=[str(n - 1)]) for n in (2, 3, 4)}

    async def assert_staged(*expected):
        assert sorted((await node.client.get_status(node.name)).staged) == list(expected)
        for directory, count in (("state", 1), ("run", 2)):  # The second holds the extracted files.
            names = [path.name[0] for path in (node.directory / directory / "releases").iterdir()]
            assert sorted(names) == sorted(expected * count)

    await node.switch_to(bundles[2], "up-2")
    await node.switch_to(bundles[3], "up-3")
    await assert_staged("1", "2", "3")
    await node.client.stage(node.name, node.build_bundle("4", upgrades_from=["3"], reboot=REBOOT))
    await node.client.stage(node.name, bundles[4])  # Replaces the other bundle of that name.
    await assert_staged("2", "3", "4")

    node.power_off()
    await node.start()
    await assert_staged("2", "3", "4")
    assert (await node.switch_to(bundles[2], "down-2")).state == "succeeded"
    await assert_staged("2", "3", "4")


def test_state_survives_a_torn_append_at_every_offset(tmp_path):
    path = tmp_path / "state"
    state = NodeState(path)
    state.append(Selection({"a": "1"}))
    complete_size = path.stat().st_size
    state.append(Selection({"a": "2"}))
    content = path.read_bytes()
    for size in range(complete_size, len(content)):
        path.write_bytes(content[:size])
        recovered = NodeState(path)
        assert recovered.selected == {"a": "1"}
        recovered.append(Selection({"a": "3"}))
        assert NodeState(path).selected == {"a": "3"}


def test_state_of_an_unknown_format_is_refused(tmp_path):
    (tmp_path / "state").write_text('{"type":"Header","format_version":2}\n')
    with pytest.raises(NodeStateError, match="format_version"):
        NodeState(tmp_path / "state")
