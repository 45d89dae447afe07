"""The `[server.driver]` table of `kind = "static"`, and the inventory file that it names."""

import collections
from typing import Annotated, Literal

import httpx
from msgspec import Meta

from hitless.protocol.configuration import Name, Strict
from hitless.protocol.manifest import Command, Seconds
from hitless.rpc.peer import split_address


class StaticConfig(Strict, frozen=True):
    kind: Literal["static"]
    inventory: str  # Path of a TOML file with an `Inventory`.
    initial_release: Name  # What the fleet runs when hitless first manages it.
    health_url: Annotated[str, Meta(pattern=r"\A(https?://\S+)?\Z")] = ""
    health_authority: str = ""  # PEM file that verifies `health_url`; by default, the system's.

    def __post_init__(self) -> None:
        if self.health_url:
            try:
                url = httpx.URL(self.health_url)
                split_address(f"{url.host}:{url.port or 80}")
            except (httpx.InvalidURL, ValueError):  # Their messages can quote a password.
                raise ValueError("health_url has an invalid host or port") from None


class InventoryNode(Strict, frozen=True):
    name: Name
    role: Name
    agent_address: str
    rack: str = ""


class GuestCommands(Strict, frozen=True):
    """They run on the leader. docs/static-guests.md has their requests and replies."""

    roles: tuple[Name, ...]  # Of the nodes that have guests.
    list: Command
    start: Command
    observe: Command
    cancel: Command
    timeout_s: Seconds = 20
    max_age_s: Seconds = 30  # Of a listing that only plans depend on.
    # A migration is cancelled once it has copied this multiple of its guest's memory.
    max_copy_ratio: Annotated[float, Meta(gt=1, le=1000)] = 4
    # `list` and `observe` answer many requests, which saves a process start for each. Off, since
    # they then need a loop; turn it on from a few hundred hosts (journal/design/static-guests.md).
    keeps_running: bool = False


class Inventory(Strict, frozen=True):
    nodes: tuple[InventoryNode, ...]
    guests: GuestCommands | None = None

    def __post_init__(self) -> None:
        # Not in InventoryNode: the driver's state may hold an address that was once accepted.
        for node in self.nodes:
            split_address(node.agent_address)
        for key in ("name", "agent_address"):
            counts = collections.Counter(getattr(node, key) for node in self.nodes)
            if repeated := sorted(value for value, count in counts.items() if count > 1):
                raise ValueError(f"several nodes have {key}={repeated[0]!r}")
        roles = {node.role for node in self.nodes}
        if self.guests and (unknown := sorted(set(self.guests.roles) - roles)):
            raise ValueError(f"guests.roles has {unknown[0]!r}, which is no node's role")
