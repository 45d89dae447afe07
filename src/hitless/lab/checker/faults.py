"""Which limits an injected fault suspends, for whom and for how long. See docs/checker.md."""

import itertools
import math
from collections import defaultdict

from hitless.lab.checker.history import Fault
from hitless.lab.checker.limits import MAX_FAILOVER_OUTAGE_S, MAX_HANDOFF_PAUSE_S
from hitless.lab.checker.timeline import Interval, Timeline, get_fault_end, get_lifetime

HYPERVISOR_WATCHDOG_S = 3.0
HYPERVISOR_RECOVERY_S = 5.0
NETWORK_NODE_RECOVERY_S = 5.0  # From the start of the fault: traffic must leave the node.
LINK_RECOVERY_S = 5.0
STORAGE_RECOVERY_S = 10.0
AGENT_RECOVERY_S = 10.0
API_RECOVERY_S = 5.0
_STOPPING_ACTIONS = ("sigkill", "sigstop", "power_loss")
_ORDERLY_ACTIONS = ("reboot", "restart_with_release")  # On a host, guests must not notice these.
_PARTITIONS = ("partition_control_network", "partition_network")
_DISRUPTIVE_ACTIONS = (
    *_STOPPING_ACTIONS,
    *_ORDERLY_ACTIONS,
    *_PARTITIONS,
    "fill_disk",
    "set_rack_uplink",
    "reset_connections",
)
_DATABASE_COMPONENTS = ("", "database", "postgres", "patroni", "etcd")


def _get_window(fault: Fault, recovery_s: float, max_duration_s: float = math.inf) -> Interval:
    """Starts early enough for a probe that was in flight when the fault hit."""
    end = min(get_fault_end(fault), fault.started + max_duration_s)
    return Interval(fault.started - MAX_HANDOFF_PAUSE_S, end + recovery_s)


def overlaps_any(windows: list[Interval], start: float, end: float) -> bool:
    return any(window.overlaps(start, end) for window in windows)


class FaultModel:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._guest_windows: dict[str, list[Interval]] = defaultdict(list)
        self._disk_windows: dict[str, list[Interval]] = defaultdict(list)
        self._gateway_windows: list[Interval] = []
        self._storage_windows: list[Interval] = []
        self._node_windows: dict[str, list[Interval]] = defaultdict(list)
        self._isolation_windows: dict[str, list[Interval]] = defaultdict(list)
        self._control_windows: list[Interval] = []
        self._control_outages: list[tuple[str, Interval]] = []
        self.api_windows: list[Interval] = []  # The serving process or the database is hit.
        self.failover_windows: list[Interval] = []  # The primary's node may be lost.
        self.lost_guests: dict[str, float] = {}  # When an injected power loss ended each.
        for fault in timeline.history.faults:
            if fault.action in _DISRUPTIVE_ACTIONS:
                for node in fault.nodes:
                    self._add_fault(fault, node, timeline.run.roles.get(node, ""))
        if timeline.run.scenario.upgrade.defect == "drops_packets":
            self._add_defective_canary()
        self._quorum_losses = self._find_quorum_losses()
        self.quorum_loss_windows = [
            Interval(start, end + MAX_FAILOVER_OUTAGE_S) for start, end in self._quorum_losses
        ]

    def get_network_windows(self, guest_id: str) -> list[Interval]:
        """Return when the time and loss limits of G4 to G7 are suspended for the guest."""
        return self._gateway_windows + self._guest_windows.get(guest_id, [])

    def get_disk_windows(self, guest_id: str) -> list[Interval]:
        own_windows = self._disk_windows.get(guest_id, [])
        return self.get_network_windows(guest_id) + self._storage_windows + own_windows

    def get_delivery_windows(self, nodes: set[str]) -> list[Interval]:
        """Return when a change of desired state may not reach `nodes`."""
        return self._control_windows + [
            w for node in nodes for w in self._node_windows.get(node, [])
        ]

    def get_isolation_windows(self, hosts: set[str]) -> list[Interval]:
        """Return when one of `hosts` is stopped, off or partitioned, with no recovery time.

        The loss of half of the control nodes isolates every host from the control plane.
        """
        own_windows = [w for host in hosts for w in self._isolation_windows.get(host, [])]
        return self._quorum_losses + own_windows

    def _add_fault(self, fault: Fault, node: str, role: str) -> None:
        network = fault.network or ("management" if fault.action in _PARTITIONS else "")
        stops = fault.action in (*_STOPPING_ACTIONS, "reboot")
        if role == "host":
            self._add_host_fault(fault, node, network)
        elif role == "network":
            self._node_windows[node].append(_get_window(fault, AGENT_RECOVERY_S))
            if (stops and not fault.component) or network in ("tenant", "public"):
                self._gateway_windows.append(_get_window(fault, NETWORK_NODE_RECOVERY_S, 0))
        elif role == "storage":
            self._storage_windows.append(_get_window(fault, STORAGE_RECOVERY_S))
        elif role == "control" and fault.component not in ("orchestrator", "server"):
            self._add_control_fault(fault, node)

    def _add_control_fault(self, fault: Fault, node: str) -> None:
        if fault.component in _DATABASE_COMPONENTS:
            window = _get_window(fault, MAX_FAILOVER_OUTAGE_S)
            self.api_windows.append(window)
            self._control_outages.append((node, _get_window(fault, 0)))
            if (fault.action, bool(fault.component)) != ("sigkill", True):
                self.failover_windows.append(window)
        else:
            window = _get_window(fault, AGENT_RECOVERY_S)
            if fault.component in ("api", "haproxy"):
                self.api_windows.append(_get_window(fault, API_RECOVERY_S))
        self._control_windows.append(window)

    def _add_host_fault(self, fault: Fault, node: str, network: str) -> None:
        timeline, stops = self._timeline, fault.action in _STOPPING_ACTIONS
        migration_only = network == "migration" or fault.action == "set_rack_uplink"
        if not migration_only:
            self._node_windows[node].append(_get_window(fault, AGENT_RECOVERY_S))
            if network or (stops and not fault.component):
                self._isolation_windows[node].append(_get_window(fault, 0))
        windows = self._guest_windows
        if stops and fault.component == "hypervisor":
            # The node agent replaces a stopped hypervisor, unless it is itself hit.
            supervised = not any(
                node in other.nodes
                and other.component == "node_agent"
                and _get_window(other, 0).overlaps(*_get_window(fault, HYPERVISOR_RECOVERY_S))
                for other in timeline.history.faults
            )
            max_duration_s = HYPERVISOR_WATCHDOG_S if fault.action == "sigstop" else 0
            window = _get_window(fault, HYPERVISOR_RECOVERY_S, max_duration_s)
            if not supervised:
                window = Interval(window.start, max(w.end for w in self._get_node_faults(node)))
        elif (stops and not fault.component) or network == "tenant" or migration_only:
            window = _get_window(fault, LINK_RECOVERY_S)
        elif network == "storage":
            window, windows = _get_window(fault, STORAGE_RECOVERY_S), self._disk_windows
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

    def _add_defective_canary(self) -> None:
        """The defective hypervisor is a fault on the first host whose gate fails, and no other."""
        failed = [item for item in self._timeline.list_maintenances("host") if item.failed]
        for item in failed:
            if item.node == min(failed, key=lambda other: other.start).node:
                window = Interval(item.start - MAX_HANDOFF_PAUSE_S, item.end + LINK_RECOVERY_S)
                for process in self._timeline.host_processes.get(item.node, []):
                    self._guest_windows[process.guest_id].append(window)

    def _get_node_faults(self, node: str) -> list[Interval]:
        faults = [fault for fault in self._timeline.history.faults if node in fault.nodes]
        return [
            _get_window(fault, HYPERVISOR_WATCHDOG_S + HYPERVISOR_RECOVERY_S) for fault in faults
        ]

    def _find_quorum_losses(self) -> list[Interval]:
        """Return when at least half of the control nodes were hit together."""
        required_count = math.ceil(self._timeline.run.scenario.fleet.control_node_count / 2)
        losses = []
        for group in itertools.combinations(self._control_outages, required_count):
            start, end = max(w.start for _, w in group), min(w.end for _, w in group)
            if start < end and len({node for node, _ in group}) == required_count:
                losses.append(Interval(start, end))
        return losses
