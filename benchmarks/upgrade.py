"""Times an upgrade and a rollback of a lab under its scenario's load, and checks the promises.

    python -m benchmarks.upgrade SCENARIO [--hosts N] [--rollbacks N] [--ansible] [...]

The cloud goes from release 1 to `ready_to_finalize` and rolls back, `--rollbacks` times. It is then
upgraded and finalized.
With --ansible, the load then stops and a playbook takes the hosts from release 2 to 3. The
orchestrator does the schema, the other nodes and the activation for it, outside its time.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks.scale import read_machine_times_s
from benchmarks.scaling import load_scaled_document
from benchmarks.switch_times import split_maintenances
from hitless.database.client import Database
from hitless.orchestrator.model import records
from hitless.server.api.messages import ApplyRequest, RollbackRequest
from hitless_lab.clients import create_api_client, create_operator_client, get_client_environment
from hitless_lab.launcher import readiness
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab, remove_directory
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE
from hitless_lab.observation import Observation
from hitless_lab.report import format_report, summarize_values
from hitless_lab.scenario import convert_scenario, load_scenario

ANSIBLE_DIRECTORY = Path(__file__).parent / "ansible"
OPERATION_TIMEOUT_S = 600
_HEARD_MEMBERS_SQL = """
SELECT count(*), count(*) FILTER (WHERE received_at > to_timestamp($1))
FROM members JOIN nodes ON name = node LEFT JOIN heartbeats USING (incarnation)
WHERE role = 'host'"""


def print_line(text):
    print(f"{time.strftime('%T')} {text}", flush=True)


def format_distribution(values_s):
    item = summarize_values(value * 1000 for value in values_s)
    return f"p50 {item.p50:.1f} ms, p99 {item.p99:.1f} ms, max {item.max:.1f} ms"


async def wait_for_state(client, state):
    async with asyncio.timeout(OPERATION_TIMEOUT_S):
        while (status := await client.get_status()).state != state:
            if status.needs_resume:
                raise SystemExit(f"expected the state {state}, but paused: {status.blockers[:3]}")
            await asyncio.sleep(0.1)
    return status


async def run_operation(description, client, name, command, final_state):
    """Print the time from the command to the last journal entry, and where it went."""
    sequence, started_at = (await client.get_status()).sequence, time.time()
    busy_s = read_machine_times_s()["busy"]
    await command
    await wait_for_state(client, final_state)
    entries = await client.get_history(sequence)
    starts, steps = {}, []
    for entry in entries:
        match entry.record:
            case records.StepStarted(key):
                starts[key] = entry.time
            case records.StepFinished(key):
                steps.append(f"{key} {starts[key] - started_at:.1f}+{entry.time - starts[key]:.1f}")
    duration_s = entries[-1].time - started_at
    busy_count = (read_machine_times_s()["busy"] - busy_s) / duration_s
    print_line(f"{name}: {duration_s:.1f} s, with {busy_count:.1f} busy CPUs")
    for label, values_s in split_maintenances(description, entries).items():
        print_line(f"  {label}: {format_distribution(values_s)}, sum {sum(values_s):.1f} s")
    print_line(f"  steps (start+duration, s): {', '.join(steps)}")
    return duration_s


async def time_queries(description, client, request):
    async with create_api_client(description) as api:
        headers = {"Authorization": f"Bearer {description.tenants[0].token}"}

        async def list_servers():
            (await api.get("/v1/servers", headers=headers)).raise_for_status()

        for name, query in (
            ("status", client.get_status),
            ("plan", lambda: client.plan(request)),
            ("server list page", list_servers),
        ):
            durations_s = []
            for _ in range(3):
                started_at = time.monotonic()
                await query()
                durations_s.append(time.monotonic() - started_at)
            median_ms, max_ms = statistics.median(durations_s) * 1000, max(durations_s) * 1000
            print_line(f"{name}: median {median_ms:.0f} ms, max {max_ms:.0f} ms")


async def time_reconnection(description, observation):
    """Cut the power of the primary's node. A member is back once its heartbeat is stored."""
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((database := Database(description.database)).close)
        [(address,)] = await database.fetch("SELECT host(inet_server_addr())")
        controls = description.get_nodes("control")
        [node] = [item for item in controls if item.addresses["management"] == address]
        observation.record_fault_start("control_node", "power_loss", [node.name])
        await send_request(description.directory, ControlRequest("power_off", (node.name,)))
        killed_at, available_at = time.time(), None
        async with asyncio.timeout(OPERATION_TIMEOUT_S):
            while True:
                with contextlib.suppress(ConnectionError):
                    [(count, heard_count)] = await database.fetch(_HEARD_MEMBERS_SQL, killed_at)
                    available_at = available_at or time.time()
                    if heard_count == count:
                        break
                await asyncio.sleep(0.05)
    print_line(
        f"power loss of {node.name}: the database answered after {available_at - killed_at:.1f} s,"
        f" and {count} host members {time.time() - available_at:.1f} s later"
    )
    await send_request(description.directory, ControlRequest("power_on", (node.name,)))
    await readiness.wait_for_services(description, OPERATION_TIMEOUT_S)
    observation.record_fault_end("control_node")


async def measure_orchestrator(description, client, arguments):
    """Return the makespan and the checker's report."""
    policy = description.scenario.upgrade.create_policy()
    request = ApplyRequest("2", policy)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((observation := Observation(description)).close)
        await observation.start()
        await asyncio.sleep(description.scenario.warmup_s)
        await time_queries(description, client, request)
        for _ in range(arguments.rollbacks):
            observation.record_operation("upgrade", 2)
            await run_operation(
                description, client, "upgrade", client.apply(request), "ready_to_finalize"
            )
            observation.record_operation("rollback", 1)
            command = client.roll_back(RollbackRequest(policy))
            await run_operation(description, client, "rollback", command, "rolled_back")
        observation.record_operation("upgrade", 2)
        command = client.apply(ApplyRequest("2", msgspec.structs.replace(policy, finalize=True)))
        makespan_s = await run_operation(description, client, "makespan", command, "finalized")
        if arguments.kill_control_node:
            await time_reconnection(description, observation)
        return makespan_s, await observation.finish("finalized")


async def measure_ansible(description, client):
    hosts = [node.name for node in description.get_nodes("host")]
    for host in hosts:
        await client.run_host_action(host, "defer")
    policy = msgspec.structs.replace(description.scenario.upgrade.create_policy(), finalize=True)
    await client.apply(ApplyRequest("3", policy))
    await wait_for_state(client, "paused")  # Only the deferred hosts are left.
    await client.pause()
    variables = {
        "ansible_connection": "local",
        "ansible_python_interpreter": sys.executable,
        "server_url": (await client.get_leader()).url,
        "token": description.operator_token,
        "authority": description.authority,
        "release": "3",
    }
    inventory = Path(description.directory, "inventory.json")
    inventory.write_text(json.dumps({"all": {"hosts": dict.fromkeys(hosts), "vars": variables}}))
    log_path = Path(description.directory, "ansible.log")
    started_at = time.monotonic()
    with log_path.open("w") as log:
        process = await asyncio.create_subprocess_exec(
            *("ansible-playbook", "--inventory", inventory, "upgrade.yml"),
            cwd=ANSIBLE_DIRECTORY,
            env=get_client_environment(description) | {"LC_ALL": "C.UTF-8"},
            stdin=asyncio.subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        if await process.wait():
            raise SystemExit(f"ansible-playbook exited with {process.returncode}; see {log_path}")
    duration_s = time.monotonic() - started_at
    if outdated := [item for item in await client.list_members() if item.release != "3"]:
        raise SystemExit(f"the playbook left {len(outdated)} members behind: {outdated[0]}")
    return duration_s


async def run_benchmark(arguments):
    scenario = load_scenario(arguments.scenario)
    if arguments.hosts:
        scenario = convert_scenario(load_scaled_document(arguments.scenario, arguments.hosts))
    upgrade = msgspec.structs.replace(scenario.upgrade, releases=(1, 2))
    rate = arguments.requests_per_s or scenario.api.requests_per_s
    api = msgspec.structs.replace(scenario.api, requests_per_s=rate)
    interval_ms = arguments.fast_interval_ms or scenario.probes.fast_interval_ms
    probes = msgspec.structs.replace(scenario.probes, fast_interval_ms=interval_ms)
    scenario = msgspec.structs.replace(scenario, upgrade=upgrade, api=api, probes=probes)
    if arguments.kill_control_node:  # The API refuses during the failover, for at most 10 s.
        expected = msgspec.structs.replace(scenario.expected, min_first_attempt_success_ratio=0.5)
        scenario = msgspec.structs.replace(scenario, expected=expected)
    async with open_lab(scenario, LaunchOptions(arguments.directory, print_line)) as description:
        os.setpriority(os.PRIO_PROCESS, 0, HIGHEST_PRIORITY_NICE)  # As `lab run` does.
        async with create_operator_client(description) as client:
            makespan_s, report = await measure_orchestrator(description, client, arguments)
            print(format_report(report), flush=True)
            if arguments.ansible:
                ansible_s = await measure_ansible(description, client)
                print_line(
                    f"Ansible: {ansible_s:.1f} s, {ansible_s / makespan_s:.1f}x the makespan"
                )
    return report.result == "pass"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--ansible", action="store_true")
    parser.add_argument("--kill-control-node", action="store_true", help="after the upgrade")
    parser.add_argument("--rollbacks", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--hosts", type=int, help="scales the fleet, its guests and its load")
    parser.add_argument("--requests-per-s", type=float, help="instead of the scenario's")
    parser.add_argument("--fast-interval-ms", type=float, help="instead of the scenario's")
    parser.add_argument("--directory", type=Path, help="of the lab; kept unless the run passes")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory or Path(tempfile.mkdtemp(dir="/var/tmp"))
    if not asyncio.run(run_benchmark(arguments)):
        raise SystemExit(f"the run did not pass; its files are in {arguments.directory}")
    remove_directory(arguments.directory)


if __name__ == "__main__":
    main()
