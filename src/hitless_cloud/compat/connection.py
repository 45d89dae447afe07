"""One TLS connection to one conductor at a time, which is replaced when that conductor fails."""

import asyncio
import random
import ssl
import time
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from hitless.rpc.peer import Peer, RemoteError, connect_tls
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_TIMEOUT_RATIO,
    Heartbeat,
    RegistrationRefusedError,
)

ReplyT = TypeVar("ReplyT")
CALL_TIMEOUT_S = 30.0
_CONNECT_TIMEOUT_S, _MAX_CONNECT_TIMEOUT_S = 1.0, 2.5
MEMBERSHIP_TIMEOUT_S = HEARTBEAT_INTERVAL_S * HEARTBEAT_TIMEOUT_RATIO
# A second isolated conductor suggests that the database is down, which no reconnection repairs.
# The handshakes of all members would only delay the recovery
# (journal/measurements/many-machines.md).
_ISOLATED_SWITCH_INTERVAL_RANGE_S = (10.0, 30.0)
_RECOVERY_RETRY_DELAY_S = 0.2


def decode_reply(reply: bytes, reply_type: type[ReplyT]) -> ReplyT:
    """Raises ConnectionError, so that a defective conductor cannot end every host's hypervisor."""
    try:
        return msgspec.msgpack.decode(reply, type=reply_type)
    except msgspec.DecodeError as error:
        raise ConnectionError(
            f"the conductor's {reply_type.__name__} is invalid: {error}"
        ) from None


class ConductorConnection:
    """The connection of `member`, and of the members that it relays.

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
        self._sender = member  # The incarnation that the conductor takes `_peer` for.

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
        self._sender = self._incarnation
        try:
            await self._call_on(peer, "identify", msgspec.msgpack.encode(self._incarnation))
        except BaseException:
            if self._recovery is None:  # After a timeout, the request still takes effect.
                peer.close()
            raise
        self._has_failed = False

    def select_sender(self, peer: Peer, incarnation: str) -> None:
        """Make `incarnation` the sender of the next call on `peer`, which must follow at once."""
        if peer is self._peer and incarnation != self._sender:
            peer.send_request("identify", msgspec.msgpack.encode(incarnation))
            self._sender = incarnation

    async def call_registry(
        self, method: str, body: bytes, version: int = 0, timeout_s: float | None = None
    ) -> bytes:
        """Raises RegistrationRefusedError or OSError. A timeout makes the conductor a suspect."""
        return await self._call_on(await self.get_peer(), method, body, version, timeout_s)

    def get_call_timeout_s(self, peer: Peer) -> float:
        return CALL_TIMEOUT_S

    def is_transferring(self) -> bool:
        """Return whether a slow frame is advancing, behind which a heartbeat's reply waits."""
        return self._peer is not None and self._peer.get_progress_age_s() < HEARTBEAT_INTERVAL_S

    def post_heartbeat(self, heartbeat: Heartbeat) -> None:
        """Send `heartbeat` on the open connection, and ignore its reply."""
        if self._peer is not None:
            immediate = msgspec.structs.replace(heartbeat, known_epoch=-1)
            self._peer.send_request("heartbeat", msgspec.msgpack.encode(immediate))

    def record_heartbeat_reply(self) -> None:
        """The database's outage is over, so the next isolated conductor is left at once."""
        self._next_isolated_switch_at = 0.0

    async def disconnect(self) -> None:
        """Like `close`, for a connection that is being established too."""
        async with self._connect_lock:
            self.close()

    def close(self) -> None:
        if self._recovery is not None:
            self._recovery.cancel()
            self._recovery = None
        if self._peer is not None:
            self._peer.close()

    async def _call_on(
        self, peer: Peer, method: str, body: bytes, version: int = 0, timeout_s: float | None = None
    ) -> bytes:
        try:
            timeout_s = timeout_s or MEMBERSHIP_TIMEOUT_S
            return await peer.call(method, body, version=version, timeout_s=timeout_s)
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
