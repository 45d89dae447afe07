"""An agent's connection to the conductors: its membership, and its calls at the cap."""

import asyncio
import contextlib
import random
import ssl
import time
from collections.abc import Mapping
from typing import TypeVar, cast

import msgspec

from hitless.rpc.peer import Peer, RemoteError, connect_tls
from hitless_cloud.compat.codec import Codec, Request
from hitless_cloud.compat.member import Member, retry_until_answered
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    Heartbeat,
    HeartbeatReply,
    Registration,
    RegistrationRefusedError,
    Retirement,
    VersionState,
)

ReplyT = TypeVar("ReplyT")
CALL_TIMEOUT_S = 30.0
_CONNECT_TIMEOUT_S, _MAX_CONNECT_TIMEOUT_S = 1.0, 2.5
_MEMBERSHIP_TIMEOUT_S = HEARTBEAT_INTERVAL_S + 1.5
# A second isolated conductor suggests that the database is down, which no reconnection repairs.
# The handshakes of all members would only delay the recovery
# (journal/measurements/many-machines.md).
_ISOLATED_SWITCH_INTERVAL_RANGE_S = (10.0, 30.0)
_RECOVERY_RETRY_DELAY_S = 0.2
_RETRYABLE_CODES = ("unavailable", "overloaded", "unregistered")


def _decode_reply(reply: bytes, reply_type: type[ReplyT]) -> ReplyT:
    """Raises ConnectionError, so that a defective conductor cannot end every host's hypervisor."""
    try:
        return msgspec.msgpack.decode(reply, type=reply_type)
    except msgspec.DecodeError as error:
        raise ConnectionError(
            f"the conductor's {reply_type.__name__} is invalid: {error}"
        ) from None


class _RemoteRegistry:
    """The registry behind one conductor at a time.

    A connection to an unresponsive conductor stays open until another is established, and is kept
    if it answers first. An overloaded conductor serves established connections before handshakes,
    so a timeout does not add a handshake to the overload that caused it (journal/design/scale.md).
    """

    def __init__(self, addresses: Mapping[str, str], context: ssl.SSLContext, member: str) -> None:
        self._addresses = list(addresses.items())
        self._peer_index = self._attempt_index = random.randrange(len(addresses))
        self._context = context
        self._incarnation = member
        self._peer: Peer | None = None
        self._recovery: asyncio.Task[None] | None = None  # Runs while `_peer` is unresponsive.
        self._has_failed = False
        self._next_isolated_switch_at = 0.0
        self._connect_timeout_s = _CONNECT_TIMEOUT_S
        self._connect_lock = asyncio.Lock()
        self.answered_at = time.monotonic()  # Of the last heartbeat.

    async def get_peer(self) -> Peer:
        async with self._connect_lock:
            while self._peer is None or self._peer.closed.is_set() or self._has_failed:
                await self._replace_peer()
            return self._peer

    async def _replace_peer(self) -> None:
        """Return to the same conductor unless it failed, which keeps members spread evenly."""
        if self._has_failed and (count := len(self._addresses)) > 1:
            self._attempt_index = (self._attempt_index + random.randrange(1, count)) % count
        elif self._peer is not None:  # Its other members are reconnecting too.
            self._connect_timeout_s = _MAX_CONNECT_TIMEOUT_S
        self._has_failed = True
        attempt = asyncio.create_task(self._connect(*self._addresses[self._attempt_index]))
        try:
            if self._recovery is not None and not self._recovery.done():
                await asyncio.wait([attempt, self._recovery], return_when=asyncio.FIRST_COMPLETED)
            if self._has_failed:
                await self._adopt_peer(await attempt)
        finally:
            if not (attempt.cancel() or attempt.cancelled() or attempt.exception()) and (
                attempt.result() is not self._peer
            ):
                attempt.result().close()

    async def _connect(self, node: str, address: str) -> Peer:
        # When all members reconnect at once, a fixed timeout abandons each handshake in the queue.
        timeout_s = self._connect_timeout_s
        try:
            peer = await connect_tls(address, node, self._context, timeout_s)
        except TimeoutError:
            self._connect_timeout_s = min(timeout_s * 1.5, _MAX_CONNECT_TIMEOUT_S)
            raise
        self._connect_timeout_s = _CONNECT_TIMEOUT_S
        return peer

    async def _adopt_peer(self, peer: Peer) -> None:
        self.close()
        self._peer, self._peer_index = peer, self._attempt_index
        try:
            await self._call_on(peer, "identify", self._incarnation)
        except BaseException:
            if self._recovery is None:  # After a timeout, the request still takes effect.
                peer.close()
            raise
        self._has_failed = False

    async def register(self, registration: Registration) -> VersionState:
        reply = await self._call_on(await self.get_peer(), "register", registration)
        return _decode_reply(reply, VersionState)

    async def send_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply:
        try:
            reply = await self._call_on(await self.get_peer(), "heartbeat", heartbeat)
        except RegistrationRefusedError as error:  # Only a reply's status fences a member.
            raise ConnectionError(f"the conductor refused a heartbeat: {error}") from None
        self.answered_at = time.monotonic()
        self._next_isolated_switch_at = 0.0
        return _decode_reply(reply, HeartbeatReply)

    async def retire(self, retirement: Retirement) -> None:
        await self._call_on(await self.get_peer(), "retire", retirement)

    def close(self) -> None:
        if self._recovery is not None:
            self._recovery.cancel()
            self._recovery = None
        if self._peer is not None:
            self._peer.close()

    async def _call_on(self, peer: Peer, method: str, message: object) -> bytes:
        body = msgspec.msgpack.encode(message)
        try:
            return await peer.call(method, body, timeout_s=_MEMBERSHIP_TIMEOUT_S)
        except TimeoutError:
            self._suspect_peer(peer)
            raise
        except RemoteError as error:
            if error.code == "refused":
                raise RegistrationRefusedError(str(error)) from None
            if error.code == "isolated" and time.monotonic() >= self._next_isolated_switch_at:
                interval_s = random.uniform(*_ISOLATED_SWITCH_INTERVAL_RANGE_S)
                self._next_isolated_switch_at = time.monotonic() + interval_s
                self._suspect_peer(peer)
            raise ConnectionError(str(error)) from None

    def _suspect_peer(self, peer: Peer) -> None:
        if peer is self._peer and (self._recovery is None or self._recovery.done()):
            self._has_failed = True
            self._recovery = asyncio.create_task(self._wait_for_recovery(peer))

    async def _wait_for_recovery(self, peer: Peer) -> None:
        """Return once `peer` answers a heartbeat or is closed."""
        # With known_epoch=-1, a conductor that has a current version state answers at once.
        body = msgspec.msgpack.encode(Heartbeat(self._incarnation, -1, 0))
        while True:
            try:
                await peer.call("heartbeat", body, timeout_s=CALL_TIMEOUT_S)
            except RemoteError:
                await asyncio.sleep(_RECOVERY_RETRY_DELAY_S)
            except OSError:
                peer.close()
                return
            else:
                self._has_failed, self._attempt_index = False, self._peer_index
                return


class ConductorLink(Member):
    def __init__(
        self,
        addresses: Mapping[str, str],
        context: ssl.SSLContext,
        registration: Registration,
        codec: Codec,
    ) -> None:
        """`addresses` maps each conductor's node to its HOST:PORT."""
        self._remote = _RemoteRegistry(addresses, context, registration.incarnation)
        super().__init__(self._remote, registration)
        self._codec = codec
        self._attempts: set[asyncio.Timeout] = set()

    def get_heartbeat_age_s(self) -> float:
        """Return the time since a conductor last answered a heartbeat."""
        return time.monotonic() - self._remote.answered_at

    async def close(self) -> None:
        await super().close()
        self._remote.close()

    async def call(self, request: Request[ReplyT]) -> ReplyT:
        """Repeat the idempotent `request` until a conductor answers. Never returns once fenced."""

        async def attempt() -> ReplyT:
            if self.fenced.is_set():
                await asyncio.Event().wait()
            try:
                return await self.call_peer(await self._remote.get_peer(), request)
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
            reply = await peer.call(method, body, version=state.cap, timeout_s=timeout_s)
            return cast(ReplyT, self._codec.decode(reply, request.reply_type, state.cap))

    def _apply_state(self, state: VersionState) -> None:
        if state.epoch > self.state.epoch:
            # A long poll in the previous format would delay the acknowledgement.
            for attempt in self._attempts:
                with contextlib.suppress(RuntimeError):  # It is already expiring.
                    attempt.reschedule(0)
        super()._apply_state(state)
