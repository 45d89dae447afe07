"""One tenant's valid requests leave the shared resources to the others."""

import asyncio
import json
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hitless.rpc.peer import MAX_REPLY_BYTES
from hitless_cloud.services import limits
from hitless_cloud.services.api import servers, tenant_queues
from hitless_cloud.services.api.operation import MAX_PAGE_BYTES, ApiError
from hitless_cloud.services.messages import (
    GuestSpec,
    HostState,
    Port,
    PortState,
    ReportPorts,
    SecurityRule,
    VolumeSpec,
    WatchPorts,
)
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import (
    desired_state,
    fleet_view,
    reservations,
    scheduling,
)
from tests.control.test_api import get_error
from tests.support.control_plane import get_guests, import_release, report_event, report_guest
from tests.support.waiting import wait_until


async def test_volume_beyond_the_storage_server_is_refused(cloud):
    size_gb = 16000 * 2**30 // 10**9 + 1
    requests = {
        "/v1/volumes": {"size_gb": size_gb},
        "/v1/servers": {"memory_mib": 1, "volume_size_gb": size_gb},
    }
    for path, body in requests.items():
        assert get_error(await cloud.client.post(path, json=body)) == (400, "invalid_request")

    volume = (await cloud.client.post("/v1/volumes", json={"size_gb": size_gb - 1})).json()
    await cloud.database.execute("UPDATE volumes SET size_gb = $1", size_gb)
    body = {"memory_mib": 1, "volume_id": volume["id"]}
    assert get_error(await cloud.client.post("/v1/servers", json=body)) == (409, "conflict")


async def test_pages_are_bounded_in_escaped_bytes(cloud):
    user_data = "\N{NO-BREAK SPACE}" * 4096
    server_ids = [(await cloud.create_server(user_data=user_data))["id"] for _ in range(20)]

    first = await cloud.client.get("/v1/servers")
    second = await cloud.client.get("/v1/servers", params={"after": first.json()["next"]})

    assert MAX_PAGE_BYTES * 0.9 < len(first.content) < MAX_PAGE_BYTES + 1000
    items = first.json()["items"] + second.json()["items"]
    assert [item["id"] for item in items] == sorted(server_ids)


async def test_pending_servers_are_limited_for_each_tenant(create_cloud, monkeypatch):
    monkeypatch.setattr(servers, "MAX_PENDING_SERVER_COUNT", 2)
    cloud, body = await create_cloud(), {"memory_mib": 1}
    for _ in range(2):
        await cloud.create_server()

    assert get_error(await cloud.client.post("/v1/servers", json=body)) == (429, "rate_limited")
    assert (await (await cloud.add_tenant("bob")).post("/v1/servers", json=body)).is_success


@pytest.mark.usefixtures("default_database_timeouts")
async def test_rule_updates_that_wait_for_a_lock_leave_connections_to_other_tenants(cloud):
    path = f"/v1/servers/{(await cloud.create_server())['id']}/rules"
    other = await cloud.add_tenant("bob")
    async with cloud.database.transaction(timeout_s=30) as connection:
        await connection.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        await connection.execute("SELECT FROM guests FOR UPDATE")
        updates = [
            asyncio.create_task(cloud.client.put(path, json={"rules": []})) for _ in range(8)
        ]
        sql = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        await wait_until(lambda: cloud.database.fetch_value(sql))
        waiter_counts = []
        while not all(update.done() for update in updates) and len(waiter_counts) < 20:
            waiter_counts.append(await cloud.database.fetch_value(sql))
            assert (await other.get("/v1/servers")).is_success
    await asyncio.gather(*updates)

    assert max(waiter_counts) <= tenant_queues.CONCURRENCY


async def test_queue_admits_a_burst_and_refuses_a_lasting_backlog():
    queues, is_released = tenant_queues.TenantQueues(), asyncio.Event()

    async def run_request(tenant):
        async with queues.admit_request(tenant, time.monotonic() + 60):
            await is_released.wait()

    burst = [asyncio.create_task(run_request("alice")) for _ in range(tenant_queues.BURST_COUNT)]
    await asyncio.sleep(0)
    with pytest.raises(ApiError, match="tenant alice has 100 lists"):
        await run_request("alice")
    async with queues.admit_request("bob", time.monotonic() + 60):
        is_released.set()
    await asyncio.gather(*burst)
    await run_request("alice")


async def test_host_that_does_not_start_a_guest_is_chosen_last(cloud, monkeypatch):
    monkeypatch.setattr(fleet_view, "SLOW_START_S", 0)
    for name in ("host-0", "host-1"):
        await cloud.add_node(name)
    await cloud.create_server(host="host-0")
    await cloud.schedule_guests()
    await cloud.schedule_guests()  # Finds it routed.
    view = fleet_view.FleetView(cloud.database)
    view.record_starting_guests(await cloud.database.fetch(fleet_view.STARTING_GUESTS_SQL))
    server_ids = [(await cloud.create_server(60))["id"] for _ in range(2)]

    await schedule_guests(cloud.database, view=view)

    assert [(await cloud.get_placement(key))["host"] for key in server_ids] == ["host-1", "host-0"]


async def test_one_tenant_cannot_fill_the_state_of_a_host(cloud, monkeypatch):
    monkeypatch.setattr(fleet_view, "MAX_GUESTS_PER_HOST", 2)
    await cloud.add_node("host-0")
    for client in [cloud.client] * 3 + [await cloud.add_tenant("bob")]:
        (await client.post("/v1/servers", json={"memory_mib": 1})).raise_for_status()

    for _ in range(2):
        await cloud.schedule_guests()

    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    assert sorted(item["tenant"] for item in guests if item["host"]) == ["alice", "alice", "bob"]


async def test_guest_that_its_host_does_not_start_moves_to_another(cloud, monkeypatch):
    monkeypatch.setattr(fleet_view, "SLOW_START_S", 0)
    host, view = await cloud.add_node("host-0"), fleet_view.FleetView(cloud.database)
    server_id = (await cloud.create_server())["id"]
    pinned_id = (await cloud.create_server(host="host-0"))["id"]

    async def report_and_schedule(kind):
        for guest_id in (server_id, pinned_id) if kind else ():
            await report_event(host, guest_id, kind)
        for _ in ("placed", "routed"):
            await schedule_guests(cloud.database, view=view)
        return {key: guest.state for key, guest in (await get_guests(host)).items()}

    await report_and_schedule(None)
    view.record_starting_guests(await cloud.database.fetch(fleet_view.STARTING_GUESTS_SQL))
    view.record_starting_guests([])
    other = await cloud.add_node("host-1")
    await asyncio.sleep(0.01)  # The view caches the responsive hosts.

    assert (await report_and_schedule("not_started"))[server_id] == "starting"
    assert (await report_and_schedule("start_failed"))[server_id] == "running"
    assert await get_guests(other) == {}
    assert await report_and_schedule("not_started") == {pinned_id: "starting"}
    assert (await get_guests(other))[server_id].state == "starting"


async def test_guest_that_starts_while_it_is_given_back_stays(cloud):
    host = await cloud.add_node("host-0")
    server_id = (await cloud.create_server())["id"]
    await cloud.schedule_guests()

    await report_event(host, server_id, "start_failed")
    await report_guest(host, server_id, "running")
    await report_event(host, server_id, "not_started")

    placement = await cloud.get_placement(server_id)
    assert (placement["host"], placement["status"]) == ("host-0", "running")


@pytest.mark.parametrize("limit", ["MAX_CLAIM_COUNT_PER_HOST", "MAX_ROW_COUNT_PER_HOST"])
async def test_several_tenants_cannot_fill_the_state_of_a_host(cloud, monkeypatch, limit):
    monkeypatch.setattr(limits, limit, 2)
    await cloud.add_node("host-0")
    for client in [cloud.client, await cloud.add_tenant("bob"), await cloud.add_tenant("carol")]:
        (await client.post("/v1/servers", json={"memory_mib": 1})).raise_for_status()
    await cloud.create_server(host="host-0")

    await cloud.schedule_guests()

    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    assert sum(item["host"] == "host-0" for item in guests) == 2


async def test_stale_proposal_does_not_exceed_the_guests_of_a_host(cloud, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CLAIM_COUNT_PER_HOST", 1)
    await cloud.run_server(await cloud.add_node("host-0"))
    await cloud.create_server()
    [pending] = await cloud.run_operation(scheduling.list_pending_guests, 0, "")

    assert not await cloud.run_operation(scheduling.place_guests, {pending.guest: "host-0"})


async def test_migrations_do_not_exceed_the_guests_of_a_host(cloud, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CLAIM_COUNT_PER_HOST", 2)
    source, destination = await cloud.add_node("host-0"), await cloud.add_node("host-1")
    await cloud.run_server(destination)
    route = {"source": "host-0", "destination": "host-1"}
    moves = [
        SimpleNamespace(migration_id=key, guest_id=await cloud.run_server(source), **route)
        for key in "ab"
    ]

    assert not await cloud.run_operation(reservations.reserve, moves, cordon=None, owner="")
    [refusal] = await cloud.run_operation(reservations.explain_refused_moves, moves)
    assert refusal[:2] == (moves[1].guest_id, {"host-1"})
    assert await cloud.run_operation(reservations.reserve, moves[:1], cordon=None, owner="")


@pytest.mark.parametrize("release", [1, 2, 3, 4])
def test_largest_state_of_a_host_fits_a_reply(release):
    codec, address, key = import_release(release, "messages").CODEC, "255.255.255.255", "0" * 36
    rules = (SecurityRule("icmp", 65535, 65535, f"{address}/32"),) * limits.MAX_RULE_COUNT
    volume = VolumeSpec(key, limits.MAX_VOLUME_SIZE_GB, f"{'h.' * 126}h:65535", key)
    port = Port(key, address, (), 2**53)
    guest = GuestSpec(key, limits.MAX_MEMORY_MIB, address, volume, "", "running")

    for exited, running in (
        (PortState(0, (port,), ()), PortState(0, (replace(port, rules=rules),), ())),
        (HostState(0, (guest,)), HostState(0, (replace(guest, user_data="x" * (16 << 10)),))),
    ):
        byte_count = len(codec.encode(exited, release)) * limits.MAX_ROW_COUNT_PER_HOST
        byte_count += len(codec.encode(running, release)) * limits.MAX_CLAIM_COUNT_PER_HOST
        assert byte_count < MAX_REPLY_BYTES * 0.95


async def test_long_rule_lists_are_read_in_pages_and_sent_until_applied(cloud, monkeypatch):
    monkeypatch.setattr(desired_state, "MAX_REPEATED_RULE_COUNT", 0)
    monkeypatch.setattr(desired_state, "_RULE_PAGE_SIZE", 2)
    host, rule_count = await cloud.add_node("host-0"), desired_state.MAX_INLINE_RULE_COUNT + 1
    large_ids = [
        await cloud.run_server(host, rules=[{"protocol": "icmp"}] * (rule_count + index))
        for index in range(3)
    ]
    small_id = await cloud.run_server(host, rules=[{"protocol": "icmp"}])
    first = await host.call(WatchPorts(-1))
    assert [len(port.rules) - rule_count for port in first.ports[:3]] == [0, 1, 2]
    assert (
        len(await cloud.database.fetch_value(desired_state._PORT_STATE_SQL, "host-0", "{}")) < 2000
    )

    await host.call(ReportPorts(dict.fromkeys(large_ids[:2], 1)))
    await cloud.client.delete(f"/v1/servers/{large_ids[1]}")
    second = await host.call(WatchPorts(first.revision))

    assert [port.guest_id for port in second.ports] == [*large_ids[1:], small_id]
    assert second.ports[1] == first.ports[2]
    assert (await host.call(WatchPorts(first.revision))).ports[0] == first.ports[0]


@pytest.mark.parametrize("rule_count", [1, 500])
async def test_only_requests_for_a_large_server_are_queued(cloud, monkeypatch, rule_count):
    body = {"memory_mib": 1, "rules": [{"protocol": "icmp"}] * rule_count}
    path = f"/v1/servers/{(await cloud.client.post('/v1/servers', json=body)).json()['id']}"
    await cloud.client.get(path)
    monkeypatch.setattr(tenant_queues, "MAX_REQUEST_COUNT", 0)
    monkeypatch.setattr(tenant_queues, "BURST_COUNT", 0)
    content = json.dumps(body, indent=4)

    responses = [
        await cloud.client.get(path),
        await cloud.client.patch(path, json={}),
        await cloud.client.post("/v1/servers", content=content),
    ]

    expected = [200, 200, 202] if rule_count == 1 else [429] * 3
    assert [response.status_code for response in responses] == expected


async def test_large_body_is_not_parsed_before_its_turn(cloud, monkeypatch):
    monkeypatch.setattr(tenant_queues, "MAX_REQUEST_COUNT", 0)
    monkeypatch.setattr(tenant_queues, "BURST_COUNT", 0)

    response = await cloud.client.post("/v1/servers", content=b"x" * 20_000)

    assert get_error(response) == (429, "rate_limited")


async def test_agent_that_is_replaced_while_it_gives_a_guest_back_loses_no_server(cloud):
    host = await cloud.add_node("host-0")
    server_id = (await cloud.create_server())["id"]
    await cloud.schedule_guests()
    await report_event(host, server_id, "start_failed")

    placements = []
    for _ in ("first report", "its repeat after the next placement"):
        await report_event(host, server_id, "absent")
        placements.append(await cloud.get_placement(server_id))
        await cloud.schedule_guests()

    expected = [("pending", None), ("starting", "host-0")]
    assert [(item["status"], item["host"]) for item in placements] == expected
