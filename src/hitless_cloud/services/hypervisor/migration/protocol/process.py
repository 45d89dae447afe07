"""The migration method of process guests."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable

from hitless.placement.convergence import (
    MAX_FINAL_COPY_S,
    MAX_THROTTLE_RATIO,
    SHRINK_RATIO,
    compute_copy_rate,
    predict_precopy,
)
from hitless.protocol.guest import INCOMING_VARIABLE
from hitless_cloud.linux import tcp_ecn
from hitless_cloud.linux.sparse_files import get_resident_size
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.guests import GuestTable
from hitless_cloud.services.hypervisor.migration.memory.activity import Activity
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess
from hitless_cloud.services.hypervisor.migration.memory.monitor import (
    SAMPLE_INTERVAL_S,
    ActivityMonitor,
)
from hitless_cloud.services.hypervisor.migration.memory.pages import receive_rounds
from hitless_cloud.services.hypervisor.migration.memory.precopy import MAX_RESERVED_ROUND_S, Precopy
from hitless_cloud.services.hypervisor.migration.memory.ranges import MIB
from hitless_cloud.services.hypervisor.migration.memory.sizing import (
    CopyPlan,
    discount_deltas,
    plan_copy,
)
from hitless_cloud.services.hypervisor.migration.memory.tracking import WriteTracker
from hitless_cloud.services.hypervisor.migration.protocol import parking
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    ECN_VERSION,
    FRAMES_VERSION,
    Checkpoint,
    ExpectSockets,
    MigrationError,
)
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
from hitless_cloud.services.hypervisor.migration.protocol.stream import (
    Stream,
    finish_despite_cancellation,
    gather_or_cancel,
    run_in_thread,
)
from hitless_cloud.services.hypervisor.migration.protocol.switchover import (
    Switchover,
    recover_switchover,
)
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets.fragments import FragmentWatch
from hitless_cloud.services.hypervisor.migration.sockets.workers import (
    MIN_SOCKET_COUNT,
    SocketWorkers,
    get_max_socket_count,
)
from hitless_cloud.services.messages import GuestSpec, MigrationSpec
from hitless_cloud.services.retry import repeat_forever

TRANSFERABLE_TIMEOUT_S = 15.0
_ATTEMPT_INTERVAL_S = 0.1
_RUN_TO_PAUSE_RATIO = 3  # Between attempts, so that the guest keeps over half of its time.
_DELIVERY_TIMEOUT_S = 0.05  # How long the other copies yield to the decision and held packets.
_INCOMING_TIMEOUT_S = 5.0
_MAX_SYNC_WITHOUT_ROUND_S = 0.005  # The guest keeps writing during the sync.
_MAX_SAMPLE_AGE_S = 2 * SAMPLE_INTERVAL_S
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
        guest, is_ahead = source.guest, not source.switchover_allowed.is_set()
        # A copy ahead learns only at its release whether the guest may be throttled.
        max_ratio = min(1 if is_ahead else spec.max_throttle_ratio, MAX_THROTTLE_RATIO)
        throttle_ratio = await self._choose_throttle(guest, spec.link_mib_per_s, max_ratio)
        tracker = self._monitor.get_meter(guest).tracker
        async with contextlib.AsyncExitStack() as stack:
            memory = stack.enter_context(tracker.open_memory())
            tracker.reserved = True
            stack.callback(tracker.release)

            async def open_streams() -> tuple[Stream, CopyPlan, dict[Stream, CopyProcess]]:
                stream = await source.connect()
                plan = self._plan_copy(guest, spec.link_mib_per_s, stream.version)
                arguments = (guest.spec.guest_id, spec, stream.version, memory, plan.process_count)
                page_streams = source.link.open_page_streams(*arguments)
                return stream, plan, await stack.enter_async_context(page_streams)

            # These wait for the network, the disk and RCU.
            opening = asyncio.create_task(open_streams())
            tracking = run_in_thread(functools.partial(_start_tracking, tracker))
            await gather_or_cancel([opening, source.create_files(), tracking])
            stream, plan, page_streams = opening.result()
            socket_count = await _count_sockets(stream, guest)
            precopy = Precopy(
                guest,
                memory,
                tracker,
                stream,
                page_streams,
                source.link,
                spec.link_mib_per_s,
                source.report_progress,
            )
            if is_ahead:
                await precopy.idle_until(source.switchover_allowed, source.report_idle_copy)
                spec = await source.wait_until_allowed()
                max_ratio = min(spec.max_throttle_ratio, MAX_THROTTLE_RATIO)
                throttle_ratio = min(throttle_ratio, max_ratio)
                for streams in ([stream], page_streams):
                    source.link.limit_rate(streams, spec.link_mib_per_s)
                socket_count = await _count_sockets(stream, guest)
            workers = stack.enter_context(contextlib.closing(self._create_workers(guest)))
            if stream.version >= FRAMES_VERSION and socket_count >= MIN_SOCKET_COUNT:
                workers.start(socket_count)
                await stream.run(lambda: stream.call(ExpectSockets(socket_count)))
                await stream.run(workers.wait_until_ready)
            precopy.throttle.ratio, precopy.cache_size = throttle_ratio, int(plan.cache_mib * MIB)
            await self._copy_and_switch(source, tracker, stream, precopy, workers, max_ratio)

    async def _copy_and_switch(
        self,
        source: Source,
        tracker: WriteTracker,
        stream: Stream,
        precopy: Precopy,
        workers: SocketWorkers,
        max_ratio: float,
    ) -> None:
        guest = source.guest
        await precopy.converge(max_ratio)
        sync_start_time = time.monotonic()
        await stream.run(source.decision.persist_preparation)
        if time.monotonic() - sync_start_time > _MAX_SYNC_WITHOUT_ROUND_S:
            await precopy.converge(max_ratio)
        deadline = time.monotonic() + TRANSFERABLE_TIMEOUT_S
        fragments = FragmentWatch(guest)
        while retry_reason := await self._attempt_switch(
            source, tracker, stream, precopy, fragments, workers, max_ratio
        ):
            _log.info("delaying the switchover of %s: %s", guest.spec.guest_id, retry_reason)
            if time.monotonic() > deadline:
                detail = f"no switchover in {TRANSFERABLE_TIMEOUT_S:g} s: {retry_reason}"
                raise MigrationError(retry_reason.reason, detail)
            await precopy.converge(max_ratio)

    async def receive_guest(self, stream: Stream, guest: Guest) -> None:
        async with asyncio.timeout(_INCOMING_TIMEOUT_S):
            await parking.park_guest(guest)  # It has started, so that takes no time in the pause.
        if stream.version >= ECN_VERSION:
            await stream.run(lambda: tcp_ecn.add_requesting_route(guest.network_namespace))
        with contextlib.closing(self._create_workers(guest)) as workers:
            receive_state = functools.partial(_receive_state, stream, guest, workers)
            while (announcement := await stream.run(receive_state)) is not None:
                workers.start(announcement.count)
                await stream.run(
                    functools.partial(workers.create_spare_sockets, announcement.count)
                )
                await stream.run(workers.wait_until_ready)
            async with asyncio.timeout(_INCOMING_TIMEOUT_S):
                await parking.park_guest(guest)  # It has installed the sockets.

    def open_page_output(self, guest: Guest) -> None:
        return None

    def resume_guest(self, guest: Guest) -> None:
        parking.resume_guest(guest)

    def recover_source(self, source: Source) -> Awaitable[None]:
        return recover_switchover(self._table, source.guest, source.spool, source.rebuild_log)

    async def monitor_activity(self) -> None:
        await repeat_forever(self._monitor.run)  # One guest's error must not end the sampling.

    def close(self) -> None:
        self._monitor.close()

    def _create_workers(self, guest: Guest) -> SocketWorkers:
        return SocketWorkers(guest, self._table.context.message_codec)

    async def _choose_throttle(
        self, guest: Guest, link_mib_per_s: float, max_ratio: float
    ) -> float:
        """Return the throttle ratio with which pre-copy is expected to converge."""

        def estimate_demand() -> Activity:
            """Return the guest's activity as writes of whole pages."""
            activity = self._get_activity(guest)
            if self._table.context.membership.state.cap < FRAMES_VERSION:
                return activity
            return discount_deltas(guest.spec.memory_mib, activity, link_mib_per_s)

        def will_converge(ratio: float) -> bool:
            demand, resident_mib = estimate_demand(), get_resident_size(guest.memory) / MIB
            sizes = (resident_mib, demand.dirty_mib_per_s * (1 - ratio), demand.working_set_mib)
            rate = link_mib_per_s
            if demand.working_set_mib <= rate * MAX_RESERVED_ROUND_S:
                rate = max(rate, self._table.context.config.node.migration_mib_per_s)
            return not rate or predict_precopy(*sizes, rate).converges

        if not will_converge(0) or await self._may_have_become_busy(guest, link_mib_per_s):
            await self._monitor.update_guests([guest])
        for ratio in (0, max_ratio):
            if will_converge(ratio):
                return ratio
        demand = estimate_demand()
        raise MigrationError(
            "not_converging",
            f"the guest writes {demand.dirty_mib_per_s:.0f} MiB/s to a working set of "
            f"{demand.working_set_mib:.0f} MiB, and a copy at {link_mib_per_s:.0f} MiB/s converges "
            f"only below {compute_copy_rate(link_mib_per_s) * SHRINK_RATIO:.0f} MiB/s",
        )

    async def _may_have_become_busy(self, guest: Guest, link_mib_per_s: float) -> bool:
        """Return whether the last sample is old, and the writes since then exceed one pause.

        This takes one scan, where a new sample takes most of a second.
        """
        tracker = self._monitor.get_meter(guest).tracker
        if tracker.reset_time is None or time.monotonic() - tracker.reset_time < _MAX_SAMPLE_AGE_S:
            return False
        sample = await asyncio.to_thread(tracker.sample, reset=False)
        max_mib = compute_copy_rate(link_mib_per_s or math.inf) * MAX_FINAL_COPY_S
        return sample is not None and sample[1].data_size > max_mib * MIB

    def _get_activity(self, guest: Guest) -> Activity:
        """Until this hypervisor has measured `guest`, return its predecessor's report."""
        reported = Activity(guest.dirty_mib_per_s or 0, guest.working_set_mib or 0)
        return self._monitor.get_meter(guest).activity or reported

    def _plan_copy(self, guest: Guest, admitted_mib_per_s: float, version: int) -> CopyPlan:
        return plan_copy(
            guest.spec.memory_mib,
            get_resident_size(guest.memory) / MIB,
            self._get_activity(guest),
            admitted_mib_per_s,
            self._table.context.config.node.migration_mib_per_s,
            has_frames=version >= FRAMES_VERSION,
        )

    async def _attempt_switch(
        self,
        source: Source,
        tracker: WriteTracker,
        stream: Stream,
        precopy: Precopy,
        fragments: FragmentWatch,
        workers: SocketWorkers,
        max_throttle_ratio: float,
    ) -> sockets.NotTransferableError | None:
        """Return None once the guest has departed, or the reason to try again after a delay."""
        switchover = Switchover(
            self._table,
            source.guest,
            tracker,
            stream,
            precopy,
            source.spool,
            source.rebuild_log,
            fragments,
            workers,
        )
        retry_reason = None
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
            retry_reason = error.with_traceback(None)
        except BaseException as error:
            await finish_despite_cancellation(source.revoke_checkpoint(error))
            raise
        finally:
            await finish_despite_cancellation(switchover.close())
        if retry_reason is not None:
            await asyncio.sleep(max(_ATTEMPT_INTERVAL_S, _RUN_TO_PAUSE_RATIO * switchover.pause_s))
        return retry_reason


def _start_tracking(tracker: WriteTracker) -> None:
    try:
        tracker.get_written_size()
        tracker.watch_untracked_writes()
    except OSError as error:
        raise MigrationError("not_migratable", f"cannot track its writes: {error}") from None


async def _count_sockets(stream: Stream, guest: Guest) -> int:
    has_workers = stream.version >= FRAMES_VERSION
    max_count = get_max_socket_count() if has_workers else sockets.MAX_SOCKET_COUNT
    return await stream.run(lambda: sockets.check_socket_count(guest, max_count))


def _receive_state(stream: Stream, guest: Guest, workers: SocketWorkers) -> ExpectSockets | None:
    """Accept the last request. Return None once the checkpoint is installed."""
    request = receive_rounds(stream, guest.memory, lambda: guest.state)
    if isinstance(request, ExpectSockets):
        return request
    if not isinstance(request, Checkpoint):
        raise ValueError(f"expected Pages or Checkpoint, received {type(request).__name__}")
    batches = request.connection_batches
    later_sockets = workers.restore_connections(batches) if batches else None
    sockets.install_sockets(guest, request.sockets, later_sockets)
    return None
