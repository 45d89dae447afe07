"""The planner and the executor together, on the simulator, whose checker judges every run."""

import collections

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.planning.drain.early_start import EarlyStarts
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.planning.drain.reservations import Reservations
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.server.api.messages import PolicyChange
from hitless_lab.layout import PlannedGuest, PlannedHost, expand_scenario
from hitless_lab.simulator.checker import CapacityChecker, Findings
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation, simulate_scenario
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.support.simulation import (
    build_scenario,
    list_entries,
    list_records,
    run_passing_simulation,
)


def create_busy_guest(mib_per_s, **fields):
    guest = {"name": "busy", "hosts": [0], "memory_mib": 256, "working_set_ratio": 0.5}
    return guest | {"dirty_mib_per_s": mib_per_s} | fields


def create_remedy(action, **fields):
    when = {"event": "pause_reported", "delay_s": 40}
    return {"id": "remedy", "when": when, "action": action} | fields


def list_completed_hosts(simulation):
    ends = list_entries(simulation, records.MaintenanceEnded)
    return [e for e in ends if e.record.result == "completed" and e.record.node.startswith("host")]


def assert_others_drained_before_pause(simulation):
    pause_time = list_entries(simulation, records.Paused)[0].time
    *others, last = list_completed_hosts(simulation)
    assert last.record.node == "host-0"
    assert 0 <= pause_time - others[-1].time <= 30
    assert last.time > pause_time + 40


def test_lowers_a_limit_that_capacity_cannot_support():
    scenario = build_scenario(
        20,
        upgrade={"max_hosts_in_maintenance": 20},
        guests={"sizes": [{"memory_mib": 64, "count": 272}]},
        churn={"creates_per_minute": 30, "created_sizes_mib": [8]},
        expected={"min_first_attempt_success_ratio": 1.0},
    )
    _, report = run_passing_simulation(scenario)
    assert report.extra["peak_hosts_in_maintenance"] == 3  # Two whole drains and an early one.


def simulate_full_fleet():
    scenario = build_scenario(
        20,
        upgrade={"max_hosts_in_maintenance": 20},
        guests={"sizes": [{"memory_mib": 64, "count": 272}]},
    )
    return simulate_scenario(scenario)


def test_early_starts_shorten_a_drain_that_memory_limits(monkeypatch):
    early = simulate_full_fleet()
    monkeypatch.setattr(EarlyStarts, "plan_start", lambda *_: None)
    assert early.result == "pass"
    assert early.makespan_s < 0.9 * simulate_full_fleet().makespan_s


def test_checker_rejects_an_early_start_without_a_returning_host(monkeypatch):
    def reserve_first_guest(reservations, host, assignments, cordon=None, **options):
        moves = assignments[:1] if cordon else assignments
        return reserve_moves(reservations, host, moves, cordon, **options)

    reserve_moves = Reservations.reserve_moves
    monkeypatch.setattr(Reservations, "reserve_moves", reserve_first_guest)
    assert "began without a destination" in simulate_full_fleet().violations[0].detail


@on_virtual_loop
async def test_checker_rejects_two_drains_that_wait_for_one_host():
    findings = Findings()
    checker = CapacityChecker(build_scenario(3), findings)
    for name in ("returning", "first", "second"):
        checker.add_host(PlannedHost(name, "rack-0", "general", 64, 100, 1, True))
        if name != "returning":
            checker.observe_claim(PlannedGuest(f"{name}-guest", 64, "general", 0, 0, 0, 0), name)
        checker.cordons[name].add("upgrade")
        checker.observe_drain_start(name, is_reboot=True)
    [violation] = findings.violations
    assert "second and first wait for the same memory" in violation.detail


def test_respects_rack_bandwidth_and_anti_affinity_under_churn():
    scenario = build_scenario(
        24,
        upgrade={"max_hosts_in_maintenance": 6},
        fleet={"racks": [{"count": 4, "host_count": 6}]},
        migration={"rack_uplink_mib_per_s": 120},
        guests={"anti_affinity_groups": [{"group_count": 15, "member_count": 3, "scope": "rack"}]},
        churn={"creates_per_minute": 60, "initial_guest_deletes_per_minute": 10},
    )
    _, report = run_passing_simulation(scenario)
    assert report.extra["peak_hosts_in_maintenance"] == 6


def test_moves_small_guests_to_make_room_for_a_large_one():
    guests = [
        {"name": "large", "hosts": [0], "memory_mib": 700},
        {"name": "small", "hosts": [1, 2, 3], "count": 4, "memory_mib": 128},
    ]
    scenario = build_scenario(
        4, fleet={"reboot_required_ranges": [[0, 0]]}, guests={"sizes": [], "named_guests": guests}
    )
    simulation, _ = run_passing_simulation(scenario)
    moved = [item.memory_mib for item in list_records(simulation, records.MigrationStarted)]
    assert moved == [128, 128, 700]


def test_migrates_only_the_guests_without_handoff():
    guests = [{"name": "pinned", "hosts": [2], "memory_mib": 64, "handoff": False}]
    scenario = build_scenario(fleet={"reboot_required_ranges": []}, guests={"named_guests": guests})
    simulation, _ = run_passing_simulation(scenario)
    moved = [item.move.guest_id for item in list_records(simulation, records.MigrationStarted)]
    assert moved == ["pinned-0"]


def test_rollback_drains_again():
    scenario = build_scenario(
        faults=[{"id": "back", "when": {"event": "contract_ready"}, "action": "request_rollback"}],
        expected={"final_state": "rolled_back"},
    )
    simulation, _ = run_passing_simulation(scenario)
    assert {simulation.world.nodes[f"host-{index}"].boot_count for index in range(6)} == {2}


def test_pauses_until_the_named_host_is_added():
    def run_with_host(memory_mib):
        scenario = build_scenario(
            4,
            guests={"sizes": [{"memory_mib": 128, "count": 28}]},
            faults=[create_remedy("add_host", host={"memory_mib": memory_mib})],
            expected={
                "required_pauses": [{"reason": "insufficient_capacity", "subject": "general"}]
            },
        )
        simulation, _ = run_passing_simulation(scenario)
        return list_records(simulation, records.Paused)[0].blockers[0].detail

    words = run_with_host(1024).split()
    assert words[:7] == ["pool", "general", "needs", "one", "more", "host", "with"]
    assert (int(words[7]) < 1024, words[8]) == (True, "MiB")
    run_with_host(int(words[7]))


def test_pauses_until_a_guest_that_cannot_migrate_is_deleted():
    guest = {"name": "fixed", "hosts": [0], "memory_mib": 64, "migratable": False}
    scenario = build_scenario(
        guests={"named_guests": [guest]},
        faults=[create_remedy("delete_guest", target={"guest": "fixed"})],
        expected={"required_pauses": [{"reason": "guest_not_migratable", "subject": "fixed-0"}]},
    )
    assert_others_drained_before_pause(run_passing_simulation(scenario)[0])


def test_pauses_without_copying_until_a_busy_guest_slows():
    """harvester/harvester#11248."""
    scenario = build_scenario(
        guests={"named_guests": [create_busy_guest(200)]},
        faults=[create_remedy("set_dirty_rate", target={"guest": "busy"}, mib_per_s=1)],
        expected={"required_pauses": [{"reason": "migration_not_converging", "subject": "busy-0"}]},
    )
    simulation, report = run_passing_simulation(scenario)
    assert_others_drained_before_pause(simulation)
    assert report.extra["aborted_migration_count"] == 0


def test_gives_up_a_host_whose_guest_becomes_busy_and_returns_to_it():
    when = {"event": "drain_started", "host": 0}
    fault = {"id": "burst", "when": when, "action": "set_dirty_rate", "target": {"guest": "busy"}}
    scenario = build_scenario(
        guests={"named_guests": [create_busy_guest(1)]},
        faults=[fault | {"mib_per_s": 200, "duration_s": 100}],
        expected={"allowed_pauses": ["migration_not_converging"]},
    )
    simulation, _ = run_passing_simulation(scenario)
    ends = list_records(simulation, records.MaintenanceEnded)
    assert [end.result for end in ends if end.node == "host-0"] == ["abandoned", "completed"]


@pytest.mark.parametrize(
    ("guest", "max_throttle_ratios"),
    [
        pytest.param(create_busy_guest(80), {}, id="whole link"),
        pytest.param(create_busy_guest(200, busy_s=15, idle_s=15), {}, id="quiet period"),
        pytest.param(create_busy_guest(120), {"general": 0.4}, id="throttle"),
    ],
)
def test_migrates_a_busy_guest_without_a_pause(guest, max_throttle_ratios):
    scenario = build_scenario(
        upgrade={"max_throttle_ratios": max_throttle_ratios}, guests={"named_guests": [guest]}
    )
    simulation, report = run_passing_simulation(scenario)
    finished = simulation.world.migrator.finished.values()
    assert {item.link_mib_per_s for item in finished if item.move.guest_id == "busy-0"} <= {0, 100}
    assert report.migration_pause_ms.max < 150


def test_stops_at_the_window_and_continues_in_the_next():
    scenario = build_scenario(
        upgrade={"window_s": 45}, expected={"required_pauses": ["window_closing"]}
    )
    simulation, _ = run_passing_simulation(scenario)
    window_end = None
    for entry in simulation.world.journal:
        window_end = getattr(entry.record, "window_end", window_end)
        if isinstance(entry.record, records.MaintenanceEnded):
            assert entry.time <= window_end


def test_replans_when_a_destination_is_cordoned():
    """apache/cloudstack#12045."""
    cordoned_ids = set()

    def cordon_destinations(simulation, record):
        world = simulation.world
        if isinstance(record, records.MigrationStarted) and not cordoned_ids:
            last = list(world.migrator.unfinished.values())[-1].move
            world.ledger.update_host(last.destination, cordons=("operator",))
            world.capacity_checker.cordons[last.destination].add("operator")
            cordoned_ids.add(last.migration_id)

    scenario = build_scenario(guests={"sizes": [{"memory_mib": 64, "count": 48}]})
    simulation, _ = run_passing_simulation(scenario, cordon_destinations)
    (migration,) = simulation.world.migrator.list_migrations(cordoned_ids)
    assert (migration.state, migration.copied_mib) == ("aborted", 0)
    assert simulation.world.ledger.hosts[migration.move.destination].cordons == ("operator",)


def test_keeps_the_cordon_while_a_draining_host_is_silent():
    """harvester/harvester#9595."""
    when = {"event": "migration_copied_ratio", "value": 0.5}
    scenario = build_scenario(
        faults=[
            {"id": "cut", "when": when, "action": "partition_control_network", "duration_s": 20}
        ],
        churn={"creates_per_minute": 60, "created_sizes_mib": [8]},
        expected={"required_pauses": ["member_unreachable"]},
    )
    simulation, _ = run_passing_simulation(scenario)
    assert {end.result for end in list_records(simulation, records.MaintenanceEnded)} == {
        "completed"
    }


def test_a_failed_migration_leaves_no_constraint():
    """harvester/harvester#8147."""
    failed = []

    def fail_first_migration(simulation, record):
        if isinstance(record, records.MigrationStarted) and not failed:
            failed.append(record.move)
            simulation.world.migrator.abort(record.move.migration_id, "failed")

    simulation, _ = run_passing_simulation(build_scenario(), fail_first_migration)
    moves = [item.move for item in list_records(simulation, records.MigrationStarted)]
    first, retry, *_ = (move for move in moves if move.guest_id == failed[0].guest_id)
    assert (retry.source, retry.destination != first.destination) == (first.source, True)


def test_pauses_when_the_migrations_of_a_guest_keep_failing():
    when = {"event": "drain_started"}
    fault = {"id": "cut", "when": when, "action": "partition_network", "network": "migration"}
    scenario = build_scenario(
        faults=[fault | {"duration_s": 120}], expected={"required_pauses": ["step_failed"]}
    )
    run_passing_simulation(scenario)


def test_one_resume_covers_the_failures_of_every_drain():
    when = {"event": "drain_started", "ordinal": 2}
    fault = {"id": "fail", "when": when, "action": "fail_migrations", "ratio": 1, "duration_s": 60}
    scenario = build_scenario(
        12,
        upgrade={"max_hosts_in_maintenance": 3},
        guests={"sizes": [{"memory_mib": 8, "count": 12}]},
        faults=[fault],
        expected={"required_pauses": ["step_failed"]},
    )
    simulation, _ = run_passing_simulation(scenario)
    assert len(list_records(simulation, records.Resumed)) == 1


def test_a_repeated_drain_migrates_each_guest_once():
    """apache/cloudstack#14026. Each new leader repeats the drain."""
    when = {"event": "migration_copied_ratio", "value": 0.5}
    fault = {
        "id": "kill",
        "when": when,
        "action": "sigkill",
        "target": {"component": "orchestrator"},
    }
    scenario = build_scenario(
        fleet={"reboot_required_ranges": [[0, 0]]},
        guests={"sizes": [{"memory_mib": 64, "count": 48}]},
        migration={"host_mib_per_s": 20},
        faults=[fault | {"repeat_count": 3}],
    )
    simulation, _ = run_passing_simulation(scenario)
    finished = simulation.world.migrator.finished.values()
    expected = [guest.name for guest in simulation.world.layout.guests if guest.host == "host-0"]
    assert collections.Counter(item.move.guest_id for item in finished) == dict.fromkeys(
        expected, 1
    )


def test_a_manual_drain_that_cannot_finish_moves_nothing():
    async def drain_host():
        scenario = build_scenario(4, guests={"sizes": [{"memory_mib": 128, "count": 28}]})
        simulation = Simulation(scenario, expand_scenario(scenario))
        await simulation.leaders.call(lambda leader: leader.wait_until_ready())
        environment = simulation.leaders.current.orchestrator.environment
        await environment.driver.cordon("host-0", "operator")
        with pytest.raises(BlockedError, match="pool general needs one more host"):
            await create_planner(DrainSupport(environment, None)).drain("host-0", "all_guests")
        return simulation.world.migrator

    migrator = run_virtual(drain_host())
    assert (migrator.unfinished, migrator.finished) == ({}, {})


def test_the_last_wave_drains_before_it_switches():
    scenario = build_scenario(12, fleet={"reboot_required_ranges": [[0, 1]]})
    simulation, _ = run_passing_simulation(scenario)
    starts = list_records(simulation, records.MaintenanceStarted)
    strategies = [start.strategy for start in starts if start.runs_guests]
    assert strategies == ["switch"] + ["reboot"] * 2 + ["switch"] * 9


@on_virtual_loop
async def test_smaller_reserve_ends_a_pause_for_capacity():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        await cloud.apply(create_reserve_ratio=0.6)
        await cloud.wait_for_state("paused")
        assert cloud.list_pause_reasons() == {"insufficient_capacity"}
        changes = PolicyChange(create_reserve_ratio=0).get_changes()
        await cloud.orchestrator.change_policy(changes, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
