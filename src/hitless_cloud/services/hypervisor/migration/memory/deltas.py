"""Encodes a page as the lines that differ from the version that the destination holds.

A delta is a byte for each line of each page, 1 if it changed, followed by the changed lines.
"""

import collections
import itertools
import operator
import struct
from typing import NamedTuple

from hitless_cloud.linux.userfaultfd import PAGE_SIZE
from hitless_cloud.services.hypervisor.migration.memory.ranges import (
    Range,
    list_page_offsets,
    merge_pages,
)

LINE_SIZE = 128
_LINE_COUNT = PAGE_SIZE // LINE_SIZE
_MAX_CHANGED_LINE_COUNT = _LINE_COUNT * 3 // 4  # A page with more is sent whole.
_split_lines = struct.Struct(f"{LINE_SIZE}s" * _LINE_COUNT).unpack


class EncodedBatch(NamedTuple):
    delta_ranges: list[Range]
    delta: bytes
    whole_ranges: list[Range]
    whole_content: bytes


class PageCache:
    """The last version sent of at most `size` bytes of pages.

    Every later version of a cached page must pass through `encode_pages` or `discard_pages`.
    """

    def __init__(self, size: int) -> None:
        self._capacity = size // PAGE_SIZE
        self._round_number = 0
        # By offset, in the order of use: the round of that use, and the content.
        self._pages: collections.OrderedDict[int, tuple[int, bytes]] = collections.OrderedDict()

    def start_round(self) -> None:
        self._round_number += 1

    def encode_pages(self, ranges: list[Range], content: memoryview) -> EncodedBatch:
        """The caller must send both parts of the result."""
        delta_offsets, masks, whole_offsets, whole_pages = [], [], [], []
        changed_lines: list[bytes] = []
        cached_pages, round_number = self._pages, self._round_number
        for index, offset in enumerate(list_page_offsets(ranges)):
            page = content[index * PAGE_SIZE : (index + 1) * PAGE_SIZE].tobytes()
            entry = cached_pages.pop(offset, None)
            if entry is not None or self._make_room():
                cached_pages[offset] = (round_number, page)
            if entry is not None:
                lines = _split_lines(page)
                mask = bytes(map(operator.ne, lines, _split_lines(entry[1])))
                if mask.count(1) <= _MAX_CHANGED_LINE_COUNT:
                    delta_offsets.append(offset)
                    masks.append(mask)
                    changed_lines += itertools.compress(lines, mask)
                    continue
            whole_offsets.append(offset)
            whole_pages.append(page)
        delta, whole_content = b"".join(masks + changed_lines), b"".join(whole_pages)
        return EncodedBatch(
            merge_pages(delta_offsets), delta, merge_pages(whole_offsets), whole_content
        )

    def discard_pages(self, ranges: list[Range]) -> None:
        for offset in list_page_offsets(ranges):
            self._pages.pop(offset, None)

    def _make_room(self) -> bool:
        """Keeps the pages of this round and the last: plain LRU would miss on every cyclic pass."""
        if len(self._pages) < self._capacity:
            return True
        if self._pages and next(iter(self._pages.values()))[0] < self._round_number - 1:
            self._pages.popitem(last=False)
            return True
        return False


def apply_delta(memory: memoryview, ranges: list[Range], delta: bytes) -> None:
    offsets = list_page_offsets(ranges)
    masks = delta[: (end := len(offsets) * _LINE_COUNT)]
    if len(delta) != end + masks.count(1) * LINE_SIZE:
        raise ValueError(f"a delta of {len(offsets)} pages has the wrong size {len(delta)}")
    index = -1
    while (index := masks.find(1, index + 1)) >= 0:
        offset = offsets[index // _LINE_COUNT] + index % _LINE_COUNT * LINE_SIZE
        memory[offset : offset + LINE_SIZE] = delta[end : (end := end + LINE_SIZE)]


def compute_encoded_size(old_page: bytes, new_page: bytes) -> int:
    count: int = sum(map(operator.ne, _split_lines(old_page), _split_lines(new_page)))
    return PAGE_SIZE if count > _MAX_CHANGED_LINE_COUNT else _LINE_COUNT + count * LINE_SIZE
