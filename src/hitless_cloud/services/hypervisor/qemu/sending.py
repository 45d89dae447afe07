"""Drives QEMU's own migration, for a local or a remote destination, without losing a packet.

QEMU stops the guest at a moment of its own choice, and then still reads frames that the guest
never receives. So the inbound frames are logged, and the index of the guest's receive queue tells
how many of them it got. The rest are delivered again at the destination.

If the guest continues at the source, the rest must still be there, but QEMU purges its network
queues at the stop. So the frames pass a `filter-buffer`, which is not purged and whose timer runs
only while the guest does. Frames that have passed it and found the receive queue full are still
purged. A counter after the buffer tells which those are, and they are sent again.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator, Iterable
from typing import Any

from hitless.rpc.tasks import wait_for_event
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.qemu.ethernet import PADDING_FRAME, FrameLog
from hitless_cloud.services.hypervisor.qemu.frame_counter import FrameCounter
from hitless_cloud.services.hypervisor.qemu.machines import (
    ENDED_STATUSES,
    FRAME_BUFFER_ID,
    NETWORK_DEVICE_PATH,
    MachineTable,
    VirtualMachine,
)
from hitless_cloud.services.hypervisor.qemu.monitor import CLOSED_EVENT, Monitor
from hitless_cloud.services.hypervisor.qemu.multifd import Multifd
from hitless_cloud.services.hypervisor.qemu.priority import boost_process
from hitless_cloud.services.hypervisor.qemu.retained_channels import retain_socket
from hitless_cloud.services.hypervisor.qemu.throttle import CpuThrottle, query_cpu_threads

Channel = socket.socket | Multifd

_DRAIN_TIMEOUT_S = 0.01
_DISK_IDLE_TIMEOUT_S = 0.5
_STEP_TIMEOUT_S = 5.0
_RECEIVING_TIMEOUT_S = 8.0
_RECEIVING_INTERVAL_S = 0.2
_STALL_QUERY_INTERVAL_S = 0.01
_QUEUE_INDEX_MODULUS = 1 << 16
_UNLIMITED_BYTES_PER_S = 1 << 40  # QEMU's own limiter sends in bursts; the stream sets the pace.
_DOWNTIME_MS_BY_PASS = {1: 10, 8: 50, 16: 150}  # The longest final copy that QEMU may choose.
_FIRST_THROTTLED_PASS = 3
_MAX_PASS_COUNT = 30
_LAST_PASSES_TIMEOUT_S = 0.5  # QEMU applies a new limit every 100 ms, which can be many passes.
_REPEAT_BATCH_LENGTH = 256  # Far below the length of the link's queue.
_FRAME_BUFFER = {
    "qom-type": "filter-buffer",
    "id": FRAME_BUFFER_ID,
    "netdev": "link",
    "queue": "tx",  # Towards the guest.
    "position": "head",  # Before the counter.
    "interval": 500,  # In microseconds.
}


class Outcome:
    """The end of one side of a migration."""

    def __init__(self) -> None:
        self._status = ""
        self._ended = asyncio.Event()

    def handle_event(self, name: str, data: dict[str, Any]) -> None:
        status = "exited" if name == CLOSED_EVENT else data.get("status", "")
        if status in (*ENDED_STATUSES, "exited") and not self._status:
            self._status = status
            self._ended.set()

    async def wait_until_completed(self) -> None:
        await self._ended.wait()
        self.check_failure()

    def check_failure(self) -> None:
        if self._status not in ("", "completed"):
            raise ConnectionError(f"QEMU's migration ended with status={self._status}")


async def _prepare_channel(monitor: Monitor, channel: Channel, *, local: bool) -> str:
    """Return the URI of `channel`."""
    states = {"events": True, "x-ignore-shared": local, "multifd": isinstance(channel, Multifd)}
    states["auto-converge"] = False  # An earlier hypervisor may have enabled it.
    capabilities = [{"capability": name, "state": state} for name, state in states.items()]
    await monitor.execute("migrate-set-capabilities", {"capabilities": capabilities})
    if isinstance(channel, Multifd):
        await monitor.execute("migrate-set-parameters", {"multifd-channels": channel.channel_count})
        detection = "multifd" if channel.has_zero_ranges else "legacy"
        monitor.post("migrate-set-parameters", {"zero-page-detection": detection})  # From 9.0 on.
        if channel.listener is not None:
            await retain_socket(monitor, channel.listener)
        return channel.uri
    with channel:
        await monitor.execute("getfd", {"fdname": "migration"}, [channel.fileno()])
    return "fd:migration"


@contextlib.asynccontextmanager
async def receive_state(
    monitor: Monitor, channel: Channel, *, local: bool
) -> AsyncIterator[Outcome]:
    """Make a waiting QEMU load from `channel`, which this closes. The guest stays stopped."""
    uri = await _prepare_channel(monitor, channel, local=local)
    outcome = Outcome()
    with monitor.subscribe(outcome.handle_event):
        await monitor.execute("migrate-incoming", {"uri": uri})
        yield outcome


async def find_idle_queue_index(machine: VirtualMachine) -> int | None:
    """Wait for a guest that is booting. Return its receive queue's index if that never moves."""
    deadline, delay_s = time.monotonic() + _RECEIVING_TIMEOUT_S, _DRAIN_TIMEOUT_S
    index = (await _query_receive_queue(machine))["last-avail-idx"]
    while time.monotonic() < deadline:
        machine.inbound.send_frame(PADDING_FRAME)
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, _RECEIVING_INTERVAL_S)
        if (await _query_receive_queue(machine))["last-avail-idx"] != index:
            return None
        if not (await machine.monitor.execute("query-status"))["running"]:  # `Sender` wakes it.
            return None
    return int(index)


async def _query_receive_queue(machine: VirtualMachine) -> Any:
    arguments = {"path": NETWORK_DEVICE_PATH, "queue": 0}
    return await machine.monitor.execute("x-query-virtio-queue-status", arguments)


class Sender:
    """One attempt. It ends with `cancel`, or with the guest in another QEMU process."""

    def __init__(
        self, table: MachineTable, machine: VirtualMachine, pause_timeout_s: float
    ) -> None:
        self.pause_start_time = 0.0
        self.longest_stall_s = 0.0  # Of a remote migration, with or without a STOP event.
        self.max_throttle_ratio = 0.0
        self.idle_queue_index: int | None = None  # From `find_idle_queue_index`.
        self._table = table
        self._machine = machine
        self._pause_timeout_s = pause_timeout_s
        self._outcome = Outcome()
        self._first_index = 0
        self._counter: FrameCounter
        self._first_count = 0  # The counter's, at the start of the log.
        self._passed_count = 0  # The logged frames that had left the buffer at the stop.
        self._has_suspended = self._has_waited_for_disk = False
        self._timeout = asyncio.timeout(None)
        self._throttle: CpuThrottle | None = None

    @contextlib.asynccontextmanager
    async def send_state(self, channel: Channel, *, local: bool) -> AsyncIterator[None]:
        """Make QEMU save to `channel`, which this closes. The block ends at the pause's timeout."""
        with contextlib.closing(FrameCounter()) as self._counter:
            try:
                async with self._save_state(channel, local=local):
                    yield
            finally:
                self._stop_throttle()

    @contextlib.asynccontextmanager
    async def _save_state(self, channel: Channel, *, local: bool) -> AsyncIterator[None]:
        monitor = self._machine.monitor
        if self._machine.continuation is not None:  # It would cancel this migration.
            done, _ = await asyncio.wait([self._machine.continuation], timeout=_STEP_TIMEOUT_S)
            if not done:
                raise TimeoutError(f"QEMU did not resume the guest in {_STEP_TIMEOUT_S:g} s")
        uri = await _prepare_channel(monitor, channel, local=local)
        limits = {
            "max-bandwidth": _UNLIMITED_BYTES_PER_S,
            "downtime-limit": _DOWNTIME_MS_BY_PASS[1],
        }
        if self.max_throttle_ratio:
            thread_ids = await query_cpu_threads(monitor, self._machine.pid)
            self._throttle = CpuThrottle(self._machine.pid, thread_ids, self.max_throttle_ratio)
        await monitor.execute("migrate-set-parameters", limits)
        await self._wake_guest()
        await self._counter.attach(monitor)
        await self._start_logging()
        await monitor.execute("object-add", _FRAME_BUFFER)
        if local:
            # QEMU stops the guest within milliseconds, and then waits for its disk requests.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_DISK_IDLE_TIMEOUT_S):
                    await self._machine.volume.wait_until_idle()
        # The migration's set-up blocks the guest's I/O.
        boost_process(self._machine.pid, self._machine.pidfd)
        try:
            async with self._timeout:
                if local:  # The conductor aborts a remote copy that makes no progress.
                    self._timeout.reschedule(asyncio.get_running_loop().time() + _STEP_TIMEOUT_S)
                with monitor.subscribe(self._handle_event):
                    self._has_suspended |= await self._is_suspended()
                    self._check_awake()
                    async with contextlib.nullcontext() if local else self._watch_stalls():
                        await monitor.execute("migrate", {"uri": uri})
                        yield
                    self._check_awake()
        except TimeoutError:
            if not self._timeout.expired():
                raise
            if self.pause_start_time:
                raise TimeoutError(f"the pause took over {self._pause_timeout_s} s") from None
            if self._has_waited_for_disk:
                detail = f"QEMU stopped the guest for over {self._pause_timeout_s} s"
                raise TimeoutError(f"{detail}, and waits for its volume") from None
            if local:
                raise TimeoutError(f"QEMU did not save in {_STEP_TIMEOUT_S:g} s") from None
            detail = f"the guest's RAM did not converge in {_MAX_PASS_COUNT} passes"
            raise MigrationError("not_converging", detail) from None

    async def collect_unreceived_packets(self) -> list[bytes]:
        """Wait until the state is saved, and return the packets that the guest did not get."""
        await self._outcome.wait_until_completed()
        self._machine.outbound.drain()
        self._machine.outbound.hold()
        index = await self._query_queue_index()
        return self._select_unreceived_packets(self._machine.inbound.log, index)

    def check_failure(self) -> None:
        """Raise if QEMU has given up, which it may do before it has connected every channel."""
        self._outcome.check_failure()

    def cancel(self, multifd_channels: Iterable[socket.socket] = ()) -> None:
        if self.pause_start_time:  # Its query precedes the commands that continue the guest.
            self._table.tasks.spawn_isolated(self._repeat_purged_packets(self._machine.inbound.log))
        self._machine.inbound.set_logging(False)
        self._table.continue_machine(self._machine, multifd_channels)
        self._machine.release_packets()

    def _stop_throttle(self) -> None:
        if self._throttle is not None:
            self._throttle.stop()

    @contextlib.asynccontextmanager
    async def _watch_stalls(self) -> AsyncIterator[None]:
        """Time the monitor's answers, which wait for the same lock as the guest's devices.

        QEMU holds it without a STOP event while it reads the dirty log or drains the disk.
        """
        task = asyncio.create_task(self._repeat_queries())
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _repeat_queries(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            start_time = loop.time()
            timer = loop.call_later(self._pause_timeout_s, self._check_disk_wait)
            try:
                with contextlib.suppress(OSError):  # If QEMU has exited, the migration fails too.
                    await self._machine.monitor.execute("query-status")
            finally:
                timer.cancel()
                self.longest_stall_s = max(self.longest_stall_s, loop.time() - start_time)
            await asyncio.sleep(_STALL_QUERY_INTERVAL_S)

    def _check_disk_wait(self) -> None:
        if self._machine.volume.client.pending_bytes and not self._timeout.expired():
            self._has_waited_for_disk = True
            self._timeout.reschedule(asyncio.get_running_loop().time())

    def _select_unreceived_packets(
        self, log: FrameLog, queue_index: int, skipped_count: int = 0
    ) -> list[bytes]:
        count = (log.frame_count - (queue_index - self._first_index)) % _QUEUE_INDEX_MODULUS
        if count >= _QUEUE_INDEX_MODULUS // 2:  # Negative: it got frames from before the log too.
            return []
        return log.get_last_packets(count, skipped_count)

    async def _repeat_purged_packets(self, log: FrameLog) -> None:
        machine, deadline = self._machine, time.monotonic() + _STEP_TIMEOUT_S
        with contextlib.suppress(OSError):  # QEMU has exited.
            status = await self._query_queue_status()
            if status["last-avail-idx"] != status["shadow-avail-idx"]:  # The queue had room.
                return
            kept_count = max(log.frame_count - self._passed_count, 0)
            packets = self._select_unreceived_packets(log, status["last-avail-idx"], kept_count)
            for start in range(0, len(packets), _REPEAT_BATCH_LENGTH):
                while machine.has_unread_frames() and time.monotonic() < deadline:
                    await asyncio.sleep(0.001)
                await self._table.poller.wait_until_running()
                if machine.state != "running" or machine.deleting:
                    return
                for packet in packets[start : start + _REPEAT_BATCH_LENGTH]:
                    machine.inbound.inject(packet)

    async def _is_suspended(self) -> bool:
        return bool((await self._machine.monitor.execute("query-status"))["status"] == "suspended")

    async def _wake_guest(self) -> None:
        """QEMU 7.2 saves a guest that is suspended to RAM as running, so it would never wake."""
        monitor, woken = self._machine.monitor, asyncio.Event()
        with monitor.subscribe(lambda name, _: woken.set() if name == "WAKEUP" else None):
            if not await self._is_suspended():
                return
            with contextlib.suppress(OSError):  # It has woken by itself meanwhile.
                await monitor.execute("system_wakeup")
            if not await wait_for_event(woken, _STEP_TIMEOUT_S):
                raise TimeoutError(f"QEMU did not wake the guest in {_STEP_TIMEOUT_S:g} s")

    def _check_awake(self) -> None:
        if self._has_suspended:
            raise MigrationError("failed", "the guest suspended to RAM while its state was saved")

    async def _start_logging(self) -> None:
        """Wait for a guest that is booting. One that never receives has no packets to lose."""
        deadline = time.monotonic() + _RECEIVING_TIMEOUT_S
        while not await self._align_log() and time.monotonic() < deadline:
            if self._first_index == self.idle_queue_index:
                return
            await asyncio.sleep(_RECEIVING_INTERVAL_S)

    async def _align_log(self) -> bool:
        """Start the log at the queue's index. Return whether the guest has every earlier frame."""
        machine = self._machine
        earlier_index = await self._query_queue_index()
        machine.inbound.hold()
        machine.outbound.hold()  # An ARP request would cause an inbound frame.
        machine.inbound.send_frame(PADDING_FRAME)  # Moves the index even if the link is idle.
        deadline = time.monotonic() + _DRAIN_TIMEOUT_S
        while machine.has_unread_frames() and time.monotonic() < deadline:
            await asyncio.sleep(0.001)
        is_drained = not machine.has_unread_frames()
        self._first_index = await self._query_queue_index()
        self._first_count = self._counter.read_count()
        machine.inbound.set_logging(True)
        machine.inbound.divert(machine.inbound.inject)  # The kernel's forwarding is not logged.
        machine.outbound.release()
        return is_drained and self._first_index != earlier_index

    async def _query_queue_index(self) -> int:
        return int((await self._query_queue_status())["last-avail-idx"])

    async def _query_queue_status(self) -> Any:
        return await _query_receive_queue(self._machine)

    def _handle_event(self, name: str, data: dict[str, Any]) -> None:
        self._outcome.handle_event(name, data)
        self._has_suspended |= name == "SUSPEND"
        if self._timeout.expired():
            return
        now = asyncio.get_running_loop().time()
        if name == "STOP":
            self.pause_start_time = time.monotonic()
            self._passed_count = self._counter.read_count() - self._first_count
            self._machine.inbound.hold()
            self._stop_throttle()
            self._timeout.reschedule(now + self._pause_timeout_s)
        elif name == "MIGRATION_PASS" and not self.pause_start_time:
            if data["pass"] == _FIRST_THROTTLED_PASS and self._throttle is not None:
                self._throttle.start()
            if downtime_ms := _DOWNTIME_MS_BY_PASS.get(data["pass"]):
                self._machine.monitor.post(
                    "migrate-set-parameters", {"downtime-limit": downtime_ms}
                )
            elif data["pass"] == _MAX_PASS_COUNT + 1:
                self._timeout.reschedule(now + _LAST_PASSES_TIMEOUT_S)
