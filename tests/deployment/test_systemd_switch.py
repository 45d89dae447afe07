"""The manifest's `systemd` switch method, with a node agent and a unit under a real systemd."""

import asyncio
import os
from pathlib import Path

import msgspec
import pytest

from hitless.linux.namespaces import enter_network_namespace
from tests.deployment.machines import boot_machine
from tests.node.conftest import NodeHarness

# `env -i` erases /proc/PID/environ, as a service that sets its process title does.
UNIT = """
[Service]
EnvironmentFile=/var/lib/hitless/units/web.env
ExecStart=/bin/sh -c 'printf %%s "$$TEXT" >/run/web/text; exec env -i sleep 600'
RuntimeDirectory=web
Restart=always
"""
SLOW_UNIT = UNIT.replace("printf", "until [ -e /run/proceed ]; do sleep 0.1; done; printf")
START_TIMEOUT_S = 5
TEXT = "two words \"quoted\" 'single' $HOME `id` \\n %n # é\nsecond line"


def build_bundle(node, release, text):
    component = {
        "name": "web",
        "roles": ["host"],
        "switch": "systemd",
        "unit": "web.service",
        "environment": {"TEXT": text},
        "readiness_command": ["test", "-s", "/run/web/text"],
        "pre_stop_command": ["sh", "-c", f"echo {release} >>/run/stopped"],
        "start_timeout_s": START_TIMEOUT_S,
    }
    return node.build_bundle(release, components=[component])


@pytest.fixture
def machine(tmp_path):
    with boot_machine("node-0", tmp_path) as machine:
        descriptor = os.open(f"/proc/{machine.pid}/ns/net", os.O_RDONLY)
        with enter_network_namespace(descriptor):
            yield machine
        os.close(descriptor)


@pytest.fixture
async def node(machine):
    directory = machine.root / "etc/hitless"
    node = NodeHarness(directory)
    config = msgspec.structs.replace(
        node.config, state_directory="/var/lib/hitless", runtime_directory="/run/hitless"
    )
    content = msgspec.toml.encode(config).replace(bytes(machine.root), b"")
    (directory / "node.toml").write_bytes(content)
    Path(config.initial_bundle).write_bytes(build_bundle(node, "1", "first").content)
    (machine.root / "etc/systemd/system/web.service").write_text(UNIT)
    machine.run_script(
        "cp deploy/hitless-node.service /etc/systemd/system/; systemctl enable --now hitless-node"
    )
    await node.wait_until_settled()
    yield node
    node.client.close()


async def get_unit_process(node):
    process = (await node.wait_until_settled())["web"]
    return process.release, process.pid


async def test_unit_switches_both_ways_and_outlives_the_node_agent(machine, node):
    assert (await node.switch_to(build_bundle(node, "2", TEXT), "up")).state == "succeeded"
    assert (machine.root / "run/web/text").read_text() == TEXT
    pid = machine.get_main_pid("web")
    machine.run_script("systemctl restart hitless-node")
    assert await get_unit_process(node) == ("2", pid)
    assert (await node.client.switch(node.name, "down", "1")).state == "succeeded"
    assert machine.run_script("cat /run/web/text /run/stopped") == "first1\n2"


async def test_unit_on_another_release_is_restarted_after_its_pre_stop_command(machine, node):
    """The node agent dies after the unit's restart, and before it records the new selection."""
    machine.run_script("cp /var/lib/hitless/node-state.jsonl /run/")
    bundle = build_bundle(node, "2", "second")
    assert (await node.switch_to(bundle, "up")).state == "succeeded"
    machine.run_script(
        "systemctl stop hitless-node; cp /run/node-state.jsonl /var/lib/hitless/\n"
        "systemctl start hitless-node"
    )
    machine.wait_until_succeeds("grep first /run/web/text", 30)
    assert (await get_unit_process(node))[0] == "1"
    assert machine.run_script("cat /run/stopped") == "1\n1"


async def test_node_reports_its_status_while_systemctl_fails(machine, node):
    machine.run_script("mount --bind /bin/false /bin/systemctl")
    status = await node.client.get_status(node.name)
    assert (status.selected, status.processes) == ({"web": "1"}, ())


async def test_unit_that_does_not_become_ready_is_restored(machine, node):
    assert (await node.switch_to(build_bundle(node, "2", ""), "up")).state == "failed"
    assert (await get_unit_process(node))[0] == "1"
    assert machine.run_script("cat /run/web/text") == "first"


async def test_unit_is_started_again_after_systemd_has_given_up(machine, node):
    """A release that crashes at its start exhausts the unit's start limit."""
    unit = UNIT.replace("printf", '[ "$$TEXT" != crash ] || exit 1; printf') + "RestartSec=0\n"
    (machine.root / "etc/systemd/system/web.service").write_text(unit)
    machine.run_script("systemctl daemon-reload")
    assert (await node.switch_to(build_bundle(node, "2", "crash"), "up")).state == "failed"
    assert machine.run_script("cat /run/web/text") == "first"


async def test_unit_that_is_ready_after_its_start_timeout_is_reported_serving(machine, node):
    (machine.root / "etc/systemd/system/web.service").write_text(SLOW_UNIT)
    machine.run_script(
        "systemctl daemon-reload; systemctl stop web; systemctl restart hitless-node"
    )
    await asyncio.sleep(START_TIMEOUT_S + 3)
    [process] = (await node.client.get_status(node.name)).processes
    assert process.phase == "activating"
    machine.run_script("touch /run/proceed")
    assert await get_unit_process(node) == ("1", process.pid)


async def test_unit_whose_restore_is_late_is_reported_serving(machine, node):
    (machine.root / "etc/systemd/system/web.service").write_text(SLOW_UNIT)
    machine.run_script("systemctl daemon-reload")
    assert (await node.switch_to(build_bundle(node, "2", "second"), "up")).state == "failed"
    machine.run_script("touch /run/proceed")
    assert (await get_unit_process(node))[0] == "1"
