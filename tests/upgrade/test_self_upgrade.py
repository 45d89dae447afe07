"""hitless upgrades its own daemons through the CLI, under load and the promise checker."""

import asyncio
import contextlib
import importlib.metadata
import json
import shutil
import signal
from pathlib import Path

import pytest

from hitless.orchestrator.model import records
from hitless_lab.faults.targets import ProcessHandles
from hitless_lab.launcher import lifecycle
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.observed_lab import DAEMONS, list_daemon_versions, observe_lab
from tests.support.waiting import wait_until
from tests.support.wheels import build_wheel
from tests.upgrade import released

pytestmark = pytest.mark.lab
OLD_VERSION = importlib.metadata.version("hitless")
DEFECTS = {
    "9.1": {"hitless/node/agent.py": "raise SystemExit('defective')\n"},
    # It completes handshakes, so only the missing confirmation reveals it.
    "9.2": {"hitless/node/agent.py": "NodeAgent._get_status = None\n"},
}


async def publish_release(lab, version):
    """Only the leader gets the file. The others take the bundle from the journal's database."""
    directory = Path(lab.description.directory)
    keys = load_credentials(directory / lifecycle.CREDENTIALS_FILE).release_keys
    (directory / "release.key").write_bytes(keys.private)
    wheel = await asyncio.to_thread(build_wheel, directory, version, DEFECTS.get(version))
    options = (f"--upgrades-from={OLD_VERSION}", "--key=release.key")
    name = (await lab.run_command("self", "pack", wheel, *options)).strip()
    leader = lab.description.get_node((await lab.client.get_leader()).name)
    shutil.copy(directory / name, leader.config_directory / "bundles")


async def start_upgrade(lab, version, *options, expected_code=0):
    arguments = ("apply", f"--to=hitless-{version}", "--soak=1s", "--yes", *options)
    return await lab.run_command(*arguments, expected_code=expected_code)


async def wait_for_version(lab, version):
    """Every daemon runs `version`, and so does each node's descriptor holder."""
    components = (*DAEMONS, "descriptor_holder")
    assert len(versions := list_daemon_versions(lab.description)) == 9 + 4
    assert set(versions.values()) == {version}
    await wait_until(
        lambda: set(list_daemon_versions(lab.description, components).values()) == {version}, 5
    )


def list_services(lab):
    """Return the cloud's services, and the postmasters."""
    services = set()
    for node in lab.description.nodes:
        processes = list_node_processes(node)
        services.update(item for item in processes if item.release)
        services.update(
            sorted((p for p in processes if p.component == "postgres"), key=get_pid)[:1]
        )
    return services


def get_pid(process):
    return process.pid


async def kill_leader_during_switch(lab, node_name):
    async for event in lab.client.follow_events((await lab.client.get_status()).sequence):
        match event:
            case records.Entry(record=records.ActionStarted(node)) if node == node_name:
                break
    await asyncio.sleep(0.1)  # The node has the request, and its new agent is not confirmed.
    leader = lab.description.get_node((await lab.client.get_leader()).name)
    servers = [item for item in list_node_processes(leader) if item.component == "server"]
    with (
        lab.declare_fault([leader], "orchestrator"),
        contextlib.closing(ProcessHandles(leader, servers)) as handles,
    ):
        handles.send_signal(signal.SIGKILL)


async def check_defective_version(lab, version, expected_detail):
    await publish_release(lab, version)
    await start_upgrade(lab, version, "--wait-on-pause", expected_code=3)
    status = await lab.client.get_status()
    assert [(item.reason, item.subject) for item in status.blockers] == [
        ("step_failed", "control-0/hitless")
    ]
    assert expected_detail in status.blockers[0].detail
    await wait_for_version(lab, OLD_VERSION)
    await lab.run_command("rollback", "--yes")


async def test_upgrade_with_defects_a_killed_leader_and_a_rollback(tmp_path):
    fleet = {"own_installations": True, "host_count": 2, "reboot_required_ranges": []}
    fleet["host_classes"] = [{"count": 2, "memory_mib": 96}]
    upgrade = released.OLDEST.upgrade_table
    path = write_scenario(tmp_path, "released-upgrade", fleet=fleet, upgrade=upgrade, faults=[])
    options = lifecycle.LaunchOptions(tmp_path / "lab")
    async with (
        lifecycle.open_lab(load_scenario(path), options) as description,
        observe_lab(description) as lab,
    ):
        services = list_services(lab)
        await check_defective_version(lab, "9.1", "`hitless node` of version 9.1 exited")
        await check_defective_version(lab, "9.2", "no leader reached the new node agent")

        await publish_release(lab, "9.3")
        await asyncio.gather(kill_leader_during_switch(lab, "host-1"), start_upgrade(lab, "9.3"))
        await wait_for_version(lab, "9.3")
        assert "agent 9.3" in await lab.run_command("node", "status", "host-0")
        assert "must finish" in await lab.run_command("apply", "--to=5", "--yes", expected_code=1)
        await lab.run_command("rollback", "--yes")
        await wait_for_version(lab, OLD_VERSION)

        await start_upgrade(lab, "9.3")
        await lab.run_command("finalize", "--yes")
        await wait_for_version(lab, "9.3")
        await lab.run_command("rollback", "--yes", expected_code=1)
        output = await lab.run_command("node", "status", "control-1", "--json")
        assert json.loads(output)["agent_version"] == "9.3"
        assert list_services(lab) == services

        await lab.upgrade_cloud(released.OLDEST.release + 1)
        await lab.run_command("finalize", "--yes")
        await lab.finish()
