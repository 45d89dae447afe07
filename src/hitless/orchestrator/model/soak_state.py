"""The part of an operation's state that describes its canaries, step soaks and evidence."""

import dataclasses
from collections.abc import Iterator

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.plan import Strategy


def get_canary_class(hardware_class: str, strategy: Strategy) -> str:
    """A node that is switched in place proves nothing about the platform that the others boot."""
    return f"{hardware_class}\nreboot" if strategy == "reboot" else hardware_class


def is_reboot_class(canary_class: str) -> bool:
    return canary_class.endswith(get_canary_class("", "reboot"))


@dataclasses.dataclass
class SoakState:
    hardware_classes: dict[str, str] = dataclasses.field(default_factory=dict)  # By node.
    # By node, in the order of their completion: its latest completed maintenance.
    changes: dict[str, records.MaintenanceStarted] = dataclasses.field(default_factory=dict)
    # By host: its switch in place, which `changes` lacks while its postponed reboot is due.
    reopened_changes: dict[str, records.MaintenanceStarted] = dataclasses.field(
        default_factory=dict
    )
    # The following two are by part. A canary is a changed node whose class has not soaked.
    canaries: dict[str, set[str]] = dataclasses.field(default_factory=dict)
    soaked_classes: dict[str, set[str]] = dataclasses.field(default_factory=dict)
    start_times: dict[str, float] = dataclasses.field(default_factory=dict)  # By soaking step.
    attempted_steps: set[str] = dataclasses.field(default_factory=set)  # Their soak has started.
    soaked_steps: set[str] = dataclasses.field(default_factory=set)
    comparisons: tuple[Comparison, ...] = ()  # The latest journaled ones.
    past_values: dict[tuple[str, str], float] = dataclasses.field(default_factory=dict)
    # What has to be reverted after harm. A canary in maintenance is listed before its change.
    harmed_nodes: dict[str, tuple[Blocker, ...]] = dataclasses.field(default_factory=dict)
    harmful_steps: list[str] = dataclasses.field(default_factory=list)
    has_harm: bool = False  # Until the operator resumes.
    attempt_index: int = 0  # Counts the resumes after harm, each of which restarts the tests.

    def get_class(self, node: str) -> str:
        return self.hardware_classes.get(node, "")

    def has_soaked(self, part: str, node: str, strategy: Strategy) -> bool:
        """Whether that change has soaked in the hardware class of `node`."""
        return get_canary_class(self.get_class(node), strategy) in self.soaked_classes.get(part, ())

    def list_proven_classes(self, change: records.MaintenanceStarted) -> set[str]:
        """Return the canary classes that a soak of `change` covers. A reboot includes a switch."""
        hardware_class = self.get_class(change.node)
        return {hardware_class, get_canary_class(hardware_class, change.strategy)}

    def find_restorable_change(self, node: str) -> records.MaintenanceStarted | None:
        return self.changes.get(node) or self.reopened_changes.get(node)

    def list_changed_nodes(self, part: str) -> Iterator[str]:
        """Yield the nodes that have the target's `part`, also those whose reboot is due."""
        for changes in (self.changes, self.reopened_changes):
            yield from (node for node, change in changes.items() if change.role == part)

    def add_change(self, start: records.MaintenanceStarted) -> None:
        self.reopened_changes.pop(start.node, None)
        self.changes.pop(start.node, None)
        self.changes[start.node] = start
        if not self.has_soaked(start.role, start.node, start.strategy):
            self.canaries.setdefault(start.role, set()).add(start.node)

    def remove_change(self, node: str, part: str) -> None:
        """After harm, the node's class needs another canary."""
        self.changes.pop(node, None)
        self.reopened_changes.pop(node, None)
        self.canaries.get(part, set()).discard(node)
        classes = (self.get_class(node), get_canary_class(self.get_class(node), "reboot"))
        self.soaked_classes.get(part, set()).difference_update(classes)

    def accept_canaries(self, part: str) -> None:
        self.soaked_classes.setdefault(part, set()).update(self.list_canary_classes(part))
        self.canaries.pop(part, None)

    def list_canary_classes(self, part: str) -> set[str]:
        nodes = self.canaries.get(part, set())
        proven = (self.list_proven_classes(self.changes[n]) for n in nodes if n in self.changes)
        return set(map(self.get_class, nodes)).union(*proven)

    def accept_host_canaries(self) -> None:
        for part, nodes in list(self.canaries.items()):
            if any(self.changes[node].runs_guests for node in nodes & self.changes.keys()):
                self.accept_canaries(part)

    def accept_harm(self) -> None:
        """The operator resumes."""
        self.attempt_index += self.has_harm
        self.has_harm = False
        self.harmed_nodes = {node: self.harmed_nodes[node] for node in self.list_nodes_to_restore()}

    def list_nodes_to_restore(self) -> list[str]:
        return sorted(filter(self.find_restorable_change, self.harmed_nodes))
