"""An election while the old primary still runs, and one standby still streams from it."""

import asyncio
import contextlib
import json
import signal

import msgspec
import pytest

from hitless.database.client import Database
from hitless.database.primary import PrimaryFinder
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


class Cluster:
    def __init__(self, description):
        self.config = description.database
        self.database = Database(self.config)
        self.nodes = description.get_nodes("control")

    async def find_primary(self):
        with contextlib.suppress(ConnectionError):
            address = await self.database.fetch_value("SELECT host(inet_server_addr())")
            return next(node for node in self.nodes if node.addresses["management"] == address)

    async def wait_for_text(self, node, key, text=""):
        async def has_text():
            value = await run_etcdctl(node, "get", "--print-value-only", f"/service/cloud/{key}")
            return value and text in value

        await wait_until(has_text)

    async def assert_election_loses_no_commit(self, primary, isolated, winner):
        """`primary` has a stopped Patroni, and `isolated` does not learn of the election."""

        async def has_new_primary():
            return await self.find_primary() == winner

        await run_program(*isolated.command_prefix, "nft", BLOCK_ETCD_CLIENTS)
        with contextlib.ExitStack() as stack:  # Without writes, the WAL positions are equal.
            for node in self.nodes:
                stack.enter_context(stop_processes(node, WRITERS))
            await asyncio.sleep(0.3)
            await run_etcdctl(primary, "del", "/service/cloud/leader")
            await self.wait_for_text(primary, "leader")
        acknowledged_keys = set()
        for key in range(100):
            with contextlib.suppress(ConnectionError):
                await self.database.execute("INSERT INTO items VALUES ($1)", key)
                acknowledged_keys.add(key)
            await asyncio.sleep(0.02)
        await run_program(*isolated.command_prefix, "nft", "delete table ip etcd")
        await wait_until(has_new_primary, 90)
        assert acknowledged_keys
        assert acknowledged_keys <= {key for (key,) in await self.database.fetch("TABLE items")}


@contextlib.asynccontextmanager
async def open_cluster(directory):
    """Yield the cluster, and its nodes with the primary first."""
    scenario = msgspec.structs.replace(
        load_scenario(SCENARIO_DIRECTORY / "failover.toml"), faults=()
    )
    async with open_lab(scenario, LaunchOptions(directory / "lab")) as description:
        cluster = Cluster(description)
        primary = await wait_until(cluster.find_primary)
        await cluster.database.execute("CREATE TABLE items (key integer)")
        await cluster.wait_for_text(primary, "sync", '"quorum":1')
        yield cluster, sorted(cluster.nodes, key=lambda node: node != primary)
        await cluster.database.close()


async def test_commits_of_a_deposed_primary_are_not_lost(tmp_path):
    async with open_cluster(tmp_path) as (cluster, (primary, isolated, winner)):
        with stop_processes(primary, ["patroni"]):
            await cluster.assert_election_loses_no_commit(primary, isolated, winner)


async def test_commits_of_a_successor_that_patroni_has_not_recorded_are_not_lost(tmp_path):
    async with open_cluster(tmp_path) as (cluster, (first, successor, isolated)):
        host = successor.addresses["management"]
        [address] = [item for item in cluster.config.addresses if item.startswith(f"{host}:")]
        connection = await PrimaryFinder(cluster.config).connect(address)
        processes = [item for item in list_node_processes(successor) if item.component == "patroni"]
        with contextlib.closing(ProcessHandles(successor, processes)) as handles:
            request = json.dumps({"leader": first.name, "member": successor.name})
            await run_etcdctl(first, "put", "/service/cloud/failover", request)
            async with asyncio.timeout(30):
                while await connection.fetchval("SELECT pg_is_in_recovery()"):
                    await asyncio.sleep(0.002)
            assert handles.send_signal(signal.SIGSTOP)
            connection.terminate()
            await asyncio.sleep(6)  # The first primary returns as a standby.
            assert await wait_until(cluster.find_primary) == successor
            await cluster.assert_election_loses_no_commit(successor, isolated, first)
