"""An agent's connection to the conductors: its membership, and its calls at the cap."""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Mapping, Sequence
from typing import TypeVar, cast

import msgspec

from hitless.rpc.peer import Peer, RemoteError
from hitless_cloud.compat.codec import Codec, Request
from hitless_cloud.compat.connection import CALL_TIMEOUT_S, ConductorConnection, decode_reply
from hitless_cloud.compat.member import Member, retry_until_answered
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_TIMEOUT_RATIO,
    Heartbeat,
    HeartbeatReply,
    HostHeartbeat,
    HostHeartbeatReply,
    Registration,
    RegistrationRefusedError,
    Retirement,
    VersionState,
)
from hitless_cloud.compat.relay import Relay, RelayedConnection

ReplyT = TypeVar("ReplyT")
REPETITION_INTERVAL_S = 1.25 * HEARTBEAT_INTERVAL_S
_RETRYABLE_CODES = ("unavailable", "overloaded", "unregistered")


class _RemoteRegistry:
    """The registry behind a conductor."""

    def __init__(
        self,
        direct: ConductorConnection,
        route: ConductorConnection | RelayedConnection,
        codec: Codec,
    ) -> None:
        self.answered_at = time.monotonic()  # Of the last heartbeat.
        self.relay: Relay | None = None
        self.cap = 0  # The member's.
        self._direct, self._route, self._codec = direct, route, codec
        self._interval_s = HEARTBEAT_INTERVAL_S

    async def register(self, registration: Registration) -> VersionState:
        return decode_reply(await self._call("register", registration), VersionState)

    async def retire(self, retirement: Retirement) -> None:
        await self._call("retire", retirement)

    async def send_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply:
        self._schedule_repetition(heartbeat)
        try:
            if self.relay is None:
                [reply] = await self._send_heartbeats([heartbeat])
            else:
                reply = await self.relay.exchange_heartbeats(heartbeat, self._send_heartbeats)
        finally:
            self._repetition.cancel()
        self.answered_at = time.monotonic()
        self._direct.record_heartbeat_reply()
        return reply

    def _schedule_repetition(self, heartbeat: Heartbeat) -> None:
        loop = asyncio.get_running_loop()
        self._repetition = loop.call_later(
            REPETITION_INTERVAL_S, self._repeat_heartbeats, heartbeat
        )

    def _repeat_heartbeats(self, own: Heartbeat) -> None:
        """Only while a large frame delays the reply. An overloaded conductor gets no more work."""
        if self._direct.is_transferring():
            for heartbeat in own, *(self.relay.take_heartbeats() if self.relay else ()):
                self._direct.post_heartbeat(heartbeat)
        self._schedule_repetition(own)

    async def _send_heartbeats(self, heartbeats: Sequence[Heartbeat]) -> list[HeartbeatReply]:
        try:
            if self.relay is not None and self._codec.has_type(HostHeartbeat, self.cap):
                return await self._send_host_heartbeat(heartbeats)
            calls = [self._call("heartbeat", heartbeat) for heartbeat in heartbeats]
            replies = await asyncio.gather(*calls) if len(calls) > 1 else [await calls[0]]
        except RegistrationRefusedError as error:  # Only a reply's status fences a member.
            raise ConnectionError(f"the conductor refused a heartbeat: {error}") from None
        return [decode_reply(reply, HeartbeatReply) for reply in replies]

    async def _send_host_heartbeat(self, heartbeats: Sequence[Heartbeat]) -> list[HeartbeatReply]:
        request, version = HostHeartbeat(tuple(heartbeats), self._interval_s), self.cap
        content = await self._direct.call_registry(
            HostHeartbeat.__name__,
            self._codec.encode(request, version),
            version,
            timeout_s=self._interval_s * HEARTBEAT_TIMEOUT_RATIO,
        )
        reply = decode_reply(content, HostHeartbeatReply)
        if len(reply.statuses) != len(heartbeats):
            raise ConnectionError(f"{len(heartbeats)} heartbeats got the statuses {reply.statuses}")
        self._interval_s = reply.next_interval_s
        return [HeartbeatReply(reply.state, status) for status in reply.statuses]

    async def _call(self, method: str, message: object) -> bytes:
        return await self._route.call_registry(method, msgspec.msgpack.encode(message))


class ConductorLink(Member):
    def __init__(
        self,
        addresses: Mapping[str, str],
        context: ssl.SSLContext,
        registration: Registration,
        codec: Codec,
        relay_path: str | None = None,
    ) -> None:
        """`addresses` maps each conductor's node to its HOST:PORT.

        With `relay_path`, the link prefers the relay that listens there to a connection of its own.
        """
        incarnation = registration.incarnation
        self._direct = direct = ConductorConnection(addresses, context, incarnation)
        self._route = RelayedConnection(relay_path, direct, incarnation) if relay_path else direct
        self._remote = _RemoteRegistry(direct, self._route, codec)
        super().__init__(self._remote, registration)
        self._codec = codec
        self._attempts: set[asyncio.Timeout] = set()

    def get_heartbeat_age_s(self) -> float:
        """Return the time since a conductor last answered a heartbeat."""
        return time.monotonic() - self._remote.answered_at

    async def serve_relay(self, listening_socket: socket.socket) -> None:
        """Relay the host's other members. The link itself must have no `relay_path`."""
        if not self._is_removed:
            self._remote.relay = Relay(
                self._direct, self.state if self.state_known.is_set() else None
            )
            await self._remote.relay.serve(listening_socket)

    def close_relay(self) -> None:
        if self._remote.relay is not None:
            self._remote.relay.close()

    async def close(self) -> None:
        await super().close()
        self.close_relay()
        self._route.close()

    async def call(self, request: Request[ReplyT]) -> ReplyT:
        """Repeat the idempotent `request` until a conductor answers. It waits while fenced."""

        async def attempt() -> ReplyT:
            await self._wait_while_fenced()
            try:
                peer = await self._route.get_peer()
                return await self.call_peer(peer, request, self._route.get_call_timeout_s(peer))
            except RemoteError as error:
                if error.code in _RETRYABLE_CODES:
                    raise ConnectionError(str(error)) from None
                raise

        return await retry_until_answered(attempt)

    async def call_peer(
        self, peer: Peer, request: Request[ReplyT], timeout_s: float = CALL_TIMEOUT_S
    ) -> ReplyT:
        """Send the idempotent `request` at the cap, and again if the cap changes meanwhile."""
        await self.state_known.wait()
        while True:
            if self.state.cap not in self._codec.formats_by_version:
                raise ConnectionError(f"this release cannot send version {self.state.cap}")
            attempt = asyncio.timeout(None)
            try:
                async with attempt:
                    self._attempts.add(attempt)
                    return await self._send(peer, request, timeout_s)
            except TimeoutError:
                if not attempt.expired():
                    raise
            finally:
                self._attempts.discard(attempt)

    async def _send(self, peer: Peer, request: Request[ReplyT], timeout_s: float) -> ReplyT:
        with self.pin_version() as state:
            body = self._codec.encode(request, state.cap)
            method = type(request).__name__
            self._direct.select_sender(peer, self.registration.incarnation)
            reply = await peer.call(method, body, version=state.cap, timeout_s=timeout_s)
            return cast(ReplyT, self._codec.decode(reply, request.reply_type, state.cap))

    def _apply_state(self, state: VersionState) -> None:
        if state.epoch > self.state.epoch:
            # A long poll in the previous format would delay the acknowledgement.
            for attempt in self._attempts:
                with contextlib.suppress(RuntimeError):  # It is already expiring.
                    attempt.reschedule(0)
        super()._apply_state(state)
        self._remote.cap = self.state.cap

    def _handle_removal(self) -> None:
        super()._handle_removal()
        self.close_relay()  # This member sends no further heartbeat that could carry the others'.
