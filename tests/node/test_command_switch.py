"""`switch = "command"`, for software that the node agent neither starts nor stops."""

import asyncio
import contextlib

import pytest

from hitless.protocol.bundle import BundleError
from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, decode_diagnostics
from hitless.protocol.node_api import NodeUnreachableError
from tests.node.test_steps import REBOOT
from tests.support.waiting import wait_until


def build_bundle(node, release, script="true", reboot=None, **fields):
    """The software is the file `version`, which the command replaces."""
    prefix = f"cd {node.directory}; "
    component = {
        "name": "service",
        "roles": ["host"],
        "switch": "command",
        "environment": {"VERSION": release},
        "command": ["sh", "-c", f"{prefix}echo $VERSION | tee version >>runs; {script}"],
        "readiness_command": ["sh", "-c", f"{prefix}grep -x $VERSION version"],
        "start_timeout_s": 2,
    }
    keys = {"reboot": reboot} if reboot else {}
    return node.build_bundle(release, format_version=3, components=[component | fields], **keys)


@pytest.fixture
async def installed_node(stopped_node):
    node = stopped_node
    (node.directory / "version").write_text("1\n")
    (node.directory / "runs").touch()
    await node.start(build_bundle(node, "1"))
    return node


def list_runs(node):
    return (node.directory / "runs").read_text().split()


async def test_command_runs_in_a_switch_and_neither_at_a_start_nor_at_a_boot(installed_node):
    node = installed_node
    assert (await node.switch_to(build_bundle(node, "2"), "step")).state == "succeeded"
    node.power_off()
    assert (await node.start())["service"].release == "2"
    assert list_runs(node) == ["2"]


@pytest.mark.parametrize(
    ("script", "expected"),
    [("echo no space; false", "no space"), ("sleep 60", "over 2 s"), ("rm version", "not ready")],
)
async def test_failed_switch_runs_the_previous_command(installed_node, script, expected):
    node = installed_node
    outcome = await node.switch_to(build_bundle(node, "2", script), "step")
    assert outcome.state == "failed"
    assert expected in outcome.detail
    assert (await node.wait_until_settled())["service"].release == "1"
    assert list_runs(node) == ["2", "1"]


async def test_boot_into_a_release_leaves_its_command_to_a_switch(installed_node):
    node = installed_node
    await node.client.stage(node.name, bundle := build_bundle(node, "2", reboot=REBOOT))
    await node.client.reboot(node.name, "reboot", "2", "boot-1", "2")
    await wait_until((node.directory / "marker").exists)
    node.power_off()
    (node.directory / "boot_id").write_text("boot-2\n")
    assert (await node.start())["service"].release == "1"
    assert (await node.switch_to(bundle, "step")).state == "succeeded"
    assert list_runs(node) == ["2"]


async def test_previous_command_runs_after_an_interrupted_one(installed_node):
    """The probe of release 1 passes throughout."""
    node, previous = installed_node, build_bundle(installed_node, "1")
    script = f"cd {node.directory}; echo 2 >>runs; until [ -e released ]; do sleep 0.1; done"
    bundle = build_bundle(node, "2", command=["sh", "-c", script], start_timeout_s=60)
    switch = asyncio.create_task(node.switch_to(bundle, "up"))
    await wait_until(lambda: list_runs(node))
    node.kill_agent()
    await asyncio.gather(switch, return_exceptions=True)
    (node.directory / "released").touch()
    start = asyncio.create_task(node.start())  # It returns once the component serves.

    async def has_cause():
        with contextlib.suppress(NodeUnreachableError):
            reply = await node.client.query(node.name, "service", DIAGNOSTICS_QUERY)
            return "a switch did not finish" in decode_diagnostics(reply).describe_cause()

    await wait_until(has_cause)
    assert (await node.switch_to(previous, "down")).state == "succeeded"
    assert (await start)["service"].release == "1"
    assert list_runs(node) == ["2", "1"]


async def test_component_serves_only_while_its_probe_succeeds(installed_node):
    node = installed_node
    first = (await node.wait_until_settled())["service"]
    (node.directory / "version").unlink()

    async def is_unready():
        return (await node.client.get_status(node.name)).processes[0].phase != "serving"

    await wait_until(is_unready, timeout_s=30)
    reply = await node.client.query(node.name, "service", DIAGNOSTICS_QUERY)
    assert "version: No such file" in decode_diagnostics(reply).describe_cause()
    (node.directory / "version").write_text("1\n")
    assert (await node.wait_until_settled())["service"].incarnation != first.incarnation
    assert list_runs(node) == []


async def test_component_can_change_its_method(installed_node):
    node = installed_node
    process = build_bundle(node, "2", "exec sleep 600", switch="restart")
    assert (await node.switch_to(process, "first")).state == "succeeded"
    assert (await node.wait_until_settled())["service"].pid
    assert (await node.switch_to(build_bundle(node, "3"), "second")).state == "succeeded"
    assert not (await node.wait_until_settled())["service"].pid


async def test_manifest_needs_a_readiness_command(installed_node):
    with pytest.raises(BundleError, match="switch=command needs readiness_command"):
        build_bundle(installed_node, "2", readiness_command=[])
