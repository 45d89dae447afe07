"""The part of a migration that depends on the kind of guest."""

import socket
from collections.abc import Awaitable
from typing import TYPE_CHECKING, Protocol

from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.messages import GuestSpec, MigrationSpec

if TYPE_CHECKING:
    from hitless_cloud.services.hypervisor.migration.protocol.source import Source


class MigrationMethod(Protocol):
    async def launch_incoming(self, spec: GuestSpec) -> Guest:
        """Add a guest in the state "incoming" to the table."""

    async def send_guest(self, source: "Source", spec: MigrationSpec) -> None:
        """Copy the guest and call `source.decide`, or raise and leave it running."""

    async def receive_guest(self, stream: Stream, guest: Guest) -> None:
        """Accept the Hello, and return once `guest` could run. The caller sends the last reply."""

    def open_page_output(self, guest: Guest) -> socket.socket | None:
        """Return where the bytes of one page stream go, or None if it has frames. Blocks."""

    def resume_guest(self, guest: Guest) -> None:
        """Start a guest that has arrived. Repeating this has no effect."""

    def recover_source(self, source: "Source") -> Awaitable[None]:
        """Make a guest run again whose hypervisor died in `send_guest`, before the decision.

        The part that must precede any packet is done on return. Await the result for the rest.
        """

    async def monitor_activity(self) -> None:
        """Keep the dirty rates of the running guests up to date, until cancelled."""

    def close(self) -> None:
        """Another process now has the guests."""
