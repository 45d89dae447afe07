"""The policy's selection of hosts, and its stages."""

import asyncio

import pytest

from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_budgets import (
    STRATEGIES,
    change_policy,
    create_cloud,
    get_peak_count,
    list_maintenance_sets,
)
from tests.orchestrator.test_failure_budget import fail_reboots
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_remedies import get_manual


def list_active_racks(cloud):
    """Return the racks with a host in maintenance, after each change of that set."""
    hosts, result = cloud.world.ledger.hosts, []
    for nodes, _ in list_maintenance_sets(cloud):
        racks = "+".join(sorted({hosts[node].rack for node in nodes}))
        result += [racks] * (racks not in result[-1:])
    return result


@STRATEGIES
@pytest.mark.parametrize("soak_s", [0, 20])
@pytest.mark.parametrize(
    ("stages", "expected"),
    [
        (("per=rack",), ["rack-0", "rack-1", "rack-2"]),
        (("rack=rack-2", "rack=rack-0"), ["rack-2", "rack-0", "rack-1"]),
    ],
)
@on_virtual_loop
async def test_a_stage_finishes_before_the_next_begins(reboots, soak_s, stages, expected):
    async with create_cloud(reboots=reboots, rack_count=3) as cloud:
        await cloud.apply(stages=stages, soak_s=soak_s, ramp_s=0)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) > 4)
        cloud.leaders.kill()
        await cloud.wait_for_state("ready_to_finalize")
        assert list_active_racks(cloud) == expected
        assert get_peak_count(cloud, cloud.hosts) > 1
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_a_lost_host_does_not_hold_up_the_next_stage():
    async with create_cloud(reboots=True, rack_count=3) as cloud:
        lost = fail_reboots(cloud, {2})
        await cloud.apply(stages=("per=rack",), max_deferred_hosts=1)
        status = await cloud.wait_for_state("paused")
        assert (status.completed_host_count, status.deferred_hosts) == (11, (*lost,))


@STRATEGIES
@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_unselected_hosts_are_left_for_later(reboots, soak_s):
    async with create_cloud(reboots=reboots, rack_count=3) as cloud:
        await cloud.apply(hosts="rack!=rack-1", soak_s=soak_s, finalize=True)
        status = await cloud.wait_for_state("paused")
        remaining = cloud.hosts[4:8]
        assert {(w.node, w.reason) for w in status.waits} == {
            (host, "not_selected") for host in remaining
        }
        assert {
            (cloud.world.nodes[h].release, cloud.world.nodes[h].successor_release)
            for h in remaining
        } == {("1", "")}
        assert (status.completed_host_count, cloud.world.version.cap) == (8, "1")
        await change_policy(cloud, hosts="")
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")


@on_virtual_loop
async def test_a_new_label_changes_the_selection_of_a_running_upgrade():
    async with create_cloud(6, reboots=False) as cloud:
        await get_manual(cloud).label_nodes(cloud.hosts[:2], {"night": "1"}, actor=ACTOR)
        await cloud.apply(hosts="night=1")
        await cloud.wait_for_state("paused")
        assert cloud.list_changed_hosts() == cloud.hosts[:2]
        await get_manual(cloud).label_nodes(cloud.hosts[2:], {"night": "1"}, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_no_host_starts_while_a_restored_journal_lacks_a_label_of_the_selector():
    async with create_cloud(6, reboots=False) as cloud:
        await get_manual(cloud).label_nodes(cloud.hosts[:2], {"zone": "a"}, actor=ACTOR)
        await cloud.apply(hosts="zone!=a")
        await cloud.wait_for_state("paused")
        await restore_journal(cloud, 0)
        await cloud.wait_for_state("paused")
        await cloud.resume()
        await asyncio.sleep(60)
        assert "no node has the label zone" in cloud.get_status().blockers[0].detail
        await get_manual(cloud).label_nodes(cloud.hosts[:1], {"zone": "a"}, actor=ACTOR)
        await asyncio.sleep(60)
        assert cloud.list_changed_hosts("1") == cloud.hosts[:1]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"hosts": "rack!=rack-7"}, "no host has rack=rack-7"),
        ({"hosts": "rack=rack-0,rack=rack-1"}, "matches no host"),
        ({"hosts": "per=rack"}, "is for stages and budgets"),
        ({"hosts": "rack=rack-1", "canary_hosts": ("host-0",)}, "the canary host-0 does not match"),
        ({"stages": ("pol=general",)}, "no host has the label 'pol'"),
        ({"stages": ("role=control",)}, "no host has role=control"),
    ],
)
@on_virtual_loop
async def test_a_misspelled_selector_is_refused(fields, message):
    async with create_cloud(reboots=False, rack_count=3) as cloud:
        with pytest.raises(RefusedError, match=message):
            await cloud.apply(**fields)
        assert cloud.list_records(records.OperationStarted) == []
