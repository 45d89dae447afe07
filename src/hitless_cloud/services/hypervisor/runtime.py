"""The interface between the hypervisor service and one kind of guest."""

import dataclasses
import socket
from collections.abc import Callable, Mapping
from typing import Literal, Protocol

from hitless.protocol.service import ServiceContext, StoredEntry
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.membership import Membership
from hitless_cloud.services.config import CloudConfig
from hitless_cloud.services.messages import GuestReport, GuestSpec

# Behaviour that waits for a contract, because the preceding release may be unable to adopt it.
Feature = Literal["large_writes"]


@dataclasses.dataclass(frozen=True)
class RuntimeContext:
    service: ServiceContext
    config: CloudConfig
    membership: Membership
    message_codec: Codec
    state_codec: Codec  # Of the handoff state.
    report_change: Callable[[], None]  # Call after `get_reports` has changed.
    feature_releases: Mapping[Feature, int]  # The release whose contract enables each feature.

    def has_feature(self, feature: Feature) -> bool:
        release = self.feature_releases.get(feature)
        return release is not None and self.membership.state.contracted >= release


class GuestRuntime(Protocol):
    """Runs the guests of one host. The four requests are idempotent."""

    async def start_guest(self, spec: GuestSpec) -> None: ...

    async def delete_guest(self, guest_id: str) -> None:
        """Begin the deletion, which survives a handoff and ends when `has_guest` is false."""

    def has_guest(self, guest_id: str) -> bool: ...

    async def advance_migration(self, spec: GuestSpec) -> None: ...

    async def copy_ahead(self, spec: GuestSpec) -> None: ...

    def get_reports(self) -> tuple[GuestReport, ...]: ...

    async def find_problems(self) -> list[str]:
        """Wait for the work that follows a handoff, and describe what remains undone."""

    async def recover(self, stored: Mapping[str, StoredEntry]) -> None:
        """Adopt the guests of a process that died at any point. `resume` follows."""

    async def quiesce(self) -> None:
        """Finish the work that cannot be handed off. Guest I/O continues."""

    async def export_state(self, channel: socket.socket, version: int) -> None:
        """Stop guest I/O and send the state in format `version`."""

    async def import_state(self, channel: socket.socket, version: int) -> None:
        """Adopt the state of a predecessor, without any guest I/O."""

    def resume(self) -> None:
        """Start or continue guest I/O."""

    def release_state(self) -> None:
        """Forget every guest and leave it running. The object is not used again."""
