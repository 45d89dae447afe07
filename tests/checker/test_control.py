"""The control probe attributes timing findings, and changes no result."""

import asyncio
import errno
import os
import signal

import pytest
from msgspec.structs import replace

from hitless_lab.checker.history import ControlRecord, ExchangeKind, Fault, load_history
from hitless_lab.checker.verdict import build_report
from hitless_lab.probes.control import ControlProber
from hitless_lab.probes.worker import Worker
from hitless_lab.report import format_report
from hitless_lab.scenario import convert_scenario
from hitless_lab.scenario_faults import Fault as ScenarioFault
from hitless_lab.scenario_faults import Trigger
from tests.checker.histories import (
    SCENARIO,
    add_call,
    add_exchange,
    create_history,
    edit_pings,
    get_evidence,
    pause_guest,
)
from tests.checker.test_checks import throttle_guest
from tests.support.lab import describe_scenario
from tests.support.waiting import wait_until

PROBES, CONTROL, NETWORK, HOST, OTHER_HOST = range(1, 6)
PAUSE = (15.3, 15.55)


def create_distributed_history(*records):
    history = create_history()
    history.run.machines = {
        "control-0": CONTROL,
        "network-0": NETWORK,
        "host-0": HOST,
        "host-1": OTHER_HOST,
    }
    get_evidence(history).machine = PROBES
    history.control_records += records
    return history


@pytest.mark.parametrize(
    ("records", "kind"),
    [
        ([], "timing"),
        ([ControlRecord(HOST, HOST, 3, stalls=[PAUSE])], "shared_timing"),
        ([ControlRecord(HOST, NETWORK, stalls=[PAUSE])], "shared_timing"),
        ([ControlRecord(PROBES, NETWORK, stalls=[PAUSE])], "shared_timing"),
        ([ControlRecord(OTHER_HOST, NETWORK, stalls=[PAUSE])], "timing"),
        ([ControlRecord(OTHER_HOST, OTHER_HOST, 0, stalls=[PAUSE])], "timing"),
        ([ControlRecord(0, CONTROL, stalls=[PAUSE])], "timing"),
        ([ControlRecord(HOST, NETWORK, stalls=[(15.0, 15.29), (15.56, 16)])], "timing"),
        ([ControlRecord(HOST, NETWORK, stalls=[(15.3, 15.47)])], "timing"),
        ([ControlRecord(HOST, NETWORK, losses=[(15.3, 15.33)])], "timing"),
        (
            [
                ControlRecord(HOST, HOST, 0, stalls=[(15.3, 15.4)]),
                ControlRecord(HOST, HOST, 1, stalls=[(15.4, 15.5)]),
            ],
            "timing",
        ),
    ],
)
def test_pause_is_shared_only_with_a_long_stall_on_its_path(records, kind):
    history = create_distributed_history(*records)
    pause_guest(history, PAUSE[0], 0.25)
    report = build_report(history)
    assert report.result == "fail"
    assert [(item.promise, item.kind) for item in report.violations] == [("G4", kind)]
    assert report.unshared_violation_count == (kind == "timing")


def test_pause_that_exceeds_its_limit_without_the_stall_is_not_shared():
    history = create_distributed_history(ControlRecord(HOST, NETWORK, stalls=[(15.02, 15.7)]))
    pause_guest(history, 15.02, 0.89)
    assert build_report(history).unshared_violation_count == 1


@pytest.mark.parametrize(("lost_times", "unshared_count"), [([17.0], 0), ([17.0, 19.0], 1)])
def test_lost_pings_are_shared_only_if_each_one_is(lost_times, unshared_count):
    history = create_distributed_history(ControlRecord(HOST, NETWORK, losses=[(17.1, 17.13)]))
    edit_pings(history, lambda sent, delay: -1 if sent in lost_times else delay)
    report = build_report(history)
    assert (report.result, report.unshared_violation_count) == ("fail", unshared_count)


def test_wrong_data_is_listed_first_and_whole_and_is_never_shared():
    history = create_distributed_history(ControlRecord(HOST, NETWORK, stalls=[(0, 50)]))
    for index in range(20):
        add_exchange(history, 6 + index / 100, 6, ExchangeKind.WRITE_BLOCK, 0, 1, 9)
        add_exchange(history, 45, 0.001, ExchangeKind.READ_BLOCK, errno.EBADMSG, index, 3)
    report = build_report(history)
    assert [item.kind for item in report.violations] == ["data"] * 20 + ["shared_timing"] * 9
    assert report.violation_counts == {"data": 20, "shared_timing": 20}
    assert format_report(report).count("is corrupt") == 20
    assert report.control.coincidence_ratio > 0.4


@pytest.mark.parametrize("action", ["slow_host", "fail_migrations"])
def test_slow_host_or_failing_migration_excuses_no_pause(action):
    history = create_history()
    history.faults.append(Fault("fault", action, ["host-0", "host-1"], "", 6, network="migration"))
    pause_guest(history, 15.3, 0.25)
    pause_guest(history, 25, 0.6, "b")
    assert [item.promise for item in build_report(history).violations] == ["G4", "G7"]


@pytest.mark.parametrize(("speed_ratio", "expected_promises"), [(0.3, []), (0.95, ["G7"])])
def test_slow_host_excuses_only_the_work_that_it_withholds(speed_ratio, expected_promises):
    history = create_history()
    planned = ScenarioFault(
        "slow", Trigger("upgrade_started"), "slow_host", speed_ratio=speed_ratio
    )
    history.run.scenario = replace(history.run.scenario, faults=(planned,))
    history.faults.append(Fault("slow", "slow_host", ["host-0", "host-1"], "", 6))
    throttle_guest(history)
    assert [item.promise for item in build_report(history).violations] == expected_promises


async def test_control_records_its_own_stall_on_every_cpu(tmp_path):
    description = describe_scenario(convert_scenario(SCENARIO), tmp_path)
    cpus = sorted(os.sched_getaffinity(0))[:2]
    worker = await Worker.start([], cpus, ControlProber, description)

    async def has_stall_on_every_cpu():
        await worker.call(ControlProber.save_records)
        return cpus == [
            record.cpu
            for record in load_history(tmp_path).control_records
            if any(end - start > 0.2 for start, end in record.stalls)
        ]

    try:
        os.kill(worker.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, worker.pid, os.WSTOPPED)  # Until every thread has stopped.
        await asyncio.sleep(0.25)
        os.kill(worker.pid, signal.SIGCONT)
        await wait_until(has_stall_on_every_cpu)
    finally:
        await worker.close()
    assert [record.cpu for record in load_history(tmp_path).control_records] == cpus


@pytest.mark.parametrize(
    ("final_state", "listed", "is_violation"),
    [("paused", 22, False), ("paused", 27, True), ("finalized", 22, True)],
)
def test_migration_after_the_final_listing_is_missing_evidence(final_state, listed, is_violation):
    history = create_history()
    history.run.final_state, history.run.placements_listed = final_state, listed
    history.placements[1] = replace(history.placements[1], host="host-1")
    report = build_report(history)
    assert any(item.promise == "A2" for item in report.violations) == is_violation
    assert any("still migrated" in reason for reason in report.invalid_reasons) != is_violation


@pytest.mark.parametrize(("deleted_at", "is_violation"), [(25.9, False), (26.1, True)])
def test_destination_may_start_after_a_delete_ended_the_source(deleted_at, is_violation):
    history = create_history()
    history.processes[-1].started, history.processes[-1].exited = 26.2, 26.5
    add_call(history, "delete", deleted_at, deleted_at + 0.01, server_id="b")
    details = [item.detail for item in build_report(history).violations]
    assert any("without a migration" in detail for detail in details) == is_violation
