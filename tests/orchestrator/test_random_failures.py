"""Failed checks, harm, commands and takeovers in any order leave no host unchecked or withdrawn."""

import asyncio
import functools
import random

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless_lab.simulator import leaders
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import set_loss


class BalancerHooks:
    """`before_host` withdraws a host, and `after_host` returns it."""

    def __init__(self):
        self.world = None
        self.withdrawn_hosts = set()
        self.failing_hosts = set()  # On release 2.
        self.checked_starts = {}  # By host: the start of its services that passed `check_host`.

    async def run(self, kind, host, release):
        await asyncio.sleep(0.5)
        node = self.world.nodes[host]
        if kind == "before_host":
            self.withdrawn_hosts.add(host)
            self.world.order_checker.allow_repetition(host)  # Each maintenance has its own effects.
        elif kind == "after_host":
            self.withdrawn_hosts.discard(host)
        elif host in self.failing_hosts and node.release == "2":
            return [Blocker("step_failed", f"{host}/hook", "fails")]
        else:
            self.checked_starts[host] = node.start_count
        return []


async def defer_host(cloud, host, *, deferred):
    await cloud.leaders.call(
        lambda leader: ManualOperations(leader).defer_host(host, deferred=deferred, actor=ACTOR)
    )


async def resume_operation(cloud):
    for name in cloud.world.nodes.keys() - cloud.hosts:  # A restored node changes again.
        cloud.world.order_checker.allow_repetition(name)
    await cloud.resume()


async def run_random_event(cloud, hooks, generator):
    host = generator.choice(cloud.hosts)
    match generator.choice(("fail", "harm", "repair", "resume", "resume", "kill", "defer")):
        case "fail":
            hooks.failing_hosts.add(host)
        case "harm":
            set_loss(cloud, 0.02, generator.choice(("host", "network")))
        case "repair":
            hooks.failing_hosts.clear()
            set_loss(cloud, 0)
        case "resume":
            await resume_operation(cloud)
        case "kill":
            cloud.leaders.kill()
        case "defer":
            await defer_host(cloud, host, deferred=True)


@pytest.mark.parametrize("seed", [*range(20), 1121])
@on_virtual_loop
async def test_host_is_uncordoned_only_after_its_check_and_hooks(monkeypatch, seed):
    generator, hooks, uncordon = random.Random(seed), BalancerHooks(), SimulatedDriver.uncordon

    async def verify_uncordon(driver, name, owner, **keywords):
        node = hooks.world.nodes[name]
        if node.role == "host" and owner in driver._ledger.hosts[name].cordons:
            is_checked = hooks.checked_starts.get(name, 0) == node.start_count
            is_ready = is_checked and name not in hooks.withdrawn_hosts
            hooks.world.findings.require(is_ready, "OR3", f"{name} is uncordoned too early")
        await uncordon(driver, name, owner, **keywords)

    monkeypatch.setattr(leaders, "Orchestrator", functools.partial(Orchestrator, hooks=hooks))
    monkeypatch.setattr(SimulatedDriver, "uncordon", verify_uncordon)
    fleet = {"reboot_required_ranges": generator.choice(([], [[0, 5]], [[3, 5]]))}
    upgrade = {"max_hosts_in_maintenance": generator.choice((1, 3))}
    async with Cloud(host_count=6, fleet=fleet, upgrade=upgrade) as cloud:
        hooks.world = cloud.world
        cloud.world.nodes["host-5"].hardware_class = "other"
        await cloud.apply(soak_s=generator.choice((0, 15)))
        await cloud.wait_until(lambda: cloud.list_changed_hosts(), interval_s=0.25)
        for _ in range(10):
            await asyncio.sleep(generator.choice((0.3, 3, 20)))
            await run_random_event(cloud, hooks, generator)
        is_rollback = generator.random() < 0.5
        if is_rollback:
            await cloud.roll_back()
        hooks.failing_hosts.clear()
        set_loss(cloud, 0)
        deferred_hosts = {item.node for item in cloud.list_records(records.HostDeferred)}
        for _ in range(40):
            for host in sorted(deferred_hosts):
                if cloud.world.nodes[host].is_reachable:  # Otherwise it reboots. One undo suffices.
                    await defer_host(cloud, host, deferred=False)
                    deferred_hosts.remove(host)
            await asyncio.sleep(30)
            if cloud.get_status().state in ("rolled_back", "ready_to_finalize"):
                break
            await resume_operation(cloud)
        assert cloud.get_status().state == ("rolled_back" if is_rollback else "ready_to_finalize")
        cloud.assert_settled("1" if is_rollback else "2")
        assert hooks.withdrawn_hosts == set()
