"""Drains beside hosts whose links carry less than they declare, on the simulator."""

from hitless.orchestrator.model import records
from hitless.orchestrator.planning.drain.speeds import MAX_SAMPLE_AGE_S, Speeds
from hitless.placement.model import Host
from tests.support.simulation import (
    build_scenario,
    list_entries,
    list_records,
    run_passing_simulation,
)

HOSTS = [Host(f"host-{index}", f"rack-{index // 4}", "general", 1, 0) for index in range(16)]


def build_slow_fault(event, ordinal=1, **fields):
    when = {"event": event, "ordinal": ordinal}
    return {"id": "slow", "when": when, "action": "slow_host", "speed_ratio": 0.02} | fields


def build_fleet(*faults):
    upgrade = {"max_hosts_in_maintenance": 2}
    fleet = {"reboot_duration_s": 200}
    return build_scenario(
        60, 8192, upgrade=upgrade, fleet=fleet, faults=list(faults), deadline_s=20000
    )


def list_slow_names(speeds):
    return [host.name for host in HOSTS if speeds.is_slow(host)]


def test_source_that_is_slow_with_three_peers_clears_them():
    speeds = Speeds()
    speeds.add_sample(HOSTS[0], HOSTS[4], 10, now=0)
    assert list_slow_names(speeds) == ["host-0", "host-4"]
    speeds.add_sample(HOSTS[0], HOSTS[5], 10, now=0)
    speeds.add_sample(HOSTS[0], HOSTS[8], 10, now=1)
    assert list_slow_names(speeds) == ["host-0"]
    assert not speeds.is_slow_source(HOSTS[0])  # One stall of the cloud explains that.
    speeds.add_sample(HOSTS[0], HOSTS[8], 10, now=60)
    assert speeds.is_slow_source(HOSTS[0])
    speeds.expire_samples(61 + MAX_SAMPLE_AGE_S)
    assert list_slow_names(speeds) == []


def test_two_slow_hosts_stand_for_their_rack_until_one_migration_is_normal():
    speeds = Speeds()
    for source, destination in ((4, 0), (8, 1)):
        speeds.add_sample(HOSTS[source], HOSTS[destination], 10, now=0)
        speeds.add_sample(HOSTS[source], HOSTS[12], 1, now=1)
    assert list_slow_names(speeds) == ["host-0", "host-1", "host-2", "host-3"]
    speeds.add_sample(HOSTS[4], HOSTS[2], 1, now=2)
    assert list_slow_names(speeds) == ["host-0", "host-1"]


def test_engine_that_never_fills_its_link_is_typical():
    speeds = Speeds()
    for _ in range(10):
        speeds.add_completion(11920, expected_s=10, elapsed_s=40)
    assert speeds.compute_factor(11920, expected_s=10, elapsed_s=41) == 1
    assert speeds.compute_factor(1192, expected_s=10, elapsed_s=40) == 4


def test_moves_to_a_slow_destination_go_elsewhere_and_name_it():
    _, healthy = run_passing_simulation(build_fleet())
    simulation, report = run_passing_simulation(build_fleet(build_slow_fault("reboot_started", 8)))
    starts = list_records(simulation, records.MaintenanceStarted)
    details = [item.detail for item in list_records(simulation, records.MigrationFinished)]
    assert any(f"{item.node} migrates" in detail for item in starts for detail in details)
    assert report.makespan_s < 1.03 * healthy.makespan_s


def test_slow_source_gives_up_its_slot_and_is_drained_after_it_recovers():
    fault = build_slow_fault("drain_started", 8, duration_s=1500)
    simulation, _ = run_passing_simulation(build_fleet(fault))
    ends = list_entries(simulation, records.MaintenanceEnded)
    [slow_host] = {entry.record.node for entry in ends if entry.record.result == "abandoned"}
    timing = simulation.summarize_timing()
    assert (timing.slowest_nodes[0].node, timing.slowest_nodes[0].is_completed) == (slow_host, True)
    assert timing.slowest_nodes[0].duration_s < 700  # It would hold its slot for over 1,500 s.


def test_busy_guest_leaves_a_degraded_destination_for_a_healthy_one():
    scenario = build_scenario(
        3,
        fleet={
            "host_classes": [{"count": 2, "memory_mib": 1024}, {"count": 1, "memory_mib": 384}],
            "reboot_required_ranges": [[0, 0]],
        },
        guests={
            "sizes": [],
            "named_guests": [
                {
                    "name": "busy",
                    "hosts": [0],
                    "memory_mib": 128,
                    "dirty_mib_per_s": 8.0,
                    "working_set_ratio": 0.4,
                }
            ],
        },
        faults=[build_slow_fault("upgrade_started", target={"host": 2}, speed_ratio=0.04)],
    )
    simulation, _ = run_passing_simulation(scenario)
    ends = list_records(simulation, records.MigrationFinished)
    assert [(item.move.destination, item.state) for item in ends] == [
        ("host-2", "aborted"),
        ("host-1", "completed"),
    ]
