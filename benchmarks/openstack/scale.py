"""Times the OpenStack driver against real Nova and Placement.

    scripts/setup-openstack.sh
    unshare --net --pid --fork --mount-proc .venv/bin/python -m benchmarks.openstack.scale drain

The computes are fake and the node agents answer at once, so the times are those of the driver, Nova
and Placement.
"""

import argparse
import asyncio
import contextlib
import tempfile
import time
import types
import uuid
from pathlib import Path

from benchmarks.openstack.cloud import copy_server, run_sql, start_cloud, wait_until
from benchmarks.openstack.forecast import DRAIN_LIMIT, NEW_RELEASE, OLD_RELEASE
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import MigrationFinished, MigrationStarted
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.protocol.node_api import StepOutcome
from hitless_openstack.client import Client
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.release.projects import COMPONENT_TYPES
from tests.support.postgres import PostgresServer

LINK_MIB_PER_S = 1192  # As in scenarios/morrow-drain.toml.
RESTART_SAMPLE_COUNT = 5


class NodeAgents:
    async def get_status(self, node):
        return types.SimpleNamespace(selected=dict.fromkeys(COMPONENT_TYPES, NEW_RELEASE))

    async def run_command(self, *arguments):
        return StepOutcome("succeeded")


@contextlib.contextmanager
def print_duration(description, divisor=1):
    started_at = time.monotonic()
    yield
    print(f"{description}: {(time.monotonic() - started_at) / divisor:.1f} s", flush=True)


async def create_servers(client, server_count, host_count):
    flavor = {"id": "1", "name": "16g", "ram": 16384, "vcpus": 2, "disk": 1}
    await client.request("compute", "POST", "/flavors", json={"flavor": flavor})
    body = {"name": "guest", "flavorRef": "1", "imageRef": str(uuid.uuid4()), "networks": "none"}
    reply = await client.request("compute", "POST", "/servers", json={"server": body})
    wait_until(lambda: run_sql("SELECT vm_state FROM nova.instances") == ["active"])
    copy_server(reply["server"]["id"], server_count - 1, host_count)


async def restart_in_place(driver, host):
    baseline = await driver.record_baseline(host)
    await driver.cordon(host, "upgrade")
    await driver.get_host(host)
    if blockers := await driver.check_node(host, baseline) + await driver.check_cloud():
        raise RuntimeError(blockers)
    await driver.uncordon(host, "upgrade")


async def drain_hosts(driver, names):
    """Drain `DRAIN_LIMIT` hosts at once, admitting each as the orchestrator does."""
    outcomes = []

    async def record(entry):
        if isinstance(entry, MigrationStarted):
            context.unfinished_migrations[entry.move.migration_id] = entry
        elif isinstance(entry, MigrationFinished):
            del context.unfinished_migrations[entry.move.migration_id]
            outcomes.append(entry.state)

    async def drain_host(host):
        if not await planner.drain(host, "all_guests"):
            raise RuntimeError(f"{host} was not drained")
        await driver.prepare_reboot(host)

    context = types.SimpleNamespace(
        clock=SystemClock(),
        driver=driver,
        policy=Policy(max_hosts_in_maintenance=DRAIN_LIMIT),
        owner="upgrade",
        hosts_in_maintenance=set(),
        has_active_maintenance=True,
        deferred_hosts=(),
        is_of_this_leader=lambda _: True,
        unfinished_migrations={},
        reboot_duration_s=300,
        lossy_hosts=(),
        early_hosts=(),
        remaining_window_s=float("inf"),
        create_migration_id=lambda: str(uuid.uuid4()),
        wait_until_running=lambda: asyncio.sleep(0),
        record=record,
    )
    planner = create_planner(context)
    follower = asyncio.create_task(planner.run())
    candidates = dict.fromkeys(names, "all_guests")
    async with asyncio.TaskGroup() as drains:
        with print_duration("selection and reservation, for each host", DRAIN_LIMIT):
            while len(context.hosts_in_maintenance) < DRAIN_LIMIT:
                host = await planner.select_host(candidates, ())
                if host and await planner.reserve(host, "all_guests"):
                    del candidates[host]
                    context.hosts_in_maintenance.add(host)
                    drains.create_task(drain_host(host))
    follower.cancel()
    print(
        f"{outcomes.count('completed')} migrations completed, {outcomes.count('aborted')} aborted"
    )


async def run_benchmark(clouds_file, database, strategy, host_count, server_count):
    await create_servers(Client(clouds_file, "benchmark"), server_count, host_count)
    names = [f"compute-{index}" for index in range(host_count)]
    [control] = run_sql("SELECT host FROM nova.services WHERE topic = 'conductor'")
    nodes = (
        OpenStackNode(control, "control", ""),
        *(OpenStackNode(n, "compute", "") for n in names),
    )
    config = OpenStackConfig(
        "openstack",
        clouds_file,
        "benchmark",
        OLD_RELEASE,
        nodes,
        LINK_MIB_PER_S,
        max_concurrent_live_migrations=4,
    )
    driver = OpenStackDriver(config, NodeAgents(), database)
    await driver.fence(1)
    for description in ("first listing", "later listing"):
        with print_duration(description):
            hosts = await driver.list_hosts({})
        if (count := sum(len(host.guests) for host in hosts.values())) != server_count:
            raise RuntimeError(f"the driver lists {count} servers, expected {server_count}")
    if strategy == "drain":
        with print_duration(f"drain of {DRAIN_LIMIT} hosts at once"):
            await drain_hosts(driver, names)
    else:
        with print_duration("baseline, cordon and gate, for each host", RESTART_SAMPLE_COUNT):
            for name in names[:RESTART_SAMPLE_COUNT]:
                await restart_in_place(driver, name)
        with print_duration("unpin of all nodes"):
            while not await driver.set_cap(NEW_RELEASE):
                pass
    await driver.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("strategy", choices=("restart", "drain"))
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--servers", type=int, default=9000)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="hitless-nova-"))
    print(f"Logs are in {directory}.", flush=True)
    with print_duration("start of the cloud"):
        clouds_file = str(start_cloud(directory, arguments.hosts))
    postgres = PostgresServer()
    try:
        postgres.initialize()
        postgres.start()
        database = postgres.create_database()
        asyncio.run(
            run_benchmark(
                clouds_file, database, arguments.strategy, arguments.hosts, arguments.servers
            )
        )
    finally:
        postgres.remove()


if __name__ == "__main__":
    main()
