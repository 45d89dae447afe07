"""The estimate of a virtual machine's writes from a sample of its RAM."""

import os

import pytest

from hitless_cloud.services.hypervisor.qemu.activity import PageSample

MIB = 1 << 20


@pytest.mark.parametrize("written_mib", [0, 3, 64])
def test_sample_finds_a_single_burst_of_writes_and_allocates_nothing(written_mib):
    with open(os.memfd_create("ram"), "wb", buffering=0) as memory:
        memory.truncate(1024 * MIB)
        sample = PageSample(memory.fileno())
        memory.write(b"x" * written_mib * MIB)
        assert sample.measure_activity(memory.fileno()).working_set_mib == written_mib
        assert os.fstat(memory.fileno()).st_blocks * 512 <= (written_mib + 2) * MIB
