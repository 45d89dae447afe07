"""The thread that copies packets between TUN devices.

A wake-up finds the processor's caches cold, so its cost is proportional to the code and data that
it touches. This thread blocks in its own epoll set, with no timer, lock or event loop around it
(journal/data-path-cost.md).

It sets `_copying` and then reads `_stop_count`; `stop` does the reverse. The GIL orders these
accesses, so at least one of the two threads sees the other's write.
"""

import contextlib
import ctypes
import errno
import logging
import os
import select
import threading
from collections.abc import Iterator

from hitless_cloud.services.hypervisor.packet_memory import WRITE_COUNT_MASK, PacketSlot
from hitless_cloud.services.hypervisor.priority import FORWARDER_PRIORITY, raise_priority

_MAX_EVENTS = 32
_MIN_BACKLOG_EVENTS = 16
_MAX_BURST_LENGTH = 64
_libc_with_gil = ctypes.PyDLL(None)
_log = logging.getLogger(__name__)

# The destination, and a slot's buffer (also as the argument of `readv`), state and write count.
_Path = tuple[int, memoryview, tuple[memoryview], memoryview, memoryview]


def _forward_burst(
    source: int, destination: int, buffer: memoryview, state: memoryview, write_count: memoryview
) -> None:
    """Keeps the GIL: beside a migration's threads, regaining it costs more than a packet.

    Neither descriptor blocks. A lasting error recurs after the next poll, and is handled there.
    """
    read, write = _libc_with_gil.read, _libc_with_gil.write
    pointer = ctypes.byref(ctypes.c_char.from_buffer(buffer))
    for _ in range(_MAX_BURST_LENGTH - 1):
        size = read(source, pointer, ctypes.c_size_t(len(buffer)))
        if size < 0 or write(destination, pointer, ctypes.c_size_t(size)) < 0:
            state[0] &= WRITE_COUNT_MASK
            return
        state[0] = write_count[0] + 1


class PacketForwarder:
    """Starts stopped. Only the event loop's thread may call its methods."""

    def __init__(self) -> None:
        self._paths: dict[int, _Path] = {}  # By source descriptor.
        self._stop_count = 1
        self._copying = self._closed = False
        self._changed = threading.Condition(threading.Lock())
        self._close_event = os.eventfd(0)
        self._epoll = select.epoll()
        self._epoll.register(self._close_event, select.EPOLLIN)
        thread = threading.Thread(target=self._run_thread, name="forwarder", daemon=True)
        thread.start()
        raise_priority(thread.native_id or 0, FORWARDER_PRIORITY)

    def start(self) -> None:
        with self._changed:
            self._stop_count -= 1
            self._changed.notify()

    def stop(self) -> None:
        """Return once no packet is between its read and its write. Each call needs a `start`."""
        with self._changed:
            self._stop_count += 1
            self._changed.wait_for(lambda: not self._copying)

    @contextlib.contextmanager
    def suspend(self) -> Iterator[None]:
        self.stop()
        try:
            yield
        finally:
            self.start()

    def add_path(self, source: int, destination: int, slot: PacketSlot) -> None:
        """`source` must not have a path."""
        self._paths[source] = (
            destination,
            slot.buffer,
            (slot.buffer,),
            slot.state,
            slot.write_count,
        )
        self._epoll.register(source, select.EPOLLIN)

    def remove_path(self, source: int) -> None:
        """After this call the thread uses neither `source` nor its destination."""
        if source in self._paths:
            with self.suspend():
                self._unregister_path(source)

    def close(self) -> None:
        """End the thread, which must be stopped. It closes the epoll set."""
        self._paths.clear()
        with self._changed:
            self._closed = True
            os.eventfd_write(self._close_event, 1)
            self._changed.notify()

    def _unregister_path(self, source: int) -> None:
        if source in self._paths:
            self._epoll.unregister(source)
            del self._paths[source]  # Last: without it, the event loop may close `source`.

    def _run_thread(self) -> None:
        try:
            self._forward_packets()
        except Exception:  # The event loop alone would still answer the watchdog.
            _log.exception("the forwarder failed; exiting so that the node agent recovers")
            os._exit(1)

    def _forward_packets(self) -> None:
        """Inlines `PacketSlot.record_write`, without its mask, and `PacketSlot.discard_packet`."""
        poll, read, write, paths = self._epoll.poll, os.readv, os.write, self._paths
        while not self._stop_count or self._wait_for_start():
            events = poll(None, _MAX_EVENTS)
            self._copying = True
            is_backlogged = len(events) >= _MIN_BACKLOG_EVENTS
            for source, mask in events:
                if self._stop_count:
                    break
                try:
                    destination, buffer, buffers, state, write_count = paths[source]
                    write(destination, buffer[: read(source, buffers)])
                    state[0] = write_count[0] + 1
                    # A burst wakes its receiver once, and lets a busy path keep up with long
                    # rounds. Without a backlog, the second read would nearly always fail.
                    if is_backlogged:
                        _forward_burst(source, destination, buffer, state, write_count)
                except KeyError:  # Removed after the poll.
                    pass
                except BlockingIOError:
                    state[0] &= WRITE_COUNT_MASK
                except OSError as error:
                    state[0] &= WRITE_COUNT_MASK
                    if mask & select.EPOLLERR and error.errno == errno.EBADFD:
                        self._unregister_path(source)  # The interface of `source` was deleted.
                    _log.debug("no packet was forwarded from descriptor %d: %s", source, error)
            self._copying = False
        self._epoll.close()
        os.close(self._close_event)

    def _wait_for_start(self) -> bool:
        """Return False after `close`."""
        with self._changed:
            self._changed.notify()
            self._changed.wait_for(lambda: self._closed or not self._stop_count)
            return not self._closed
