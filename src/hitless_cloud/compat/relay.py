"""Shares one connection to a conductor among the members of a host.

One member, the compute agent, relays the others' frames from a Unix socket, and sends their
heartbeats with its own. It never invents one: a member that stops sending falls silent at the
conductor too. A member whose relay is absent or stalls connects to a conductor itself, and returns
once the relay answers again, so no member's reachability depends on another's.
"""

import asyncio
import contextlib
import dataclasses
import os
import random
import socket
import time
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from hitless.rpc.peer import Frame, Listener, Peer, RemoteError, connect_unix, serve
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.connection import (
    CALL_TIMEOUT_S,
    MEMBERSHIP_TIMEOUT_S,
    ConductorConnection,
)
from hitless_cloud.compat.membership import (
    MEMBER_TIMEOUT_S,
    Heartbeat,
    HeartbeatReply,
    HostHeartbeat,
    MemberStatus,
    NodeDescription,
    RegistrationRefusedError,
    VersionState,
)

# A relay's successor accepts after its registration, and one that follows a crash after its start.
CONNECT_TIMEOUT_S = 1.0
RETURN_INTERVAL_RANGE_S = (1.0, 3.0)
# Shorter than a member's timeout, which then tells a stalled relay from a slow conductor.
MAX_REPLY_DELAY_S = 1.5
# The relay forwards only complete replies, so a member sees no progress of a slow one. The relay
# times the conductor's answer itself, and a member's heartbeats detect a stalled relay.
RELAYED_CALL_TIMEOUT_S = 3600.0
# For the members' next heartbeats, which follow each reply within a millisecond on an idle host.
_COLLECTION_TIMEOUT_S = 0.1
_heartbeat_decoder = msgspec.msgpack.Decoder(Heartbeat)
SendHeartbeats = Callable[[Sequence[Heartbeat]], Awaitable[Sequence[HeartbeatReply]]]


def get_relay_path(node: NodeDescription, codec: Codec, runtime_directory: str) -> str | None:
    """Return the relay's socket, or None if the node or the release has no relay."""
    if node.role == "host" and codec.has_type(HostHeartbeat, codec.newest_version):
        return os.path.join(runtime_directory, "relay.sock")
    return None


@dataclasses.dataclass
class _RelayedMember:
    incarnation: str
    unsent: Heartbeat | None = None
    heard_at: float = 0
    unanswered: tuple[Frame, asyncio.TimerHandle] | None = None  # Its last heartbeat.
    status: MemberStatus = "registered"
    calls: dict[int, asyncio.Task[None]] = dataclasses.field(default_factory=dict)

    def abandon_call(self, call_id: int) -> None:
        """The conductor would otherwise answer a watch in its version, after the cap is lowered."""
        if call := self.calls.get(call_id):
            call.cancel()


class Relay:
    def __init__(self, connection: ConductorConnection, state: VersionState | None) -> None:
        self._connection = connection
        self._listener: Listener | None = None
        self._members: dict[Peer, _RelayedMember] = {}
        self._state = state  # Of the last reply, unless a failure has followed.
        # The members that have just been answered, and so are about to send a heartbeat.
        self._expected: set[Peer] = set()
        self._collected = asyncio.Event()
        self._tasks = TaskSet()

    async def serve(self, listening_socket: socket.socket) -> None:
        self._listener = await serve(
            listening_socket, self._handle_frame, None, self._accept_request
        )

    def close(self) -> None:
        self._tasks.request_cancellation()
        if self._listener is not None:
            self._listener.close()

    async def exchange_heartbeats(self, own: Heartbeat, send: SendHeartbeats) -> HeartbeatReply:
        """Call `send` with `own` and the heartbeats that have arrived. Return its reply."""
        if self._expected:
            self._collected.clear()
            await wait_for_event(self._collected, _COLLECTION_TIMEOUT_S)
            self._expected.clear()
        heard = self._take_unsent()
        try:
            own_reply, *replies = await send([own, *(heartbeat for _, heartbeat in heard)])
        except OSError:
            self._state = None
            for member, heartbeat in heard:
                member.unsent = member.unsent or heartbeat
            raise
        for (member, _), reply in zip(heard, replies, strict=True):
            member.status = reply.status
        self._state = own_reply.state
        for peer, member in self._members.items():
            if member.unanswered:
                self._answer_heartbeat(peer, member)
                self._expected.add(peer)
        return own_reply

    def take_heartbeats(self) -> list[Heartbeat]:
        """Return those that have arrived during an exchange. The caller sends them."""
        return [heartbeat for _, heartbeat in self._take_unsent()]

    def _take_unsent(self) -> list[tuple[_RelayedMember, Heartbeat]]:
        """One that an outage has kept for a member's timeout would revive a member that hangs."""
        for peer in [peer for peer in self._members if peer.closed.is_set()]:
            for call in self._members.pop(peer).calls.values():
                call.cancel()
        heard, oldest_time = [], time.monotonic() - MEMBER_TIMEOUT_S
        for member in self._members.values():
            if member.unsent and member.heard_at > oldest_time:
                heard.append((member, member.unsent))
            member.unsent = None
        return heard

    def _accept_request(self, peer: Peer, frame: Frame) -> bool:
        """An inline handler: a heartbeat needs no task, and a call can be abandoned at once."""
        if (member := self._members.get(peer)) is None:
            return False
        if frame.method == "heartbeat":
            self._accept_heartbeat(peer, member, frame)
            return True
        if frame.version == 0:
            return False
        call = member.calls[frame.call_id] = self._tasks.spawn_isolated(
            self._forward_request(peer, member, frame)
        )
        call.add_done_callback(lambda _: member.calls.pop(frame.call_id, None))
        return True

    async def _forward_request(self, peer: Peer, member: _RelayedMember, frame: Frame) -> None:
        result: bytes | RemoteError
        try:
            upstream = await self._connection.get_peer()
            self._connection.select_sender(upstream, member.incarnation)
            result = await upstream.call(
                frame.method, frame.body, version=frame.version, timeout_s=CALL_TIMEOUT_S
            )
        except RemoteError as error:
            result = error
        except (OSError, RegistrationRefusedError) as error:
            result = RemoteError("unavailable", str(error))
        peer.send_reply(frame, result)

    async def _handle_frame(self, peer: Peer, frame: Frame) -> bytes:
        if frame.method == "identify":
            self._members[peer] = _RelayedMember(msgspec.msgpack.decode(frame.body, type=str))
            peer.on_abandon = self._members[peer].abandon_call
            return b""
        if peer not in self._members:
            raise RemoteError("unregistered", f"{frame.method} came before identify")
        try:
            return await self._connection.call_registry(frame.method, frame.body)
        except RegistrationRefusedError as error:
            raise RemoteError("refused", str(error)) from None

    def _accept_heartbeat(self, peer: Peer, member: _RelayedMember, frame: Frame) -> None:
        try:
            member.unsent = heartbeat = _heartbeat_decoder.decode(frame.body)
        except ValueError as error:
            peer.send_reply(frame, RemoteError("refused", f"invalid Heartbeat: {error}"))
            return
        member.heard_at = time.monotonic()
        self._answer_heartbeat(peer, member)  # One that its sender has abandoned.
        loop = asyncio.get_running_loop()
        timer = loop.call_later(MAX_REPLY_DELAY_S, self._answer_heartbeat, peer, member)
        member.unanswered = frame, timer
        if self._state is not None and self._state.epoch > heartbeat.known_epoch:
            self._answer_heartbeat(peer, member)
        self._expected.discard(peer)
        if not self._expected:
            self._collected.set()

    def _answer_heartbeat(self, peer: Peer, member: _RelayedMember) -> None:
        if member.unanswered is None:
            return
        (frame, timer), member.unanswered = member.unanswered, None
        timer.cancel()
        if self._state is None:
            peer.send_reply(frame, RemoteError("unavailable", "no conductor answers the relay"))
            return
        peer.send_reply(frame, msgspec.msgpack.encode(HeartbeatReply(self._state, member.status)))
        if member.status == "unregistered":  # The member registers once for each such reply.
            member.status = "registered"


class RelayedConnection:
    """A member's way to the conductors: through the relay at `path`, or else through `direct`."""

    def __init__(self, path: str, direct: ConductorConnection, incarnation: str) -> None:
        self._path = path
        self._direct = direct
        self._incarnation = incarnation
        self._relay_peer: Peer | None = None
        self._is_direct = False
        self._connect_lock = asyncio.Lock()
        self._tasks = TaskSet()

    async def get_peer(self) -> Peer:
        async with self._connect_lock:
            if not self._is_direct and (not self._relay_peer or self._relay_peer.closed.is_set()):
                self._relay_peer = await self._connect()
                if self._relay_peer is None:
                    self._leave_relay()
        return self._relay_peer or await self._direct.get_peer()

    def get_call_timeout_s(self, peer: Peer) -> float:
        return RELAYED_CALL_TIMEOUT_S if peer is self._relay_peer else CALL_TIMEOUT_S

    async def call_registry(self, method: str, body: bytes) -> bytes:
        if (peer := await self.get_peer()) is not self._relay_peer:
            return await self._direct.call_registry(method, body)
        try:
            return await peer.call(method, body, timeout_s=MEMBERSHIP_TIMEOUT_S)
        except TimeoutError:
            if method == "heartbeat" and peer is self._relay_peer:  # Others wait for a conductor.
                peer.close()
                self._leave_relay()
            raise
        except RemoteError as error:
            if error.code == "refused":
                raise RegistrationRefusedError(str(error)) from None
            raise ConnectionError(str(error)) from None

    def close(self) -> None:
        self._tasks.request_cancellation()
        self._direct.close()
        if self._relay_peer is not None:
            self._relay_peer.close()

    async def _connect(self) -> Peer | None:
        with contextlib.suppress(OSError, RemoteError), contextlib.ExitStack() as on_failure:
            peer = await connect_unix(self._path)
            on_failure.callback(peer.close)
            body = msgspec.msgpack.encode(self._incarnation)
            await peer.call("identify", body, timeout_s=CONNECT_TIMEOUT_S)
            on_failure.pop_all()
            return peer
        return None

    def _leave_relay(self) -> None:
        self._relay_peer, self._is_direct = None, True
        self._tasks.spawn(self._return_to_relay())

    async def _return_to_relay(self) -> None:
        peer = None
        while peer is None:
            await asyncio.sleep(random.uniform(*RETURN_INTERVAL_RANGE_S))
            peer = await self._connect()
        self._relay_peer, self._is_direct = peer, False
        await self._direct.disconnect()  # Its calls fail, and are repeated through the relay.
