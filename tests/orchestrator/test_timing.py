import pytest

from hitless.orchestrator.driver import Blocker, Move
from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import NodePlan, Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.timing import OperationTimer

START_TIME = 1000


def summarize(timed_records, host_count, limit, now=0):
    nodes = tuple(NodePlan(f"host-{i}", "host", "reboot", True) for i in range(host_count))
    plan = Plan("upgrade", "1", "2", "", "", Policy(limit), (), nodes, ())
    timer = OperationTimer(records.OperationStarted(plan, 0), START_TIME)
    for sequence, (time, record) in enumerate(sorted(timed_records, key=lambda item: item[0])):
        timer.add_entry(records.Entry(sequence, START_TIME + time, 1, record))
    return timer.summarize(START_TIME + now)


def list_drain_records(index, start, copy_s=10, reboot_s=5, memory_mib=100, wait_s=1):
    """One second of preparation, a migration, a wait, a reboot, and one second of the gate."""
    node = f"host-{index}"
    move = Move(node, "guest", node, "spare")
    reboot_time = start + 1 + copy_s + wait_s
    verify_time = reboot_time + reboot_s
    return [
        (start, records.MaintenanceStarted(node, "host", "reboot", runs_guests=True)),
        (start + 1, records.MigrationStarted(move, memory_mib)),
        (start + 1 + copy_s, records.MigrationFinished(move, "completed")),
        (reboot_time, records.ActionStarted(node, "reboot", "r", "2")),
        (verify_time, records.ActionFinished(node, "reboot", "r", "succeeded")),
        (verify_time, records.ActionStarted(node, "verify", "v", "2")),
        (verify_time, records.ActionFinished(node, "verify", "v", "succeeded")),
        (verify_time + 1, records.MaintenanceEnded(node, "completed")),
    ]


def test_phases_show_when_half_90_percent_and_all_nodes_finished():
    drains = [item for i in range(9) for item in list_drain_records(i, 18 * i)]
    timing = summarize(drains + list_drain_records(9, 162, reboot_s=50), 10, 1)
    phases = {item.phase: item for item in timing.phases}
    whole = phases["maintenance"]
    assert (whole.half_done_s, whole.p90_done_s, whole.all_done_s) == (90, 162, 225)
    assert (phases["reboot"].p50_s, phases["reboot"].max_s) == (5, 50)
    assert phases["migration"].all_done_s == 173
    assert timing.hosts_done_s == 225
    slowest = timing.slowest_nodes[0]
    assert (slowest.node, slowest.slow_phase, slowest.slow_phase_s) == ("host-9", "reboot", 50)
    assert "no phase exceeds" in timing.slowest_nodes[1].cause


def test_slots_and_totals_account_for_a_soak_a_pause_and_the_hold():
    pause = records.Paused((Blocker("api_unhealthy", "api", ""),), needs_resume=False)
    timing = summarize(
        [
            *list_drain_records(0, 0),
            (18, records.SoakStarted(0)),
            (28, records.SoakFinished(0)),
            *list_drain_records(1, 28, wait_s=21),
            (39, pause),
            (59, records.Resumed(0)),
            (66, records.ReadyToFinalize()),
        ],
        host_count=2,
        limit=8,  # Only two slots can be used.
        now=100,
    )
    assert timing.durations_s == {"work": 36, "soak": 10, "pause": 20, "hold": 34}
    expected_s = {"copying": 20, "rebooting": 10, "switching": 2, "waiting": 24, "empty": 76}
    assert timing.slot_time_ratios == pytest.approx({k: v / 132 for k, v in expected_s.items()})
    assert timing.slowest_nodes[0].cause == "paused for api_unhealthy api"


def test_slow_drain_names_its_memory_its_destination_and_its_aborts():
    aborted = Move("first", "guest", "host-2", "slow-host")
    timing = summarize(
        [
            *list_drain_records(0, 0),
            *list_drain_records(1, 0),
            *list_drain_records(2, 0, copy_s=60, memory_mib=400),
            (1, records.MigrationStarted(aborted, 400)),
            (5, records.MigrationFinished(aborted, "aborted", detail="the stream stalled")),
        ],
        host_count=3,
        limit=3,
    )
    cause = timing.last_nodes[0].cause
    assert "the stream stalled" in cause
    assert "moved 400 MiB, against a median of 100" in cause
    assert "60.0 s for 400 MiB to spare" in cause


def test_host_that_never_returns_is_the_slowest_and_is_not_counted_as_done():
    timing = summarize([*list_drain_records(0, 0), *list_drain_records(1, 0)[:4]], 2, 2, now=500)
    lost = timing.slowest_nodes[0]
    assert (lost.node, lost.is_completed, lost.slow_phase_s) == ("host-1", False, 488)
    assert timing.hosts_done_s == 18
    assert {item.node_count for item in timing.phases} == {1}
