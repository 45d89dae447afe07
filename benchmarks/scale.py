"""Measures the real control plane, network nodes and orchestrator with hollow hosts. Needs root.

    python -m benchmarks.scale upgrade ledger loss [--hosts 400] [--requests-per-s 500]

upgrade  a handoff upgrade to the next of --releases, from `apply` until it is finalized
loss     the power loss of a control node that does not have the database primary
failover the power loss of the one that has it
ledger   migrations through the driver, 100 at a time
burst    the same, 400 at a time
exchange the same, and each first exchanges its reservation
creates  1,000 creates within a second, until the last one runs
overload five times the API's peak rate, and the recovery from it
delay    adds a round trip of 3 ms between all nodes, for the operations after it
stall    all conductors' processes are stopped for 10 s; then the time until no host is unreachable
snapshot a transaction holds a snapshot for a minute; then the size and speed of the member status

With --machines, run it on each machine. The first has the hollow hosts and the load, and
says which machine to power off.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import re
import signal
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks import ledger_load
from benchmarks.hollow_load import run_load, summarize_samples
from benchmarks.link_delay import add_link_delay
from benchmarks.overload import run_overload
from benchmarks.scaling import load_scaled_document
from hitless.orchestrator.model import records
from hitless.server.api.messages import ApplyRequest
from hitless_cloud.compat.release_names import NAMES_SQL
from hitless_lab.clients import create_operator_client
from hitless_lab.hollow.fleet import open_base_lab, open_hollow_lab
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import LaunchOptions, resolve_machines
from hitless_lab.launcher.logs import summarize_logs
from hitless_lab.scenario import convert_scenario

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/scale.toml"
PROCESS_NAME = re.compile(r"^postgres|haproxy|conductor|scheduler|\bapi\b|hitless.server")
UNREACHABLE_SQL = """
SELECT count(DISTINCT node) FROM member_status WHERE NOT reachable AND node LIKE 'hollow-%'"""
STATEMENTS_SQL = r"""
SELECT coalesce(wait_event, 'CPU') || ' ' || left(regexp_replace(query, '\s+', ' ', 'g'), 90)
FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"""
DASHBOARD_INTERVAL_S = 2
LOSS_DURATION_S = 25
STALL_DURATION_S = 10
SNAPSHOT_DURATION_S = 60
HEARTBEAT_BYTES_SQL = """
SELECT sum(pg_total_relation_size(oid)) FROM pg_class
WHERE relname IN ('heartbeats', 'heartbeat_sessions', 'session_members')"""


def load_scaled_scenario(host_count, requests_per_s, releases=("1", "2"), proxy_thread_count=1):
    """A release's name starts with its format version, as in 6.0.1."""
    document = load_scaled_document(SCENARIO_PATH, host_count)
    document["api"]["requests_per_s"] = requests_per_s or document["api"]["requests_per_s"]
    document["api"]["proxy_thread_count"] = proxy_thread_count
    versions = {name: int(name.partition(".")[0]) for name in releases if "." in name}
    document["upgrade"] |= {
        "releases": [name if name in versions else int(name) for name in releases],
        "format_versions": versions,
    }
    return convert_scenario(document)


def read_cpu_times_s(lab):
    """Return the CPU time of the control nodes' processes, by their kind and /proc path."""
    times_s = {}
    for node in lab.get_local_nodes("control"):
        for path in node.proc_directory.glob("[0-9]*"):
            with contextlib.suppress(OSError):
                name, _, fields = (path / "stat").read_text().rpartition(")")
                match = PROCESS_NAME.search(name) or PROCESS_NAME.search(
                    (path / "cmdline").read_text()
                )
                ticks = sum(map(int, fields.split()[11:13]))
                times_s[match[0] if match else "other", path] = ticks / os.sysconf("SC_CLK_TCK")
    return times_s


def read_machine_times_s():
    """Return the whole machine's CPU time, which includes the hollow hosts and the load."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    ticks = {"busy": user + nice + system + irq + softirq, "stolen": steal}
    return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}


def compute_cores(lab, earlier_times_s, duration_s):
    cores = collections.Counter()
    for key, cpu_s in read_cpu_times_s(lab).items():
        cores[key[0]] += (cpu_s - earlier_times_s.get(key, 0)) / duration_s
    cores["total"] = cores.total()
    return {name.split("\0")[-1]: round(value, 2) for name, value in cores.items()}


async def print_busiest_statements(database, task):
    """Print the mean number of sessions that run each statement, or wait in it, during `task`."""
    counts, sample_count = collections.Counter(), 0
    while not task.done():
        with contextlib.suppress(ConnectionError):
            counts.update(row[0] for row in await database.fetch(STATEMENTS_SQL))
            sample_count += 1
        await asyncio.sleep(0.05)
    for statement, count in counts.most_common(10):
        print(f"  {count / sample_count:.2f} {statement}")


async def measure_phase(lab, database, operation):
    """Return the phase's start and end, and its figures. CPU time omits exited processes."""
    before, started_at, unreachable_counts = read_cpu_times_s(lab), time.monotonic(), {}
    machine_before = read_machine_times_s()
    task = asyncio.create_task(operation)
    sampler = asyncio.create_task(print_busiest_statements(database, task))
    while not task.done():
        with contextlib.suppress(ConnectionError):
            if count := await database.fetch_value(UNREACHABLE_SQL):
                unreachable_counts[str(round(time.monotonic() - started_at))] = count
        await asyncio.wait([task], timeout=1)
    await sampler
    ended_at = time.monotonic()
    figures = task.result() | {
        "max_unreachable_host_count": max(unreachable_counts.values(), default=0),
        "unreachable_by_second": dict(list(unreachable_counts.items())[:8]),
        "control_cores": compute_cores(lab, before, ended_at - started_at),
        "machine_cores": {
            name: round((time_s - machine_before[name]) / (ended_at - started_at), 1)
            for name, time_s in read_machine_times_s().items()
        },
    }
    return started_at, ended_at, figures


def compute_host_timeline_ms(history):
    """Return the median time of each kind of record, from the start of a host's maintenance."""
    started_at, offsets_s = {}, collections.defaultdict(list)
    for entry in history:
        node, kind = getattr(entry.record, "node", ""), type(entry.record).__name__
        if kind == "MaintenanceStarted" and node.startswith("hollow-"):
            started_at[node] = entry.time
        elif node in started_at:
            label = getattr(entry.record, "phase", "") or getattr(entry.record, "action", "")
            offsets_s[f"{kind} {label}".strip()].append(entry.time - started_at[node])
    return {kind: round(statistics.median(values) * 1000) for kind, values in offsets_s.items()}


def compute_step_times_s(history):
    """Return each step's start, from the first one's, and its duration."""
    starts, times_s = {}, {}
    for entry in history:
        match entry.record:
            case records.StepStarted(name):
                starts[name] = entry.time
            case records.StepFinished(name) if name in starts:
                offset_s = starts[name] - min(starts.values())
                times_s[name] = f"{offset_s:.1f}+{entry.time - starts[name]:.1f}"
    return times_s


class StepMeter:
    """Measures the CPU use of the servers, and of the machine, in the two long steps."""

    def __init__(self, lab):
        self.cores, self._lab, self._starts = {}, lab, {}

    def record_steps(self, running_steps):
        for name in ("stage", "role:host"):
            if name in running_steps and name not in self._starts:
                busy_s = read_machine_times_s()["busy"]
                self._starts[name] = time.monotonic(), read_cpu_times_s(self._lab), busy_s
            elif name not in running_steps and name in self._starts:
                started_at, times_s, busy_s = self._starts.pop(name)
                duration_s = time.monotonic() - started_at
                self.cores[name] = [
                    compute_cores(self._lab, times_s, duration_s).get("server", 0),
                    round((read_machine_times_s()["busy"] - busy_s) / duration_s, 1),
                ]


async def run_upgrade(lab, database):
    releases = list(map(str, lab.scenario.upgrade.releases))
    [(*_, contracted)] = await database.fetch(NAMES_SQL)
    target = releases[releases.index(contracted) + 1]
    request = ApplyRequest(target, lab.scenario.upgrade.create_policy(finalize=True))
    async with create_operator_client(lab) as client:
        plan_durations_s = []
        for _ in range(2):
            started_at = time.monotonic()
            await client.plan(request)
            plan_durations_s.append(round(time.monotonic() - started_at, 1))
        started_at, printed = time.monotonic(), None
        max_status_s = max_dashboard_s = next_dashboard_at = 0
        sequence = (await client.get_status()).sequence
        status, step_meter = await client.apply(request), StepMeter(lab)
        apply_s = time.monotonic() - started_at
        while status.state != "finalized" and not status.needs_resume:
            await asyncio.sleep(0.5)
            if (requested_at := time.monotonic()) > started_at + lab.scenario.deadline_s:
                break
            status = await client.get_status()
            max_status_s = max(max_status_s, time.monotonic() - requested_at)
            if (dashboard_at := time.monotonic()) > next_dashboard_at:
                await client.request("GET", "/v1/dashboard", dict)
                max_dashboard_s = max(max_dashboard_s, time.monotonic() - dashboard_at)
                next_dashboard_at = dashboard_at + DASHBOARD_INTERVAL_S
            steps = [step.name for step in status.steps if step.state == "running"]
            step_meter.record_steps(steps)
            progress = (status.state, steps, status.completed_host_count // 500 * 500)
            if progress != printed:
                print(f"{requested_at - started_at:.0f} s:", *progress, *status.blockers[:1])
                printed = progress
        duration_s = time.monotonic() - started_at
        history = await client.get_history(sequence)
    pauses = [entry.record for entry in history if isinstance(entry.record, records.Paused)]
    return {
        "release": target,
        "state": status.state,
        "duration_s": round(duration_s, 1),
        "completed_host_count": status.completed_host_count,
        "pause_count": len(pauses),
        "pause_causes": [repr(blocker) for pause in pauses[:5] for blocker in pause.blockers[:1]],
        "plan_s": plan_durations_s,
        "apply_s": round(apply_s, 1),
        "step_times_s": compute_step_times_s(history),
        "server_and_machine_cores": step_meter.cores,
        "host_timeline_ms": compute_host_timeline_ms(history),
        "max_status_s": round(max_status_s, 2),
        "max_dashboard_s": round(max_dashboard_s, 2),
    }


async def is_reachable(database, node):
    with contextlib.suppress(ConnectionError):
        sql = "SELECT bool_or(reachable) FROM member_status WHERE node = $1"
        return await database.fetch_value(sql, node)
    return True


async def power_off_control_node(lab, database, has_primary=False):
    primary = await database.fetch_value("SELECT host(inet_server_addr())")
    nodes = lab.get_nodes("control")
    node = next(n for n in nodes if (n.addresses["management"] == primary) == has_primary)
    if lab.machines:
        print(f"Power off machine {node.machine} now")
        async with asyncio.timeout(lab.scenario.deadline_s):
            while await is_reachable(database, node.name):
                await asyncio.sleep(0.5)
    else:
        await send_request(Path(lab.directory), ControlRequest("power_off", (node.name,)))
    await asyncio.sleep(LOSS_DURATION_S)
    return {}


async def power_off_primary(lab, database):
    return await power_off_control_node(lab, database, has_primary=True)


async def stall_conductors(lab, database):
    paths = [path for name, path in read_cpu_times_s(lab) if name == "conductor"]
    descriptors = [os.open(path, os.O_DIRECTORY) for path in paths]  # Each is also a pidfd.
    try:
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
        await asyncio.sleep(STALL_DURATION_S)
    finally:
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
            os.close(descriptor)
    resumed_at = failed_at = time.monotonic()
    while (now := time.monotonic()) < min(failed_at + LOSS_DURATION_S, resumed_at + 120):
        unreachable_count = 1
        with contextlib.suppress(ConnectionError):
            unreachable_count = await database.fetch_value(UNREACHABLE_SQL)
        failed_at = now if unreachable_count else failed_at
        await asyncio.sleep(0.5)
    return {"process_count": len(paths), "recovery_s": round(failed_at - resumed_at, 1)}


async def hold_snapshot(lab, database):
    async def measure_member_status():
        started_at = time.monotonic()
        await database.fetch_value(UNREACHABLE_SQL)
        duration_ms = round((time.monotonic() - started_at) * 1000)
        return round(float(await database.fetch_value(HEARTBEAT_BYTES_SQL)) / 2**20, 1), duration_ms

    before = await measure_member_status()
    async with database.transaction(SNAPSHOT_DURATION_S + 30) as connection:
        await connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        for _ in range(SNAPSHOT_DURATION_S * 2):  # Below the timeout of an idle transaction.
            await connection.execute("SELECT pg_sleep(0.5)")
        after = await measure_member_status()
    return {"heartbeat_mib": [before[0], after[0]], "member_query_ms": [before[1], after[1]]}


async def serve_machine(scenario, options):
    """Run this machine's nodes until the deadline or SIGINT, and print their CPU use."""
    async with open_base_lab(scenario, options) as lab:
        for _ in range(int(scenario.deadline_s / scenario.warmup_s) + 30):
            before = read_cpu_times_s(lab)
            await asyncio.sleep(scenario.warmup_s)
            print(time.strftime("%X"), compute_cores(lab, before, scenario.warmup_s))


async def run_benchmark(scenario, operations, options):
    """Return the figures of the steady state, and those of each of `operations`."""
    async with open_hollow_lab(scenario, options) as (lab, database):
        async with run_load(lab, database) as samples:
            await asyncio.sleep(scenario.warmup_s / 3)
            phases = [await measure_phase(lab, database, asyncio.sleep(scenario.warmup_s, {}))]
            print(time.strftime("%X"), "steady:", phases[0][2])
            for operation in operations:
                phases.append(await measure_phase(lab, database, operation(lab, database)))
                print(time.strftime("%X"), f"{operation.__name__}:", phases[-1][2])
        print(summarize_logs(options.directory))
    return [figures | summarize_samples(samples, start, end) for start, end, figures in phases]


if __name__ == "__main__":
    operations = {
        "upgrade": run_upgrade,
        "loss": power_off_control_node,
        "failover": power_off_primary,
        "ledger": ledger_load.run_migrations,
        "burst": ledger_load.run_many_migrations,
        "exchange": ledger_load.run_exchanged_migrations,
        "creates": ledger_load.run_creates,
        "overload": run_overload,
        "delay": add_link_delay,
        "stall": stall_conductors,
        "snapshot": hold_snapshot,
    }
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("operations", nargs="+", choices=operations)
    parser.add_argument("--hosts", type=int, default=4000, help="a multiple of 20, from 80")
    parser.add_argument("--requests-per-s", type=int, help="default: in proportion to the hosts")
    parser.add_argument("--releases", default="6,6.0.1", help="default: %(default)s")
    parser.add_argument("--proxy-threads", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--machines", default="", help="as for `hitless lab up`")
    parser.add_argument("--machine", type=int, default=0)
    parser.add_argument("--credentials", type=lambda path: load_credentials(Path(path)))
    arguments = parser.parse_args()
    releases = arguments.releases.split(",")
    scaled = load_scaled_scenario(
        arguments.hosts, arguments.requests_per_s, releases, arguments.proxy_threads
    )
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        launch_options = LaunchOptions(
            Path(name),
            report_progress=lambda text: print(time.strftime("%X"), text),
            machines=resolve_machines(arguments.machines, arguments.machine),
            machine=arguments.machine,
            credentials=arguments.credentials,
        )
        if arguments.machine:
            asyncio.run(serve_machine(scaled, launch_options))
        else:
            selected = [operations[label] for label in arguments.operations]
            results = asyncio.run(run_benchmark(scaled, selected, launch_options))
            for label, result in zip(("steady", *arguments.operations), results, strict=True):
                figures = {key: value for key, value in result.items() if value != {}}
                content = json.dumps(figures, separators=(",", ":"))
                print(f"{label}, {arguments.hosts} hollow hosts: {content}")
