"""The failed migrations of one host do not stop the others, on the simulator."""

from hitless.orchestrator.model import records
from tests.support.simulation import build_scenario, list_records, run_simulation

HOST_COUNT = 12


def simulate_failures(is_failing):
    """Abort each migration for which `is_failing(index of its host, attempt)` holds."""
    sources = []

    def abort_migration(simulation, record):
        if isinstance(record, records.MaintenanceStarted) and record.runs_guests:
            sources.append(record.node)
        elif isinstance(record, records.MigrationStarted):
            source = record.move.source
            if is_failing(list(dict.fromkeys(sources)).index(source), sources.count(source)):
                simulation.world.migrator.abort(record.move.migration_id, "failed")

    simulation, report = run_simulation(build_scenario(HOST_COUNT), abort_migration)
    ends = list_records(simulation, records.MaintenanceEnded)
    completed = [end for end in ends if end.result == "completed" and end.node in sources]
    return report, sources, len(completed)


def test_host_whose_failures_end_is_drained_without_a_pause():
    report, sources, _ = simulate_failures(lambda index, attempt: index == 3 and attempt < 3)
    assert (report.result, report.pauses) == ("pass", [])
    assert sources.count(sources[3]) == 3


def test_upgrade_pauses_for_a_failing_host_only_when_no_other_is_left():
    report, sources, completed_count = simulate_failures(lambda index, _: index == 3)
    assert (report.final_state, completed_count) == ("paused", HOST_COUNT - 1)
    assert {(item.reason, item.subject) for item in report.pauses} == {("step_failed", sources[3])}


def test_failures_of_three_hosts_in_a_row_pause_at_once():
    report, sources, completed_count = simulate_failures(lambda index, _: index >= 3)
    assert (report.final_state, completed_count, len(set(sources))) == ("paused", 3, 6)


def test_failures_of_the_first_drain_pause_at_once():
    report, sources, _ = simulate_failures(lambda *_: True)
    assert (report.final_state, len(set(sources))) == ("paused", 1)
