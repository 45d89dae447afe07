"""A campaign over three windows, and the checks of its calendar and its budget."""

import tomllib
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from hitless.orchestrator.model.records import MigrationStarted
from hitless.orchestrator.model.report import build_reports
from hitless_lab.scenario import ScenarioError, convert_scenario
from hitless_lab.scenario_calendar import Calendar
from tests.support.campaigns import assert_unattended_campaign
from tests.support.simulation import (
    build_scenario,
    list_records,
    run_passing_simulation,
    run_simulation,
)

NIGHTS_PATH = Path(__file__).parents[3] / "scenarios/nights.toml"
# The clocks jump from 02:00 to 03:00 between the first two windows.
BERLIN_WINDOWS = {
    "apply_time": "2027-03-28T01:58:45+01:00",
    "schedule": [
        f"{times} Europe/Berlin" for times in ("01:59-01:59:40", "03:00-03:00:40", "03:01-03:05")
    ],
    "windows_s": [[15, 55], [75, 115], [135, 375]],
}


def load_nights(seed=1, **tables):
    document = tomllib.loads(NIGHTS_PATH.read_text())
    for key, value in tables.items():
        document[key] = document[key] | value if isinstance(value, dict) else value
    return convert_scenario(document | {"seed": seed})


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_nobody_acts_and_the_report_names_what_is_left(seed):
    simulation, _ = run_passing_simulation(load_nights(seed))
    report = build_reports(simulation.world.journal)[-1][-1]
    assert {item.subject for item in report.outstanding if item.kind != "step"} == {
        name
        for name in simulation.world.ledger.hosts
        if simulation.world.nodes[name].booted_release != "4"
    }
    assert_unattended_campaign(simulation.world.journal, ["host-10", "host-11"], "host-6")


def test_a_new_leader_keeps_the_clock_time_across_daylight_saving_time():
    simulation, _ = run_passing_simulation(load_nights(calendar=BERLIN_WINDOWS))
    assert list(simulation.policy.schedule) == BERLIN_WINDOWS["schedule"]
    assert_unattended_campaign(simulation.world.journal, ["host-10", "host-11"], "host-6")


@pytest.mark.parametrize(
    ("field", "message"),
    [
        ("schedule", "is outside the windows"),
        ("blackouts", "is in the blackout of billing-0"),
        ("notice_s", "had no notice"),
        ("budgets", "exceed the budget of the group named-cluster"),
    ],
)
def test_the_check_fails_if_the_orchestrator_ignores_a_field(monkeypatch, field, message):
    add_to_policy = Calendar.add_to_policy
    monkeypatch.setattr(
        Calendar, "add_to_policy", lambda *args: replace(add_to_policy(*args), **{field: UNSET})
    )
    _, report = run_simulation(load_nights(upgrade={"max_hosts_in_maintenance": 4}))
    assert any(message in item.detail for item in report.violations), report.violations


def test_the_check_fails_for_a_handoff_in_a_blackout(monkeypatch):
    add_to_policy = Calendar.add_to_policy
    monkeypatch.setattr(
        Calendar, "add_to_policy", lambda *args: replace(add_to_policy(*args), blackouts=UNSET)
    )
    calendar = {"blackouts": [{"subject": "gpu-0", "range_s": [0, 300]}]}
    _, report = run_simulation(load_nights(calendar=calendar))
    assert any("the handoff of host-6" in item.detail for item in report.violations)


@pytest.mark.parametrize(
    ("calendar", "message"),
    [
        ({"windows_s": [[5, 5]]}, "must be ascending"),
        ({"schedule": ["22:00-06:00 UTC"]}, "needs apply_time"),
        ({"blackouts": [{"subject": "biling-0", "range_s": [0, 1]}]}, "biling-0"),
    ],
)
def test_a_bad_calendar_is_refused(calendar, message):
    with pytest.raises(ScenarioError, match=message):
        load_nights(calendar=calendar)


def test_a_guest_in_its_blackout_is_not_evicted_for_another_host_s_drain():
    """The large guest of host-0 fits only on a host from which a small one has left."""

    def list_moved_guests(blackouts):
        guests = [
            {"name": "large", "hosts": [0], "memory_mib": 600},
            {"name": "small", "hosts": [1, 2, 3], "count": 3, "memory_mib": 200},
        ]
        scenario = build_scenario(
            4,
            fleet={"reboot_required_ranges": [[0, 0]]},
            guests={"sizes": [], "named_guests": guests},
            calendar={"blackouts": blackouts},
        )
        simulation, _ = run_passing_simulation(scenario)
        return {item.move.guest_id for item in list_records(simulation, MigrationStarted)}

    (evicted,) = list_moved_guests([]) - {"large-0"}
    moved = list_moved_guests([{"subject": evicted, "range_s": [0, 600]}])
    assert len(moved) == 2 and evicted not in moved
