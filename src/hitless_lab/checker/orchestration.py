"""O1 to O4, S1 and S2. Effects come from the process table and the nodes' power events."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from hitless.orchestrator.model import records
from hitless_lab.checker.deferrals import find_last_deferral, get_reboot_deadline
from hitless_lab.checker.faults import FaultModel
from hitless_lab.checker.findings import Finding, describe_missed_deadline
from hitless_lab.checker.history import Process
from hitless_lab.checker.limits import (
    MAX_PAUSE_REACTION_S,
    MAX_TAKEOVER_S,
    MAX_WRITE_OUTAGE_S,
    REPORT_DELAY_S,
)
from hitless_lab.checker.timeline import (
    RESTART_TIMEOUT_S,
    Interval,
    Maintenance,
    PausePeriod,
    Succession,
    Timeline,
    get_fault_end,
    get_fault_window,
    get_lifetime,
    overlaps_any,
)
from hitless_lab.defects.model import resolve_defect

# The manifests' start_timeout_s, and the time until the node agent has replaced the process.
_MAX_START_DURATION_S = 30 + RESTART_TIMEOUT_S
_COMPONENTS = {
    "control": ("api", "scheduler", "conductor"),
    "network": ("network_agent",),
    "host": ("compute_agent", "network_agent", "storage_agent", "hypervisor"),
}


def _get_operation_index(timeline: Timeline, time: float) -> int:
    return bisect.bisect([item.start for item in timeline.operations], time) - 1


def _count_failures(timeline: Timeline, node: str, time: float) -> int:
    """Return the failed attempts on `node` in the operation at `time`. Each permits one more."""
    index = _get_operation_index(timeline, time)
    return sum(
        item.start <= time and _get_operation_index(timeline, failed) == index
        for item in timeline.maintenances.get(node, [])
        for failed in item.failure_times
    )


def _is_being_restored(timeline: Timeline, node: str, time: float) -> bool:
    """Whether `time` is in a maintenance of `node` that failed, or in the one that follows it."""
    maintenances = timeline.maintenances.get(node, [])
    return any(
        overlaps_any(
            (item.interval.widen(timeline.tolerance_s) for item in maintenances[index : index + 2]),
            time,
            time,
        )
        for index, failed in enumerate(maintenances)
        if failed.failure_times
    )


def _is_start_without_database(timeline: Timeline, faults: FaultModel, process: Process) -> bool:
    """Whether `process` could not register for lack of a quorum, so that its start timed out."""
    lifetime = get_lifetime(process)
    follows_fault = timeline.find_process_fault(process.node, process.component, lifetime.start)
    is_starting = follows_fault and lifetime.end - lifetime.start <= _MAX_START_DURATION_S
    return any(
        item.contains(lifetime.end) and (item.contains(lifetime.start) or is_starting)
        for item in faults.database.suspensions
    )


def _is_injected(timeline: Timeline, switch: Succession) -> bool:
    return any(
        fault.action == "restart_with_release"
        and switch.successor.node in fault.nodes
        and fault.started <= switch.time <= get_fault_end(fault) + RESTART_TIMEOUT_S
        for fault in timeline.history.faults
    )


def _is_older(timeline: Timeline, process: Process, other: Process) -> bool:
    get_rank = timeline.run.scenario.upgrade.get_rank
    return get_rank(process.release) < get_rank(other.release)


def _list_reverts(timeline: Timeline) -> list[Succession]:
    """Return the changes of release that the lab caused, by a switch or by an old or empty disk."""
    faults = [fault for fault in timeline.history.faults if fault.disk != "intact"]

    def is_from_disk(item: Succession) -> bool:
        return _is_older(timeline, item.successor, item.predecessor) and any(
            item.successor.node in fault.nodes
            and item.predecessor.started < fault.started < item.successor.started
            for fault in faults
        )

    return [
        item
        for item in timeline.list_service_successions()
        if item.successor.release != item.predecessor.release
        and (is_from_disk(item) or _is_injected(timeline, item))
    ]


def _count_earlier_reverts(
    timeline: Timeline, reverts: list[Succession], switch: Succession
) -> int:
    """Each one calls for one more switch of that service, in the same operation."""
    service = (switch.successor.node, switch.successor.component)
    return sum(
        (item.successor.node, item.successor.component) == service
        and item.time < switch.time
        and _get_operation_index(timeline, item.time) == _get_operation_index(timeline, switch.time)
        for item in reverts
    )


def _list_switches(timeline: Timeline) -> list[Succession]:
    """Return the changes of release that the lab did not inject itself."""
    reverts = _list_reverts(timeline)
    return [
        item
        for item in timeline.list_service_successions()
        if item.predecessor.release != item.successor.release and item not in reverts
    ]


def check_effects(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O1: no effect occurs twice."""
    counts, reverts = Counter[tuple[int, str, str]](), _list_reverts(timeline)
    for item in _list_switches(timeline):
        node, component, release = (
            item.successor.node,
            item.successor.component,
            item.successor.release,
        )
        key = (_get_operation_index(timeline, item.time), node, f"{component} to release {release}")
        counts[key] += 1
        permitted_count = 1 + _count_earlier_reverts(timeline, reverts, item)
        if counts[key] > permitted_count + _count_failures(timeline, node, item.time):
            yield Finding("O1", item.time, f"{node} switched {key[2]} twice")
    for item in timeline.list_service_successions():
        old, exited = item.predecessor, item.overlap.end
        offs = timeline.power_offs.get(old.node, [])
        if old.release == item.successor.release and not (
            timeline.find_process_fault(old.node, old.component, exited)
            or _is_being_restored(timeline, old.node, exited)
            or _is_start_without_database(timeline, faults, old)
            or any(old.started < time < item.successor.started for time in offs)
        ):
            detail = (
                f"{old.node}/{old.component} of release {old.release} restarted without a fault"
            )
            yield Finding("O1", exited, detail)
    injected = [
        fault for fault in timeline.history.faults if fault.action in ("reboot", "power_loss")
    ]
    for event in timeline.history.power_events:
        if event.event != "reboot" or any(
            event.node in fault.nodes and fault.started <= event.time <= get_fault_end(fault)
            for fault in injected
        ):
            continue
        maintenances = timeline.maintenances.get(event.node, [])
        started = max((item.start for item in maintenances if item.start <= event.time), default=0)
        # By its maintenance: a rollback lets the upgrade's reboot finish, and then reboots again.
        # That reboot may even begin after the rollback's start, so its intent dates it.
        intent_times = (
            entry.time
            for entry in timeline.entries
            if isinstance(action := entry.record, records.ActionStarted)
            and (action.node, action.action) == (event.node, "reboot")
            and started <= entry.time <= event.time
        )
        requested = max(intent_times, default=event.time)
        key = (_get_operation_index(timeline, requested), event.node, f"{started}")
        total_key = (_get_operation_index(timeline, started), event.node, "reboot")
        counts[key] += 1
        counts[total_key] += key[0] == total_key[0]
        failure_count = _count_failures(timeline, event.node, event.time)
        if max(counts[key], counts[total_key]) > 1 + failure_count:
            yield Finding("O1", event.time, f"{event.node} rebooted twice")
        if not overlaps_any([item.interval for item in maintenances], event.time, event.time):
            yield Finding("O2", event.time, f"{event.node} rebooted outside maintenance")
    yield from _check_final_cordons(timeline)


def _check_final_cordons(timeline: Timeline) -> Iterator[Finding]:
    if timeline.run.final_state != "paused" and (sample := timeline.get_final_schema_sample()):
        drained_nodes = {
            node
            for fault in timeline.history.faults
            if fault.action == "drain_host" and fault.ended is None
            for node in fault.nodes
        }
        for node in sample.cordoned_guests.keys() - drained_nodes:
            yield Finding("O1", timeline.run.finished, f"{node} stays in maintenance")


def list_takeovers(timeline: Timeline, faults: FaultModel) -> list[Interval]:
    """Return, for each loss of the leader while the database was up, the time without one."""
    takeovers, history, database = [], timeline.history, faults.database
    outages = [
        Interval(item.start, item.end + MAX_WRITE_OUTAGE_S) for item in database.primary_losses
    ]
    outages += database.suspensions
    losses = [
        fault
        for fault in history.faults
        if fault.component == "orchestrator" and fault.action in ("sigkill", "sigstop")
    ]
    for fault in losses:
        end = min(
            (time for _, time in history.leader_epochs if time > fault.started),
            default=timeline.run.load_stopped,
        )
        if fault.action == "sigstop" and get_fault_end(fault) < end:
            end = get_fault_end(fault)  # The leader itself returned first.
        is_overlapped = any(
            other is not fault and other.started < end and get_fault_end(other) + 1 > fault.started
            for other in losses
        )
        if not is_overlapped and not overlaps_any(outages, fault.started, end):
            takeovers.append(Interval(fault.started, end))
    return takeovers


def check_takeovers(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O1: another leader answers in time."""
    for start, end in list_takeovers(timeline, faults):
        if end - start > MAX_TAKEOVER_S:
            detail = f"no leader answered for {end - start:.1f} s"
            delay = describe_missed_deadline(start, start + MAX_TAKEOVER_S, end)
            yield Finding("O1", start, detail, delays=(delay,))


def _find_excess(intervals: Iterable[Interval], limit: int) -> float | None:
    """Return the first time at which over `limit` intervals overlap."""
    count = 0
    for time, change in sorted(e for item in intervals for e in ((item.start, 1), (item.end, -1))):
        if (count := count + change) > limit:
            return time
    return None


def check_order(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O2: the journal's intervals respect the limits, and every real switch lies in one."""
    upgrade, run = timeline.run.scenario.upgrade, timeline.run
    groups: dict[tuple[str, int], list[Interval]] = defaultdict(list)
    for item in timeline.list_maintenances("host"):
        groups["hosts", upgrade.max_hosts_in_maintenance] += item.list_slot_intervals()
        if limit := upgrade.max_hosts_in_maintenance_per_rack:
            groups[f"hosts of {run.hosts[item.node].rack}", limit] += item.list_slot_intervals()
    for role in ("control", "network"):
        groups[f"{role} nodes", 1] = [item.interval for item in timeline.list_maintenances(role)]
    for (name, limit), intervals in groups.items():
        if (time := _find_excess(intervals, limit)) is not None:
            yield Finding("O2", time, f"over {limit} {name} were in maintenance")
    control_times: dict[tuple[int, bool], list[float]] = defaultdict(list)
    other_switches, reverts = [], _list_reverts(timeline)
    for switch in _list_switches(timeline):
        old, new = switch.predecessor, switch.successor
        intervals = [
            item.interval.widen(timeline.tolerance_s)
            for item in timeline.maintenances.get(new.node, [])
        ]
        if not overlaps_any(intervals, switch.overlap.end, switch.time):
            detail = f"{new.node}/{new.component} switched to release {new.release}"
            yield Finding("O2", switch.time, f"{detail} outside maintenance")
        key = (_get_operation_index(timeline, switch.time), _is_older(timeline, old, new))
        if (
            _is_being_restored(timeline, new.node, switch.time)
            or timeline.find_process_fault(old.node, old.component, switch.time)
            or _count_earlier_reverts(timeline, reverts, switch)
        ):
            continue
        if run.roles[new.node] == "control":
            control_times[key].append(switch.time)
        else:
            other_switches.append((key, switch))
    for key, switch in other_switches:
        if times := control_times.get(key):
            # An upgrade takes the control nodes first, and a rollback takes them last.
            early_s = max(times) - switch.time if key[1] else switch.time - min(times)
            if early_s > timeline.tolerance_s:
                order = "before the last" if key[1] else "after the first"
                detail = f"{switch.successor.node} switched {order} control node"
                yield Finding("O2", switch.time, detail)


def _list_active_actions(timeline: Timeline, node: str, time: float) -> list[str]:
    return [
        fault.action
        for fault in timeline.history.faults
        if node in fault.nodes and get_fault_window(fault, REPORT_DELAY_S).contains(time)
    ]


def _is_restoration(timeline: Timeline, maintenance: Maintenance) -> bool:
    """Whether it only took a canary back from an upgrade's release, as O6 requires of a pause."""
    operations = [item for item in timeline.operations if item.start <= maintenance.start]
    if not (maintenance.follows_harm and operations and operations[-1].direction == "upgrade"):
        return False
    period, release = maintenance.interval.widen(timeline.tolerance_s), operations[-1].release
    defect = resolve_defect(timeline.run.scenario.upgrade.defect)
    # The defective service can exit and restart until its switch. O1 judges that restart.
    defective_service = (defect.component, release) if defect else None
    are_restored = [
        item.predecessor.release == release
        and _is_older(timeline, item.successor, item.predecessor)
        for item in timeline.list_service_successions()
        if item.successor.node == maintenance.node
        and period.contains(item.time)
        and any((process.component, process.release) != defective_service for process in item)
    ]
    return bool(are_restored) and all(are_restored)


def check_pauses(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """O4."""
    expected = timeline.run.scenario.expected
    permitted = (*expected.required_pauses, *expected.allowed_pauses)
    blockers = [item for pause in timeline.pauses for item in pause.blockers.items()]
    for (reason, subject), time in blockers:
        actions = {None, *_list_active_actions(timeline, subject.partition("/")[0], time)}
        if not any(item.matches(reason, subject) and item.during in actions for item in permitted):
            yield Finding("O4", time, f"unexpected pause {reason} of {subject}")
    for item in expected.required_pauses:
        if not any(item.matches(*blocker) for blocker, _ in blockers):
            yield Finding("O4", timeline.run.finished, f"the pause {item.reason} never occurred")
    maintenances = [item for items in timeline.maintenances.values() for item in items]
    for pause in timeline.pauses:
        for maintenance in maintenances:
            if pause.start < maintenance.start < pause.end and not _is_restoration(
                timeline, maintenance
            ):
                detail = f"{maintenance.node} entered maintenance during a pause"
                yield Finding("O4", maintenance.start, detail)
        yield from _check_reaction(timeline, faults, pause)


def _check_reaction(
    timeline: Timeline, faults: FaultModel, pause: PausePeriod
) -> Iterator[Finding]:
    """An unreachable member is reported in time, and the pause ends after its return."""
    database, resumed = faults.database, pause.end
    nodes = {subject.partition("/")[0] for _, subject in pause.blockers}.union(database.nodes)
    # The lab's operator resumes only after all faults have ended.
    ends = [
        get_fault_end(fault)
        for fault in timeline.history.faults
        if fault.started < resumed and (pause.needs_resume or nodes.intersection(fault.nodes))
    ]
    for (reason, subject), reported in pause.blockers.items():
        node = subject.partition("/")[0]
        causes = [f for f in timeline.history.faults if node in f.nodes and f.started <= reported]
        if reason != "member_unreachable" or not causes:
            continue
        operation = timeline.operations[_get_operation_index(timeline, reported)]
        start = max(causes[-1].started, operation.start)
        is_first = reported == pause.start  # A later blocker adds to a pause that is reported.
        is_deferred, deferral_time = find_last_deferral(timeline, node, reported)
        if is_deferred:  # The deferral has reported it, until it is undone.
            reported = deferral_time
            start = max(start, get_reboot_deadline(timeline, node, reported))
        else:
            start = max(start, deferral_time)
        if is_first and reported > database.postpone_deadline(start, MAX_PAUSE_REACTION_S):
            yield Finding("O4", reported, f"{subject} was reported after {reported - start:.0f} s")
        only_reason = all(other == reason for other, _ in pause.blockers)
        if only_reason and resumed > database.postpone_deadline(max(ends), MAX_PAUSE_REACTION_S):
            detail = f"the pause went on for {resumed - max(ends):.0f} s after {subject} returned"
            yield Finding("O4", resumed, detail)


def check_outcome(timeline: Timeline, faults: FaultModel) -> Iterator[Finding]:
    """S1, S2 and O3: the final state, the deadline, and the code that runs after each operation."""
    run, scenario = timeline.run, timeline.run.scenario
    if not timeline.history.requests:
        return
    if run.final_state != scenario.expected.final_state:
        promise = "O3" if timeline.history.requests[-1].kind == "rollback" else "S2"
        detail = f"the final state is {run.final_state}, not {scenario.expected.final_state}"
        yield Finding(promise, run.finished, detail)
    if (
        timeline.operations
        and run.final_state != "paused"
        and (
            (duration_s := timeline.operations[-1].end - timeline.baseline_end)
            > scenario.deadline_s
        )
    ):
        detail = f"the run took {duration_s:.0f} s, over deadline_s={scenario.deadline_s:g}"
        yield Finding("S2", run.finished, detail)
    for operation in (item for item in timeline.operations if item.finished):
        promise = "O3" if operation.direction == "rollback" else "S1"
        for (node, component), chain in timeline.service_chains.items():
            serving = [chain[0]] + [
                item.successor
                for item in map(Succession, chain, chain[1:])
                if item.time <= operation.end + timeline.tolerance_s
            ]
            late = chain[0].started > operation.end
            if (
                serving[-1].release != operation.release
                and not (late or timeline.get_removal_time(node, component) <= operation.end)
            ) and not timeline.find_process_fault(node, component, operation.end):
                detail = f"{node}/{component} ran release {serving[-1].release}"
                yield Finding(promise, operation.end, f"{detail} after the {operation.direction}")
    if run.final_state in ("finalized", "rolled_back") and timeline.operations:
        yield from _check_final_processes(timeline)
    elif run.final_state == "paused" and timeline.pauses:
        yield from _check_eligible_hosts(timeline)


def _check_eligible_hosts(timeline: Timeline) -> Iterator[Finding]:
    """A run that ends waiting for deferred hosts has changed each one without a lasting fault."""
    run, release = timeline.run, timeline.operations[-1].release
    is_waiting = any(
        reason == "member_version_mismatch" for reason, _ in timeline.pauses[-1].blockers
    )
    if not (is_waiting and run.scenario.upgrade.max_deferred_hosts):
        return
    running = {(p.node, p.component, p.release) for p in timeline.history.processes if not p.exited}
    for node in sorted(run.hosts.keys() - timeline.list_lost_nodes()):
        for component in _COMPONENTS["host"]:
            if (node, component, release) not in running:
                yield Finding("S1", run.finished, f"{node}/{component} lacks release {release}")


def _check_final_processes(timeline: Timeline) -> Iterator[Finding]:
    run, release = timeline.run, timeline.operations[-1].release
    promise = "S1" if run.final_state == "finalized" else "O3"
    running = [p for p in timeline.history.processes if p.release and p.exited is None]

    def is_removed(node: str, component: str) -> bool:
        return timeline.get_removal_time(node, component) <= run.finished

    running = [item for item in running if not is_removed(item.node, item.component)]
    for item in running:
        if item.release != release:
            detail = f"{item.node}/{item.component} of release {item.release} remains"
            yield Finding(promise, run.finished, detail)
    present = {(item.node, item.component) for item in running}
    for node, role in run.roles.items():
        for component in _COMPONENTS.get(role, ()):
            if (node, component) not in present and not (
                is_removed(node, component)
                or timeline.find_process_fault(node, component, run.finished)
            ):
                yield Finding(promise, run.finished, f"{node}/{component} does not run")
