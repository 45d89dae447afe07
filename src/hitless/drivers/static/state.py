"""What the static driver keeps in the journal's database."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import InventoryNode
from hitless.orchestrator.driver import CloudVersion
from hitless.protocol.stored_attempts import Attempts


class NodeRecord(msgspec.Struct, forbid_unknown_fields=True):
    node: InventoryNode
    revision: int
    cordons: tuple[str, ...] = ()  # Owners.
    releases: dict[str, str] = {}  # By component, as its node agent last reported them.


class State(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    version: CloudVersion
    revision: int = 0  # The greatest of any node, also of a removed one.
    nodes: dict[str, NodeRecord] = {}
    schema_attempts: Attempts = {}  # Of hitless 0.2.1 and older, until they are journaled.

    def set_node(self, node: InventoryNode) -> None:
        self.revision += 1
        record = self.nodes.setdefault(node.name, NodeRecord(node, self.revision))
        record.node, record.revision = node, self.revision

    def set_cordons(self, name: str, owners: Iterable[str]) -> None:
        if record := self.nodes.get(name):
            self.revision += 1
            record.cordons, record.revision = tuple(sorted(owners)), self.revision


class RemovedNodes(msgspec.Struct, forbid_unknown_fields=True):
    """A document of its own, since servers of hitless 0.2.0 refuse unknown fields in `State`."""

    format_version: Literal[1]
    cordons: dict[str, tuple[str, ...]] = {}  # By node: the owners at its latest removal.
    # Only hitless 0.2.1 uses the following.
    fleet_id: str = ""
    earlier_nodes: frozenset[str] | None = None


StateStore = DocumentStore[State]
