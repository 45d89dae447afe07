"""Neutral messages from agents to a conductor. The caller's certificate identifies its node.

A `Watch` request is answered as soon as the revision exceeds `after_revision`, or after
`WATCH_TIMEOUT_S` with the same revision and no entries. It needs no registration, so an idle
successor can load its state ahead. Removal is always explicit: an entry stays, marked, until the
agent has reported its removal. Absence from a reply never deletes anything.
"""

from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Request
from hitless_cloud.compat.membership import HostHeartbeat

WATCH_TIMEOUT_S = 10.0
BYTES_PER_GB = 10**9
# The errors for an `UnlistedCopy` whose migration has finished, by its phase.
ABORTED_CODE, COMPLETED_CODE = "migration_aborted", "migration_completed"
# After the database has lost commits, revisions jump by about this much: more than they ever count.
REVISION_STEP = 1 << 32


MigrationPhase = Literal["preparing", "copying", "switched", "completed", "aborting", "aborted"]
AbortReason = Literal["", "not_converging", "not_migratable", "cancelled", "failed"]


class Acknowledgement(Strict, frozen=True):
    pass


class VolumeSpec(Strict, frozen=True):
    volume_id: str
    size_gb: int
    server_address: str  # HOST:PORT of the NBD server, which creates an export on first use.
    export_name: str


class MigrationSpec(Strict, frozen=True):
    """The conductor's row.

    preparing  the destination sets up storage, rules and a listener, and reports "listening"
    copying    the source copies and alone decides; it reports "switched" or "aborted"
    switched   the guest's row names the destination; the source forwards packets
    completed  every network node confirmed the route; both ends clean up and report "finished"
    aborting   cancellation was requested; the source answers "aborted", or "switched" if too late.
               A destination that can never run the guest answers "aborted", reason "cancelled"
    aborted    the source will never switch; both ends clean up and report "finished"
    """

    migration_id: str
    phase: MigrationPhase
    source: str
    destination: str
    destination_address: str  # HOST:PORT on the migration network.
    link_mib_per_s: float  # The bandwidth that this migration was admitted with.
    max_throttle_ratio: float = 0


class GuestSpec(Strict, frozen=True):
    """While `migration` is set, both of its hosts receive the guest."""

    guest_id: str
    memory_mib: int
    address: str  # Private.
    volume: VolumeSpec
    user_data: str
    # "starting" until its host has reported it running. Only "starting" may launch a process.
    state: Literal["starting", "running", "deleted"]
    migration: MigrationSpec | None = None


class HostState(Strict, frozen=True):
    revision: int
    guests: tuple[GuestSpec, ...]
    erased_volumes: tuple[VolumeSpec, ...] = ()  # Deleted volumes whose data this host discards.
    # Its outgoing migrations that may copy, but not yet switch. Version 6 has the first.
    ahead_migration_ids: tuple[str, ...] = ()


class WatchHost(Request[HostState], frozen=True):
    reply_type = HostState
    after_revision: int  # -1 for the current state.


class MigrationReport(Strict, frozen=True):
    """A "listening" destination waits for the copy, and such a source for its release."""

    migration_id: str
    status: Literal["listening", "copying", "switched", "aborted", "finished"]
    copied_mib: float = 0
    reason: AbortReason = ""
    detail: str = ""


class GuestReport(Strict, frozen=True):
    guest_id: str
    state: Literal["running", "incoming", "departed", "exited", "deleted"]
    dirty_mib_per_s: float | None = None
    working_set_mib: float | None = None
    migration: MigrationReport | None = None


# start_failed  The host gives back a guest that it cannot start. The guest's row is then `pending`
#               on that host, and so is listed as "running", which no agent launches.
# not_started   The answer to that listing: the guest has no process, and may be placed again.
# absent        The hypervisor never had or has lost a guest that is listed as "running". It counts
#               as `not_started` if the row is `pending`, and otherwise as an exit.
# ended         After lost commits: the hypervisor saw the exit, so no other host runs the guest.
EventKind = Literal["start_failed", "not_started", "absent", "ended"]


class GuestEvent(Strict, frozen=True):
    """What the compute agent has concluded about a guest, in place of the hypervisor's report."""

    guest_id: str
    kind: EventKind


class UnlistedGuest(Strict, frozen=True):
    """A running guest that the desired state does not list."""

    guest_id: str
    spec: GuestSpec | None  # As the host last received it.


class UnlistedCopy(Strict, frozen=True):
    """A guest that is in a migration which the desired state does not list."""

    guest_id: str
    migration_id: str


class VolumeUsage(Strict, frozen=True):
    """All volumes that a host uses for guests that its state at `revision` does not list."""

    revision: int
    volume_ids: tuple[str, ...]


class ReportGuests(Request[Acknowledgement], frozen=True):
    """Only the guests that changed. Repeated until acknowledged."""

    reply_type = Acknowledgement
    guests: tuple[GuestReport, ...] = ()
    erased_volume_ids: tuple[str, ...] = ()
    events: tuple[GuestEvent, ...] = ()
    # Before version 5, each of these needs a request of its own.
    unlisted_guests: tuple[UnlistedGuest, ...] = ()
    volume_usage: VolumeUsage | None = None
    unlisted_copy: UnlistedCopy | None = None


class SecurityRule(Strict, frozen=True):
    """Permits ingress. The ports are 0 for ICMP."""

    protocol: Literal["tcp", "udp", "icmp"]
    port_min: int
    port_max: int
    source_network: str


class Port(Strict, frozen=True):
    guest_id: str
    address: str
    rules: tuple[SecurityRule, ...]
    rules_revision: int
    deleted: bool = False
    incoming: bool = False  # On a migration's destination, until the migration is completed.


class Gateway(Strict, frozen=True):
    node: str
    tunnel_address: str
    health_address: str


class PortState(Strict, frozen=True):
    """Complete at `revision`, which is the host's, as in `HostState`. Includes incoming guests.

    On a host with many rules, it omits large ports that the agent has received and applied.
    """

    revision: int
    ports: tuple[Port, ...]
    gateways: tuple[Gateway, ...]


class WatchPorts(Request[PortState], frozen=True):
    reply_type = PortState
    after_revision: int


class ReportPorts(Request[Acknowledgement], frozen=True):
    reply_type = Acknowledgement
    applied_rules_revisions: dict[str, int]  # By guest ID.


class Route(Strict, frozen=True):
    address: str
    floating_address: str
    tunnel_address: str  # Of the guest's host; empty once the guest is deleted.


class RouteState(Strict, frozen=True):
    """The routes that changed after the requested revision; with -1, all, and every tombstone."""

    revision: int
    routes: tuple[Route, ...]
    draining: bool = False  # This network node must withdraw its health addresses.
    gateways: tuple[Gateway, ...] = ()  # Every network node, at any revision.
    has_more: bool = False  # `routes` is a page in address order, and another follows.


class WatchRoutes(Request[RouteState], frozen=True):
    reply_type = RouteState
    after_revision: int
    accepts_pages: bool = False  # Before version 5 a reply is complete regardless.
    after_address: str = ""  # The last one of the previous page. Such a request does not wait.


class ReportRoutes(Request[Acknowledgement], frozen=True):
    reply_type = Acknowledgement
    applied_revision: int


CONDUCTOR_REQUESTS = (
    WatchHost,
    ReportGuests,
    WatchPorts,
    ReportPorts,
    WatchRoutes,
    ReportRoutes,
    HostHeartbeat,
)
