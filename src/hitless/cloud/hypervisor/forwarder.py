"""The threads that copy packets between TUN devices.

A wake-up finds the processor's caches cold, so its cost is proportional to the code and data that
it touches. Each thread blocks in its own epoll set, with no timer, lock or event loop around it.
Its time is mostly the kernel's, outside the GIL, so several threads carry more packets than one
(journal/data-path-cost.md).
"""

import contextlib
import errno
import logging
import os
import select
import threading
from collections.abc import Iterator

from hitless.cloud.hypervisor.priority import FORWARDER_PRIORITY, raise_priority

MAX_PACKET_BYTES = 2048
PATHS_PER_THREAD = 100  # Two for each guest. With more, another thread starts.
_MAX_THREAD_COUNT = 4
_MAX_EVENTS = 32  # Few enough for the array to come from Python's small-object allocator.
_MAX_BURST_LENGTH = 64
_log = logging.getLogger(__name__)


class _ForwarderThread:
    """Copies packets while `stop_count` is 0.

    The thread sets `_copying` and then reads `stop_count`; the event loop does the reverse. The
    GIL orders these accesses, so at least one of the two sees the other's write.
    """

    def __init__(self, stop_count: int) -> None:
        self.destinations: dict[int, int] = {}  # By source descriptor.
        self.stop_count = stop_count
        self._copying = self._closed = False
        self._changed = threading.Condition(threading.Lock())
        self._close_event = os.eventfd(0)
        self._epoll = select.epoll()
        self._epoll.register(self._close_event, select.EPOLLIN)
        thread = threading.Thread(target=self._forward_packets, name="forwarder", daemon=True)
        thread.start()
        raise_priority(thread.native_id or 0, FORWARDER_PRIORITY)

    def wait_until_idle(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._copying)

    def start(self) -> None:
        with self._changed:
            self.stop_count -= 1
            self._changed.notify()

    def add_path(self, source: int, destination: int) -> None:
        self.destinations[source] = destination
        self._epoll.register(source, select.EPOLLIN)

    def remove_path(self, source: int) -> None:
        if source in self.destinations:
            self._epoll.unregister(source)
            del self.destinations[source]  # Last: its absence permits closing `source`.

    def close(self) -> None:
        with self._changed:
            self._closed = True
            os.eventfd_write(self._close_event, 1)
            self._changed.notify()

    def _forward_packets(self) -> None:
        poll, read, write, destinations = self._epoll.poll, os.readv, os.write, self.destinations
        buffer = memoryview(bytearray(MAX_PACKET_BYTES))
        buffers = (buffer,)
        while not self.stop_count or self._wait_for_start():
            events = poll(None, _MAX_EVENTS)
            self._copying = True
            is_backlogged = len(events) == _MAX_EVENTS
            for source, mask in events:
                if self.stop_count:
                    break
                try:
                    destination = destinations[source]
                    write(destination, buffer[: read(source, buffers)])
                    # A burst wakes its receiver once, and lets a busy path keep up with long
                    # rounds. Without a backlog, the second read would nearly always fail.
                    if is_backlogged:
                        for _ in range(_MAX_BURST_LENGTH - 1):
                            write(destination, buffer[: read(source, buffers)])
                except (BlockingIOError, KeyError):  # KeyError: removed after the poll.
                    pass
                except OSError as error:
                    if mask & select.EPOLLERR and error.errno == errno.EBADFD:
                        self.remove_path(source)  # The interface of `source` was deleted.
                    _log.debug("no packet was forwarded from descriptor %d: %s", source, error)
            self._copying = False
        self._epoll.close()
        os.close(self._close_event)

    def _wait_for_start(self) -> bool:
        """Return False after `close`."""
        with self._changed:
            self._changed.notify()
            self._changed.wait_for(lambda: self._closed or not self.stop_count)
            return not self._closed


class PacketForwarder:
    """Starts stopped. Only the event loop's thread may call its methods."""

    def __init__(self) -> None:
        self._threads = [_ForwarderThread(stop_count=1)]

    def start(self) -> None:
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        """Return once no packet is between its read and its write."""
        for thread in self._threads:
            thread.stop_count += 1
        for thread in self._threads:
            thread.wait_until_idle()

    @contextlib.contextmanager
    def suspend_path(self, source: int) -> Iterator[None]:
        """Stop the thread that serves `source`, if any, during the block."""
        if (thread := self._find_thread(source)) is None:
            yield
            return
        thread.stop_count += 1
        try:
            thread.wait_until_idle()
            yield
        finally:
            thread.start()

    def add_path(self, source: int, destination: int) -> None:
        """`source` must not have a path."""
        thread = min(self._threads, key=lambda item: len(item.destinations))
        if len(thread.destinations) >= PATHS_PER_THREAD and len(self._threads) < _MAX_THREAD_COUNT:
            thread = _ForwarderThread(thread.stop_count)
            self._threads.append(thread)
        thread.add_path(source, destination)

    def remove_path(self, source: int) -> None:
        """After this call no thread uses `source` or its destination."""
        if (thread := self._find_thread(source)) is not None:
            with self.suspend_path(source):
                thread.remove_path(source)

    def close(self) -> None:
        """End the threads, which must be stopped. Each closes its epoll set."""
        while self._threads:
            self._threads.pop().close()

    def _find_thread(self, source: int) -> _ForwarderThread | None:
        return next((thread for thread in self._threads if source in thread.destinations), None)
