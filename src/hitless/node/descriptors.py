"""The descriptors that a component's next process needs."""

import asyncio

from hitless.node.process import ServiceProcess
from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import close_descriptors


class DescriptorStore:
    def __init__(self) -> None:
        self._entries: dict[str, StoredEntry] = {}

    def store(self, key: str, entry: StoredEntry) -> None:
        self.drop(key)
        self._entries[key] = entry

    def drop(self, key: str) -> None:
        if entry := self._entries.pop(key, None):
            # Closing the last descriptor of a device can block for tens of milliseconds.
            asyncio.get_running_loop().run_in_executor(None, close_descriptors, entry.descriptors)

    def send_to(self, process: ServiceProcess) -> None:
        for key, entry in self._entries.items():
            process.send_entry(key, entry.metadata, entry.descriptors)
