"""A1's limit on a write outage holds for each keep-alive client, not only for all together."""

import pytest

from hitless_lab.checker.history import Attempt, ServerState
from hitless_lab.checker.verdict import build_report
from tests.checker.histories import add_call, create_history


@pytest.mark.parametrize(
    ("refusal_times", "success_time", "is_reported"),
    [([30, 32, 34], 35, False), ([30, 32, 34], 37, False), ([30, 32, 34, 36], 37, True)],
)
def test_outage_of_one_client_is_reported_while_others_write(
    refusal_times, success_time, is_reported
):
    history = create_history()
    for revision, time in enumerate(range(29, 40), 2):
        state = ServerState("b", revision, "", time)
        add_call(history, "update", time, time + 0.1, state, server_id="b", priority=time)
    state = ServerState("a", 3, "k=1", 7)
    call = add_call(history, "update", success_time, success_time + 0.1, state, priority=7)
    call.scheduled, call.is_keep_alive = refusal_times[0], True
    call.attempts[:0] = [Attempt(t, t + 0.1, 503, "unavailable", True) for t in refusal_times]

    report = build_report(history)
    details = " ".join(item.detail for item in report.violations)
    assert "no write succeeded" not in details
    assert ("no write of one client succeeded for 6.2 s" in details) == is_reported
    assert (report.api.longest_write_outage_s > 5) == is_reported
