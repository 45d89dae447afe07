"""Starts, follows and cancels the cloud's migrations.

A migration's end costs work only for its drain, and for those that wait for one of its links.
"""

import asyncio
import collections
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from hitless.orchestrator.driver import (
    Blocker,
    LostMigration,
    Migration,
    MigrationAhead,
    describe_guest_failure,
)
from hitless.orchestrator.model.drain_protocol import DrainContext
from hitless.orchestrator.model.records import MigrationFinished, MigrationStarted
from hitless.orchestrator.planning.drain.admission import Admission
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import (
    MIGRATION_OVERHEAD_S,
    BusyGuests,
    describe_busy_guest,
)
from hitless.orchestrator.planning.drain.links import (
    get_path_rate,
)
from hitless.orchestrator.planning.drain.refusals import MAX_CAUSE_LENGTH
from hitless.orchestrator.planning.drain.speeds import MAX_SAMPLE_AGE_S, MIN_DELAY_S, SLOW_FACTOR
from hitless.orchestrator.planning.drain.transfers import Transfer, Transfers
from hitless.placement.model import Host

FULL_POLL_INTERVAL_S = 10.0  # Reservations outnumber running migrations, and seldom change.
_MAX_IMMEDIATE_RETRY_COUNT = 2
# It doubles with each automatic resume, so that those outlast a link that is slow for an hour.
_SLOW_PATH_DELAY_S = 150.0


class Migrations:
    def __init__(self, context: DrainContext, fleet: Fleet, busy_guests: BusyGuests) -> None:
        self._context = context
        self._fleet = fleet
        self._busy_guests = busy_guests
        self._poll_lock = asyncio.Lock()
        self._slow_abort_counts: collections.Counter[str] = collections.Counter()  # By guest.
        self.transfers = Transfers(fleet)
        self.admission = Admission(fleet, self.transfers, busy_guests)
        self.has_listed_all = False

    def forget_failures(self) -> None:
        self._slow_abort_counts.clear()
        for drain in self.transfers.drains.values():
            drain.failures.clear()

    async def refresh_host(self, name: str) -> None:
        self._fleet.update({name: await self._context.driver.get_host(name)})

    async def poll(self, migration_ids: Collection[str] | None = None) -> None:
        """Retire finished migrations, and admit what then fits.

        Without `migration_ids`, and the first time, it reads all and adopts the unknown ones.
        """
        driver = self._context.driver
        async with self._poll_lock:
            if migration_ids is None or not self.has_listed_all:
                known_ids = self.transfers.by_id.keys() | self._context.unfinished_migrations.keys()
                migrations = await driver.list_migrations(known_ids)
                self.has_listed_all = True
            else:
                known_ids = {key for key in migration_ids if key in self.transfers.by_id}
                migrations = await driver.get_migrations(known_ids) if known_ids else []
            finished = []
            for migration in migrations:
                known_ids.discard(migration.move.migration_id)
                if migration.state in ("completed", "aborted"):
                    self._measure_speed(migration)
                    finished.append(self._add_cause(migration))
                elif migration.move.migration_id not in self.transfers.by_id:
                    await self._adopt(migration)
                else:
                    self._measure_speed(migration)
                    self._observe_progress(migration)
            finished += [self._describe_missing(migration_id) for migration_id in sorted(known_ids)]
            for migration in finished:
                if isinstance(migration, LostMigration):  # Before a drain can see its host empty.
                    self._context.report_lost_guest(_describe_loss(migration))
                self._retire(migration)
            self.admission.admit()
            await asyncio.gather(*map(self._record_outcome, finished))

    async def poll_started(self, drained_host: str = "") -> None:
        """Also reads the reservations of `drained_host`."""
        own_ids = (item.move.migration_id for item in self.transfers.list_transfers(drained_host))
        await self.poll([*self.transfers.started, *own_ids])

    async def start_admitted(self, host: str) -> None:
        admitted = [
            item for item in self.transfers.list_transfers(host) if item.state == "admitted"
        ]
        results = await asyncio.gather(*map(self.start, admitted), return_exceptions=True)
        for result in results:
            if isinstance(result, BaseException):
                raise result

    async def start(self, transfer: Transfer) -> None:
        context, move = self._context, transfer.move
        await context.wait_until_running()
        await self.refresh_host(move.destination)
        source, destination = map(self._fleet.hosts.get, (move.source, move.destination))
        if destination is None or destination.cordons:
            await self.cancel([transfer])
        elif transfer.ahead and not (source and context.owner in source.cordons):
            await self.cancel([transfer], "its host is not cordoned")
        if transfer.state != "admitted":
            return
        if move.migration_id not in context.unfinished_migrations:
            await context.record(MigrationStarted(move, transfer.guest.memory_mib))
        mib_per_s = transfer.link_mib_per_s * transfer.measured_ratio
        await context.driver.start_migration(move.migration_id, mib_per_s, transfer.throttle_ratio)
        transfer.started_time = asyncio.get_running_loop().time()
        self.transfers.mark_running(transfer)

    async def cancel(self, transfers: Iterable[Transfer], cause: str = "") -> None:
        for transfer in transfers:
            if transfer.state != "cancelling":
                transfer.cancellation_cause = cause
                await self._context.driver.cancel_migration(transfer.move.migration_id)
                self.transfers.mark_cancelling(transfer)

    def update_suspects(self) -> None:
        """Expire old samples, and add the racks in which a gate finds packet loss."""
        speeds, now = self._fleet.speeds, asyncio.get_running_loop().time()
        speeds.expire_samples(now)
        for host in filter(None, map(self._fleet.hosts.get, self._context.lossy_hosts)):
            speeds.loss_times[host.rack] = now
        self.transfers.bandwidth.set_serial_racks(speeds.loss_times.keys())

    def _observe_progress(self, migration: Migration) -> None:
        transfer = self.transfers.by_id[migration.move.migration_id]
        transfer.has_switched = migration.has_switched
        has_progressed = migration.is_waiting or migration.copied_mib > transfer.copied_mib
        if transfer.state == "reserved" and isinstance(migration, MigrationAhead):
            self._observe_copy_ahead(transfer, migration, has_progressed)
        elif transfer.state == "running" and has_progressed:
            transfer.copied_mib = migration.copied_mib
            self.transfers.mark_running(transfer)
        elif transfer.state == "cancelling" and has_progressed:
            transfer.copied_mib = migration.copied_mib
            self.transfers.mark_cancelling(transfer)
        else:
            self.transfers.count_rate(transfer)

    def _observe_copy_ahead(
        self, transfer: Transfer, migration: MigrationAhead, has_progressed: bool
    ) -> None:
        transfer.copied_mib = migration.copied_mib
        if migration.is_idle and transfer.ahead != "idle":
            transfer.ahead, transfer.link_mib_per_s, transfer.deadline = "idle", 0, float("inf")
            self.transfers.count_rate(transfer)
            self.transfers.started.pop(migration.move.migration_id, None)
            self.transfers.changed.set()
        elif not migration.is_idle and (has_progressed or not transfer.ahead):
            transfer.ahead, transfer.link_mib_per_s = "copying", migration.link_mib_per_s
            self.transfers.mark_running(transfer, "reserved")

    def _measure_speed(self, migration: Migration) -> None:
        """Compare a running or just finished migration with one at its admitted rate."""
        move, now = migration.move, asyncio.get_running_loop().time()
        transfer = self.transfers.started.get(move.migration_id)
        if not transfer or transfer.started_time is None:
            return
        if not (transfer.state == "running" or transfer.is_copying_ahead):
            return
        if transfer.state == "running" and transfer.ahead:
            return  # It is unknown how much its last rounds have to copy.
        if migration.is_waiting:
            transfer.started_time = now
        elapsed_s, is_completed = now - transfer.started_time, migration.state == "completed"
        is_completed |= isinstance(migration, MigrationAhead) and migration.is_idle
        source, destination = map(self._fleet.hosts.get, (move.source, move.destination))
        # Without progress, the driver may not report any, or the migration failed in its set-up.
        has_sample = is_completed or elapsed_s >= MIN_DELAY_S
        if not (source and destination and migration.copied_mib and has_sample):
            return
        speeds, path_mib_per_s = self._fleet.speeds, get_path_rate(transfer.path)
        overhead_s = MIGRATION_OVERHEAD_S + source.migration_overhead_s
        expected_s = overhead_s + migration.copied_mib / transfer.link_mib_per_s
        transfer.slow_factor = speeds.compute_factor(path_mib_per_s, expected_s, elapsed_s)
        if is_completed:
            speeds.add_completion(path_mib_per_s, expected_s, elapsed_s)
        if transfer.slow_factor >= SLOW_FACTOR:
            speeds.add_sample(source, destination, transfer.slow_factor, now)
            if drain := self.transfers.drains.get(transfer.drained_host):
                drain.changed.set()
        elif is_completed and speeds.is_normal(path_mib_per_s, expected_s, elapsed_s):
            speeds.add_sample(source, destination, transfer.slow_factor, now)

    def _add_cause(self, migration: Migration) -> Migration:
        transfer, detail = self.transfers.by_id.get(migration.move.migration_id), migration.detail
        if transfer and migration.state == "aborted":
            detail = "; ".join(filter(None, (transfer.cancellation_cause, detail)))
        return replace(migration, detail=detail[:MAX_CAUSE_LENGTH])

    async def _adopt(self, migration: Migration) -> None:
        move = migration.move
        for name in (move.source, move.destination):
            await self.refresh_host(name)
        if move.migration_id not in self.transfers.by_id:
            transfer = self.transfers.track(move, move.source)
            if migration.state == "running":
                transfer.link_mib_per_s = migration.link_mib_per_s
                self.transfers.mark_running(transfer)
            elif isinstance(migration, MigrationAhead):
                self._observe_progress(migration)

    def _describe_missing(self, migration_id: str) -> Migration:
        known = (
            self.transfers.by_id.get(migration_id)
            or self._context.unfinished_migrations[migration_id]
        )
        return Migration(known.move, "aborted", reason="cancelled", detail="unknown to the cloud")

    def _retire(self, migration: Migration) -> None:
        if (transfer := self.transfers.forget(migration.move.migration_id)) is None:
            return
        now, source = asyncio.get_running_loop().time(), self._fleet.hosts.get(transfer.move.source)
        guest_id = transfer.move.guest_id
        if source and migration.reason == "not_converging":
            self._delay_busy_guest(transfer, source, migration.detail, now)
        elif migration.reason == "not_migratable":
            detail = f"guest {guest_id} on {transfer.move.source}: {migration.detail}"
            self._busy_guests.add_refusal(Blocker("guest_not_migratable", guest_id, detail), now)
        if drain := self.transfers.drains.get(transfer.drained_host):
            drain.completed_count += migration.state == "completed"
            drain.has_aborted |= migration.state == "aborted"
            if migration.reason == "failed" or (migration.reason and now > transfer.deadline):
                drain.failures.append(migration)
            if migration.reason == "not_converging":
                drain.unconverged_destinations.add(migration.move.destination)
            drain.changed.set()

    def _delay_busy_guest(self, transfer: Transfer, source: Host, cause: str, now: float) -> None:
        """After a slow copy, the guest's first retries go to other destinations without a delay."""
        blocker, move = describe_busy_guest(transfer.guest, source, cause), transfer.move
        min_delay_s = 0.0
        if transfer.slow_factor >= SLOW_FACTOR:
            self._slow_abort_counts[move.guest_id] += 1
            if self._slow_abort_counts[move.guest_id] <= _MAX_IMMEDIATE_RETRY_COUNT:
                return
            slowness = f"{transfer.slow_factor:.0f} times slower than expected"
            detail = f"{blocker.detail}, but the copy to {move.destination} was {slowness}"
            blocker = replace(blocker, detail=detail)
            if count := self._context.automatic_resume_count:
                min_delay_s = min(_SLOW_PATH_DELAY_S * 2 ** (count - 1), MAX_SAMPLE_AGE_S)
        self._busy_guests.add_refusal(blocker, now, min_delay_s)

    async def _record_outcome(self, migration: Migration) -> None:
        if migration.move.migration_id in self._context.unfinished_migrations:
            is_completed = migration.state == "completed"
            detail = ": ".join(filter(None, (migration.reason, migration.detail)))
            await self._context.record(
                MigrationFinished(
                    migration.move,
                    "completed" if is_completed else "aborted",
                    migration.copied_mib,
                    detail,
                )
            )


def _describe_loss(migration: LostMigration) -> Blocker:
    move = migration.move
    detail = f"was lost in its migration from {move.source} to {move.destination}"
    return describe_guest_failure(move.guest_id, f"{detail}; {migration.detail}")
