"""Breaks promises on a running cloud, without telling the checker."""

import asyncio
import contextlib
import os
import signal
import subprocess

import pytest

from hitless.database.client import Database
from hitless.orchestrator.model.policy import Policy
from hitless.server.api.messages import ApplyRequest, PolicyChange
from hitless_lab.clients import create_operator_client
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.observation import Observation
from hitless_lab.processes import list_processes
from hitless_lab.scenario import convert_scenario

SCENARIO = {
    "fleet": {
        "control_node_count": 1,
        "network_node_count": 1,
        "host_count": 3,
        "host_classes": [{"count": 3, "memory_mib": 16}],
    },
    "guests": {
        "sizes": [],
        "named_guests": [
            {"name": name, "hosts": [host], "memory_mib": 4}
            for name, host in (
                ("paused", 0),
                ("damaged", 0),
                ("killed", 0),
                ("open", 1),
                ("cut", 2),
            )
        ],
        "disk_writes_per_s": 5,
    },
    "api": {"requests_per_s": 100, "soft_deleted_row_count": 100},
    "probes": {"ping_interval_s": 0.05, "echo_interval_s": 0.1},
}


async def stall_process(pid):
    while True:
        os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(0.45)
        os.kill(pid, signal.SIGCONT)
        await asyncio.sleep(0.001)


class Defects:
    def __init__(self, description, database):
        self.description = description
        self.database = database
        self.guests = {guest.plan.named_guest: guest for guest in description.guests}

    def get_pid(self, node, component, guest=None):
        """Return the oldest process: a prepared successor can have the lower PID, as PIDs wrap."""
        guest_id = self.guests[guest].guest_id if guest else ""
        processes = list_processes(self.description, node)
        matches = [p for p in processes if (p.component, p.guest_id) == (component, guest_id)]
        return min(matches, key=lambda process: process.start_ticks).pid

    async def hand_off_slowly(self, operator):
        """Upgrade up to the soak after the canary, with one of its guests mostly stopped."""
        pid = self.get_pid("host-0", "guest", "paused")
        await operator.apply(ApplyRequest("2", Policy(soak_s=1, canary_hosts=("host-0",))))
        async with asyncio.timeout(60):
            while "role:control" not in (await operator.get_status()).soaks:
                await asyncio.sleep(0.02)
            # The handoff follows that soak at once, so the guest must be stopped by then.
            stalls = asyncio.create_task(stall_process(pid))
            try:
                while "role:control" in (await operator.get_status()).soaks:
                    await asyncio.sleep(0.02)
                await operator.change_policy(PolicyChange(soak_s=300))
                while "wave:1" not in (await operator.get_status()).soaks:
                    await asyncio.sleep(0.45)
            finally:
                stalls.cancel()
        os.kill(pid, signal.SIGCONT)

    async def raise_cap_early(self):
        for cap in (2, 1):
            await self.database.execute("UPDATE version_state SET cap = $1, epoch = epoch + 1", cap)
            await asyncio.sleep(2)

    async def bypass_rules(self):
        node = self.description.get_node("host-1")
        pid = self.get_pid(node.name, "network_agent")
        os.kill(pid, signal.SIGSTOP)  # It would repair them.
        command = "insert rule inet hitless dispatch accept"
        subprocess.run([*node.command_prefix, "nft", command], check=True)
        await asyncio.sleep(1.5)
        os.kill(pid, signal.SIGCONT)

    async def drop_acknowledged_writes(self):
        guest = self.guests["damaged"]
        (storage,) = self.description.get_nodes("storage")
        with open(storage.volume_directory / guest.volume_id, "r+b") as volume:
            volume.write(bytes(1 << 16))
        with open(f"/proc/{self.get_pid('host-0', 'guest', 'damaged')}/fd/3", "r+b") as memory:
            memory.seek(3 << 20)
            memory.write(bytes(4096))
        await self.database.execute(
            "UPDATE servers SET revision = 1, label = '', priority = '0' WHERE id = $1",
            guest.guest_id,
        )
        await self.database.execute(
            "DELETE FROM servers WHERE deleted_at IS NOT NULL AND key % 10 = 0"
        )

    def kill_guest(self):
        os.kill(self.get_pid("host-0", "guest", "killed"), signal.SIGKILL)

    def restart_hypervisor_without_descriptors(self):
        """Every process that has copies of them dies at once."""
        names = ("node_agent", "descriptor_holder", "hypervisor")
        pids = [self.get_pid("host-2", name) for name in names]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, number)


@pytest.mark.lab
async def test_each_broken_promise_is_reported(tmp_path):
    async with (
        open_lab(convert_scenario(SCENARIO), LaunchOptions(tmp_path / "lab")) as description,
        create_operator_client(description) as operator,
        contextlib.AsyncExitStack() as stack,
    ):
        observation, database = Observation(description), Database(description.database)
        stack.push_async_callback(observation.close)
        stack.push_async_callback(database.close)
        defects = Defects(description, database)
        await observation.start()
        await asyncio.sleep(1)
        observation.record_operation("upgrade", 2)
        await defects.hand_off_slowly(operator)
        await defects.drop_acknowledged_writes()
        await defects.raise_cap_early()
        defects.kill_guest()
        defects.restart_hypervisor_without_descriptors()
        await defects.bypass_rules()
        report = await observation.finish("running")

    ids = {name: guest.guest_id for name, guest in defects.guests.items()}
    assert report.result == "fail", report.invalid_reasons
    for promise, text in (
        ("G1", ids["killed"]),
        ("G2", ids["damaged"]),
        ("G3", f"{ids['damaged']}: block"),
        ("G4", ids["paused"]),
        ("G5", ids["cut"]),
        ("G6", ids["killed"]),
        ("G8", f"a denied probe reached guest {ids['open']}"),
        ("A2", ids["killed"]),
        ("A3", ids["damaged"]),
        ("V2", "soft-deleted rows changed"),
        ("V3", "the cap was 2"),
        ("V3", "label_summary worked"),
        ("V3", "in version 2"),
        ("O1", "host-2/hypervisor"),
    ):
        details = [item.detail for item in report.violations if item.promise == promise]
        assert any(text in detail for detail in details), (promise, text, report.violations)
