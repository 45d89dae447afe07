"""A repeated request does not destroy a departed guest again, through reused descriptors."""

from tests.migration.cluster import WITHOUT_PAUSE_LIMITS, run_cluster
from tests.support.waiting import wait_until

# The destruction begins during the repeated request, and ends before it.
PATCH = """
import asyncio
from hitless_cloud.services.hypervisor.migration.protocol.engine import MigrationEngine
destroy, release = guests.GuestTable._destroy, MigrationEngine._release
is_repeated = asyncio.Event()
async def record_destruction(table, guest):
    with open(MARKER + "-destructions", "a") as file:
        print(guest.spec.guest_id, file=file)
    await is_repeated.wait()
    await destroy(table, guest)
async def release_after_destruction(engine, guest, *arguments):
    if guest.deleting:
        is_repeated.set()
        await engine._table.destroy(guest)
    await release(engine, guest, *arguments)
guests.GuestTable._destroy, MigrationEngine._release = record_destruction, release_after_destruction
"""


async def test_departed_guest_is_destroyed_once(guest_path):
    async with run_cluster(guest_path, 0, (PATCH + WITHOUT_PAUSE_LIMITS, "")) as cluster:
        spec = await cluster.start_guest(4)
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).status == "switched"
        await migration.advance("switched")
        await migration.advance("completed")
        await migration.advance("completed", migration.source)

        async def is_removed():
            return await migration.source.get_report(spec) is None

        await wait_until(is_removed)
        destructions = (migration.source.directory / "armed-destructions").read_text()
        assert destructions.split() == [spec.guest_id]
