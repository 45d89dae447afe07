"""Upgrades a lab to a good release under a disturbance, and fails if the upgrade pauses.

    python benchmarks/good_release.py --seed 1 --disturbance flood --output-directory build/good

CPU load and floods start and stop at random times, so they are not part of the recorded past.
The recording in the output directory is the input of false_alarms.py.
"""

import argparse
import asyncio
import contextlib
import gzip
import json
import os
import random
import signal
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import Report, build_reports
from hitless.server.api.messages import ApplyRequest
from hitless_lab.clients import create_api_client, create_operator_client
from hitless_lab.description import LabDescription
from hitless_lab.guest.protocol import RAW_ECHO_PORT
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.launcher.units import count_cpus
from hitless_lab.observation import Observation
from hitless_lab.processes import list_processes
from hitless_lab.scenario import convert_scenario

FLEET = {"control_node_count": 3, "network_node_count": 3}
SCENARIO = {
    "guests": {"sizes": [{"memory_mib": 4, "count": 36}]},
    "api": {"requests_per_s": 50, "soft_deleted_row_count": 1000},
    "churn": {"creates_per_minute": 30, "lifetimes": [{"share": 1.0, "range_s": [2, 30]}]},
}
SOAK_COUNT = 4  # With the baseline and the ramp.
SPIN_PROGRAM = """
import sys, time
deadline = time.monotonic() + float(sys.argv[1])
while time.monotonic() < deadline:
    pass
"""
FLOOD_PROGRAM = """
import socket, sys, time
deadline = time.monotonic() + float(sys.argv[1])
sender = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(50_000_000):
    if time.monotonic() > deadline:
        break
    sender.sendto(bytes(1000), (sys.argv[2], int(sys.argv[3])))
"""


async def run_process(command: Sequence[object]) -> None:
    process = await asyncio.create_subprocess_exec(*map(str, command), start_new_session=True)
    try:
        if exit_code := await process.wait():
            raise RuntimeError(f"{command} exited with code {exit_code}")
    finally:
        if process.returncode is None:
            os.killpg(process.pid, signal.SIGKILL)


async def replace_rules(lab: LabDescription, guest_id: str, rules: list[object]) -> None:
    async with create_api_client(lab) as client:
        for tenant in lab.tenants:  # Only the owner finds the guest.
            response = await client.put(
                f"/v1/servers/{guest_id}/rules",
                json={"rules": rules},
                headers={"Authorization": f"Bearer {tenant.token}"},
            )
            if response.status_code != 404:
                break
        response.raise_for_status()


async def saturate_cpus(lab: LabDescription, generator: random.Random, duration_s: float) -> None:
    for _ in range(int(duration_s / 40)):
        await asyncio.sleep(generator.uniform(10, 60))
        command = (sys.executable, "-c", SPIN_PROGRAM, generator.uniform(30, 120))
        await asyncio.gather(*(run_process(command) for _ in range(count_cpus())))


async def flood_guest(lab: LabDescription, generator: random.Random, duration_s: float) -> None:
    """Flood a guest of the canary host."""
    guest_ids = {process.guest_id for process in list_processes(lab, "host-0")}
    guest = generator.choice([item for item in lab.guests if item.guest_id in guest_ids])
    rule = {"protocol": "udp", "port_min": RAW_ECHO_PORT, "port_max": RAW_ECHO_PORT}
    await replace_rules(lab, guest.guest_id, [rule, {"protocol": "icmp"}])
    for _ in range(int(duration_s / 40)):
        await asyncio.sleep(generator.uniform(10, 60))
        arguments = (generator.uniform(30, 120), guest.floating_address, RAW_ECHO_PORT)
        await run_process(
            (*lab.client.command_prefix, sys.executable, "-c", FLOOD_PROGRAM, *arguments)
        )


async def stop_guests(lab: LabDescription, generator: random.Random, duration_s: float) -> None:
    """Each guest exits or hangs."""
    for guest in generator.sample(lab.guests, len(lab.guests)):
        await asyncio.sleep(generator.expovariate(len(lab.guests) / duration_s))
        signal_number = generator.choice((signal.SIGKILL, signal.SIGSTOP))
        for process in list_processes(lab):
            if process.guest_id == guest.guest_id:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process.pid, signal_number)


async def deny_traffic(lab: LabDescription, generator: random.Random, duration_s: float) -> None:
    for guest in generator.sample(lab.guests, len(lab.guests)):
        await asyncio.sleep(generator.expovariate(len(lab.guests) / duration_s))
        await replace_rules(lab, guest.guest_id, [])


DISTURBANCES = {
    "cpu": saturate_cpus,
    "flood": flood_guest,
    "stop": stop_guests,
    "deny": deny_traffic,
}


async def run_upgrade(lab: LabDescription, options: argparse.Namespace) -> Report:
    async with create_operator_client(lab) as client, asyncio.TaskGroup() as group:
        policy = Policy(
            soak_s=options.soak_s, canary_hosts=("host-0",), wave_ratios=options.wave_ratios
        )
        status = await client.apply(ApplyRequest(str(lab.scenario.upgrade.releases[1]), policy))
        duration_s = (SOAK_COUNT + len(options.wave_ratios)) * options.soak_s
        tasks = [
            group.create_task(
                DISTURBANCES[name](lab, random.Random(f"{options.seed}{name}"), duration_s)
            )
            for name in options.disturbance
        ]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1.5 * duration_s + 120):
                while status.state != "ready_to_finalize" and not status.needs_resume:
                    await asyncio.sleep(1)
                    status = await client.get_status()
        for task in tasks:
            task.cancel()
        recording = gzip.compress(msgspec.json.encode(await client.get_recording()))
        (options.output_directory / f"{options.seed}.json.gz").write_bytes(recording)
        return build_reports(await client.get_history())[-1][-1]


async def run_benchmark(options: argparse.Namespace) -> Report:
    count = options.host_count
    fleet = {**FLEET, "host_count": count, "host_classes": [{"count": count, "memory_mib": 64}]}
    scenario = convert_scenario({**SCENARIO, "fleet": fleet, "seed": options.seed})
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        Path(directory).chmod(0o755)
        async with open_lab(scenario, LaunchOptions(Path(directory, "lab"))) as lab:
            observation = Observation(lab)  # For its load. Disturbed guests would fail its checks.
            try:
                await observation.start()
                return await run_upgrade(lab, options)
            finally:
                await observation.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--soak-s", type=float, default=60)
    parser.add_argument("--wave-ratios", type=float, nargs="*", default=[])
    parser.add_argument(
        "--host-count", type=int, default=6, help="above 16, hosts are sampled in turn"
    )
    parser.add_argument("--disturbance", choices=DISTURBANCES, nargs="*", default=[])
    parser.add_argument("--output-directory", type=Path, required=True)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    report = asyncio.run(run_benchmark(options))
    pauses = [pause.name for pause in report.pauses]
    print(
        json.dumps(
            {
                "seed": options.seed,
                "disturbance": options.disturbance,
                "state": report.state,
                "soak_s": round(report.soak_s),
                "pauses": pauses,
            }
        )
    )
    sys.exit(bool(pauses) or report.state != "ready_to_finalize")


if __name__ == "__main__":
    main()
