"""What the static driver keeps in the journal's database."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from hitless.drivers.state import DocumentStore
from hitless.drivers.static.config import InventoryNode
from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.cordons import (
    FAILURE_OWNER,
    JOB_OWNER,
    UPGRADE_OWNER,
)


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
    revision: int = 0  # The greatest of any node, also of a removed one, and of any replica.
    nodes: dict[str, NodeRecord] = {}
    schema_attempts: dict[str, dict[str, SchemaAttempt]] = {}  # See `attempts`.

    def set_node(self, node: InventoryNode) -> None:
        self.revision += 1
        record = self.nodes.setdefault(node.name, NodeRecord(node, self.revision))
        record.node, record.revision = node, self.revision

    def set_first_nodes(self, nodes: Iterable[InventoryNode]) -> None:
        """All get the lowest revision, so that any replica from a lost database is newer."""
        self.revision, self.nodes = 1, {node.name: NodeRecord(node, 1) for node in nodes}

    def set_cordons(self, name: str, owners: set[str]) -> None:
        if record := self.nodes.get(name):
            self.revision += 1
            record.cordons, record.revision = tuple(sorted(owners)), self.revision


class RemovedNodes(msgspec.Struct, forbid_unknown_fields=True):
    """A document of its own, since servers of hitless 0.2.0 refuse unknown fields in `State`."""

    format_version: Literal[1]
    cordons: dict[str, tuple[str, ...]] = {}  # By node: the owners at its latest removal.
    fleet_id: str = ""  # Of the schema replicas, since a node can bring another fleet's.
    # The registered nodes when the first leader that knows replicas started without a `fleet_id`.
    earlier_nodes: frozenset[str] | None = None


StateStore = DocumentStore[State]
MAINTENANCE_OWNERS = frozenset((UPGRADE_OWNER, JOB_OWNER))  # Of cordons.


def replace_maintenance_owners(owners: set[str]) -> set[str]:
    """No maintenance will end such a cordon, so it lasts until a gate or `host uncordon`."""
    return {FAILURE_OWNER if item in MAINTENANCE_OWNERS else item for item in owners}
