"""Deletion, rules and the ownership of a volume hold on every host that may run a guest."""

import itertools
from unittest import mock

import pytest

from hitless.orchestrator.driver import Move, ReservationRefusedError
from hitless.rpc.peer import RemoteError
from hitless.rpc.tasks import TaskSet
from hitless_cloud.services.compute.guest import GuestController
from hitless_cloud.services.compute.host import HostServices
from hitless_cloud.services.hypervisor.messages import AdvanceMigration, DeleteGuest
from hitless_cloud.services.messages import (
    ABORTED_CODE,
    ReportGuests,
    ReportPorts,
    UnlistedCopy,
    WatchPorts,
    WatchRoutes,
)
from hitless_cloud.services.store import operations, reservations
from tests.control.test_migrations import Fleet
from tests.support.control_plane import get_guests, report_event, report_guest
from tests.support.waiting import wait_until

RULES = [{"protocol": "icmp"}]


@pytest.fixture
async def fleet(cloud):
    fleet = Fleet()
    await fleet.start(cloud)
    await fleet.begin_copy()
    return fleet


async def remove_host(cloud, host, *, powered_off):
    return await cloud.run_operation(operations.remove_host, host, powered_off=powered_off)


async def get_volume_holder(cloud):
    [volume] = (await cloud.client.get("/v1/volumes")).json()["items"]
    return volume["server_id"]


async def get_route_target(fleet):
    [route] = (await fleet.network.call(WatchRoutes(-1))).routes
    return route.tunnel_address


@pytest.mark.parametrize("hosts", list(itertools.permutations(["source", "destination"])))
async def test_volume_is_released_only_when_both_ends_are_powered_off(cloud, fleet, hosts):
    for host in [*hosts, *hosts]:
        guest_ids = await remove_host(cloud, host, powered_off=host == "source")
        assert await get_volume_holder(cloud) == fleet.guest_id
        assert guest_ids == [fleet.guest_id]

    assert await remove_host(cloud, "destination", powered_off=True) == []
    await remove_host(cloud, "source", powered_off=True)
    assert await get_volume_holder(cloud) is None


async def test_source_powered_off_after_the_destination_releases_the_volume(cloud, fleet):
    for host in ("destination", "source"):
        await remove_host(cloud, host, powered_off=True)

    assert await get_volume_holder(cloud) is None


@pytest.mark.parametrize(("state", "expected"), [("running", "aborted"), ("exited", "running")])
async def test_abort_outlasts_a_removed_destination_if_the_source_lost_the_guest(
    cloud, fleet, state, expected
):
    await remove_host(cloud, "destination", powered_off=False)

    for status in ("aborted", "finished"):
        await report_guest(fleet.source, fleet.guest_id, state, "move", status)

    assert await fleet.get_state() == expected


@pytest.mark.parametrize("status", ["copying", "aborted", "switched"])
async def test_deletion_reaches_both_ends_in_every_phase(cloud, fleet, status):
    path = f"/v1/servers/{fleet.guest_id}"
    await cloud.client.put(f"{path}/rules", json={"rules": RULES})
    await fleet.report(fleet.source, status)
    await fleet.source.call(WatchPorts(-1))  # Fills the conductor's cache of rules.

    await cloud.client.delete(path)

    for link in (fleet.source, fleet.destination):
        [port] = (await link.call(WatchPorts(-1))).ports
        assert (port.deleted, port.rules) == (True, ())
        assert (await get_guests(link))[fleet.guest_id].state == "deleted"


async def test_deleted_guest_waits_for_no_network_node(cloud, fleet):
    await fleet.report(fleet.source, "switched")
    await cloud.client.delete(f"/v1/servers/{fleet.guest_id}")

    await cloud.schedule_guests()

    assert await fleet.get_phase() == "completed"


async def test_compute_agent_deletes_a_guest_before_it_follows_the_migration(cloud, fleet):
    await cloud.client.delete(f"/v1/servers/{fleet.guest_id}")
    spec = (await get_guests(fleet.source))[fleet.guest_id]
    host = mock.Mock(HostServices, guests={}, hypervisor=mock.AsyncMock())
    controller = GuestController("source", spec, host, TaskSet(), mock.Mock())

    controller.schedule()

    await wait_until(lambda: not controller.busy)
    requests = [call.args[0] for call in host.hypervisor.call.await_args_list]
    assert requests == [DeleteGuest(fleet.guest_id), AdvanceMigration(spec)]


async def test_route_moves_only_when_the_destination_has_the_rules_of_the_source(cloud, fleet):
    await fleet.destination.call(ReportPorts({fleet.guest_id: 1}))
    await cloud.client.put(f"/v1/servers/{fleet.guest_id}/rules", json={"rules": []})
    await fleet.source.call(ReportPorts({fleet.guest_id: 2}))

    await fleet.report(fleet.source, "switched")
    await fleet.confirm_routes()

    assert await get_route_target(fleet) == fleet.source.registration.node.tunnel_address
    assert await fleet.get_phase() == "switched"
    await fleet.destination.call(ReportPorts({fleet.guest_id: 2}))
    assert await get_route_target(fleet) == fleet.destination.registration.node.tunnel_address
    await fleet.confirm_routes()
    assert await fleet.get_phase() == "completed"


async def test_exited_guest_adds_no_rules_or_user_data_to_its_host(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host, rules=RULES, user_data="text")
    assert (await host.call(WatchPorts(-1))).ports[0].rules

    await report_guest(host, guest_id, "exited")

    assert (await host.call(WatchPorts(-1))).ports[0].rules == ()
    assert (await get_guests(host))[guest_id].user_data == ""


async def test_group_member_on_a_removed_host_keeps_its_rack(cloud):
    group_id = (await cloud.client.post("/v1/groups", json={"scope": "rack"})).json()["id"]
    await cloud.run_server(await cloud.add_node("host-0"), group_id=group_id)
    await cloud.add_node("host-1")
    server_id = (await cloud.create_server(group_id=group_id))["id"]

    for powered_off, expected_host in [(False, None), (True, "host-1")]:
        await remove_host(cloud, "host-0", powered_off=powered_off)
        await cloud.schedule_guests()
        assert (await cloud.get_placement(server_id))["host"] == expected_host


async def test_refused_move_names_the_guest_and_the_removed_host(cloud, create_driver):
    racks = {"removed": "a", "neighbour": "a", "source": "b", "free": "b"}
    hosts = {name: await cloud.add_node(name, rack=rack) for name, rack in racks.items()}
    group_id = (await cloud.client.post("/v1/groups", json={"scope": "rack"})).json()["id"]
    await cloud.run_server(hosts["removed"], group_id=group_id)
    member_id = await cloud.run_server(hosts["source"], group_id=group_id)
    other_move = Move("other", await cloud.run_server(hosts["source"]), "source", "free")
    driver = await create_driver(1)
    await driver.remove_host("removed", powered_off=False)

    with pytest.raises(ReservationRefusedError, match="removed host removed in its rack") as error:
        moves = [other_move, Move("member", member_id, "source", "neighbour")]
        await driver.reserve(moves, cordon=None, owner="test")

    [refusal] = error.value.refusals
    assert (refusal.guest_id, refusal.hosts) == (member_id, {"removed", "neighbour"})
    await cloud.database.execute("DELETE FROM heartbeats")  # As in a failover.
    moves = [other_move, Move("member", member_id, "source", "free")]
    assert await driver.reserve(moves, cordon=None, owner="test")


async def test_returned_destination_learns_that_its_copy_is_aborted(cloud, fleet):
    migration_id = await cloud.database.fetch_value("SELECT id FROM migrations")
    other = await cloud.add_node("other")

    async def report_copy(link, reported_id=migration_id):
        await link.call(ReportGuests(unlisted_copy=UnlistedCopy(fleet.guest_id, reported_id)))

    await remove_host(cloud, "destination", powered_off=False)
    await report_copy(fleet.destination)  # The source may still switch.
    for status in "aborted", "finished":
        await report_guest(fleet.source, fleet.guest_id, "running", migration_id, status)
    await report_copy(other)
    await report_copy(fleet.destination, "lost with its commit")

    with pytest.raises(RemoteError) as error:
        await report_copy(fleet.destination)
    assert error.value.code == ABORTED_CODE


@pytest.mark.parametrize("is_event", [False, True])
async def test_exit_cancels_the_reservation_of_its_guest(cloud, is_event):
    source, _ = await cloud.add_node("source"), await cloud.add_node("destination")
    guest_id = await cloud.run_server(source)
    moves = [Move("move", guest_id, "source", "destination")]
    assert await cloud.run_operation(reservations.reserve, moves, cordon="source", owner="test")

    if is_event:
        await report_event(source, guest_id, "ended")
    else:
        await report_guest(source, guest_id, "exited")

    assert await cloud.run_operation(operations.list_migrations) == []
    assert await cloud.run_operation(operations.is_drained, "source")
