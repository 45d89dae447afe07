"""Disruption budgets. Each is checked against the journal, without the product's index."""

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Budget, Policy
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_failure_budget import fail_reboots
from tests.orchestrator.test_remedies import get_manual

STRATEGIES = pytest.mark.parametrize("reboots", [False, True], ids=["switch", "drain"])


def create_cloud(host_count=12, *, reboots, rack_count=1, guests=None):
    fleet = {
        "reboot_required_ranges": [[0, host_count - 1]] * reboots,
        "racks": [{"count": rack_count, "host_count": host_count // rack_count}],
        "host_classes": [{"count": host_count, "memory_mib": 512}],
    }
    upgrade = {"max_hosts_in_maintenance": 6}
    return Cloud(host_count=host_count, fleet=fleet, upgrade=upgrade, guests=guests)


def list_maintenance_sets(cloud):
    """Return the hosts in maintenance after each start, with the host of each guest."""
    hosts = {name: guest.host for name, guest in cloud.world.ledger.guests.items()}
    for record in reversed(cloud.list_records(records.MigrationFinished)):
        if record.state == "completed":
            hosts[record.move.guest_id] = record.move.source
    nodes, result = set(), []
    for record in (entry.record for entry in cloud.world.journal):
        if isinstance(record, records.MigrationFinished) and record.state == "completed":
            hosts[record.move.guest_id] = record.move.destination
        elif isinstance(record, records.MaintenanceEnded):
            nodes.discard(record.node)
        elif isinstance(record, records.MaintenanceStarted) and record.runs_guests:
            nodes.add(record.node)
            result.append((set(nodes), dict(hosts)))
    return result


def get_peak_count(cloud, hosts):
    return max(len(nodes & set(hosts)) for nodes, _ in list_maintenance_sets(cloud))


def list_groups(cloud):
    groups = {}
    for name, guest in cloud.world.ledger.guests.items():
        groups.setdefault(guest.view.group_id, []).append(name)
    groups.pop("", None)
    return groups


def get_peak_member_count(cloud):
    return max(
        sum(hosts[guest] in nodes for guest in members)
        for nodes, hosts in list_maintenance_sets(cloud)
        for members in list_groups(cloud).values()
    )


async def change_policy(cloud, **changes):
    await cloud.leaders.call(lambda leader: leader.change_policy(changes, actor=ACTOR))


@STRATEGIES
@pytest.mark.parametrize(
    ("budget", "expected_count"),
    [
        (Budget("role=host", min_available=9), 3),
        (Budget("role=host", min_available="80%"), 2),
        (Budget("role=host", max_unavailable="10%"), 2),
    ],
)
@on_virtual_loop
async def test_a_budget_lowers_the_host_limit(reboots, budget, expected_count):
    async with create_cloud(reboots=reboots) as cloud:
        await cloud.apply(budgets=(budget,))
        await cloud.wait_for_state("ready_to_finalize")
        assert get_peak_count(cloud, cloud.hosts) == expected_count
        assert cloud.list_pause_reasons() == set()


@STRATEGIES
@on_virtual_loop
async def test_each_subset_has_its_own_budget(reboots):
    async with create_cloud(reboots=reboots, rack_count=3) as cloud:
        await cloud.apply(budgets=(Budget("per=rack", min_available=3),))
        await cloud.wait_for_state("ready_to_finalize")
        assert [get_peak_count(cloud, cloud.hosts[i : i + 4]) for i in (0, 4, 8)] == [1, 1, 1]
        assert get_peak_count(cloud, cloud.hosts) == 3


@STRATEGIES
@pytest.mark.parametrize("has_crash", [False, True])
@on_virtual_loop
async def test_one_member_of_an_anti_affinity_group_is_disrupted_at_a_time(reboots, has_crash):
    guests = {"anti_affinity_groups": [{"group_count": 4, "member_count": 3}]}
    async with create_cloud(reboots=reboots, guests=guests) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        assert get_peak_member_count(cloud) > 1
    async with create_cloud(reboots=reboots, guests=guests) as cloud:
        await cloud.apply(budgets=(Budget("per=group", min_available=2),))
        if has_crash:
            await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) > 2)
            cloud.leaders.kill()
        await cloud.wait_for_state("ready_to_finalize")
        assert get_peak_member_count(cloud) == 1
        assert get_peak_count(cloud, cloud.hosts) > 1
        assert cloud.list_pause_reasons() == set()


@on_virtual_loop
async def test_a_lost_host_counts_until_it_returns():
    async with create_cloud(reboots=True, rack_count=3) as cloud:
        lost = fail_reboots(cloud, {2})
        await cloud.apply(budgets=(Budget("per=rack", min_available=3),), max_deferred_hosts=2)
        status = await cloud.wait_for_state("paused")
        rack = cloud.world.ledger.hosts[lost[0]].rack
        peers = {h for h in cloud.hosts if cloud.world.ledger.hosts[h].rack == rack} - {lost[0]}
        unchanged = set(cloud.hosts) - set(cloud.list_changed_hosts()) - {lost[0]}
        assert unchanged and unchanged <= peers
        detail = f"rack={rack} needs 3 available members, and has 3 of 4; unavailable: {lost[0]}"
        assert {(w.node, w.reason, w.detail) for w in status.waits} == {
            (host, "disruption_budget", detail) for host in unchanged
        }
        assert {b.subject for b in status.blockers if b.reason == "host_waiting"} == unchanged
        cloud.world.nodes[lost[0]].can_boot.set()
        await cloud.wait_for_state("ready_to_finalize")
        assert get_peak_count(cloud, {*peers, *lost}) == 1


@pytest.mark.parametrize("is_deferred", [False, True])
@on_virtual_loop
async def test_a_rollback_inherits_the_budget_and_counts_a_dead_member(is_deferred):
    async with create_cloud(6, reboots=False) as cloud:
        await cloud.apply(budgets=(Budget("role=host", min_available=4),), hosts="name!=host-5")
        await cloud.wait_for_state("paused")
        assert get_peak_count(cloud, cloud.hosts) == 2
        dead_host = cloud.hosts[4]
        cloud.stop_component(dead_host, "storage_agent")
        if is_deferred:
            await get_manual(cloud).defer_host(dead_host, deferred=True, actor=ACTOR)
        policy = Policy(soak_s=0, max_hosts_in_maintenance=2)
        await cloud.leaders.call(lambda leader: leader.roll_back(policy, actor=ACTOR))
        await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) <= 1)
        sets = [nodes for nodes, _ in list_maintenance_sets(cloud)[5:]]
        before_repair = sets[: next((i for i, s in enumerate(sets) if dead_host in s), None)]
        assert before_repair and {len(nodes) for nodes in before_repair} == {1}


@on_virtual_loop
async def test_a_drained_host_returns_to_service_if_a_member_fails_before_its_reboot():
    async with create_cloud(reboots=True) as cloud:
        budget = Budget(f"name={cloud.hosts[0]}|{cloud.hosts[1]}", min_available=1)
        await cloud.apply(budgets=(budget,), canary_hosts=(cloud.hosts[0],))
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations, interval_s=0.001)
        await get_manual(cloud).defer_host(cloud.hosts[1], deferred=True, actor=ACTOR)
        await cloud.wait_for_state("paused")
        assert [item.node for item in cloud.list_records(records.NodeWithdrawn)] == cloud.hosts[:1]
        assert cloud.world.nodes[cloud.hosts[0]].boot_count == 0
        await get_manual(cloud).defer_host(cloud.hosts[1], deferred=False, actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_an_impossible_budget_names_its_nodes_until_it_is_changed():
    async with create_cloud(reboots=False) as cloud:
        await cloud.apply(budgets=(Budget("role=control", min_available=3),))
        status = await cloud.wait_for_state("paused")
        assert {(b.reason, b.subject[:-1]) for b in status.blockers} == {
            ("host_waiting", "control-")
        }
        await change_policy(cloud, budgets=(Budget("role=control", min_available=2),))
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_a_manual_switch_obeys_the_budget():
    async with create_cloud(4, reboots=False) as cloud:
        await cloud.apply(budgets=(Budget("role=host", min_available=4),))
        await cloud.wait_for_state("paused")
        with pytest.raises(BlockedError, match="role=host needs 4 available members"):
            await get_manual(cloud).switch_node(cloud.hosts[0], "2", actor=ACTOR)
        await asyncio.sleep(10)
        assert cloud.list_changed_hosts() == []


@pytest.mark.parametrize(
    ("selector", "message"),
    [
        ("role=etdc", "no node has role=etdc"),
        ("per=zone", "no host has the label 'zone'"),
        ("group=unknown", "no guest has group=unknown"),
        ("per=group,rack=rack-0", "combines group with another label"),
        ("role", "expected KEY=VALUE"),
    ],
)
@on_virtual_loop
async def test_a_budget_that_would_protect_nothing_is_refused(selector, message):
    async with create_cloud(4, reboots=False) as cloud:
        budgets = (Budget(selector, min_available=1),)
        with pytest.raises(RefusedError, match=message):
            await cloud.apply(budgets=budgets)
        await cloud.apply()
        with pytest.raises(RefusedError, match=message):
            await change_policy(cloud, budgets=budgets)
        policy = Policy(budgets=budgets)
        with pytest.raises(RefusedError, match=message):
            await cloud.leaders.call(lambda leader: leader.roll_back(policy, actor=ACTOR))
        await cloud.wait_for_state("ready_to_finalize")
        assert cloud.list_pause_reasons() == set()


@pytest.mark.parametrize("limits", [(None, None), (1, 1)])
@on_virtual_loop
async def test_a_budget_needs_exactly_one_limit(limits):
    async with create_cloud(4, reboots=False) as cloud:
        with pytest.raises(RefusedError, match="either min_available or max_unavailable"):
            await cloud.apply(budgets=(Budget("role=host", *limits),))
