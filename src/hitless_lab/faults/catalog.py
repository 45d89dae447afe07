"""The faults of a run: the scenario's own, and those that its seed draws."""

import random
from typing import Any

from msgspec.structs import replace

from hitless_lab.faults.events import DATABASE, DATABASE_AGENT, ORCHESTRATOR
from hitless_lab.scenario import Scenario, ScenarioError
from hitless_lab.scenario_faults import Action, DatabaseRole, Fault, Target, Trigger

_AGENTS = ("compute_agent", "storage_agent", "network_agent")
_SERVICES = ("api", "scheduler", "conductor", ORCHESTRATOR, "haproxy")
_DATABASE_ROLES: tuple[DatabaseRole, ...] = ("primary", "first_standby", "second_standby")
_Choice = tuple[Action, Target, dict[str, Any]]


def list_faults(scenario: Scenario) -> list[Fault]:
    reboot_faults = [
        Fault(
            f"reboot-of-host-{index}",
            Trigger("upgrade_started"),
            "fail_reboot" if delay_s is None else "extend_reboot",
            Target(host=index),
            delay_s,
        )
        for index, delay_s in draw_reboot_delays_s(scenario).items()
    ]
    return [*map(_advance_trigger, scenario.faults), *reboot_faults, *_draw_faults(scenario)]


def draw_reboot_delays_s(scenario: Scenario) -> dict[int, float | None]:
    """Return the delays of `[reboot_faults]` by host index. A host with None never returns."""
    settings, generator = scenario.reboot_faults, random.Random(f"reboots-{scenario.seed}")
    ranges = scenario.fleet.reboot_required_ranges
    indexes = sorted({index for first, last in ranges for index in range(first, last + 1)})
    generator.shuffle(indexes)
    lost_count = round(settings.lost_ratio * len(indexes))
    late_indexes = indexes[lost_count:][: round(settings.late_ratio * len(indexes))]
    return dict.fromkeys(indexes[:lost_count]) | {
        index: round(generator.uniform(*settings.late_range_s), 1) for index in late_indexes
    }


def _advance_trigger(fault: Fault) -> Fault:
    """An expand step takes milliseconds, so a lock that is to block it must precede it."""
    if fault.action == "hold_read_transaction" and fault.when.event == "expand_started":
        return replace(fault, when=replace(fault.when, event="upgrade_started"))
    return fault


def _draw_faults(scenario: Scenario) -> list[Fault]:
    """One of the `count` faults hits the database. Often it is a group of overlapping ones."""
    settings, generator = scenario.random_faults, random.Random(f"faults-{scenario.seed}")
    # Each run draws from these groups once, if the fleet has a survivor, and otherwise from all.
    groups = [_list_node_choices] * settings.count
    if scenario.fleet.control_node_count >= 3 and settings.count:
        groups[0] = _list_quorum_choices
    if scenario.fleet.network_node_count > 1 and settings.count > 1:
        groups[1] = _list_network_node_choices
    generator.shuffle(groups)
    faults = []
    for index, list_choices in enumerate(groups):
        trigger = _draw_trigger(scenario, generator, (index + generator.random()) / settings.count)
        for candidates in (list_choices, _list_node_choices):
            choices = [
                choice
                for choice in candidates(scenario, generator, trigger)
                if choice[0] in settings.actions or not settings.actions
            ]
            if choices:
                break
        else:
            raise ScenarioError(f"random_faults.actions={list(settings.actions)} allow no fault")
        action, target, options = generator.choice(choices)
        if action not in ("sigkill", "reset_connections"):
            options["duration_s"] = round(generator.uniform(*settings.duration_range_s), 1)
        name = f"random-{index}-{action}-{target.component or 'node'}"
        # Another fault may have its target powered off.
        options["target_timeout_s"] = 2 * settings.duration_range_s[1]
        overlap = (
            _draw_overlap(scenario, index, trigger) if list_choices is _list_quorum_choices else []
        )
        faults += overlap or [Fault(name, trigger, action, target, **options)]
    return faults


def _draw_overlap(scenario: Scenario, index: int, trigger: Trigger) -> list[Fault]:
    """Return faults on two or three control nodes, or for a third of the seeds none.

    Each starts during the first. At most one node returns with an old or empty disk.
    """
    settings, generator = scenario.random_faults, random.Random(f"overlap-{scenario.seed}")
    faults: list[Fault] = []
    for role in generator.sample(_DATABASE_ROLES, generator.choice((0, 2, 3))):
        has_lost_disk = any(fault.disk != "intact" for fault in faults)
        choices = [
            (action, target, options)
            for action, target, options in _list_overlap_choices(generator, role)
            if action in (settings.actions or (action,))
            and not (has_lost_disk and "disk" in options)
        ]
        if not choices:
            return []
        action, target, options = generator.choice(choices)
        if faults:
            delay_s = round(generator.uniform(0, 0.8 * (faults[0].duration_s or 0)), 2)
            trigger = Trigger("fault_started", fault=faults[0].id, delay_s=delay_s)
        options["duration_s"] = round(generator.uniform(*settings.duration_range_s), 1)
        options["target_timeout_s"] = 2 * settings.duration_range_s[1]
        faults.append(Fault(f"random-{index}-{action}-{role}", trigger, action, target, **options))
    return faults


def _draw_trigger(scenario: Scenario, generator: random.Random, progress: float) -> Trigger:
    """Half of the faults in the host phase start inside a handoff or a migration."""
    fleet, delay_s = scenario.fleet, round(generator.uniform(0, 0.3), 3)
    if progress < 0.04:
        return Trigger("expand_started", delay_s=delay_s)
    if progress < 0.12:
        ratio = round(generator.random(), 3)
        return Trigger("component_done_ratio", ratio, component="api", delay_s=delay_s)
    reboot_count = sum(last - first + 1 for first, last in fleet.reboot_required_ranges)
    handoff_ordinal = int(0.8 * progress * (fleet.host_count - reboot_count))
    drain_ordinal = int(0.8 * progress * reboot_count)
    kind = generator.random()
    if kind < 0.25 and handoff_ordinal:
        return Trigger("handoff_started", ordinal=handoff_ordinal, delay_s=round(delay_s / 10, 3))
    if kind < 0.5 and drain_ordinal:
        return Trigger("drain_started", ordinal=drain_ordinal, delay_s=delay_s)
    return Trigger("hosts_done_ratio", round(0.9 * progress, 3), delay_s=delay_s)


def _draw_direction(generator: random.Random) -> dict[str, Any]:
    return {"direction": generator.choice(("both", "inbound", "outbound"))}


def _draw_offset(generator: random.Random) -> dict[str, Any]:
    return {"offset_s": generator.choice((-300, -30, 30, 300))}


def _list_node_choices(
    scenario: Scenario, generator: random.Random, trigger: Trigger
) -> list[_Choice]:
    fleet, storage = scenario.fleet, Target(storage_node=0)
    host = Target(host=generator.randrange(fleet.host_count))
    if trigger.event in ("handoff_started", "drain_started"):
        host = Target(component="hypervisor")  # Selects the host of the event.
    control_node = Target(component=generator.choice((DATABASE, ORCHESTRATOR)))
    choices: list[_Choice] = [
        ("partition_control_network", host, _draw_direction(generator)),
        ("partition_network", host, {"network": "migration", **_draw_direction(generator)}),
        ("partition_network", host, {"network": "storage", **_draw_direction(generator)}),
        ("reset_connections", Target(component=generator.choice(("conductor", DATABASE))), {}),
        generator.choice(
            (("sigkill", Target(component="nbdkit"), {}), ("power_loss", storage, {}))
        ),
        ("fill_disk", generator.choice((host, host, storage)), {}),
        ("skew_clock", generator.choice((host, control_node)), _draw_offset(generator)),
        ("hold_read_transaction", Target(), {}),
    ]
    for components in (_AGENTS, ("node_agent",), _SERVICES, (ORCHESTRATOR,), ("hypervisor",)):
        choices.append(("sigkill", Target(component=generator.choice(components)), {}))
        choices.append(("sigstop", Target(component=generator.choice(components)), {}))
    return choices


def _list_quorum_choices(
    scenario: Scenario, generator: random.Random, trigger: Trigger
) -> list[_Choice]:
    node = Target(component=generator.choice((DATABASE, ORCHESTRATOR)))
    return [
        ("sigkill", Target(component=DATABASE), {}),
        ("partition_control_network", node, {}),
        ("partition_control_network", node, _draw_direction(generator)),
        ("fill_disk", node, {}),
        *(("power_loss", node, {"disk": disk}) for disk in ("intact", "old", "empty")),
    ]


def _list_overlap_choices(generator: random.Random, role: DatabaseRole) -> list[_Choice]:
    node = Target(database_role=role)
    component = generator.choice((DATABASE, DATABASE_AGENT))
    choices: list[_Choice] = [
        ("power_loss", node, {}),
        *(("power_loss", node, {"disk": disk}) for disk in ("old", "empty")),
        ("sigkill", replace(node, component=component), {}),
        ("sigstop", replace(node, component=component), {}),
        ("partition_control_network", node, _draw_direction(generator)),
        ("fill_disk", node, {}),
        ("slow_disk", node, {"syncs_per_s": 2.5}),
    ]
    if role != "primary":
        choices += [("cut_replication", node, {}), ("slow_replication", node, {"mib_per_s": 0.01})]
    return choices


def _list_network_node_choices(
    scenario: Scenario, generator: random.Random, trigger: Trigger
) -> list[_Choice]:
    node = Target(network_node=generator.randrange(scenario.fleet.network_node_count))
    return [
        ("power_loss", node, {"disk": generator.choice(("intact", "old"))}),
        ("partition_control_network", node, _draw_direction(generator)),
        ("sigkill", replace(node, component="network_agent"), {}),
    ]
