"""One of the two writes between consecutive hosts is lost or late, and then something else occurs.

The simulator's checker reports a host that changes without a cordon, and too many cordons.
"""

import asyncio
import contextlib
import itertools

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import ACTOR, Cloud
from tests.orchestrator.test_cordon_exchange import list_cordoned_hosts

WRITES = {"journal": "MaintenanceEnded+MaintenanceStarted", "ledger": "driver cordon"}
FAULTS = [("before", "lose"), ("after", "lose"), ("before", 1.0), ("before", 20.0)]
LEADER_EVENTS = ["none", "kill", "suspend"]
COMMANDS = ["none", "rollback", "pause", "defer", "lose hosts"]


async def run_upgrade(write, fault, leader_event, command, *, host_limit, reboot_ranges):
    hit_labels = []

    def intercept(_session, label, moment):
        is_due = WRITES[write] in label and moment == fault[0] and not hit_labels
        if is_due and len(cloud.list_changed_hosts()) >= 3:
            hit_labels.append(label)
            return fault[1]
        return "deliver"

    async def defer_hosts(hosts, *, deferred):
        for host in hosts:
            with contextlib.suppress(RefusedError):  # It has already changed.
                await cloud.leaders.call(
                    lambda leader, host=host: ManualOperations(leader).defer_host(
                        host, deferred=deferred, actor=ACTOR
                    )
                )

    fleet = {"reboot_required_ranges": reboot_ranges, "reboot_duration_s": 2}
    upgrade = {"max_hosts_in_maintenance": host_limit}
    async with Cloud(intercept, host_count=10, fleet=fleet, upgrade=upgrade) as cloud:
        await cloud.apply(wave_ratios=(), max_deferred_hosts=4)
        await cloud.wait_until(lambda: hit_labels, 600)
        await asyncio.sleep(0.05)
        if leader_event == "kill":
            cloud.leaders.kill(takeover_s=3)
        elif leader_event == "suspend":
            cloud.leaders.suspend(10)
        started = cloud.list_records(records.MaintenanceStarted)[-1].node
        hosts = sorted({started, *list_cordoned_hosts(cloud)})
        if command == "rollback":
            await cloud.roll_back()
        elif command == "pause":
            await cloud.leaders.call(lambda leader: leader.pause(actor=ACTOR))
        elif command == "defer":
            await defer_hosts(hosts, deferred=True)
        elif command == "lose hosts":
            for host in hosts:
                cloud.stop_component(host, "node_agent")
        await asyncio.sleep(90)
        assert set(list_cordoned_hosts(cloud)) <= cloud.orchestrator.state.maintenances.keys()
        if command == "pause":
            await cloud.resume()
        elif command == "defer":
            await defer_hosts(hosts, deferred=False)
        elif command == "lose hosts":
            for host in hosts:
                cloud.continue_components(host)
        is_rollback = command == "rollback"
        await cloud.wait_for_state("rolled_back" if is_rollback else "ready_to_finalize", 600)
        cloud.assert_settled("1" if is_rollback else "2")


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("write", WRITES)
def test_only_hosts_in_maintenance_stay_cordoned(write, command):
    for fault, leader_event in itertools.product(FAULTS, LEADER_EVENTS):
        if (write, fault[1], leader_event) == ("ledger", 20.0, "none"):
            continue  # A late COMMIT holds the host's lock, so the same leader's retry follows it.
        run_virtual(
            run_upgrade(write, fault, leader_event, command, host_limit=1, reboot_ranges=[])
        )
