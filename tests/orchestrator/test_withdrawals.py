"""A host that has not begun its change yields to restores, the selection and the calendar."""

import asyncio

import pytest

from hitless.orchestrator.model import cordons, records
from hitless.orchestrator.model.policy import Budget
from tests.orchestrator import test_early_drains, test_replacement
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks
from tests.orchestrator.test_budgets import create_cloud
from tests.orchestrator.test_early_drains import list_acting_hosts, wait_for_canary_soak
from tests.orchestrator.test_emergency_patch import assert_one_reboot_each
from tests.orchestrator.test_host_rollback import request_rollback, wait_for_waiting_hosts
from tests.orchestrator.test_remedies import get_manual
from tests.orchestrator.test_replacement import FIX, pause_upgrade
from tests.orchestrator.test_tenants import format_period


async def pause_in_drain(cloud):
    """Return the host whose drain is halted."""
    await cloud.wait_until(lambda: cloud.orchestrator.state.migrations, interval_s=0.001)
    await pause_upgrade(cloud)
    await asyncio.sleep(60)
    [host] = cloud.orchestrator.state.maintenances
    return host


@pytest.mark.parametrize(("first_rebooting_index", "limit"), [(0, 1), (0, 2), (7, 2)])
@on_virtual_loop
async def test_a_host_rollback_in_a_pause_starts_and_changes_no_other_host(
    first_rebooting_index, limit
):
    fleet = {"reboot_required_ranges": [[first_rebooting_index, 7]]}
    async with Cloud(fleet=fleet, upgrade={"max_hosts_in_maintenance": limit}) as cloud:
        await cloud.apply(canary_hosts=("host-0",))
        state = cloud.orchestrator.state
        await cloud.wait_until(
            lambda: "host-0" in state.operation.completed_hosts and state.migrations,
            interval_s=0.001,
        )
        await pause_upgrade(cloud)
        await asyncio.sleep(60)
        assert state.maintenances
        acting_hosts = list_acting_hosts(cloud)
        move_count = len(cloud.list_records(records.MigrationStarted))
        await request_rollback(cloud, ["host-0"])
        await asyncio.sleep(600)
        assert (cloud.world.nodes["host-0"].release, state.maintenances) == ("1", {})
        assert list_acting_hosts(cloud) == acting_hosts
        starts = cloud.list_records(records.MigrationStarted)[move_count:]
        assert {item.move.source for item in starts} <= {"host-0"}


@on_virtual_loop
async def test_a_host_rollback_without_capacity_is_shown_and_repeated_between_windows():
    async with create_cloud(2, reboots=True) as cloud:
        await cloud.apply(canary_hosts=("host-0",), hosts="name=host-0")
        await wait_for_waiting_hosts(cloud, ["host-1"])
        await get_manual(cloud).drain_host("host-1", actor=ACTOR)
        assert set(cloud.world.ledger.hosts["host-1"].cordons) == {cordons.OPERATOR_OWNER}
        await cloud.resume(hosts="", schedule=(format_period(7200, 9000),))
        await asyncio.sleep(60)
        await request_rollback(cloud, ["host-0"])
        await asyncio.sleep(120)
        assert "insufficient_capacity" in {item.reason for item in cloud.get_status().blockers}
        await get_manual(cloud).uncordon_host("host-1", actor=ACTOR)
        await asyncio.sleep(300)
        assert (cloud.list_changed_hosts(), cloud.get_status().in_maintenance) == ([], ())
        assert {item.reason for item in cloud.get_status().blockers} == {"window_closing"}


@on_virtual_loop
async def test_the_rollback_of_a_chosen_canary_returns_the_drained_hosts():
    async with test_early_drains.create_cloud() as cloud:
        await cloud.apply(soak_s=60, canary_hosts=("host-0",))
        await cloud.wait_for_soak("wave:1")
        assert cloud.orchestrator.state.maintenances
        await request_rollback(cloud, ["host-0"])
        await wait_for_waiting_hosts(cloud, ["host-0"])
        assert list_acting_hosts(cloud) == {"host-0"}


@on_virtual_loop
async def test_a_host_that_is_excluded_after_its_early_drain_keeps_its_release():
    async with test_early_drains.create_cloud() as cloud:
        _, (host, *_) = await wait_for_canary_soak(cloud)
        changes = {"hosts": f"name!={host}"}
        await cloud.leaders.call(lambda leader: leader.change_policy(changes, actor=ACTOR))
        await wait_for_waiting_hosts(cloud, [host])
        assert cloud.list_changed_hosts("1") == [host]


@on_virtual_loop
async def test_a_host_that_is_excluded_in_its_halted_drain_keeps_its_release():
    async with create_cloud(4, reboots=True) as cloud:
        await cloud.apply()
        host = await pause_in_drain(cloud)
        await cloud.resume(hosts=f"name!={host}")
        await wait_for_waiting_hosts(cloud, [host])
        assert cloud.list_changed_hosts("1") == [host]


@pytest.mark.parametrize("rule", ["blackout", "stage", "budget"])
@on_virtual_loop
async def test_a_corrected_release_applies_its_rules_to_an_inherited_host(rule):
    async with test_replacement.create_cloud([2]) as cloud:
        await cloud.apply(canary_hosts=("host-0",))
        assert await pause_in_drain(cloud) == "host-0"
        fields = {
            "blackout": {"blackouts": {"host-0": (format_period(0, 3000),)}},
            "stage": {"stages": ("name=host-1",)},
            "budget": {
                "canary_hosts": ("host-1",),
                "budgets": (Budget("role=host", max_unavailable=1),),
            },
        }
        await cloud.apply(FIX, **fields[rule])
        await cloud.wait_until(lambda: list_acting_hosts(cloud), interval_s=1)
        assert "host-0" not in list_acting_hosts(cloud)
        await cloud.wait_for_state("ready_to_finalize", timeout_s=7200)
        assert_one_reboot_each(cloud)


@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_a_deferred_host_whose_rollback_fails_stops_no_other_host(soak_s):
    async with create_cloud(6, reboots=False) as cloud:
        hooks = ScriptedHooks(cloud)
        await cloud.apply(hosts="name=host-0", soak_s=soak_s)
        await wait_for_waiting_hosts(cloud, cloud.hosts[1:])
        hooks.failing_calls |= {("after_host", "host-0", release) for release in ("1", "2")}
        await request_rollback(cloud, ["host-0"])
        await cloud.wait_until(lambda: "step_failed" in cloud.list_pause_reasons(), interval_s=1)
        await get_manual(cloud).defer_host("host-0", deferred=True, actor=ACTOR)
        await cloud.resume(hosts="")
        await cloud.wait_until(lambda: cloud.list_changed_hosts() == cloud.hosts[1:], interval_s=1)
