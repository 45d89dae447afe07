"""The nodes of one backlog that have a Wait, indexed by what ends it."""

import dataclasses
import heapq
import math

from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.waits import Wait


@dataclasses.dataclass
class WaitTable:
    nodes: dict[str, NodePlan] = dataclasses.field(default_factory=dict)
    waits: dict[str, Wait] = dataclasses.field(default_factory=dict)  # By node.
    timed_count: int = 0  # Of the waits with `until`.
    drain_count: int = 0  # Of the hosts whose change needs a drain.
    _nodes_by_key: dict[str, dict[str, None]] = dataclasses.field(default_factory=dict)
    _timers: list[tuple[float, str]] = dataclasses.field(default_factory=list)  # A heap.

    def __len__(self) -> int:
        return len(self.waits)

    @property
    def next_time(self) -> float:
        """No wait ends earlier. The wait of that timer may have been removed."""
        return self._timers[0][0] if self._timers else math.inf

    def add_node(self, node: NodePlan, wait: Wait) -> None:
        self.remove_node(node.name)
        self.nodes[node.name], self.waits[node.name] = node, wait
        self._nodes_by_key.setdefault(wait.key, {})[node.name] = None
        self.drain_count += node.runs_guests and node.strategy in DRAIN_SCOPES
        if wait.until is not None:
            self.timed_count += 1
            heapq.heappush(self._timers, (wait.until, node.name))

    def remove_node(self, name: str) -> None:
        if wait := self.waits.pop(name, None):
            node = self.nodes.pop(name)
            del self._nodes_by_key[wait.key][name]
            self.drain_count -= node.runs_guests and node.strategy in DRAIN_SCOPES
            self.timed_count -= wait.until is not None

    def list_nodes(self, key: str) -> list[str]:
        return list(self._nodes_by_key.get(key, ()))

    def pop_due_nodes(self, unix_s: float) -> list[str]:
        """Their waits remain until they are replaced or removed."""
        names = []
        while self.next_time <= unix_s:
            until, name = heapq.heappop(self._timers)
            if name in self.waits and self.waits[name].until == until:
                names.append(name)
        return names
