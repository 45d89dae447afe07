"""Times how long real servers take to answer `status` as the leader of a long journal.

Run it as `python -m benchmarks.takeover`. The journal has finished drains of 2,000 hosts.
"""

import asyncio
import contextlib
import itertools
import tempfile
import time
from pathlib import Path

import click
import httpx
import msgspec

from hitless.database.client import Database
from hitless.orchestrator.driver import Move
from hitless.orchestrator.model import records
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.policy import Policy
from hitless.server.storage.store import JournalStore
from tests.dashboard.conftest import COMPONENT
from tests.dashboard.servers import SERVER_COMMAND, run_servers
from tests.drivers.static_fleet import run_static_fleet
from tests.support.postgres import run_server
from tests.support.waiting import wait_until

HOSTS = [f"host-{index}" for index in range(2000)]
GUEST_COUNT = 30  # Of each host.


def generate_drain(index):
    nodes = tuple(NodePlan(host, "host", "reboot", True, "rack", GUEST_COUNT) for host in HOSTS)
    plan = Plan("upgrade", "0", "1", "digest", "fingerprint", Policy(), (), nodes, (len(nodes),))
    yield records.OperationStarted(plan, 0)
    for host in HOSTS:
        yield records.MaintenanceStarted(host, "host", "reboot", bytes(500), True, "rack")
        for guest in range(GUEST_COUNT):
            move = Move(f"upgrade-{index}-{host}-{guest}", f"guest-{guest}", host, HOSTS[guest])
            yield records.MigrationStarted(move, 16384)
            yield records.MigrationFinished(move, "completed", 17000, "pause_ms=20")
        for action in ("install", "reboot", "verify"):
            yield records.ActionStarted(host, action, f"{index}-{action}", "1")
            yield records.ActionFinished(host, action, f"{index}-{action}", "succeeded")
        yield records.MaintenanceEnded(host, "completed")
    yield records.OperationFinished("finalized")


async def fill_journal(database, min_entry_count):
    await JournalStore(database).create_tables()
    sequences, entry_count = itertools.count(1), 0
    while entry_count < min_entry_count:
        entries = [records.Entry(next(sequences), 1e9, 1, r) for r in generate_drain(entry_count)]
        rows = [
            (item.sequence, get_format_version(item.record), msgspec.json.encode(item).decode())
            for item in entries
        ]
        async with database.transaction(60) as connection:
            await connection.copy_records_to_table("journal", records=rows)
        entry_count += len(rows)
    return entry_count


async def wait_for_leader(servers, started_s):
    """Return the leader's URL, and the seconds since `started_s`."""

    async def find_leader():
        for url, process in servers.processes.items():
            with contextlib.suppress(httpx.TransportError):
                if process.poll() is None and (await client.get(f"{url}/v1/status")).is_success:
                    return url
        return None

    async with servers.create_http_client("viewer") as client:
        return await wait_until(find_leader, 300), time.monotonic() - started_s


async def measure_takeovers(database_config, entry_count, repeat_count):
    database = Database(database_config)
    component = COMPONENT | {"command": ["{python}", "{bundle}/service.py"]}
    manifest_keys = {"components": [component], "commands": [], "schema_steps": []}
    print(f"{await fill_journal(database, entry_count)} entries")
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = await stack.enter_async_context(run_static_fleet(database_config, manifest_keys))
        started_s, table = time.monotonic(), fleet.driver_table
        servers = await stack.enter_async_context(
            run_servers(directory, database_config, table, 1, fleet)
        )
        url, duration_s = await wait_for_leader(servers, started_s)
        print(f"first start, without a snapshot: {duration_s:.1f} s")
        await asyncio.sleep(3)
        for standby_age_s in [0, 2, 40] * repeat_count:
            servers.start_server(database_config, table, SERVER_COMMAND)
            await asyncio.sleep(standby_age_s)
            servers.processes[url].kill()
            servers.processes[url].wait()
            url, duration_s = await wait_for_leader(servers, time.monotonic())
            print(f"takeover by a server started {standby_age_s} s before: {duration_s:.1f} s")
    await database.close()


@click.command(help=__doc__)
@click.option("--entry-count", default=1_000_000)
@click.option("--repeat-count", default=3)
def main(entry_count, repeat_count):
    with run_server() as server:
        asyncio.run(measure_takeovers(server.create_database(), entry_count, repeat_count))


if __name__ == "__main__":
    main()
