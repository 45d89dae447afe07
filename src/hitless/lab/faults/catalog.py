"""The faults of a run: the scenario's own, and those that `[random_faults]` draws from the seed."""

import random
from typing import Any

from msgspec.structs import replace

from hitless.lab.faults.events import DATABASE, ORCHESTRATOR
from hitless.lab.scenario import Action, Fault, Scenario, ScenarioError, Target, Trigger

_AGENTS = ("compute_agent", "storage_agent", "network_agent", "node_agent")
_SERVICES = ("api", "scheduler", "conductor", ORCHESTRATOR, "haproxy")
_Choice = tuple[Action, Target, dict[str, Any]]


def list_faults(scenario: Scenario) -> list[Fault]:
    return [*map(_advance_trigger, scenario.faults), *_draw_faults(scenario)]


def _advance_trigger(fault: Fault) -> Fault:
    """An expand step takes milliseconds, so a lock that is to block it must precede it."""
    if fault.action == "hold_read_transaction" and fault.when.event == "expand_started":
        return replace(fault, when=replace(fault.when, event="upgrade_started"))
    return fault


def _draw_faults(scenario: Scenario) -> list[Fault]:
    """At most one fault takes a control node out of the database's quorum, so a majority stays."""
    settings, generator = scenario.random_faults, random.Random(f"faults-{scenario.seed}")
    faults = []
    may_reduce_quorum = scenario.fleet.control_node_count >= 3
    for index in range(settings.count):
        choices = _list_node_choices(scenario, generator)
        quorum_choices = _list_quorum_choices(scenario, generator) if may_reduce_quorum else []
        choices = [
            choice
            for choice in (*choices, *quorum_choices)
            if choice[0] in settings.actions or not settings.actions
        ]
        if not choices:
            raise ScenarioError(f"random_faults.actions={list(settings.actions)} allow no fault")
        action, target, options = choice = generator.choice(choices)
        may_reduce_quorum = may_reduce_quorum and choice not in quorum_choices
        if action not in ("sigkill", "reset_connections"):
            options = {
                "duration_s": round(generator.uniform(*settings.duration_range_s), 1)
            } | options
        trigger = _draw_trigger(generator, (index + generator.random()) / settings.count)
        name = f"random-{index}-{action}-{target.component or 'node'}"
        faults.append(Fault(name, trigger, action, target, **options))
    return faults


def _draw_trigger(generator: random.Random, progress: float) -> Trigger:
    delay_s = round(generator.uniform(0, 0.3), 3)
    if progress < 0.05:
        return Trigger("expand_started", delay_s=delay_s)
    return Trigger("hosts_done_ratio", round(0.9 * progress, 3), delay_s=delay_s)


def _list_node_choices(scenario: Scenario, generator: random.Random) -> list[_Choice]:
    fleet = scenario.fleet
    host = Target(host=generator.randrange(fleet.host_count))
    directions = ("both", "inbound", "outbound")
    choices: list[_Choice] = [
        ("partition_control_network", host, {"direction": generator.choice(directions)}),
        ("partition_network", host, {"network": generator.choice(("migration", "storage"))}),
        ("reset_connections", Target(component=generator.choice(("conductor", DATABASE))), {}),
        ("sigkill", Target(component="nbdkit"), {}),
        ("hold_read_transaction", Target(), {}),
    ]
    for components in (_AGENTS, _SERVICES, (ORCHESTRATOR,), ("hypervisor",)):
        choices.append(("sigkill", Target(component=generator.choice(components)), {}))
        choices.append(("sigstop", Target(component=generator.choice(components)), {}))
    return choices


def _list_quorum_choices(scenario: Scenario, generator: random.Random) -> list[_Choice]:
    """These include the loss of a network node, which likewise needs a survivor."""
    fleet = scenario.fleet
    node = Target(component=generator.choice((DATABASE, ORCHESTRATOR)))
    choices: list[_Choice] = [
        ("sigkill", Target(component=DATABASE), {}),
        ("partition_control_network", node, {}),
        ("power_loss", node, {"disk": generator.choice(("intact", "old", "empty"))}),
    ]
    if fleet.network_node_count > 1:
        gateway = Target(network_node=generator.randrange(fleet.network_node_count))
        choices.append(("power_loss", gateway, {}))
    return choices
