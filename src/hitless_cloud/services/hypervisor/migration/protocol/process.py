"""The migration method of process guests."""

import asyncio
import functools
import logging
import os
import time
from collections.abc import Awaitable

from hitless.placement.convergence import MAX_THROTTLE_RATIO, predict_precopy
from hitless.protocol.guest import INCOMING_VARIABLE
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.dirty import (
    MIB,
    SAMPLE_INTERVAL_S,
    ActivityMonitor,
    WriteTracker,
)
from hitless_cloud.services.hypervisor.migration.memory.pages import receive_rounds
from hitless_cloud.services.hypervisor.migration.memory.precopy import Precopy
from hitless_cloud.services.hypervisor.migration.memory.untracked import open_for_copy
from hitless_cloud.services.hypervisor.migration.protocol import parking
from hitless_cloud.services.hypervisor.migration.protocol.messages import Checkpoint, MigrationError
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    Stream,
    finish_despite_cancellation,
)
from hitless_cloud.services.hypervisor.migration.protocol.switchover import (
    Switchover,
    recover_switchover,
)
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets.fragments import FragmentWatch
from hitless_cloud.services.messages import GuestSpec, MigrationSpec
from hitless_cloud.services.retry import repeat_forever

TRANSFERABLE_TIMEOUT_S = 15.0
COPY_PROCESS_MIN_MEMORY_MIB = 64  # Copying less takes less CPU time than starting a process.
_ATTEMPT_INTERVAL_S = 0.1
_DELIVERY_TIMEOUT_S = 0.05  # How long the other copies yield to the decision and held packets.
_INCOMING_TIMEOUT_S = 5.0
_MAX_SYNC_WITHOUT_ROUND_S = 0.005  # The guest keeps writing during the sync.
# One stream saturates a core at each end at about 700 MiB/s; a third gained nothing measurable
# (journal/design/migration.md). A drain admits at least a quarter of a link, so 10 GbE qualifies.
_SECOND_STREAM_MIN_MIB_PER_S = 250
_SECOND_STREAM_MIN_MEMORY_MIB = 128
_log = logging.getLogger(__name__)


class ProcessMethod:
    def __init__(self, table: GuestTable) -> None:
        self._table = table
        self._monitor = ActivityMonitor(table)

    async def launch_incoming(self, spec: GuestSpec) -> Guest:
        guest = await self._table.create(spec, "incoming")
        await self._table.launch(guest, environment={INCOMING_VARIABLE: "1"})
        return guest

    async def send_guest(self, source: Source, spec: MigrationSpec) -> None:
        guest = source.guest
        max_ratio = min(spec.max_throttle_ratio, MAX_THROTTLE_RATIO)
        throttle_ratio = await self._choose_throttle(guest, spec.link_mib_per_s, max_ratio)
        tracker = self._monitor.get_tracker(guest)
        memory = open_for_copy(guest.memory)
        tracker.reserved = True
        try:
            stream = await source.connect()
            await stream.run(functools.partial(_start_tracking, tracker, guest))
            await stream.run(functools.partial(sockets.check_socket_count, guest))
            processes = await source.start_copy_processes(
                _choose_process_count(guest.spec.memory_mib, spec.link_mib_per_s), memory
            )
            precopy = Precopy(
                guest,
                memory,
                tracker,
                stream,
                processes,
                source.link,
                spec.link_mib_per_s,
                source.report_progress,
            )
            precopy.throttle.ratio = throttle_ratio
            await precopy.converge(max_ratio)
            sync_start_time = time.monotonic()
            await stream.run(source.decision.persist_preparation)
            if time.monotonic() - sync_start_time > _MAX_SYNC_WITHOUT_ROUND_S:
                await precopy.converge(max_ratio)
            deadline = time.monotonic() + TRANSFERABLE_TIMEOUT_S
            fragments = FragmentWatch(guest)
            while retry_reason := await self._attempt_switch(
                source, tracker, stream, precopy, fragments, max_ratio
            ):
                _log.info("delaying the switchover of %s: %s", guest.spec.guest_id, retry_reason)
                if time.monotonic() > deadline:
                    detail = f"no switchover in {TRANSFERABLE_TIMEOUT_S:g} s: {retry_reason}"
                    raise MigrationError(retry_reason.reason, detail)
                await asyncio.sleep(_ATTEMPT_INTERVAL_S)
                await precopy.converge(max_ratio)
        finally:
            tracker.end_watch()
            os.close(memory)
            tracker.reserved = False

    async def receive_guest(self, stream: Stream, guest: Guest) -> None:
        async with asyncio.timeout(_INCOMING_TIMEOUT_S):
            await parking.park_guest(guest)  # It has started, so that takes no time in the pause.
        await stream.run(functools.partial(_receive_state, stream, guest))
        async with asyncio.timeout(_INCOMING_TIMEOUT_S):
            await parking.park_guest(guest)  # It has installed the sockets.

    def resume_guest(self, guest: Guest) -> None:
        parking.resume_guest(guest)

    def recover_source(self, source: Source) -> Awaitable[None]:
        return recover_switchover(self._table, source.guest, source.spool, source.rebuild_log)

    async def monitor_activity(self) -> None:
        await repeat_forever(self._monitor.run)  # One guest's error must not end the sampling.

    def close(self) -> None:
        self._monitor.close()

    async def _choose_throttle(
        self, guest: Guest, link_mib_per_s: float, max_ratio: float
    ) -> float:
        """Return the throttle ratio with which pre-copy is expected to converge."""

        def will_converge(ratio: float) -> bool:
            dirty_mib_per_s = (guest.dirty_mib_per_s or 0) * (1 - ratio)
            sizes = (guest.spec.memory_mib, dirty_mib_per_s, guest.working_set_mib or 0)
            return not link_mib_per_s or predict_precopy(*sizes, link_mib_per_s).converges

        reset_time = self._monitor.get_tracker(guest).reset_time
        is_stale = reset_time is not None and time.monotonic() - reset_time > 2 * SAMPLE_INTERVAL_S
        if is_stale or not will_converge(0):
            await self._monitor.update_guests([guest])  # It may have become busy or quiet since.
        for ratio in (0, max_ratio):
            if will_converge(ratio):
                return ratio
        raise MigrationError(
            "not_converging",
            f"the guest writes {guest.dirty_mib_per_s:.0f} MiB/s to a working set of "
            f"{guest.working_set_mib:.0f} MiB, and the link carries {link_mib_per_s:.0f} MiB/s",
        )

    async def _attempt_switch(
        self,
        source: Source,
        tracker: WriteTracker,
        stream: Stream,
        precopy: Precopy,
        fragments: FragmentWatch,
        max_throttle_ratio: float,
    ) -> sockets.NotTransferableError | None:
        """Return None once the guest has departed, or the reason to try again."""
        switchover = Switchover(
            self._table,
            source.guest,
            tracker,
            stream,
            precopy,
            source.spool,
            source.rebuild_log,
            fragments,
        )
        try:
            if await switchover.settle():
                await precopy.converge(max_throttle_ratio)
            async with source.link.switchover_lock:
                await switchover.pause()
                with source.link.reserve_bandwidth():
                    await switchover.transfer_state(source.decision.record_checkpoint)
                    source.copied_mib = precopy.copied_size / MIB
                    packets = switchover.list_first_packets()
                    await source.decide(stream, packets, switchover.pause_start_time)
                    await source.forwarder.wait_until_delivered(_DELIVERY_TIMEOUT_S)
        except sockets.NotTransferableError as error:
            return error.with_traceback(None)
        except BaseException as error:
            await finish_despite_cancellation(source.revoke_checkpoint(error))
            raise
        finally:
            await finish_despite_cancellation(switchover.close())
        return None


def _choose_process_count(memory_mib: int, link_mib_per_s: float) -> int:
    """A `link_mib_per_s` of 0 means no limit."""
    if memory_mib < COPY_PROCESS_MIN_MEMORY_MIB:
        return 0
    is_slow_link = 0 < link_mib_per_s < _SECOND_STREAM_MIN_MIB_PER_S
    return 1 if is_slow_link or memory_mib < _SECOND_STREAM_MIN_MEMORY_MIB else 2


def _start_tracking(tracker: WriteTracker, guest: Guest) -> None:
    try:
        tracker.get_written_size()
        tracker.watch_untracked_writes(guest.memory)
    except OSError as error:
        raise MigrationError("not_migratable", f"cannot track its writes: {error}") from None


def _receive_state(stream: Stream, guest: Guest) -> None:
    request = receive_rounds(stream, guest.memory, lambda: guest.state)
    if not isinstance(request, Checkpoint):
        raise ValueError(f"expected Pages or Checkpoint, received {type(request).__name__}")
    sockets.install_sockets(guest, request.sockets)
