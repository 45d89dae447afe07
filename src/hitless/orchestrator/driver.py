"""The operations that differ between clouds: a core, and optional capabilities.

Every method is idempotent. Each raises ConnectionError when the cloud cannot be reached (the
outcome is then unknown), `BlockedError` for a named obstacle, and `StaleEpochError` once `fence`
was called with a newer epoch anywhere.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Literal, Protocol

import msgspec

from hitless.placement.model import Guest, Host
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep

PauseReason = Literal[
    "member_unreachable",
    "member_version_mismatch",
    "insufficient_capacity",
    "migration_not_converging",
    "guest_not_migratable",
    "step_failed",
    "schema_lock_timeout",
    "api_unhealthy",
    "guest_probe_failed",
    "window_closing",
    "operator_hold",
    "precondition_failed",
    "journal_restored",
    "signal_failed",
    "host_waiting",
    "reboots_postponed",
]


class Blocker(msgspec.Struct, frozen=True):
    reason: PauseReason
    subject: str  # A node, "NODE/COMPONENT", a guest ID, a pool or a step.
    detail: str


class BlockedError(Exception):
    def __init__(self, *blockers: Blocker) -> None:
        super().__init__("; ".join(f"{item.subject}: {item.detail}" for item in blockers))
        self.blockers = blockers


def describe_guest_failure(guest_id: str, detail: str) -> Blocker:
    """Its subject names no node, so that no gate blames its host for it."""
    return Blocker("guest_probe_failed", f"guests/{guest_id}", f"guest {guest_id} {detail}")


class Guarantees(msgspec.Struct, frozen=True):
    rollback_after_activation: bool  # Without it, the plan holds before `activate`.
    # Only roles with neither `after` nor `runs_guests` write rows. Without it, the `migrate` steps
    # wait for every role, since an old service could write an old row behind the backfill.
    only_first_roles_write_rows: bool = False
    # The driver has `exchange_cordons`, and a host's cordon only keeps new guests off it.
    exchanges_cordons: bool = False


class Node(msgspec.Struct, frozen=True):
    name: str
    role: str
    agent_address: str
    rack: str = ""
    # Each class of a role has its own canary. If empty, the node agent reports the class.
    hardware_class: str = ""


class RemovedNode(Node, frozen=True):
    guests: tuple[Guest, ...] = ()  # Those that are still its own.


class UnlistedHost(Host, frozen=True):
    """A host whose guests are unknown. Its other fields are the last known ones, or empty."""

    cause: str = ""


def require_listing(host: Host | None) -> Host | None:
    """Call it before a decision that relies on the absence of a guest. Raises BlockedError."""
    if isinstance(host, UnlistedHost):
        detail = f"its guests are unknown: {host.cause}"
        raise BlockedError(Blocker("member_unreachable", host.name, detail))
    return host


class IncompleteGuestIds(list[str]):
    """The last known guests of a removed host, which may have others."""

    def __init__(self, guest_ids: Sequence[str], cause: str) -> None:
        super().__init__(guest_ids)
        self.cause = cause


class Member(msgspec.Struct, frozen=True):
    node: str
    component: str
    incarnation: str
    release: str  # Its name, as in CloudVersion.
    reachable: bool
    acknowledged: bool  # It applies the current cap, or its exit is confirmed.


class CloudVersion(msgspec.Struct, frozen=True):
    cap: str  # The release whose formats are in use.
    floor: str  # The oldest release that may run.
    contracted: str  # The release that the cloud is fully on.


class SchemaProgress(msgspec.Struct, frozen=True):
    done: bool
    completed_row_count: int = 0
    total_row_count: int = 0


class Move(msgspec.Struct, frozen=True):
    migration_id: str
    guest_id: str
    source: str
    destination: str


class DestinationRefusal(msgspec.Struct, frozen=True):
    """The cloud keeps a guest off `hosts` by a rule that `Host` and `Guest` do not express."""

    guest_id: str
    hosts: frozenset[str]
    detail: str
    # If no other host is left, the planner asks for one of `hosts` again, which must then succeed.
    is_preference: bool = False


class ReservationRefusedError(Exception):
    def __init__(self, *refusals: DestinationRefusal) -> None:
        super().__init__("; ".join(f"{item.guest_id}: {item.detail}" for item in refusals))
        self.refusals = refusals


class Migration(msgspec.Struct, frozen=True):
    """In the last two states each reachable host has cleaned up, and the spare claim is released.

    Until then the source's `Host` lists the guest.
    """

    move: Move
    state: Literal["reserved", "running", "completed", "aborted"]
    copied_mib: float = 0
    link_mib_per_s: float = 0
    reason: Literal["", "not_converging", "not_migratable", "cancelled", "failed"] = ""
    detail: str = ""  # If completed, it may have "pause_ms=NUMBER": how long the guest was paused.
    # The cloud is queueing or preparing it under its own timeouts, so it cannot show progress.
    is_waiting: bool = False
    has_switched: bool = False  # The copy is over. False if the driver cannot tell.


class MigrationAhead(Migration, frozen=True):
    """A "reserved" migration whose copy `copy_ahead` has started."""

    is_idle: bool = False  # The first round is over, so it leaves its links free.


class LostMigration(Migration, frozen=True):
    """An "aborted" migration whose guest runs on no host, and is not known to have been stopped."""


class Metric(msgspec.Struct, frozen=True):
    """A measurement on which a greater value is worse. Soaks test it on each observed node.

    | kind    | A Sample has                    | Harm is an increase of more than `min_effect` in |
    | ratio   | trial_count and failure_count   | failures per trial                               |
    | burst   | the same, for rare failures     | failures per trial, against the role's past      |
    | latency | values, one for each trial      | the values, beyond `min_factor` times the usual  |
    | gauge   | values: the level, such as MiB  | the growth per second                            |
    | event   | failure_count, such as restarts | (any event is harm)                              |

    The comparison is with nodes that have not changed, and with the node's own past. A ratio or a
    gauge that has neither is compared with 0.
    """

    name: str  # By convention "COMPONENT.QUANTITY".
    kind: Literal["ratio", "burst", "latency", "gauge", "event"]
    roles: tuple[str, ...]
    min_effect: float = 0
    min_factor: float = 2
    unit: str = ""
    is_required: bool = False  # A soak pauses if a changed node of `roles` has no sample.
    reason: PauseReason = "step_failed"
    quantile: float = 0.9  # Of a latency: the one of each sample's `values` that is tested.
    # All nodes of `roles` have the same samples, so only the past is compared.
    is_role_wide: bool = False
    # Of a latency: an increase that no soak may pass, even if noise hides it from the test.
    gross_effect: float | None = None
    start_timeout_s: float = 0  # How long its probe may take to start. A soak waits for that.


class Sample(msgspec.Struct, frozen=True, omit_defaults=True):
    """What was measured since the previous collection. Omit it if nothing was."""

    node: str
    metric: str
    trial_count: int = 0
    failure_count: int = 0
    values: tuple[float, ...] = ()


class CoreDriver(Protocol):
    """What every driver implements."""

    guarantees: Guarantees

    async def fence(self, epoch: int) -> None:
        """Act as the leader of `epoch` from now on, and reject the effects of older leaders."""

    async def list_nodes(self) -> list[Node]: ...

    async def get_version(self) -> CloudVersion: ...

    async def set_cap(self, release: str) -> bool | None:
        """Return once every member applies the cap of `release`, or False to be called again.

        Raising it is atomic with registration, and raises the floor. Lowering it also converts
        stored data and then lowers the floor; it is refused after `commit_contract`.
        """

    async def commit_contract(self, bundle: Bundle) -> None:
        """End the ability to roll back. The contract schema steps follow.

        Where it can, a driver first proves that they will succeed, or raises BlockedError.
        """

    async def check_node(self, node: str, baseline: bytes) -> list[Blocker]:
        """Run the named checks on `node`. Missing evidence is a blocker."""


class MembersCapability(Protocol):
    """The cloud has a registry of its services."""

    async def list_members(self, *, unreachable_only: bool = False) -> list[Member]:
        """Every registered member, reachable or not. `unreachable_only` is polled every second."""

    async def list_removed_nodes(self) -> list[RemovedNode]:
        """Nodes that an operator removed, or whose registration was refused, and that may return.

        `cordon`, `uncordon` and `record_baseline` accept them. A registration makes one a node.
        """

    async def remove_member(self, node: str, component: str) -> None:
        """The operator's command: deregister the member and fence its incarnations."""

    async def remove_host(self, host: str, *, powered_off: bool) -> list[str]:
        """Fence the host's members, release its reservations and return its guests' IDs.

        Their volumes are released only with `powered_off`. If they are unknown, the result is an
        IncompleteGuestIds.
        """


class SchemaCapability(Protocol):
    """The driver runs a manifest's `schema_steps`.

    A step runs once in an upgrade, also if a corrected release replaces the target. An expansion
    that a rollback has left is not applied again.
    """

    async def advance_schema_step(self, bundle: Bundle, step: SchemaStep) -> SchemaProgress:
        """Do a bounded part of `step`, yielding to tenants. Call again until `done`.

        A migrate step that is done is advanced again after each later survey of the members. It
        must then convert the rows that a node of the old release has written since.
        """

    async def undo_schema_step(self, bundle: Bundle, step: SchemaStep) -> None:
        """Undo a step that was applied wholly, partly or not at all."""


class CordonCapability(Protocol):
    """The driver takes a node out of service."""

    async def cordon(self, node: str, owner: str) -> Host | None:
        """Keep new guests off a host, or move a node's traffic away. `owner` names the reason.

        May return the cordoned host, which saves the caller a `get_host`.
        """

    async def uncordon(self, node: str, owner: str, *, preferred: bool | None = None) -> None:
        """Remove the cordon of `owner` only, and optionally set the host's preference."""

    async def prepare_reboot(self, node: str) -> None:
        """Return once nothing depends on the cordoned `node`: no guest, primary or traffic.

        Raises BlockedError while the loss of `node` would not be safe.
        """


class HostsCapability(Protocol):
    """The driver describes the nodes of roles with `runs_guests`, and their guests.

    If it cannot tell a host's guests, it raises an error or returns an UnlistedHost.
    """

    async def list_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        """Return the hosts that differ from `known_revisions`; None for a removed host."""

    async def get_host(self, name: str) -> Host | None:
        """Return one host at a cost that is independent of the fleet's size; None if removed."""


class MigrationCapability(Protocol):
    """The driver moves guests between hosts."""

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        """Claim every destination, and cordon the host `cordon` for `owner`, or change nothing.

        Returns False if a placement rule refuses a move, if a guest is no longer on its source, or
        if `cordon` would keep an incoming reservation. Raises ReservationRefusedError for any other
        rule of the cloud, such as a limit of vCPUs or a zone.
        """

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None: ...

    async def cancel_migration(self, migration_id: str) -> None:
        """Release a reservation, or ask a running migration to abort; it may still complete."""

    async def list_migrations(self, migration_ids: Collection[str] = ()) -> list[Migration]:
        """Return every unfinished migration, and those in `migration_ids`."""

    async def wait_for_change(self, timeout_s: float) -> Collection[str] | None:
        """Return when a host or a migration may have changed since the previous return.

        The result has the IDs of the migrations that have ended or become idle since, or is None
        if unknown.
        """


class CopyAheadCapability(Protocol):
    """The driver copies a guest's memory before the guest may move."""

    async def find_copy_ahead_obstacle(self) -> str:
        """Return why the cloud cannot copy ahead now, such as its version, or ""."""

    async def copy_ahead(self, migration_id: str, link_mib_per_s: float) -> None:
        """Start the copy of a reserved migration. It is then listed as a MigrationAhead.

        The guest switches over only after `start_migration`, whose limits apply from then on, and
        whose `copied_mib` includes this copy. `cancel_migration` drops the copy, and the cloud may
        abort it at any time. No effect in another state. Raises BlockedError for an obstacle.
        """


class EvidenceCapability(Protocol):
    """The driver measures nodes, so that a soak can compare them. Unused if `soak_s` is 0."""

    async def list_metrics(self) -> list[Metric]: ...

    async def collect_evidence(self, nodes: Sequence[Node]) -> list[Sample]:
        """Measure `nodes` from now on, and return their samples since the previous call.

        It is called every second, with at most 16 nodes of a role, and must not wait for probes.
        """

    async def stop_evidence(self) -> None:
        """Stop measuring, and remove the probes of this and of every earlier leader."""


class Driver(
    CoreDriver,
    MembersCapability,
    SchemaCapability,
    CordonCapability,
    HostsCapability,
    MigrationCapability,
    CopyAheadCapability,
    EvidenceCapability,
    Protocol,
):
    """What the orchestrator calls. `hitless.drivers.adapter` supplies what a driver omits."""

    async def find_release_problems(self, bundle: Bundle) -> list[str]:
        """Return each reason, with its remedy, why the cloud cannot be upgraded to `bundle`."""

    def get_saved_cordons(self, node: str) -> frozenset[str] | None:
        """Return the owners that the driver keeps in the journal's database; without any, None.

        A driver with state in that database implements this and the next two methods.
        """

    async def restore_cordons(self, owners: Mapping[str, frozenset[str]]) -> None:
        """Replace the saved owners of these nodes. The nodes are in that state already."""

    async def restore_version(self, version: CloudVersion | None) -> None:
        """The state may be outdated. Replace its version, unless no node knows one."""

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        """Cancel the reservations `released_ids` and reserve `moves`, or change nothing.

        `moves` have new IDs, and may use the guests of the released ones. Returns False if one of
        those has started, and is otherwise refused like `reserve`. The default returns False.
        """

    async def get_migrations(self, migration_ids: Collection[str]) -> list[Migration]:
        """Return only the known ones of `migration_ids`, which is cheaper than a whole list."""

    async def exchange_cordons(
        self, released: Mapping[str, bool | None], added: Sequence[str], owner: str
    ) -> dict[str, Host]:
        """Uncordon the hosts `released`, each with its preference, and cordon `added` no earlier.

        May return the cordoned hosts. A driver with saved cordons cannot have this.
        """

    async def record_baseline(self, node: str) -> bytes:
        """Observe what works before maintenance. The result is opaque, and can be journaled."""

    async def prepare_switch(self, node: str) -> None:
        """Return once a restart of the cordoned host's services would lose no accepted request."""

    async def finish_switch(self, node: str) -> None:
        """Undo `prepare_switch` after the switch, whether it has succeeded or not."""

    async def check_migration(self, host: str, peers: Sequence[str]) -> list[Blocker] | None:
        """Migrate a probe guest from one of the unchanged `peers` to the canary `host`, and back.

        It is called beside `collect_evidence`. A blocker with the reason "guest_probe_failed" is
        harm. Return None to be called again.
        """

    async def check_cloud(self) -> list[Blocker]:
        """Check what is not specific to a node, such as API health."""

    async def set_preferred(self, hosts: Collection[str]) -> None:
        """Replace the set of hosts that new guests go to first."""
