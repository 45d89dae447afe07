"""One tenant's valid requests leave the shared resources to the others."""

import asyncio

import pytest

from hitless_cloud.services.api import servers, tenant_queues
from hitless_cloud.services.api.operation import MAX_PAGE_BYTES, ApiError
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import scheduling
from tests.control.test_api import get_error
from tests.support.known_issues import expect_known_issue, mark_known_issue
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
        async with queues.admit_request(tenant):
            await is_released.wait()

    burst = [asyncio.create_task(run_request("alice")) for _ in range(tenant_queues.BURST_COUNT)]
    await asyncio.sleep(0)
    with pytest.raises(ApiError, match="tenant alice has 100 lists"):
        await run_request("alice")
    async with queues.admit_request("bob"):
        is_released.set()
    await asyncio.gather(*burst)
    await run_request("alice")


async def test_host_that_does_not_start_a_guest_is_chosen_last(cloud, monkeypatch):
    monkeypatch.setattr(scheduling, "SLOW_START_S", 0)
    for name in ("host-0", "host-1"):
        await cloud.add_node(name)
    await cloud.create_server(host="host-0")
    await cloud.schedule_guests()
    await cloud.schedule_guests()  # Finds it routed.
    view = scheduling.FleetView()
    view.record_starting_guests(await cloud.database.fetch(scheduling.STARTING_GUESTS_SQL))
    server_ids = [(await cloud.create_server(60))["id"] for _ in range(2)]

    await schedule_guests(cloud.database, view=view)

    assert [(await cloud.get_placement(key))["host"] for key in server_ids] == ["host-1", "host-0"]


async def test_one_tenant_cannot_fill_the_state_of_a_host(cloud, monkeypatch):
    monkeypatch.setattr(scheduling, "MAX_GUESTS_PER_HOST", 2)
    await cloud.add_node("host-0")
    for client in [cloud.client] * 3 + [await cloud.add_tenant("bob")]:
        (await client.post("/v1/servers", json={"memory_mib": 1})).raise_for_status()

    for _ in range(2):
        await cloud.schedule_guests()

    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    assert sorted(item["tenant"] for item in guests if item["host"]) == ["alice", "alice", "bob"]


@mark_known_issue("failed-start-stays-on-its-host")
async def test_guest_that_its_host_does_not_start_moves_to_another(cloud, monkeypatch):
    monkeypatch.setattr(scheduling, "SLOW_START_S", 0)
    await cloud.add_node("host-0")
    server_id = (await cloud.create_server())["id"]
    view = scheduling.FleetView()
    await schedule_guests(cloud.database, view=view)
    await cloud.add_node("host-1")

    for _ in range(3):
        view.record_starting_guests(await cloud.database.fetch(scheduling.STARTING_GUESTS_SQL))
        await schedule_guests(cloud.database, view=view)

    placement = await cloud.get_placement(server_id)
    with expect_known_issue():
        assert placement["host"] == "host-1"


@mark_known_issue("host-state-overflow")
async def test_several_tenants_cannot_fill_the_state_of_a_host(cloud, monkeypatch):
    """One tenant's limit stands for half of the reply that lists a host's rules."""
    monkeypatch.setattr(scheduling, "MAX_GUESTS_PER_HOST", 1)
    await cloud.add_node("host-0")
    for client in [cloud.client, await cloud.add_tenant("bob"), await cloud.add_tenant("carol")]:
        (await client.post("/v1/servers", json={"memory_mib": 1})).raise_for_status()

    await cloud.schedule_guests()

    guests = (await cloud.admin.get("/admin/guests")).json()["items"]
    with expect_known_issue():
        assert sum(item["host"] == "host-0" for item in guests) <= 2
