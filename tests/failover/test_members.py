"""Three real database agents and their PostgreSQL servers, under load."""

import json

import pytest

from tests.failover.cases import CASES
from tests.failover.cluster import run_isolated
from tests.failover.load import Operation, check_history

# Each stops all commits for a part of the detector's 2 s, and fails if that causes an election.
TIMED_CASES = (
    "one_member_raises_max_connections",
    "only_a_lasting_stop_replaces_the_primary",
    "switchover_needs_no_clone",
)


@pytest.mark.parametrize(
    "name", [pytest.param(n, marks=pytest.mark.timed if n in TIMED_CASES else ()) for n in CASES]
)
def test_case(tmp_path, name):
    assert run_isolated("tests.failover.cases", tmp_path, name).returncode == 0


@pytest.mark.lab
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_overlapping_faults_lose_no_write(tmp_path, seed):
    result = run_isolated("tests.failover.faults", tmp_path, seed, capture_output=True)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["violations"] == [] and report["write_count"] > 200


@pytest.mark.parametrize(
    ("operation", "expected"),
    [
        (Operation(2, True, 0, 2, 3, "ok", 2, ""), "lost write"),
        (Operation(2, False, 0, 2, 3, "ok", 0, ""), "stale value"),
        (Operation(2, False, 0, 2, 3, "ok", 2, ""), "read of a write that was lost"),
        (Operation(1, True, 0, 2, 3, "refused", None, ""), "refused write took effect"),
    ],
)
def test_history_check_finds(operation, expected):
    write = Operation(1, True, 0, 0, 1, "ok", 1, "")
    assert check_history([write], {1: (0, 1)}) == []
    assert check_history([write, operation], {1: (0, 1)})[0].startswith(expected)
