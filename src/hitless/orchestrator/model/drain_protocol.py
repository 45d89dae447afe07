"""The interface between the executor and the drain planner.

    select_host -> (MaintenanceStarted) -> reserve -> drain -> ... -> release -> (MaintenanceEnded)

The executor creates a planner for each run: at the start, and after a crash or a change of
direction. It cancels the previous run first, so a new planner finds all that it needs through the
driver. A planner outlasts pauses and deferrals, and any one `reserve` or `drain` may be cancelled.
It repeats a call that raised ConnectionError.
"""

from collections.abc import Callable, Collection, Container, Mapping
from typing import Literal, Protocol

from hitless.orchestrator.driver import Blocker, Driver
from hitless.orchestrator.model.clock import Clock
from hitless.orchestrator.model.plan import Strategy
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import (
    CopyAheadDropped,
    CopyAheadStarted,
    MigrationFinished,
    MigrationStarted,
)

DrainRecord = MigrationStarted | MigrationFinished | CopyAheadStarted | CopyAheadDropped
DrainScope = Literal["all_guests", "guests_without_handoff"]
DRAIN_SCOPES: dict[Strategy, DrainScope] = {
    "partial_drain": "guests_without_handoff",
    "reboot": "all_guests",
}


class DrainContext(Protocol):
    @property
    def driver(self) -> Driver: ...

    @property
    def clock(self) -> Clock: ...

    @property
    def policy(self) -> Policy: ...

    @property
    def owner(self) -> str:
        """The owner of the cordons: "upgrade", or "operator" for `hitless host drain`."""

    @property
    def unfinished_migrations(self) -> Mapping[str, MigrationStarted]:
        """By migration ID: those that the journal shows as started and not finished."""

    @property
    def hosts_in_maintenance(self) -> Collection[str]: ...

    @property
    def has_active_maintenance(self) -> bool:
        """Whether one of `hosts_in_maintenance` is neither deferred nor suspended."""

    @property
    def deferred_hosts(self) -> Collection[str]: ...

    @property
    def lossy_hosts(self) -> Collection[str]:
        """Those on which the gate of a drained host finds its former guests losing packets."""

    @property
    def early_hosts(self) -> Collection[str]:
        """Of `hosts_in_maintenance`: after their drain, they wait for the canaries' soak."""

    @property
    def remaining_window_s(self) -> float:
        """A maintenance that takes longer is not admitted."""

    @property
    def reboot_duration_s(self) -> float: ...

    @property
    def automatic_resume_count(self) -> int:
        """The pauses that have ended by themselves since the latest progress."""

    @property
    def copies_ahead(self) -> Mapping[str, int]:
        """The hosts whose guests are copied ahead, oldest first, each with its operation's ID."""

    @property
    def operation_id(self) -> int: ...

    @property
    def waiting_hosts(self) -> Mapping[str, DrainScope]:
        """Those whose guests may be copied ahead now. It changes at any `await`."""

    async def wait_for_copy_ahead(self) -> None:
        """Block until the operation asks for copies ahead, or has some. Without one, forever."""

    def create_migration_id(self) -> str:
        """Return an ID that no leader has used."""

    def is_of_this_leader(self, migration_id: str) -> bool: ...

    async def wait_until_running(self) -> None:
        """Block while the operation is paused. Call it before starting each migration."""

    def report_lost_guest(self, blocker: Blocker) -> None:
        """Stop every drain until an operator has seen `blocker`."""

    async def record(self, record: DrainRecord) -> None:
        """Return once `record` is committed to the journal."""


class DrainPlanner(Protocol):
    async def run(self) -> None:
        """Follow the fleet and its migrations until cancelled. Runs beside the other methods."""

    async def select_host(
        self, candidates: Mapping[str, DrainScope], full_racks: Container[str]
    ) -> str | None:
        """Choose the next host, outside `full_racks`, with no effect on the cloud.

        Returns None if a host in maintenance or a migration must finish first; the executor asks
        again when a host leaves maintenance, and every second. Raises BlockedError when no safe
        move is left. A paused executor calls it as its fresh check. It may be called again as soon
        as the host is in `hosts_in_maintenance`, before its `reserve`.
        """

    async def reserve(self, host: str, scope: DrainScope) -> bool:
        """Cordon `host` and reserve destinations for its guests, or return False."""

    async def drain(self, host: str, scope: DrainScope) -> bool:
        """Return True once the cordoned `host` has no guest in `scope` and none incoming.

        Also called without `reserve`, after a crash or for a host that is cordoned already: it
        adopts migrations and reserves what is missing. Returns False to give the host up for now,
        and raises BlockedError to pause the operation.
        """

    async def release(self, host: str) -> None:
        """Cancel the reservations and migrations that empty `host`, and wait until they end.

        Called for every host given to `reserve` or `drain`, right after its uncordon. A migration
        that does not end in time is left to `run`, and blocks only the drains of its two hosts.
        """

    async def rebalance(self) -> None:
        """Migrate guests until no move evens out a pool. Raises BlockedError."""

    async def cancel_orphans(self) -> None:
        """Release the reservations that no drain will start. `run` begins with this."""

    def forget_obstacles(self) -> None:
        """A pause has ended, so refused destinations and guests get another attempt."""

    def estimate_drain_s(self, host: str, scope: DrainScope) -> float:
        """How long `drain` is expected to take, for the host that `select_host` returned.

        It includes the time by which similar hosts have exceeded `reboot_duration_s`.
        """


DrainPlannerFactory = Callable[[DrainContext], DrainPlanner]
