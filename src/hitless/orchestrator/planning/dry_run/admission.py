"""Applies the policy's selection, stages and disruption budgets to a dry run."""

import collections
from collections.abc import Collection, Mapping, Set

import msgspec

from hitless.orchestrator.driver import Blocker, Node
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.selectors import build_labels
from hitless.orchestrator.planning.budgets import build_budget_index
from hitless.orchestrator.planning.stages import build_stages
from hitless.placement.model import Host


class FleetFacts(msgspec.Struct, frozen=True):
    """What the policy's selectors and budgets need besides the hosts."""

    labels: dict[str, dict[str, str]] = {}  # By node. A missing one has only the built-in labels.
    unavailable_nodes: frozenset[str] = frozenset()  # Dead or deferred.
    rolled_back_hosts: frozenset[str] = frozenset()


class Admission:
    def __init__(self, plan: Plan, hosts: Mapping[str, Host], facts: FleetFacts) -> None:
        nodes = (Node(node.name, node.role, "", node.rack) for node in plan.nodes)
        labels = build_labels(nodes, hosts, {}) | facts.labels
        host_labels = {node: item for node, item in labels.items() if node in hosts}
        self.stages = build_stages(plan.policy, host_labels)
        self._facts, self._hosts = facts, hosts
        budgets = plan.policy.budgets or ()
        self._budgets = build_budget_index(budgets, labels, host_labels, hosts if budgets else {})
        self._indexes = {host: i for i, stage in enumerate(self.stages) for host in stage.hosts}
        self._remaining: dict[int, set[str]] = collections.defaultdict(set)  # By stage.
        for node in filter(self.is_selected, plan.nodes):
            if node.name in self._indexes:
                self._remaining[self._indexes[node.name]].add(node.name)

    def is_selected(self, node: NodePlan) -> bool:
        is_matched = node.name in self._indexes or node.name not in self._hosts
        return is_matched and node.name not in self._facts.rolled_back_hosts

    def find_blocked_nodes(self, nodes: Collection[NodePlan]) -> tuple[list[Blocker], Set[str]]:
        """Return the budgets' blockers, and all nodes that they stop, also in later stages."""
        unavailable, blockers = self._facts.unavailable_nodes, list[Blocker]()
        for node in nodes:
            if group := self._budgets.find_blocking_group(node.name, unavailable):
                blockers.append(group.build_wait(unavailable).build_blocker(node.name))
        names = {item.subject for item in blockers}
        index = min((self._indexes[n] for n in names & self._indexes.keys()), default=None)
        later_stages = self.stages[index + 1 :] if index is not None else ()
        return blockers, names.union(*(stage.hosts for stage in later_stages))

    def list_excluded_hosts(self, maintenances: Collection[str]) -> Set[str]:
        """Return the hosts that may not start beside `maintenances`."""
        first_index = min(self._remaining, default=0)
        later = (hosts for index, hosts in self._remaining.items() if index > first_index)
        unavailable = self._facts.unavailable_nodes.union(maintenances)
        return self._budgets.find_blocked_nodes(unavailable).union(*later)

    def update_guests(self, host: Host) -> None:
        self._budgets.set_guests(host.name, (*host.guests, *host.incoming))

    def complete_host(self, host: str) -> None:
        hosts = self._remaining[index := self._indexes[host]]
        hosts.remove(host)
        if not hosts:
            del self._remaining[index]
