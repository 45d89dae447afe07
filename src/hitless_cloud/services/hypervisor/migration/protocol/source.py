"""The source of a migration: it copies, and it alone decides between switching and aborting."""

import asyncio
import logging
import time
from collections.abc import Awaitable
from typing import Literal

from hitless.rpc.channel import close_descriptors
from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.protocol.detached import run_detached
from hitless_cloud.services.hypervisor.migration.protocol.forwarding import MigrationRelay
from hitless_cloud.services.hypervisor.migration.protocol.link import Link
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    AbortReason,
    ExportSize,
    Hello,
    MigrationError,
    UdpFlows,
)
from hitless_cloud.services.hypervisor.migration.protocol.method import MigrationMethod
from hitless_cloud.services.hypervisor.migration.protocol.record import Decision, Record, save_stage
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    Stream,
    gather_or_cancel,
    run_in_thread,
)
from hitless_cloud.services.hypervisor.migration.sockets.rebuild_log import RebuildLog
from hitless_cloud.services.hypervisor.nbd import read_export_size
from hitless_cloud.services.hypervisor.packet_spool import PacketSpool
from hitless_cloud.services.hypervisor.relay import MIGRATION_QUEUE_LENGTH
from hitless_cloud.services.messages import MigrationReport, MigrationSpec
from hitless_cloud.services.network import udp_flows

CONNECT_TIMEOUT_S = 3.0  # Covers a handoff or a restart of the destination's hypervisor.
_CONNECT_INTERVAL_S = 0.05
_FLOWS_TIMEOUT_S = 0.45  # From the start of the pause, which may last 500 ms.
_ABORT_SYNC_TIMEOUT_S = 0.02  # Then the conductor is asked too.
_ABORT_RETRY_INTERVAL_S = 0.5
_ABORT_STALL_S = 2.0
RESTART_DETAIL = "the source's hypervisor restarted"
_log = logging.getLogger(__name__)


def _describe_failure(error: BaseException) -> tuple[AbortReason, str]:
    if isinstance(error, asyncio.CancelledError):
        return "cancelled", ""
    if isinstance(error, MigrationError):
        return error.reason, str(error)
    return "failed", f"{type(error).__name__}: {error}"


class Source:
    def __init__(
        self, table: GuestTable, link: Link, method: MigrationMethod, guest: Guest, record: Record
    ) -> None:
        self.guest = guest
        self.link = link
        self.spool = PacketSpool(table.context.service.runtime_directory, record.migration_id)
        self.rebuild_log = RebuildLog(table.context.service.runtime_directory, record.migration_id)
        self.forwarder = MigrationRelay(
            link, guest, record, self.spool, table.context.service.runtime_directory
        )
        self.resume_allowed = asyncio.Event()  # Once no reboot can start the destination's copy.
        self.switchover_allowed = asyncio.Event()  # Set unless the copy is ahead of its drain.
        self._allowed_spec: MigrationSpec | None = None
        self.decision = Decision(table, record.migration_id)
        self.copied_mib = 0.0
        self.stall_cause = ""  # Why an abort is overdue.
        self._disk_failure = "does not answer"
        self._table = table
        self._method = method
        self._record = record
        self._streams: list[Stream] = []
        self._share_mib_per_s = 0.0
        self._longest_stall_s = 0.0

    @property
    def is_idle(self) -> bool:
        """Whether it is a copy ahead that waits for its release."""
        report = self.guest.migration_report
        return self._allowed_spec is None and report is not None and report.status == "listening"

    async def migrate(self, spec: MigrationSpec) -> None:
        """End with the guest departed or the abort reported, even if cancelled."""
        self._share_mib_per_s = spec.link_mib_per_s
        self.report_progress(0)
        try:
            await self.guest.resize_inbound_queue(MIGRATION_QUEUE_LENGTH)
            await self._method.send_guest(self, spec)
        except asyncio.CancelledError as error:
            self.abort(*_describe_failure(error))
            raise
        except Exception as error:
            if not isinstance(error, OSError | MigrationError):
                _log.exception("migration %s failed", spec.migration_id)
            self.abort(*_describe_failure(error))
        finally:
            for stream in self._streams:
                stream.close()

    def allow_switchover(self, spec: MigrationSpec) -> None:
        self._allowed_spec = spec
        self.switchover_allowed.set()

    async def wait_until_allowed(self) -> MigrationSpec:
        """Return the spec that allows the switchover, whose limits replace those of the start."""
        if self._allowed_spec is None:
            self.report_idle_copy(self.copied_mib)
            await self.switchover_allowed.wait()
        assert self._allowed_spec is not None
        self._share_mib_per_s = self._allowed_spec.link_mib_per_s
        self.report_progress(self.copied_mib)
        return self._allowed_spec

    def abort(self, reason: AbortReason, detail: str) -> None:
        """Report that this migration will never switch, unless it already has."""
        if self.guest.state == "departed":
            return
        _log.warning("migration of %s aborted: %s %s", self.guest.spec.guest_id, reason, detail)
        self.guest.migration_report = MigrationReport(
            self._record.migration_id, "aborted", self.copied_mib, reason, detail
        )
        orphans, self.guest.migration_descriptors = self.guest.migration_descriptors, []
        save_stage(self._table, self.guest, "aborted")
        close_descriptors(orphans)

    async def revoke_checkpoint(self, error: BaseException) -> None:
        """Return once the paused guest may resume after `error`. The caller must not cancel this.

        The wait has no deadline: a guest that resumed without it could be repeated from its
        checkpoint after a power loss. It sets `stall_cause` instead.
        """
        if self.guest.state == "departed" or not self.decision.has_checkpoint():
            return
        self._table.tasks.spawn_isolated(self._persist_abort())
        if not await wait_for_event(self.resume_allowed, _ABORT_SYNC_TIMEOUT_S):
            guest_id = self.guest.spec.guest_id
            _log.warning("guest %s waits until the disk or the conductor has its abort", guest_id)
            self.guest.migration_report = MigrationReport(
                self._record.migration_id, "aborted", self.copied_mib, *_describe_failure(error)
            )
            self._table.context.report_change()
            if not await wait_for_event(self.resume_allowed, _ABORT_STALL_S):
                self._report_stall(
                    f"the guest is paused, because the disk of {self._get_state_directory()}"
                    f" {self._disk_failure} and no conductor has committed the abort"
                )
            await self.resume_allowed.wait()
            self.stall_cause = ""

    def report_overdue_cancellation(self) -> None:
        if not self.stall_cause:
            self._report_stall(f"the disk of {self._get_state_directory()} may be stalled")

    def _report_stall(self, cause: str) -> None:
        subject = f"migration {self._record.migration_id} of guest {self.guest.spec.guest_id}"
        self.stall_cause = f"{subject} cannot abort: {cause}"
        _log.error("%s", self.stall_cause)

    def _get_state_directory(self) -> str:
        return self._table.context.service.state_directory

    async def _persist_abort(self) -> None:
        while not self.resume_allowed.is_set():
            try:
                await run_detached(self.decision.persist_abort)
            except OSError as error:
                self._disk_failure = f"fails ({error})"
                await wait_for_event(self.resume_allowed, _ABORT_RETRY_INTERVAL_S)
            else:
                self.resume_allowed.set()

    def recover(self) -> Awaitable[None] | None:
        """Settle a migration whose hypervisor died between its start and its saved outcome.

        Unless the guest has departed, await the result and then call `abort`.
        """
        if self.decision.is_switched():
            self._mark_departed()
            return None
        if not self.decision.has_checkpoint():
            return self._method.recover_source(self)
        self.guest.inbound.hold()
        self.guest.outbound.hold()
        return self._revoke_and_recover()

    async def _revoke_and_recover(self) -> None:
        await self.revoke_checkpoint(MigrationError("failed", RESTART_DETAIL))
        await self._method.recover_source(self)

    async def create_files(self) -> None:
        """Call before the copy, so that a full disk aborts it early. May overlap `connect`."""
        await gather_or_cancel(
            run_in_thread(file.create) for file in (self.decision, self.spool, self.rebuild_log)
        )

    async def connect(self) -> Stream:
        """Return the copy stream. `migrate` closes it."""
        hello = Hello(self.guest.spec.guest_id, self._record.migration_id, "copy")
        address, deadline = self._record.destination_address, time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                stream = await self.link.open_stream(address, self._record.peer, hello)
                break
            except (ConnectionRefusedError, ConnectionResetError):
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_CONNECT_INTERVAL_S)
        self._streams.append(stream)
        await stream.run(lambda: self.forwarder.save_fallback_address(stream.fallback_address))
        self.link.limit_rate([stream], self._share_mib_per_s)
        return stream

    async def decide(self, stream: Stream, packets: list[bytes], pause_start_time: float) -> None:
        """Switch to a destination that is ready, and send it `packets` ahead of those held."""
        await self._send_host_state(stream, pause_start_time + _FLOWS_TIMEOUT_S)
        earlier_count = len(self.spool)
        self.spool.add_packets(packets)
        self.spool.discard_packets(earlier_count)
        ready_time = time.monotonic()
        try:
            await stream.run(self.decision.record_switch)
        except OSError as error:
            _log.error("cannot record the decision of %s: %s", self._record.migration_id, error)
        finally:
            # Even after an error or a cancellation the file may say "switched", and so the guest
            # must never run here again.
            self._mark_departed()
            self._streams.remove(stream)
            self.forwarder.start(stream, lambda: self._report_pause(pause_start_time))
        _log.info(
            "migrated %s to %s: copied_mib=%.1f transfer_ms=%.1f decision_ms=%.1f",
            self.guest.spec.guest_id,
            self._record.peer,
            self.copied_mib,
            (ready_time - pause_start_time) * 1000,
            (time.monotonic() - ready_time) * 1000,
        )

    def record_stall(self, duration_s: float) -> None:
        """The reported pause is the longest of the guest's stalls and of its switchover."""
        self._longest_stall_s = max(self._longest_stall_s, duration_s)

    def _report_pause(self, pause_start_time: float) -> None:
        """Uses `detail`, because the messages and rows of released versions have no such field."""
        self.record_stall(time.monotonic() - pause_start_time)
        detail = f"pause_ms={self._longest_stall_s * 1000:.1f}"
        self.guest.migration_report = MigrationReport(
            self._record.migration_id, "switched", self.copied_mib, detail=detail
        )
        self._table.context.report_change()

    async def _send_host_state(self, stream: Stream, deadline: float) -> None:
        def read_state() -> list[object]:
            requests: list[object] = []
            if size := read_export_size(self.guest.volume.size_path):
                requests.append(ExportSize(size))
            if flows := udp_flows.export_flows(self.guest.spec.address):
                requests.append(UdpFlows(flows))
            return requests

        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                if requests := await run_detached(read_state):
                    await stream.run(lambda: stream.call(*requests))
        except TimeoutError:
            raise TimeoutError(f"the switchover took over {_FLOWS_TIMEOUT_S} s") from None

    def _mark_departed(self) -> None:
        guest = self.guest
        guest.state = "departed"
        guest.inbound.hold()
        guest.outbound.hold()  # For good: the dying process resets its connections.
        migration_id = self._record.migration_id
        guest.migration_report = MigrationReport(migration_id, "switched", self.copied_mib)
        save_stage(self._table, guest, "switched")
        self._table.tasks.spawn_isolated(asyncio.to_thread(self.decision.persist_switch))

    def delete_files(self) -> None:
        self.spool.delete()
        self.rebuild_log.delete()
        self.forwarder.delete_fallback_address()
        self.decision.delete()

    def report_progress(self, copied_mib: float) -> None:
        self._report_copy("copying", copied_mib)

    def report_idle_copy(self, copied_mib: float) -> None:
        self._report_copy("listening", copied_mib)

    def _report_copy(self, status: Literal["copying", "listening"], copied_mib: float) -> None:
        self.copied_mib = copied_mib
        self.guest.migration_report = MigrationReport(self._record.migration_id, status, copied_mib)
        self._table.context.report_change()
