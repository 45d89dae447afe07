"""The thread that copies packets between TUN devices.

A wake-up finds the processor's caches cold, so its cost is proportional to the code and data that
it touches. This thread blocks in its own epoll set, with no timer and no event loop around it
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
_MAX_EVENTS = 32  # Bounds the time for which the event loop waits in `stop`.
_log = logging.getLogger(__name__)


class PacketForwarder:
    """Starts stopped. Only the thread that created it may call its methods."""

    def __init__(self) -> None:
        self._destinations: dict[int, int] = {}  # By source descriptor.
        self._closed = False
        self._close_event = os.eventfd(0)
        self._epoll = select.epoll()
        self._epoll.register(self._close_event, select.EPOLLIN)
        self._copy_lock = threading.RLock()
        # Python's locks are unfair: a saturated thread would retake `_copy_lock` indefinitely.
        self._entry_lock = threading.RLock()
        self.stop()
        thread = threading.Thread(target=self._forward_packets, name="forwarder", daemon=True)
        thread.start()
        raise_priority(thread.native_id or 0, FORWARDER_PRIORITY)

    def start(self) -> None:
        self._copy_lock.release()
        self._entry_lock.release()

    def stop(self) -> None:
        """Return once no packet is between its read and its write. Calls may nest."""
        self._entry_lock.acquire()
        self._copy_lock.acquire()

    @contextlib.contextmanager
    def suspend(self) -> Iterator[None]:
        self.stop()
        try:
            yield
        finally:
            self.start()

    def add_path(self, source: int, destination: int) -> None:
        if source not in self._destinations:
            self._destinations[source] = destination
            self._epoll.register(source, select.EPOLLIN)

    def remove_path(self, source: int) -> None:
        """After this call the thread uses neither `source` nor its destination."""
        if source in self._destinations:
            with self.suspend():
                self._forget_path(source)

    def close(self) -> None:
        """End the thread, which must be stopped. It closes the epoll set."""
        self._destinations.clear()
        self._closed = True
        os.eventfd_write(self._close_event, 1)
        self.start()

    def _forget_path(self, source: int) -> None:
        if self._destinations.pop(source, None) is not None:
            self._epoll.unregister(source)

    def _forward_packets(self) -> None:
        poll, read, write, destinations = self._epoll.poll, os.read, os.write, self._destinations
        entry_lock, copy_lock = self._entry_lock, self._copy_lock
        while not self._closed:
            events = poll(None, _MAX_EVENTS)
            with entry_lock:
                copy_lock.acquire()
            for source, mask in events:
                try:
                    write(destinations[source], read(source, MAX_PACKET_BYTES))
                except KeyError:  # The path was removed after the poll.
                    pass
                except OSError as error:
                    if mask & select.EPOLLERR and error.errno == errno.EBADFD:
                        self._forget_path(source)  # The interface of `source` was deleted.
                    _log.debug("no packet was forwarded from descriptor %d: %s", source, error)
            copy_lock.release()
        with copy_lock:  # Until `close` has written the event.
            self._epoll.close()
            os.close(self._close_event)
