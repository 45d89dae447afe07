"""Selected hosts return to the previous release, while the upgrade stays unfinished."""

import asyncio
import random

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.model.outstanding import list_outstanding
from hitless.orchestrator.model.policy import Budget
from hitless.orchestrator.runtime.host_rollback import roll_back_hosts
from tests.orchestrator.harness import ACTOR, on_virtual_loop
from tests.orchestrator.test_budgets import STRATEGIES, create_cloud, get_peak_count
from tests.orchestrator.test_remedies import get_manual


async def request_rollback(cloud, hosts, *, is_undo=False):
    cloud.world.order_checker.allow_repetition()
    await cloud.leaders.call(
        lambda leader: roll_back_hosts(leader.environment, hosts, is_undo=is_undo, actor=ACTOR)
    )


async def wait_for_waiting_hosts(cloud, hosts):
    def is_reached():
        status = cloud.get_status()
        blockers = {(item.reason, item.subject) for item in status.blockers}
        return blockers == {("host_waiting", h) for h in hosts} and not status.in_maintenance

    await cloud.wait_until(is_reached, interval_s=1)


def list_boot_counts(cloud):
    return [cloud.world.nodes[host].boot_count for host in cloud.hosts]


@STRATEGIES
@pytest.mark.parametrize("soak_s", [0, 20])
@on_virtual_loop
async def test_a_rollback_in_the_hold_undoes_the_activation_and_the_kernel(reboots, soak_s):
    async with create_cloud(6, reboots=reboots) as cloud:
        await cloud.apply(soak_s=soak_s, window_s=2000)
        await cloud.wait_for_state("ready_to_finalize")
        await request_rollback(cloud, hosts := cloud.hosts[:2])
        await wait_for_waiting_hosts(cloud, hosts)
        assert (cloud.list_changed_hosts("1"), cloud.world.version.cap) == (hosts, "1")
        assert {cloud.world.nodes[host].booted_release for host in hosts} == {"1"} or not reboots
        assert list_boot_counts(cloud) == [count * reboots for count in (2, 2, 1, 1, 1, 1)]
        items = list_outstanding(cloud.orchestrator.state)
        assert [(i.kind, i.subject) for i in items if i.kind != "step"] == [
            ("rolled_back", host) for host in hosts
        ]
        with pytest.raises(RefusedError, match="cannot finalize"):
            await cloud.finalize()
        await request_rollback(cloud, hosts, is_undo=True)
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        cloud.assert_settled("2")


@on_virtual_loop
async def test_a_rollback_runs_in_the_pause_of_an_operator_and_after_the_window():
    async with create_cloud(6, reboots=True) as cloud:
        await cloud.apply(max_hosts_in_maintenance=1, window_s=500)
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) == 3)
        await cloud.leaders.call(lambda leader: leader.pause(actor=ACTOR))
        await asyncio.sleep(600)
        host, *others = cloud.list_changed_hosts()
        await request_rollback(cloud, [host])
        await asyncio.sleep(600)
        assert (cloud.list_changed_hosts(), cloud.get_status().in_maintenance) == (others, ())
        assert "operator_hold" in {item.reason for item in cloud.get_status().blockers}
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")
        assert cloud.world.nodes[host].boot_count == 2


@on_virtual_loop
async def test_a_rollback_undoes_a_reboot_that_was_postponed_and_done_later():
    async with create_cloud(4, reboots=True) as cloud:
        await get_manual(cloud).postpone_reboot(host := cloud.hosts[0], actor=ACTOR)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await get_manual(cloud).reboot_host(host, actor=ACTOR)
        await request_rollback(cloud, [host])
        await wait_for_waiting_hosts(cloud, [host])
        assert (cloud.world.nodes[host].booted_release, list_boot_counts(cloud)[0]) == ("1", 2)


@on_virtual_loop
async def test_a_rollback_obeys_the_budgets():
    async with create_cloud(6, reboots=False) as cloud:
        await cloud.apply(budgets=(Budget("role=host", min_available=4),))
        await cloud.wait_for_state("ready_to_finalize")
        await request_rollback(cloud, cloud.hosts)
        await wait_for_waiting_hosts(cloud, cloud.hosts)
        assert get_peak_count(cloud, cloud.hosts) == 2


@on_virtual_loop
async def test_a_refused_rollback_has_no_effect():
    async with create_cloud(4, reboots=True) as cloud:
        with pytest.raises(RefusedError, match="no upgrade is in progress"):
            await request_rollback(cloud, cloud.hosts)
        await cloud.apply(max_hosts_in_maintenance=1)
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations, interval_s=0.001)
        with pytest.raises(RefusedError, match="is in maintenance"):
            await request_rollback(cloud, cloud.hosts)
        await cloud.wait_for_state("ready_to_finalize")
        with pytest.raises(NotFoundError, match="no host is named 'control-0'"):
            await request_rollback(cloud, [cloud.hosts[0], "control-0"])
        guest = next(iter(cloud.world.ledger.guests.values()))
        cloud.world.ledger.update_guest(guest, migratable=False)
        with pytest.raises(BlockedError, match=guest.view.guest_id):
            await request_rollback(cloud, cloud.hosts)
        assert cloud.list_records(records.HostsRolledBack) == []
        assert cloud.get_status().state == "ready_to_finalize"


@pytest.mark.parametrize("seed", range(12))
@on_virtual_loop
async def test_rollbacks_at_random_times_converge_across_crashes(seed):
    generator = random.Random(seed)
    async with create_cloud(6, reboots=bool(seed % 2), rack_count=2) as cloud:
        await cloud.apply(soak_s=generator.choice((0, 20)), stages=("per=rack",))
        hosts = set()
        for _ in range(4):
            count = len(cloud.world.journal) + generator.randrange(60)
            for _ in range(6000):
                await asyncio.sleep(0.05 * (len(cloud.world.journal) < count))
            is_undo = bool(hosts) and generator.random() < 0.3
            idle_hosts = set(cloud.hosts) - cloud.orchestrator.state.maintenances.keys()
            chosen = generator.sample(sorted(hosts if is_undo else idle_hosts or cloud.hosts), 1)
            try:
                await request_rollback(cloud, chosen, is_undo=is_undo)
                hosts = hosts - {*chosen} if is_undo else hosts | {*chosen}
            except RefusedError as error:
                assert "is in maintenance" in str(error)
            if generator.random() < 0.5:
                cloud.leaders.kill()
        if hosts:
            await wait_for_waiting_hosts(cloud, hosts)
            assert set(cloud.list_changed_hosts("1")) == hosts
            await request_rollback(cloud, sorted(hosts), is_undo=True)
        await cloud.wait_for_state("ready_to_finalize")
        cloud.assert_settled("2")
