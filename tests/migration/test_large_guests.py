"""Migrations through copy processes, in both page formats."""

import os
import subprocess

import pytest

from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.guest.protocol import Workload
from tests.migration.clients import Load
from tests.migration.cluster import MIGRATION_PORT, run_cluster
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.migration.test_migration import read_sent_size, wait_for_activity
from tests.support.waiting import wait_until

MIB = 1 << 20


def read_resident_mib(cluster, spec):
    pid = cluster.locations[spec.guest_id].find_guest_pids()[spec.guest_id]
    return os.stat(f"/proc/{pid}/fd/3").st_blocks / 2048


@pytest.mark.parametrize(("release", "memory_mib"), [(1, 32), (4, 512), (5, 384 << 10)])
async def test_untouched_memory_is_neither_sent_nor_allocated(guest_path, release, memory_mib):
    async with run_cluster(guest_path, release=release) as cluster:
        spec = await cluster.start_guest(
            memory_mib, Workload(7, 2, 0.1, resident_ratio=16 / memory_mib)
        )
        async with Load(spec.address, 7, bulk=False):
            for host in cluster.hosts:
                resident_mib = read_resident_mib(cluster, spec)
                outcome = await cluster.migrate(spec)
                assert outcome.status == "switched", outcome
                assert 15 < outcome.copied_mib <= read_sent_size(host) / MIB < 32
                assert read_resident_mib(cluster, spec) <= resident_mib + 0.1 < 17


async def test_guest_that_changes_a_few_words_converges_above_the_link_rate(guest_path):
    workload = Workload(7, 120, 0.25, writes_randomly=True, changed_word_count=4)
    async with run_cluster(guest_path, link_mib_per_s=60, release=5, host_mib_per_s=60) as cluster:
        spec = await cluster.start_guest(64, workload)
        async with Load(spec.address, 7, bulk=False, changed_word_count=4):
            # The report counts the size of the deltas, once the hypervisor has measured that.
            await wait_for_activity(cluster, spec, lambda report: report.working_set_mib < 12)
            outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome


async def test_changed_bytes_on_the_link_abort_the_migration(guest_path):
    rules = "add table ip test; add chain ip test out { type filter hook output priority 0; }; "
    rules += f"add rule ip test out tcp dport {MIGRATION_PORT} ip length > 9000 "
    rules += "numgen inc mod 200 == 199 @th,64000,32 set 0x12345678"
    async with run_cluster(guest_path, link_mib_per_s=0, release=5) as cluster:
        spec = await cluster.start_guest(64)
        async with Load(spec.address, bulk=False):
            for command, status in ((rules, "aborted"), ("delete table ip test", "switched")):
                with enter_network_namespace(cluster.hosts[0].namespace):
                    subprocess.run(["nft", command], check=True)
                assert (await cluster.migrate(spec)).status == status


@pytest.mark.parametrize("release", [4, 5])
async def test_pages_that_become_zero_holes_or_data_during_the_copy(release):
    """The changes follow the first stripe, and precede the end of the first round."""
    size = 24 * MIB
    # Reading the mapping would allocate its holes.
    digest = "import zlib; result = zlib.crc32(os.pread(3, 1 << 30, 0))"
    options = {"memory_mib": 300, "link_mib_per_s": 12, "release": release}
    async with run_scripted_guest(**options) as (cluster, spec):
        assert await execute(spec, f"ram[:{size}] = os.urandom({size})") is None
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: read_sent_size(cluster.hosts[0]) > 5 * MIB)
        changes = (
            f"ram[:{MIB}] = bytes({MIB})",
            f"ram.madvise(mmap.MADV_REMOVE, {2 * MIB}, {size - 2 * MIB - 4096})",
            f"ram[{299 * MIB}] = 1",
        )
        assert await execute(spec, ";".join(changes)) is None
        assert (await migration.source.get_report(spec)).migration.status == "copying"
        expected = await execute(spec, digest)
        outcome = await migration.finish()
        assert outcome.status == "switched", outcome
        assert await execute(spec, digest) == expected
        assert release == 4 or read_resident_mib(cluster, spec) < 1.1
