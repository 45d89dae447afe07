"""Creates the parts of one planner that its drains, starts and copies ahead share."""

from hitless.orchestrator.model.blackouts import is_eviction_barred
from hitless.orchestrator.model.drain_protocol import DrainContext
from hitless.orchestrator.planning.drain.cancellations import Cancellations
from hitless.orchestrator.planning.drain.candidates import Candidates
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import BusyGuests
from hitless.orchestrator.planning.drain.migrations import Migrations
from hitless.orchestrator.planning.drain.reservations import Reservations
from hitless.orchestrator.planning.drain.retries import DrainRetries
from hitless.orchestrator.planning.drain.selection import HostSelector


class Components:
    def __init__(self, context: DrainContext) -> None:
        self.context = context
        self.fleet = Fleet(context.policy.create_reserve_ratio)
        self.fleet.is_eviction_barred = lambda guest, host: is_eviction_barred(
            context.policy, guest, host, context.clock.get_time()
        )
        self.busy_guests = BusyGuests(lambda: context.policy.max_throttle_ratios)
        self.migrations = Migrations(context, self.fleet, self.busy_guests)
        self.reservations = Reservations(context, self.fleet, self.migrations)
        self.cancellations = Cancellations(self.fleet, self.migrations, self.reservations)
        self.early_starts = EarlyStarts(context, self.fleet)
        self.candidates = Candidates(context, self.fleet, self.busy_guests, self.early_starts)
        self.selector = HostSelector(context, self.fleet, self.candidates, self.early_starts)
        self.retries = DrainRetries()


class ComponentUser:
    """The base of the classes that work with all of a planner's components."""

    def __init__(self, components: Components) -> None:
        self._context = components.context
        self._fleet = components.fleet
        self._busy_guests = components.busy_guests
        self._migrations = components.migrations
        self._transfers = components.migrations.transfers
        self._admission = components.migrations.admission
        self._reservations = components.reservations
        self._cancellations = components.cancellations
        self._early_starts = components.early_starts
        self._candidates = components.candidates
        self._selector = components.selector
        self._retries = components.retries
