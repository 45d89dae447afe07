"""An event costs work only for the nodes that it concerns."""

import asyncio
import collections

import pytest

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.node_api import SimulatedNodeApi
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_remedies import get_manual, revert_node


@pytest.fixture
def request_counts(monkeypatch):
    """By node: the requests for its status or its readiness."""
    counts, get_status = collections.Counter(), SimulatedNodeApi.get_status

    async def count_request(api, node):
        counts[node] += 1
        return await get_status(api, node)

    monkeypatch.setattr(SimulatedNodeApi, "get_status", count_request)
    return counts


def create_draining_cloud(host_count, limit):
    return Cloud(
        host_count=host_count,
        fleet={"reboot_required_ranges": [[0, host_count - 1]]},
        upgrade={"max_hosts_in_maintenance": limit},
    )


def list_migrations(cloud):
    return [
        (type(entry.record), entry.record.move.guest_id, entry.time)
        for entry in cloud.world.journal
        if isinstance(entry.record, records.MigrationStarted | records.MigrationFinished)
    ]


def list_maintained_hosts(cloud):
    return {start.node for start in cloud.list_records(records.MaintenanceStarted)}


def test_deferring_twenty_of_400_hosts_delays_no_other_migration(request_counts):
    async def drain_fleet(deferred_hosts):
        async with create_draining_cloud(400, limit=12) as cloud:
            await cloud.apply()
            migrations = cloud.orchestrator.state.migrations
            await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) > 12, interval_s=1)
            await cloud.wait_until(lambda: len(migrations) >= 6)
            started_at, earlier_hosts = cloud.get_status().time, list_maintained_hosts(cloud)
            request_counts.clear()
            await asyncio.gather(
                *(
                    get_manual(cloud).defer_host(h, deferred=True, actor=ACTOR)
                    for h in deferred_hosts
                )
            )
            await asyncio.sleep(started_at + 60 - cloud.get_status().time)
            assert cloud.list_records(records.Paused) == []
            assert set(request_counts) <= list_maintained_hosts(cloud)
            used_hosts = list_maintained_hosts(cloud) | {
                item.move.destination for item in cloud.list_records(records.MigrationStarted)
            }
            assert len(list_maintained_hosts(cloud) - earlier_hosts) >= 12
            events = [(*key, time - started_at) for *key, time in list_migrations(cloud)]
            return [item for item in events if item[2] > 0], set(cloud.hosts) - used_hosts

    expected, idle_hosts = run_virtual(drain_fleet([]))
    events, _ = run_virtual(drain_fleet(sorted(idle_hosts)[-20:]))
    assert len(events) == len(expected) > 60
    times = zip(sorted(e[2] for e in events), sorted(e[2] for e in expected), strict=True)
    assert max(time - expected_time for time, expected_time in times) < 0.05


@on_virtual_loop
async def test_deferring_a_draining_host_ends_only_its_own_drain():
    async with create_draining_cloud(24, limit=4) as cloud:
        await cloud.apply()
        state = cloud.orchestrator.state
        await cloud.wait_until(lambda: len({m.move.source for m in state.migrations.values()}) > 1)
        host = next(iter(state.migrations.values())).move.source
        await get_manual(cloud).defer_host(host, deferred=True, actor=ACTOR)
        await cloud.wait_for_state("paused")
        results = {(r.node == host, r.result) for r in cloud.list_records(records.MaintenanceEnded)}
        assert results == {(True, "abandoned"), (False, "completed")}
        finishes = cloud.list_records(records.MigrationFinished)
        assert {item.move.source for item in finishes if item.state == "aborted"} <= {host}
        assert cloud.list_changed_hosts("1") == [host]
        assert cloud.world.ledger.hosts[host].cordons == ()


@pytest.mark.parametrize("cause", ["operator", "fault"])
@on_virtual_loop
async def test_resume_asks_only_the_nodes_of_its_pause(request_counts, cause):
    async with create_draining_cloud(40, limit=2) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3, interval_s=1)
        host = sorted(set(cloud.hosts) - list_maintained_hosts(cloud))[-1]
        if cause == "operator":
            await cloud.orchestrator.pause(actor=ACTOR)
        else:
            cloud.stop_component(host, "hypervisor")
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        request_counts.clear()
        cloud.continue_components(host)
        if cause == "operator":
            await cloud.resume()
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) >= 8, interval_s=1)
        assert set(request_counts) <= {host, *list_maintained_hosts(cloud)}


@on_virtual_loop
async def test_reverted_node_is_found_and_repaired_without_a_survey(request_counts):
    async with Cloud(host_count=40) as cloud:
        await cloud.apply(soak_s=300)
        await cloud.wait_for_soak("wave:1")
        await asyncio.sleep(100)
        request_counts.clear()
        revert_node(cloud, "control-1")
        await cloud.wait_until(lambda: cloud.world.nodes["control-1"].release == "2", 40)
        assert cloud.list_records(records.Paused) == []
        assert len(request_counts.keys() & cloud.hosts) <= 16  # Those that the soak samples.


@on_virtual_loop
async def test_refused_undo_leaves_the_host_deferred():
    async with Cloud() as cloud:
        cloud.stop_component("host-5", "node_agent")
        await get_manual(cloud).defer_host("host-5", deferred=True, actor=ACTOR)
        await cloud.apply()
        status = await cloud.wait_for_state("paused")
        with pytest.raises(BlockedError):
            await get_manual(cloud).defer_host("host-5", deferred=False, actor=ACTOR)
        assert cloud.get_status().sequence == status.sequence
        assert cloud.get_status().deferred_hosts == ("host-5",)


@on_virtual_loop
async def test_step_that_needs_a_deferred_host_pauses_with_its_name(monkeypatch):
    """Only a failure that predates the deferral is repeated without a pause."""
    blocker = Blocker("member_unreachable", "host-5/hypervisor", "does not acknowledge")

    async def refuse_step(driver, bundle, step):
        await asyncio.sleep(1)
        raise BlockedError(blocker)

    monkeypatch.setattr(SimulatedDriver, "advance_schema_step", refuse_step)
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: len(cloud.list_records(records.StepStarted)) == 3)
        await asyncio.sleep(0.5)
        await get_manual(cloud).defer_host("host-5", deferred=True, actor=ACTOR)
        await asyncio.sleep(1)
        assert cloud.list_records(records.Paused) == []
        await asyncio.sleep(1)
        assert cloud.list_records(records.Paused)[0].blockers == (blocker,)
