"""The page format of the TLS stream: `Pages` messages, each followed by its content.

Small guests use it, and all guests while the cap is below `FRAMES_VERSION`. Call this module in the
stream's thread or in a copy process.
"""

import contextlib
from collections.abc import Callable

from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB, Range
from hitless_cloud.services.hypervisor.migration.memory.sender import Pacer, RoundOptions
from hitless_cloud.services.hypervisor.migration.memory.writer import MemoryWriter
from hitless_cloud.services.hypervisor.migration.protocol.messages import EndRound, Pages
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream

_MAX_RANGE_BYTES = MIB  # A hypervisor of release 4 refuses a longer range.


class MessageEncoder:
    def __init__(self, stream: Stream, pacer: Pacer) -> None:
        self._stream = stream
        self._pacer = pacer

    def start_round(self, options: RoundOptions) -> None:
        self._stream.set_corked(True)

    def write_pages(self, ranges: list[Range], content: memoryview) -> None:
        if len(content) > _MAX_RANGE_BYTES:
            ranges = [
                (start, min(_MAX_RANGE_BYTES, offset + size - start))
                for offset, size in ranges
                for start in range(offset, offset + size, _MAX_RANGE_BYTES)
            ]
        self._stream.send(Pages(ranges))
        for part in self._pacer.split_content(content):
            self._stream.send_bytes(part)

    def write_zeros(self, ranges: list[Range]) -> None:
        self.write_pages(ranges, memoryview(bytes(sum(size for _, size in ranges))))

    def end_round(self, options: RoundOptions) -> None:
        self._stream.set_corked(False)
        if options.needs_acknowledgement:
            self._stream.call(EndRound())


def receive_rounds(stream: Stream, memory: int, get_state: Callable[[], str]) -> object:
    """Accept the Hello, write pages to the RAM, and return the first request of another kind."""
    with contextlib.closing(MemoryWriter(memory)) as writer:
        request = stream.accept_and_receive()
        while isinstance(request, Pages | EndRound):
            if isinstance(request, EndRound):
                writer.flush()
                request = stream.accept_and_receive()
                continue
            if (state := get_state()) != "incoming":
                raise ValueError(f"received Pages for a guest in state {state}")
            writer.write_pages(request.ranges, stream.receive_into)
            request = stream.receive()
        writer.flush()
    return request
