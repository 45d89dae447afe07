"""Allocates an incoming guest's RAM in parallel, ahead of the stream that fills it.

In a virtual machine, the first write to a page can take five times as long as receiving it, because
the machine's own host must supply the page (journal/design/migration.md).
"""

import mmap
from concurrent.futures import Future, ThreadPoolExecutor

from hitless_cloud.linux import libc

_MAX_CHUNK_BYTES = 8 << 20  # With 2 MiB, the copy was 20% slower.
_MIN_CHUNK_COUNT = 8  # The stream waits for the first chunk, so a small guest has smaller ones.
_LOOKAHEAD_CHUNK_COUNT = 8
_THREAD_COUNT = 3


class MemoryAllocator:
    """Uses a mapping, because `pwrite` and `fallocate` hold the file's lock while they allocate."""

    def __init__(self, memory: int) -> None:
        """`memory` is a memfd of a whole number of MiB."""
        self._mapping = mmap.mmap(memory, 0)
        self._chunk_size = min(len(self._mapping) // _MIN_CHUNK_COUNT, _MAX_CHUNK_BYTES)
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "migration-memory")
        self._allocations: dict[int, Future[None]] = {}  # By chunk index.

    def map_range(self, offset: int, size: int) -> memoryview:
        """Return a view of an allocated range.

        Raises OSError if the allocation fails, where a write to the mapping would raise SIGBUS.
        """
        first_index, last_index = (
            offset // self._chunk_size,
            (offset + size - 1) // self._chunk_size,
        )
        # A large mapping would take long to close, and make this process the OOM killer's choice.
        for index in [index for index in self._allocations if index < first_index]:
            del self._allocations[index]
            self._executor.submit(self._advise_chunk, index, mmap.MADV_DONTNEED)
        max_index = (len(self._mapping) - 1) // self._chunk_size
        for index in range(first_index, min(last_index + _LOOKAHEAD_CHUNK_COUNT, max_index) + 1):
            if index not in self._allocations:
                self._allocations[index] = self._executor.submit(
                    self._advise_chunk, index, libc.MADV_POPULATE_WRITE
                )
        for index in range(first_index, last_index + 1):
            self._allocations[index].result()
        return memoryview(self._mapping)[offset : offset + size]

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        del self._mapping  # `close` would raise while a traceback holds a view.

    def _advise_chunk(self, index: int, advice: int) -> None:
        offset = index * self._chunk_size
        size = min(self._chunk_size, len(self._mapping) - offset)
        libc.madvise(self._mapping, offset, size, advice)
