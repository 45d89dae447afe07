"""A probe guest migrates to and from each canary, before any further host drains."""

import asyncio

import pytest

from hitless.orchestrator.driver import Blocker
from hitless.orchestrator.model import records
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.tenants import Tenants
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_canaries import (
    finish_without_loss,
    list_touched_nodes,
    set_loss,
    wait_for_reversal,
)
from tests.orchestrator.test_emergency_patch import apply_patch
from tests.orchestrator.test_host_rollback import request_rollback, wait_for_waiting_hosts
from tests.orchestrator.test_replacement import FIX, create_cloud

REBOOTING = {"reboot_required_ranges": [[0, 7]]}


@pytest.fixture
def checks(monkeypatch):
    """`results` has the next answers: a blocker's reason, or None. `calls` has the arguments."""

    class Checks:
        results, calls = [], []

    async def check_migration(driver, host, peers):
        Checks.calls.append((host, peers))
        await asyncio.sleep(10)
        if not Checks.results:
            return []
        reason = Checks.results.pop(0)
        return reason and [Blocker(reason, f"{host}/guest.migration", "was aborted")]

    monkeypatch.setattr(SimulatedDriver, "check_migration", check_migration)
    return Checks


@on_virtual_loop
async def test_failure_restores_the_canary_before_the_next_one_drains(checks):
    checks.results.append("guest_probe_failed")
    async with Cloud(fleet=REBOOTING) as cloud:
        for name in cloud.hosts[5:]:
            cloud.world.nodes[name].hardware_class = "other"
        await cloud.apply(soak_s=60)
        status = await wait_for_reversal(cloud)
        [canary] = list_touched_nodes(cloud, "host")
        assert [item.subject for item in status.blockers] == [f"{canary}/guest.migration"]
        assert cloud.list_changed_hosts() == []
        await finish_without_loss(cloud)
        assert len(checks.calls) == 3
        for host, peers in checks.calls:
            classes = [cloud.world.nodes[name].hardware_class for name in (host, peers[0])]
            assert classes[0] == classes[1]
            assert host not in peers


@pytest.mark.parametrize("result", [None, "precondition_failed"])
@on_virtual_loop
async def test_check_without_a_verdict_is_repeated_and_restores_nothing(checks, result):
    checks.results.append(result)
    async with Cloud(fleet=REBOOTING) as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("ready_to_finalize")
        assert (len(checks.calls), cloud.list_pause_reasons()) == (2, {result} - {None})
        assert cloud.list_records(records.HarmFound) == []


@on_virtual_loop
async def test_next_leader_repeats_an_interrupted_check(checks):
    checks.results.append("guest_probe_failed")
    async with Cloud(fleet=REBOOTING) as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: checks.calls, interval_s=1)
        cloud.leaders.kill()
        await wait_for_reversal(cloud)
        assert len(list_touched_nodes(cloud, "host")) == 1


@pytest.mark.parametrize(("fleet", "soak_s"), [({}, 60), (REBOOTING, 0)])
@on_virtual_loop
async def test_no_check_without_drains_or_without_soaks(checks, fleet, soak_s):
    async with Cloud(fleet=fleet) as cloud:
        await cloud.apply(soak_s=soak_s)
        await cloud.wait_for_state("ready_to_finalize")
        assert checks.calls == []


@on_virtual_loop
async def test_no_tenant_migrates_to_the_canary_before_its_migration_check(monkeypatch):
    async def fail_check(driver, host, peers):
        await asyncio.sleep(20)
        return [Blocker("guest_probe_failed", f"{host}/guest.migration", "lost its memory")]

    monkeypatch.setattr(SimulatedDriver, "check_migration", fail_check)
    host_class = {"count": 12, "memory_mib": 256, "migration_mib_per_s": 8}
    async with Cloud(
        host_count=12,
        fleet={"reboot_required_ranges": [[0, 11]], "host_classes": [host_class]},
        upgrade={"max_hosts_in_maintenance": 6},
        guests={"sizes": [{"memory_mib": 32, "count": 80}]},
    ) as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound), interval_s=1)
        [canary] = cloud.list_records(records.HarmFound)[0].nodes
        moves = [item.move for item in cloud.list_records(records.MigrationStarted)]
        assert [move for move in moves if move.destination == canary] == []


@pytest.mark.parametrize("delay_s", [0, 1, 300])
@on_virtual_loop
async def test_resume_during_the_restore_of_two_canaries_completes(delay_s):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 7]]}) as cloud:
        for name in cloud.hosts[4:]:
            cloud.world.nodes[name].hardware_class = "other"
        await cloud.apply(soak_s=60)
        await cloud.wait_for_soak("wave:1")
        tenants = Tenants(cloud.world)
        for _ in range(4):
            tenants.create_guest(32, "general", None)
        await asyncio.sleep(5)
        set_loss(cloud, 0.05, "host")
        await cloud.wait_until(lambda: cloud.list_records(records.HarmFound))
        await asyncio.sleep(delay_s)
        set_loss(cloud, 0, "host")
        cloud.world.order_checker.allow_repetition()
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize", timeout_s=900)


@pytest.mark.parametrize(
    ("first_rebooting_index", "fields"),
    [
        (0, {"hosts": "name=host-0"}),
        (2, {"stages": ("name=host-0|host-1",)}),
        (0, {"postpone_reboots": True}),
    ],
)
@on_virtual_loop
async def test_drains_that_wait_or_are_postponed_need_the_check(
    checks, first_rebooting_index, fields
):
    checks.results.append("guest_probe_failed")
    async with Cloud(fleet={"reboot_required_ranges": [[first_rebooting_index, 7]]}) as cloud:
        await cloud.apply(soak_s=60, canary_hosts=("host-0",), **fields)
        status = await wait_for_reversal(cloud)
        assert [item.subject for item in status.blockers] == ["host-0/guest.migration"]
        assert set(list_touched_nodes(cloud, "host")) == {"host-0"}
        assert checks.calls == [("host-0", cloud.hosts[1:])]


@on_virtual_loop
async def test_check_of_a_canary_that_is_rolled_back_meanwhile_pauses_nothing(checks):
    checks.results.append("precondition_failed")  # The restore has cordoned the host.
    async with Cloud(fleet=REBOOTING) as cloud:
        await cloud.apply(soak_s=60, canary_hosts=("host-0",))
        await cloud.wait_until(lambda: checks.calls, interval_s=1)
        await request_rollback(cloud, ["host-0"])
        await wait_for_waiting_hosts(cloud, ["host-0"])
        assert cloud.list_pause_reasons() == {"host_waiting"}
        await request_rollback(cloud, ["host-0"], is_undo=True)
        await cloud.wait_for_state("ready_to_finalize")
        assert [host for host, _ in checks.calls] == ["host-0"] * 2


@on_virtual_loop
async def test_patch_for_a_migration_defect_is_checked_between_patched_hosts(monkeypatch):
    move_counts = []

    async def check_migration(driver, host, peers):
        move_counts.append(len(cloud.list_records(records.MigrationStarted)))
        if {host, *peers} <= set(cloud.list_changed_hosts(FIX)):
            return []
        return [Blocker("precondition_failed", f"{host}/guest.migration", "peers fail too")]

    monkeypatch.setattr(SimulatedDriver, "check_migration", check_migration)
    async with create_cloud([2]) as cloud:
        await apply_patch(cloud, "2", soak_s=0)
        await apply_patch(cloud, soak_s=20)
        await cloud.resume(postpone_reboots=False)
        await cloud.wait_for_state("ready_to_finalize")
        assert move_counts[0] == 0


@pytest.mark.parametrize("reason", ["precondition_failed", "guest_probe_failed"])
@on_virtual_loop
async def test_patch_that_breaks_migrations_drains_no_host(checks, reason):
    checks.results += [reason] * 100
    async with create_cloud([2]) as cloud:
        await apply_patch(cloud, "2", soak_s=0)
        await apply_patch(cloud, soak_s=20)
        await cloud.resume(postpone_reboots=False)
        await asyncio.sleep(300)
        assert reason in cloud.list_pause_reasons()
        assert cloud.list_records(records.MigrationStarted) == []


@pytest.mark.parametrize("stages", [(), ("name!=host-7",)])
@on_virtual_loop
async def test_excluded_host_is_no_peer_beside_selected_or_soaked_hosts(checks, stages):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 1]]}) as cloud:
        cloud.world.nodes["host-7"].hardware_class = "other"
        await cloud.apply(soak_s=20, hosts="name!=host-0", stages=stages)
        await wait_for_waiting_hosts(cloud, ["host-0"])
        assert {host for host, _ in checks.calls} == {"host-1", "host-7"}
        assert all(peers and "host-0" not in peers for _, peers in checks.calls)
