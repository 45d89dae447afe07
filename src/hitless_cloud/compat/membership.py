"""The membership messages, which are the same in every release (frame version 0).

`HostHeartbeat` is the exception: like any other request, it waits for the cap.
"""

from contextlib import AbstractContextManager
from typing import Annotated, Literal, Protocol

from msgspec import Meta

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Request

HEARTBEAT_INTERVAL_S = 1.0
MAX_HEARTBEAT_INTERVAL_S = 3.0  # Of a `HostHeartbeat`.
# In heartbeat intervals: until a member suspects its conductor, and until it is unreachable.
HEARTBEAT_TIMEOUT_RATIO, MEMBER_TIMEOUT_RATIO = 2.5, 5.0
MEMBER_TIMEOUT_S = MEMBER_TIMEOUT_RATIO * HEARTBEAT_INTERVAL_S
MemberStatus = Literal["registered", "unregistered", "fenced"]


class VersionState(Strict, frozen=True):
    epoch: int  # Increases with every change below.
    cap: int  # The format of messages and rows. Features gated on activation need cap >= N.
    floor: int  # The oldest release that may register.
    contracted: int  # Features gated on contract need contracted >= N.


class NodeDescription(Strict, frozen=True):
    """A row of the `nodes` table, written when a member of that node registers."""

    name: str
    role: str
    agent_address: str  # HOST:PORT of the node agent.
    rack: str = ""
    pool: str = ""
    memory_mib: int = 0
    tunnel_address: str = ""
    health_address: str = ""
    migration_address: str = ""
    migration_mib_per_s: float = 0
    rack_uplink_mib_per_s: float = 0


class Registration(Strict, frozen=True):
    node: NodeDescription
    component: str
    incarnation: str
    release: int
    sole: bool  # The node agent confirmed the exit of every earlier process of the component.


class Heartbeat(Strict, frozen=True):
    """Answered when the epoch exceeds `known_epoch`, or after `HEARTBEAT_INTERVAL_S`.

    A busy conductor answers a host later, but within the member's timeout.
    """

    incarnation: str
    known_epoch: int
    acknowledged_epoch: int


class HeartbeatReply(Strict, frozen=True):
    state: VersionState
    status: MemberStatus


class HostHeartbeatReply(Strict, frozen=True):
    state: VersionState
    statuses: tuple[MemberStatus, ...]  # One for each heartbeat.
    next_interval_s: Annotated[float, Meta(ge=HEARTBEAT_INTERVAL_S, le=MAX_HEARTBEAT_INTERVAL_S)]


class HostHeartbeat(Request[HostHeartbeatReply], frozen=True):
    """The heartbeats of a host's members. Answered like the first of them, within `interval_s`.

    The conductor sets the interval of the next one, and the timeouts of both ends follow it.
    """

    reply_type = HostHeartbeatReply
    heartbeats: Annotated[tuple[Heartbeat, ...], Meta(min_length=1, max_length=64)]
    interval_s: Annotated[float, Meta(ge=HEARTBEAT_INTERVAL_S, le=MAX_HEARTBEAT_INTERVAL_S)]


class Retirement(Strict, frozen=True):
    node: str
    incarnation: str


class RegistrationRefusedError(Exception):
    pass


class RegistryApi(Protocol):
    """The registry, reached directly or through a conductor. OSError means: try again."""

    async def register(self, registration: Registration) -> VersionState: ...

    async def send_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply: ...

    async def retire(self, retirement: Retirement) -> None: ...


class Membership(Protocol):
    """This process's entry in the registry."""

    @property
    def state(self) -> VersionState: ...

    def pin_version(self) -> AbstractContextManager[VersionState]:
        """Yield the current state. No newer epoch is acknowledged until the block ends."""

    async def register(self, *, sole: bool) -> None: ...

    async def retire_peer(self, incarnation: str) -> None: ...
