"""The destination of a migration that the database has lost."""

import asyncio
import contextlib
import os
import signal

import pytest

from hitless_cloud.services.compute.host import build_copy_refusal
from hitless_lab.guest.protocol import Operation
from tests.migration.clients import connect
from tests.migration.cluster import Migration, run_cluster
from tests.migration.test_decision_faults import ABORT_AFTER_CHECKPOINT
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

BLOCK_SOURCE = """
import time
def wait_for_release():
    while not os.path.exists(MARKER + "-released"):
        time.sleep(0.01)
intercept(record.Decision, {method!r}, wait_for_release)
"""


async def refuse_copy(migration, migration_id=None, **options):
    migration_id = migration_id or migration.row.migration_id
    request = build_copy_refusal(migration.spec.guest_id, migration_id, **options)
    await migration.destination.call_hypervisor(request)


async def test_copy_whose_source_never_connects_is_discarded(guest_path):
    async with run_cluster(guest_path) as cluster:
        spec = await cluster.start_guest(4)
        migration = Migration(cluster, spec)
        await migration.advance("preparing")
        await refuse_copy(migration, "another")
        assert (await migration.destination.get_report(spec)).state == "incoming"

        await refuse_copy(migration)

        await wait_until(lambda: not migration.destination.find_guest_pids())
        assert (await cluster.migrate(spec)).status == "switched"


@pytest.mark.parametrize(
    ("method", "expected_status"), [("record_checkpoint", "aborted"), ("record_switch", "switched")]
)
async def test_copy_is_discarded_only_before_its_checkpoint(guest_path, method, expected_status):
    async with run_cluster(guest_path, patches=(BLOCK_SOURCE.format(method=method), "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        connection = await connect(spec.address)
        nonce = (await connection.call(Operation.ECHO)).nonce
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())

        await refuse_copy(migration)

        if expected_status == "aborted":
            await wait_until(lambda: not migration.destination.find_guest_pids())
        (source.directory / "armed-released").touch()
        assert (await migration.finish()).status == expected_status
        assert (await connection.call(Operation.ECHO)).nonce == nonce


@mark_known_issue("lost-migration-in-progress")
async def test_complete_copy_of_an_aborted_migration_is_discarded(guest_path):
    patch = ABORT_AFTER_CHECKPOINT.format(action="fail")
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        spec = await cluster.start_guest(4)
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not cluster.hosts[0].is_patch_armed())
        assert (await migration.wait_for_outcome()).status == "aborted"

        await refuse_copy(migration)

        await asyncio.sleep(1)
        report = await migration.destination.get_report(spec)
        with expect_known_issue():
            assert report is None


@contextlib.asynccontextmanager
async def begin_copy(guest_path):
    """Yield the migration, and the PID of its source, which is blocked with its stream open."""
    patch = BLOCK_SOURCE.format(method="persist_preparation")
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        pid = await source.get_hypervisor_pid()
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        yield migration, pid


async def discard_idle_copy(migration):
    """Return whether the copy is gone."""
    await refuse_copy(migration, only_if_idle=True)
    return await migration.destination.get_report(migration.spec) is None


async def test_copy_of_a_listed_guest_is_discarded_once_its_source_has_gone(guest_path):
    async with begin_copy(guest_path) as (migration, pid):
        assert not await discard_idle_copy(migration)
        report = await migration.destination.get_report(migration.spec)
        assert report.migration.status == "listening"
        await asyncio.sleep(0.2)
        assert not await discard_idle_copy(migration)
        os.kill(pid, signal.SIGKILL)
        await wait_until(lambda: discard_idle_copy(migration))


@mark_known_issue("lost-migration-in-progress")
async def test_returning_guest_is_reachable_through_its_recorded_host(guest_path):
    """Either that host forwards its packets, or it gives way to the guest's real host."""
    async with begin_copy(guest_path) as (migration, _):
        migration.cluster.set_location(migration.spec, migration.destination)  # The restored route.
        await discard_idle_copy(migration)
        is_answered = False
        with contextlib.suppress(OSError):
            async with asyncio.timeout(1):
                is_answered = bool(await connect(migration.spec.address))
        is_discarded = await discard_idle_copy(migration)
        with expect_known_issue():
            assert is_answered or is_discarded
