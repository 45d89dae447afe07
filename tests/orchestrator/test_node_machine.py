"""`decide_node` on every input that simulated operations give it."""

import asyncio
import collections
import copy

from hitless.orchestrator.control.node import effects
from hitless.orchestrator.control.node.machine import decide_node
from hitless.orchestrator.runtime import node_runner
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks
from tests.orchestrator.test_remedies import get_manual


def trace_effects(monkeypatch):
    """Return the names of each node's effects. Each decision must be pure, and new."""
    names = collections.defaultdict(list)

    def check_decision(goal, attempt, state, maintenance, transition):
        before = copy.deepcopy((attempt, state))
        decision = decide_node(goal, attempt, state, maintenance, transition)
        assert (attempt, state) == before
        maintenance = before[1].maintenances[maintenance.start.node]
        assert decide_node(goal, *before, maintenance, transition) == decision
        assert bool(decision.effects) != bool(decision.blockers)
        assert attempt.results.keys().isdisjoint(decision.effects)
        names[maintenance.start.node] += filter(None, map(describe_effect, decision.effects))
        return decision

    monkeypatch.setattr(node_runner, "decide_node", check_decision)
    return names


def describe_effect(effect):
    match effect:
        case effects.Cordon() | effects.Reserve():
            return "cordon"
        case effects.Uncordon(owner) if owner != "failed":
            return "uncordon"
        case effects.RunHook(name) | effects.ApplyAction(name) | effects.End(name):
            return name
        case effects.Drain():
            return "drain"
        case effects.RunGate():
            return "gate"
    return None


def list_path(changes, result="completed"):
    return ["cordon", "before_host", *changes.split(), "gate", "after_host", "uncordon", result]


@on_virtual_loop
async def test_upgrade_job_and_rollback_take_the_same_path(monkeypatch):
    names = trace_effects(monkeypatch)
    async with Cloud(host_count=4, fleet={"reboot_required_ranges": [[0, 1]]}) as cloud:
        ScriptedHooks(cloud)
        await get_manual(cloud).postpone_reboot("host-1", actor=ACTOR)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        assert names.pop("host-0") == list_path("drain install reboot verify")
        assert names.pop("host-1") == list_path("switch")
        assert names["control-0"] == ["switch", "gate", "completed"]
        await get_manual(cloud).reboot_host("host-1", actor=ACTOR)
        assert names["host-1"] == list_path("drain install reboot verify")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        assert names["host-0"] == list_path("drain undo reboot verify_undo")


@on_virtual_loop
async def test_failed_gate_leads_to_a_restore_under_the_same_cordon(monkeypatch):
    names = trace_effects(monkeypatch)
    async with Cloud(host_count=4) as cloud:
        ScriptedHooks(cloud).failing_calls.add(("check_host", "host-0", "2"))
        await cloud.apply()
        await asyncio.sleep(60)
        assert names["host-0"] == list_path("switch gate restore", "restored")


@on_virtual_loop
async def test_deferral_withdraws_a_draining_host(monkeypatch):
    names = trace_effects(monkeypatch)
    async with Cloud(host_count=4, fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        ScriptedHooks(cloud)
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations)
        await get_manual(cloud).defer_host("host-0", deferred=True, actor=ACTOR)
        await cloud.wait_for_state("paused")
        await cloud.wait_until(lambda: not cloud.orchestrator.state.maintenances)
        expected = ["cordon", "before_host", "drain", "after_host", "uncordon", "abandoned"]
        assert names["host-0"] == expected
