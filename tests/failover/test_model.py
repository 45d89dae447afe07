"""The model at bounds that take seconds. journal/design/database-agent.md has the larger ones."""

import pytest

from tests.failover.model import RULES, Model, ViolationError

# Elections, restarts and writes: the least that a counterexample needs.
BOUNDS = {
    "durable_promise": (2, 2, 0),
    "clone_beside": (3, 0, 1),
    **dict.fromkeys(
        ("start_as_standby", "restarted_cannot_vote", "hear_both", "catch_up"), (1, 1, 1)
    ),
}


@pytest.mark.parametrize("bounds", [(1, 2, 1), (3, 0, 1), (2, 1, 0)])
def test_no_interleaving_loses_a_commit(bounds):
    assert Model().check(*bounds) > 10_000


def test_vote_of_an_uninformed_member_would_lose_a_commit():
    """From the start, the search for this counterexample takes minutes."""
    actions = [("a", "stops its log"), ("a", "stands in", 3), ("b", "writes"), ("c", "receives")]
    actions += [("c", "acknowledges"), ("b", "stops its log"), ("b", "stands in", 4)]
    assert Model().check(2, 2, 1, actions) > 10_000
    with pytest.raises(ViolationError):
        Model(removed_rule="hear_before_voting").check(2, 2, 1, actions)


@pytest.mark.parametrize("rule", sorted(RULES.keys() - {"hear_before_voting"}))
def test_each_rule_is_needed(rule):
    with pytest.raises(ViolationError):
        Model(removed_rule=rule).check(*BOUNDS.get(rule, (2, 0, 1)))
