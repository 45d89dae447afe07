"""The policy's selection, stages and disruption budgets, applied to the observed fleet.

A node that a budget blocks until a running maintenance ends stays in its backlog, like one that the
host limit blocks. Only a cause that lasts, such as a dead member, gives it a Wait. Otherwise a
budget over 2,000 hosts would move them all at each start and each end of a maintenance.
"""

import dataclasses
from collections.abc import Collection

from hitless.orchestrator.control.fleet import FleetCache
from hitless.orchestrator.control.placement import Placement, needs_hosts
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.selectors import GROUP_KEY, build_labels, parse_selector
from hitless.orchestrator.model.waits import Wait
from hitless.orchestrator.planning.budgets import BudgetIndex, Group
from hitless.orchestrator.planning.stages import Stage, build_stages


@dataclasses.dataclass
class _StageProgress:
    index: int = 0  # It never decreases: a host that returns to an earlier stage stops no other.
    unfinished_hosts: list[str] = dataclasses.field(default_factory=list)  # Of that stage.


class Constraints:
    def __init__(
        self, fleet: FleetCache, placement: Placement, host_roles: Collection[str]
    ) -> None:
        self.blocked_nodes: frozenset[str] = frozenset()  # By a budget, for whatever cause.
        self.exceeded_groups: list[Group] = []
        self.down_nodes: frozenset[str] = frozenset()  # Unavailable, but not for a maintenance.
        self._fleet, self._placement, self._host_roles = fleet, placement, host_roles
        self._inputs: object = None  # From which the following are built.
        # A key that a selector names and no node has, as after a restore. `!=` would match all.
        self._missing_key = ""
        self._stages: list[Stage] = []
        self._stage_indexes: dict[str, int] = {}  # By selected host.
        self._progress: dict[str, _StageProgress] = {}  # By part.
        self._budgets = BudgetIndex((), {}, {})
        self._unreachable_nodes = self._restarting_nodes = frozenset[str]()
        self._unavailable_nodes: frozenset[str] | None = None
        self._lasting_nodes: frozenset[str] = frozenset()  # No running maintenance returns them.
        self._waiting_nodes: frozenset[str] = frozenset()  # That `_lasting_nodes` block.

    def set_health(self, unreachable: frozenset[str], restarting: frozenset[str]) -> None:
        self._unreachable_nodes, self._restarting_nodes = unreachable, restarting

    def record_return(self, node: str) -> None:
        """`node` has answered since the latest health check."""
        self._unreachable_nodes -= {node}

    def update(self) -> None:
        """Follow the fleet, and have the waits of the nodes that a change concerns reviewed."""
        fleet, placement, policy = self._fleet, self._placement, self._fleet.operation.policy
        revisions = fleet.node_revision, placement.label_revision, fleet.state.label_sequence
        selection = policy.hosts, policy.stages, policy.budgets
        inputs = (selection, revisions) if needs_hosts(policy) else None
        if inputs != self._inputs:
            self._inputs = inputs
            self._rebuild()
        hosts, placement.changed_hosts = placement.changed_hosts, set()
        for host in sorted(hosts):
            if peers := self._budgets.set_guests(host, placement.get_guests(host)):
                self._unavailable_nodes = None
                fleet.review_nodes(sorted(peers))
            fleet.review_nodes((host,))
        if policy.budgets:
            self._update_budgets(self._unreachable_nodes, self._restarting_nodes)
        for backlog in fleet.backlogs.values() if len(self._stages) > 1 else ():
            if backlog.is_open and backlog.role.runs_guests:
                self._advance_stage(backlog.part)

    @property
    def has_missing_label(self) -> bool:
        return bool(self._missing_key)

    def is_selected(self, host: str) -> bool:
        operation = self._fleet.operation
        is_matched = host in self._stage_indexes or not operation.policy.hosts
        return is_matched and host not in operation.rolled_back_hosts

    def find_stage_wait(self, node: NodePlan) -> Wait | None:
        if node.name in self._fleet.operation.rolled_back_hosts:
            return Wait("rolled_back", "`hitless host rollback --undo` lets it change")
        if self._missing_key:
            detail = f"no node has the label {self._missing_key}; run `hitless host label`"
            return Wait("not_selected", detail)
        if not (node.runs_guests and self._stages):
            return None
        policy, index = self._fleet.operation.policy, self._stage_indexes.get(node.name)
        if index is None and policy.hosts:
            return Wait("not_selected", f"does not match --hosts {policy.hosts}")
        if index and index > self._progress.get(node.role, _StageProgress()).index:
            detail = f"is in stage {index + 1} of {len(self._stages)} ({self._stages[index].name})"
            return Wait("stage", detail, key=f"stage:{index}")
        return None

    def find_budget_wait(self, node: str) -> Wait | None:
        group = self._budgets.find_blocking_group(node, self._lasting_nodes)
        return group.build_wait(self._lasting_nodes) if group else None

    def _rebuild(self) -> None:
        fleet, policy = self._fleet, self._fleet.operation.policy
        labels = build_labels(fleet.nodes.values(), self._placement.hosts, fleet.state.labels)
        host_labels = {n: item for n, item in labels.items() if item["role"] in self._host_roles}
        self._stages = build_stages(policy, host_labels) if policy.hosts or policy.stages else []
        self._stage_indexes = {h: i for i, stage in enumerate(self._stages) for h in stage.hosts}
        self._progress.clear()
        keys = set[str]().union(*(parse_selector(text).keys for text in policy.list_selectors()))
        self._missing_key = min(keys.difference((GROUP_KEY,), *labels.values()), default="")
        self._budgets = BudgetIndex(policy.budgets or (), labels, host_labels)
        self._placement.changed_hosts.update(self._placement.hosts)
        self._unavailable_nodes, self.exceeded_groups = None, []
        self.blocked_nodes = self._lasting_nodes = self._waiting_nodes = frozenset()
        fleet.review_nodes(fleet.remaining)

    def _update_budgets(self, unreachable: frozenset[str], restarting: frozenset[str]) -> None:
        state = self._fleet.state
        down = (unreachable - restarting).union(state.deferred_hosts, self._fleet.unreachable)
        lasting = down.union(
            node for node, item in state.maintenances.items() if item.is_suspended or item.is_early
        )
        unavailable = lasting.union(unreachable, state.maintenances)
        self.down_nodes = down
        if (unavailable, lasting) == (self._unavailable_nodes, self._lasting_nodes):
            return
        if lasting != self._lasting_nodes or self._unavailable_nodes is None:
            waiting = self._budgets.find_blocked_nodes(lasting)
            if (waiting, lasting) != (self._waiting_nodes, self._lasting_nodes):
                changed = lasting ^ self._lasting_nodes
                self._fleet.review_nodes(sorted(waiting | self._waiting_nodes | changed))
            self._waiting_nodes = waiting
        self._unavailable_nodes, self._lasting_nodes = unavailable, lasting
        self.exceeded_groups = self._budgets.list_exceeded_groups(unavailable)
        # A member that seems dead may have just returned, and restored its group's margin.
        active = state.maintenances.keys() - lasting
        members = (g.members for g in self.exceeded_groups if g.members.keys() & active)
        self.blocked_nodes = self._budgets.find_blocked_nodes(unavailable).union(*members)

    def _advance_stage(self, part: str) -> None:
        """Amortized, it checks one host. A stage's end is confirmed with all of its hosts."""
        progress = self._progress.setdefault(part, _StageProgress())
        while progress.index < len(self._stages) - 1:
            hosts = progress.unfinished_hosts
            while hosts and not self._is_unfinished(hosts[-1], part):
                hosts.pop()
            if not hosts:
                stage_hosts = self._stages[progress.index].hosts
                hosts += (host for host in stage_hosts if self._is_unfinished(host, part))
            if hosts:
                return
            progress.index += 1
            self._fleet.end_waits(f"stage:{progress.index}")

    def _is_unfinished(self, host: str, part: str) -> bool:
        fleet = self._fleet
        is_remaining = host in fleet.state.maintenances or part in fleet.remaining.get(host, ())
        is_skipped = host in fleet.state.deferred_hosts or host in fleet.operation.rolled_back_hosts
        return is_remaining and not is_skipped
