"""A host's uncordon shares a call with the next cordon. The simulator's checker counts cordons."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.runtime import cordon_exchange
from tests.orchestrator.harness import Cloud, on_virtual_loop


def list_cordoned_hosts(cloud):
    return [name for name, host in cloud.world.ledger.hosts.items() if host.cordons]


@on_virtual_loop
async def test_consecutive_hosts_share_one_call():
    labels = []

    def record_call(_session, label, moment):
        if "cordon host" in label and moment == "before":
            labels.append(label)
        return "deliver"

    async with Cloud(record_call, host_count=8) as cloud:
        await cloud.apply(wave_ratios=(), finalize=True)
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")
        assert sum(label.startswith("driver uncordon") for label in labels) <= 2  # Of each wave.
        assert sum(label.startswith("driver cordon") for label in labels) == 8


@pytest.mark.parametrize("lost_label", ["MaintenanceEnded+MaintenanceStarted", "driver cordon"])
@on_virtual_loop
async def test_new_leader_removes_the_cordon_of_a_host_that_is_not_in_maintenance(lost_label):
    """The leader dies when only one of the two concurrent writes has taken effect."""
    lost_labels = []

    def lose_write(_session, label, moment):
        if lost_label in label and len(cloud.list_changed_hosts()) == 3 and not lost_labels:
            lost_labels.append(label)
            return "lose"
        return "deliver"

    async with Cloud(lose_write, host_count=8) as cloud:
        await cloud.apply(wave_ratios=(), finalize=True)
        await cloud.wait_until(lambda: lost_labels)
        await asyncio.sleep(0.05)
        cloud.leaders.kill(takeover_s=3)
        started = [item.node for item in cloud.list_records(records.MaintenanceStarted)]
        [stray_host] = list_cordoned_hosts(cloud)
        assert stray_host != started[-1]
        await cloud.wait_until(lambda: cloud.list_records(records.OperationFinished))
        cloud.assert_settled("2")
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_drain_waits_for_the_uncordon_of_its_only_destination(monkeypatch):
    """host-1 switches in place, and then receives the guests of host-0, which reboots."""
    monkeypatch.setattr(cordon_exchange, "_MAX_RELEASE_DELAY_S", 0.5)  # Like a slow commit.
    async with Cloud(host_count=2, fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")
        assert cloud.list_pause_reasons() == set()
