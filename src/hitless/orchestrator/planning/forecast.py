"""Predicts how long a plan takes, what blocks it, and the smallest host limit that fits."""

import bisect
import collections
import dataclasses
import functools
import heapq
import itertools
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import Forecast, Plan, PlanStep, Strategy
from hitless.orchestrator.model.policy import MAX_BASELINE_S
from hitless.orchestrator.planning.drain.destinations import describe_shortage, plan_drain
from hitless.orchestrator.planning.drain.fleet import Fleet
from hitless.orchestrator.planning.drain.guests import (
    estimate_drain_s,
    find_guest_blocker,
    list_guests,
)
from hitless.orchestrator.planning.drain.links import get_drain_rate
from hitless.orchestrator.planning.drain.ordering import HostQueue, compute_memory_budget_s
from hitless.placement.model import Host

# Orders of magnitude, measured on the built-in cloud. The backfill overlaps the hosts.
HOST_SWITCH_S = 0.15
NODE_SWITCH_S = 0.5
FIXED_STEPS_S = 1.0
# The time of one maintenance without its migrations, by part of a role and strategy.
FixedDurations = Mapping[tuple[str, Strategy], float]


@dataclasses.dataclass(frozen=True)
class _Job:
    host: Host
    moved_mib: int
    drain_s: float
    fixed_s: float
    needed_mib: int  # Of its pool's spare memory, for as long as it is in maintenance.


@dataclasses.dataclass
class _Schedule:
    duration_s: float = 0
    soak_s: float = 0
    migrated_mib: float = 0
    peak_host_count: int = 0
    limiting_pool: str = ""


def compute_forecast(
    plan: Plan,
    hosts: Mapping[str, Host],
    soaked_steps: Collection[str] = (),
    measured_s: FixedDurations | None = None,
) -> Forecast:
    """Schedule `plan.nodes` as the planner would, without placing single guests or any churn.

    `measured_s` replaces the expected durations of the nodes that it covers.
    """
    fixed_s = {**_list_expected_durations_s(plan), **(measured_s or {})}
    policy = plan.policy
    fleet = Fleet(policy.create_reserve_ratio)
    pending = {node.name for node in plan.nodes}
    fleet.update({name: _reset_host(host, name in pending) for name, host in hosts.items()})
    jobs, blockers = _create_jobs(plan, fleet, fixed_s)
    wave_ends = plan.wave_sizes or (len(jobs),)
    has_host_soaked = all(f"role:{n.role}" in soaked_steps for n in plan.nodes if n.runs_guests)
    is_analyzed = plan.is_analyzed(policy)
    # The canaries' soak is the first wave's, and also follows a wave that is the only one.
    soak_s = policy.soak_s * max(len(wave_ends) - 1, is_analyzed and not has_host_soaked)
    step_soaks_s = _compute_step_soaks_s(plan, soaked_steps) if is_analyzed else {}
    rack_count = len({job.host.rack for job in jobs})
    rack_limit = policy.max_hosts_in_maintenance_per_rack
    max_limit = max(min(len(jobs), (rack_limit or len(jobs)) * rack_count), 1)

    @functools.cache
    def compute_schedule(limit: int) -> _Schedule:
        schedule = _Scheduler(jobs, fleet, min(limit, max_limit)).run(wave_ends)
        work_s = _add_other_nodes(plan, fixed_s, schedule.duration_s, {})
        schedule.duration_s = _add_other_nodes(
            plan, fixed_s, schedule.duration_s + soak_s, step_soaks_s
        )
        schedule.soak_s = round(schedule.duration_s - work_s, 3)
        return schedule

    def fits_window(limit: int) -> bool:
        return compute_schedule(limit).duration_s <= policy.window_s

    schedule = compute_schedule(policy.max_hosts_in_maintenance)
    work_s = sum(job.drain_s + job.fixed_s for job in jobs)
    min_limit = min(max(int(work_s / max(policy.window_s, 1)), 1), max_limit)
    return Forecast(
        duration_s=schedule.duration_s,
        soak_s=schedule.soak_s,
        fits_window=schedule.duration_s <= policy.window_s,
        smallest_host_limit=_find_smallest(fits_window, min_limit, max_limit),
        effective_host_limit=max(schedule.peak_host_count, 1),
        migrated_mib=schedule.migrated_mib,
        blockers=tuple(blockers),
        limiting_pool=schedule.limiting_pool,
    )


def _find_smallest(predicate: Callable[[int], bool], low: int, high: int) -> int | None:
    """Search upward in growing steps, because the result is usually near `low`."""
    probe, step = low, 1
    while not predicate(probe):
        if probe == high:
            return None
        low, probe, step = probe + 1, min(probe + step, high), step * 4
    return bisect.bisect_left(range(probe), True, low, key=predicate)


def _reset_host(host: Host, is_pending: bool) -> Host:
    """Return `host` as the operation's start would find it, without any drain under way."""
    return msgspec.structs.replace(
        host,
        claimed_mib=sum(guest.memory_mib for guest in host.guests),
        cordons=tuple(owner for owner in host.cordons if owner != UPGRADE_OWNER),
        preferred=not is_pending,
        incoming=(),
    )


def _compute_step_soaks_s(plan: Plan, soaked_steps: Collection[str]) -> dict[str, float]:
    """Return the duration of the soak in or after each step, without those of the waves."""
    soak_s = plan.policy.soak_s
    names = [s.name for s in plan.steps if s.kind == "role" and _has_step_canary(plan, s.subject)]
    # Consecutive expand steps share the soak after the last of them.
    expand_steps = [step for step in plan.steps if step.kind == "expand"]
    followed_names = {name for step in expand_steps for name in step.after}
    names += (step.name for step in expand_steps if step.name not in followed_names)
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
    end_times: dict[str, float] = {}
    for step in plan.steps:
        start_time = max((end_times.get(name, 0) for name in step.after), default=0)
        end_times[step.name] = (
            start_time
            + step_soaks_s.get(step.name, 0)
            + _estimate_step_s(plan, fixed_s, step, hosts_s)
        )
    return FIXED_STEPS_S + max(end_times.values(), default=hosts_s)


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


def _create_jobs(
    plan: Plan, fleet: Fleet, durations_s: FixedDurations
) -> tuple[list[_Job], list[Blocker]]:
    jobs, guest_blockers = [], []
    shortages: dict[str, tuple[int, Host, DrainScope]] = {}
    for node in plan.nodes:
        if not node.runs_guests or (host := fleet.hosts.get(node.name)) is None:
            continue
        fixed_s = durations_s[node.role, node.strategy]
        if node.strategy == "switch":
            jobs.append(_Job(host, 0, 0, fixed_s, 0))
            continue
        is_reboot = node.strategy == "reboot"
        scope: DrainScope = "all_guests" if is_reboot else "guests_without_handoff"
        guests = list_guests(host, scope)
        throttle_ratio = plan.policy.max_throttle_ratios.get(host.pool, 0)
        found = (find_guest_blocker(item, host, throttle_ratio) for item in guests if item.running)
        blockers = [blocker for blocker in found if blocker]
        guest_blockers += blockers
        moved_mib = sum(guest.memory_mib for guest in guests)
        needed_mib = moved_mib + (host.memory_mib - host.claimed_mib) * (not host.cordons)
        if missing_mib := _find_missing_mib(fleet, host, scope, needed_mib):
            if missing_mib > shortages.get(host.pool, (0,))[0]:
                shortages[host.pool] = missing_mib, host, scope
        elif not blockers:
            jobs.append(_Job(host, moved_mib, estimate_drain_s(host, scope), fixed_s, needed_mib))
    pool_blockers = [
        describe_shortage(fleet, host, plan_drain(fleet, host, list_guests(host, scope), {}))
        for _, host, scope in shortages.values()
    ]
    return jobs, pool_blockers + guest_blockers


def _get_spare_mib(fleet: Fleet, pool: str) -> int:
    return fleet.pools[pool].free_mib - fleet.get_reserve_mib(pool)


def _find_missing_mib(fleet: Fleet, host: Host, scope: DrainScope, needed_mib: int) -> int:
    """Return a shortage that no order of hosts avoids. Fragmentation is not one."""
    if (missing_mib := needed_mib - _get_spare_mib(fleet, host.pool)) > 0:
        return missing_mib
    return sum(
        guest.memory_mib
        for guest in list_guests(host, scope)
        if guest.group_id and not fleet.has_free_domain(guest, host)
    )


class _Scheduler:
    """List scheduling with a host limit, and with each pool's spare memory as a second limit."""

    def __init__(self, jobs: Sequence[_Job], fleet: Fleet, limit: int) -> None:
        self._limit = limit
        self._reboot_s = max((job.fixed_s for job in jobs), default=0)
        self._jobs = {job.host.name: job for job in jobs}
        self._switch_jobs = [job for job in jobs if not job.needed_mib]
        self._queue = HostQueue()
        # By pool: what the hosts in the queue hold, and what earlier drains have added to them.
        self._queued_mib: dict[str, float] = collections.defaultdict(float)
        self._added_mib: dict[str, float] = collections.defaultdict(float)
        for job in jobs:
            if job.needed_mib:
                self._queue.put(job.host.name, job.host.pool, job.drain_s)
                self._queued_mib[job.host.pool] += job.moved_mib
        self._spare_mib = {name: _get_spare_mib(fleet, name) for name in fleet.pools}
        self._preferred_mib = {
            name: float(pool.preferred_free_mib) for name, pool in fleet.pools.items()
        }
        self._running: list[tuple[float, str]] = []  # A heap of (end time, host).
        self._schedule = _Schedule()
        self._memory_wait_s: dict[str, float] = collections.defaultdict(float)  # By pool.

    def run(self, wave_ends: Sequence[int]) -> _Schedule:
        for first, last in itertools.pairwise([0, *wave_ends]):
            for remaining_count in range(min(last, len(self._jobs)) - first, 0, -1):
                while len(self._running) >= self._limit or not self._start_job(remaining_count):
                    self._finish_job()
            while self._running:
                self._finish_job()
        return self._schedule

    def _start_job(self, remaining_count: int) -> bool:
        job = self._switch_jobs.pop() if self._switch_jobs else self._choose_job(remaining_count)
        if job is None:
            return False
        pool, growth = job.host.pool, 1.0
        if job.moved_mib:
            added_mib = self._added_mib[pool] * job.moved_mib / self._queued_mib[pool]
            self._queued_mib[pool] -= job.moved_mib
            moved_mib, growth = job.moved_mib + added_mib, 1 + added_mib / job.moved_mib
            moved_once_mib = min(moved_mib, self._preferred_mib[pool])
            self._preferred_mib[pool] -= moved_once_mib
            self._added_mib[pool] += moved_mib - moved_once_mib - added_mib
            self._schedule.migrated_mib += moved_mib
        self._queue.discard(job.host.name)
        self._spare_mib[pool] -= job.needed_mib
        end_time = self._schedule.duration_s + job.drain_s * growth
        if job.moved_mib and self._spare_mib[pool] < 0:  # An early start.
            rest_s = job.drain_s * -self._spare_mib[pool] / job.moved_mib
            end_time = max(end_time, min(self._list_end_times(pool)) + rest_s)
        heapq.heappush(self._running, (end_time + job.fixed_s, job.host.name))
        self._schedule.peak_host_count = max(self._schedule.peak_host_count, len(self._running))
        return True

    def _choose_job(self, remaining_count: int) -> _Job | None:
        now = self._schedule.duration_s
        active_counts = collections.Counter(self._jobs[name].host.pool for _, name in self._running)
        remaining_times_s = [end_time - now for end_time, _ in self._running]
        time_budget_s = self._queue.compute_time_budget_s(
            remaining_count, self._limit, remaining_times_s, self._reboot_s
        )
        for pool in self._queue.list_pools(active_counts, time_budget_s):
            memory_budget_s = compute_memory_budget_s(
                min(self._preferred_mib[pool], self._spare_mib[pool]),
                get_drain_rate(self._jobs[self._queue.get_shortest_host(pool)].host),
            )
            names = self._queue.iterate_hosts(pool, min(time_budget_s, memory_budget_s))
            jobs = [self._jobs[n] for n in itertools.islice(names, 64 if self._running else None)]
            spare_mib = self._spare_mib[pool]
            fitting = [job for job in jobs if job.needed_mib <= spare_mib]
            if not fitting and self._list_end_times(pool):
                fitting = [job for job in jobs if job.needed_mib - job.moved_mib < spare_mib]
            if fitting:
                return fitting[0]
        return None

    def _list_end_times(self, pool: str) -> list[float]:
        jobs = ((end_time, self._jobs[name]) for end_time, name in self._running)
        return [end_time for end_time, job in jobs if job.host.pool == pool and job.needed_mib]

    def _add_memory_waits(self, duration_s: float) -> None:
        for pool in self._queue.list_pools(collections.Counter(), 0):
            if self._jobs[self._queue.get_shortest_host(pool)].needed_mib > self._spare_mib[pool]:
                self._memory_wait_s[pool] += duration_s

    def _finish_job(self) -> None:
        end_time, name = heapq.heappop(self._running)
        job, schedule = self._jobs[name], self._schedule
        self._add_memory_waits(end_time - schedule.duration_s)
        is_limiting = self._memory_wait_s[job.host.pool] > end_time / 2
        schedule.duration_s, schedule.limiting_pool = end_time, job.host.pool if is_limiting else ""
        self._spare_mib[job.host.pool] += job.needed_mib
        free_mib = job.host.memory_mib - job.host.claimed_mib
        self._preferred_mib[job.host.pool] += job.needed_mib or free_mib
