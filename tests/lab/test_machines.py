"""A lab that spans machines. Each machine here is a network namespace on a private bridge."""

import concurrent.futures
import contextlib
import json
import os
import signal
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

from hitless_lab.description import load_description
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.processes import list_processes
from hitless_lab.report import load_report
from tests.support.lab import LAB_COMMAND, SCENARIO_DIRECTORY, run_lab_command, write_scenario
from tests.support.waiting import block_until

ADDRESSES = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
UNRELIABLE_HOSTS = SCENARIO_DIRECTORY / "unreliable-hosts.toml"


@contextlib.contextmanager
def create_network_namespace():
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        yield holder.pid


def get_prefix(pid):
    return ("nsenter", f"--net=/proc/{pid}/ns/net")


def run_ip(pid, *lines):
    command = [*get_prefix(pid), "ip", "-batch", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


@pytest.fixture
def machine_prefixes():
    with contextlib.ExitStack() as stack:
        switch, *machines = (stack.enter_context(create_network_namespace()) for _ in range(4))
        run_ip(switch, "link add bridge up type bridge")
        for index, pid in enumerate(machines):
            peer = f"peer name eth0 netns {pid}"
            run_ip(switch, f"link add port{index} up master bridge type veth {peer}")
            run_ip(pid, f"address add {ADDRESSES[index]}/24 dev eth0", "link set eth0 up")
        yield [get_prefix(pid) for pid in machines]


def wait_for_ping(directory, address):
    deadline = time.monotonic() + 30
    script = f"ping -c 3 -i 0.1 -W 1 {address} | grep -c 'bytes from'; true"
    while run_lab_command("exec", "--directory", directory, "sh", "-c", script).stdout != "3\n":
        assert time.monotonic() < deadline, f"{address} does not answer"


@pytest.mark.lab
def test_lab_spans_machines_and_resumes_after_a_power_loss(tmp_path, machine_prefixes):
    scenario = write_scenario(tmp_path, "smoke")
    directories = [tmp_path / f"machine-{index}" for index in range(3)]
    run_lab_command("credentials", tmp_path / "credentials")

    def start_machine(index):
        options = ("--machines", ",".join(ADDRESSES), "--machine", index)
        options += ("--credentials", tmp_path / "credentials", "--directory", directories[index])
        run_lab_command("up", scenario, *options, prefix=machine_prefixes[index])

    def list_guests(directory):
        output = run_lab_command("inventory", "--json", "--directory", directory).stdout
        return json.loads(output)["guests"]

    def run_operator_command(*arguments):
        return run_lab_command("exec", "--directory", directories[0], "hitless", *arguments).stdout

    try:
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            list(executor.map(start_machine, range(3)))
        guests = [list_guests(directory) for directory in directories]
        assert [bool(items) for items in guests] == [False, True, True]
        run_operator_command("apply", "--to", "2", "--soak", "0s", "--yes")

        # Machine 2 has control-1, so the two other control nodes keep their quorum.
        os.kill(get_supervisor_pid(directories[2]), signal.SIGKILL)
        wait_for_ping(directories[0], guests[1][0]["address"])
        run_lab_command("down", "--keep-files", "--directory", directories[2])
        run_lab_command("resume", "--directory", directories[2], prefix=machine_prefixes[2])
        wait_for_ping(directories[0], "10.1.0.2")
        assert json.loads(run_operator_command("status", "--json"))["target_release"] == "2"
    finally:
        for directory in directories:
            run_lab_command("down", "--directory", directory)


@pytest.mark.lab
def test_first_machine_injects_host_faults_on_the_others(tmp_path, machine_prefixes):
    report_path = tmp_path / "report.json"
    slow_rack, failures, reboot = tomllib.loads(UNRELIABLE_HOSTS.read_text())["faults"]
    failures |= {"when": {"event": "drain_started"}, "ratio": 1, "duration_s": 8}
    scenario = write_scenario(
        tmp_path,
        UNRELIABLE_HOSTS.stem,
        fleet={"reboot_required_ranges": [[0, 1]]},
        guests={"sizes": [{"memory_mib": 4, "count": 12}]},
        faults=[slow_rack | {"duration_s": 5}, failures, reboot | {"duration_s": 6}],
    )
    directories = [tmp_path / f"machine-{index}" for index in range(3)]
    run_lab_command("credentials", tmp_path / "credentials")

    def start_machine(index):
        options = ("--machines", ",".join(ADDRESSES), "--machine", index)
        options += ("--credentials", tmp_path / "credentials", "--directory", directories[index])
        if index:
            run_lab_command("up", scenario, *options, prefix=machine_prefixes[index])
        else:  # The subject is the faults' effect, not the limits on time, which need idle CPUs.
            command = (*LAB_COMMAND, "run", scenario, *options, "--report", report_path)
            subprocess.run([*machine_prefixes[0], *map(str, command)], check=False)

    try:
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            list(executor.map(start_machine, range(3)))
        logs = "".join(path.read_text() for path in tmp_path.glob("*/nodes/*/logs/server.log"))
        boot_logs = [path.read_text() for path in tmp_path.glob("*/nodes/host-*/boots.jsonl")]
    finally:
        for directory in directories:
            run_lab_command("down", "--directory", directory)
    report = json.loads(report_path.read_text())
    assert report["final_state"] == "finalized"
    assert "data" not in report["violation_counts"], report["violations"]
    assert [fault["fired"] for fault in report["faults"]] == [True] * 3
    assert "migration_finished state=aborted" in logs
    times = [[json.loads(line)["time"] for line in log.splitlines()] for log in boot_logs]
    reboot_durations_s = sorted(events[2] - events[1] for events in times if len(events) > 2)
    assert reboot_durations_s[-1] > 4  # The scenario has reboot_duration_s = 1.


@pytest.mark.lab
@pytest.mark.timed
def test_control_does_not_share_a_stall_of_250_ms_in_a_handoff(tmp_path, machine_prefixes):
    """Machine 1 probes the guests, and machine 2 has the cloud."""
    fleet = {"control_node_count": 1, "network_node_count": 1, "storage_node_count": 2}
    scenario = write_scenario(tmp_path, "smoke", warmup_s=1, fleet=fleet)
    directories = [tmp_path / f"machine-{index}" for index in range(3)]
    report_path = tmp_path / "report.json"
    run_lab_command("credentials", tmp_path / "credentials")

    def start_machine(index):
        options = ("--machines", ",".join(ADDRESSES), "--machine", index, "--probe-machines", 1)
        options += ("--credentials", tmp_path / "credentials", "--directory", directories[index])
        command = ("up",) if index else ("run", "--report", report_path)
        run_lab_command(
            *command,
            scenario,
            *options,
            prefix=machine_prefixes[index],
            expected_code=0 if index else 1,
        )

    def find_guest_and_hypervisor():
        guest_ids = {item.guest_id for item in load_description(directories[0]).guests}
        processes = list_processes(load_description(directories[2]), "host-1")
        guests = [item for item in processes if item.guest_id in guest_ids]
        hypervisors = [p for p in processes if (p.component, p.release) == ("hypervisor", "1")]
        return guests and hypervisors and (guests[0], hypervisors[0])

    try:
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            run, *others = (executor.submit(start_machine, index) for index in range(3))
            for future in others:
                future.result()
            # The stops begin before the upgrade, so that no scan of /proc races with the handoff.
            guest, hypervisor = block_until(find_guest_and_hypervisor, 120)
            while not run.done() and Path(f"/proc/{hypervisor.pid}").exists():
                os.kill(guest.pid, signal.SIGSTOP)
                time.sleep(0.25)
                os.kill(guest.pid, signal.SIGCONT)
                time.sleep(0.01)  # Shorter than a maintenance.
    finally:
        for directory in directories:
            run_lab_command("down", "--directory", directory)
    report = load_report(report_path)
    assert report.result == "fail", report
    subject = f"guest {guest.guest_id} on "  # Another finding may name it as the prober.
    kinds = [v.kind for v in report.violations if v.promise == "G4" and subject in v.detail]
    assert kinds == ["timing"], report
    assert "data" not in report.violation_counts
    assert report.probe_counts["read_storage_requests"] and report.control.sent_count
    assert [item.role for item in report.machines][:2] == ["client", "probes"]
    assert "90% DONE" in run_lab_command("time-table", report_path).stdout
