"""When the faults took the database's primary, and when they left it without a safe quorum.

The faults say which nodes are connected. PostgreSQL itself says which node was the primary, and
when a restarted one had caught up.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from hitless_lab.checker.history import DatabaseState, Fault
from hitless_lab.checker.limits import MAX_FAILOVER_OUTAGE_S, MAX_WRITE_OUTAGE_S
from hitless_lab.checker.timeline import (
    PARTITIONS,
    STOPPING_ACTIONS,
    Interval,
    Timeline,
    get_fault_window,
    merge_intervals,
    overlaps_any,
)

DATABASE_COMPONENTS = ("", "database", "database_agent")
CATCH_UP_EVIDENCE_S = 1.0  # For this long, a node must be the primary or a current standby.
_POLL_TOLERANCE_S = 0.5
_DISABLING_ACTIONS = (*STOPPING_ACTIONS, "reboot", "fill_disk", "slow_disk")
# PostgreSQL exits if it cannot write its WAL.
_RESTARTING_ACTIONS = ("sigkill", "power_loss", "reboot", "fill_disk")


def is_isolating(fault: Fault) -> bool:
    """Whether `fault` cuts or slows the whole management link of its nodes."""
    return fault.action in (*PARTITIONS, "slow_link") and fault.network in ("", "management")


def _select_intervals(
    intervals: Iterable[Interval], predicate: Callable[[float], bool]
) -> list[Interval]:
    """Return when `predicate` holds. Its value may change only at the bounds of `intervals`."""
    bounds = sorted({-math.inf, math.inf, *itertools.chain(*intervals)})
    return merge_intervals(
        Interval(start, end)
        for start, end in itertools.pairwise(bounds)
        if predicate(math.nextafter(start, end))
    )


class DatabaseModel:
    def __init__(self, timeline: Timeline) -> None:
        self._periods = timeline.history.database_periods
        node_count = timeline.run.scenario.fleet.control_node_count
        self.nodes = [f"control-{index}" for index in range(node_count)]
        self._down: dict[str, list[Interval]] = defaultdict(list)
        self._cuts: dict[frozenset[str], list[Interval]] = defaultdict(list)  # By pair of nodes.
        self._restarts: dict[str, list[Interval]] = defaultdict(list)
        for fault in timeline.history.faults:
            for node in set(fault.nodes).intersection(self.nodes):
                self._add_fault(fault, node)
        self._fault_windows = [*itertools.chain(*self._down.values(), *self._cuts.values())]
        self._recoveries = merge_intervals(self._list_periods(self.nodes, "replaying", "cloning"))
        # A failover may begin in each of these.
        self.primary_losses: list[Interval] = []
        for node in self.nodes:
            self._add_primary_losses(node)
        # A loss that only killed processes explain needs no timeout to be detected.
        other_faults = [
            get_fault_window(fault, 0)
            for fault in timeline.history.faults
            if set(fault.nodes).intersection(self.nodes)
            and fault.component in DATABASE_COMPONENTS
            and not (fault.action == "sigkill" and fault.component)
        ]
        self._failovers = [
            loss for loss in self.primary_losses if overlaps_any(other_faults, *loss)
        ]
        # From a restart, or from its loss as the primary, until the node has caught up.
        self._stale = {
            node: [Interval(start, self._find_catch_up(node, end)) for start, end in restarts]
            for node, restarts in self._restarts.items()
        }
        windows = [*self._fault_windows, *itertools.chain(*self._stale.values())]
        self.quorum_losses = _select_intervals(windows, lambda time: not self._has_quorum(time))
        # Each of `quorum_losses`, until the writes must have resumed.
        self.suspensions = [
            Interval(start, self._get_resume_deadline(end)) for start, end in self.quorum_losses
        ]

    def list_missing_nodes(self, time: float) -> list[str]:
        """Return the nodes that are down, or have not caught up."""
        return [
            node
            for node in self.nodes
            if not self._is_up(node, time) or overlaps_any(self._stale.get(node, []), time, time)
        ]

    def postpone_deadline(self, start: float, limit_s: float) -> float:
        """Return the end of a time limit that starts again after each suspension within it."""
        deadline = start + limit_s
        for item in self.suspensions:
            if item.overlaps(start, deadline):
                deadline = max(deadline, item.end + limit_s)
        return deadline

    def get_outage_deadline(self, start: float) -> float:
        """Return when a write had to succeed again, after one failed at `start`."""
        deadline = start + MAX_WRITE_OUTAGE_S
        if overlaps_any(self._failovers, start, deadline):
            deadline = start + MAX_FAILOVER_OUTAGE_S
        for item in self.suspensions:
            if item.overlaps(start, deadline):
                deadline = max(deadline, item.end)
        return deadline

    def get_recovery_s(self) -> float:
        """Return the WAL replay and clone time that extended the suspensions."""
        return sum(
            suspension.end - loss.end - MAX_FAILOVER_OUTAGE_S
            for loss, suspension in zip(self.quorum_losses, self.suspensions, strict=True)
            if loss.end < math.inf
        )

    def _add_fault(self, fault: Fault, node: str) -> None:
        window = get_fault_window(fault, 0)
        if fault.peer:
            self._cuts[frozenset((node, fault.peer))].append(window)
        elif fault.component in DATABASE_COMPONENTS:
            if fault.action in _DISABLING_ACTIONS or is_isolating(fault):
                self._down[node].append(window)
            if fault.action in _RESTARTING_ACTIONS:
                self._restarts[node].append(window)

    def _add_primary_losses(self, node: str) -> None:
        def is_lost(time: float) -> bool:
            peers = [peer for peer in self.nodes if peer != node]
            is_cut_off = bool(peers) and all(self._is_cut(node, peer, time) for peer in peers)
            return is_cut_off or not self._is_up(node, time)

        for loss in _select_intervals(self._fault_windows, is_lost):
            for period in self._list_periods([node], "primary"):
                if period.widen(_POLL_TOLERANCE_S).overlaps(*loss):
                    end = min(loss.end, period.end) + MAX_WRITE_OUTAGE_S
                    self.primary_losses.append(Interval(max(loss.start, period.start), end))
                    if period.end < loss.end + MAX_WRITE_OUTAGE_S:  # It was deposed.
                        self._restarts[node].append(Interval(period.end, max(period.end, loss.end)))

    def _list_periods(self, nodes: list[str], *states: DatabaseState) -> list[Interval]:
        return [
            Interval(item.start, item.end)
            for item in self._periods
            if item.node in nodes and item.state in states
        ]

    def _find_catch_up(self, node: str, returned: float) -> float:
        """Return when `node` was seen to have caught up, or else when it had to.

        It needs an answer from every other node.
        """
        times = [math.inf]
        for window in _select_intervals(self._fault_windows, self._is_every_node_up):
            for period in self._list_periods([node], "primary", "current"):
                time = max(returned, window.start, period.start) + CATCH_UP_EVIDENCE_S
                if time <= min(window.end, period.end):
                    times.append(time)
        for window in _select_intervals(self._fault_windows, self._is_fully_connected):
            if (time := self._get_resume_deadline(max(returned, window.start))) <= window.end:
                times.append(time)
        return min(times)

    def _get_resume_deadline(self, connected: float) -> float:
        deadline = connected + MAX_FAILOVER_OUTAGE_S
        for item in self._recoveries:
            if item.overlaps(connected, deadline):
                deadline += item.end - max(item.start, connected)
        return deadline

    def _is_up(self, node: str, time: float) -> bool:
        return not overlaps_any(self._down[node], time, time)

    def _is_cut(self, first: str, second: str, time: float) -> bool:
        return overlaps_any(self._cuts[frozenset((first, second))], time, time)

    def _is_every_node_up(self, time: float) -> bool:
        return all(self._is_up(node, time) for node in self.nodes)

    def _are_linked(self, nodes: Iterable[str], time: float) -> bool:
        return not any(self._is_cut(*pair, time) for pair in itertools.combinations(nodes, 2))

    def _is_fully_connected(self, time: float) -> bool:
        return self._is_every_node_up(time) and self._are_linked(self.nodes, time)

    def _has_quorum(self, time: float) -> bool:
        voters = set(self.nodes).difference(self.list_missing_nodes(time))
        majorities = itertools.combinations(voters, len(self.nodes) // 2 + 1)
        return self._is_fully_connected(time) or any(
            self._are_linked(majority, time) for majority in majorities
        )
