"""An election while the old primary still runs, and one standby still streams from it."""

import asyncio
import contextlib
import signal

import msgspec
import pytest

from hitless.database.client import Database
from hitless.lab.faults.targets import ProcessHandles
from hitless.lab.launcher.commands import run_program
from hitless.lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless.lab.processes import list_node_processes
from hitless.lab.scenario import load_scenario
from tests.support.lab import SCENARIO_DIRECTORY
from tests.support.waiting import wait_until

pytestmark = pytest.mark.lab
WRITERS = ("server", "conductor", "scheduler", "api")
BLOCK_ETCD_CLIENTS = (
    "add table ip etcd; add chain ip etcd input { type filter hook input priority 0; };"
    " add rule ip etcd input tcp sport 2379 drop"
)


@contextlib.contextmanager
def stop_processes(node, components):
    processes = [item for item in list_node_processes(node) if item.component in components]
    with contextlib.closing(ProcessHandles(node, processes)) as handles:
        assert handles.send_signal(signal.SIGSTOP)
        yield
        handles.send_signal(signal.SIGCONT)


def run_etcdctl(node, *arguments):
    directory = node.config_directory / "etcd"
    return run_program(
        *(*node.command_prefix, "etcdctl", f"--cacert={directory}/authority.crt"),
        *(f"--cert={directory}/etcd.crt", f"--key={directory}/etcd.key"),
        *(f"--endpoints=https://{node.addresses['management']}:2379", *arguments),
    )


async def test_commits_of_a_deposed_primary_are_not_lost(tmp_path):
    scenario = load_scenario(SCENARIO_DIRECTORY / "failover.toml")
    options = LaunchOptions(tmp_path / "lab")
    async with open_lab(msgspec.structs.replace(scenario, faults=()), options) as description:
        database, acknowledged_keys = Database(description.database), set()
        nodes = {node.addresses["management"]: node for node in description.get_nodes("control")}

        async def find_primary():
            with contextlib.suppress(ConnectionError):
                return nodes[await database.fetch_value("SELECT host(inet_server_addr())")]

        async def read_key(name):
            return await run_etcdctl(primary, "get", "--print-value-only", f"/service/cloud/{name}")

        async def has_two_voters():
            return '"quorum":1' in await read_key("sync")

        async def has_leader():
            return bool(await read_key("leader"))

        async def has_new_primary():
            return await find_primary() not in (None, primary)

        primary = await wait_until(find_primary)
        standby = next(node for node in nodes.values() if node != primary)
        await database.execute("CREATE TABLE items (key integer)")
        await wait_until(has_two_voters)
        with stop_processes(primary, ["patroni"]):
            # Without etcd, this standby does not learn of the election.
            await run_program(*standby.command_prefix, "nft", BLOCK_ETCD_CLIENTS)
            with contextlib.ExitStack() as stack:  # Without writes, the WAL positions are equal.
                for node in nodes.values():
                    stack.enter_context(stop_processes(node, WRITERS))
                await asyncio.sleep(0.3)
                await run_etcdctl(primary, "del", "/service/cloud/leader")
                await wait_until(has_leader)
            for key in range(100):
                with contextlib.suppress(ConnectionError):
                    await database.execute("INSERT INTO items VALUES ($1)", key)
                    acknowledged_keys.add(key)
                await asyncio.sleep(0.02)
            await run_program(*standby.command_prefix, "nft", "delete table ip etcd")
            await wait_until(has_new_primary, 90)
        assert acknowledged_keys
        assert acknowledged_keys <= {key for (key,) in await database.fetch("TABLE items")}
        await database.close()
