"""After a failure at any point exactly one copy runs, with its memory, disk and connections."""

import asyncio
import contextlib
import os
import signal
import socket

import pytest

from hitless.rpc.peer import split_address
from hitless.rpc.tls import create_context
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.releases.v1.messages import CODEC
from hitless_cloud.services.hypervisor.messages import DeleteGuest
from hitless_cloud.services.hypervisor.migration.protocol.messages import Forward, Hello
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Load, connect
from tests.migration.cluster import Migration, run_cluster
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.support.waiting import wait_until

SOURCE, DESTINATION = range(2)
# The hypervisor that fails, the arguments of `intercept`, and the migration's outcome.
FAILURES = {
    "source dies in repair mode": (SOURCE, "tcp_repair, '_peek_queue', die", "aborted"),
    "source dies before its decision": (SOURCE, "record.Decision, 'record_switch', die", "aborted"),
    "source dies after its decision": (
        SOURCE,
        "record.Decision, 'record_switch', die, after=True",
        "switched",
    ),
    "source dies while forwarding": (SOURCE, "guests.GuestTable, 'stop_process', die", "switched"),
    "source fails to clean up": (SOURCE, "guests.GuestTable, 'stop_process', fail", "switched"),
    "source's disk is full": (SOURCE, "record.Decision, 'create', fail", "aborted"),
    "restore fails": (DESTINATION, "tcp_repair, 'restore_connection', fail", "aborted"),
    "destination dies in the restore": (DESTINATION, "sockets, 'install_sockets', die", "aborted"),
    "destination dies when ready": (
        DESTINATION,
        "destination, 'start_incoming_guest', die",
        "switched",
    ),
    "destination dies before the resume": (
        DESTINATION,
        "parking, 'resume_guest', die",
        "switched",
    ),
}


async def wait_for_copy(migration):
    async def is_copying():
        return (await migration.source.get_report(migration.spec)).migration.copied_mib > 0

    await wait_until(is_copying)


# The release, and the guest's memory: pages on the copy stream, or frames of two processes.
PAGE_PATHS = {"messages": (1, 4), "frames": (5, 128)}


@pytest.mark.parametrize("path", PAGE_PATHS)
@pytest.mark.parametrize("name", FAILURES)
async def test_failure_in_the_switchover(guest_path, name, path):
    index, arguments, expected_status = FAILURES[name]
    release, memory_mib = PAGE_PATHS[path]
    patches = ["", ""]
    patches[index] = f"intercept({arguments})"
    link_mib_per_s = 100 if path == "messages" else 0
    async with run_cluster(guest_path, link_mib_per_s, patches, release=release) as cluster:
        spec = await cluster.start_guest(memory_mib, Workload(0, 4, 2 / memory_mib))
        async with Load(spec.address):
            cluster.hosts[index].arm_patch()
            assert (await cluster.migrate(spec)).status == expected_status
            assert not cluster.hosts[index].is_patch_armed()
            assert (await cluster.migrate(spec)).status == "switched"


@pytest.mark.parametrize(("release", "memory_mib"), [(1, 32), (5, 64)], ids=PAGE_PATHS)
@pytest.mark.parametrize("fault", ["kill source", "kill destination", "cancel"])
async def test_interrupted_copy_is_aborted(guest_path, fault, release, memory_mib):
    async with run_cluster(guest_path, link_mib_per_s=8, release=release) as cluster:
        spec = await cluster.start_guest(memory_mib)
        async with Load(spec.address, bulk=False):
            migration = await cluster.start_migration(spec)
            await wait_for_copy(migration)
            if fault == "cancel":
                await migration.advance("aborting")
            else:
                await cluster.hosts[fault == "kill destination"].kill_hypervisor()
                await migration.advance("copying")  # The agent repeats the phase.
            outcome = await migration.finish()
        assert outcome.status == "aborted"
        assert outcome.reason == ("cancelled" if fault == "cancel" else "failed")


async def test_destination_that_stops_in_the_pause_is_abandoned(guest_path):
    patch = "intercept(sockets, 'install_sockets', lambda: os.kill(os.getpid(), signal.SIGSTOP))"
    async with run_cluster(guest_path, patches=("", patch)) as cluster:
        spec = await cluster.start_guest(4)
        pid = await cluster.hosts[1].get_hypervisor_pid()
        cluster.hosts[1].arm_patch()
        async with Load(spec.address, bulk=False):
            migration = await cluster.start_migration(spec)
            assert (await migration.wait_for_outcome()).status == "aborted"
            os.kill(pid, signal.SIGCONT)
            await migration.finish()


async def test_link_that_fails_at_the_decision_is_replaced_by_the_conductor(guest_path):
    action = "lambda: os.system('ip link set migration down')"
    patch = f"intercept(record.Decision, 'record_switch', {action})"
    without_fallback = "destination.Receiver._get_fallback_address = lambda *_: ''"
    async with run_cluster(guest_path, patches=(patch, without_fallback)) as cluster:
        spec = await cluster.start_guest(4)
        cluster.hosts[0].arm_patch()
        async with Load(spec.address, bulk=False, lossless=False):
            migration = await cluster.start_migration(spec)
            assert (await migration.wait_for_outcome()).status == "switched"
            assert (await migration.destination.get_report(spec)).state == "incoming"
            await migration.finish()


async def test_decision_survives_a_reboot_of_the_source(cluster):
    spec = await cluster.start_guest(4)
    connection = await connect(spec.address)
    migration = await cluster.start_migration(spec)
    await migration.wait_for_outcome()
    migration.source.shut_down()
    migration.source.client = migration.source.create_client()
    await migration.source.start_in_namespace("")
    await migration.advance("aborting", migration.source)
    assert (await migration.finish()).status == "switched"
    await connection.call(Operation.ECHO)


async def test_both_ends_are_handed_off_before_the_copy_and_while_forwarding(cluster):
    spec = await cluster.start_guest(4)
    async with Load(spec.address):
        migration = Migration(cluster, spec)
        await migration.advance("preparing")
        assert (await migration.destination.switch_release(2)).state == "succeeded"
        await migration.start()
        assert (await migration.wait_for_outcome()).status == "switched"
        assert (await migration.source.switch_release(2)).state == "succeeded"
        assert (await migration.destination.switch_release(1)).state == "succeeded"
        await asyncio.sleep(0.1)
        await migration.finish()


async def test_stalled_storage_delays_the_switchover_and_no_probe(cluster):
    spec = await cluster.start_guest(4)
    async with Load(spec.address, bulk=False) as load:
        cluster.storage.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        migration = await cluster.start_migration(spec)
        reply_count = len(load.round_trips_s)
        await asyncio.sleep(1)
        assert len(load.round_trips_s) > reply_count + 20
        assert (await migration.source.get_report(spec)).state == "running"
        cluster.storage.send_signal(signal.SIGCONT)
        assert (await migration.finish()).status == "switched"


async def test_guest_deleted_during_the_copy_leaves_nothing(guest_path):
    async with run_cluster(guest_path, link_mib_per_s=8) as cluster:
        spec = await cluster.start_guest(32)
        await connect(spec.address)
        migration = await cluster.start_migration(spec)
        await wait_for_copy(migration)
        for host in cluster.hosts:
            await host.call_hypervisor(DeleteGuest(spec.guest_id))
            assert await host.get_guest_states() == host.find_guest_pids() == {}
            assert not list(host.directory.glob("state/**/migration-*"))


async def test_only_the_source_can_open_a_stream_and_only_in_order(cluster):
    spec = await cluster.start_guest(4)
    await connect(spec.address)
    migration = Migration(cluster, spec)
    await migration.advance("preparing")
    source = migration.source

    async def send_requests(tls, *requests):
        with enter_network_namespace(source.namespace):
            stream = Stream(socket.socket(), CODEC)
        stream.version = 1
        context = create_context(tls, server_side=False)
        with contextlib.closing(stream):
            stream.connect(migration.row.destination_address, migration.destination.name, context)
            for request in requests:
                stream.call(request)

    hello = Hello(spec.guest_id, migration.row.migration_id, "copy")
    with pytest.raises(ConnectionError, match="no migration"):
        await send_requests(source.issue_certificate("another-host", "host"), hello)
    with pytest.raises(ConnectionError, match="no migration"):
        await send_requests(source.config.tls, Hello(spec.guest_id, "another-migration", "copy"))
    with pytest.raises(ConnectionError, match="cannot open a forward stream in stage listening"):
        await send_requests(source.config.tls, Hello(hello.guest_id, hello.migration_id, "forward"))
    with pytest.raises(ConnectionError, match="cannot open a pages stream in stage listening"):
        await send_requests(source.config.tls, Hello(hello.guest_id, hello.migration_id, "pages"))
    with pytest.raises(ConnectionError, match="expected Pages or Checkpoint"):
        await send_requests(source.config.tls, hello, Forward([]))
    assert (await migration.destination.get_report(spec)).state == "incoming"


async def test_silent_connections_do_not_exclude_the_source(cluster):
    spec = await cluster.start_guest(4)
    await connect(spec.address)
    migration = Migration(cluster, spec)
    await migration.advance("preparing")
    address, tls = migration.row.destination_address, migration.source.config.tls
    with contextlib.ExitStack() as stack:
        with enter_network_namespace(migration.source.namespace):
            for _ in range(100):
                stack.enter_context(socket.create_connection(split_address(address)))
            stream = stack.enter_context(contextlib.closing(Stream(socket.socket(), CODEC)))
        stream.version = 1
        stream.connect(address, migration.destination.name, create_context(tls, server_side=False))
        stream.call(Hello(spec.guest_id, migration.row.migration_id, "copy"))
        assert (await migration.destination.get_report(spec)).state == "incoming"


# From the checkpoint on, each write to the state directory or to the log takes two seconds.
STALLED_DISK_PATCH = """
import logging, time
stalled = []
intercept(sockets, 'read_sockets', lambda: stalled.append(True))
def delay(original, is_on_disk):
    def call(*arguments, **keywords):
        if stalled and is_on_disk(*arguments):
            time.sleep(2)
        return original(*arguments, **keywords)
    return call
os.open = delay(os.open, lambda path, *_: '/state/' in str(path))
logging.StreamHandler.flush = delay(logging.StreamHandler.flush, lambda _: True)
"""


async def test_stalled_system_disk_of_the_source_does_not_lengthen_the_pause(guest_path):
    async with run_cluster(guest_path, patches=(STALLED_DISK_PATCH, "")) as cluster:
        spec = await cluster.start_guest(4)
        cluster.hosts[0].arm_patch()
        async with Load(spec.address, bulk=False) as load:
            assert (await cluster.migrate(spec)).status == "switched"
        assert not cluster.hosts[0].is_patch_armed()
        assert max(load.round_trips_s.values()) < 0.5


async def test_idle_guest_migrates_after_a_crash_during_a_storage_outage():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, "result = os.pwrite(5, b'data', 0)") == 4
        cluster.storage.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.storage.pid, os.WSTOPPED)
        await cluster.hosts[0].kill_hypervisor()
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome
        cluster.storage.send_signal(signal.SIGCONT)
        assert await execute(spec, "result = os.pread(5, 4, 0).decode()") == "data"
