"""Drains beside hosts whose links carry less than they declare, on the simulator."""

import statistics

from hitless.orchestrator.model import records
from hitless.orchestrator.planning.drain.speeds import MAX_SAMPLE_AGE_S, Speeds
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.placement.model import Host
from hitless_lab.simulator.migrator import Migrator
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


def test_rack_that_is_slow_with_two_racks_clears_their_hosts():
    speeds = Speeds()
    for source, destination in ((0, 4), (1, 5)):
        speeds.add_sample(HOSTS[source], HOSTS[destination], 10, now=0)
    assert len(list_slow_names(speeds)) == 8
    speeds.add_sample(HOSTS[0], HOSTS[8], 10, now=0)
    assert list_slow_names(speeds) == ["host-0", "host-1", "host-2", "host-3"]


def test_short_slow_migration_is_neither_slow_nor_normal():
    assert Speeds().compute_factor(100, expected_s=0.5, elapsed_s=2) == 1
    assert not Speeds().is_normal(100, expected_s=0.5, elapsed_s=2)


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


def test_slow_rack_that_cannot_wait_takes_no_more_slots_than_its_uplink_serves():
    when = {"event": "drain_started", "ordinal": 12}
    fault = {"id": "slow", "when": when, "action": "slow_host", "target": {"rack": 1}}
    scenario = build_racks(fault | {"speed_ratio": 0.1})
    open_hosts, peaks = set(), []

    def count_slow_hosts(simulation, record):
        if isinstance(record, records.MaintenanceStarted) and record.rack == "rack-1":
            hosts = simulation.world.ledger.hosts
            open_hosts.add(record.node)
            peaks.append((sum(bool(hosts[n].guests) for n in open_hosts), len(completed_hosts)))
        elif isinstance(record, records.MaintenanceEnded):
            open_hosts.discard(record.node)
            completed_hosts.add(record.node)

    completed_hosts = set()
    run_passing_simulation(scenario, count_slow_hosts)
    assert max(count for count, completed_count in peaks if completed_count < 35) <= 2
    assert len(peaks) <= 10  # Of 8 hosts, two have given up a slot once.


def build_racks(*faults):
    return build_scenario(
        48,
        8192,
        upgrade={"max_hosts_in_maintenance": 8},
        fleet={"racks": [{"count": 6, "host_count": 8}]},
        migration={"rack_uplink_mib_per_s": 200},
        faults=list(faults),
    )


def record_uplink_rates(monkeypatch, rack):
    """Return a list that gets the admitted rates out of `rack` whenever one is added."""
    start, samples = Migrator.start, []

    def record_start(migrator, migration_id, *limits):
        start(migrator, migration_id, *limits)
        plans = migrator._ledger.plans
        rates = {
            key: item.link_mib_per_s
            for key, item in migrator.unfinished.items()
            if item.state == "running"
            and plans[item.move.source].rack == rack != plans[item.move.destination].rack
        }
        if migration_id in rates:
            samples.append(list(rates.values()))

    monkeypatch.setattr(Migrator, "start", record_start)
    return samples


def test_slow_uplink_admits_its_measured_rate(monkeypatch):
    samples = record_uplink_rates(monkeypatch, "rack-1")
    fault = {"id": "slow", "when": {"event": "upgrade_started"}, "action": "set_rack_uplink"}
    run_passing_simulation(build_racks(fault | {"target": {"host": 8}, "mib_per_s": 20}))
    assert statistics.median(map(sum, samples)) < 30
    assert statistics.median(map(len, samples)) <= 2


def test_rack_with_packet_loss_sends_one_migration_at_a_time(monkeypatch):
    samples = record_uplink_rates(monkeypatch, "rack-1")
    monkeypatch.setattr(DrainSupport, "lossy_hosts", ["host-8"])
    run_passing_simulation(build_racks())
    assert set(map(len, samples)) == {1}


def test_busy_guest_leaves_a_degraded_destination_for_a_healthy_one():
    scenario = build_scenario(
        3,
        upgrade={"wave_ratios": [0.5]},  # Both destinations are switched before the drain.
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


def test_busy_guest_behind_a_link_that_is_slow_for_an_hour_needs_no_operator():
    fault = build_slow_fault("drain_started", speed_ratio=0.1, target={"host": 3}, duration_s=3600)
    guest = {"name": "busy", "hosts": [3], "memory_mib": 64, "dirty_mib_per_s": 30.0}
    scenario = build_scenario(
        guests={"named_guests": [guest | {"working_set_ratio": 0.4}]},
        faults=[fault],
        deadline_s=5000,
        expected={"allowed_pauses": ["migration_not_converging"]},
    )
    simulation, report = run_passing_simulation(scenario)
    pauses = list_records(simulation, records.Paused)
    assert pauses and not any(item.needs_resume for item in pauses)
    assert report.makespan_s < 3600 + MAX_SAMPLE_AGE_S + 100
