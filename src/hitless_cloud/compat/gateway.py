"""Gives agents, which have no database access, the registry through a conductor."""

import functools
import weakref
from collections.abc import Callable, Collection

import msgspec

from hitless.database.client import Database
from hitless.rpc.peer import Frame, Handler, Peer, RemoteError
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    MEMBER_TIMEOUT_RATIO,
    MEMBER_TIMEOUT_S,
    Heartbeat,
    HeartbeatReply,
    HostHeartbeat,
    HostHeartbeatReply,
    Registration,
    RegistrationRefusedError,
    Retirement,
    VersionState,
)
from hitless_cloud.compat.registry import Registry, RegistryIsolatedError
from hitless_cloud.compat.validation import HeartbeatValidator, check_incarnation

# Requests with this prefix change nothing, so an idle successor may send them unregistered.
READ_ONLY_PREFIX = "Watch"
# How long a request may wait for the database. Its member waits 2.5 s or 30 s for the reply.
MEMBERSHIP_QUEUE_TIMEOUT_S, REQUEST_QUEUE_TIMEOUT_S = 1.5, 10.0
_MAX_PENDING_HEARTBEAT_COUNT = 4  # Of one connection, whose sender abandons one at a timeout.
_heartbeat_decoder = msgspec.msgpack.Decoder(Heartbeat)
_host_heartbeat_decoder = msgspec.msgpack.Decoder(HostHeartbeat)


class MembershipGateway:
    def __init__(self, database: Database, session: HeartbeatSession | None = None) -> None:
        # Gets a network node's epoch that exceeds this process's. A host's is not trusted.
        self.on_newer_epoch: Callable[[int], None] = lambda _epoch: None
        self._database = database
        self._registry = Registry(database, session)
        self._incarnations: weakref.WeakKeyDictionary[Peer, str] = weakref.WeakKeyDictionary()
        self._validator = HeartbeatValidator()
        self._waiting_peers: set[Peer] = set()
        self._pending_counts = weakref.WeakKeyDictionary[Peer, int]()  # Of HostHeartbeats.

    async def close(self) -> None:
        await self._registry.close()

    def is_identified(self, peer: Peer) -> bool:
        return peer in self._incarnations

    def accept_heartbeat(
        self, peer: Peer, frame: Frame, host_interval_s: float = HEARTBEAT_INTERVAL_S
    ) -> bool:
        """An inline handler, since heartbeats are most of a conductor's work.

        It leaves an invalid `Heartbeat`, and a peer's second concurrent one, to `wrap`.
        """
        if frame.method == HostHeartbeat.__name__:
            try:
                self._accept_host_heartbeat(peer, frame, host_interval_s)
            except RemoteError as error:
                peer.send_reply(frame, error)
            return True
        if frame.method != "heartbeat" or frame.version or peer in self._waiting_peers:
            return False
        if peer.identity is None:
            return False
        try:
            heartbeat = _heartbeat_decoder.decode(frame.body)
            self._validator.check_heartbeat(peer.identity.name, heartbeat)
        except (ValueError, RecursionError, RemoteError):
            return False
        self._waiting_peers.add(peer)
        # A network node infers its isolation from the age of the last reply.
        is_host = peer.identity.role == "host"
        interval_s = host_interval_s if is_host else HEARTBEAT_INTERVAL_S
        is_newer = heartbeat.known_epoch > self._registry.get_known_epoch()
        if is_newer and peer.identity.role == "network":
            self.on_newer_epoch(heartbeat.known_epoch)
        self._registry.record_heartbeat(
            heartbeat, interval_s * MEMBER_TIMEOUT_RATIO if is_host else None
        )
        send_reply = functools.partial(self._answer_heartbeat, peer, frame, heartbeat.incarnation)
        self._registry.schedule_reply(heartbeat.known_epoch, send_reply, interval_s)
        return True

    def _answer_heartbeat(self, peer: Peer, frame: Frame, incarnation: str) -> None:
        self._waiting_peers.remove(peer)
        self._send_reply(
            peer,
            frame,
            lambda state: HeartbeatReply(state, self._registry.take_status(incarnation)),
        )

    def _accept_host_heartbeat(self, peer: Peer, frame: Frame, next_interval_s: float) -> None:
        try:
            request = _host_heartbeat_decoder.decode(frame.body)
        except (ValueError, RecursionError) as error:
            raise RemoteError("unreadable", f"invalid HostHeartbeat: {error}") from None
        node, role = peer.identity or ("", "")
        if role != "host":
            raise RemoteError("refused", f"HostHeartbeat needs the role host, not {peer.identity}")
        for heartbeat in request.heartbeats:
            self._validator.check_heartbeat(node, heartbeat)
        if self._pending_counts.get(peer, 0) >= _MAX_PENDING_HEARTBEAT_COUNT:
            raise RemoteError("overloaded", "this connection has too many unanswered heartbeats")
        self._pending_counts[peer] = self._pending_counts.get(peer, 0) + 1
        timeout_s = max(request.interval_s, next_interval_s) * MEMBER_TIMEOUT_RATIO
        for heartbeat in request.heartbeats:
            self._registry.record_heartbeat(heartbeat, timeout_s)

        def build_reply(state: VersionState) -> HostHeartbeatReply:
            statuses = (self._registry.take_status(item.incarnation) for item in request.heartbeats)
            return HostHeartbeatReply(state, tuple(statuses), next_interval_s)

        def send_reply() -> None:
            self._pending_counts[peer] -= 1
            self._send_reply(peer, frame, build_reply)

        interval_s = min(request.interval_s, next_interval_s)
        self._registry.schedule_reply(request.heartbeats[0].known_epoch, send_reply, interval_s)

    def _send_reply(
        self, peer: Peer, frame: Frame, build_reply: Callable[[VersionState], object]
    ) -> None:
        try:
            peer.send_reply(frame, msgspec.msgpack.encode(build_reply(self._registry.get_state())))
        except RegistryIsolatedError as error:
            peer.send_reply(frame, RemoteError("isolated", str(error)))

    def get_sender(self, peer: Peer) -> str | None:
        """Return the incarnation behind a request. Call it before the handler's first await."""
        return self._incarnations.get(peer)

    async def require_registration(self, node: str, incarnation: str) -> None:
        if not await self._registry.is_registered(node, incarnation):
            raise RemoteError("unregistered", f"member {incarnation} is not registered")

    def wrap(self, handler: Handler, verified_methods: Collection[str] = ()) -> Handler:
        """Serve membership frames, and pass the others to `handler` if their sender may act.

        For `verified_methods`, the handler verifies the registration in its own transaction.
        """

        async def handle_frame(peer: Peer, frame: Frame) -> bytes:
            if peer.identity is None:
                raise RemoteError("refused", "the connection has no client certificate")
            if frame.version == 0:
                return await self._serve_membership(peer, frame)
            incarnation = self._incarnations.get(peer)
            if incarnation is None or self._registry.is_fenced(incarnation):
                raise RemoteError("unregistered", f"member {incarnation} is unknown or fenced")
            if not (frame.method.startswith(READ_ONLY_PREFIX) or frame.method in verified_methods):
                await self.require_registration(peer.identity.name, incarnation)
            return await handler(peer, frame)

        return handle_frame

    async def _serve_membership(self, peer: Peer, frame: Frame) -> bytes:
        try:
            return msgspec.msgpack.encode(await self._dispatch(peer, frame))
        except (RegistrationRefusedError, msgspec.DecodeError, UnicodeError) as error:
            raise RemoteError("refused", str(error)) from None
        except RegistryIsolatedError as error:
            raise RemoteError("isolated", str(error)) from None

    async def _dispatch(self, peer: Peer, frame: Frame) -> object:
        node, role = peer.identity or ("", "")
        match frame.method:
            case "heartbeat":
                heartbeat = msgspec.msgpack.decode(frame.body, type=Heartbeat)
                self._validator.check_heartbeat(node, heartbeat)
                timeout_s = MEMBER_TIMEOUT_S if role == "host" else None
                return await self._registry.send_heartbeat(heartbeat, timeout_s)
            case "identify":  # A relay repeats it, so no await may precede this or its use above.
                incarnation = msgspec.msgpack.decode(frame.body, type=str)
                check_incarnation(node, incarnation)
                self._incarnations[peer] = incarnation
                return None
            case "register":
                registration = msgspec.msgpack.decode(frame.body, type=Registration)
                check_incarnation(node, registration.incarnation)
                if (registration.node.name, registration.node.role) != (node, role):
                    raise RemoteError(
                        "refused",
                        f"the certificate of {role} {node} cannot register"
                        f" {registration.node.role} {registration.node.name}",
                    )
                async with self._database.admit_request(MEMBERSHIP_QUEUE_TIMEOUT_S):
                    return await self._registry.register(registration)
            case "retire":
                incarnation = msgspec.msgpack.decode(frame.body, type=Retirement).incarnation
                check_incarnation(node, incarnation)
                async with self._database.admit_request(MEMBERSHIP_QUEUE_TIMEOUT_S):
                    await self._registry.retire(Retirement(node, incarnation))
                return None
        raise RemoteError("refused", f"unknown membership method {frame.method!r}")
