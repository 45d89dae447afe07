"""The operator's client, against real servers whose leader is killed."""

import asyncio
import contextlib
import signal

import pytest

from hitless.orchestrator.model.records import ManualCommand
from hitless_lab.clients import create_operator_client
from hitless_lab.faults.targets import ProcessHandles
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.waiting import wait_until

RETRY_TIMEOUT_S = 12


def kill_server(description, node_name):
    node = next(node for node in description.nodes if node.name == node_name)
    servers = [item for item in list_node_processes(node) if item.component == "server"]
    with contextlib.closing(ProcessHandles(node, servers)) as handles:
        assert handles.send_signal(signal.SIGKILL)


@pytest.mark.lab
async def test_drain_follows_a_failover_just_after_the_timeout_of_the_previous_one(tmp_path):
    # At this bandwidth, the drain lasts through both failovers.
    scenario_path = write_scenario(tmp_path, "smoke", migration={"host_mib_per_s": 0.7})
    async with (
        open_lab(load_scenario(scenario_path), LaunchOptions(tmp_path / "lab")) as description,
        create_operator_client(description) as observer,
        create_operator_client(description, retry_timeout_s=RETRY_TIMEOUT_S) as client,
    ):

        async def list_drain_epochs():
            entries = await observer.get_history()
            return {entry.epoch for entry in entries if isinstance(entry.record, ManualCommand)}

        drain = asyncio.create_task(client.run_host_action("host-0", "drain"))
        await wait_until(list_drain_epochs)
        kill_server(description, (await observer.get_leader()).name)
        await asyncio.sleep(RETRY_TIMEOUT_S + 0.3)
        assert not drain.done(), drain.result()
        kill_server(description, (await observer.get_leader()).name)
        await asyncio.wait_for(drain, 120)

        assert len(await list_drain_epochs()) >= 3
        guest_counts = {host.name: host.guest_count for host in await observer.list_hosts()}
        assert guest_counts["host-0"] == 0
