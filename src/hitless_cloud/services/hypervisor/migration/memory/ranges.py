"""Sets of a guest's pages, and their division among streams and into batches."""

import array
import bisect
import functools
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from hitless_cloud.linux.userfaultfd import PAGE_SIZE, unite_ranges

Range = tuple[int, int]  # Offset and size in bytes.

MIB = 1 << 20
# Each stripe belongs to one stream for a whole migration. So the versions of a page arrive in
# order, and one process knows what the destination holds of it.
STRIPE_BYTES = 4 * MIB


class PageSet(NamedTuple):
    """The kernel's addresses in one array: building a million tuples would hold the GIL."""

    boundaries: "array.array[int]"  # The start and end address of each range, ascending.
    base_address: int  # Of offset 0.
    data_size: int  # An estimate of the bytes in the ranges that are not holes.

    def has_offset(self, offset: int) -> bool:
        return bisect.bisect_right(self.boundaries, self.base_address + offset) % 2 == 1


def unite_page_sets(page_sets: Sequence[PageSet]) -> PageSet:
    """Return the union of one or more sets. Its `data_size` is at most the size of its ranges."""
    if len(page_sets) == 1:
        return page_sets[0]
    boundaries = functools.reduce(unite_ranges, (pages.boundaries for pages in page_sets))
    range_size = sum(boundaries[1::2]) - sum(boundaries[0::2])
    data_size = min(range_size, sum(pages.data_size for pages in page_sets))
    return PageSet(boundaries, page_sets[0].base_address, data_size)


def split_into_batches(
    pages: PageSet, batch_size: int, stream_index: int, stream_count: int
) -> Iterator[list[Range]]:
    """Yield one stream's part of `pages` in order, in lists of at most `batch_size` bytes.

    `batch_size` divides `STRIPE_BYTES`, and no range crosses a multiple of it.
    """
    batch: list[Range] = []
    free_size = batch_size
    for offset, end in _iterate_stripe_ranges(pages, stream_index, stream_count):
        while offset < end:
            size = min(end - offset, batch_size - offset % batch_size)
            if size > free_size:
                yield batch
                batch, free_size = [], batch_size
            batch.append((offset, size))
            offset, free_size = offset + size, free_size - size
    if batch:
        yield batch


def _iterate_stripe_ranges(
    pages: PageSet, stream_index: int, stream_count: int
) -> Iterator[tuple[int, int]]:
    """Yield the start and end offset of each range of `pages` within one stream's stripes."""
    boundaries, base, stripe = pages.boundaries, pages.base_address, stream_index
    while (first := bisect.bisect_right(boundaries, base + stripe * STRIPE_BYTES)) < len(
        boundaries
    ):
        first &= ~1
        if (next_stripe := (boundaries[first] - base) // STRIPE_BYTES) > stripe:
            stripe = next_stripe + (stream_index - next_stripe) % stream_count
            continue
        start, end = stripe * STRIPE_BYTES, (stripe + 1) * STRIPE_BYTES
        last = bisect.bisect_left(boundaries, base + end, first) + 1 & ~1
        offsets = [address - base for address in boundaries[first:last]]
        offsets[0], offsets[-1] = max(offsets[0], start), min(offsets[-1], end)
        yield from zip(offsets[0::2], offsets[1::2], strict=True)
        stripe += stream_count


def list_page_offsets(ranges: Iterable[Range]) -> list[int]:
    return [page for offset, size in ranges for page in range(offset, offset + size, PAGE_SIZE)]


def merge_ranges(ranges: Iterable[Range]) -> list[Range]:
    """Join each range to the previous one if it starts where that ends."""
    merged: list[Range] = []
    end = -1
    for offset, size in ranges:
        if offset == end:
            merged[-1] = (merged[-1][0], merged[-1][1] + size)
        else:
            merged.append((offset, size))
        end = offset + size
    return merged


def merge_pages(page_offsets: Iterable[int]) -> list[Range]:
    return merge_ranges((offset, PAGE_SIZE) for offset in page_offsets)
