"""A changed node returns to service only after its gate and its `after_host` hooks."""

import asyncio

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.protocol.node_api import ProcessStatus
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.node import SimulatedNode
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks, script_node_checks
from tests.orchestrator.test_canaries import set_loss
from tests.orchestrator.test_remedies import change_guests, get_manual, revert_node
from tests.orchestrator.test_replacement import change_bundle

REBOOTING_FLEET = {"reboot_required_ranges": [[0, 7]]}


def get_cordons(cloud, host):
    return cloud.world.ledger.hosts[host].cordons


def list_actions(cloud, node):
    return [r.action for r in cloud.list_records(records.ActionStarted) if r.node == node]


async def fail_host_after_activation(cloud, failures):
    await cloud.apply()
    await cloud.wait_for_state("ready_to_finalize")
    failures.add(("host-3", "2"))
    revert_node(cloud, "host-3")
    await cloud.finalize()
    await cloud.wait_for_state("paused")
    await asyncio.sleep(60)


@on_virtual_loop
async def test_host_that_fails_after_activation_stays_cordoned_until_its_gate(monkeypatch):
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        await fail_host_after_activation(cloud, failures)
        await cloud.resume()
        await asyncio.sleep(60)
        assert (get_cordons(cloud, "host-3"), cloud.get_status().state) == (("upgrade",), "paused")
        failures.clear()
        await cloud.resume()
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")


@on_virtual_loop
async def test_rollback_keeps_that_host_cordoned_until_it_is_restored(monkeypatch):
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        await fail_host_after_activation(cloud, failures)
        await cloud.roll_back()
        await cloud.wait_until(lambda: not get_cordons(cloud, "host-3"), interval_s=0.001)
        assert cloud.world.nodes["host-3"].release == "1"
        await cloud.wait_for_state("rolled_back")


@on_virtual_loop
async def test_no_node_is_restored_once_rollback_has_ended(monkeypatch):
    script_node_checks(monkeypatch).add(("host-0", "2"))
    async with Cloud() as cloud:
        bundles = cloud.world.bundles
        bundles["2"] = change_bundle(bundles["2"], rollback_ends_at="role:control")
        await cloud.apply(finalize=True)
        assert not (await cloud.wait_for_state("paused")).can_roll_back
        await asyncio.sleep(60)
        assert (list_actions(cloud, "host-0"), get_cordons(cloud, "host-0")) == (
            ["switch"],
            ("upgrade",),
        )


@pytest.mark.parametrize("had_failed", [False, True])
@on_virtual_loop
async def test_rollback_checks_the_host_that_was_in_maintenance(monkeypatch, had_failed):
    """As for any other host, a resume accepts only a check that had failed before."""
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        (hooks := ScriptedHooks(cloud)).failing_calls.add(("after_host", "host-0", "2"))
        await cloud.apply()
        await cloud.wait_for_state("paused")
        failures.update([("host-0", "1"), *[("host-0", "2")] * had_failed])
        await cloud.roll_back()
        await asyncio.sleep(60)
        assert (get_cordons(cloud, "host-0"), cloud.get_status().state) == (("upgrade",), "paused")
        await cloud.resume()
        await asyncio.sleep(60)
        assert cloud.get_status().state == ("rolled_back" if had_failed else "paused")
        assert (("after_host", "host-0", "1") in hooks.calls) == had_failed


@pytest.mark.parametrize(
    ("failing_call", "expected_changes"),
    [
        ("check_host", [("before_host", "2"), ("after_host", "1")]),
        ("before_host", [("before_host", "2"), ("after_host", "2")]),
    ],
)
@on_virtual_loop
async def test_after_host_follows_a_restore_and_an_abandonment(failing_call, expected_changes):
    async with Cloud() as cloud:
        (hooks := ScriptedHooks(cloud)).failing_calls.add((failing_call, "host-0", "2"))
        await cloud.apply()
        await asyncio.sleep(120)
        assert (hooks.list_changes("host-0"), get_cordons(cloud, "host-0")) == (
            expected_changes,
            (),
        )


@on_virtual_loop
async def test_hooks_surround_the_restore_of_a_harmed_canary():
    async with Cloud() as cloud:
        hooks = ScriptedHooks(cloud)
        set_loss(cloud, 0.02, "host")
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        assert hooks.list_changes("host-0")[2:] == [("before_host", "1"), ("after_host", "1")]


@pytest.mark.parametrize("needs_reboot", [False, True])
@on_virtual_loop
async def test_failed_hook_delays_only_a_restore_that_reboots(needs_reboot):
    async with Cloud(fleet=REBOOTING_FLEET if needs_reboot else None) as cloud:
        ScriptedHooks(cloud).failing_calls.update(("before_host", h, "1") for h in cloud.hosts)
        set_loss(cloud, 0.02, "host")
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        status = cloud.get_status()
        assert any("before_host" in item.detail for item in status.blockers)
        assert (len(cloud.list_changed_hosts()), len(status.in_maintenance)) == (needs_reboot,) * 2


@on_virtual_loop
async def test_after_host_follows_a_job_that_cannot_drain():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        change_guests(cloud, "host-1", migratable=False)
        await cloud.apply()
        await get_manual(cloud).postpone_reboot("host-1", actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
        hooks = ScriptedHooks(cloud)
        with pytest.raises(BlockedError):
            await get_manual(cloud).reboot_host("host-1", actor=ACTOR)
        assert hooks.list_changes("host-1") == [("before_host", "2"), ("after_host", "2")]


@on_virtual_loop
async def test_host_that_fails_after_its_wave_is_restored_without_soaks(monkeypatch):
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.get_status().completed_host_count, interval_s=0.001)
        failures.add(("host-0", "2"))
        await cloud.wait_for_state("paused")
        await asyncio.sleep(60)
        assert (cloud.list_changed_hosts(), cloud.get_status().in_maintenance) == ([], ())
        assert cloud.world.nodes["network-0"].release == "2"


@on_virtual_loop
async def test_new_leader_does_not_switch_a_host_whose_hook_has_failed():
    async with Cloud() as cloud:
        ScriptedHooks(cloud).failing_calls.add(("before_host", "host-0", "2"))
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.list_records(records.Paused), interval_s=0.001)
        cloud.leaders.kill()  # Its successor has no hooks.
        await asyncio.sleep(60)
        assert cloud.list_changed_hosts() == []
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize")


@pytest.mark.parametrize("host_limit", [1, 2])
@on_virtual_loop
async def test_harm_ends_the_drain_of_the_next_canary(host_limit):
    upgrade = {"max_hosts_in_maintenance": host_limit}
    async with Cloud(fleet=REBOOTING_FLEET, upgrade=upgrade) as cloud:
        for name in cloud.hosts[5:]:
            cloud.world.nodes[name].hardware_class = "other"
        set_loss(cloud, 0.02, "host")
        hooks = ScriptedHooks(cloud)

        async def run_slow_hook(kind, host, release):  # As long as a large host's drain.
            if (kind, release) == ("before_host", "2") and host in cloud.hosts[5:]:
                await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=1)
            return []

        hooks.run = run_slow_hook
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(300)
        assert (cloud.list_changed_hosts(), cloud.get_status().in_maintenance) == ([], ())
        assert [cloud.world.nodes[name].boot_count for name in cloud.hosts[5:]] == [0, 0, 0]


@on_virtual_loop
async def test_rollback_postpones_the_reboot_of_a_harmed_canary():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        [canary] = cloud.list_changed_hosts()
        plan = replace(cloud.world.layout.guests[0], name="pinned", host=canary, migratable=False)
        cloud.world.ledger.add_guest(plan, running=True)
        set_loss(cloud, 0.02, "host")
        await cloud.wait_for_state("paused")
        await cloud.roll_back()
        status = await cloud.wait_for_state("paused")
        assert [item.reason for item in status.blockers] == ["guest_not_migratable"]
        await get_manual(cloud).postpone_reboot(canary, actor=ACTOR)
        assert (await cloud.wait_for_state("rolled_back", 600)).pending_reboots == (canary,)
        assert cloud.list_changed_hosts() == []


@on_virtual_loop
async def test_guest_that_exits_in_the_drain_does_not_fail_the_reboot(monkeypatch):
    """Like the built-in driver, this one misses a guest of the baseline after a reboot."""

    async def record_baseline(driver, node):
        host = driver._ledger.hosts.get(node)
        return b"running" if host and host.guests else b"stopped"

    async def check_node(driver, node, baseline):
        is_absent = baseline == b"running" and driver._world.nodes[node].boot_count
        is_in_gate = "upgrade" in getattr(driver._ledger.hosts.get(node), "cordons", ())
        return [Blocker("step_failed", node, "a guest is absent")] * (is_absent and is_in_gate)

    monkeypatch.setattr(SimulatedDriver, "record_baseline", record_baseline)
    monkeypatch.setattr(SimulatedDriver, "check_node", check_node)
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize", timeout_s=600)


@pytest.mark.parametrize(("stop_s", "expected_state"), [(20, "ready_to_finalize"), (90, "paused")])
@on_virtual_loop
async def test_gate_waits_for_an_old_process_until_its_stop_timeout(
    monkeypatch, stop_s, expected_state
):
    get_status, switch_times = SimulatedNode.get_status, {}

    def add_stopping_process(node):
        status, now = get_status(node), asyncio.get_running_loop().time()
        if (node.name, node.release) != ("host-0", "2"):
            return status
        is_stopping = now - switch_times.setdefault(node.name, now) < stop_s
        old = ProcessStatus("network_agent", "1", "old", 3, "stopping")
        return replace(status, processes=(*status.processes, *[old] * is_stopping))

    monkeypatch.setattr(SimulatedNode, "get_status", add_stopping_process)
    async with Cloud() as cloud:
        await cloud.apply()
        await asyncio.sleep(300)
        assert cloud.get_status().state == expected_state


@on_virtual_loop
async def test_host_that_loses_its_restore_before_the_gate_is_switched_again(monkeypatch):
    failures = script_node_checks(monkeypatch)
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        failures.add(("host-0", "1"))
        await cloud.roll_back()
        await cloud.wait_for_state("paused")
        failures.clear()
        cloud.world.order_checker.observe_release("host-0", "2")
        cloud.world.nodes["host-0"].release = "2"
        await cloud.resume()
        await cloud.wait_for_state("rolled_back", timeout_s=600)
        cloud.assert_settled("1")


@on_virtual_loop
async def test_new_leader_does_not_fail_a_job_whose_host_is_rebooting():
    async with Cloud(fleet=REBOOTING_FLEET) as cloud:
        await cloud.apply(finalize=True)
        await get_manual(cloud).postpone_reboot("host-1", actor=ACTOR)
        await cloud.wait_for_state("finalized")
        command = asyncio.create_task(get_manual(cloud).reboot_host("host-1", actor=ACTOR))
        await cloud.wait_until(lambda: not cloud.world.nodes["host-1"].is_powered)
        await asyncio.sleep(10)  # The host returns just after the new leader's first retries.
        cloud.leaders.kill()
        await asyncio.gather(command, return_exceptions=True)
        await asyncio.sleep(120)
        assert cloud.orchestrator.state.job_failures == {}
        cloud.assert_settled("2")


@on_virtual_loop
async def test_passed_gate_removes_the_cordon_of_a_failed_job():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.orchestrator.environment.driver.cordon("host-1", "failed")
        cloud.orchestrator.state.job_failures["host-1"] = (Blocker("step_failed", "host-1", ""),)
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")
