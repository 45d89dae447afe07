"""The events that faults wait for, derived from the orchestrator's event feed. No I/O."""

import msgspec

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless_lab.scenario_faults import EventName, Operation, Trigger

ORCHESTRATOR = "orchestrator"
DATABASE = "database"
DATABASE_AGENT = "database_agent"


class LabEvent(msgspec.Struct, frozen=True):
    name: EventName
    node: str = ""  # With `component`, the subject: what a fault without a target hits.
    component: str = ""
    value: float = 0  # Of a ratio.
    related_components: tuple[str, ...] = ()  # These also pass the `component` filter.
    reason: str = ""
    fault: str = ""
    guest_id: str = ""


def match_trigger(trigger: Trigger, event: LabEvent, operation: Operation) -> bool:
    """A ratio matches each time that it is reported at or above the trigger's value."""
    return (
        trigger.event == event.name
        and event.value >= (trigger.value or 0) - 1e-9
        and trigger.component in (None, event.component, *event.related_components)
        and (trigger.host is None or event.node == f"host-{trigger.host}")
        and (trigger.network_node is None or event.node == f"network-{trigger.network_node}")
        and trigger.reason in (None, event.reason)
        and trigger.fault in (None, event.fault)
        and trigger.operation in (None, operation)
    )


class EventTranslator:
    def __init__(self) -> None:
        self.operation: Operation = "upgrade"
        self.plan: Plan | None = None
        self.completed_nodes: set[str] = set()  # In the current operation.
        self._nodes: dict[str, NodePlan] = {}
        self._totals: dict[str, int] = {}  # Node counts by role.
        self._completed_counts: dict[str, int] = {}
        self._blockers: set[tuple[str, str]] = set()

    def translate_event(self, event: records.Event) -> list[LabEvent]:
        match event.record if isinstance(event, records.Entry) else event:
            case records.OperationStarted(plan=plan):
                return self._start_operation(plan)
            case records.StepStarted(step=step) if step.startswith("expand"):
                return [LabEvent("expand_started", component=ORCHESTRATOR)]
            case records.StepProgress(step, completed, total) if step.startswith("migrate"):
                return [LabEvent("rows_migrated_ratio", "", ORCHESTRATOR, completed / (total or 1))]
            case records.StepFinished(step=step) if step.startswith("migrate"):
                return [LabEvent("rows_migrated_ratio", "", ORCHESTRATOR, 1)]
            case records.StepFinished(step="commit_contract"):
                return [LabEvent("contract_committed", component=ORCHESTRATOR)]
            case records.MaintenanceStarted(node, "host", "reboot" | "partial_drain"):
                return [LabEvent("drain_started", node, "", 0, self._list_components("host"))]
            case records.CopyAheadStarted(node):
                return [LabEvent("copy_ahead_started", node, "", 0, self._list_components("host"))]
            case records.MaintenanceEnded(node, "completed"):
                return self._complete_node(node)
            case records.ActionStarted(node, "switch") if node in self._nodes:
                return self._start_switch(node)
            case records.ActionStarted(node, "reboot"):
                return [LabEvent("reboot_started", node)]
            case records.ActionObserved(node) if node in self._nodes:
                components = self._list_components(self._nodes[node].role)
                return [LabEvent("step_effect_observed", node, ORCHESTRATOR, 0, components)]
            case records.Paused(blockers):
                return self._report_blockers({(item.reason, item.subject) for item in blockers})
            case records.Resumed():
                self._blockers.clear()
            case records.ReadyToFinalize():
                return [LabEvent("contract_ready", component=ORCHESTRATOR)]
            case records.OperationFinished("rolled_back"):
                return [LabEvent("rollback_completed", component=ORCHESTRATOR)]
        return []

    def _start_operation(self, plan: Plan) -> list[LabEvent]:
        if plan.direction == "rollback":
            self.operation = "rollback"
        elif self.plan is not None:
            self.operation = "second_upgrade"
        self.plan, self.completed_nodes, self._blockers = plan, set(), set()
        self._nodes = {node.name: node for node in plan.nodes}
        roles = [node.role for node in plan.nodes]
        self._totals = {role: roles.count(role) for role in set(roles)}
        self._completed_counts = dict.fromkeys(self._totals, 0)
        return [LabEvent("upgrade_started", component=ORCHESTRATOR)]

    def _list_components(self, role: str) -> tuple[str, ...]:
        components = self.plan.components if self.plan else ()
        return tuple(component.name for component in components if role in component.roles)

    def _start_switch(self, node: str) -> list[LabEvent]:
        components = self._list_components(self._nodes[node].role)
        events = [
            LabEvent("handoff_started", node, "hypervisor"),
            LabEvent("flow_programming_started", node, "network_agent"),
        ]
        return [event for event in events if event.component in components]

    def _complete_node(self, node: str) -> list[LabEvent]:
        if node in self.completed_nodes or node not in self._nodes or self.plan is None:
            return []
        self.completed_nodes.add(node)
        role = self._nodes[node].role
        self._completed_counts[role] += 1

        def get_ratio(roles: tuple[str, ...]) -> float:
            completed_count = sum(self._completed_counts.get(name, 0) for name in roles)
            return completed_count / sum(self._totals.get(name, 0) for name in roles)

        events = [
            LabEvent("component_done_ratio", node, component.name, get_ratio(component.roles))
            for component in self.plan.components
            if role in component.roles
        ]
        if role == "host":
            events.append(LabEvent("hosts_done_ratio", node, value=get_ratio((role,))))
        if len(self.completed_nodes) == len(self._nodes):
            events.append(LabEvent("all_members_upgraded", component=ORCHESTRATOR))
        return events

    def _report_blockers(self, blockers: set[tuple[str, str]]) -> list[LabEvent]:
        events = []
        for reason, subject in sorted(blockers - self._blockers):
            node, _, component = subject.partition("/")
            if node in self._nodes:
                events.append(LabEvent("pause_reported", node, component, reason=reason))
            else:
                events.append(LabEvent("pause_reported", reason=reason, guest_id=subject))
        self._blockers = blockers
        return events
