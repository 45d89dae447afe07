"""Gives a drain planner what it needs from the orchestrator."""

import asyncio
import functools
import itertools
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, cast

from hitless.orchestrator.control.early_drains import list_early_hosts
from hitless.orchestrator.control.limits import get_occupancy
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.pauses import merge_failures
from hitless.orchestrator.control.retries import list_lossy_hosts
from hitless.orchestrator.driver import BlockedError, Blocker, Driver, Move
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import OPERATOR_OWNER
from hitless.orchestrator.model.drain_protocol import DrainPlanner, DrainRecord, DrainScope
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.runtime.environment import Environment
from hitless.rpc.tasks import TaskSet


class _ShieldedDriver:
    """Lets a reservation or a start outlive its cancelled caller, which can then wait for it.

    The alternative, `Driver.fence`, would stall the requests of every other drain.
    """

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._requests = TaskSet(on_failure=lambda error: None)  # A caller receives it.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._driver, name)

    async def reserve(self, moves: Sequence[Move], *, cordon: str | None, owner: str) -> bool:
        request = self._driver.reserve(moves, cordon=cordon, owner=owner)
        return await asyncio.shield(self._requests.spawn(request))

    async def exchange_reservations(
        self, released_ids: Collection[str], moves: Sequence[Move]
    ) -> bool:
        request = self._driver.exchange_reservations(released_ids, moves)
        return await asyncio.shield(self._requests.spawn(request))

    async def start_migration(
        self, migration_id: str, link_mib_per_s: float, max_throttle_ratio: float
    ) -> None:
        request = self._driver.start_migration(migration_id, link_mib_per_s, max_throttle_ratio)
        await asyncio.shield(self._requests.spawn(request))

    async def wait_for_requests(self) -> None:
        await self._requests.wait_until_done()

    def cancel_requests(self) -> None:
        self._requests.request_cancellation()


class DrainSupport:
    """Implements DrainContext. Without an operation it serves a drain outside the plan."""

    def __init__(
        self,
        environment: Environment,
        operation: Operation | None,
        owner: str = OPERATOR_OWNER,
        is_halted: Callable[[], bool] = lambda: False,
        get_waiting_hosts: Callable[[], Mapping[str, DrainScope]] = dict,
        require_command: Callable[[], None] = lambda: None,
    ) -> None:
        self._shielded_driver = _ShieldedDriver(environment.driver)
        self.driver = cast(Driver, self._shielded_driver)
        self.clock = environment.clock
        self.owner = owner
        self._environment = environment
        self._recorder = environment.recorder
        self._operation = operation
        self._is_halted = is_halted
        self._get_waiting_hosts = get_waiting_hosts
        self._require_command = require_command
        self.lost_guests: list[Blocker] = []  # Only without an operation.
        time_us = int(self.clock.get_time() * 1e6)
        self._prefix = f"{self.owner}-{self._recorder.epoch}-{time_us:x}"
        self._counter = itertools.count(1)

    @functools.cached_property
    def planner(self) -> DrainPlanner:
        return self._environment.create_drain_planner(self)

    @property
    def policy(self) -> Policy:
        return self._operation.policy if self._operation else Policy()

    @property
    def unfinished_migrations(self) -> Mapping[str, records.MigrationStarted]:
        return self._recorder.state.migrations

    @property
    def hosts_in_maintenance(self) -> Collection[str]:
        maintenances = self._recorder.state.maintenances
        return {
            node for node, item in maintenances.items() if item.start.runs_guests and item.has_slot
        }

    @property
    def has_active_maintenance(self) -> bool:
        return get_occupancy(self._recorder.state, "", runs_guests=True).active_count > 0

    @property
    def deferred_hosts(self) -> Collection[str]:
        return self._recorder.state.deferred_hosts

    @property
    def lossy_hosts(self) -> Collection[str]:
        return list_lossy_hosts(self._recorder.state)

    @property
    def early_hosts(self) -> Collection[str]:
        return list_early_hosts(self._recorder.state)

    @property
    def remaining_window_s(self) -> float:
        if self._operation is None or self._operation.awaits_finalize:
            return math.inf
        return self._operation.window_end - self._operation.window_margin_s - self.clock.get_time()

    @property
    def reboot_duration_s(self) -> float:
        return self._operation.plan.reboot_duration_s if self._operation else 0

    @property
    def automatic_resume_count(self) -> int:
        return self._operation.automatic_resume_count if self._operation else 0

    @property
    def copies_ahead(self) -> Mapping[str, int]:
        return self._recorder.state.copies_ahead

    @property
    def operation_id(self) -> int:
        return self._operation.operation_id if self._operation else 0

    @property
    def waiting_hosts(self) -> Mapping[str, DrainScope]:
        return self._get_waiting_hosts()

    async def wait_for_copy_ahead(self) -> None:
        await self._recorder.wait_until(
            lambda: bool(self._operation and (self.policy.copy_ahead_hosts or self.copies_ahead))
        )

    def create_migration_id(self) -> str:
        return f"{self._prefix}-{next(self._counter)}"

    def is_of_this_leader(self, migration_id: str) -> bool:
        return migration_id.split("-")[-3:-2] == [str(self._recorder.epoch)]

    async def wait_until_running(self) -> None:
        """Nothing resumes a drain outside the plan, so that one fails instead."""
        await self._recorder.wait_until(lambda: not self._is_halted())
        self.require_no_lost_guest()
        self._require_command()

    def require_no_lost_guest(self) -> None:
        if self.lost_guests:
            raise BlockedError(*self.lost_guests)

    def report_lost_guest(self, blocker: Blocker) -> None:
        """The pause precedes the migration's end in the journal, so no new leader misses both."""
        if self._operation is None:
            self.lost_guests.append(blocker)
        operation = self._recorder.state.get_unfinished_operation()
        if operation and (pause := merge_failures(operation, [Failure((blocker,))])):
            self._recorder.submit(pause)

    async def wait_for_requests(self) -> None:
        """Return once no request that a cancelled drain has sent can take effect."""
        await self._shielded_driver.wait_for_requests()

    def cancel_requests(self) -> None:
        """The caller has to fence the driver afterwards."""
        self._shielded_driver.cancel_requests()

    async def record(self, record: DrainRecord) -> None:
        await self._recorder.record(record)
