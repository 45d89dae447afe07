"""What the built-in cloud's services share: configuration, membership and listeners."""

import asyncio
import logging
import os
import socket
from collections.abc import Mapping

import msgspec

from hitless.protocol.boost import boost_for_switch
from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.rpc.peer import split_address
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless.rpc.tls import create_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.member import Member, retry_until_answered
from hitless_cloud.compat.membership import Registration, VersionState
from hitless_cloud.compat.relay import get_relay_path
from hitless_cloud.services.checks import VERSION_QUERY
from hitless_cloud.services.config import CloudConfig

LISTENER_KEY = "listener"
_log = logging.getLogger(__name__)


def adopt_listener(
    context: ServiceContext,
    stored: Mapping[str, StoredEntry],
    address: str,
    key: str = LISTENER_KEY,
) -> socket.socket:
    """Return the predecessor's listening socket, or bind `address` (HOST:PORT or an absolute path).

    The store keeps its own descriptor, so the caller may close the result, and connections queue
    in the kernel while no process accepts them.
    """
    if key in stored:
        listener = socket.socket(fileno=os.dup(stored[key].descriptors[0]))
    else:
        if address.startswith("/"):
            listener = socket.socket(socket.AF_UNIX)
            if os.path.exists(address):
                os.unlink(address)
            listener.bind(address)
            os.chmod(address, 0o600)
            listener.listen(socket.SOMAXCONN)
        else:
            listener = socket.create_server(split_address(address), backlog=socket.SOMAXCONN)
        context.descriptors.store(key, b"", [os.dup(listener.fileno())])
    listener.setblocking(False)
    return listener


class _ServiceBase:
    membership: Member

    def __init__(self, context: ServiceContext, format_version: int) -> None:
        self.context = context
        self.config = load_toml(context.config_path, CloudConfig)
        self.tasks = TaskSet()
        self._registration = Registration(
            self.config.node, context.component, context.incarnation, format_version, False
        )

    async def retire_peer(self, incarnation: str) -> None:
        await self.membership.retire_peer(incarnation)

    async def answer_query(self, name: str, argument: bytes) -> bytes:
        if name != VERSION_QUERY:
            raise ValueError(f"{self.context.component} has no query {name!r}")
        state = msgspec.msgpack.decode(argument, type=VersionState)
        return msgspec.msgpack.encode(await self.membership.acknowledge_state(state))


class AgentBase(_ServiceBase):
    """A service on a host or a network node. It starts even when no conductor answers."""

    # How long `prepare` and a sole `register` wait for a conductor before they go on without one.
    conductor_wait_s = 2.0
    is_relay = False  # Whether this component relays the other members of its host.

    def __init__(self, context: ServiceContext, codec: Codec) -> None:
        super().__init__(context, codec.newest_version)
        self.codec = codec
        addresses = {conductor.node: conductor.address for conductor in self.config.conductors}
        tls_context = create_context(self.config.tls, server_side=False)
        self.relay_path = get_relay_path(self.config.node, codec, context.runtime_directory)
        client_path = None if self.is_relay else self.relay_path
        self.link = ConductorLink(addresses, tls_context, self._registration, codec, client_path)
        self.membership = self.link
        self._may_have_stale_peer = False
        self._sole_registration: asyncio.Task[object] | None = None

    async def prepare(self) -> None:
        self.link.start()
        await wait_for_event(self.link.state_known, self.conductor_wait_s)

    async def register(self, *, sole: bool) -> None:
        # A refusal stops only a successor: otherwise nothing else would serve the guests.
        if sole:
            self.begin_sole_registration()
            await self.wait_for_sole_registration()
        else:
            self._boost_host()
            await self.link.register(sole=False)
            self._may_have_stale_peer = self.link.state.floor == self._registration.release

    def begin_sole_registration(self) -> None:
        self._boost_host()
        registration = self.tasks.spawn(self.link.register_when_admitted())
        self._sole_registration = self.tasks.spawn(
            asyncio.wait([registration], timeout=self.conductor_wait_s)
        )

    async def wait_for_sole_registration(self) -> None:
        """Return at most `conductor_wait_s` after `begin_sole_registration`."""
        if self._sole_registration is not None and not self._sole_registration.done():
            await asyncio.wait([self._sole_registration])

    def _boost_host(self) -> None:
        if self.config.node.role == "host":  # Elsewhere a start can block for hundreds of ms.
            boost_for_switch()

    async def retire_peer(self, incarnation: str) -> None:
        await super().retire_peer(incarnation)
        # A predecessor below the floor was refused, so it never replaced the member that the
        # component had before the node's power loss. Nothing else knows that incarnation.
        if self._may_have_stale_peer:
            await self.link.register(sole=True)
            self._may_have_stale_peer = False


class ControlBase(_ServiceBase):
    """A service on a control node. It reaches the registry directly and exits when fenced."""

    def __init__(self, context: ServiceContext, format_version: int) -> None:
        # Imported here so that the 2,000 processes on hosts do not load asyncpg.
        from hitless.database.client import Database
        from hitless_cloud.compat.registry import Registry
        from hitless_cloud.services.store.history import HistoryMonitor

        super().__init__(context, format_version)
        if self.config.control is None:
            raise ConfigurationError(f"{context.config_path}: the [control] table is missing")
        self.control = self.config.control
        self.database = Database(self.control.database)
        self.membership = Member(Registry(self.database), self._registration)
        self.history = HistoryMonitor(self.database, self.config.network.private_network)

    async def prepare(self) -> None:
        await retry_until_answered(self.database.warm_up)
        self.membership.start()

    async def register(self, *, sole: bool) -> None:
        await retry_until_answered(self.history.initialize_history)
        await self.membership.register(sole=sole)
        self.tasks.spawn(self._exit_when_fenced())
        self.tasks.spawn(self.history.follow_history())

    async def _exit_when_fenced(self) -> None:
        await self.membership.fenced.wait()
        _log.error("exiting, because a fenced process must not use the database")
        os._exit(1)
