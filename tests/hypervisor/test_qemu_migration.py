"""A virtual machine's migration on several channels, its reported pause and its dirty rate."""

import asyncio
import os
import signal

import pytest

from hitless_lab.guest import image
from hitless_lab.guest.protocol import Operation, Workload
from tests.hypervisor.test_qemu import SEED, is_listening, qemu_config  # noqa: F401
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster
from tests.migration.test_copy_ahead import start_copy_ahead, wait_until_idle
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
REDUCED_SIZE = """
from hitless_cloud.services.hypervisor.qemu import ram_size
ram_size.choose_ram_kib = lambda spec, *_: min(ram_size.list_ram_kib(spec))
"""
# The guest starts on a correct QEMU, which a defective one replaces.
DEFECTIVE_VERSION = """
from hitless_cloud.services.hypervisor.qemu import method, ram_size
downgrade = lambda: setattr(ram_size, "_FIRST_CORRECT_MAJOR_VERSION", 99)
intercept(method.QemuMethod, "send_guest", downgrade)
"""


async def start_machine(cluster, memory_mib=image.MIN_MEMORY_MIB):
    spec = await cluster.start_guest(memory_mib, Workload(SEED, 1, 0.2))
    await wait_until(lambda: is_listening(spec.address), timeout_s=90)
    return spec


async def start_copy(cluster, spec):
    migration = await cluster.start_migration(spec)

    async def is_copying():
        return (await migration.source.get_report(spec)).migration.copied_mib > 0

    await wait_until(is_copying)
    return migration


@pytest.mark.parametrize(
    ("patch", "memory_mib"), [("", 256), (REDUCED_SIZE, 128)], ids=["full", "reduced"]
)
async def test_machine_moves_on_several_channels(qemu_config, patch, memory_mib):  # noqa: F811
    async with run_cluster(None, 0, (patch, ""), qemu_config, release=5) as cluster:
        spec = await start_machine(cluster, memory_mib)
        async with Load(spec.address, SEED, bulk=False):
            for ratio in (0, 0.4, 0):
                outcome = await cluster.migrate(spec, max_throttle_ratio=ratio)
                assert outcome.status == "switched", outcome
                assert outcome.copied_mib > memory_mib / 4


async def test_machine_that_is_copied_ahead_moves_only_after_its_release(qemu_config):  # noqa: F811
    async with run_cluster(None, 0, config=qemu_config, release=5) as cluster:
        spec = await start_machine(cluster)
        await wait_until_idle(migration := await start_copy_ahead(cluster, spec))
        await asyncio.sleep(2)
        report = await migration.source.get_report(spec)
        assert (report.state, report.migration.status) == ("running", "listening")

        await migration.advance("copying")

        assert (await migration.finish()).status == "switched"


@pytest.mark.parametrize("victim", ["source", "destination", "machine", "conductor"])
async def test_machine_continues_after_a_failure_in_its_copy(qemu_config, victim):  # noqa: F811
    async with run_cluster(None, 50, config=qemu_config, release=5) as cluster:
        spec = await start_machine(cluster)
        async with Load(spec.address, SEED, bulk=False):
            migration = await start_copy(cluster, spec)
            if victim == "conductor":
                await migration.advance("aborting")
            elif victim == "machine":
                os.kill(migration.destination.find_guest_pids()[spec.guest_id], signal.SIGKILL)
            else:
                await getattr(migration, victim).kill_hypervisor()
            assert (await migration.finish()).status == "aborted"
            assert (await cluster.migrate(spec)).status == "switched"


async def test_reported_pause_includes_a_stall_before_the_stop(qemu_config):  # noqa: F811
    async with run_cluster(None, 25, config=qemu_config, release=5) as cluster:
        spec = await start_machine(cluster)
        pid = cluster.hosts[0].find_guest_pids()[spec.guest_id]
        migration = await start_copy(cluster, spec)
        os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(1)
        os.kill(pid, signal.SIGCONT)

        async def get_detail():
            return (await migration.wait_for_outcome()).detail

        assert float((await wait_until(get_detail)).removeprefix("pause_ms=")) > 900


@pytest.mark.parametrize(
    ("patch", "expected"),
    [(DEFECTIVE_VERSION, "lose its writes"), (REDUCED_SIZE, "stall it")],
    ids=["defective", "reduced"],
)
async def test_migration_that_would_harm_is_refused(qemu_config, patch, expected):  # noqa: F811
    async with run_cluster(None, 0, (patch, ""), qemu_config) as cluster:
        spec = await cluster.start_guest(2 * image.MIN_MEMORY_MIB)
        cluster.hosts[0].arm_patch()
        outcome = await cluster.migrate(spec)
        assert outcome.reason == "not_migratable"
        assert expected in outcome.detail


async def test_machine_reports_its_dirty_rate_and_working_set(qemu_config):  # noqa: F811
    async with run_cluster(None, config=qemu_config) as cluster:
        spec = await start_machine(cluster, 2 * image.MIN_MEMORY_MIB)
        control = await connect(spec.address)
        await control.call(Operation.SET_DIRTY_RATE, 20 << 10, 500_000)  # KiB/s, and millionths.
        working_set_mib = (await control.get_status()).page_count / 256 / 2

        async def is_reported():
            report = await cluster.hosts[0].get_report(spec)
            rate, size = report.dirty_mib_per_s or 0, report.working_set_mib or 0
            return 14 < rate < 30 and 0.8 < size / working_set_mib < 1.3

        await wait_until(is_reported)
