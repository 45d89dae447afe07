"""The revision-based check agrees with an exhaustive search on small random histories."""

import itertools
import random

from msgspec.structs import replace

from hitless_lab.checker.history import ServerState
from hitless_lab.checker.linearizability import check_linearizability
from hitless_lab.checker.timeline import Timeline
from tests.checker.histories import add_call, create_history

INITIAL = ServerState("a", 1, "", 0)


def apply_write(state, fields):
    return replace(state, revision=state.revision + 1, **fields)


def generate_operations(generator):
    """Run five operations in order, give each a random interval, and sometimes corrupt one."""
    state, operations = INITIAL, []
    for index in range(1, 6):
        fields = generator.choice([{}, {}, {"label": f"k={index}"}, {"priority": index}])
        state = apply_write(state, fields) if fields else state
        start = index + generator.uniform(-2.5, 1)
        operations.append([start, start + generator.uniform(0, 2.5), fields, state])
    if generator.random() < 0.3:
        target, source = generator.sample(operations, 2)
        name = generator.choice(["revision", "label", "priority"])
        target[3] = replace(target[3], **{name: getattr(source[3], name)})
    return operations


def is_linearization(order):
    state = INITIAL
    for index, (start, _, fields, result) in enumerate(order):
        state = apply_write(state, fields) if fields else state
        if state != result or any(later[1] < start for later in order[index + 1 :]):
            return False
    return True


def test_check_agrees_with_exhaustive_search():
    history, outcomes = create_history(), []
    timeline = Timeline(history, history.run)
    for seed in range(2000):
        operations = generate_operations(random.Random(seed))
        history.calls.clear()
        for start, end, fields, state in operations:
            add_call(history, "update" if fields else "get", start, end, state, **fields)

        expected = any(map(is_linearization, itertools.permutations(operations)))

        assert (not list(check_linearizability(timeline, None))) == expected, f"seed {seed}"
        outcomes.append(expected)
    assert 400 < sum(outcomes) < 1600
