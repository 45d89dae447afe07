"""The descriptors that a component's next process needs."""

import asyncio
import select
import signal
from collections.abc import Callable

from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import close_descriptors

# A successor replaces every entry in its handoff, and its switch must not wait for their closes.
_REPLACED_CLOSE_DELAY_S = 0.1


def _is_running_process(descriptor: int) -> bool:
    try:
        signal.pidfd_send_signal(descriptor, 0)
    except OSError:  # It is no pidfd, or its process is reaped.
        return False
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return not poller.poll(0)


class DescriptorStore:
    def __init__(self) -> None:
        self.entries: dict[str, StoredEntry] = {}
        self.on_change: Callable[[str, StoredEntry | None], None] = lambda key, entry: None
        # Inherited from the descriptor holder, which may have missed their `drop`.
        self.unconfirmed_keys: set[str] = set()
        self.is_complete = False  # It has had every entry of the component's processes.
        self._obsolete: dict[float, list[int]] = {}  # Descriptors, by the delay of their close.

    def update(self, key: str, entry: StoredEntry | None) -> None:
        """Replace the entry of `key`, or drop it if `entry` is None."""
        self.unconfirmed_keys.discard(key)
        previous = self.entries.pop(key, None)
        if entry is not None:
            self.entries[key] = entry
        self.on_change(key, entry)
        if previous is not None:
            self._close_later(previous, 0 if entry is None else _REPLACED_CLOSE_DELAY_S)

    def _close_later(self, entry: StoredEntry, delay_s: float) -> None:
        """Closing the last descriptor of a device can block for tens of milliseconds."""
        loop = asyncio.get_running_loop()

        def close_batch() -> None:
            loop.run_in_executor(None, close_descriptors, self._obsolete.pop(delay_s))

        if delay_s not in self._obsolete:
            loop.call_later(delay_s, close_batch)
        self._obsolete.setdefault(delay_s, []).extend(entry.descriptors)

    def list_process_keys(self) -> list[str]:
        """Return the entries whose first descriptor is the pidfd of a running process."""
        return [
            key
            for key, entry in self.entries.items()
            if entry.descriptors and _is_running_process(entry.descriptors[0])
        ]

    def drop_unconfirmed(self) -> None:
        """Call once the serving process has had time to store all its entries again."""
        for key in list(self.unconfirmed_keys):
            self.update(key, None)
