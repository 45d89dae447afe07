"""The header that each node stores: an excerpt of the journal, from which a leader recovers.

The protocol is described in `hitless.orchestrator.runtime.recovery`.
"""

from collections.abc import Callable
from typing import Any, Literal, NamedTuple, cast

import msgspec

from hitless.protocol.configuration import Strict

HEADER_FILE_NAME = "header.json"  # In the node's `state_directory`.


class Position(NamedTuple):
    """Of a journal entry. A restore repeats sequences, but never an epoch."""

    epoch: int
    sequence: int


class SchemaRun(Strict, frozen=True):
    """The latest run of a schema step's command, as it counts for one bundle."""

    bundle_digest: str
    step: str
    release: str  # Of that bundle.
    node: str
    step_id: str
    state: Literal["started", "succeeded", "failed"] = "started"
    is_undo: bool = False
    is_outdated: bool = False  # A node of the old release may have written rows since it started.
    is_retained: bool = False  # An expansion that a rollback has left.


class ReleaseHeader(Strict, frozen=True):
    """A release that an upgrade has had as its target."""

    digest: str = ""
    source_release: str = ""
    replaced_releases: tuple[str, ...] = ()
    is_rolled_back: bool = False
    is_reused: bool = False  # Several bundles have had its name.


class OperationHeader(Strict, frozen=True):
    old_release: str
    new_release: str
    replaced_releases: tuple[str, ...] = ()
    is_rollback: bool = False
    is_finished: bool = False
    policy: dict[str, Any] = {}  # The orchestrator's `Policy`, which a node does not interpret.
    excused_signals: tuple[str, ...] = ()
    finished_steps: frozenset[str] = frozenset()
    is_irreversible: bool = False
    pause_cause: str = ""  # Of a pause that only `resume` ends.
    latest_installs: tuple[str, ...] = ()  # The last few nodes whose install has started.

    def list_new_releases(self) -> tuple[str, ...]:
        return *self.replaced_releases, self.new_release


class FleetHeader(Strict, frozen=True):
    """The part that is the same for all nodes. Its size is independent of their number."""

    fleet_id: str
    cloud_release: str = ""  # Empty before the first upgrade.
    releases: dict[str, ReleaseHeader] = {}
    operation: OperationHeader | None = None  # The latest.
    schema_runs: tuple[SchemaRun, ...] | None = None


class RebootHeader(Strict, frozen=True):
    release: str
    is_undo: bool
    is_automatic: bool


class ActionHeader(Strict, frozen=True):
    action: str
    release: str
    step_id: str = ""
    boot_id: str = ""


class MaintenanceHeader(Strict, frozen=True):
    succeeded: tuple[ActionHeader, ...]
    pending: ActionHeader | None


class NodeHeader(Strict, frozen=True):
    """The part that concerns the node which stores it."""

    cordons: frozenset[str] = frozenset()  # Owners, if the driver keeps them beside the journal.
    pending_reboot: RebootHeader | None = None
    # The following describe an unfinished operation that reboots the node.
    release: str = ""  # Its newer release.
    platform: Literal["old", "changing", "new"] = "old"
    earlier_reboot: RebootHeader | None = None  # That a rollback makes pending again.
    # The last few nodes whose install started before this node's. None if that has not started.
    previous_installs: tuple[str, ...] | None = None
    maintenance: MaintenanceHeader | None = None


class Header(Strict, frozen=True):
    format_version: Literal[1]
    position: Position  # The journal's end when it was written.
    fleet: FleetHeader
    node: NodeHeader

    @property
    def is_converted(self) -> bool:
        """Whether it was read from the `replica-*` files of hitless 0.2.1, which have no epoch."""
        return self.position.epoch == 0


class ExtendedHeader(Header, frozen=True):
    """Hitless 0.3.0 cannot read it, so a node has one only while it needs its field."""

    format_version: Literal[2]  # type: ignore[assignment]
    is_reboot_postponed: bool  # For the next upgrade.


class _VersionPrefix(msgspec.Struct):
    format_version: int


def decode_header(decode: Callable[..., Any], content: bytes) -> Header:
    """`decode` is msgspec's, for JSON or MessagePack. Raises msgspec.DecodeError."""
    is_extended = decode(content, type=_VersionPrefix).format_version == 2
    return cast(Header, decode(content, type=ExtendedHeader if is_extended else Header))


def has_postponed_reboot(header: Header) -> bool:
    return isinstance(header, ExtendedHeader) and header.is_reboot_postponed
