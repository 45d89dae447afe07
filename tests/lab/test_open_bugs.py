"""Open bugs that need a large lab, saturated CPUs or minutes. `make test` leaves them out."""

import json
import os
import re
import subprocess
import sys

import pytest

from benchmarks.drain_targets import simulate_case
from hitless.placement.convergence import predict_precopy
from hitless_lab.checker.history import load_history
from hitless_lab.checker.limits import MAX_WRITE_OUTAGE_S
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.lab import LAB_COMMAND, SCENARIO_DIRECTORY, run_scenario_file, write_scenario

pytestmark = [pytest.mark.lab, pytest.mark.chaos, pytest.mark.timeout(3600)]
needs_large_machine = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 32, reason="needs 32 cores and 128 GiB"
)
# Late or lost packets. Corrupt ones have the same promise, and are no known issue.
PACKET_VIOLATIONS = "(G4|G7|expected) |G5 (?!.*corrupt)"
# The time and loss limits that saturated CPUs break along with the tested one, and the pause that
# follows. Wrong answers, error statuses, broken connections, admitted denied traffic and
# maintenance during a pause are not among them.
API_DELAYS = (
    "A1 .*(a \\w+ request (did not succeed within|ended with no response timeout)"
    "|no write.* succeeded for|succeeded at the first attempt)"
)
LIMIT_VIOLATIONS = (
    f"{PACKET_VIOLATIONS}|{API_DELAYS}|(A1|G6|G8|O4) and \\d+ more"
    r"|G6 .* on guest \S+ took "
    "|G8 .*took over|O4 .*(unexpected pause|was reported after|went on for)|S2 .*state is paused"
)


def run_on_cpus(path, directory, cpu_count=None):
    """Return the report of a run with any result, on the first `cpu_count` CPUs or on all."""
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cpu_count]))
    report_path = directory / "report.json"
    options = ("--directory", directory / "lab", "--report", report_path)
    command = ["taskset", "-c", cpus, *LAB_COMMAND, "run", path, *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert report_path.exists(), result.stdout + result.stderr
    return json.loads(report_path.read_text())


def check_violations(report, bug_pattern, ignored_pattern=None):
    """Only a violation whose "PROMISE detail" matches `bug_pattern` is the expected failure."""
    bug_lines, other_lines = [], []
    for item in report["violations"]:
        if re.match(bug_pattern, line := f"{item['promise']} {item['detail']}"):
            bug_lines.append(line)
        elif not (ignored_pattern and re.match(ignored_pattern, line)):
            other_lines.append(line)
    assert not other_lines
    with expect_known_issue():
        assert not bug_lines
    assert not report["invalid_reasons"]


@needs_large_machine
@mark_known_issue("pauses-at-full-size", strict=False)
def test_handoffs_at_morrows_size_pause_for_at_most_200_ms(tmp_path):
    check_violations(run_on_cpus(SCENARIO_DIRECTORY / "morrow.toml", tmp_path), "G4 ")


@needs_large_machine
@mark_known_issue("eased-tests", strict=False)
def test_four_drains_at_morrows_size_keep_the_limits_under_faults(tmp_path):
    report = run_on_cpus(SCENARIO_DIRECTORY / "morrow-mixed-full.toml", tmp_path)
    check_violations(report, PACKET_VIOLATIONS)


@mark_known_issue("limits-on-busy-cpus", strict=False)
@pytest.mark.parametrize("name", ["traffic", "traffic-full", "dense", "dense-full"])
def test_guests_keep_their_limits_on_8_cpus(tmp_path, name):
    report = run_on_cpus(SCENARIO_DIRECTORY / f"{name}.toml", tmp_path, cpu_count=8)
    check_violations(report, PACKET_VIOLATIONS, LIMIT_VIOLATIONS)


@pytest.mark.qemu
@mark_known_issue("qemu-pauses", strict=False)
def test_qemu_guests_keep_their_pause_limits_on_8_cpus(tmp_path):
    report = run_on_cpus(SCENARIO_DIRECTORY / "qemu.toml", tmp_path, cpu_count=8)
    check_violations(report, "(G4|G7) ")


@mark_known_issue("late-takeover", strict=False)
def test_standby_leads_within_5_s_on_saturated_cpus(tmp_path):
    path = write_scenario(tmp_path, "crash", fleet={"busy_loops_per_cpu": 5})
    report = run_on_cpus(path, tmp_path, cpu_count=8)
    check_violations(report, "O1 .*no leader answered", LIMIT_VIOLATIONS)


@mark_known_issue("noisy-soak", strict=False)
def test_good_release_causes_no_pause_on_saturated_cpus(tmp_path):
    tables = {"fleet": {"busy_loops_per_cpu": 16}, "upgrade": {"soak_s": 30}, "deadline_s": 900}
    report = run_on_cpus(write_scenario(tmp_path, "smoke", **tables), tmp_path, cpu_count=8)
    check_violations(report, "(O4 .*unexpected pause|S2 .*state is paused)", LIMIT_VIOLATIONS)


@mark_known_issue("old-process-after-hold", strict=False)
def test_no_old_process_remains_after_old_hosts_appear_in_the_hold(tmp_path):
    check_violations(run_on_cpus(SCENARIO_DIRECTORY / "hold-old-hosts.toml", tmp_path), "S1 ")


def test_finalize_waits_for_an_agent_that_has_just_stopped(tmp_path):
    """It is fixed, and `make test` covers it on the simulator."""
    run_scenario_file(SCENARIO_DIRECTORY / "hold-finalize-early.toml", tmp_path)


@mark_known_issue("slow-answers-under-faults", strict=False)
def test_every_answer_takes_at_most_5_s_under_database_faults(tmp_path):
    (tmp_path / "database").mkdir()
    path = write_scenario(tmp_path, "database/chaos-1008", api={"client_timeout_s": 10})
    run_scenario_file(path, tmp_path)
    attempts = (item for call in load_history(tmp_path / "lab").calls for item in call.attempts)
    slowest_s = max(item.finished - item.sent for item in attempts if item.status)
    with expect_known_issue():
        assert slowest_s <= MAX_WRITE_OUTAGE_S


@needs_large_machine
@mark_known_issue("slow-answers-under-faults", strict=False)
def test_lost_control_node_delays_no_request_and_no_heartbeat_of_4000_hosts():
    command = [sys.executable, "-m", "benchmarks.scale", "loss", "--hosts", "4000"]
    result = subprocess.run(command, capture_output=True, text=True, cwd=SCENARIO_DIRECTORY.parent)
    assert result.returncode == 0, result.stdout + result.stderr
    _, loss = map(json.loads, re.findall("hollow hosts: (.*)", result.stdout))
    slowest_ms = max(int(loss[f"{kind}_ms"].split("/")[-1]) for kind in ("get", "update", "list"))
    with expect_known_issue():
        assert loss["max_unreachable_host_count"] == 0
        assert slowest_ms <= MAX_WRITE_OUTAGE_S * 1000


def test_drain_of_a_fleet_that_is_96_percent_full_refuses_no_create():
    assert simulate_case("96-limit-12", 103)["refused"] == 0


@mark_known_issue("creates-in-a-full-fleet", strict=False)
def test_canary_of_a_fragmented_fleet_refuses_no_create():
    run = simulate_case("96-limit-12", 202)
    with expect_known_issue():
        assert run["refused"] <= 4  # The fleet refuses those without an upgrade too.


def test_region_with_faults_pauses_only_for_its_dead_hosts():
    assert simulate_case("region", 107)["violations"] == []


@mark_known_issue("random-writer-admitted")
def test_random_writer_that_cannot_converge_is_not_admitted():
    """The engine aborted this guest, which wrote 1,033 MiB/s and was reported with 960."""
    prediction = predict_precopy(4096, 960, 3072, link_mib_per_s=1192)
    with expect_known_issue():
        assert not prediction.converges
