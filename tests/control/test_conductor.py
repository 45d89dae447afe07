import asyncio

import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.services import messages
from hitless_cloud.services.messages import (
    GuestReport,
    ReportGuests,
    ReportPorts,
    ReportRoutes,
    Route,
    SecurityRule,
    WatchHost,
    WatchPorts,
    WatchRoutes,
)
from hitless_cloud.services.store import operations
from hitless_cloud.services.store.transactions import change_ledger
from tests.support.control_plane import cordon_node, get_guests, report_guest, uncordon_node


async def test_guest_lifecycle_releases_everything(cloud):
    host = await cloud.add_node("host-0")
    network = await cloud.add_node("network-0", "network")
    server = await cloud.create_server(user_data="seed=1", volume_size_gb=7)
    await cloud.schedule_guests()
    watch = asyncio.create_task(host.call(WatchHost((await host.call(WatchHost(-1))).revision)))
    routes = await network.call(WatchRoutes(-1))
    assert routes.routes == (Route(server["address"], server["floating_address"], "10.2.0.1"),)

    await network.call(ReportRoutes(routes.revision))
    [guest] = (await watch).guests
    assert (guest.state, guest.user_data, guest.volume.size_gb) == ("starting", "seed=1", 7)
    path = f"/v1/servers/{server['id']}"
    for state, claimed_mib in (("running", 10), ("exited", 0)):
        await report_guest(host, server["id"], state)
        assert (await cloud.client.get(path)).json()["status"] == state
        assert (await get_guests(host))[server["id"]].state == "running"  # Never relaunched.
        assert (await cloud.run_operation(operations.get_host, "host-0")).claimed_mib == claimed_mib

    await report_guest(host, server["id"], "deleted")  # Only the tenant can start a deletion.
    await cloud.client.delete(path)
    assert (await get_guests(host))[server["id"]].state == "deleted"
    await report_guest(host, server["id"], "deleted")
    assert await get_guests(host) == {}
    [route] = (await network.call(WatchRoutes(routes.revision))).routes
    assert route.tunnel_address == ""

    await cloud.schedule_guests()
    state = await host.call(WatchHost(-1))
    assert (state.guests, state.erased_volumes) == ((), (guest.volume,))
    await host.call(ReportGuests((), (guest.volume.volume_id,)))
    assert await cloud.database.fetch("SELECT FROM volumes") == []


async def test_rules_are_applied_once_the_host_reports_their_revision(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host, rules=[{"protocol": "icmp"}])
    path = f"/v1/servers/{guest_id}/rules"
    revision = (await host.call(WatchPorts(-1))).revision
    rule = {"protocol": "tcp", "port_min": 1, "port_max": 9, "source_network": "10.0.0.0/8"}
    await cloud.client.put(path, json={"rules": [rule]})
    [port] = (await host.call(WatchPorts(revision))).ports
    assert (port.rules, port.rules_revision) == ((SecurityRule(**rule),), 2)
    for reported_revision, is_applied in ((1, False), (3, False), (2, True), (1, True)):
        await host.call(ReportPorts({guest_id: reported_revision}))
        expected = {"rules": [rule], "rules_revision": 2, "rules_applied": is_applied}
        assert (await cloud.client.get(path)).json() == expected


async def test_only_a_report_that_changes_something_waits_for_the_ledger(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    for report in (
        ReportPorts({guest_id: 1}),
        ReportGuests((GuestReport(guest_id, "running", 1.5, 2.0),)),
    ):
        async with cloud.database.transaction() as connection, change_ledger(connection):
            change = asyncio.create_task(host.call(report))
            assert not (await asyncio.wait([change], timeout=0.2))[0]
        await change
        async with cloud.database.transaction() as connection, change_ledger(connection):
            await host.call(report)


async def test_node_sees_and_changes_only_its_own_guests(cloud):
    host, other = await cloud.add_node("host-0"), await cloud.add_node("host-1")
    network = await cloud.add_node("network-0", "network")
    guest_id = await cloud.run_server(host)
    await network.call(ReportRoutes(1))
    assert await get_guests(other) == {}
    assert (await other.call(WatchPorts(-1))).ports == ()
    await report_guest(other, guest_id, "exited")
    await other.call(ReportPorts({guest_id: 1}))
    server = (await cloud.client.get(f"/v1/servers/{guest_id}")).json()
    assert (server["status"], server["rules_applied"]) == ("running", False)
    await cloud.client.delete(f"/v1/servers/{guest_id}")
    await report_guest(other, guest_id, "deleted")
    assert guest_id in await get_guests(host)
    for link, request in (
        (other, WatchRoutes(-1)),
        (other, ReportRoutes(1)),
        (network, WatchHost(-1)),
    ):
        with pytest.raises(RemoteError, match="needs the role"):
            await link.call(request)


async def test_invalid_report_does_not_fail_its_batch(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    reports = [
        GuestReport(guest_id, "running", 2.5, 4),
        GuestReport("not-an-id", "running"),
        GuestReport(guest_id, "running", float("nan"), 1),
    ]
    results = await asyncio.gather(
        *(host.call(ReportGuests((report,))) for report in reports), return_exceptions=True
    )
    assert [isinstance(result, RemoteError) for result in results] == [False, True, True]
    [guest] = (await cloud.run_operation(operations.get_host, "host-0")).guests
    assert (guest.dirty_mib_per_s, guest.working_set_mib) == (2.5, 4)


async def test_watch_times_out_with_the_same_revision(cloud, monkeypatch):
    host = await cloud.add_node("host-0")
    await cloud.run_server(host)
    state = await host.call(WatchHost(-1))
    monkeypatch.setattr(messages, "WATCH_TIMEOUT_S", 0.05)
    assert await host.call(WatchHost(state.revision)) == messages.HostState(state.revision, ())


async def test_network_node_is_drained_once_it_confirms(cloud):
    host = await cloud.add_node("host-0")
    revision = (await host.call(WatchPorts(-1))).revision
    network = await cloud.add_node("network-0", "network")
    ports = await host.call(WatchPorts(revision))
    assert [gateway.node for gateway in ports.gateways] == ["network-0"]

    routes = await network.call(WatchRoutes(-1))
    await network.call(ReportRoutes(routes.revision))
    await cloud.run_operation(cordon_node, "network-0", "upgrade")
    routes = await network.call(WatchRoutes(routes.revision))
    assert routes.draining
    assert not await cloud.run_operation(operations.is_drained, "network-0")
    await network.call(ReportRoutes(routes.revision))
    assert await cloud.run_operation(operations.is_drained, "network-0")
    await cloud.run_operation(uncordon_node, "network-0", "upgrade")
    assert not (await network.call(WatchRoutes(routes.revision))).draining

    await cloud.run_operation(operations.remove_host, "network-0", powered_off=False)
    assert (await host.call(WatchPorts(ports.revision))).gateways == ()


async def test_deleted_guest_claims_its_memory_until_its_host_reports(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    await cloud.client.delete(f"/v1/servers/{guest_id}")
    assert (await cloud.run_operation(operations.get_host, "host-0")).claimed_mib == 10
    await report_guest(host, guest_id, "deleted")
    assert (await cloud.run_operation(operations.get_host, "host-0")).claimed_mib == 0


async def test_list_hosts_returns_only_changes(cloud):
    host = await cloud.add_node("host-0")
    await cloud.add_node("host-1")
    hosts = await cloud.list_hosts({})
    revisions = {name: item.revision for name, item in hosts.items()}
    assert await cloud.list_hosts(revisions) == {}
    guest_id = await cloud.run_server(host)
    await cloud.run_operation(operations.remove_host, "host-1", powered_off=False)
    hosts = await cloud.list_hosts(revisions)
    assert hosts["host-1"] is None
    assert [guest.guest_id for guest in hosts["host-0"].guests] == [guest_id]


async def test_removed_host_keeps_volumes_until_it_is_powered_off(cloud):
    host = await cloud.add_node("host-0")
    await cloud.add_node("host-1")
    running_id = await cloud.run_server(host)
    starting_id = (await cloud.create_server(host="host-0"))["id"]
    await cloud.schedule_guests()
    server = (await cloud.client.get(f"/v1/servers/{running_id}")).json()
    volume_path = f"/v1/volumes/{server['volume_id']}"
    for powered_off, expected_server_id in ((False, running_id), (True, None)):
        ids = await cloud.run_operation(operations.remove_host, "host-0", powered_off=powered_off)
        assert ids == sorted([running_id, starting_id])
        assert (await cloud.client.get(volume_path)).json()["server_id"] == expected_server_id
    assert (await cloud.get_placement(running_id))["status"] == "lost"
    await cloud.client.delete(f"/v1/servers/{running_id}")
    await cloud.schedule_guests()
    assert (await cloud.get_placement(starting_id))["host"] == "host-1"
    assert (await cloud.client.get(volume_path)).status_code == 200


@pytest.mark.parametrize("cause", ["confirmation", "timeout"])
async def test_host_starts_a_guest_only_after_its_route_is_applied(cloud, cause):
    host = await cloud.add_node("host-0")
    first, second = [await cloud.add_node(f"network-{index}", "network") for index in range(2)]
    guest_id, deleted_id = [(await cloud.create_server())["id"] for _ in range(2)]
    await cloud.schedule_guests()
    await cloud.client.delete(f"/v1/servers/{deleted_id}")
    report = ReportRoutes((await first.call(WatchRoutes(-1))).revision)
    await first.call(report)
    await cloud.schedule_guests()
    before = await host.call(WatchHost(-1))
    assert [(guest.guest_id, guest.state) for guest in before.guests] == [(deleted_id, "deleted")]
    if cause == "confirmation":
        await second.call(report)
    else:
        await cloud.database.execute("UPDATE guests SET unrouted_since = now() - interval '9 s'")
        await cloud.schedule_guests()
    assert (await host.call(WatchHost(before.revision))).revision > before.revision
    await cloud.add_node("network-2", "network")  # It does not hide the guest again.
    assert (await get_guests(host))[guest_id].state == "starting"
