"""The OpenStack driver decides on Nova's current state, and by Nova's own rules."""

# ruff: noqa: F811

import asyncio
import json
import types

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.protocol.node_api import StaleEpochError, StepOutcome
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_openstack import cache_expiry, cordons, membership, migrations
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.node.main import PROBLEM_PREFIX
from hitless_openstack.node.preflight import NO_REPLICA_PROBLEM
from hitless_openstack.preflight import find_setting_problems
from tests.drivers.test_openstack import (  # noqa: F401
    HOSTS,
    agents,
    create_drain_planner,
    driver,
    get_ids,
    list_destinations,
    list_refusals,
    new_driver,
    nova,
    pytestmark,
    reserve_moves,
    start_migration,
)
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.support.waiting import wait_until

PAUSED = 3  # A power state.


@pytest.fixture
async def create_driver(nova, agents, tmp_path, database_config):
    """Each driver is a later leader. The cloud also has a network node."""
    drivers = []

    async def create_fenced_driver(node_roles=None):
        roles = node_roles or dict.fromkeys(HOSTS, "compute") | {"gateway": "network"}
        nodes = tuple(OpenStackNode(name, role, "") for name, role in roles.items())
        config = OpenStackConfig("openstack", str(path), "mock", "32", nodes)
        drivers.append(OpenStackDriver(config, agents, database_config))
        await drivers[-1].fence(len(drivers))
        return drivers[-1]

    with nova.serve() as cloud:
        path = tmp_path / "clouds.yaml"
        path.write_text(json.dumps({"clouds": {"mock": cloud}}))
        yield create_fenced_driver
        for item in drivers:
            await item.close()


@pytest.fixture(params=["MAX_IDLE_S", "MAX_AGE_S"])
def expire_caches(request, monkeypatch):
    for name in ("MAX_IDLE_S", "MAX_AGE_S"):
        monkeypatch.setattr(cache_expiry, name, 600)
    return lambda: monkeypatch.setattr(cache_expiry, request.param, 0)


def add_group(nova, policy, servers, **rules):
    members = [server.id for server in servers]
    nova.groups.append({"id": "group", "policy": policy, "members": members, "rules": rules})


async def get_migration(driver, migration_id):
    [migration] = await driver.list_migrations([migration_id])
    return migration


async def list_names(driver):
    return {node.name for node in await driver.list_nodes()}


async def test_cordon_takes_over_a_service_that_nova_would_enable(nova, driver):
    nova.services["a"] |= {"status": "disabled", "disabled_reason": "AUTO: Connection lost"}
    await driver.cordon("a", "operator")
    assert nova.services["a"]["disabled_reason"] == "cordoned by hitless"


async def test_cordoned_service_that_is_enabled_is_disabled_again(nova, driver):
    nova.services["a"] |= {"status": "disabled", "disabled_reason": "a broken fan"}
    await driver.cordon("a", "operator")
    await driver.list_hosts({})
    assert nova.services["a"]["disabled_reason"] == "a broken fan"
    nova.services["a"] |= {"status": "enabled", "disabled_reason": None}
    await driver.list_hosts({})
    assert nova.services["a"]["status"] == "disabled"
    await driver.uncordon("a", "operator")
    await driver.list_hosts({})
    assert nova.services["a"]["status"] == "enabled"


async def test_idle_leader_enforces_a_cordon(nova, create_driver, monkeypatch):
    monkeypatch.setattr(cordons, "WATCH_INTERVAL_S", 0.05)
    await (await create_driver()).cordon("a", "operator")
    nova.services["a"] |= {"status": "enabled", "disabled_reason": None}
    await wait_until(lambda: nova.services["a"]["status"] == "disabled", 30)


async def test_superseded_leader_enforces_no_cordon(nova, create_driver):
    previous = await create_driver()
    await previous.cordon("a", "operator")
    await (await create_driver()).uncordon("a", "operator")
    with pytest.raises(StaleEpochError):
        await previous.list_hosts({})
    assert nova.services["a"]["status"] == "enabled"


async def test_disabled_service_whose_cordon_is_forgotten_is_no_destination(nova, driver):
    nova.services["a"] |= {"status": "disabled", "disabled_reason": "cordoned by hitless"}
    assert (await driver.get_host("a")).cordons == ("nova",)


async def test_archived_server_leaves_its_host(nova, driver, expire_caches):
    kept, archived = nova.add_server("a"), nova.add_server("a", status="ERROR")
    assert get_ids((await driver.list_hosts({}))["a"].guests) == {kept.id, archived.id}
    del nova.servers[archived.id], nova.allocations[archived.id]
    expire_caches()
    assert get_ids((await driver.list_hosts({}))["a"].guests) == {kept.id}


async def test_deleted_group_blocks_nothing(nova, driver, expire_caches):
    add_group(nova, "affinity", [nova.add_server("a") for _ in range(2)])
    assert not any(guest.migratable for guest in (await driver.list_hosts({}))["a"].guests)
    nova.groups.clear()
    expire_caches()
    assert all(guest.migratable for guest in (await driver.list_hosts({}))["a"].guests)


async def test_host_of_another_pool_is_no_alternative_for_soft_anti_affinity(nova, driver):
    nova.aggregates.append({"hosts": ["a", "b"], "metadata": {"disk": "ssd"}})
    add_group(nova, "soft-anti-affinity", servers := [nova.add_server("a"), nova.add_server("b")])
    assert await create_drain_planner(driver).reserve("a", "all_guests")
    assert await list_destinations(driver) == {servers[0].id: "b"}


async def test_drain_fills_each_host_up_to_max_server_per_host(nova, driver):
    servers = [nova.add_server(host) for host in "aaabbbccd"]
    add_group(nova, "anti-affinity", servers, max_server_per_host=3)
    assert await create_drain_planner(driver).reserve("a", "all_guests")
    assert sorted((await list_destinations(driver)).values()) == ["c", "d", "d"]


async def test_drain_names_max_server_per_host_when_every_host_is_at_it(nova, driver):
    add_group(nova, "anti-affinity", list(map(nova.add_server, "abbccdd")), max_server_per_host=2)
    with pytest.raises(BlockedError, match="max_server_per_host=2"):
        await create_drain_planner(driver).drain("a", "all_guests")


async def test_migration_waits_for_a_tenants_stop_and_then_moves_the_server_cold(nova, driver):
    server = nova.add_server("a", task_state="powering-off")
    migration_id = await start_migration(driver, server, "b")
    migration = await get_migration(driver, migration_id)
    assert (migration.state, migration.is_waiting) == ("running", True)
    assert [host for host, _ in nova.allocations.values()] == ["a", "b"]
    server.status, server.task_state = "SHUTOFF", None
    states = [(await get_migration(driver, migration_id)).state for _ in range(3)]
    assert (states[-1], server.host, server.status) == ("completed", "b", "SHUTOFF")


@pytest.mark.parametrize("ending", ["suspension", "cancellation", "timeout"])
async def test_migration_that_waits_for_a_task_releases_its_reservation(
    nova, driver, monkeypatch, ending
):
    server = nova.add_server("a", task_state="suspending")
    monkeypatch.setattr(migrations, "TASK_TIMEOUT_S", 0 if ending == "timeout" else 600)
    migration_id = await start_migration(driver, server, "b")
    if ending == "suspension":
        server.status, server.task_state = "SUSPENDED", None
    elif ending == "cancellation":
        await driver.cancel_migration(migration_id)
    migration = await get_migration(driver, migration_id)
    expected = ("failed", True) if ending == "timeout" else ("cancelled", False)
    assert (migration.reason, "still suspending" in migration.detail) == expected
    assert nova.allocations.keys() == {server.id}


async def test_task_that_wins_the_race_with_the_request_is_no_failure(nova, driver):
    def start_task(request, body):
        if "os-migrateLive" in (body or ()):
            server.task_state = "powering-off"

    server, nova.on_request = nova.add_server("a"), start_task
    migration_id = await start_migration(driver, server, "b")
    assert (await get_migration(driver, migration_id)).reason == "cancelled"


async def test_rebooting_server_does_not_block_a_drain(nova, driver):
    nova.add_server("a", status="REBOOT", task_state="rebooting")
    assert (await driver.get_host("a")).guests[0].migratable


@pytest.mark.parametrize(
    ("last_action", "expected"), [("live_migration_cancel", "ACTIVE"), ("rebuild", "ERROR")]
)
async def test_late_error_after_an_abort_is_reset_by_the_next_leader(
    nova, create_driver, monkeypatch, last_action, expected
):
    monkeypatch.setattr(migrations, "_ABORT_OBSERVATION_S", 0)
    server, previous = nova.add_server("a"), await create_driver()
    migration_id = await start_migration(previous, server, "b")
    await previous.cancel_migration(migration_id)
    assert (await get_migration(previous, migration_id)).state == "aborted"
    server.status = "ERROR"
    server.add_action(last_action, "admin")
    [guest] = (await (await create_driver()).get_host("a")).guests
    assert (server.status, guest.migratable) == (expected, expected == "ACTIVE")


@pytest.mark.parametrize(("power_state", "expected"), [(1, "ACTIVE"), (PAUSED, "PAUSED")])
async def test_error_after_novas_own_abort_is_reset(nova, driver, power_state, expected):
    server = nova.add_server("a", power_state=power_state, is_guest_running=power_state == 1)
    migration_id = await start_migration(driver, server, "b")
    server.status, server.task_state = "ERROR", None
    assert ((await get_migration(driver, migration_id)).reason, server.status) == (
        "failed",
        expected,
    )


async def test_abort_that_the_compute_drops_is_repeated(nova, driver, monkeypatch):
    monkeypatch.setattr(migrations, "_ABORT_INTERVAL_S", 0, raising=False)
    server, nova.is_abort_dropped = nova.add_server("a"), True
    await driver.cancel_migration(await start_migration(driver, server, "b"))
    nova.is_abort_dropped = False
    await driver.list_migrations()
    assert (server.status, server.host) == ("ACTIVE", "a")


@pytest.mark.parametrize("first_call", ["list_nodes", "list_hosts"])
async def test_host_that_is_deployed_again_is_managed_again(nova, driver, first_call):
    await driver.remove_host("a", powered_off=True)
    assert "a" not in await list_names(driver)
    nova.add_host("a")
    if first_call == "list_nodes":
        assert "a" in await list_names(driver)
    assert "a" in await driver.list_hosts({})


async def test_service_of_a_removed_host_that_is_down_fails_the_preflight(nova, driver):
    await driver.remove_host("a", powered_off=True)
    nova.add_host("a")
    nova.services["a"]["state"] = "down"
    assert [item.subject for item in await driver.check_cloud()] == ["a/nova-compute"]


async def test_nodes_are_listed_while_nova_fails(nova, driver):
    await driver.remove_host("a", powered_off=True)
    nova.is_cell_down = True
    assert await list_names(driver) == {"b", "c", "d"}


async def test_network_node_is_removed_only_while_it_is_down(nova, create_driver, monkeypatch):
    monkeypatch.setattr(membership, "_AGENTS_MAX_AGE_S", -1)
    nova.agents.append(agent := {"host": "gateway", "binary": "ovn-controller", "alive": True})
    driver = await create_driver()
    with pytest.raises(BlockedError, match="stop or disable it first"):
        await driver.remove_host("gateway", powered_off=True)
    agent["alive"] = False
    await driver.remove_host("gateway", powered_off=True)
    assert "gateway" not in await list_names(driver)
    assert await driver.list_members(unreachable_only=True) == []
    agent["alive"] = True
    assert "gateway" in await list_names(driver)


async def test_dead_agent_is_an_unreachable_member_and_holds_the_pin(nova, driver):
    dead = {"binary": "ovn-controller", "alive": False}
    nova.agents += [dead | {"host": "a"}, dead | {"host": "b", "admin_state_up": False}]
    members = await driver.list_members(unreachable_only=True)
    assert [(item.node, item.component) for item in members] == [("a", "ovn-controller")]
    with pytest.raises(BlockedError, match="a/ovn-controller: holds the pin"):
        await driver.set_cap("33")


async def test_failing_neutron_is_unhealthy_and_leaves_the_members_to_a_rollback(nova, driver):
    nova.statuses |= {"GET /agents": 503, "GET /v2.0/agents": 503}
    assert [blocker.reason for blocker in await driver.check_cloud()] == ["api_unhealthy"]
    assert len(await driver.list_members()) == len(HOSTS)


async def test_soak_without_a_canary_is_refused(driver):
    with pytest.raises(BlockedError, match="no evidence without") as error:
        await driver.list_metrics()
    assert error.value.blockers[0].reason == "precondition_failed"


def test_one_host_is_unpinned_at_a_time_in_a_large_cloud():
    nodes = tuple(OpenStackNode(f"compute-{index}", "compute", "") for index in range(400))
    assert OpenStackConfig("openstack", "", "", "32", nodes).get_unpin_limit() == 1


@pytest.mark.parametrize("first_release", ["33", "32"])
async def test_settings_are_checked_after_a_node_has_selected_the_release(first_release):
    """With "32", the node selects it during the preflight."""
    selected = {"nova-api": first_release}
    problems = ["nova needs a setting", f"the backend nova-api {NO_REPLICA_PROBLEM}"]

    class SwitchedNode:
        async def get_status(self, node):
            return types.SimpleNamespace(selected=dict(selected), staged={"33": "digest"})

        async def run_command(self, *arguments):
            selected["nova-api"] = "33"
            return StepOutcome("failed", detail="".join(f"\n{PROBLEM_PREFIX}{p}" for p in problems))

    commands = [types.SimpleNamespace(name="preflight-control")]
    manifest = types.SimpleNamespace(release="33", commands=commands)
    bundle = types.SimpleNamespace(manifest=manifest, digest="digest")
    nodes = [OpenStackNode("a", "control", "")]
    assert await find_setting_problems(SwitchedNode(), nodes, bundle) == [f"on a, {problems[0]}"]


@on_virtual_loop
async def test_refused_metrics_hold_the_upgrade_until_the_soak_is_waived(monkeypatch):
    monkeypatch.setattr(SimulatedDriver, "_evidence", None, raising=False)
    monkeypatch.setattr(SimulatedDriver, "list_metrics", OpenStackDriver.list_metrics)
    async with Cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_for_state("paused")
        await asyncio.sleep(3600)
        assert [item.subject for item in cloud.get_status().blockers] == ["canary"]
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("ready_to_finalize")


async def test_soft_anti_affinity_yields_if_the_planner_cannot_use_the_alternative(nova, driver):
    add_group(nova, "soft-anti-affinity", servers := [nova.add_server("a"), nova.add_server("b")])
    planner = create_drain_planner(driver)
    planner._context.deferred_hosts = {"c", "d"}
    assert await planner.reserve("a", "all_guests")
    assert await list_destinations(driver) == {servers[0].id: "b"}


async def test_removal_retains_the_conductor_record_that_a_rollback_needs(
    nova, agents, create_driver, monkeypatch
):
    async def get_status(node):
        release = "32" if node == "old" else "33"
        return types.SimpleNamespace(selected={"nova-compute": release, "nova-conductor": release})

    monkeypatch.setattr(agents, "get_status", get_status)
    for name in ("old", "new"):
        nova.add_host(name)
        nova.services[name]["binary"] = "nova-conductor"
    roles = dict.fromkeys(HOSTS, "compute") | dict.fromkeys(("old", "new"), "control")
    driver = await create_driver(roles)
    with pytest.raises(BlockedError, match="a rollback needs"):
        await driver.remove_member("old", "nova-conductor")
    with pytest.raises(BlockedError, match="wait until it is down"):
        await driver.remove_host("old", powered_off=True)
    nova.services["old"]["state"] = "down"
    await driver.remove_host("old", powered_off=True)
    assert "old" in nova.services
    assert await driver.list_members(unreachable_only=True) == await driver.check_cloud() == []
    await driver.set_cap("33")
    assert "old" not in nova.services
