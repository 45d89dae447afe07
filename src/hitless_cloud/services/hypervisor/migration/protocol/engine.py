"""Applies the phases of the conductor's migration rows to this host's guests."""

import asyncio
import contextlib
import logging
import weakref
from collections.abc import Awaitable, Callable, Iterable

from hitless.rpc.tasks import TaskSet
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.copy_process import ForkServer
from hitless_cloud.services.hypervisor.migration.memory.sizing import COPY_PROCESS_MIN_MEMORY_MIB
from hitless_cloud.services.hypervisor.migration.protocol.destination import (
    FLUSH_TIMEOUT_S,
    Receiver,
    start_incoming_guest,
)
from hitless_cloud.services.hypervisor.migration.protocol.link import Link
from hitless_cloud.services.hypervisor.migration.protocol.messages import FRAMES_VERSION
from hitless_cloud.services.hypervisor.migration.protocol.method import MigrationMethod
from hitless_cloud.services.hypervisor.migration.protocol.record import (
    Decision,
    Record,
    get_record,
    save_record,
)
from hitless_cloud.services.hypervisor.migration.protocol.source import RESTART_DETAIL, Source
from hitless_cloud.services.hypervisor.migration.protocol.stream import finish_despite_cancellation
from hitless_cloud.services.hypervisor.relay import MIGRATION_QUEUE_LENGTH, QUEUE_LENGTH
from hitless_cloud.services.messages import GuestReport, GuestSpec, MigrationReport, MigrationSpec

QUIESCE_TIMEOUT_S = 1.0  # A handoff aborts the copies that take longer.
_CANCELLATION_STALL_S = 15.0  # Only a disk sync delays a cancellation for this long.
_DELETION_TIMEOUT_S = 5.0
_CLEANUP_DELAY_S = 5.0  # Covers a restart of the source's hypervisor.
_LINGER_S = 0.02  # For packets that have reached this host, but not yet the guest's queue.
_INACTIVE_STATES = ("departed", "incoming")  # The guest runs on the other host.
_log = logging.getLogger(__name__)


class MigrationEngine:
    """The calls for one guest must not overlap, and none may follow `quiesce` before `resume`."""

    def __init__(self, table: GuestTable, method: MigrationMethod) -> None:
        self._table = table
        self._method = method
        self._fork_server = ForkServer(table.context.message_codec)
        self._link = Link(table.context, self._fork_server)
        self._receiver = Receiver(table, method, self._fork_server)
        self._sources: dict[str, Source] = {}
        self._copies: dict[str, asyncio.Task[None]] = {}
        self._cancelled_copies = weakref.WeakSet[asyncio.Task[None]]()
        self._absent_reports: dict[str, GuestReport] = {}
        self._tasks = TaskSet()
        self._monitor_task: asyncio.Task[None] | None = None

    async def advance(self, spec: GuestSpec, *, is_ahead: bool = False) -> None:
        """Act on `spec.migration.phase`. Phases may be repeated or skipped.

        A copy that starts with `is_ahead` does not switch over before a call without it.
        """
        if (migration := spec.migration) is None:
            raise ValueError(f"guest {spec.guest_id} has no migration")
        if not migration.source:  # From the compute agent's `build_copy_refusal`.
            if migration.phase == "aborting" or not self._receiver.has_stream(spec.guest_id):
                await self._refuse_copy(spec.guest_id, migration.migration_id)
            return
        if migration.phase == "preparing" and self._uses_copy_processes(spec):
            self._fork_server.start()  # While the destination launches its guest.
        is_source = migration.source == self._table.context.config.node.name
        await self._finish_earlier_migration(spec.guest_id, migration, is_source)
        if is_source:
            await self._advance_source(spec.guest_id, migration, is_ahead)
        else:
            await self._advance_destination(spec, migration)

    def get_reports(self) -> Iterable[GuestReport]:
        """Return the outcomes of migrations whose guest this host has lost, as in a reboot."""
        reports = self._absent_reports.values()
        return [report for report in reports if report.guest_id not in self._table.guests]

    def list_stall_causes(self) -> list[str]:
        """Describe each abort that is overdue."""
        causes = (self._sources[guest_id].stall_cause for guest_id in self._copies)
        return list(filter(None, causes))

    def adopt(self, guest: Guest) -> None:
        """Continue a guest's migration. The predecessor may have died at any point."""
        if (record := get_record(guest)) is None:
            return
        if record.role == "source":
            source = self._create_source(guest, record)
            source.spool.open()
            if record.stage == "copying" and (work := source.recover()) is not None:
                task = self._tasks.spawn_isolated(self._finish_recovery(source, work))
                self._copies[guest.spec.guest_id] = task
        elif record.stage == "running":
            self._method.resume_guest(guest)

    def is_recovering(self, guest: Guest) -> bool:
        """Return whether `adopt` has begun a recovery, which alone may resume `guest`."""
        return guest.spec.guest_id in self._copies

    def resume(self) -> None:
        """Start, or continue after `quiesce`."""
        self._monitor_task = self._monitor_task or self._tasks.spawn_isolated(
            self._method.monitor_activity()
        )
        for guest_id, source in self._sources.items():
            if (guest := self._table.guests[guest_id]).state == "departed":
                source.forwarder.start(None)
                self._tasks.spawn_isolated(self._stop_departed_process(guest, source))
        try:
            self._update_listeners()
        except OSError as error:  # The guests must run regardless; the source will abort.
            _log.error("cannot listen for migrations: %s", error)

    async def quiesce(self) -> None:
        """Leave every migration in a stage from which a successor can continue.

        Raises TimeoutError if an abort is overdue: it may need `advance`, which `resume` admits.
        """
        self._check_stalls()
        for guest_id, source in self._sources.items():
            if source.is_idle:  # It would not end within the timeout.
                self._request_cancellation(guest_id)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(QUIESCE_TIMEOUT_S):
                while self._copies or any(r.stage == "receiving" for r in self._get_records()):
                    await asyncio.sleep(0.005)
        for guest_id in self._copies:
            self._request_cancellation(guest_id)
        while self._copies:
            self._check_stalls()
            await asyncio.wait(self._copies.values(), timeout=0.1)
        self._receiver.listen(set())
        stops = [source.forwarder.stop(timeout_s=0.05) for source in self._sources.values()]
        await asyncio.gather(*stops, self._receiver.disconnect(), self._tasks.cancel())
        self._monitor_task = None

    def close(self) -> None:
        """Call once another process has the guests, so after `quiesce` or before `resume`."""
        self._method.close()
        self._fork_server.stop()
        self._sources.clear()

    async def cancel(self, guest: Guest) -> None:
        """Stop all work for a guest that is about to be destroyed."""
        await self._release(guest, flush_timeout_s=0)
        self._receiver.arrivals.pop(guest.spec.guest_id, None)
        await self._receiver.disconnect(guest.spec.guest_id)
        guest.migration_state = b""
        self._update_listeners()

    async def end_arrival(self, guest_id: str) -> None:
        """Call before holding the packets of a guest that may just have arrived."""
        await self._receiver.end_arrival(guest_id)

    def remove_absent_report(self, guest_id: str) -> None:
        """Stop reporting a lost guest that its tenant has deleted."""
        if self._absent_reports.pop(guest_id, None) is not None:
            self._table.context.report_change()

    def _uses_copy_processes(self, spec: GuestSpec) -> bool:
        config = self._table.context.config.hypervisor
        is_process = config is not None and config.runtime == "process"
        has_frames = self._table.context.membership.state.cap >= FRAMES_VERSION
        return (is_process or has_frames) and spec.memory_mib >= COPY_PROCESS_MIN_MEMORY_MIB

    def _check_stalls(self) -> None:
        if causes := self.list_stall_causes():
            raise TimeoutError("; ".join(causes))

    async def _delete_files(self, delete: Callable[[], None]) -> None:
        """A stalled disk must not block the guest's next requests, or a handoff."""
        try:
            async with asyncio.timeout(_DELETION_TIMEOUT_S):
                await asyncio.shield(asyncio.to_thread(delete))
        except TimeoutError:
            directory = self._table.context.service.state_directory
            _log.warning("a deletion in %s takes over %g s", directory, _DELETION_TIMEOUT_S)

    async def _advance_source(
        self, guest_id: str, migration: MigrationSpec, is_ahead: bool
    ) -> None:
        guest = self._table.guests.get(guest_id)
        decision = Decision(self._table, migration.migration_id)
        if migration.phase in ("completed", "aborted"):
            await self._finish(guest_id)
            await self._delete_files(decision.delete)
        elif guest is None:
            is_switched = decision.is_switched() or decision.is_prepared_before_reboot()
            self._report_absent_source(guest_id, migration, is_switched)
        elif guest_id in self._sources:
            if migration.phase == "aborting":
                self._request_cancellation(guest_id)  # The copy's end may need the next phase.
            elif migration.phase == "copying" and not is_ahead:
                self._sources[guest_id].allow_switchover(migration)
        elif migration.phase in ("copying", "aborting"):
            await self.end_arrival(guest_id)
            peer, address = migration.destination, migration.destination_address
            record = Record(migration.migration_id, "source", "copying", peer, address)
            save_record(self._table, guest, record)
            source = self._create_source(guest, record)
            if migration.phase == "aborting":
                source.abort("cancelled", "")
            elif guest.state != "running":
                source.abort("failed", f"the guest is in state {guest.state}")
            else:
                if not is_ahead:
                    source.allow_switchover(migration)
                self._copies[guest_id] = self._tasks.spawn_isolated(
                    self._copy(guest, source, migration)
                )
                await asyncio.sleep(0)  # A task that is cancelled before its start reports nothing.

    async def _advance_destination(self, spec: GuestSpec, migration: MigrationSpec) -> None:
        guest = self._table.guests.get(spec.guest_id)
        if migration.phase == "preparing" and (guest is None or guest.state in _INACTIVE_STATES):
            await self._prepare_destination(spec, migration)
        if migration.phase in ("switched", "completed"):
            if guest is not None:
                start_incoming_guest(self._table, self._method, self._receiver.get_merger(guest))
            if guest is None or guest.state == "incoming":  # This host lost what it had received.
                self._absent_reports[spec.guest_id] = GuestReport(spec.guest_id, "exited")
                await self._finish(spec.guest_id)
                return
        if migration.phase in ("completed", "aborted"):
            self._absent_reports.pop(spec.guest_id, None)
            await self._finish(spec.guest_id)

    async def _refuse_copy(self, guest_id: str, migration_id: str) -> None:
        """No source switches before the stage "ready". `_finish` cancels the streams at once."""
        guest = self._table.guests.get(guest_id)
        record = None if guest is None else get_record(guest)
        if record is None or record.migration_id != migration_id:
            return
        if record.stage in ("listening", "receiving"):
            _log.warning("discarding the copy of %s: %s is not listed", guest_id, migration_id)
            await self._finish(guest_id)

    async def _prepare_destination(self, spec: GuestSpec, migration: MigrationSpec) -> None:
        self._absent_reports.pop(spec.guest_id, None)
        guest = self._table.guests.get(spec.guest_id)
        if guest is None or get_record(guest) is None:
            if guest is not None:  # Left by an earlier migration, or by a failed attempt.
                await self._table.destroy(guest)
            guest = await self._method.launch_incoming(spec)
            await guest.resize_inbound_queue(MIGRATION_QUEUE_LENGTH)
            peer, address = migration.source, migration.destination_address
            record = Record(migration.migration_id, "destination", "listening", peer, address)
            save_record(self._table, guest, record)
        self._update_listeners()
        if guest.migration_report is None:
            guest.migration_report = MigrationReport(migration.migration_id, "listening")
            self._table.save(guest)

    async def _finish_earlier_migration(
        self, guest_id: str, migration: MigrationSpec, is_source: bool
    ) -> None:
        guest = self._table.guests.get(guest_id)
        record = None if guest is None else get_record(guest)
        if guest is not None and record and record.migration_id != migration.migration_id:
            if is_source:  # The guest's row names this host, so an earlier arrival was committed.
                start_incoming_guest(self._table, self._method, self._receiver.get_merger(guest))
            await self._finish(guest_id)

    async def _finish(self, guest_id: str) -> None:
        """Forget a migration whose outcome is committed, and remove the copy that does not run."""
        if (report := self._absent_reports.get(guest_id)) and report.migration:
            del self._absent_reports[guest_id]
        if (guest := self._table.guests.get(guest_id)) is not None:
            if guest.state == "departed":
                await asyncio.sleep(_LINGER_S)
            await self._release(guest, FLUSH_TIMEOUT_S)
            if guest.state in _INACTIVE_STATES:
                guest.migration_state = b""
                self._table.begin_destruction(guest)
            elif record := get_record(guest):
                if record.role == "destination":
                    self._receiver.arrivals[guest_id] = record
                self._tasks.spawn_isolated(self._clean_up_later(guest, record))
                guest.migration_report = None
                save_record(self._table, guest, None)
        self._update_listeners()
        self._table.context.report_change()

    async def _clean_up_later(self, guest: Guest, record: Record) -> None:
        try:
            await asyncio.sleep(_CLEANUP_DELAY_S)
        finally:
            if self._receiver.arrivals.get(guest.spec.guest_id) is record:
                del self._receiver.arrivals[guest.spec.guest_id]
        self._update_listeners()
        if not (guest.migration_state or guest.deleting):
            await guest.resize_inbound_queue(QUEUE_LENGTH)

    async def _release(self, guest: Guest, flush_timeout_s: float) -> None:
        guest_id = guest.spec.guest_id
        if (source := self._sources.get(guest_id)) is not None:
            source.resume_allowed.set()  # The conductor has the outcome, or has deleted the guest.
        await self._cancel_copy(guest_id)
        # A running guest keeps its stream, which the source closes after its last packets.
        if guest.state == "incoming":
            await self._receiver.disconnect(guest_id)
        if (source := self._sources.pop(guest_id, None)) is not None:
            await source.forwarder.stop(flush_timeout_s)
            await self._delete_files(source.delete_files)

    async def _copy(self, guest: Guest, source: Source, migration: MigrationSpec) -> None:
        try:
            await source.migrate(migration)
        finally:
            del self._copies[guest.spec.guest_id]
            if guest.state == "departed":
                self._tasks.spawn_isolated(self._stop_departed_process(guest, source))

    async def _finish_recovery(self, source: Source, work: Awaitable[None]) -> None:
        try:
            await finish_despite_cancellation(work)
        finally:
            del self._copies[source.guest.spec.guest_id]
            source.abort("failed", RESTART_DETAIL)

    async def _stop_departed_process(self, guest: Guest, source: Source) -> None:
        await source.forwarder.wait_until_delivered(0.1)  # This work would lengthen the pause.
        await self._table.stop_process(guest)

    def _request_cancellation(self, guest_id: str) -> None:
        """A second cancellation would interrupt the cleanup of the first."""
        if (task := self._copies.get(guest_id)) is not None and task not in self._cancelled_copies:
            self._cancelled_copies.add(task)
            task.cancel()
            report = self._sources[guest_id].report_overdue_cancellation
            timer = asyncio.get_running_loop().call_later(_CANCELLATION_STALL_S, report)
            task.add_done_callback(lambda _: timer.cancel())

    async def _cancel_copy(self, guest_id: str) -> None:
        self._request_cancellation(guest_id)
        if (task := self._copies.get(guest_id)) is not None:
            await asyncio.wait([task])

    def _create_source(self, guest: Guest, record: Record) -> Source:
        source = Source(self._table, self._link, self._method, guest, record)
        self._sources[guest.spec.guest_id] = source
        return source

    def _report_absent_source(
        self, guest_id: str, migration: MigrationSpec, switched: bool
    ) -> None:
        if switched or migration.phase == "switched":
            outcome = MigrationReport(migration.migration_id, "switched")
            report = GuestReport(guest_id, "departed", migration=outcome)
        else:
            detail = "the source has no such guest"
            outcome = MigrationReport(migration.migration_id, "aborted", 0, "failed", detail)
            report = GuestReport(guest_id, "exited", migration=outcome)
        self._absent_reports[guest_id] = report
        self._table.context.report_change()

    def _get_records(self) -> list[Record]:
        return [record for guest in self._table.guests.values() if (record := get_record(guest))]

    def _update_listeners(self) -> None:
        records = [*self._get_records(), *self._receiver.arrivals.values()]
        self._receiver.listen({r.destination_address for r in records if r.role == "destination"})
