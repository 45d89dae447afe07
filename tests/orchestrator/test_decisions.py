"""Properties of `decide`, over seeded random fleets, policies, outcomes and commands."""

import collections
import pickle
import random
import sys
from pathlib import Path

import msgspec
import pytest

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.decide import decide
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from tests.orchestrator.decision_model import (
    FIRST_CORRECTION_SEED,
    Model,
    create_nodes,
    draw_policy,
)

SEEDS = range(64)
# What may start while the operation is blocked: observations, and work that has begun already.
ALLOWED_WHILE_BLOCKED = (
    actions.CheckHealth,
    actions.CheckPreconditions,
    actions.CheckSignals,
    actions.ClearPreferredHosts,
    actions.CollectEvidence,
    actions.FindCordonedHosts,
    actions.FindReturnedHosts,
    actions.FollowMigrations,
    actions.IssueNotices,
    actions.JobAction,
    actions.ListHosts,
    actions.ListMembers,
    actions.ObserveNodes,
    actions.ProbeRestoredHost,
    actions.SelectDrain,
    actions.StopEvidence,
    actions.SurveyNodes,
    actions.UndoStep,
)
# Written by the orchestrator of release 0.1.0 in its simulator: an upgrade with two pauses, and a
# rollback that an operator has paused.
RELEASED_JOURNAL = Path(__file__).with_name("released-journal.jsonl")


def run_model(seed, check_decision):
    """Disturb an upgrade, and require that it ends once the faults do."""
    generator = random.Random(seed)
    strategies = generator.choice((["switch"], ["reboot"], ["switch", "partial_drain", "reboot"]))
    if seed >= FIRST_CORRECTION_SEED:
        strategies = ["partial_drain"]  # Drains then follow a canary that has not rebooted.
    model = Model(create_nodes(18, strategies, generator), seed, check_decision)
    model.start_operation("upgrade", draw_policy(generator))
    changed_count = generator.randrange(20)  # Otherwise few disturbances would reach the hosts.
    while list(model.releases.values()).count("2") < changed_count:
        model.run_round()
    model.fault_ratio = generator.choice((0, 0.01, 0.05))
    model.maintenance_delay_ratio = generator.choice((0, 0.9, 0.98))
    command_ratio = generator.choice((0.005, 0.02, 0.1))
    for _ in range(generator.choice((100, 400, 1500))):
        if model.state.get_unfinished_operation() and generator.random() < command_ratio:
            model.run_random_command()
        model.run_round()
    model.remove_faults()
    model.run_until_finished()
    assert set(model.releases.values()) == {model.state.operation.plan.target_release}
    model.observed.jobs.add_manual_request(actions.JobRequest("rebalance", "all", command_id=1))
    for _ in range(20):
        model.run_round()


def check_limits(model, decision):
    start, state = decision.record, model.state
    if not isinstance(start, records.MaintenanceStarted):
        return
    starts = [start, *(item.start for item in state.maintenances.values() if item.has_slot)]
    if not start.runs_guests:
        assert [item.role for item in starts].count(start.role) == 1
        return
    operation = state.get_unfinished_operation()
    policy = operation.policy if operation else Policy()
    racks = [item.rack for item in starts if item.runs_guests]
    assert len(racks) <= policy.max_hosts_in_maintenance
    assert racks.count(start.rack) <= (policy.max_hosts_in_maintenance_per_rack or len(racks))
    if policy.budgets and type(decision.record) is records.MaintenanceStarted:
        hosts = {node for node, item in state.maintenances.items() if item.start.runs_guests}
        assert len(hosts | state.deferred_hosts) < policy.budgets[0].max_unavailable


def check_order(model, decision):
    record, operation = decision.record, model.state.operation
    steps = {step.name: step for step in operation.plan.steps}
    names = [a.subject for a in decision.started if isinstance(a, actions.AdvanceStep)]
    if type(record) is records.MaintenanceStarted:
        names.append(f"role:{record.role}")
        if record.is_early:
            assert not operation.completed_hosts
        elif record.runs_guests:  # One more than the wave may move guests onto an empty canary.
            sizes, index = operation.plan.wave_sizes, operation.wave_index
            assert index >= len(sizes) - 1 or len(operation.completed_hosts) < sizes[index + 1]
            assert operation.soak_started_at is None
    assert set(names) <= operation.started_steps.keys()
    if isinstance(record, records.StepStarted):
        names.append(record.step)
        if record.step in ("activate", "commit_contract", "verify"):
            assert set(model.releases.values()) == {operation.plan.target_release}
    for name in names:
        assert set(steps[name].after) <= operation.finished_steps.keys()
    if isinstance(record, records.SoakFinished):
        assert model.now.unix_s - operation.soak_started_at >= operation.policy.soak_s - 1e-3
    if isinstance(record, records.OperationFinished):
        assert operation.finished_steps.keys() == steps.keys()


def check_blocked(model, decision):
    state, current = model.state, model.observed.current_run
    pause = state.operation.pause
    if decision.blockers:
        assert pause or isinstance(decision.record, records.Paused)
        assert not isinstance(decision.record, records.Resumed)
    if type(decision.record) is records.MaintenanceStarted:
        assert model.now.unix_s <= state.operation.window_end
    if pause and pause.needs_resume:
        assert not isinstance(decision.record, records.Resumed)
    is_healthy = current and current.health and not current.health.value.blockers
    has_job = any(item.job for item in state.maintenances.values()) or any(
        isinstance(action, actions.DrainHost) for action in model.observed.jobs.running
    )
    if is_healthy and not (pause or decision.blockers or current.failures or has_job):
        return
    starts = (
        records.MaintenanceStarted,
        records.StepStarted,
        records.SoakStarted,
        records.StepSoakStarted,
    )
    assert type(decision.record) not in starts
    is_locked = pause and {item.reason for item in pause.blockers} == {"schema_lock_timeout"}
    allowed = (*ALLOWED_WHILE_BLOCKED, *[actions.AdvanceStep] * bool(is_locked))
    for action in decision.started:
        is_adoption = isinstance(action, actions.MaintainNode) and action.node is None
        assert is_adoption or isinstance(action, allowed), decision


def check_purity(model, decision):
    if not (decision.record or model.generator.random() < 0.05):
        return
    inputs = (model.state, model.observed, model.now)
    description = repr(inputs)
    assert decide(*inputs) == decision
    assert repr(inputs) == description
    assert decide(*pickle.loads(pickle.dumps(inputs))) == decision


def check_all(model, decision):
    for check in (check_limits, check_order, check_blocked):
        check(model, decision)


@pytest.mark.parametrize("seed", SEEDS)
def test_operations_and_jobs_share_the_limits(seed):
    run_model(seed, check_limits)


@pytest.mark.parametrize("seed", SEEDS)
def test_steps_and_waves_keep_their_order(seed):
    run_model(seed, check_order)


@pytest.mark.parametrize("seed", SEEDS)
def test_nothing_new_starts_while_blocked(seed):
    run_model(seed, check_blocked)


@pytest.mark.parametrize("seed", SEEDS)
def test_equal_inputs_give_equal_decisions_and_stay_unchanged(seed):
    run_model(seed, check_purity)


def test_the_seeds_reach_every_action_and_refusal():
    names = collections.Counter()

    def count_results(model, decision):
        names.update(type(item).__name__ for item in (decision.record, *decision.started))
        names.update(blocker.reason for blocker in decision.blockers)
        names["limit refusal"] += bool(decision.refusal and "the limit" in decision.refusal[1])

    for seed in SEEDS:
        run_model(seed, count_results)
    classes = [item for item in vars(actions).values() if isinstance(item, type)]
    expected = {c.__name__ for c in classes if issubclass(c, actions.Action)} - {
        c.__base__.__name__ for c in classes
    }
    expected |= {"Resumed", "JobStarted", "limit refusal"}
    expected |= {"insufficient_capacity", "schema_lock_timeout", "window_closing"}
    assert expected - (+names).keys() == set()


def test_the_cost_of_a_decision_does_not_grow_with_the_fleet():
    def count_lines(host_count):
        """Return the most lines that one of the decisions about the first 150 hosts executes."""
        counts = []

        def trace_line(frame, event, argument):
            counts[-1] += 1
            return trace_line

        def trace_decision(model, decision):
            counts.append(0)
            previous = sys.gettrace()
            sys.settrace(trace_line)
            decide(model.state, model.observed, model.now)
            sys.settrace(previous)

        model = Model(create_nodes(host_count, ["switch"], random.Random(0)), 0, trace_decision)
        policy = Policy(5, max_hosts_in_maintenance_per_rack=1, soak_s=0, canary_hosts=("host-7",))
        model.start_operation("upgrade", policy)
        while len(model.state.operation.completed_hosts) < 150:
            model.run_round()
        return max(counts)

    assert count_lines(4000) < 1.2 * count_lines(400)


def test_every_prefix_of_a_released_journal_is_continued():
    decoder = msgspec.json.Decoder(records.Entry)
    entries = decoder.decode_lines(RELEASED_JOURNAL.read_bytes())
    assert sum(isinstance(entry.record, records.Paused) for entry in entries) == 3
    for count in range(1, len(entries) + 1):
        model = Model(entries[0].record.plan.nodes, count, check_all)
        for entry in entries[:count]:
            model.apply_entry(entry)
        model.now = model.now._replace(unix_s=entries[count - 1].time)
        model.run_until_finished()
        assert set(model.releases.values()) == {model.state.operation.plan.target_release}
