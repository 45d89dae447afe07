"""Finds the nodes whose maintenance would exceed a disruption budget.

A group has members: nodes, or the guests of an anti-affinity group. A member is unavailable with
its node. Each query costs time for the groups of the unavailable nodes, and for no other.
"""

import dataclasses
from collections.abc import Collection, Iterable, Mapping, Set

from hitless.orchestrator.model.policy import Budget
from hitless.orchestrator.model.selectors import GROUP_KEY, Labels, parse_selector
from hitless.orchestrator.model.waits import Wait
from hitless.placement.model import Guest, Host

_MAX_NAMED_COUNT = 3  # Of the unavailable nodes in one message.


@dataclasses.dataclass(eq=False)
class Group:
    name: str
    budget: Budget
    has_guests: bool
    members: dict[str, set[str]] = dataclasses.field(default_factory=dict)  # By node.

    def count_members(self) -> int:
        """A migrating guest is a member on two hosts."""
        return len(set().union(*self.members.values()) if self.has_guests else self.members)

    def find_lost_members(self, nodes: Set[str]) -> set[str]:
        return set().union(*(self.members[node] for node in self.members.keys() & nodes))

    def count_spare_members(self, lost_members: Set[str]) -> int:
        return self.budget.get_max_unavailable(self.count_members()) - len(lost_members)

    def blocks_node(self, node: str, unavailable: Set[str]) -> bool:
        """A maintenance that makes no further member unavailable is never blocked."""
        lost = self.find_lost_members(unavailable)
        return len(self.members[node] - lost) > max(self.count_spare_members(lost), 0)

    def find_blocked_nodes(self, unavailable: Set[str]) -> Set[str]:
        if self.has_guests:
            return {node for node in self.members if self.blocks_node(node, unavailable)}
        if self.count_spare_members(self.find_lost_members(unavailable)) > 0:
            return frozenset()
        return self.members.keys() - unavailable

    def build_wait(self, unavailable: Set[str]) -> Wait:
        total_count, nodes = self.count_members(), sorted(self.members.keys() & unavailable)
        required_count = total_count - self.budget.get_max_unavailable(total_count)
        available_count = total_count - len(self.find_lost_members(unavailable))
        text = (
            f"{self.name or 'the fleet'} needs {required_count} available members,"
            f" and has {available_count} of {total_count}"
        )
        names = ", ".join(nodes[:_MAX_NAMED_COUNT]) + ", ..." * (len(nodes) > _MAX_NAMED_COUNT)
        return Wait("disruption_budget", f"{text}; unavailable: {names}" if nodes else text)


class BudgetIndex:
    """A selector without the key `role` selects only among `host_labels`."""

    def __init__(
        self,
        budgets: Collection[Budget],
        labels: Mapping[str, Labels],
        host_labels: Mapping[str, Labels],
    ) -> None:
        self._groups_by_node: dict[str, dict[Group, None]] = {}
        self._guest_budgets = [budget for budget in budgets if budget.has_guests]
        self._guest_groups: dict[str, list[Group]] = {}  # By ID, one for each matching budget.
        for budget in (budget for budget in budgets if not budget.has_guests):
            selector = parse_selector(budget.selector)
            candidates = labels if "role" in selector.keys else host_labels
            for name, nodes in selector.split_nodes(candidates).items():
                group = Group(name, budget, False, {node: {node} for node in nodes})
                for node in nodes:
                    self._groups_by_node.setdefault(node, {})[group] = None

    def set_guests(self, host: str, guests: Iterable[Guest]) -> set[str]:
        """Return the hosts of each group that this changes."""
        members: dict[Group, set[str]] = {}
        for guest in guests if self._guest_budgets else ():
            for group in self._get_guest_groups(guest.group_id) if guest.running else ():
                members.setdefault(group, set()).add(guest.guest_id)
        groups, hosts = self._groups_by_node.setdefault(host, {}), set[str]()
        for group in [*groups, *members]:
            if not group.has_guests or group.members.get(host) == members.get(group):
                continue
            if group in members:
                group.members[host], groups[group] = members[group], None
            else:
                del group.members[host], groups[group]
            hosts.update(group.members, (host,))
        return hosts

    def list_groups(self, nodes: Iterable[str]) -> Collection[Group]:
        return {group: None for node in nodes for group in self._groups_by_node.get(node, ())}

    def find_blocking_group(self, node: str, unavailable: Set[str]) -> Group | None:
        groups = self._groups_by_node.get(node, ())
        return next((group for group in groups if group.blocks_node(node, unavailable)), None)

    def find_blocked_nodes(self, unavailable: Set[str]) -> frozenset[str]:
        """Omit the nodes of groups with no unavailable member, which may allow no loss at all."""
        groups = self.list_groups(unavailable)
        return frozenset().union(*(group.find_blocked_nodes(unavailable) for group in groups))

    def list_exceeded_groups(self, unavailable: Set[str]) -> list[Group]:
        return [
            group
            for group in self.list_groups(sorted(unavailable))
            if group.count_spare_members(group.find_lost_members(unavailable)) < 0
        ]

    def _get_guest_groups(self, group_id: str) -> list[Group]:
        if group_id not in self._guest_groups:
            self._guest_groups[group_id] = [
                Group(f"{GROUP_KEY}={group_id}", budget, True)
                for budget in self._guest_budgets
                if group_id and parse_selector(budget.selector).matches({GROUP_KEY: group_id})
            ]
        return self._guest_groups[group_id]


def build_budget_index(
    budgets: Collection[Budget],
    labels: Mapping[str, Labels],
    host_labels: Mapping[str, Labels],
    hosts: Mapping[str, Host],
) -> BudgetIndex:
    index = BudgetIndex(budgets, labels, host_labels)
    for name, host in hosts.items():
        index.set_guests(name, (*host.guests, *host.incoming))
    return index
