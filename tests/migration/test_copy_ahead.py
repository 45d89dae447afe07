"""A copy that idles after its first round, until it is released or dropped."""

import asyncio

import msgspec
import pytest

from hitless_cloud.services.hypervisor.messages import CopyAhead
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import WITHOUT_PAUSE_LIMITS, Migration, run_cluster
from tests.migration.test_guest_state import execute, run_scripted_guest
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


async def wait_until_idle(migration):
    async def is_idle():
        return (await migration.source.get_report(migration.spec)).migration.status == "listening"

    await wait_until(is_idle)


async def test_small_guest_is_copied_ahead_without_a_copy_process(guest_path):
    async with run_cluster(guest_path, 200, release=5) as cluster:
        spec = await cluster.start_guest(16, Workload(7, 1, 0.02))
        async with Load(spec.address, 7, bulk=False):
            migration = await start_copy_ahead(cluster, spec)
            await wait_until_idle(migration)
            assert (idle_size := read_sent_size(migration.source)) > 16 * MIB
            await migration.advance("copying")
            assert (await migration.finish()).status == "switched"
            assert read_sent_size(migration.source) - idle_size < 4 * MIB


@pytest.mark.parametrize("ending", ["release", "drop", "kill source", "kill destination"])
async def test_copy_idles_until_it_ends(guest_path, ending):
    async with run_cluster(guest_path, 200, (SHORT_INTERVAL_PATCH, ""), release=5) as cluster:
        spec = await cluster.start_guest(64, Workload(7, 20, 0.02))
        async with Load(spec.address, 7, bulk=False):
            migration = await start_copy_ahead(cluster, spec)
            await wait_until_idle(migration)
            assert read_sent_size(migration.source) > 64 * MIB
            await asyncio.sleep(1)
            await copy_ahead(migration)
            assert (await migration.source.get_report(spec)).migration.status == "listening"
            assert (idle_size := read_sent_size(migration.source)) < 80 * MIB
            if ending.startswith("kill"):
                await cluster.hosts[ending == "kill destination"].kill_hypervisor()
            await migration.advance("aborting" if ending == "drop" else "copying")
            outcome = await migration.finish()
            assert outcome.status == ("switched" if ending == "release" else "aborted"), outcome
            assert read_sent_size(migration.source) - idle_size < 32 * MIB


async def test_guest_that_stalls_on_its_share_converges_on_the_whole_link(guest_path):
    """Its working set takes 60 ms on the whole link, and 250 ms beside the three other copies."""
    async with run_cluster(guest_path, 16, release=5, host_mib_per_s=16) as cluster:
        spec = await cluster.start_guest(4, Workload(0, 8, 0.25))
        others = [await cluster.start_guest(60) for _ in range(3)]
        connection = await connect(spec.address)
        await wait_until_idle(migration := await start_copy_ahead(cluster, spec))
        copies = [await cluster.start_migration(other) for other in others]
        await wait_until(lambda: read_sent_size(migration.source) > 12 * MIB)

        await migration.advance("copying")

        assert (outcome := await migration.finish()).status == "switched", outcome
        assert (await connection.call(Operation.CHECK_MEMORY)).first == 0
        for copy in copies:
            assert (await copy.source.get_report(copy.spec)).migration.status == "copying"


async def test_memory_that_is_freed_while_its_copy_idles_arrives_unchanged():
    """The changes precede the rounds of the idle copy, and its last one follows them."""
    store = f"ram[{{0}} : {{0}} + {6 * MIB}] = os.urandom({6 * MIB})"
    discard = f"; ram.madvise(mmap.MADV_DONTNEED, {{0}}, {6 * MIB})"
    remove = f"ram.madvise(mmap.MADV_REMOVE, {{0}}, {4 * MIB})"
    digest = "import hashlib; result = hashlib.sha256(ram).hexdigest()"
    options = {"memory_mib": 256, "link_mib_per_s": 0, "release": 6}
    patches = (SHORT_INTERVAL_PATCH + WITHOUT_PAUSE_LIMITS, "")
    async with run_scripted_guest(patches, **options) as (cluster, spec):
        assert await execute(spec, store.format(0)) is None
        await wait_until_idle(migration := await start_copy_ahead(cluster, spec))

        async def get_copied_mib():
            return (await migration.source.get_report(spec)).migration.copied_mib

        async def has_copied_change():
            return await get_copied_mib() > copied_mib + 5

        for offset in (0, 200 * MIB):
            copied_mib = await get_copied_mib()
            assert await execute(spec, (store + discard).format(offset)) is None
            await wait_until(has_copied_change, 120)
        assert await execute(spec, remove.format(200 * MIB)) is None
        assert await execute(spec, (store + discard).format(2 * MIB)) is None
        expected = await execute(spec, digest)
        await migration.advance("copying")
        assert (outcome := await migration.finish()).status == "switched", outcome
        assert await execute(spec, digest) == expected
