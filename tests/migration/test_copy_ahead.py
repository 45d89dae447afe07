"""A copy that idles after its first round, until it is released or dropped."""

import asyncio

import msgspec
import pytest

from hitless_cloud.services.hypervisor.messages import CopyAhead
from hitless_lab.guest.protocol import Workload
from tests.migration.clients import Load
from tests.migration.cluster import Migration, run_cluster
from tests.migration.test_migration import read_sent_size
from tests.support.waiting import wait_until

MIB = 1 << 20
SHORT_INTERVAL_PATCH = """
from hitless_cloud.services.hypervisor.migration.memory import precopy
precopy._MIN_IDLE_INTERVAL_S = 0.3
"""


async def copy_ahead(migration):
    row = msgspec.structs.replace(migration.row, phase="copying")
    guest = msgspec.structs.replace(migration.spec, state="running", migration=row)
    await migration.source.call_hypervisor(CopyAhead(guest))


async def start_copy_ahead(cluster, spec):
    migration = Migration(cluster, spec)
    await migration.advance("preparing")
    migration.destination.route_to_guest(spec)
    await copy_ahead(migration)
    return migration


@pytest.mark.parametrize("ending", ["release", "drop", "kill source", "kill destination"])
async def test_copy_idles_until_it_ends(guest_path, ending):
    async with run_cluster(guest_path, 200, (SHORT_INTERVAL_PATCH, ""), release=5) as cluster:
        spec = await cluster.start_guest(64, Workload(7, 20, 0.02))
        async with Load(spec.address, 7, bulk=False):
            migration = await start_copy_ahead(cluster, spec)
            await wait_until(lambda: read_sent_size(migration.source) > 64 * MIB)
            await asyncio.sleep(1)
            await copy_ahead(migration)
            assert (await migration.source.get_report(spec)).migration.status == "copying"
            assert (idle_size := read_sent_size(migration.source)) < 80 * MIB
            if ending.startswith("kill"):
                await cluster.hosts[ending == "kill destination"].kill_hypervisor()
            await migration.advance("aborting" if ending == "drop" else "copying")
            outcome = await migration.finish()
            assert outcome.status == ("switched" if ending == "release" else "aborted"), outcome
            assert read_sent_size(migration.source) - idle_size < 32 * MIB
