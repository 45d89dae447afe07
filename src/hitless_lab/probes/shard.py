"""Probes a share of the guests: pings from one UDP socket, and a `GuestSession` for each."""

import asyncio
import collections
import contextlib
import errno
import random
import socket
import struct
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from hitless.rpc.tasks import wait_for_event
from hitless.rpc.tls import TlsConfig
from hitless_cloud.services.hypervisor.priority import start_real_time_executor
from hitless_lab.checker.history import UNANSWERED, Guest, History, save_history
from hitless_lab.checker.limits import MIN_PEER_AGE_S, PING_TIMEOUT_S
from hitless_lab.description import LabDescription
from hitless_lab.guest import protocol
from hitless_lab.probes.remote import RemoteMachine, RemoteShard, read_volume_prefix
from hitless_lab.probes.schedule import align_time, compute_next_due
from hitless_lab.probes.session import FINAL_CHECK_TIMEOUT_S, GuestSession
from hitless_lab.probes.sockets import create_socket, get_drop_count, receive_data
from hitless_lab.probes.worker import ObserverTasks, Worker

IDLE_TICK_S = 0.01
BOOT_PROBE_INTERVAL_S = 0.05
PINGS_PER_DENIED_PROBE = 10
MAX_CONCURRENT_STOPS = 50
# For each shard. At 50, the final checks sent 20,000 packets/s through each network node.
MAX_CONCURRENT_REMOTE_STOPS = 8
# One packet for every guest at once would overflow a link's queue, and lose pings with it.
_MARKER_BURST_SIZE, _MARKER_BURST_INTERVAL_S = 25, 0.01
# An echo's request ID is the ping's index in its guest's stream, or one of these.
_BOOT_ID, _DENIED_ID, _RAW_ID, _DELETED_ID = range(1 << 62, (1 << 62) + 4)
_REQUEST = struct.Struct("<4Q")  # Operation, request ID, session index, counter floor.
_REPLY = struct.Struct("<8x5Q")  # Request ID, nonce, counter, session index, counter floor.
_MAX_EARLINESS_S = 0.0006  # uvloop rounds timers to milliseconds.
_ECHO = int(protocol.Operation.ECHO)


class ProbeSetting(NamedTuple):
    """Fast probes for one guest."""

    interval_s: float
    from_peer: bool = False  # Another guest probes it too.
    disk_reads: bool = False
    has_local_peer: bool = False  # From the same host, whose packets also pass a network node.
    is_coarse: bool = False  # Only pings: the guest does not sample its clock.


class PingCounters(NamedTuple):
    sent_count: int
    lost_count: int
    max_fast_round_trip_s: float


class ProbeShard:
    def __init__(self, description: LabDescription, name: str, tls: TlsConfig) -> None:
        self._directory, self._name = description.directory, name
        self._machine = description.machine
        self._probes = description.scenario.probes
        self._description = description
        machines = {node.machine for node in description.get_nodes("storage")} - {self._machine}
        clients = description.get_nodes("client")
        self._storage_machines = [RemoteMachine(clients[machine], tls) for machine in machines]
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._socket = create_socket(socket.SOCK_DGRAM)
        self._sessions: list[GuestSession] = []
        self._sessions_by_id: dict[str, GuestSession] = {}
        self._booting: set[GuestSession] = set()
        self._settings: dict[GuestSession, ProbeSetting] = {}
        self._fast_due: dict[GuestSession, float] = {}
        self._probers: dict[GuestSession, GuestSession] = {}  # By the guest that they probe.
        self._last_probers: dict[GuestSession, GuestSession] = {}
        self._idle_probers: collections.deque[GuestSession] = collections.deque()
        self._stops: dict[GuestSession, asyncio.Task[None]] = {}
        self._setting_changed = asyncio.Event()
        self._sent_count = self._received_count = 0
        self._sent_counts: collections.deque[tuple[float, int]] = collections.deque()
        self._settled_count = 0
        self._max_fast_round_trip_s = 0.0
        # A thread with the normal priority could be preempted with the GIL, and stop the probes.
        asyncio.get_running_loop().set_default_executor(start_real_time_executor())
        self._tasks.spawn(self._poll_replies())
        self._tasks.spawn(self._send_fast_pings())

    async def add_guests(self, guests: Sequence[Guest], phase_s: float) -> None:
        """The periodic probes of one host's guests share `phase_s`.

        They then find the host's rules and routes in the CPU's cache. The phase must be random, so
        that it does not bias the measured pauses.
        """
        first_index = len(self._sessions)
        for index, guest in enumerate(guests, first_index):
            session = GuestSession(guest, index, self._probes, phase_s, self._tasks)
            session.evidence.machine = self._machine
            self._sessions.append(session)
            self._sessions_by_id[guest.guest_id] = session
            self._booting.add(session)
            self._idle_probers.append(session)
        self._tasks.spawn(self._send_slow_pings(self._sessions[first_index:], phase_s))

    async def wait_until_connected(self, timeout_s: float) -> list[str]:
        """Return the IDs of the guests that are still unresponsive after `timeout_s`."""
        sessions = [x for x in self._sessions if not (x.stopping or x.connected.is_set())]
        deadline = time.monotonic() + timeout_s
        for session in sessions:
            await wait_for_event(session.connected, deadline - time.monotonic())
        return [session.guest.guest_id for session in sessions if not session.connected.is_set()]

    async def replace_settings(self, settings_by_id: Mapping[str, ProbeSetting]) -> None:
        """Replace the set of guests that get fast probes."""
        settings = {
            self._sessions_by_id[guest_id]: setting for guest_id, setting in settings_by_id.items()
        }
        for session in [session for session in self._settings if session not in settings]:
            self._apply_setting(session, None)
        for session, setting in settings.items():
            if not session.stopping and setting != self._settings.get(session):
                self._apply_setting(session, setting)
        self._assign_probers()
        self._setting_changed.set()

    async def check_memory(self, guest_id: str) -> None:
        self._sessions_by_id[guest_id].request_memory_check()

    async def set_dirty_rate(self, guest_id: str, mib_per_s: float) -> None:
        await self._sessions_by_id[guest_id].set_dirty_rate(mib_per_s)

    async def retire_guest(self, guest_id: str) -> None:
        """Collect the guest's final evidence and stop probing it, so that it can be deleted."""
        await self._stop_once(self._sessions_by_id[guest_id])

    async def get_counters(self) -> PingCounters:
        """Live estimates; the checker counts again from the history."""
        lost_count = max(self._settled_count - self._received_count, 0)
        return PingCounters(self._sent_count, lost_count, self._max_fast_round_trip_s)

    async def finish(self) -> None:
        await self.replace_settings({})
        retired = list(self._stops)
        remaining = [session for session in self._sessions if session not in self._stops]
        await self._probe_final_rules(remaining, retired)
        slots = asyncio.Semaphore(
            MAX_CONCURRENT_REMOTE_STOPS if self._description.machines else MAX_CONCURRENT_STOPS
        )

        async def stop_session(session: GuestSession) -> None:
            async with slots:  # An unresponsive guest gives up its slot after a second.
                await asyncio.wait([self._stop_once(session)], timeout=1)

        await asyncio.gather(*map(stop_session, remaining))
        await asyncio.gather(*self._stops.values())
        await self._tasks.cancel()
        if drop_count := get_drop_count(self._socket):
            self._history.observer_errors.append(f"the ping socket dropped {drop_count} replies")
        self._history.evidence = [session.build_evidence() for session in self._sessions]
        save_history(self._history, self._directory, self._name)

    def _apply_setting(self, session: GuestSession, setting: ProbeSetting | None) -> None:
        if setting is None:
            self._settings.pop(session, None)
            self._fast_due.pop(session, None)
        else:
            previous, self._settings[session] = self._settings.get(session), setting
            if previous is None or previous.interval_s != setting.interval_s:
                now = time.monotonic()
                self._fast_due[session] = align_time(now, setting.interval_s, session.phase_s)
            if previous is None and not setting.is_coarse and session not in self._booting:
                self._send_ping(session)  # A migration can begin before the first one is due.
        session.set_fast_probes(
            sampling=bool(setting and not setting.is_coarse),
            reading_fast=bool(setting and setting.disk_reads),
        )
        if not (setting and setting.from_peer):
            self._release_prober(session)

    def _assign_probers(self) -> None:
        """Is repeated, as a released prober needs a request to settle, and a new guest some age."""
        for target, setting in self._settings.items():
            if setting.from_peer and target not in self._probers and self._is_established(target):
                self._assign_prober(target)

    def _is_established(self, session: GuestSession) -> bool:
        first_reply_at = session.evidence.first_reply_at
        return first_reply_at is not None and (
            session.guest.initial or time.time() - first_reply_at > MIN_PEER_AGE_S
        )

    def _assign_prober(self, target: GuestSession) -> None:
        """The first pass over the idle probers takes only those of the preferred host."""
        count, is_local = len(self._idle_probers), self._settings[target].has_local_peer
        for index in range(2 * count):
            if not self._idle_probers:
                return
            prober = self._idle_probers.popleft()
            if prober.stopping:
                continue
            if (
                prober is not target
                and (index >= count or is_local == (prober.phase_s == target.phase_s))
                and prober.peer_settled.is_set()
                and self._is_established(prober)
            ):
                self._set_prober(target, prober)
                return
            self._idle_probers.append(prober)
        idle_probers = [item for item in self._idle_probers if self._is_established(item)]
        if self._probers and idle_probers == [target] and target.peer_settled.is_set():
            # Only `target` itself is idle, so it takes over from a prober that can then probe it.
            self._release_prober(other := next(iter(self._probers)))
            self._idle_probers.remove(target)
            self._set_prober(other, target)

    def _set_prober(self, target: GuestSession, prober: GuestSession) -> None:
        self._probers[target] = self._last_probers[target] = prober
        prober.set_peer(target.guest)

    def _release_prober(self, target: GuestSession) -> None:
        if (prober := self._probers.pop(target, None)) is not None:
            prober.set_peer(None)
            self._idle_probers.append(prober)

    def _stop_once(self, session: GuestSession) -> asyncio.Task[None]:
        if session not in self._stops:
            self._stops[session] = self._tasks.spawn(self._stop_session(session))
        return self._stops[session]

    async def _stop_session(self, session: GuestSession) -> None:
        session.evidence.stopped_at = time.time()
        session.stopping = True
        self._booting.discard(session)
        self._apply_setting(session, None)
        for target in [target for target, prober in self._probers.items() if prober is session]:
            self._release_prober(target)
        self._assign_probers()
        await session.stop(self._read_volume)
        if prober := self._last_probers.pop(session, None):
            # It answers its probes until the prober has stopped, which takes one request.
            await prober.wait_until_released(session.guest, FINAL_CHECK_TIMEOUT_S)
        times, round_trips = session.ping_times, session.ping_round_trips
        if times:
            await self._wait_until(
                lambda: UNANSWERED not in round_trips[-1000:],
                times[-1] + PING_TIMEOUT_S - time.time(),
            )

    async def _read_volume(self, volume_id: str) -> bytes:
        content = await asyncio.to_thread(read_volume_prefix, self._description, volume_id)
        for machine in self._storage_machines:
            if content is None:
                content = await machine.read_volume(volume_id)
        if content is None:
            raise FileNotFoundError(errno.ENOENT, f"no storage node has the volume {volume_id}")
        return content

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while not condition() and time.monotonic() < deadline:
            await asyncio.sleep(IDLE_TICK_S)
        self._receive_replies()

    async def _probe_final_rules(
        self, remaining: Sequence[GuestSession], retired: Sequence[GuestSession]
    ) -> None:
        remaining = [session for session in remaining if session not in self._booting]
        for session in remaining:
            session.evidence.raw_port_open = False
        for _ in range(2):
            for count, session in enumerate(remaining, start=1):
                self._send_marker(session, _RAW_ID, protocol.RAW_ECHO_PORT)
                if count % _MARKER_BURST_SIZE == 0:
                    await asyncio.sleep(_MARKER_BURST_INTERVAL_S)
            for session in retired:
                self._send_marker(session, _DELETED_ID, protocol.SERVICE_PORT)
            await asyncio.sleep(0.15)

    def _send_marker(self, session: GuestSession, request_id: int, port: int) -> None:
        request = _REQUEST.pack(_ECHO, request_id, session.index, 0)
        with contextlib.suppress(OSError):
            self._socket.sendto(request, (session.guest.floating_address, port))

    def _send_ping(self, session: GuestSession) -> None:
        sequence = len(session.ping_times)
        request = _REQUEST.pack(_ECHO, sequence, session.index, session.counter)
        session.ping_round_trips.append(UNANSWERED)
        session.ping_times.append(time.time())
        self._sent_count += 1
        try:  # noqa: SIM105 (a context manager is too slow for this path)
            self._socket.sendto(request, session.ping_address)
        except OSError:
            pass  # Without a route the ping is lost, like any other.
        if (sequence + session.index) % PINGS_PER_DENIED_PROBE == 0:
            session.evidence.denied_probe_count += 1
            self._send_marker(session, _DENIED_ID, protocol.DENIED_PORT)

    async def _send_slow_pings(self, sessions: Sequence[GuestSession], phase_s: float) -> None:
        interval_s = self._probes.ping_interval_s
        due = align_time(time.monotonic(), interval_s, phase_s)
        while sessions := [session for session in sessions if not session.stopping]:
            await asyncio.sleep(due - time.monotonic())
            for session in sessions:
                if not session.stopping and session not in self._booting:
                    self._send_ping(session)
            due = compute_next_due(due, interval_s)

    async def _poll_replies(self) -> None:
        """Also probes the guests that have not answered yet."""
        while True:
            await asyncio.sleep(BOOT_PROBE_INTERVAL_S)
            now = time.monotonic()
            for session in random.sample(list(self._booting), min(len(self._booting), 100)):
                self._send_marker(session, _BOOT_ID, protocol.SERVICE_PORT)
            self._receive_replies()
            self._assign_probers()
            self._sent_counts.append((now, self._sent_count))
            while self._sent_counts[0][0] < now - PING_TIMEOUT_S:
                self._settled_count = self._sent_counts.popleft()[1]

    async def _send_fast_pings(self) -> None:
        while True:
            now = time.monotonic()
            for session, due in self._fast_due.items():
                if due <= now + _MAX_EARLINESS_S:
                    if session not in self._booting:
                        self._send_ping(session)
                    interval_s = self._settings[session].interval_s
                    self._fast_due[session] = align_time(max(now, due) + 1e-6, interval_s, due)
            self._receive_replies()
            self._setting_changed.clear()
            delay_s = min(self._fast_due.values(), default=now + 60) - time.monotonic()
            # Never 0: that would keep a real-time process on its CPU until the probes are due.
            await wait_for_event(self._setting_changed, max(delay_s, 0.001))

    def _receive_replies(self) -> None:
        """Polled, as the kernel's timestamps make the time of reading irrelevant."""
        while True:
            try:
                data, received = receive_data(self._socket, 256)
            except BlockingIOError:
                return
            if len(data) == _REQUEST.size:  # The raw echo port returns the request.
                self._sessions[_REQUEST.unpack(data)[2]].evidence.raw_port_open = True
                continue
            request_id, nonce, counter, index, floor = _REPLY.unpack(data)
            session = self._sessions[index]
            if request_id >= _BOOT_ID:
                self._handle_marker(session, request_id, nonce, received)
                continue
            session.record_identity(nonce, counter, floor, received)
            if session.ping_round_trips[request_id] == UNANSWERED:
                round_trip_s = max(received - session.ping_times[request_id], 0)
                session.ping_round_trips[request_id] = round_trip_s
                self._received_count += round_trip_s <= PING_TIMEOUT_S
                if round_trip_s > self._max_fast_round_trip_s and session in self._settings:
                    self._max_fast_round_trip_s = round_trip_s

    def _handle_marker(
        self, session: GuestSession, request_id: int, nonce: int, received: float
    ) -> None:
        evidence = session.evidence
        if request_id == _DENIED_ID:
            evidence.denied_replies = [*evidence.denied_replies[:9], received]
        elif request_id == _DELETED_ID:  # Another guest may have the address by now.
            evidence.answered_after_delete |= nonce in evidence.nonces
        elif session in self._booting:
            self._booting.remove(session)
            evidence.first_reply_at = received
            evidence.nonces[nonce] = received
            session.start()


Shard = Worker[ProbeShard] | RemoteShard
