import asyncio

import msgspec
import pytest

from hitless.cli.durations import Window
from hitless.cli.policy_options import build_policy
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator.node_api import SimulatedNodeApi
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop


def list_blocked_nodes(status):
    return sorted({(item.reason, item.subject.partition("/")[0]) for item in status.blockers})


@pytest.mark.parametrize("fails_before_apply", [False, True])
@on_virtual_loop
async def test_unreachable_hosts_are_deferred_and_block_activation(fails_before_apply):
    async with Cloud() as cloud:
        stragglers = cloud.hosts[4:6]
        if not fails_before_apply:
            await cloud.apply(finalize=True, max_deferred_hosts=2)
        for host, component in zip(stragglers, ("hypervisor", "node_agent"), strict=True):
            cloud.stop_component(host, component)
        if fails_before_apply:
            await asyncio.sleep(10)
            with pytest.raises(BlockedError):
                await cloud.apply(finalize=True, max_deferred_hosts=1)
            await cloud.apply(finalize=True, max_deferred_hosts=2)
        status = await cloud.wait_for_state("paused")
        assert list_blocked_nodes(status) == [("member_version_mismatch", h) for h in stragglers]
        assert (cloud.list_changed_hosts("1"), cloud.world.version.cap) == (stragglers, "1")
        for host in stragglers:
            cloud.continue_components(host)
            await ManualOperations(cloud.orchestrator).defer_host(host, deferred=False, actor=ACTOR)
        await cloud.wait_for_state("finalized", timeout_s=60)
        cloud.assert_settled("2")


@on_virtual_loop
async def test_host_beyond_the_limit_pauses():
    async with Cloud() as cloud:
        await cloud.apply(max_deferred_hosts=1)
        for host in cloud.hosts[4:6]:
            cloud.stop_component(host, "node_agent")
        status = await cloud.wait_for_state("paused")
        assert {reason for reason, _ in list_blocked_nodes(status)} == {"member_unreachable"}
        assert len(status.deferred_hosts) <= 1


@pytest.mark.parametrize("role", ["host", "network"])
@on_virtual_loop
async def test_upgraded_host_or_other_role_pauses(role):
    async with Cloud() as cloud:
        await cloud.apply(max_deferred_hosts=5, soak_s=60)
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count, timeout_s=900)
        node = cloud.list_changed_hosts()[0] if role == "host" else "network-0"
        cloud.stop_component(node, "network_agent")
        status = await cloud.wait_for_state("paused")
        assert node in dict(map(reversed, list_blocked_nodes(status)))
        assert status.deferred_hosts == ()


def test_only_a_policy_with_the_option_needs_journal_format_2():
    assert b"max_deferred_hosts" not in msgspec.json.encode(Policy())
    changes = [records.PolicyChanged(item, 0) for item in (Policy(), Policy(max_deferred_hosts=1))]
    assert list(map(get_format_version, changes)) == [1, 2]


@pytest.mark.parametrize("options", [{}, {"max_deferred_hosts": 3}])
@on_virtual_loop
async def test_option_survives_the_command_line_and_a_policy_change(options):
    assert await build_policy(None, options, "upgrade") == Policy(**options)
    async with Cloud() as cloud:
        await cloud.apply(**options)
        await cloud.orchestrator.change_policy({"max_hosts_in_maintenance": 2}, actor=ACTOR)
        assert cloud.get_status().policy.max_deferred_hosts == Policy(**options).max_deferred_hosts


@on_virtual_loop
async def test_resume_keeps_a_chosen_window_of_the_default_length():
    policy = await build_policy(None, {"window": Window(8 * 3600)}, "upgrade")
    async with Cloud() as cloud:
        await cloud.apply(**msgspec.structs.asdict(policy))
        await cloud.orchestrator.pause(actor=ACTOR)
        window_end = cloud.get_status().window_end
        await asyncio.sleep(3600)
        await cloud.resume()
        assert cloud.get_status().window_end == window_end


@on_virtual_loop
async def test_readmitted_host_that_is_slow_to_answer_does_not_hold_a_soak(monkeypatch):
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        [canary], slow_host = cloud.list_changed_hosts(), cloud.hosts[-1]
        assert canary != slow_host
        get_status, may_answer = SimulatedNodeApi.get_status, asyncio.Event()

        async def get_late_status(self, node):
            if node == slow_host:
                await may_answer.wait()
            return await get_status(self, node)

        monkeypatch.setattr(SimulatedNodeApi, "get_status", get_late_status)
        for is_deferred in (True, False):
            await ManualOperations(cloud.orchestrator)._set_deferred(slow_host, is_deferred, ACTOR)
        await cloud.wait_until(lambda: cloud.list_records(records.SoakFinished), 200, 1)
        may_answer.set()
        await cloud.wait_for_state("ready_to_finalize")
