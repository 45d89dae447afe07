"""The `[server.driver]` table of `kind = "static"`, and the inventory file that it names."""

import collections
from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Name, Strict
from hitless.rpc.peer import split_address


class StaticConfig(Strict, frozen=True):
    kind: Literal["static"]
    inventory: str  # Path of a TOML file with an `Inventory`.
    initial_release: Name  # What the fleet runs when hitless first manages it.
    health_url: Annotated[str, Meta(pattern=r"\A(https?://\S+)?\Z")] = ""
    health_authority: str = ""  # PEM file that verifies `health_url`; by default, the system's.


class InventoryNode(Strict, frozen=True):
    name: Name
    role: Name
    agent_address: str
    rack: str = ""

    def __post_init__(self) -> None:
        split_address(self.agent_address)


class Inventory(Strict, frozen=True):
    nodes: tuple[InventoryNode, ...]

    def __post_init__(self) -> None:
        for key in ("name", "agent_address"):
            counts = collections.Counter(getattr(node, key) for node in self.nodes)
            if repeated := sorted(value for value, count in counts.items() if count > 1):
                raise ValueError(f"several nodes have {key}={repeated[0]!r}")
