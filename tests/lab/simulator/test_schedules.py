"""A quick subset of benchmarks/drain_schedules.py, which also replays a failure."""

import itertools

import pytest

from hitless_lab.simulator.node import SimulatedNode
from hitless_lab.simulator.schedules import (
    FIRST_COPY_AHEAD_SEED,
    Schedule,
    draw_schedule,
    list_exhaustive_schedules,
    run_schedule,
)


def find_failures(schedules):
    outcomes = ((schedule, run_schedule(schedule)) for schedule in schedules)
    return {schedule: outcome.violations for schedule, outcome in outcomes if outcome.violations}


@pytest.mark.parametrize("first_seed", [0, 30])
def test_random_schedules(first_seed):
    assert find_failures(map(draw_schedule, range(first_seed, first_seed + 30))) == {}


def test_random_schedules_with_copy_ahead():
    seeds = range(FIRST_COPY_AHEAD_SEED, FIRST_COPY_AHEAD_SEED + 20)
    assert find_failures(map(draw_schedule, seeds)) == {}


def test_a_sample_of_the_exhaustive_schedules():
    assert find_failures(itertools.islice(list_exhaustive_schedules(1), 0, None, 67)) == {}


def test_a_seed_reproduces_its_run():
    assert run_schedule(draw_schedule(7)) == run_schedule(draw_schedule(7))


def test_detects_a_node_that_forgets_its_steps(monkeypatch):
    run_step = SimulatedNode._run_step

    async def run_step_again(node, step_id, apply_effect):
        return await run_step(node, f"{step_id}-{node.epoch}", apply_effect)

    monkeypatch.setattr(SimulatedNode, "_run_step", run_step_again)
    points = run_schedule(Schedule(0)).points
    index = next(index for index, point in enumerate(points) if "after node install" in point)
    violations = run_schedule(Schedule(0, ((index, "crash"),))).violations
    assert "second install" in violations[0].detail
