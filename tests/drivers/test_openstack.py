"""The OpenStack driver on a mock of Nova and Placement. `tests/openstack` uses the real ones."""

import asyncio
import json
import types
import uuid

import pytest

from hitless.orchestrator.driver import BlockedError, Move, ReservationRefusedError
from hitless.orchestrator.model.clock import SystemClock
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.protocol.node_api import NodeRefusedError, StepOutcome
from hitless_openstack import cache_expiry, cordons, migrations
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from tests.drivers.nova_mock import CAPACITY, SHUTDOWN, NovaMock

pytestmark = [pytest.mark.timeout(60), pytest.mark.filterwarnings("ignore:::openstack.*")]
HOSTS = ("a", "b", "c", "d")


class NodeAgents:
    """They all run release 33. Only the bundle of those in `reloadable` has `reload`."""

    def __init__(self):
        self.unpinned = []  # By a restart.
        self.reloadable, self.reloaded = set(), []
        self.on_unpin = lambda node: None

    async def get_status(self, node):
        return types.SimpleNamespace(selected={"nova-compute": "33"})

    async def run_command(self, node, step_id, release, name):
        if name == "reload" and node not in self.reloadable:
            raise NodeRefusedError(f"release {release} declares no command {name!r} for this node")
        (self.reloaded if name == "reload" else self.unpinned).append(node)
        self.on_unpin(node)
        return StepOutcome("succeeded")


@pytest.fixture
def nova():
    return NovaMock(HOSTS)


@pytest.fixture
def agents():
    return NodeAgents()


@pytest.fixture
async def new_driver(nova, agents, tmp_path, database_config, driver_options):
    with nova.serve() as cloud:
        path = tmp_path / "clouds.yaml"
        path.write_text(json.dumps({"clouds": {"mock": cloud}}))
        nodes = tuple(OpenStackNode(name, "compute", "") for name in HOSTS)
        config = OpenStackConfig("openstack", str(path), "mock", "32", nodes, **driver_options)
        driver = OpenStackDriver(config, agents, database_config)
        await driver.fence(1)
        yield driver
        await driver.close()


@pytest.fixture
async def driver(new_driver):
    """It has loaded the hosts once, as a leader has before its first step."""
    await new_driver.list_hosts({})
    return new_driver


async def unpin_all(driver):
    while not await driver.set_cap("33"):
        pass


def get_ids(guests):
    return {guest.guest_id for guest in guests}


async def reserve_moves(driver, *pairs):
    moves = [Move(f"{server.id}>{host}", server.id, server.host, host) for server, host in pairs]
    assert await driver.reserve(moves, cordon=None, owner="test")
    return moves


async def list_refusals(driver, *pairs):
    with pytest.raises(ReservationRefusedError) as error:
        await reserve_moves(driver, *pairs)
    assert await driver.list_migrations() == []
    return error.value.refusals


async def start_migration(driver, server, destination):
    [move] = await reserve_moves(driver, (server, destination))
    await driver.start_migration(move.migration_id, 1100, 0)
    return move.migration_id


async def start_blocked_task(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.wait([task], timeout=1.5)
    assert not task.done()
    return task


@pytest.mark.parametrize(
    "call",
    [
        lambda driver: driver.prepare_reboot("a"),
        lambda driver: driver.get_host("a"),
        lambda driver: driver.list_hosts({"a": 0}),
        lambda driver: driver.list_members(unreachable_only=True),
        lambda driver: driver.cordon("a", "test"),
        lambda driver: driver.uncordon("a", "test"),
        lambda driver: driver.record_baseline("a"),
        lambda driver: unpin_all(driver),
        lambda driver: driver.remove_host("a", powered_off=True),
    ],
)
async def test_failing_cell_is_an_error_and_not_an_empty_cloud(nova, driver, call):
    nova.add_server("a")
    nova.is_cell_down = True
    with pytest.raises(ConnectionError):
        await call(driver)
    assert (await driver.get_version()).cap == "32"


async def test_failing_cell_fails_the_health_check(nova, driver):
    assert await driver.check_cloud() == []
    nova.is_cell_down = True
    assert [blocker.reason for blocker in await driver.check_cloud()] == ["api_unhealthy"]


async def test_servers_that_one_failed_query_omits_are_still_on_their_host(nova, driver):
    server = nova.add_server("a")
    await driver.list_hosts({})
    nova.failing_listings.add("/servers/detail")
    assert get_ids((await driver.list_hosts({}))["a"].guests) == {server.id}
    assert get_ids((await driver.get_host("a")).guests) == {server.id}
    assert json.loads(await driver.record_baseline("a")) == [server.id]
    with pytest.raises(BlockedError, match=server.id):
        await driver.prepare_reboot("a")


async def test_omitted_cell_is_not_fetched_server_by_server(nova, driver):
    for _ in range(300):
        nova.add_server("a")
    nova.failing_listings.add("/servers/detail")
    nova.requests.clear()
    with pytest.raises(ConnectionError, match="listing lacks"):
        await driver.list_hosts({})
    assert len(nova.requests) < 150


REFRESH_REQUESTS = {"GET /servers", "GET /os-server-groups"}


@pytest.mark.parametrize("idle_s", [0, cache_expiry.MAX_IDLE_S + 0.1])
async def test_unchanged_hosts_cost_no_request_of_their_own(nova, driver, idle_s):
    nova.add_server("a")
    revisions = {name: host.revision for name, host in (await driver.list_hosts({})).items()}
    await asyncio.sleep(idle_s)
    nova.requests.clear()
    assert await driver.list_hosts(revisions) == {}
    listings = ["os-services", *["servers/detail"] * 2, "resource_providers", "os-aggregates"]
    requests = [item for item in nova.requests if item not in REFRESH_REQUESTS]
    assert requests == [f"GET /{path}" for path in listings]
    assert len(nova.requests) <= len(listings) + 3  # The groups take two pages.


@pytest.mark.parametrize("path", ["/servers/detail", "/os-migrations"])
async def test_failed_query_does_not_end_a_migration(nova, driver, path):
    server = nova.add_server("a")
    migration_id = await start_migration(driver, server, "b")
    nova.arrive(server)
    nova.failing_listings = {path, "/os-migrations"}
    with pytest.raises(ConnectionError):
        await driver.list_migrations([migration_id])
    nova.failing_listings.clear()
    assert [item.state for item in await driver.list_migrations([migration_id])] == ["running"]
    nova.clean_up_source(server)
    assert [item.state for item in await driver.list_migrations([migration_id])] == ["completed"]
    await driver.prepare_reboot("a")


async def test_unexplained_allocation_blocks_a_reboot_and_no_restart(nova, driver):
    nova.allocate("leak", "a", {"VCPU": 1})
    await driver.cordon("a", "test")
    with pytest.raises(BlockedError, match=r"leak.*placement audit"):
        await driver.prepare_reboot("a")


async def test_soft_deleted_server_does_not_block_a_reboot(nova, driver):
    nova.add_server("a", status="SOFT_DELETED")
    assert (await driver.get_host("a")).guests == ()
    await driver.prepare_reboot("a")


@pytest.mark.parametrize("states", [("MIGRATING", "migrating"), ("RESIZE", "resize_prep")])
async def test_move_to_a_host_blocks_its_restart_and_its_reboot(nova, driver, states):
    server = nova.add_server("b")
    await driver.list_hosts({})
    nova.start_move(server, "a", *states)
    assert get_ids((await driver.list_hosts({}))["a"].incoming) == {server.id}
    assert get_ids((await driver.get_host("a")).incoming) == {server.id}
    with pytest.raises(BlockedError, match=server.id):
        await driver.prepare_reboot("a")
    cordon = await start_blocked_task(driver.cordon("a", "test"))
    nova.arrive(server)
    await cordon


async def test_source_of_an_operators_migration_keeps_the_guest_until_its_cleanup(nova, driver):
    server = nova.add_server("a")
    nova.start_move(server, "b")
    nova.arrive(server)
    [guest] = (await driver.get_host("a")).guests
    assert (guest.guest_id, guest.handoff) == (server.id, False)
    nova.clean_up_source(server)
    assert (await driver.get_host("a")).guests == ()


async def test_unpin_waits_for_a_migration_from_the_host(nova, agents, driver):
    server = nova.add_server("a")
    nova.start_move(server, "d")
    unpin = await start_blocked_task(unpin_all(driver))
    assert agents.unpinned == []
    nova.arrive(server)
    nova.clean_up_source(server)
    await unpin
    assert agents.unpinned == list(HOSTS)


async def test_unpin_stops_at_the_first_host_whose_guests_it_kills(nova, agents, driver):
    server = nova.add_server("a")
    agents.on_unpin = lambda node: setattr(server, "is_guest_running", False)
    with pytest.raises(BlockedError, match=server.id):
        await unpin_all(driver)
    assert agents.unpinned == ["a"]


@pytest.mark.parametrize(
    ("changes", "stopping_user", "is_failure"),
    [
        ({}, "", False),
        ({"status": "ERROR"}, "", True),
        ({"is_guest_running": False}, "", True),
        ({"power_state": 0}, "", True),
        ({"status": "SHUTOFF", "power_state": SHUTDOWN}, None, True),
        ({"task_state": "powering-off", "power_state": SHUTDOWN}, None, True),
        ({"status": "SHUTOFF", "power_state": SHUTDOWN}, "tenant", False),
        ({"task_state": "powering-off", "is_guest_running": False}, "tenant", False),
        ({"status": "HARD_REBOOT", "task_state": "rebooting_hard"}, "", False),
        ({"task_state": "deleting", "is_guest_running": False}, "", False),
    ],
)
@pytest.mark.parametrize("is_listed", [True, False])
async def test_gate_fails_for_a_guest_that_stopped_with_no_request(
    nova, driver, changes, stopping_user, is_failure, is_listed
):
    server = nova.add_server("a")
    server.add_action("stop", "tenant")  # And it was started again.
    baseline = await driver.record_baseline("a")
    vars(server).update(changes)
    if stopping_user != "":
        server.add_action("stop", stopping_user)
    if not is_listed:
        nova.failing_listings.add("/servers/detail")
    blockers = [(item.reason, item.subject) for item in await driver.check_node("a", baseline)]
    assert blockers == [("guest_probe_failed", server.id)] * is_failure


async def test_gate_ignores_guests_that_were_dead_before_or_are_deleted(nova, driver):
    nova.add_server("a", is_guest_running=False)
    deleted = nova.add_server("a")
    baseline = await driver.record_baseline("a")
    del nova.servers[deleted.id]
    assert await driver.check_node("a", baseline) == []


@pytest.mark.parametrize("name", ["VCPU", "DISK_GB"])
async def test_refusal_names_the_resource_and_every_host_that_lacks_it(nova, driver, name):
    server = nova.add_server("a")
    for host in ("b", "c"):
        nova.add_server(host, {name: CAPACITY[name]})
    [refusal] = await list_refusals(driver, (server, "b"))
    assert (refusal.guest_id, refusal.hosts) == (server.id, {"b", "c"})
    assert refusal.detail == f"Placement has no capacity for {name}=1 on b"
    await reserve_moves(driver, (server, "d"))


async def test_refusal_names_only_the_guests_that_no_longer_fit(nova, driver):
    first, second = (nova.add_server("a", {"VCPU": 3}) for _ in range(2))
    nova.add_server("b", {"VCPU": 4})
    [refusal] = await list_refusals(driver, (first, "b"), (second, "b"))
    assert refusal.guest_id == second.id
    assert {"b"} <= refusal.hosts <= {"a", "b"}


def create_drain_planner(driver):
    context = types.SimpleNamespace(
        clock=SystemClock(),
        lossy_hosts=(),
        driver=driver,
        policy=Policy(create_reserve_ratio=0),
        owner="operator",
        unfinished_migrations={},
        deferred_hosts=set(),
        copies_ahead={},
        reboot_duration_s=0,
        create_migration_id=lambda: str(uuid.uuid4()),
    )
    return create_planner(context)


async def list_destinations(driver):
    return {item.move.guest_id: item.move.destination for item in await driver.list_migrations()}


async def test_planner_passes_over_the_best_fits_that_have_no_free_vcpus(nova, driver):
    server = nova.add_server("a")
    for host in ("b", "c"):
        nova.add_server(host, {"VCPU": CAPACITY["VCPU"]})
    assert await create_drain_planner(driver).reserve("a", "all_guests")
    assert await list_destinations(driver) == {server.id: "d"}
    assert nova.requests.count("POST /allocations") == 2


async def test_planner_leaves_a_destination_to_the_guest_that_has_no_other(nova, driver):
    small = nova.add_server("a", {"VCPU": 2, "MEMORY_MB": 1024})
    large = nova.add_server("a", {"VCPU": 4})
    for host, vcpu_count, memory_mib in (("b", 4, 2048), ("c", 6, 512), ("d", 8, 512)):
        nova.add_server(host, {"VCPU": vcpu_count, "MEMORY_MB": memory_mib})
    assert await create_drain_planner(driver).reserve("a", "all_guests")
    assert await list_destinations(driver) == {small.id: "c", large.id: "b"}


async def test_planner_stops_with_the_resource_that_every_host_lacks(nova, driver):
    nova.add_server("a")
    for host in ("b", "c", "d"):
        nova.add_server(host, {"DISK_GB": CAPACITY["DISK_GB"]})
    with pytest.raises(BlockedError, match="no capacity for DISK_GB=1") as error:
        await create_drain_planner(driver).drain("a", "all_guests")
    assert [blocker.reason for blocker in error.value.blockers] == ["insufficient_capacity"]


@pytest.mark.parametrize("member_count", [2, 3, 5])
async def test_planner_spreads_a_soft_anti_affinity_group_as_far_as_it_can(
    nova, driver, member_count
):
    members = [nova.add_server("a").id for _ in range(member_count)]
    nova.groups.append({"id": "group", "policy": "soft-anti-affinity", "members": members})
    assert await create_drain_planner(driver).reserve("a", "all_guests")
    destinations = await list_destinations(driver)
    assert destinations.keys() == set(members)
    assert len(set(destinations.values())) == min(member_count, 3)


async def test_concurrent_update_in_placement_is_no_refusal(nova, driver):
    nova.statuses["POST /allocations"] = 409
    move = Move("move", nova.add_server("a").id, "a", "b")
    assert await driver.reserve([move], cordon=None, owner="test") is False


async def test_forbidden_claim_is_reported(nova, driver):
    nova.statuses["POST /allocations"] = 403
    with pytest.raises(BlockedError, match="POST /allocations: HTTP 403"):
        await reserve_moves(driver, (nova.add_server("a"), "b"))


async def test_server_without_an_allocation_is_reported(nova, driver):
    server = nova.add_server("a")
    del nova.allocations[server.id]
    with pytest.raises(BlockedError, match="heal_allocations"):
        await reserve_moves(driver, (server, "b"))


async def test_forbidden_abort_is_reported(nova, driver):
    server = nova.add_server("a")
    migration_id = await start_migration(driver, server, "b")
    nova.statuses[f"DELETE /servers/{server.id}/migrations/0"] = 403
    with pytest.raises(BlockedError, match="HTTP 403"):
        await driver.cancel_migration(migration_id)


async def test_failed_migration_has_the_schedulers_reason(nova, driver):
    server = nova.add_server("a")
    migration_id = await start_migration(driver, server, "b")
    server.status, server.task_state = "ACTIVE", None
    server.add_action("live-migration", "admin", "No valid host was found.")
    [migration] = await driver.list_migrations([migration_id])
    assert (migration.reason, migration.detail) == (
        "failed",
        "the server is ACTIVE on a: No valid host was found.",
    )


async def test_soft_anti_affinity_holds_while_another_host_has_capacity(nova, driver):
    first, second, peer = (nova.add_server(host) for host in ("a", "a", "b"))
    members = [first.id, second.id, peer.id]
    nova.groups.append({"id": "group", "policy": "soft-anti-affinity", "members": members})
    nova.add_server("d", {"VCPU": CAPACITY["VCPU"]})
    await driver.list_hosts({})
    [refusal] = await list_refusals(driver, (first, "b"), (second, "b"))
    assert (refusal.guest_id, refusal.hosts) == (first.id, {"a", "b", "d"})
    await reserve_moves(driver, (first, "c"), (second, "b"))


async def test_build_that_is_never_scheduled_delays_only_the_first_cordon(
    nova, driver, monkeypatch
):
    monkeypatch.setattr(cordons, "SCHEDULING_TIMEOUT_S", 2)
    monkeypatch.setattr(cordons, "SETTLE_TIMEOUT_S", 5)
    nova.add_server(None, status="BUILD", task_state="scheduling")
    await (await start_blocked_task(driver.cordon("a", "test")))
    monkeypatch.setattr(cordons, "SETTLE_TIMEOUT_S", 0)
    await driver.cordon("b", "test")


async def test_cordon_waits_for_a_build_that_has_claimed_the_host(nova, driver, monkeypatch):
    monkeypatch.setattr(cordons, "SCHEDULING_TIMEOUT_S", 0)
    server = nova.add_server(None, status="BUILD")
    nova.allocate(server.id, "a", server.resources)
    cordon = await start_blocked_task(driver.cordon("a", "test"))
    nova.arrive(server)
    await cordon


async def test_unmanaged_service_fails_the_preflight_and_no_host_load(nova, new_driver):
    nova.add_host("ironic", {"CUSTOM_BAREMETAL": 1})
    nova.services = dict(reversed(nova.services.items()))
    assert (await new_driver.list_hosts({})).keys() == set(HOSTS)
    assert [item.subject for item in await new_driver.check_cloud()] == ["ironic/nova-compute"]


async def test_host_reports_memory_that_was_added(nova, driver):
    nova.set_inventory("a", CAPACITY | {"MEMORY_MB": 16384})
    assert (await driver.list_hosts({}))["a"].memory_mib == 16384


async def test_unpin_returns_after_each_group_of_hosts(agents, driver):
    assert [await driver.set_cap("33") for _ in HOSTS] == [False, False, False, True]
    assert agents.unpinned == list(HOSTS)


async def test_later_listings_fetch_only_the_changed_servers(nova, new_driver, monkeypatch):
    for name in ("MAX_IDLE_S", "MAX_AGE_S"):
        monkeypatch.setattr(cache_expiry, name, 600)
    servers = [nova.add_server(host) for host in HOSTS * 5]
    await new_driver.list_hosts({})
    nova.listed_server_count, nova.requests = 0, []
    servers[0].status = "SUSPENDED"
    guests = (await new_driver.list_hosts({}))["a"].guests
    assert [guest.guest_id for guest in guests if not guest.migratable] == [servers[0].id]
    assert nova.listed_server_count == 3  # The latest change twice, and the one before it.
    assert REFRESH_REQUESTS.isdisjoint(nova.requests)


async def test_stopped_server_moves_cold_and_stays_stopped(nova, driver):
    server = nova.add_server("a", status="SHUTOFF", power_state=SHUTDOWN)
    assert (await driver.get_host("a")).guests[0].migratable
    await reserve_moves(driver, (server, "b"))
    await driver.start_migration(key := f"{server.id}>b", 100, 0)
    states = [(await driver.list_migrations([key]))[0].state for _ in range(2)]
    assert (states, server.host, server.status) == (["running", "completed"], "b", "SHUTOFF")
    await driver.prepare_reboot("a")


@pytest.mark.parametrize(
    ("is_guest_running", "expected"),
    [(True, ("ACTIVE", "cancelled")), (False, ("ERROR", "failed"))],
)
async def test_error_that_follows_an_abort_is_reset_if_the_guest_runs(
    nova, driver, monkeypatch, is_guest_running, expected
):
    monkeypatch.setattr(migrations, "_ABORT_OBSERVATION_S", 600)
    server = nova.add_server("a", is_guest_running=is_guest_running)
    migration_id = await start_migration(driver, server, "b")
    await driver.cancel_migration(migration_id)
    assert (await driver.list_migrations([migration_id]))[0].state == "running"
    server.status = "ERROR"
    [migration] = await driver.list_migrations([migration_id])
    assert (server.status, migration.reason) == expected


async def test_migration_that_does_not_converge_is_aborted(nova, driver, monkeypatch):
    monkeypatch.setattr(migrations, "_ABORT_OBSERVATION_S", 0)
    server = nova.add_server("a")
    await reserve_moves(driver, (server, "b"))
    await driver.start_migration(key := f"{server.id}>b", 100, 0)
    for copied_mib, expected_status in ((4 * 512, "MIGRATING"), (4 * 512 + 1, "ACTIVE")):
        nova.migrations[0]["memory_processed_bytes"] = copied_mib << 20
        await driver.list_migrations()
        assert server.status == expected_status
    assert (await driver.list_migrations([key]))[0].reason == "not_converging"


async def test_zones_and_aggregates_become_pools(nova, driver):
    nova.aggregates += [
        {"hosts": ["a", "b", "c"], "metadata": {"availability_zone": "east"}},
        {"hosts": ["c"], "metadata": {"ssd": "true"}},
        {"hosts": ["a", "d"], "metadata": {}},
    ]
    nova.add_server("a")
    hosts = await driver.list_hosts({})
    zone = "availability_zone=east"
    assert [hosts[name].pool for name in HOSTS] == [zone, zone, f"{zone},ssd=true", "general"]
    assert hosts["a"].guests[0].pool == zone
    assert [hosts[name].zone for name in HOSTS] == ["east", "east", "east", ""]


async def test_destination_without_a_required_trait_is_refused(nova, driver):
    server = nova.add_server("a", extra_specs={"trait:CUSTOM_FAST": "required"})
    nova.traits["a"] = nova.traits["d"] = {"CUSTOM_FAST"}
    await driver.list_hosts({})
    with pytest.raises(ReservationRefusedError, match="CUSTOM_FAST") as caught:
        await reserve_moves(driver, (server, "b"))
    assert caught.value.refusals[0].hosts == {"b", "c"}
    await reserve_moves(driver, (server, "d"))
