"""Predicts how long a plan takes, what blocks it, and the smallest host limit that fits."""

import bisect
import collections
import dataclasses
import math
import statistics
from collections.abc import Callable, Collection, Mapping

import msgspec
from msgspec.structs import replace

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DRAIN_SCOPES
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import (
    Forecast,
    NodePlan,
    Plan,
    PlanStep,
    StageForecast,
    Strategy,
    WindowForecast,
)
from hitless.orchestrator.model.policy import MAX_BASELINE_S, recommend_deferral_limit
from hitless.orchestrator.model.timing import Measurement
from hitless.orchestrator.planning.drain.guests import (
    MIGRATION_OVERHEAD_S,
    find_guest_blocker,
    list_guests,
)
from hitless.orchestrator.planning.drain.links import get_drain_rate
from hitless.orchestrator.planning.dry_run.admission import Admission, FleetFacts
from hitless.orchestrator.planning.dry_run.calendar import Calendar, CalendarDryRun, Timetable
from hitless.orchestrator.planning.dry_run.schedule import (
    DryRun,
    DryRunInputs,
    DryRunResult,
    perform_dry_run,
)
from hitless.orchestrator.planning.schedule import list_ramp_intervals_s, overlaps_next_canaries
from hitless.orchestrator.planning.unmigratable import find_postponement_cause
from hitless.placement.model import Host

# Orders of magnitude, measured on the built-in cloud. The backfill overlaps the hosts.
HOST_SWITCH_S = 0.15
NODE_SWITCH_S = 0.5
FIXED_STEPS_S = 1.0
_DRY_RUN_TIMEOUT_S = 60.0
_SEARCH_TIMEOUT_S = 2.0  # After it, the durations for further host limits are estimated.
_MAX_MIGRATION_FACTOR = 10.0  # The planner cancels a migration that is much slower.
# The time of one maintenance without its migrations, by part of a role and strategy.
FixedDurations = Mapping[tuple[str, Strategy], float]


class ForecastInputs(msgspec.Struct, frozen=True):
    plan: Plan
    hosts: dict[str, Host]
    soaked_steps: frozenset[str] = frozenset()
    measurements: tuple[Measurement, ...] = ()  # They replace the expected durations.
    needs_smallest_limit: bool = True
    ramp_intervals_s: tuple[float, ...] = ()  # Of an operation that is under way.
    unix_s: float = 0  # Needed if the policy depends on the calendar.
    window_end: float | None = None  # Of an operation that is under way.
    facts: FleetFacts = msgspec.field(default_factory=FleetFacts)


def compute_forecast(
    inputs: ForecastInputs, get_elapsed_s: Callable[[], float] = lambda: 0
) -> Forecast:
    """Run the drain planner on a copy of the hosts, without churn or faults."""
    admission = Admission(inputs.plan, inputs.hosts, inputs.facts)
    planned_names = {node.name for node in inputs.plan.nodes}
    selected = list(filter(admission.is_selected, inputs.plan.nodes))
    selected_names = {node.name for node in selected}
    blockers, blocked_names = admission.find_blocked_nodes(selected)
    inputs = replace(inputs, hosts=_reset_hosts(inputs))
    plan = replace(inputs.plan, nodes=tuple(n for n in selected if n.name not in blocked_names))
    forecast = _forecast_nodes(replace(inputs, plan=plan), get_elapsed_s)
    stages = (
        StageForecast(stage.name, tuple(filter(selected_names.__contains__, stage.hosts)))
        for stage in (admission.stages if plan.policy.stages else ())
    )
    return replace(
        forecast,
        blockers=(*forecast.blockers, *blockers),
        stages=tuple(stage for stage in stages if stage.hosts),
        unselected_hosts=tuple(sorted(planned_names - selected_names)),
    )


def _reset_hosts(inputs: ForecastInputs) -> dict[str, Host]:
    pending = {node.name for node in inputs.plan.nodes}
    return {name: _reset_host(host, name in pending) for name, host in inputs.hosts.items()}


def _forecast_nodes(inputs: ForecastInputs, get_elapsed_s: Callable[[], float]) -> Forecast:
    """The plan has only the nodes that the policy lets change."""
    inputs, postponements = _postpone_reboots(inputs)
    plan, policy, soaked_steps = inputs.plan, inputs.plan.policy, inputs.soaked_steps
    fixed_s = {**_list_expected_durations_s(plan), **_average_fixed_durations_s(inputs)}
    dry_run, guest_blockers = _build_dry_run(inputs, fixed_s)
    has_host_soaked = all(f"role:{n.role}" in soaked_steps for n in plan.nodes if n.runs_guests)
    is_analyzed = plan.is_analyzed(policy)
    # The canaries' soak is the first wave's, and also follows a wave that is the only one.
    soak_s = policy.soak_s * max(len(plan.wave_sizes) - 1, is_analyzed and not has_host_soaked)
    step_soaks_s = _compute_step_soaks_s(plan, soaked_steps) if is_analyzed else {}

    def run_with_limit(limit: int) -> DryRunResult:
        limited_policy = replace(policy, max_hosts_in_maintenance=limit, blackouts=msgspec.UNSET)
        limited = dataclasses.replace(dry_run, plan=replace(dry_run.plan, policy=limited_policy))
        deadline_s = get_elapsed_s() + _DRY_RUN_TIMEOUT_S
        return perform_dry_run(lambda: DryRun(limited, lambda: get_elapsed_s() > deadline_s))

    def compute_total_s(hosts_s: float) -> float:
        return _add_other_nodes(plan, fixed_s, hosts_s + soak_s, step_soaks_s)

    result = run_with_limit(policy.max_hosts_in_maintenance)
    duration_s, smallest_limit = compute_total_s(result.duration_s), None
    windows, finish_time, window_s = tuple[WindowForecast, ...](), None, policy.window_s
    follow_calendar = None
    if policy.depends_on_calendar:
        calendar = Calendar(plan, _find_first_window(inputs))
        if policy.is_scheduled and calendar.windows:
            window_s = max(item.end - item.start for item in calendar.windows[:7])
        before_s = _compute_hosts_start_s(plan, fixed_s, step_soaks_s)
        after_s = max(duration_s - before_s - result.duration_s - dry_run.canary_soak_s, 0)
        if result.is_extrapolated:
            finish_time = calendar.add_open_time(inputs.unix_s, duration_s)
        else:
            start_time = calendar.add_open_time(inputs.unix_s, before_s)

            def follow_calendar(limit: int) -> tuple[tuple[WindowForecast, ...], float]:
                limited = replace(dry_run.plan.policy, max_hosts_in_maintenance=limit)
                run = dataclasses.replace(dry_run, plan=replace(dry_run.plan, policy=limited))
                timetable = Timetable(calendar, start_time, inputs.unix_s + (policy.notice_s or 0))
                return _forecast_windows(run, timetable, result, after_s)

            windows, finish_time = follow_calendar(policy.max_hosts_in_maintenance)
    if inputs.needs_smallest_limit:
        smallest_limit = _find_smallest_limit(
            {policy.max_hosts_in_maintenance: result},
            max(len(dry_run.plan.nodes), 1),
            lambda hosts_s: compute_total_s(hosts_s) <= window_s,
            run_with_limit,
            lambda: get_elapsed_s() < _SEARCH_TIMEOUT_S,
        )
    if (
        smallest_limit
        and follow_calendar is not None
        and (finish_time == math.inf or not policy.schedule)
    ):
        own_limit = policy.max_hosts_in_maintenance
        smallest_limit = _find_finishing_limit(
            range(smallest_limit, max(len(dry_run.plan.nodes), 1) + 1),
            lambda limit: (
                (limit >= own_limit and finish_time != math.inf)
                or follow_calendar(limit)[1] != math.inf
            ),
        )
    return Forecast(
        duration_s=duration_s,
        soak_s=round(duration_s - _add_other_nodes(plan, fixed_s, result.duration_s, {}), 3),
        fits_window=duration_s <= window_s,
        smallest_host_limit=smallest_limit,
        recommended_deferral_limit=recommend_deferral_limit(sum(n.runs_guests for n in plan.nodes)),
        effective_host_limit=max(result.peak_host_count, 1),
        migrated_mib=result.migrated_mib,
        blockers=tuple(dict.fromkeys((*result.blockers, *guest_blockers))),
        limiting_pool=result.limiting_pool,
        is_extrapolated=result.is_extrapolated,
        is_constrained=result.is_constrained,
        postponements=postponements,
        windows=windows,
        finish_time=None if finish_time == math.inf else finish_time,
    )


def _find_finishing_limit(limits: range, is_finishing: Callable[[int], bool]) -> int | None:
    """A duration that fits the window may still not fit beside the blackouts and notices."""
    if is_finishing(limits[0]):
        return limits[0]
    if not is_finishing(limits[-1]):
        return None
    return limits[bisect.bisect_left(limits, True, 1, len(limits) - 1, key=is_finishing)]


def _find_first_window(inputs: ForecastInputs) -> Interval:
    """It is empty if no window is open now."""
    window_end = inputs.window_end or inputs.plan.policy.get_window_end(inputs.unix_s)
    return Interval(inputs.unix_s, window_end)


def _forecast_windows(
    dry_run: DryRunInputs, timetable: Timetable, unlimited: DryRunResult, after_s: float
) -> tuple[tuple[WindowForecast, ...], float]:
    """Repeat the dry run `unlimited` within the calendar. `after_s` follows the last host."""
    if timetable.start_time == math.inf:
        return (), math.inf
    result = perform_dry_run(lambda: CalendarDryRun(dry_run, lambda: False, timetable))
    calendar, start_times = timetable.calendar, timetable.host_start_times
    finish_time = calendar.add_open_time(max(timetable.end_time, timetable.start_time), after_s)
    last_time = max(start_times.values(), default=0)
    is_blocked = bool(result.blockers and unlimited.blockers)  # The forecast names that cause.
    if len(start_times) < len(dry_run.plan.nodes) and not is_blocked:
        finish_time = math.inf
    windows = tuple(
        WindowForecast(
            item.start,
            item.end,
            tuple(name for name, time in start_times.items() if item.start <= time < item.end),
        )
        for item in calendar.windows
        if item.start <= (last_time if finish_time == math.inf else finish_time)
    )
    return windows, finish_time


def _postpone_reboots(inputs: ForecastInputs) -> tuple[ForecastInputs, tuple[Blocker, ...]]:
    """Apply the policy for the guests that cannot migrate, and return those that it covers."""
    plan, nodes, postponements = inputs.plan, [], list[Blocker]()
    if plan.policy.unmigratable_guests != "postpone_reboot":
        return inputs, ()
    for node in plan.nodes:
        host = inputs.hosts.get(node.name) if node.strategy == "reboot" else None
        blockers = _find_guest_blockers(plan, node, host) if host else []
        if host and find_postponement_cause(host, {item.subject: item for item in blockers}):
            postponements += blockers
            can_switch = all(guest.handoff for guest in host.guests)
            node = replace(node, strategy="switch" if can_switch else "partial_drain")
        nodes.append(node)
    return replace(inputs, plan=replace(plan, nodes=tuple(nodes))), tuple(postponements)


def _find_guest_blockers(plan: Plan, node: NodePlan, host: Host) -> list[Blocker]:
    guests = list_guests(host, scope) if (scope := DRAIN_SCOPES.get(node.strategy)) else []
    throttle_ratio = plan.policy.max_throttle_ratios.get(host.pool, 0)
    return [*filter(None, (find_guest_blocker(guest, host, throttle_ratio) for guest in guests))]


def _find_smallest_limit(
    results: dict[int, DryRunResult],
    max_limit: int,
    fits_window: Callable[[float], bool],
    run_with_limit: Callable[[int], DryRunResult],
    has_time: Callable[[], bool],
) -> int | None:
    """Estimate it from the dry runs so far, and check the estimate with another one.

    Spare memory can make a higher limit useless, so one above the policy's is always checked.
    """

    def is_expected_to_fit(limit: int) -> bool:
        fitting = [known for known, item in results.items() if fits_window(item.duration_s)]
        if fitting and limit >= min(fitting):
            return True
        if limit <= max(results.keys() - fitting, default=0):
            return False
        known = min(results, key=lambda item: abs(item - limit))
        result = results[known]
        if result.peak_host_count < min(known, limit):
            return fits_window(result.duration_s)
        return fits_window(result.duration_s + result.slot_s * (1 / limit - 1 / known))

    while True:
        limit = bisect.bisect_left(range(max_limit + 1), True, 1, key=is_expected_to_fit)
        unchecked = [n for n in (limit, limit - 1) if 1 <= n <= max_limit and n not in results]
        if not unchecked or not (has_time() or (len(results) == 1 and limit > max(results))):
            return limit if limit <= max_limit else None
        results[unchecked[0]] = run_with_limit(unchecked[0])


def _average_fixed_durations_s(inputs: ForecastInputs) -> FixedDurations:
    durations_s = collections.defaultdict(list)
    for item in inputs.measurements:
        durations_s[item.role, item.strategy].append(item.fixed_s)
    return {key: statistics.fmean(values) for key, values in durations_s.items()}


def _compute_migration_factor(inputs: ForecastInputs) -> float:
    """The median host has met little contention, which the dry run adds by itself.

    Four migrations share a link, and so hide three quarters of the engine's overhead.
    """
    factors = []
    for item in inputs.measurements:
        if item.copied_mib and (host := inputs.hosts.get(item.node)):
            overhead_s = item.migration_count * (
                host.migration_overhead_s + MIGRATION_OVERHEAD_S / 4
            )
            factors.append(item.migration_s / (item.copied_mib / get_drain_rate(host) + overhead_s))
    return min(statistics.median(factors or [1]), _MAX_MIGRATION_FACTOR)


def _build_dry_run(
    inputs: ForecastInputs, fixed_s: FixedDurations
) -> tuple[DryRunInputs, list[Blocker]]:
    """Leave out the hosts with a guest that cannot move, and return their blockers."""
    plan, hosts = inputs.plan, inputs.hosts
    nodes, blockers = [], []
    for node in plan.nodes:
        if node.runs_guests and (host := hosts.get(node.name)):
            found = _find_guest_blockers(plan, node, host)
            blockers += found
            nodes += [node] * (not found)
    # Hosts of one size and pool are usually one model, which takes one time to boot.
    by_model = collections.defaultdict(list)
    for item in inputs.measurements:
        if host := hosts.get(item.node):
            by_model[item.role, item.strategy, host.pool, host.memory_mib].append(item.fixed_s)
    model_s = {key: statistics.fmean(values) for key, values in by_model.items()}

    def get_fixed_s(node: NodePlan) -> float:
        key, host = (node.role, node.strategy), hosts[node.name]
        return model_s.get((*key, host.pool, host.memory_mib), fixed_s[key])

    durations_s = {node.name: get_fixed_s(node) for node in nodes}
    factor = _compute_migration_factor(inputs)
    intervals_s = inputs.ramp_intervals_s or list_ramp_intervals_s(plan, plan.policy)
    plan = replace(plan, nodes=tuple(nodes))
    is_soaked = any(f"role:{node.role}" in inputs.soaked_steps for node in nodes)
    soak_s = plan.policy.soak_s * (plan.is_analyzed(plan.policy) and not is_soaked)
    dry_run = DryRunInputs(plan, hosts, durations_s, factor, intervals_s, soak_s, inputs.facts)
    return dry_run, blockers


def _reset_host(host: Host, is_pending: bool) -> Host:
    """Return `host` without any drain, create or delete under way."""
    guests = tuple(guest for guest in host.guests if guest.running)
    return replace(
        host,
        claimed_mib=sum(guest.memory_mib for guest in guests),
        cordons=tuple(owner for owner in host.cordons if owner != UPGRADE_OWNER),
        preferred=not is_pending,
        guests=guests,
        incoming=(),
    )


def _compute_step_soaks_s(plan: Plan, soaked_steps: Collection[str]) -> dict[str, float]:
    """Return the duration of the soak in or after each step, without those of the waves."""
    soak_s = plan.policy.soak_s
    names = [s.name for s in plan.steps if s.kind == "role" and _has_step_canary(plan, s.subject)]
    # Consecutive expand steps share the soak after the last of them.
    expand_steps = [step for step in plan.steps if step.kind == "expand"]
    followed_names = {name for step in expand_steps for name in step.after}
    canary_steps = {f"role:{node.role}" for node in plan.nodes if node.runs_guests}.union(names)
    shared_names = {name for s in plan.steps if s.name in canary_steps for name in s.after}
    names += (
        step.name
        for step in expand_steps
        if step.name not in followed_names
        and not (step.name in shared_names and overlaps_next_canaries(plan, step))
    )
    durations_s = dict.fromkeys([*names, "activate"], soak_s) | {
        "stage": min(soak_s, MAX_BASELINE_S)
    }
    return {name: value for name, value in durations_s.items() if name not in soaked_steps}


def _has_step_canary(plan: Plan, part: str) -> bool:
    """Whether the step of `part` changes a node that is no host."""
    role = get_role_name(part)
    nodes = [node for node in plan.nodes if node.role == role and not node.runs_guests]
    if not plan.services or part != role or any(node.strategy == "reboot" for node in nodes):
        return bool(nodes)
    remaining_names = {item.name for item in plan.components if role in item.roles}
    for step in plan.steps:
        if step.kind == "role" and step.subject.startswith(f"{role}/"):
            name = step.subject.removeprefix(f"{role}/")
            remaining_names.difference_update(plan.component_groups.get(name, (name,)))
    return bool(nodes and remaining_names)


def _add_other_nodes(
    plan: Plan, fixed_s: FixedDurations, hosts_s: float, step_soaks_s: Mapping[str, float]
) -> float:
    """Return the length of the longest path through the plan's steps."""
    end_times = _compute_end_times(plan, fixed_s, hosts_s, step_soaks_s)
    return FIXED_STEPS_S + max(end_times.values(), default=hosts_s)


def _compute_hosts_start_s(
    plan: Plan, fixed_s: FixedDurations, step_soaks_s: Mapping[str, float]
) -> float:
    end_times = _compute_end_times(plan, fixed_s, 0, step_soaks_s)
    roles = {node.role for node in plan.nodes if node.runs_guests}
    steps = (s for s in plan.steps if s.kind == "role" and get_role_name(s.subject) in roles)
    return min((max((end_times[n] for n in s.after), default=0) for s in steps), default=0)


def _compute_end_times(
    plan: Plan, fixed_s: FixedDurations, hosts_s: float, step_soaks_s: Mapping[str, float]
) -> dict[str, float]:
    end_times: dict[str, float] = {}
    for step in plan.steps:
        start_time = max((end_times.get(name, 0) for name in step.after), default=0)
        end_times[step.name] = (
            start_time
            + step_soaks_s.get(step.name, 0)
            + _estimate_step_s(plan, fixed_s, step, hosts_s)
        )
    return end_times


def _estimate_step_s(plan: Plan, fixed_s: FixedDurations, step: PlanStep, hosts_s: float) -> float:
    if step.kind != "role":  # A role's step includes its last node.
        return plan.expected_durations_s.get(step.name, 0)
    nodes = [node for node in plan.nodes if node.role == get_role_name(step.subject)]
    if nodes and nodes[0].runs_guests:
        host_count = sum(node.runs_guests for node in plan.nodes)
        return hosts_s * len(nodes) / host_count if plan.services else hosts_s
    return sum(
        fixed_s[step.subject, node.strategy if node.role == step.subject else "switch"]
        for node in nodes
    )


def _list_expected_durations_s(plan: Plan) -> FixedDurations:
    host_roles = {node.role for node in plan.nodes if node.runs_guests}
    parts = {step.subject for step in plan.steps if step.kind == "role"} | host_roles
    durations_s: dict[tuple[str, Strategy], float] = {}
    for part in parts:
        default_s = HOST_SWITCH_S if part in host_roles else NODE_SWITCH_S
        switch_s = plan.expected_durations_s.get(f"role:{part}", default_s)
        durations_s[part, "switch"] = durations_s[part, "partial_drain"] = switch_s
        durations_s[part, "reboot"] = switch_s + plan.reboot_duration_s
    return durations_s
