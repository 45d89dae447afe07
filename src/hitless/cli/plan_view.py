"""Renders a plan: what changes, how, in what order, for how long, and where rollback ends."""

import collections
import itertools

from hitless.cli.formatting import (
    format_blockers,
    format_count,
    format_duration,
    format_interval,
    format_memory,
    format_names,
    format_table,
    format_time,
    style,
    wrap_text,
)
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.plan import Forecast, Plan, PlanStep, StepKind, Strategy
from hitless.orchestrator.model.status import describe_blockers
from hitless.orchestrator.planning.schedule import compute_remaining_ramp_s

_STRATEGIES: dict[Strategy, tuple[str, str, str]] = {
    "switch": ("~", "yellow", "switch in place"),
    "partial_drain": ("~/>", "cyan", "migrate the guests without handoff, then switch in place"),
    "reboot": ("-/+", "magenta", "empty, install, reboot, verify"),
}
_STEP_DESCRIPTIONS: dict[StepKind, str] = {
    "preflight": "check every node, member and the API",
    "stage": "copy and verify the bundle",
    "expand": "change shared state, such as a schema, reversibly",
    "migrate": "convert the rows",
    "activate": "raise the version cap",
    "hold": "wait for `hitless finalize`",
    "last_node": "switch the role's last node",
    "commit_contract": "commit the new release",
    "contract": "change shared state for good",
    "deactivate": "lower the version cap, convert stored data",
    "verify": "check that nothing of the newer release runs",
    "undo_schema": "undo the schema step",
}


def format_plan(plan: Plan, *, details: bool) -> list[str]:
    title = (
        f"{plan.direction.capitalize()} from release {plan.source_release} to {plan.target_release}"
    )
    if plan.replaced_releases:
        title += f", replacing {', '.join(plan.replaced_releases)}"
    lines = [style(title, bold=True) + f" (bundle {plan.bundle_digest[:12]})"]
    lines += _format_section("Nodes", _format_nodes(plan, details=details))
    lines += _format_section("Steps", _format_steps(plan))
    if plan.skipped_steps and plan.direction == "upgrade":
        names = wrap_text(", ".join(plan.skipped_steps), "", "")
        lines += _format_section("Skipped, since cloud_format_version is unchanged", names)
    if plan.services and plan.direction == "upgrade":
        lines += _format_section("Services", _format_services(plan))
    lines += _format_section("Limits", _format_limits(plan))
    if plan.excused_signals and plan.direction == "upgrade":
        lines += _format_section(
            "Failing signals, excused until activation", list(plan.excused_signals)
        )
    if plan.features:
        features = [
            f"+ {item.name} (starts at {item.gate})"
            if plan.direction == "upgrade"
            else f"- {item.name}"
            for item in plan.features
        ]
        lines += _format_section("Features", features)
    if plan.forecast:
        lines += _format_section("Forecast", _format_forecast(plan, plan.forecast, details=details))
        lines += _format_selection(plan.forecast, details=details)
        if postponements := [item.detail for item in plan.forecast.postponements]:
            lines += _format_section("Switched in place, with the reboot postponed", postponements)
        command = "apply" if plan.direction == "upgrade" else "rollback"
        if expected := describe_blockers(plan.forecast.blockers, resume_command=command):
            lines += ["", *format_blockers(expected, title="Expected to pause")]
    if plan.blockers:
        title = "Blocked" if plan.direction == "upgrade" else "Already failing"
        lines += [
            "",
            *format_blockers(describe_blockers(plan.blockers, is_pause=False), title=title),
        ]
    counts = collections.Counter(node.strategy for node in plan.nodes)
    summary = (
        f"Plan: {counts['switch']} to switch in place, {counts['partial_drain']} to drain in part,"
        f" {counts['reboot']} to reboot."
    )
    return [*lines, "", style(summary, bold=True)]


def _format_section(title: str, lines: list[str]) -> list[str]:
    return ["", style(title, bold=True), *(f"  {line}" for line in lines)]


def _format_nodes(plan: Plan, *, details: bool) -> list[str]:
    lines = []
    for role in (step.subject for step in plan.steps if step.kind == "role"):
        if not (nodes := [node for node in plan.nodes if node.role == role]):
            continue
        components = [
            f"{item.name} ({item.switch})" for item in plan.components if role in item.roles
        ]
        lines += wrap_text(f"{role}: {', '.join(components)}", "", "    ")
        for strategy, (symbol, colour, description) in _STRATEGIES.items():
            if not (group := [node for node in nodes if node.strategy == strategy]):
                continue
            if strategy == "reboot" and plan.skips_reboot:
                description = "empty, install, verify"
            size = format_count(len(group), "node")
            if group[0].runs_guests:
                size += f", {format_count(sum(node.guest_count for node in group), 'guest')}"
            lines.append(f"  {style(symbol.rjust(3), colour)} {description}: {size}")
            names = [node.name for node in group]
            lines += wrap_text(format_names(names, len(names) if details else 5), " " * 6)
    return lines or ["Every node runs the target release."]


def _format_steps(plan: Plan) -> list[str]:
    numbers = {step.name: index for index, step in enumerate(plan.steps, 1)}
    rows = [
        (
            numbers[s.name],
            s.name,
            ",".join(str(numbers[n]) for n in s.after),
            _describe_step(plan, s),
        )
        for s in plan.steps
    ]
    header, *table = format_table(("#", "STEP", "AFTER", "ACTION"), rows)
    lines = [header]
    for step, line in zip(plan.steps, table, strict=True):
        if step.ends_rollback:
            lines.append(style("--- rollback is possible until here ---", "red"))
        lines.append(line)
    return lines


def _format_services(plan: Plan) -> list[str]:
    numbers = {step.name: index for index, step in enumerate(plan.steps, 1)}
    rows = [
        (
            service.name,
            ",".join(str(numbers[name]) for name in service.steps),
            f"{numbers[service.first_irreversible_step]} {service.first_irreversible_step}",
        )
        for service in plan.services
    ]
    lines = format_table(("SERVICE", "STEPS", "ITS ROLLBACK ENDS AT"), rows)
    for group, names in plan.component_groups.items():
        lines += wrap_text(f"group {group}: {', '.join(names)}", "", "    ")
    return lines


def _describe_step(plan: Plan, step: PlanStep) -> str:
    if step.kind == "hold" and plan.policy.finalize:
        return "go on at once (--finalize)"
    if step.kind != "role":
        return _STEP_DESCRIPTIONS[step.kind]
    nodes = [node for node in plan.nodes if node.role == get_role_name(step.subject)]
    limit = plan.policy.max_hosts_in_maintenance if nodes and nodes[0].runs_guests else 1
    scope = " within one rack" if limit > 1 and step.subject in plan.single_rack_roles else ""
    return f"{format_count(len(nodes), 'node')}, {limit} at a time{scope}"


def _format_limits(plan: Plan) -> list[str]:
    policy = plan.policy
    hosts = f"{format_count(policy.max_hosts_in_maintenance, 'host')} in maintenance"
    if policy.max_hosts_in_maintenance_per_rack:
        hosts += f", {policy.max_hosts_in_maintenance_per_rack} in each rack"
    window = f"a window of {format_duration(policy.window_s)}"
    if policy.window_end:
        window += f", until {format_time(policy.window_end)}"
    if policy.schedule:
        window = f"windows {'; '.join(policy.schedule)}"
    lines = [f"{hosts}; {window}"]
    if policy.start_time:
        lines.append(f"nothing starts before {format_time(policy.start_time)}")
    for name, periods in (policy.blackouts or {}).items():
        lines += (f"blackout of {name}: {period}" for period in periods)
    if policy.notice_s:
        lines.append(f"each host is announced at least {format_duration(policy.notice_s)} ahead")
    if len(plan.wave_sizes) > 1:
        sizes = ", ".join(
            str(end - start) for start, end in itertools.pairwise((0, *plan.wave_sizes))
        )
        soak = f"a soak of {format_duration(policy.soak_s)}" if policy.soak_s else "no soak"
        lines.append(f"waves of {sizes} hosts; {soak} between them")
    if ramp_s := compute_remaining_ramp_s(plan, policy, 0):
        lines.append(f"after the first wave, a ramp of at least {format_duration(ramp_s)}")
    if plan.copy_ahead_obstacle:
        lines.append(f"--copy-ahead-hosts has no effect: {plan.copy_ahead_obstacle}")
    elif count := policy.copy_ahead_hosts:
        lines.append(f"the guests of {format_count(count, 'more host')} are copied ahead")
    if policy.max_deferred_hosts:
        limit = policy.get_deferral_limit(sum(node.runs_guests for node in plan.nodes))
        lines.append(f"up to {format_count(limit, 'lost host')} deferred without a pause")
    for budget in policy.budgets or ():
        minimum, maximum = budget.min_available, budget.max_unavailable
        text = f"at least {minimum} available" if minimum else f"at most {maximum} unavailable"
        lines.append(f"disruption budget of {budget.selector}: {text}")
    if policy.postpone_reboots and plan.direction == "upgrade":
        lines.append("the hosts' reboots wait for `hitless resume --allow-reboots`")
    if policy.canary_hosts:
        lines.append(f"canaries: {format_names(policy.canary_hosts)}")
    return lines + [
        f"guests of pool {pool} may be slowed by {ratio:.0%}"
        for pool, ratio in policy.max_throttle_ratios.items()
    ]


def _format_forecast(plan: Plan, forecast: Forecast, *, details: bool) -> list[str]:
    duration = f"about {format_duration(forecast.duration_s)}"
    if forecast.soak_s:
        duration += f", of which {format_duration(forecast.soak_s)} is soak"
    if forecast.migrated_mib:
        duration += f"; {format_memory(forecast.migrated_mib)} of guest memory migrates"
    lines = [duration]
    if forecast.is_extrapolated:
        lines.append("extrapolated from the first hosts, so it may miss a blocked pool")
    if forecast.effective_host_limit < min(plan.policy.max_hosts_in_maintenance, len(plan.nodes)):
        is_constrained = plan.policy.hosts or plan.policy.stages or plan.policy.budgets
        cause = "at most" if is_constrained else "spare capacity supports"
        lines.append(f"{cause} {format_count(forecast.effective_host_limit, 'host')} at a time")
    if plan.nodes:
        lines.append(f"limited by {_describe_limit(plan, forecast)}")
    if plan.policy.depends_on_calendar:
        lines += _format_windows(forecast, details=details)
    elif forecast.fits_window:
        lines.append(style("fits the window", "green"))
    else:
        lines.append(style("exceeds the window, so it will pause with window_closing", "red"))
    if (limit := forecast.recommended_deferral_limit) and not plan.policy.max_deferred_hosts:
        lines.append(f"one lost host pauses it; to run unattended: --max-deferred-hosts {limit}")
    window = "one window" if plan.policy.schedule else "the window"
    if forecast.smallest_host_limit is None:
        return [*lines, f"no host limit fits {window}"]
    fits = f"fits {window}" if plan.policy.schedule else "fits"
    return [
        *lines,
        f"smallest --max-hosts-in-maintenance that {fits}: {forecast.smallest_host_limit}",
    ]


def _format_selection(forecast: Forecast, *, details: bool) -> list[str]:
    def format_hosts(prefix: str, hosts: tuple[str, ...]) -> list[str]:
        names = format_names(hosts, len(hosts) if details else 5)
        return wrap_text(f"{prefix}{format_count(len(hosts), 'host')} ({names})", "", "    ")

    stages = [
        line
        for number, stage in enumerate(forecast.stages, 1)
        for line in format_hosts(f"{number}. {stage.name}: ", stage.hosts)
    ]
    lines = _format_section("Stages", stages) if stages else []
    if hosts := forecast.unselected_hosts:
        lines += _format_section("Left for later, which blocks activation", format_hosts("", hosts))
    return lines


def _format_windows(forecast: Forecast, *, details: bool) -> list[str]:
    lines = []
    for window in forecast.windows:
        if count := len(window.hosts):
            interval = format_interval(Interval(window.start, window.end))
            lines.append(f"{interval}: {format_count(count, 'host')}")
            lines += wrap_text(format_names(window.hosts, count), "    ") if details else ()
    if forecast.finish_time is None:
        return [
            *lines,
            style("does not finish in these windows, beside the blackouts and notices", "red"),
        ]
    return [*lines, style(f"expected to finish {format_time(forecast.finish_time)}", "green")]


def _describe_limit(plan: Plan, forecast: Forecast) -> str:
    if forecast.soak_s > forecast.duration_s / 2:
        return "--soak"
    if forecast.is_constrained:
        return "the disruption budgets or the stages"
    if forecast.limiting_pool:
        return f"the spare memory of pool {forecast.limiting_pool} beside --create-reserve"
    ramp_s = compute_remaining_ramp_s(plan, plan.policy, 0)
    if ramp_s > (forecast.duration_s - forecast.soak_s) / 2:
        return "--ramp"
    is_limit_reached = forecast.effective_host_limit == plan.policy.max_hosts_in_maintenance
    return "--max-hosts-in-maintenance" if is_limit_reached else "the waves"
