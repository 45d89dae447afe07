"""Random windows, blackouts and notices, with faults. The checker holds each run to them."""

import random

import pytest

from hitless.orchestrator.model import records
from tests.support.simulation import build_scenario, list_entries, run_passing_simulation


def draw_calendar(generator, host_count):
    windows, start_s = [], generator.choice([0, 30])
    for index in range(32):
        end_s = start_s + (generator.uniform(70, 160) if index < 31 else 9000)
        windows.append([start_s, end_s])
        start_s = end_s + generator.uniform(3, 90)
    subjects = [*(f"host-{index}" for index in range(host_count)), *["db-0", "db-1"] * 4]
    start_times = [generator.uniform(0, 500) for _ in range(generator.randrange(5))]
    return {
        "windows_s": windows,
        "blackouts": [
            {"subject": generator.choice(subjects), "range_s": [s, s + generator.uniform(5, 500)]}
            for s in start_times
        ],
        "notice_s": generator.choice([None, None, 0, 20, 200]),
    }


def draw_faults(generator, host_count):
    def draw_fault(index):
        duration_s = generator.uniform(5, 200)
        host = {"host": generator.randrange(host_count)}
        fault = generator.choice(
            [
                {"action": "sigkill", "target": {"component": "orchestrator"}},
                {"action": "partition_control_network", "target": host, "duration_s": duration_s},
                {"action": "slow_host", "speed_ratio": 0.8, "target": host},
            ]
        )
        when = {"event": "upgrade_started", "delay_s": generator.uniform(0, 400)}
        return {"id": f"fault-{index}", "when": when, "optional": True, **fault}

    return list(map(draw_fault, range(generator.randrange(4))))


def draw_scenario(seed):
    generator = random.Random(seed)
    host_count = generator.choice([6, 10, 16])
    faults = draw_faults(generator, host_count)
    expected = {"allowed_pauses": ["window_closing", "member_unreachable"]}
    if generator.random() < 0.25:
        when = {"event": "hosts_done_ratio", "value": 0.5}
        faults.append({"id": "rollback", "when": when, "action": "request_rollback"})
        expected["final_state"] = "rolled_back"
    upgrade = {
        "max_hosts_in_maintenance": generator.choice([1, 2, 4]),
        "soak_s": generator.choice([0, 0, 30]),
        "copy_ahead_hosts": generator.choice([0, 0, 2]),
        "budgets": generator.choice([[], [{"selector": "per=group", "max_unavailable": 1}]]),
    }
    named_guests = [{"name": "db", "hosts": [0, 1, 2], "memory_mib": 64, "group": "db"}]
    last_host = generator.choice([0, host_count // 2, host_count - 1])
    return build_scenario(
        host_count,
        seed=seed,
        deadline_s=15000,
        calendar=draw_calendar(generator, host_count),
        upgrade=upgrade,
        faults=faults,
        expected=expected,
        guests={"named_guests": named_guests},
        fleet={"reboot_required_ranges": [[0, last_host]]},
    )


@pytest.mark.parametrize("seed", range(12))
def test_the_operation_keeps_to_its_calendar_without_a_resume(seed):
    simulation, _ = run_passing_simulation(draw_scenario(seed))
    assert not any(entry.actor for entry in list_entries(simulation, records.Resumed))
