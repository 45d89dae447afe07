"""What one operation knows of the fleet. Reports and records change it, node by node.

A report compares nodes with the target. A node that differs waits in the backlog of its part,
whether it has yet to change, has joined, was restored or has returned with an old disk. An event
that concerns a node only makes it stale, so that this node alone is observed again.
"""

import collections
import dataclasses
from collections.abc import Iterable, Mapping
from typing import TypeVar

import msgspec

from hitless.orchestrator.control.wait_table import WaitTable
from hitless.orchestrator.driver import Blocker, Member, Node
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES, DrainScope
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.soak_state import get_canary_class
from hitless.orchestrator.model.state import JournalState, Operation
from hitless.orchestrator.model.waits import Wait
from hitless.orchestrator.planning.planner import order_nodes
from hitless.orchestrator.planning.survey import Survey
from hitless.protocol.manifest import Role
from hitless.protocol.node_api import NodeStatus

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class FleetReport:
    survey: Survey
    # By node and part: what has to change. A node without a status is judged by its members.
    remaining: Mapping[str, Mapping[str, NodePlan]]
    # By node: what the manifest does not cover. None unless the driver has listed the members.
    mismatches: Mapping[str, tuple[Blocker, ...]] | None = None
    is_complete: bool = False  # A node that it lacks is removed.


@dataclasses.dataclass
class Backlog:
    """The nodes of one part that wait for their maintenance, and answer."""

    part: str
    role: Role
    is_open: bool = False  # Until then it stays empty, so that nothing is prepared too early.
    total_count: int = 0
    # Those without a drain, in order. A dict would scan its deleted entries to find the first.
    queue: collections.OrderedDict[str, NodePlan] = dataclasses.field(
        default_factory=collections.OrderedDict
    )
    rack_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    # The same nodes, drained or not, by canary class.
    classes: dict[str, collections.OrderedDict[str, NodePlan]] = dataclasses.field(
        default_factory=dict
    )
    drain_nodes: dict[str, NodePlan] = dataclasses.field(default_factory=dict)
    drain_scopes: dict[str, DrainScope] = dataclasses.field(default_factory=dict)
    # The nodes whose speculative preparation has started.
    prestarted: set[str] = dataclasses.field(default_factory=set)
    baselined: set[str] = dataclasses.field(default_factory=set)
    running_prestart_count: int = 0
    reverted: set[str] = dataclasses.field(default_factory=set)  # They have lost their change.
    # The nodes that may not start now. They are in none of the collections above.
    waiting: WaitTable = dataclasses.field(default_factory=WaitTable)
    unreviewed: dict[str, None] = dataclasses.field(default_factory=dict)  # See `review_waits`.

    @property
    def ready_count(self) -> int:
        return len(self.queue) + len(self.drain_nodes)

    @property
    def remaining_count(self) -> int:
        return self.ready_count + len(self.waiting)

    def get_node(self, name: str) -> NodePlan | None:
        return self.queue.get(name) or self.drain_nodes.get(name) or self.waiting.nodes.get(name)

    def pop_unreviewed_nodes(self, unix_s: float) -> list[NodePlan]:
        names = [*self.unreviewed, *self.waiting.pop_due_nodes(unix_s)]
        self.unreviewed.clear()
        return list(filter(None, map(self.get_node, names)))

    def add_node(self, node: NodePlan, *, is_first: bool) -> None:
        key = get_canary_class(node.hardware_class, node.strategy)
        nodes = self.classes.setdefault(key, collections.OrderedDict())
        nodes[node.name] = node
        nodes.move_to_end(node.name, last=not is_first)
        if node.runs_guests and node.strategy in DRAIN_SCOPES:
            self.drain_nodes[node.name] = node
            self.drain_scopes[node.name] = DRAIN_SCOPES[node.strategy]
        else:
            self.queue[node.name] = node
            self.queue.move_to_end(node.name, last=not is_first)
            self.rack_counts[node.rack] += 1
        self.total_count = max(self.total_count, self.remaining_count)

    def remove_node(self, name: str) -> None:
        self.waiting.remove_node(name)
        if (node := self.get_node(name)) is None:
            return
        key = get_canary_class(node.hardware_class, node.strategy)
        del self.classes[key][name]
        if not self.classes[key]:
            del self.classes[key]
        if self.drain_nodes.pop(name, None):
            del self.drain_scopes[name]
        else:
            del self.queue[name]
            self.rack_counts[node.rack] -= 1
            if not self.rack_counts[node.rack]:
                del self.rack_counts[node.rack]
        for names in (self.reverted, self.prestarted, self.baselined):
            names.discard(name)


@dataclasses.dataclass
class FleetCache:
    state: JournalState = dataclasses.field(repr=False)
    operation: Operation = dataclasses.field(repr=False)
    # All of these are by node.
    nodes: dict[str, Node] = dataclasses.field(default_factory=dict)
    members: dict[str, list[Member]] = dataclasses.field(default_factory=dict)
    statuses: dict[str, NodeStatus] = dataclasses.field(default_factory=dict)
    remaining: dict[str, Mapping[str, NodePlan]] = dataclasses.field(default_factory=dict)
    unreachable: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    mismatches: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    # Whether an observation of the stale node has started. No decision relies on such a node.
    stale: dict[str, bool] = dataclasses.field(default_factory=dict)
    # The revision before which an observation must not have started, or it is outdated.
    min_revisions: dict[str, int] = dataclasses.field(default_factory=dict)
    revision: int = 0
    node_revision: int = 0  # Increases when `nodes` changes.
    attempted_nodes: set[str] = dataclasses.field(default_factory=set)  # They go first.
    drained_hosts: set[str] = dataclasses.field(default_factory=set)  # A switch was not enough.
    backlogs: dict[str, Backlog] = dataclasses.field(default_factory=dict)  # By part.

    def advance_revision(self) -> int:
        self.revision += 1
        return self.revision

    def is_available(self, node: str) -> bool:
        return node not in self.state.deferred_hosts and node not in self.state.maintenances

    def runs_earlier_release(self, node: str) -> bool:
        """Whether the node answers, and has selected a release that the target replaces."""
        status, plan = self.statuses.get(node), self.operation.plan
        releases = {plan.source_release, *plan.replaced_releases}
        return bool(status and node in self.remaining and releases & {*status.selected.values()})

    def is_unchanged_host(self, node: str) -> bool:
        """Whether the host awaits its change, and the operation has changed no part of it."""
        return (
            any(item.runs_guests for item in self.remaining.get(node, {}).values())
            and node not in self.attempted_nodes
            and node not in self.operation.completed_hosts
            and node not in self.operation.soaks.changes
        )

    def has_returning_node(self, part: str) -> bool:
        """Whether a node has left maintenance, and may rejoin the backlog once it is observed."""
        nodes = self.attempted_nodes.intersection(self.stale) - self.operation.retries.keys()
        is_rolled_back = not nodes.isdisjoint(self.operation.rolled_back_hosts)
        return is_rolled_back or any(part in self.remaining.get(node, ()) for node in nodes)

    def invalidate_node(self, node: str) -> None:
        self.min_revisions[node] = self.advance_revision()
        if node in self.nodes and self.is_available(node):
            self.stale[node] = False

    def withdraw_node(self, node: str) -> None:
        """The node is deferred, removed or in maintenance."""
        self.min_revisions[node] = self.advance_revision()
        self.stale.pop(node, None)
        self.unreachable.pop(node, None)
        for backlog in self.backlogs.values():
            backlog.remove_node(node)

    def remove_node(self, node: str) -> None:
        self.withdraw_node(node)
        self.node_revision += 1
        for values in (self.nodes, self.members, self.statuses, self.remaining, self.mismatches):
            values.pop(node, None)

    def complete_node(self, node: str) -> None:
        """The node's gate has shown that it has the whole target."""
        for values in (self.stale, self.members, self.remaining):
            values.pop(node, None)
        self.drained_hosts.discard(node)

    def review_nodes(self, names: Iterable[str]) -> None:
        """Have the rules of `control.waits` evaluated again for `names`."""
        unreviewed = dict.fromkeys(names)
        for backlog in self.backlogs.values():
            backlog.unreviewed |= unreviewed

    def end_waits(self, key: str) -> None:
        """Have the rules evaluated again for the nodes whose Wait has `key`."""
        for backlog in self.backlogs.values():
            backlog.unreviewed |= dict.fromkeys(backlog.waiting.list_nodes(key))

    def set_waits(self, waits: Mapping[NodePlan, Wait | None]) -> list[NodePlan]:
        """Return the nodes whose wait has ended."""
        released = []
        for node, wait in waits.items():
            backlog = self.backlogs[node.role]
            if wait and backlog.get_node(node.name):
                backlog.remove_node(node.name)
                backlog.waiting.add_node(node, wait)
            elif node.name in backlog.waiting.nodes:
                backlog.remove_node(node.name)
                released.append(node)
        self._add_nodes(released)
        return released

    def open_backlog(self, part: str) -> list[NodePlan]:
        """Return the nodes that this adds."""
        backlog = self.backlogs[part]
        if backlog.is_open:
            return []
        backlog.is_open = True
        # An attempt in an earlier part of the role gives no precedence in this one.
        self.attempted_nodes -= {n.name for n in self.nodes.values() if n.role == backlog.role.name}
        backlog.total_count = sum(n.role == backlog.role.name for n in self.operation.plan.nodes)
        return self._update_backlogs(self.remaining)

    def apply_report(self, report: FleetReport, revision: int) -> list[NodePlan]:
        """Return the nodes that this adds to a backlog. The report has started at `revision`."""
        survey, names = report.survey, list[str]()
        for name in self.nodes.keys() - survey.nodes.keys() if report.is_complete else ():
            if self.min_revisions.get(name, 0) < revision:
                self.remove_node(name)
        for name, node in survey.nodes.items():
            is_current = self.min_revisions.get(name, 0) < revision
            if is_current and self._apply_observation(node, report, revision):
                names.append(name)
            elif name not in self.nodes and name not in self.state.removed_nodes:
                self._set_node(node)
                self.invalidate_node(name)
        return self._update_backlogs(names)

    def _set_node(self, node: Node) -> None:
        self.node_revision += self.nodes.get(node.name) != node
        self.nodes[node.name] = node

    def _apply_observation(self, node: Node, report: FleetReport, revision: int) -> bool:
        """Return whether its node agent was asked."""
        name, survey = node.name, report.survey
        is_asked = name in survey.statuses or name in survey.unreachable
        remaining, members = report.remaining.get(name), survey.members.get(name, [])
        has_changed = name not in self.nodes or (
            members != self.members.get(name, [])
            and set(remaining or ()) != set(self.remaining.get(name, ()))
        )
        self._set_node(node)
        if is_asked:
            self.min_revisions[name] = revision
            self.stale.pop(name, None)
            _set_value(self.statuses, name, survey.statuses.get(name))
            _set_value(self.unreachable, name, survey.unreachable.get(name))
        elif has_changed and self.is_available(name):
            self.invalidate_node(name)
        if report.mismatches is not None:
            self.members[name] = members
            _set_value(self.mismatches, name, report.mismatches.get(name))
        has_only_members = report.mismatches is not None and name not in self.statuses
        if name in survey.statuses or has_only_members:
            _set_value(self.remaining, name, remaining)
        return is_asked

    def _update_backlogs(self, names: Iterable[str]) -> list[NodePlan]:
        soaks, added = self.operation.soaks, list[NodePlan]()
        backlogs = [backlog for backlog in self.backlogs.values() if backlog.is_open]
        for name in names:
            is_ready = (
                name in self.statuses and name not in self.unreachable and self.is_available(name)
            )
            for backlog in backlogs:
                node = self.remaining.get(name, {}).get(backlog.part) if is_ready else None
                if node and node.strategy == "switch" and name in self.drained_hosts:
                    node = msgspec.structs.replace(node, strategy="partial_drain")
                waiting = backlog.get_node(name)
                if node and waiting and node.strategy == waiting.strategy:
                    continue
                backlog.remove_node(name)
                if node:
                    added.append(
                        msgspec.structs.replace(node, hardware_class=soaks.get_class(name))
                    )
        self._add_nodes(added)
        self.review_nodes(node.name for node in added)
        return added

    def _add_nodes(self, nodes: Iterable[NodePlan]) -> None:
        for node in order_nodes(nodes, self.operation.policy.canary_hosts):
            backlog = self.backlogs[node.role]
            backlog.add_node(node, is_first=node.name in self.attempted_nodes)
            if (change := self.operation.soaks.changes.get(node.name)) and change.role == node.role:
                backlog.reverted.add(node.name)


def _set_value(values: dict[str, T], node: str, value: T | None) -> None:
    if value is None:
        values.pop(node, None)
    else:
        values[node] = value
