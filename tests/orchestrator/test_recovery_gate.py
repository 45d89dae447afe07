"""Nothing changes a node until the journal, the cloud's version and the headers agree."""

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.runtime.recovery.guards import GuardedNodes
from hitless.protocol.node_api import NodeApi
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_recovery import restore_journal
from tests.support.known_issues import expect_known_issue, mark_known_issue

HOLD_VERSION = CloudVersion("2", "2", "1")


async def reach_hold(cloud):
    """Return the number of the journal's entries."""
    await cloud.apply()
    await cloud.wait_for_state("ready_to_finalize")
    return len(cloud.world.journal)


async def end_upgrade(cloud, result):
    await (cloud.finalize() if result == "finalized" else cloud.roll_back())
    await cloud.wait_for_state(result)


def restore_cloud(cloud, version):
    cloud.world.version = version
    cloud.world.order_checker.allow_repetition()


def list_releases(cloud):
    return {node.release for node in cloud.world.nodes.values()}


@pytest.mark.parametrize("delay_s", [5, 60])
@on_virtual_loop
async def test_slow_recovery_is_never_reported_as_idle(monkeypatch, delay_s):
    async def load_header(node):
        await asyncio.sleep(delay_s)
        return node.header

    async with Cloud() as cloud:
        await reach_hold(cloud)
        monkeypatch.setattr(SimulatedNode, "load_header", load_header)
        await restore_journal(cloud, 1)
        status = cloud.get_status()
        assert (status.state, status.blockers[0].reason) == ("paused", "journal_restored")
        assert status.can_roll_back == (delay_s == 5)
        if not status.can_roll_back:
            with pytest.raises(RefusedError, match="is being compared"):
                await cloud.roll_back()
            command = asyncio.create_task(cloud.apply())
            await asyncio.sleep(1)
            with pytest.raises(RefusedError, match="cannot pause"):
                async with asyncio.timeout(1):
                    await cloud.orchestrator.pause(actor=ACTOR)
            await asyncio.gather(command, return_exceptions=True)


@on_virtual_loop
async def test_blocked_recovery_runs_no_job():
    async with Cloud() as cloud:
        entry_count = await reach_hold(cloud)
        await end_upgrade(cloud, "rolled_back")
        for host in cloud.hosts[:5]:
            cloud.stop_component(host, "node_agent")
        restore_cloud(cloud, HOLD_VERSION)
        await restore_journal(cloud, entry_count)
        await asyncio.sleep(120)
        with pytest.raises(BlockedError, match="until the recovery ends"):
            await cloud.orchestrator.executor.jobs.run_request("update", "host-7", actor=ACTOR)
        assert (cloud.get_status().state, list_releases(cloud)) == ("paused", {"1"})
        for host in cloud.hosts[:5]:
            cloud.continue_components(host)
        await cloud.wait_for_state("rolled_back", 120)
        cloud.assert_settled("1")


@pytest.mark.parametrize("journal_state", ["intact", "recovered", "restored"])
@pytest.mark.parametrize("result", ["rolled_back", "finalized"])
@on_virtual_loop
async def test_operation_whose_end_the_cloud_has_lost_ends_again(result, journal_state):
    async with Cloud() as cloud:
        entry_count = await reach_hold(cloud)
        await end_upgrade(cloud, result)
        version = cloud.world.version
        if journal_state == "recovered":  # No header has the operation afterwards.
            await restore_journal(cloud, len(cloud.world.journal))
            await asyncio.sleep(10)
        restore_cloud(cloud, HOLD_VERSION)
        if journal_state == "restored":
            await restore_journal(cloud, entry_count)
        else:
            assert cloud.orchestrator.get_status(HOLD_VERSION).state == "paused"
        await asyncio.sleep(120)
        assert not cloud.list_records(records.JobStarted)
        if result == "finalized":
            status = cloud.get_status()
            assert (status.state, status.can_roll_back) == ("ready_to_finalize", False)
            await cloud.finalize()
        await cloud.wait_for_state(result, 120)
        assert (cloud.world.version, list_releases(cloud)) == (version, {version.cap})


@on_virtual_loop
async def test_activation_that_the_cloud_has_lost_is_repeated():
    async with Cloud() as cloud:
        await reach_hold(cloud)
        restore_cloud(cloud, CloudVersion("1", "1", "1"))
        await cloud.wait_for_state("paused", 60)
        await cloud.resume(finalize=True)
        await cloud.wait_for_state("finalized", 600)


@on_virtual_loop
async def test_cloud_that_is_two_releases_behind_stays_paused_in_one_term():
    async with Cloud(upgrade={"releases": [1, 2, 3]}) as cloud:
        for release in "23":
            await cloud.apply(release, finalize=True)
            await cloud.wait_for_state("finalized")
        version, cloud.world.version = cloud.world.version, CloudVersion("1", "1", "1")
        await asyncio.sleep(120)
        assert (cloud.get_status().state, cloud.get_status().epoch) == ("paused", 2)
        cloud.world.version = version
        await asyncio.sleep(10)
        assert (cloud.get_status().state, list_releases(cloud)) == ("idle", {"3"})


def test_each_node_method_is_guarded_or_changes_no_service():
    reads = {"get_status", "check_readiness", "query", "observe", "load_header"}
    preparations = {"stage", "prepare", "discard_successors", "cancel", "save_header"}
    guarded = GuardedNodes(NodeApi, None)
    names = {name for name in vars(NodeApi) if not name.startswith("_")}
    assert {n for n in names if getattr(guarded, n) is getattr(NodeApi, n)} == reads | preparations


@on_virtual_loop
async def test_cordon_of_an_outdated_journal_starts_no_reboot_after_the_contract():
    async with Cloud(fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        entry_count = await reach_hold(cloud)
        await end_upgrade(cloud, "finalized")
        await cloud.orchestrator.environment.driver.cordon("host-0", "upgrade")
        await restore_journal(cloud, entry_count)
        await cloud.wait_for_state("finalized", 120)
        cloud.assert_settled("2")


@mark_known_issue("restores-that-nothing-shows")
@on_virtual_loop
async def test_expansion_that_the_cloud_alone_has_lost_is_repeated():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(cloud.list_changed_hosts)
        cloud.world.order_checker.add_schema_step("2", "expand", "expand_servers")
        await asyncio.sleep(120)
        violations = list(cloud.world.findings.violations)
        cloud.world.findings.violations.clear()
        with expect_known_issue():
            assert violations == []


@mark_known_issue("restores-that-nothing-shows")
@on_virtual_loop
async def test_empty_journal_is_not_idle_while_every_node_is_silent():
    async with Cloud() as cloud:
        await reach_hold(cloud)
        cloud.leaders.kill()
        for node in cloud.world.nodes:
            cloud.stop_component(node, "node_agent")
        await asyncio.sleep(1)
        cloud.world.journal.clear()
        await asyncio.sleep(120)
        with expect_known_issue():
            assert cloud.get_status().state == "paused"
