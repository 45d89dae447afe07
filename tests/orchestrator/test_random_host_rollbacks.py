"""Rollbacks of single hosts at any record of an upgrade, beside other commands and faults."""

import asyncio
import contextlib
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Budget
from hitless_lab.simulator.loop import run_virtual
from tests.orchestrator.harness import ACTOR, Cloud
from tests.orchestrator.test_host_rollback import request_rollback
from tests.orchestrator.test_replacement import FIX, create_cloud
from tests.orchestrator.test_returns_under_constraints import cut_off_host
from tests.support.known_issues import expect_known_issue, mark_known_issue

EVENTS = ("rollback", "rollback", "rollback", "undo", "pause", "resume", "kill", "outage")


class Operator:
    def __init__(self, cloud, generator):
        self.cloud, self.generator = cloud, generator
        self.rolled_back_hosts = set()
        self.has_entry = asyncio.Event()
        cloud.world.event_listeners.append(self._follow_entry)

    def _follow_entry(self, entry):
        self.has_entry.set()
        match getattr(entry, "record", None):
            case records.MaintenanceStarted(node):
                self.cloud.world.order_checker.allow_repetition(node)
            case records.HostsRolledBack(nodes, False):
                self.rolled_back_hosts.update(nodes)
            case records.HostsRolledBack(nodes, True):
                self.rolled_back_hosts.difference_update(nodes)

    async def wait_for_entries(self, count):
        for _ in range(count):
            self.has_entry.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(3):
                    await self.has_entry.wait()

    async def run_event(self):
        cloud, generator = self.cloud, self.generator
        match generator.choice(EVENTS):
            case "rollback":
                await request_rollback(cloud, generator.sample(cloud.hosts, 2))
            case "undo":
                await request_rollback(cloud, sorted(self.rolled_back_hosts), is_undo=True)
            case "pause":
                await cloud.leaders.call(lambda leader: leader.pause(actor=ACTOR))
            case "resume":
                await cloud.resume()
            case "kill":
                cloud.leaders.kill(takeover_s=generator.choice((0.01, 3)))
            case "outage":
                cut_off_host(cloud, host := generator.choice(cloud.hosts))
                duration_s = generator.choice((4, 20, 60))
                asyncio.get_running_loop().call_later(duration_s, cloud.continue_components, host)

    async def resume_until(self, condition):
        for _ in range(60):
            await asyncio.sleep(20)
            if condition():
                return
            if self.cloud.get_status().needs_resume:
                await self.cloud.resume()
        raise AssertionError(self.cloud.get_status())


async def run_campaign(seed):
    generator = random.Random(seed)
    reboot_ranges = generator.choice(([], [[0, 5]], [[2, 4]]))
    fleet = {"reboot_required_ranges": reboot_ranges, "reboot_duration_s": 5}
    fleet["host_classes"] = [{"count": 6, "memory_mib": generator.choice((128, 256))}]
    upgrade = {"max_hosts_in_maintenance": generator.choice((1, 3))}
    async with Cloud(host_count=6, fleet=fleet, upgrade=upgrade) as cloud:
        operator, nodes = Operator(cloud, generator), cloud.world.nodes
        await cloud.apply(
            soak_s=generator.choice((0, 10)),
            max_deferred_hosts=2,
            copy_ahead_hosts=generator.choice((0, 2)),
            budgets=(Budget("role=host", max_unavailable=generator.choice((1, 6))),),
            finalize=(finalizes := generator.random() < 0.5),
        )
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) >= seed % 7)
        for _ in range(generator.choice((1, 3, 10))):
            await operator.wait_for_entries(generator.randrange(1, 25))
            with contextlib.suppress(BlockedError, RefusedError):
                await operator.run_event()

        def are_hosts_as_requested():
            """Also of the others, so that no upgrade stops short of them."""
            return not cloud.orchestrator.state.maintenances and all(
                nodes[name].release == ("1" if name in operator.rolled_back_hosts else "2")
                and (
                    name not in cloud.world.reboot_nodes
                    or nodes[name].booted_release == nodes[name].release
                )
                for name in cloud.hosts
            )

        await operator.resume_until(are_hosts_as_requested)
        is_rollback = bool(operator.rolled_back_hosts) and generator.random() < 0.5
        if operator.rolled_back_hosts:
            assert cloud.world.version.cap == "1"
            if is_rollback:
                await cloud.roll_back()
            else:
                await request_rollback(cloud, sorted(operator.rolled_back_hosts), is_undo=True)
        state = "rolled_back" if is_rollback else "finalized" if finalizes else "ready_to_finalize"
        await operator.resume_until(lambda: cloud.get_status().state == state)
        cloud.assert_settled("1" if is_rollback else "2")


@pytest.mark.parametrize("seed", range(14))
def test_each_host_ends_on_the_requested_release_and_kernel(seed):
    run_virtual(run_campaign(seed))


@mark_known_issue("host-rollback-in-a-pause")
def test_two_restores_in_a_full_fleet_complete_after_an_outage():
    with expect_known_issue():
        run_virtual(run_campaign(115))


async def run_patch_campaign(seed):
    generator = random.Random(seed)
    async with create_cloud([2], max_hosts_in_maintenance=generator.choice((1, 3))) as cloud:
        operator = Operator(cloud, generator)

        async def run_events():
            for _ in range(generator.choice((0, 1, 4))):
                await operator.wait_for_entries(generator.randrange(1, 25))
                with contextlib.suppress(BlockedError, RefusedError):
                    await operator.run_event()

        await cloud.apply(max_deferred_hosts=2)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) > seed % 6)
        await run_events()
        for _ in range(20):
            await cloud.leaders.call(lambda leader: leader.pause(actor=ACTOR))
            with contextlib.suppress(BlockedError):  # A host is unreachable.
                await cloud.apply(FIX, postpone_reboots=True, max_deferred_hosts=2)
                break
            await asyncio.sleep(10)
        await run_events()
        await request_rollback(cloud, cloud.hosts, is_undo=True)
        await operator.resume_until(lambda: cloud.list_changed_hosts(FIX) == cloud.hosts)
        await cloud.resume(postpone_reboots=False)
        await run_events()
        await request_rollback(cloud, cloud.hosts, is_undo=True)
        await operator.resume_until(lambda: cloud.get_status().state == "ready_to_finalize")
        nodes = [cloud.world.nodes[name] for name in cloud.hosts]
        assert {(node.release, node.booted_release) for node in nodes} == {(FIX, "2")}
        if not cloud.list_records(records.HostsRolledBack):
            assert {node.boot_count for node in nodes} == {1}


@pytest.mark.parametrize("seed", range(12))
def test_emergency_patch_reaches_each_host_with_its_kernel(seed):
    run_virtual(run_patch_campaign(seed))
