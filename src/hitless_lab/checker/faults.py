"""Which limits an injected fault suspends, for whom and for how long. See docs/checker.md."""

import math
from collections import defaultdict

from hitless_lab.checker.canaries import DefectAnalysis
from hitless_lab.checker.database import DATABASE_COMPONENTS, DatabaseModel
from hitless_lab.checker.history import Fault
from hitless_lab.checker.limits import MAX_FAILOVER_OUTAGE_S, MAX_HANDOFF_PAUSE_S
from hitless_lab.checker.timeline import (
    ORDERLY_ACTIONS,
    PARTITIONS,
    STOPPING_ACTIONS,
    Interval,
    Timeline,
    get_fault_window,
    get_lifetime,
    overlaps_any,
)
from hitless_lab.defects.model import resolve_defect
from hitless_lab.scenario_faults import REPLICATION_ACTIONS

HYPERVISOR_WATCHDOG_S = 3.0
HYPERVISOR_RECOVERY_S = 5.0
NETWORK_NODE_RECOVERY_S = 5.0  # From the start of the fault: traffic must leave the node.
LINK_RECOVERY_S = 5.0
STORAGE_RECOVERY_S = 10.0
AGENT_RECOVERY_S = 10.0
API_RECOVERY_S = 5.0
_STORAGE_ACTIONS = ("fill_disk", "slow_disk")
_DISRUPTIVE_ACTIONS = (
    *(*STOPPING_ACTIONS, *ORDERLY_ACTIONS, *PARTITIONS, *_STORAGE_ACTIONS, *REPLICATION_ACTIONS),
    *("slow_link", "set_rack_uplink", "reset_connections"),
)
_API_LOAD_ACTIONS = ("hold_read_transaction", "set_api_rate")


class FaultModel:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._guest_windows: dict[str, list[Interval]] = defaultdict(list)
        self._disk_windows: dict[str, list[Interval]] = defaultdict(list)
        self._slow_windows: dict[str, list[tuple[Interval, float]]] = defaultdict(list)
        self._gateway_windows: list[Interval] = []
        self._storage_windows: list[Interval] = []
        self._node_windows: dict[str, list[Interval]] = defaultdict(list)
        self._isolation_windows: dict[str, list[Interval]] = defaultdict(list)
        self.database = DatabaseModel(timeline)
        self._control_windows = list(self.database.suspensions)
        self.serving_windows: list[Interval] = []  # An API process or its proxy is hit.
        self.database_windows = list(self.database.suspensions)  # Or a part of the database is.
        self.refusal_windows: list[Interval] = []  # First attempts may be refused.
        self.lost_guests: dict[str, float] = {}  # When an injected power loss ended each.
        for fault in timeline.history.faults:
            if fault.action in _DISRUPTIVE_ACTIONS:
                for node in fault.nodes:
                    self._add_fault(fault, node, timeline.run.roles.get(node, ""))
            elif fault.action == "slow_host":
                self._add_slow_hosts(fault)
            elif fault.action in _API_LOAD_ACTIONS:
                self.refusal_windows.append(get_fault_window(fault, API_RECOVERY_S))
        defect = resolve_defect(timeline.run.scenario.upgrade.defect)
        self.defect_analysis = DefectAnalysis(timeline, defect) if defect else None
        if defect == resolve_defect("drops_packets"):
            self._add_defective_canary()

    def get_network_windows(self, guest_id: str) -> list[Interval]:
        """Return when the time and loss limits of G4 to G7 are suspended for the guest."""
        return self._gateway_windows + self._guest_windows.get(guest_id, [])

    def get_disk_windows(self, guest_id: str) -> list[Interval]:
        own_windows = self._disk_windows.get(guest_id, [])
        return self.get_network_windows(guest_id) + self._storage_windows + own_windows

    def get_speed_ratio(self, guest_id: str, window: Interval) -> float:
        """Return the least share of the time in which `slow_host` let the guest run."""
        items = self._slow_windows.get(guest_id, ())
        return min((ratio for slowed, ratio in items if slowed.overlaps(*window)), default=1)

    def get_delivery_windows(self, nodes: set[str]) -> list[Interval]:
        """Return when a change of desired state may not reach `nodes`."""
        return self._control_windows + [
            w for node in nodes for w in self._node_windows.get(node, [])
        ]

    def get_isolation_windows(self, hosts: set[str]) -> list[Interval]:
        """Return when one of `hosts` is stopped, off or partitioned, with no recovery time.

        The loss of the database's quorum isolates every host from the control plane.
        """
        own_windows = [w for host in hosts for w in self._isolation_windows.get(host, [])]
        return self.database.quorum_losses + own_windows

    def _add_fault(self, fault: Fault, node: str, role: str) -> None:
        network = fault.network or ("management" if fault.action in PARTITIONS else "")
        stops = fault.action in (*STOPPING_ACTIONS, "reboot")
        if role == "host":
            self._add_host_fault(fault, node, network)
        elif role == "network":
            self._node_windows[node].append(get_fault_window(fault, AGENT_RECOVERY_S))
            if (stops and not fault.component) or network in ("tenant", "public"):
                self._gateway_windows.append(get_fault_window(fault, NETWORK_NODE_RECOVERY_S, 0))
        elif role == "storage":
            self._storage_windows.append(get_fault_window(fault, STORAGE_RECOVERY_S))
        elif role == "control":
            self._add_control_fault(fault)

    def _add_control_fault(self, fault: Fault) -> None:
        window = get_fault_window(fault, MAX_FAILOVER_OUTAGE_S)
        self.refusal_windows.append(window)
        if fault.component in ("orchestrator", "server"):
            return
        self._control_windows.append(window)
        if fault.component in DATABASE_COMPONENTS:
            self.database_windows.append(window)
        is_database_only = fault.action in (*_STORAGE_ACTIONS, *REPLICATION_ACTIONS)
        if fault.component in ("", "api", "haproxy") and not is_database_only:
            self.serving_windows.append(get_fault_window(fault, API_RECOVERY_S))

    def _add_host_fault(self, fault: Fault, node: str, network: str) -> None:
        timeline, stops = self._timeline, fault.action in STOPPING_ACTIONS
        migration_only = network == "migration" or fault.action == "set_rack_uplink"
        if not migration_only:
            self._node_windows[node].append(get_fault_window(fault, AGENT_RECOVERY_S))
            if network or (stops and not fault.component):
                self._isolation_windows[node].append(get_fault_window(fault, 0))
        windows = self._guest_windows
        if stops and fault.component == "hypervisor":
            # The node agent replaces a stopped hypervisor, unless it is itself hit.
            supervised = not any(
                node in other.nodes
                and other.component == "node_agent"
                and get_fault_window(other, 0).overlaps(
                    *get_fault_window(fault, HYPERVISOR_RECOVERY_S)
                )
                for other in timeline.history.faults
            )
            max_duration_s = HYPERVISOR_WATCHDOG_S if fault.action == "sigstop" else 0
            window = get_fault_window(fault, HYPERVISOR_RECOVERY_S, max_duration_s)
            if not supervised:
                window = Interval(window.start, max(w.end for w in self._get_node_faults(node)))
        elif (stops and not fault.component) or network == "tenant" or migration_only:
            window = get_fault_window(fault, LINK_RECOVERY_S)
        elif network == "storage":
            window, windows = get_fault_window(fault, STORAGE_RECOVERY_S), self._disk_windows
        else:
            return
        for process in timeline.host_processes.get(node, []):
            guest_id, lifetime = process.guest_id, get_lifetime(process)
            if not lifetime.overlaps(*window):
                continue
            if not migration_only or overlaps_any(
                timeline.get_migration_intervals(guest_id), *window
            ):
                windows[guest_id].append(window)
            serving = process in timeline.guest_chains[guest_id][-1:]
            if fault.action == "power_loss" and serving and lifetime.end < math.inf:
                self.lost_guests[guest_id] = window.start

    def _add_slow_hosts(self, fault: Fault) -> None:
        window, planned = get_fault_window(fault, 0), self._timeline.run.scenario.faults
        # A fault from outside the scenario declares no ratio.
        ratio = next((item.speed_ratio for item in planned if item.id == fault.fault_id), 0) or 0
        for node in fault.nodes:
            for process in self._timeline.host_processes.get(node, []):
                start, end = get_lifetime(process)
                if window.overlaps(start, end):
                    slowed = Interval(max(start, window.start), min(end, window.end))
                    self._slow_windows[process.guest_id].append((slowed, ratio))

    def _add_defective_canary(self) -> None:
        """The defective hypervisor is a fault on the first host whose gate fails, and no other."""
        failed = [item for item in self._timeline.list_maintenances("host") if item.failure_times]
        for item in failed:
            if item.node == min(failed, key=lambda other: other.start).node:
                window = Interval(item.start - MAX_HANDOFF_PAUSE_S, item.end + LINK_RECOVERY_S)
                for process in self._timeline.host_processes.get(item.node, []):
                    self._guest_windows[process.guest_id].append(window)

    def _get_node_faults(self, node: str) -> list[Interval]:
        faults = [fault for fault in self._timeline.history.faults if node in fault.nodes]
        return [
            get_fault_window(fault, HYPERVISOR_WATCHDOG_S + HYPERVISOR_RECOVERY_S)
            for fault in faults
        ]
