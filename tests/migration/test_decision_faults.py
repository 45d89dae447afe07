"""Faults between the checkpoint and the delivery of the source's decision."""

import asyncio
import contextlib
import os
import signal

import pytest

from hitless_cloud.services.checks import GUESTS_QUERY
from hitless_lab.guest.protocol import Operation
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

LINK_FAILURE = """
def cut_link():
    os.system('ip link set migration down')
    {next_statement}
intercept(record.Decision, 'record_switch', cut_link, after={is_decided})
"""
STOP_AT_DECISION = """
stop = lambda: os.kill(os.getpid(), signal.SIGSTOP)
intercept(record.Decision, 'record_switch', stop, after={is_decided})
"""
# The destination is ready, and the source aborts.
ABORT_AFTER_CHECKPOINT = """
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
intercept(Source, 'decide', {action})
"""
BROKEN_DISK = """
persist_abort = record.Decision.persist_abort
def persist_on_repaired_disk(self):
    persist_abort(self) if os.path.exists(MARKER + "-repaired") else fail()
record.Decision.persist_abort = persist_on_repaired_disk
"""
STALLED_DISK = """
import threading
record.Decision.persist_abort = record.Decision.delete = lambda _: threading.Event().wait()
from hitless_cloud.services.hypervisor.migration.protocol import engine
engine._DELETION_TIMEOUT_S = 0.5
"""


@pytest.mark.parametrize(
    ("is_decided", "next_statement"), [(False, "pass"), (True, "pass"), (True, "die()")]
)
async def test_decision_and_held_packets_bypass_a_failed_link(
    guest_path, is_decided, next_statement
):
    patch = LINK_FAILURE.format(is_decided=is_decided, next_statement=next_statement)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        spec = await cluster.start_guest(4)
        cluster.hosts[0].arm_patch()
        async with Load(spec.address, bulk=False) as load:
            migration = await cluster.start_migration(spec)
            assert (await migration.wait_for_outcome()).status == "switched"
            last_sequence = max(load.ping_times) + 1
            await wait_until(lambda: last_sequence in load.round_trips_s)  # Without the conductor.
            await migration.finish()


async def test_guest_stays_if_the_link_and_the_source_fail_just_before_the_decision(guest_path):
    patch = LINK_FAILURE.format(is_decided=False, next_statement="die()")
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        spec = await cluster.start_guest(4)
        connection = await connect(spec.address)
        nonce = (await connection.call(Operation.ECHO)).nonce
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).status == "aborted"
        assert (await connection.call(Operation.ECHO)).nonce == nonce  # Without the conductor.
        assert (await migration.destination.get_report(spec)).state == "incoming"
        await migration.finish()


@mark_known_issue("migration-fault-after-decision")
async def test_guest_runs_although_no_network_delivers_the_decision(guest_path):
    cut_fallback = "os.system('ip route add prohibit 10.7.0.2')"
    patch = LINK_FAILURE.format(is_decided=True, next_statement=cut_fallback)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        spec = await cluster.start_guest(4)
        await (await connect(spec.address)).call(Operation.ECHO)
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).status == "switched"
        await asyncio.sleep(1)
        states = [(await host.get_report(spec)).state for host in cluster.hosts]
        with expect_known_issue():
            assert "running" in states


@pytest.mark.parametrize("is_decided", [False, True])
async def test_guest_survives_a_power_loss_once_the_destination_is_ready(guest_path, is_decided):
    patch = STOP_AT_DECISION.format(is_decided=is_decided)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        connection = await connect(spec.address)
        nonce = (await connection.call(Operation.ECHO)).nonce
        pid = await source.get_hypervisor_pid()
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        os.kill(pid, signal.SIGSTOP)
        await source.reboot()
        await migration.advance("copying", source)
        assert (await migration.finish()).status == "switched"
        assert (await connection.call(Operation.ECHO)).nonce == nonce


@pytest.mark.parametrize("action", ["fail", "die"])
async def test_checkpoint_of_a_resumed_guest_never_starts_after_a_power_loss(guest_path, action):
    patch = ABORT_AFTER_CHECKPOINT.format(action=action)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        connection = await connect(spec.address)
        await connection.call(Operation.ECHO)
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        await connection.call(Operation.WRITE_PAGE, 0, 1)
        await source.reboot()
        await migration.advance("copying", source)
        assert (await migration.wait_for_outcome()).status == "aborted"


@contextlib.asynccontextmanager
async def abort_with_failed_disk(guest_path, disk_patch=BROKEN_DISK, action="fail"):
    """Yield the migration, whose abort no conductor has seen, and a connection to its guest."""
    patch = disk_patch + ABORT_AFTER_CHECKPOINT.format(action=action)
    async with run_cluster(guest_path, patches=(patch, "")) as cluster:
        spec = await cluster.start_guest(4)
        connection = await connect(spec.address)
        await connection.call(Operation.ECHO)
        cluster.hosts[0].arm_patch()
        migration = await cluster.start_migration(spec)
        assert (await migration.wait_for_outcome()).reason == "failed"
        yield migration, connection


@pytest.mark.parametrize("action", ["fail", "die"])
async def test_abort_that_the_disk_refuses_waits_for_the_conductor(guest_path, action):
    async with abort_with_failed_disk(guest_path, action=action) as (migration, connection):
        await migration.advance("aborting")
        echo = asyncio.create_task(connection.call(Operation.ECHO))
        assert not (await asyncio.wait([echo], timeout=0.5))[0]
        await migration.finish()
        await echo


async def test_abort_that_the_disk_refuses_ends_once_the_disk_works(guest_path):
    async with abort_with_failed_disk(guest_path) as (migration, connection):
        echo = asyncio.create_task(connection.call(Operation.ECHO))
        assert not (await asyncio.wait([echo], timeout=0.5))[0]
        (migration.source.directory / "armed-repaired").touch()
        await asyncio.wait_for(echo, 30)  # Without the conductor.
        await migration.finish()


@mark_known_issue("abort-waits-without-a-cause")
async def test_guest_resumes_although_neither_disk_nor_conductor_takes_its_abort(guest_path):
    async with abort_with_failed_disk(guest_path) as (migration, connection):
        echo = asyncio.create_task(connection.call(Operation.ECHO))
        is_answered = bool((await asyncio.wait([echo], timeout=1))[0])
        await migration.finish()
        await echo
        with expect_known_issue():
            assert is_answered


@pytest.mark.parametrize(
    ("disk_patch", "expected_cause"),
    [(BROKEN_DISK, "fails (injected failure)"), (STALLED_DISK, "does not answer")],
    ids=["broken", "stalled"],
)
async def test_handoff_names_an_abort_that_waits_and_admits_the_conductor(
    guest_path, disk_patch, expected_cause
):
    async with abort_with_failed_disk(guest_path, disk_patch) as (migration, connection):
        source = migration.source
        result = await source.switch_release(2)
        assert result.state == "failed"
        assert f"{expected_cause} and no conductor has committed the abort" in result.detail
        assert expected_cause.encode() in await source.client.query(
            source.name, "hypervisor", GUESTS_QUERY
        )
        await migration.advance("aborted")
        await connection.call(Operation.ECHO)
        assert (await source.switch_release(2)).state == "succeeded"
