"""The API's limits under faults of the control nodes. control-0 is the primary until 100 s."""

import pytest

from hitless_lab.checker.history import ApiCall, Attempt, DatabasePeriod, Fault, Process
from hitless_lab.checker.verdict import build_report
from hitless_lab.scenario import convert_scenario
from tests.checker.histories import SCENARIO, create_history

PRIMARY, FIRST, SECOND = "control-0", "control-1", "control-2"


def create_faulty_history(*faults, periods=()):
    history = create_history()
    history.run.roles |= {FIRST: "control", SECOND: "control"}
    expected = {"min_first_attempt_success_ratio": 0}
    history.run.scenario = convert_scenario(SCENARIO | {"expected": expected})
    history.faults += faults
    history.database_periods = [
        DatabasePeriod(*fields) for fields in ((PRIMARY, "primary", 0, 100), *periods)
    ]
    return history


def lose_power(node, start, end):
    return Fault(f"{node}-{start}", "power_loss", [node], "", start, end)


def cut_replication(nodes, start, end):
    return Fault("cut", "cut_replication", nodes, "", start, end, "management", peer=PRIMARY)


def add_attempts(history, *attempts, kind="put_rules"):
    history.calls.append(ApiCall(kind, attempts[0].sent, "tenant", "a", attempts=list(attempts)))


def create_refusal(sent, duration_s=0.01, message=f"waiting for {PRIMARY} or {FIRST}"):
    return Attempt(sent, sent + duration_s, 503, "unavailable", True, message)


def add_outage(history, start, end):
    add_attempts(history, create_refusal(start))
    add_attempts(history, Attempt(end - 0.01, end, 200))


def has_violation(history, text):
    return any(text in violation.detail for violation in build_report(history).violations)


LOST_MAJORITY = [lose_power(PRIMARY, 100, 140), lose_power(FIRST, 100, 140)]
RESTART_AND_LOSS = [lose_power(FIRST, 95, 96), lose_power(PRIMARY, 100, 140)]
# The faults, what PostgreSQL reported, and how long the outage that starts at 100 s may last.
OUTAGES = {
    "primary": ([lose_power(PRIMARY, 100, 140)], [], 10),
    "killed PostgreSQL": ([Fault("kill", "sigkill", [PRIMARY], "database", 100, 108)], [], 5),
    "killed agent": ([Fault("kill", "sigkill", [PRIMARY], "database_agent", 100, 100)], [], 5),
    "standby": ([lose_power(FIRST, 100, 140)], [], 5),
    "full standby": ([Fault("full", "fill_disk", [FIRST], "", 100, 140)], [], 5),
    "slow primary": ([Fault("slow", "slow_disk", [PRIMARY], "", 99, 140)], [], 10),
    "one standby cut": ([cut_replication([FIRST], 100, 140)], [], 5),
    "both standbys cut": ([cut_replication([FIRST, SECOND], 100, 140)], [], 10),
    "earlier loss of the primary": ([lose_power(PRIMARY, 85, 86)], [], 5),
    "clone beside a quorum": (
        [lose_power(PRIMARY, 100, 101)],
        [(PRIMARY, "cloning", 102, 120)],
        10,
    ),
    "majority": (LOST_MAJORITY, [], 50),
    "majority and replay": (LOST_MAJORITY, [(FIRST, "replaying", 141, 144)], 53),
    "majority and late clone": (LOST_MAJORITY, [(FIRST, "cloning", 151, 160)], 50),
    "one of the majority returns": (
        [lose_power(PRIMARY, 100, 110), lose_power(FIRST, 100, 140)],
        [(PRIMARY, "current", 112, 200)],
        50,
    ),
    "majority that did not restart": (
        [
            Fault("stop", "sigstop", [FIRST], "database_agent", 100, 120),
            lose_power(PRIMARY, 100, 140),
        ],
        [],
        30,
    ),
    "restarted standby is behind": (RESTART_AND_LOSS, [(FIRST, "behind", 97, 200)], 50),
    "restarted standby is current": (RESTART_AND_LOSS, [(FIRST, "current", 97, 200)], 10),
    "restarted standby had its time": (
        [lose_power(FIRST, 80, 81), lose_power(PRIMARY, 100, 140)],
        [(FIRST, "behind", 82, 200)],
        10,
    ),
    "one standby cut and the other lost": (
        [cut_replication([FIRST], 100, 120), lose_power(SECOND, 100, 140)],
        [],
        30,
    ),
}


@pytest.mark.parametrize("name", OUTAGES)
@pytest.mark.parametrize("excess_s", [-0.3, 0.3])
def test_write_outage_has_a_limit(name, excess_s):
    faults, periods, limit_s = OUTAGES[name]
    history = create_faulty_history(*faults, periods=periods)
    add_outage(history, 100, 100 + limit_s + excess_s)

    assert has_violation(history, "no write succeeded") == (excess_s > 0)


def test_outage_counts_writes_that_wait_and_then_succeed():
    history = create_faulty_history()
    add_attempts(history, Attempt(99.9, 100, 200))
    add_attempts(history, create_refusal(99.95, 3))
    add_attempts(history, Attempt(102, 106, 200))

    assert build_report(history).api.longest_write_outage_s == 6
    assert has_violation(history, "no write succeeded for 6.0 s")


def test_outage_before_a_lost_majority_is_not_excused():
    history = create_faulty_history(*LOST_MAJORITY)
    add_outage(history, 90, 141)

    assert has_violation(history, "no write succeeded")


def test_replay_time_is_reported():
    history = create_faulty_history(*LOST_MAJORITY, periods=[(FIRST, "replaying", 141, 144)])

    assert build_report(history).extra["database_recovery_s"] == 3


@pytest.mark.parametrize(("finished", "reported"), [(179, False), (181, True)])
def test_retry_limit_starts_again_after_a_lost_majority(finished, reported):
    history = create_faulty_history(*LOST_MAJORITY)
    add_attempts(history, create_refusal(120), Attempt(finished - 0.1, finished, 200), kind="get")

    assert has_violation(history, "within 30 s") == reported


@pytest.mark.parametrize(
    ("attempt", "text"),
    [
        (create_refusal(120), None),
        (create_refusal(105, 3, ""), None),  # The loss is still being detected.
        (create_refusal(120, 2.5), "refused after 2.5 s"),
        (create_refusal(120, message="the database is unavailable"), "names none"),
        (create_refusal(120, message=f"waiting for {SECOND}"), "names none"),
        (Attempt(120, 125, 0, "timeout"), "no response"),
        (Attempt(120, 120.1, 503, "outcome_unknown", True), "outcome_unknown"),
    ],
)
def test_refusal_without_a_quorum_is_prompt_and_names_a_missing_node(attempt, text):
    history = create_faulty_history(*LOST_MAJORITY)
    add_attempts(history, attempt, kind="get")

    assert has_violation(history, text or "without a quorum") == (text is not None)


@pytest.mark.parametrize("name", [PRIMARY, SECOND, "nobody"])
def test_refusal_after_three_restarts_names_the_node_that_is_still_off(name):
    restarts = [lose_power(node, 100, 101) for node in (FIRST, SECOND)]
    clock_step = Fault("clock", "skew_clock", [FIRST, SECOND], "", 102, 140)
    history = create_faulty_history(lose_power(PRIMARY, 100, 140), *restarts, clock_step)
    add_attempts(history, create_refusal(120, message=f"waiting for {name}"), kind="get")

    assert has_violation(history, "names none") == (name != PRIMARY)


@pytest.mark.parametrize(("component", "reported"), [("", False), ("database_agent", True)])
def test_refusal_needs_no_name_if_every_api_process_is_hit(component, reported):
    stop = Fault("stop", "sigstop", [SECOND], component, 100, 140)
    history = create_faulty_history(*LOST_MAJORITY, stop)
    add_attempts(history, create_refusal(120, message="no API process"), kind="get")

    assert has_violation(history, "without a quorum") == reported


@pytest.mark.parametrize(("started", "reported"), [(101, False), (60, True)])
def test_only_a_service_that_starts_without_a_quorum_may_restart(started, reported):
    history = create_faulty_history(*LOST_MAJORITY)
    history.processes.append(Process(SECOND, "api", 1, started, 2, exited=131))
    history.processes.append(Process(SECOND, "api", 2, 132, 2))

    assert has_violation(history, "restarted without a fault") == reported


@pytest.mark.parametrize(("started", "reported"), [(99, False), (60, True)])
def test_earlier_kill_excuses_only_a_start_that_times_out_without_a_quorum(started, reported):
    kill = Fault("kill", "sigkill", [SECOND], "api", started - 1, started - 1)
    history = create_faulty_history(*LOST_MAJORITY, kill)
    history.processes.append(Process(SECOND, "api", 1, started, 2, exited=131))
    history.processes.append(Process(SECOND, "api", 2, 132, 2))

    assert has_violation(history, "restarted without a fault") == reported


@pytest.mark.parametrize(("sent", "reported"), [(99, True), (105, False), (112, True)])
def test_scenario_lowers_the_success_ratio_only_during_a_fault(sent, reported):
    history = create_faulty_history(lose_power(PRIMARY, 100, 101))
    add_attempts(history, create_refusal(sent), kind="get")

    assert has_violation(history, "outside faults succeeded") == reported


@pytest.mark.parametrize(
    ("faults", "reported"), [(LOST_MAJORITY, False), (LOST_MAJORITY[:1], True)]
)
def test_only_a_lost_quorum_suspends_the_success_ratio_of_the_scenario(faults, reported):
    history = create_faulty_history(*faults)
    history.run.scenario = convert_scenario(SCENARIO)
    add_attempts(history, create_refusal(120), kind="get")

    assert has_violation(history, "at the first attempt") == reported


@pytest.mark.parametrize(
    ("component", "attempt", "reported"),
    [
        ("database", Attempt(101, 102, 503, "outcome_unknown", True), False),
        ("database", Attempt(111, 112, 503, "outcome_unknown", True), True),
        ("database", Attempt(101, 106, 0, "timeout"), True),
        ("haproxy", Attempt(101, 106, 0, "timeout"), False),
    ],
)
def test_only_a_fault_of_the_serving_process_excuses_no_response(component, attempt, reported):
    history = create_faulty_history(Fault("kill", "sigkill", [PRIMARY], component, 100, 100))
    add_attempts(history, attempt, kind="get")

    assert has_violation(history, "request ended with") == reported


@pytest.mark.parametrize(("node", "reported"), [(PRIMARY, False), (FIRST, True)])
def test_only_the_loss_of_the_primary_excuses_a_late_takeover(node, reported):
    stop = Fault("stop", "sigstop", [SECOND], "orchestrator", 100, 120)
    history = create_faulty_history(stop, lose_power(node, 100, 101))
    history.leader_epochs = [(1, 0), (2, 108)]

    assert has_violation(history, "no leader answered") == reported
