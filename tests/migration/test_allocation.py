import contextlib
import os
import random

import pytest

from hitless_cloud.services.hypervisor.migration.memory.allocation import MemoryAllocator

MIB = 1 << 20


@contextlib.contextmanager
def create_memory(size):
    descriptor = os.memfd_create("test-memory")
    try:
        os.ftruncate(descriptor, size)
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("memory_mib", [1, 3, 67])
def test_ranges_in_any_order_reach_the_file(memory_mib):
    generator, size = random.Random(memory_mib), memory_mib * MIB
    expected = bytearray(size)
    with create_memory(size) as memory:
        with contextlib.closing(MemoryAllocator(memory)) as allocator:
            for offset in (size - 1, *(generator.randrange(size) for _ in range(40))):
                content = generator.randbytes(generator.randint(1, min(MIB, size - offset)))
                allocator.map_range(offset, len(content))[:] = content
                expected[offset : offset + len(content)] = content
        assert os.pread(memory, size, 0) == expected


def test_allocation_stays_near_the_stream():
    with create_memory(4096 * MIB) as memory:
        with contextlib.closing(MemoryAllocator(memory)) as allocator:
            allocator.map_range(0, MIB)
        assert MIB <= os.fstat(memory).st_blocks * 512 <= 128 * MIB


def test_failed_allocation_raises_instead_of_sigbus():
    with create_memory(MIB) as memory, contextlib.closing(MemoryAllocator(memory)) as allocator:
        os.ftruncate(memory, 0)
        with pytest.raises(OSError, match="madvise"):
            allocator.map_range(0, 4096)
