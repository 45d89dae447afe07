"""The source of a migration: it copies, and it alone decides between switching and aborting."""

import asyncio
import logging
import signal
import time

from hitless.cloud.hypervisor.guest import Guest
from hitless.cloud.hypervisor.guests import GuestTable
from hitless.cloud.hypervisor.migration import sockets
from hitless.cloud.hypervisor.migration.dirty import MIB, ActivityMonitor
from hitless.cloud.hypervisor.migration.forwarding import Forwarder
from hitless.cloud.hypervisor.migration.link import Link
from hitless.cloud.hypervisor.migration.messages import AbortReason, Hello, MigrationError
from hitless.cloud.hypervisor.migration.parking import resume_guest
from hitless.cloud.hypervisor.migration.precopy import Precopy
from hitless.cloud.hypervisor.migration.record import Decision, Record, save_stage
from hitless.cloud.hypervisor.migration.stream import Stream
from hitless.cloud.hypervisor.migration.switchover import Switchover
from hitless.cloud.messages import MigrationReport, MigrationSpec
from hitless.placement.convergence import MAX_THROTTLE_RATIO, predict_precopy
from hitless.rpc.channel import close_descriptors

CONNECT_TIMEOUT_S = 3.0  # Covers a handoff or a restart of the destination's hypervisor.
TRANSFERABLE_TIMEOUT_S = 15.0
_ATTEMPT_INTERVAL_S = 0.1
_log = logging.getLogger(__name__)


class Source:
    def __init__(
        self, table: GuestTable, link: Link, monitor: ActivityMonitor, guest: Guest, record: Record
    ) -> None:
        self.forwarder = Forwarder(link, guest, record)
        self.decision = Decision(table, record.migration_id)
        self._table = table
        self._link = link
        self._monitor = monitor
        self._tracker = monitor.get_tracker(guest)
        self._guest = guest
        self._record = record
        self._copied_mib = 0.0

    async def migrate(self, spec: MigrationSpec) -> None:
        """End with the guest departed or the abort reported, even if cancelled."""
        self._report_progress(0)
        stream = None
        try:
            max_throttle_ratio = min(spec.max_throttle_ratio, MAX_THROTTLE_RATIO)
            throttle_ratio = await self._choose_throttle(spec.link_mib_per_s, max_throttle_ratio)
            self._tracker.reserved = True
            stream = await self._connect()
            await stream.run(self._check_preconditions)
            host_mib_per_s = self._table.context.config.node.migration_mib_per_s
            stream.limit_rate(host_mib_per_s * MIB, spec.link_mib_per_s * MIB)
            precopy = Precopy(self._guest, self._tracker, stream, self._link, self._report_progress)
            precopy.throttle.ratio = throttle_ratio
            await self._copy_and_switch(stream, precopy, max_throttle_ratio)
        except asyncio.CancelledError:
            self.abort("cancelled", "")
            raise
        except MigrationError as error:
            self.abort(error.reason, str(error))
        except Exception as error:
            if not isinstance(error, OSError):
                _log.exception("migration %s failed", spec.migration_id)
            self.abort("failed", f"{type(error).__name__}: {error}")
        finally:
            self._tracker.reserved = False
            if stream is not None and self._guest.state != "departed":
                stream.close()

    def abort(self, reason: AbortReason, detail: str) -> None:
        """Report that this migration will never switch, unless it already has."""
        if self._guest.state == "departed":
            return
        _log.warning("migration of %s aborted: %s %s", self._guest.spec.guest_id, reason, detail)
        self._guest.migration_report = MigrationReport(
            self._record.migration_id, "aborted", self._copied_mib, reason, detail
        )
        orphans, self._guest.migration_descriptors = self._guest.migration_descriptors, []
        save_stage(self._table, self._guest, "aborted")
        close_descriptors(orphans)

    def recover(self) -> None:
        """Settle a migration whose hypervisor died between its start and its saved outcome."""
        guest = self._guest
        if self.decision.is_switched():
            self._mark_departed()
            return
        try:
            sockets.cancel_reading(guest)
        except OSError as error:  # It has exited, or it is running and has closed a socket.
            _log.warning("cannot list the sockets of %s: %s", guest.spec.guest_id, error)
        guest.send_signal(signal.SIGCONT)
        resume_guest(guest)
        self.abort("failed", "the source's hypervisor restarted")

    async def _choose_throttle(self, link_mib_per_s: float, max_ratio: float) -> float:
        """Return the throttle ratio with which pre-copy is expected to converge."""
        guest = self._guest

        def will_converge(ratio: float) -> bool:
            dirty_mib_per_s = (guest.dirty_mib_per_s or 0) * (1 - ratio)
            sizes = (guest.spec.memory_mib, dirty_mib_per_s, guest.working_set_mib or 0)
            return not link_mib_per_s or predict_precopy(*sizes, link_mib_per_s).converges

        if not will_converge(0):
            await self._monitor.update_guests([guest])  # It may have become quiet since.
        for ratio in (0, max_ratio):
            if will_converge(ratio):
                return ratio
        raise MigrationError(
            "not_converging",
            f"the guest writes {guest.dirty_mib_per_s:.0f} MiB/s to a working set of "
            f"{guest.working_set_mib:.0f} MiB, and the link carries {link_mib_per_s:.0f} MiB/s",
        )

    def _check_preconditions(self) -> None:
        self.decision.create()
        try:
            self._tracker.get_written_size()
        except OSError as error:
            raise MigrationError("not_migratable", f"cannot track its writes: {error}") from None

    async def _connect(self) -> Stream:
        hello = Hello(self._guest.spec.guest_id, self._record.migration_id, "copy")
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                return await self._link.open_stream(self._record, hello)
            except (ConnectionRefusedError, ConnectionResetError):
                if time.monotonic() > deadline:
                    raise
            await asyncio.sleep(_ATTEMPT_INTERVAL_S)

    async def _copy_and_switch(self, stream: Stream, precopy: Precopy, max_ratio: float) -> None:
        await precopy.converge(max_ratio)
        deadline = time.monotonic() + TRANSFERABLE_TIMEOUT_S
        while True:
            try:
                async with self._link.switchover_lock:
                    await self._attempt_switch(stream, precopy)
                return
            except sockets.NotTransferableError as error:
                if time.monotonic() > deadline:
                    detail = f"no safe moment to switch in {TRANSFERABLE_TIMEOUT_S:g} s: {error}"
                    raise MigrationError("failed", detail) from None
            await asyncio.sleep(_ATTEMPT_INTERVAL_S)
            await precopy.converge(max_ratio)

    async def _attempt_switch(self, stream: Stream, precopy: Precopy) -> None:
        switchover = Switchover(self._table, self._guest, self._tracker, stream, precopy)
        try:
            await switchover.prepare()
            with self._link.reserve_bandwidth():
                await switchover.transfer_state()
                self._copied_mib = precopy.copied_size / MIB
                await self._decide(stream, switchover)
        finally:
            if self._guest.state != "departed":
                switchover.cancel()

    async def _decide(self, stream: Stream, switchover: Switchover) -> None:
        ready_time = time.monotonic()
        try:
            await stream.run(self.decision.record_switch)
        except OSError as error:
            _log.error("cannot sync the decision of %s: %s", self._record.migration_id, error)
        finally:
            # Even after an error or a cancellation the file may say "switched", and so the guest
            # must never run here again.
            self._mark_departed()
            self.forwarder.start(stream, switchover.connection_requests)
        _log.info(
            "migrated %s to %s: copied_mib=%.1f transfer_ms=%.1f decision_ms=%.1f",
            self._guest.spec.guest_id,
            self._record.peer,
            self._copied_mib,
            (ready_time - switchover.pause_start_time) * 1000,
            (time.monotonic() - ready_time) * 1000,
        )

    def _mark_departed(self) -> None:
        guest = self._guest
        guest.state = "departed"
        guest.inbound.hold()
        guest.outbound.hold()  # For good: the dying process resets its connections.
        migration_id = self._record.migration_id
        guest.migration_report = MigrationReport(migration_id, "switched", self._copied_mib)
        save_stage(self._table, guest, "switched")

    def _report_progress(self, copied_mib: float) -> None:
        self._copied_mib = copied_mib
        self._guest.migration_report = MigrationReport(
            self._record.migration_id, "copying", copied_mib
        )
        self._table.context.report_change()
