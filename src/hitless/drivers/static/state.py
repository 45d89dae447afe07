"""What the static driver keeps in the journal's database."""

from typing import Literal

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import InventoryNode
from hitless.orchestrator.driver import CloudVersion


class NodeRecord(msgspec.Struct, forbid_unknown_fields=True):
    node: InventoryNode
    revision: int
    cordons: tuple[str, ...] = ()  # Owners.
    releases: dict[str, str] = {}  # By component, as its node agent last reported them.


class SchemaAttempt(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    command: str  # The step's name, or that of its undo command.
    node: str
    step_id: str
    state: Literal["sent", "succeeded", "failed"]


class State(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    version: CloudVersion
    revision: int = 0  # The greatest of any node, also of a removed one.
    nodes: dict[str, NodeRecord] = {}
    schema_attempts: dict[str, dict[str, SchemaAttempt]] = {}  # See `attempts`.

    def set_node(self, node: InventoryNode) -> None:
        self.revision += 1
        record = self.nodes.setdefault(node.name, NodeRecord(node, self.revision))
        record.node, record.revision = node, self.revision

    def set_cordons(self, name: str, owners: set[str]) -> None:
        if record := self.nodes.get(name):
            self.revision += 1
            record.cordons, record.revision = tuple(sorted(owners)), self.revision


StateStore = DocumentStore[State]
