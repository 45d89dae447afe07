"""A virtual machine survives each kind of abort, at seeded moments, with disk writes in flight.

These check survival and data, and no duration. They need scripts/setup-qemu.sh, and Debian 12's
qemu-system-x86 for QEMU 7.2.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import random
import signal
from pathlib import Path

import msgspec
import pytest

from hitless_lab.guest import image, protocol
from hitless_lab.guest.protocol import Operation, Workload
from tests.hypervisor.test_qemu import SEED, is_listening, qemu_config  # noqa: F401
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timed
COMMANDS = {"7.2": ("/usr/bin/qemu-system-x86_64",), "10": image.QEMU_COMMAND}
FAULTS = ("cancel", "link", "source", "destination", "machine", "copy_process")
MOMENTS = ("copy", "storage_stall", "stop")
BLOCK_COUNT = 32
TIMEOUT_S = 60
# A small guest takes four channels, and an armed source suspends itself when the guest stops.
PATCH = """
from hitless_cloud.services.hypervisor.migration.memory.sizing import CopyPlan
from hitless_cloud.services.hypervisor.qemu import method, sending
method.plan_copy = lambda *_, **__: CopyPlan(4, 0)
handle_event = sending.Sender._handle_event
def suspend_at_stop(sender, name, data):
    handle_event(sender, name, data)
    if name == "STOP" and os.path.exists(MARKER):
        os.unlink(MARKER)
        os.kill(os.getpid(), signal.SIGSTOP)
sending.Sender._handle_event = suspend_at_stop
"""


class Writer:
    """Keeps a disk write in flight, and writes a page after each."""

    def __init__(self, connection, status):
        self.connection, self.page_count = connection, status.page_count
        self.pages, self.blocks, self.nonces = {}, {}, set()
        self.sequences = itertools.count(1)

    @contextlib.asynccontextmanager
    async def write_and_verify(self):
        has_ended = asyncio.Event()
        task = asyncio.create_task(self._write_until(has_ended))
        try:
            yield
            has_ended.set()
            await task
        finally:
            task.cancel()
        await self._write_once()
        check = await self.connection.call(Operation.CHECK_MEMORY)
        assert (check.first, check.second) == (0, protocol.compute_sequence_sum(self.pages))
        assert self.nonces == {check.nonce}
        for index, sequence in self.blocks.items():
            block = (await self.connection.call(Operation.READ_BLOCK, index)).payload
            assert block == protocol.compute_block(SEED, index, sequence)

    async def _write_until(self, has_ended):
        while not has_ended.is_set():
            await self._write_once()

    async def _write_once(self):
        sequence = next(self.sequences)
        block_index, page_index = sequence % BLOCK_COUNT, sequence * 7919 % self.page_count
        await self.connection.call(Operation.WRITE_BLOCK, block_index, sequence)
        self.nonces.add(
            (await self.connection.call(Operation.WRITE_PAGE, page_index, sequence)).nonce
        )
        self.blocks[block_index], self.pages[page_index] = sequence, sequence


def send_signal(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def read_files(pid, pattern):
    """Return the contents of those files in /proc/`pid` that still exist."""
    contents = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}").glob(pattern):
            with contextlib.suppress(OSError):
                contents.append(path.read_text())
    return contents


def list_copy_processes(hypervisor_pid):
    def list_children(pid):
        return [int(word) for text in read_files(pid, "task/*/children") for word in text.split()]

    children = list_children(hypervisor_pid)
    servers = [pid for pid in children if "endpoint" in "".join(read_files(pid, "cmdline"))]
    return [pid for server in servers for pid in list_children(server)]


def count_sockets(pid):
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(path).startswith("socket:")
    return count


async def has_outcome(migration):
    report = (await migration.source.get_report(migration.spec)).migration
    return report.status in ("switched", "aborted")


async def wait_for_stop(migration, hypervisor_pid):
    """Return once the armed source has suspended itself, or has ended the migration otherwise."""

    async def watch_outcome():
        await wait_until(lambda: has_outcome(migration), TIMEOUT_S)

    def has_stopped():
        return any("\nState:\tT" in text for text in read_files(hypervisor_pid, "status"))

    watcher = asyncio.create_task(watch_outcome())
    try:
        await wait_until(lambda: has_stopped() or watcher.done(), TIMEOUT_S)
    finally:
        watcher.cancel()
    (migration.source.directory / "armed").unlink(missing_ok=True)


async def inject_fault(cluster, spec, fault, moment, generator):
    """Return the migration's outcome, which is "switched" if the fault came too late."""
    source = cluster.locations[spec.guest_id]
    (destination,) = (host for host in cluster.hosts if host is not source)
    pids = {host: await host.get_hypervisor_pid() for host in cluster.hosts}
    delay_s, throttle_ratio = generator.uniform(0, 0.5), generator.choice((0, 0.4))
    if moment == "stop":
        source.arm_patch()
    migration = await cluster.start_migration(spec, max_throttle_ratio=throttle_ratio)
    machine_pid = destination.find_guest_pids()[spec.guest_id]
    if moment == "stop":
        await wait_for_stop(migration, pids[source])
    elif moment == "storage_stall":  # QEMU then waits at the start of its final save.
        await asyncio.sleep(delay_s / 2)
        cluster.storage.send_signal(signal.SIGSTOP)
        await asyncio.sleep(2 * delay_s)
    else:
        await asyncio.sleep(delay_s)
    killed_host = {"source": source, "destination": destination}.get(fault)
    if killed_host is not None:
        send_signal(pids[killed_host], signal.SIGKILL)
    elif fault == "machine":  # After the destination has loaded it, this would be the guest.
        send_signal(machine_pid, signal.SIGSTOP)
    elif fault == "copy_process":
        for pid in list_copy_processes(pids[source])[:1]:
            send_signal(pid, signal.SIGKILL)
    elif fault == "link":
        source.run("ip link set migration down")
    send_signal(pids[source], signal.SIGCONT)
    if fault in ("link", "machine"):
        await asyncio.sleep(delay_s)
    if killed_host is not None:
        await killed_host.wait_for_new_hypervisor(pids[killed_host])
    elif fault != "copy_process":
        await migration.advance("aborting", source)
    cluster.storage.send_signal(signal.SIGCONT)
    if fault == "link":
        source.run("ip link set migration up")
    elif fault == "machine":
        send_signal(machine_pid, signal.SIGCONT)
    return (await migration.finish()).status


@contextlib.asynccontextmanager
async def run_machine(config, version, link_mib_per_s, workload):
    command = (*COMMANDS[version], *config.guest_command[len(image.QEMU_COMMAND) :])
    config = msgspec.structs.replace(config, guest_command=command)
    async with run_cluster(None, link_mib_per_s, (PATCH, PATCH), config, release=5) as cluster:
        spec = await cluster.start_guest(image.MIN_MEMORY_MIB, workload)
        await wait_until(lambda: is_listening(spec.address), timeout_s=300)
        yield cluster, spec


async def check_aborts(config, version, seed, cases, min_abort_count=0):
    """Run `cases`, and repeat them until `min_abort_count` migrations have aborted."""
    generator, outcomes = random.Random(seed), collections.Counter()
    async with run_machine(config, version, 200, Workload(SEED, 1, 0.2)) as (cluster, spec):

        def count_machine_sockets():
            return count_sockets(cluster.locations[spec.guest_id].find_guest_pids()[spec.guest_id])

        socket_count = count_machine_sockets()
        connection = await connect(spec.address)
        writer = Writer(connection, await connection.get_status())
        while not outcomes or outcomes["aborted"] < min_abort_count:
            for fault, moment in generator.sample(cases, len(cases)):
                print(f"{fault=} {moment=} {outcomes=}")
                async with writer.write_and_verify():
                    outcomes[await inject_fault(cluster, spec, fault, moment, generator)] += 1
                # QEMU has ended its migration, and so can begin another.
                await wait_until(lambda: count_machine_sockets() == socket_count, TIMEOUT_S)
        connection.writer.close()
    print(outcomes)


@pytest.mark.parametrize("version", COMMANDS)
async def test_machine_survives_each_kind_of_abort(qemu_config, version):  # noqa: F811
    cases = [(fault, "storage_stall") for fault in FAULTS] + [
        ("source", "copy"),
        ("source", "stop"),
    ]
    await check_aborts(qemu_config, version, 0, cases, 1)


@pytest.mark.qemu
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", range(1, 5))
@pytest.mark.parametrize("version", COMMANDS)
async def test_machine_survives_50_aborts(qemu_config, version, seed):  # noqa: F811
    await check_aborts(qemu_config, version, seed, list(itertools.product(FAULTS, MOMENTS)), 50)


@pytest.mark.qemu
@pytest.mark.parametrize("version", COMMANDS)
async def test_throttled_machine_survives_a_cut_link(qemu_config, version):  # noqa: F811
    """It writes faster than the link copies. QEMU's auto-converge ended it 5 s after the abort."""
    async with run_machine(qemu_config, version, 5, Workload(SEED, 10, 1)) as (cluster, spec):
        source, connection = cluster.hosts[0], await connect(spec.address)
        pid = source.find_guest_pids()[spec.guest_id]

        def count_traced_threads():
            return sum("\nTracerPid:\t0\n" not in text for text in read_files(pid, "task/*/status"))

        async with Writer(connection, await connection.get_status()).write_and_verify():
            migration = await cluster.start_migration(spec, max_throttle_ratio=0.4)
            assert await wait_until(count_traced_threads, 300) == 1
            source.run("ip link set migration down")
            assert (await migration.finish()).status == "aborted"
            await asyncio.sleep(6)
        assert count_traced_threads() == 0
        connection.writer.close()
