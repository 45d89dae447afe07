"""An attempt that executes after its retry was answered has no effect."""

import asyncio
import math
import time
import uuid
from types import SimpleNamespace

import pytest

from hitless.database.config import DatabaseUnavailableError, OutcomeUnknownError
from hitless_cloud.services.api import administration, draining, operation, servers, tenant_queues
from hitless_cloud.services.store import cordons
from tests.control.test_api import get_error
from tests.support.control_plane import get_tenant_token, report_guest
from tests.support.waiting import wait_until

KEY = {"Idempotency-Key": "first"}


async def create_resource(cloud, path, **body):
    return (await cloud.client.post(path, json=body)).raise_for_status().json()["id"]


@pytest.fixture
async def references(cloud):
    """A running server's host and ID, and a request for each way to conflict with it."""
    host = await cloud.add_node("host-0")
    volume_id = await create_resource(cloud, "/v1/volumes", size_gb=1)
    group_id = await create_resource(cloud, "/v1/groups")
    server_id = await cloud.run_server(host, volume_id=volume_id, group_id=group_id)
    requests = {
        "delete_volume": ("DELETE", f"/v1/volumes/{volume_id}", None),
        "delete_group": ("DELETE", f"/v1/groups/{group_id}", None),
        "attach_volume": ("POST", "/v1/servers", {"memory_mib": 1, "volume_id": volume_id}),
    }
    return host, server_id, requests


@pytest.mark.parametrize("name", ["delete_volume", "delete_group", "attach_volume"])
async def test_refusal_is_final_for_its_key(cloud, references, name):
    host, server_id, requests = references
    method, path, body = requests[name]
    refusal = await cloud.client.request(method, path, json=body, headers=KEY)
    assert get_error(refusal) == (409, "conflict")
    await cloud.client.delete(f"/v1/servers/{server_id}")
    await report_guest(host, server_id, "deleted")

    delayed = await cloud.client.request(method, path, json=body, headers=KEY)

    assert (delayed.status_code, delayed.content) == (409, refusal.content)
    assert (await cloud.client.request(method, path, json=body)).is_success


@pytest.mark.parametrize("name", ["delete_volume", "delete_group", "attach_volume"])
async def test_reference_of_a_deleted_server_is_a_retryable_refusal(cloud, references, name):
    host, server_id, requests = references
    method, path, body = requests[name]
    await cloud.client.delete(f"/v1/servers/{server_id}")

    refusal = await cloud.client.request(method, path, json=body, headers=KEY)

    assert (refusal.status_code, refusal.headers.get("Retry-After")) == (503, "1")
    await report_guest(host, server_id, "deleted")
    assert (await cloud.client.request(method, path, json=body, headers=KEY)).is_success


async def test_volumes_reflect_a_deletion_at_once(cloud, references):
    host, server_id, _ = references
    for deleted_id in (server_id, await cloud.run_server(host)):
        await cloud.client.delete(f"/v1/servers/{deleted_id}")

    volumes = (await cloud.client.get("/v1/volumes")).json()["items"]

    assert [volume["server_id"] for volume in volumes] == [None]


async def test_retryable_refusal_does_not_resolve_an_unknown_outcome(
    cloud, references, monkeypatch
):
    _, server_id, requests = references
    await cloud.client.delete(f"/v1/servers/{server_id}")
    execute = cloud.api.database.execute_with_barrier
    errors = [OutcomeUnknownError("the statement is still in the network")]

    async def lose_first_statement(*arguments):
        if errors:
            raise errors.pop()
        return await execute(*arguments)

    monkeypatch.setattr(cloud.api.database, "execute_with_barrier", lose_first_statement)
    response = await cloud.client.delete(requests["delete_volume"][1], headers=KEY)

    assert get_error(response) == (503, "outcome_unknown")


async def test_repeated_token_update_has_no_second_effect(cloud):
    async def put_token(token, key):
        headers = {"Idempotency-Key": key}
        return await cloud.admin.put("/admin/tenants/bob", json={"token": token}, headers=headers)

    old_token, new_token = "a" * 16, "b" * 16
    for token, key in [(old_token, "1"), (new_token, "2"), (old_token, "1")]:
        assert (await put_token(token, key)).json() == {"name": "bob"}

    for token, expected_status in [(old_token, 401), (new_token, 200)]:
        response = await cloud.create_client(cloud.api, token).get("/v1/servers")
        assert response.status_code == expected_status


async def test_delayed_report_does_not_revive_an_exited_guest(cloud):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)

    for state in ("exited", "running"):
        await report_guest(host, guest_id, state)

    assert (await cloud.get_placement(guest_id))["status"] == "exited"


async def test_abandoned_uncordon_does_not_commit(cloud, create_driver, monkeypatch):
    await cloud.add_node("host-0")
    driver = await create_driver(1)
    await driver.cordon("host-0", "operator")

    def lose_reply(connection, *arguments, **keywords):
        """The server has executed the change, and has received no COMMIT."""
        connection.terminate()
        raise ConnectionResetError

    monkeypatch.setattr(cordons, "notify_at_commit", lose_reply)
    with pytest.raises(ConnectionError):
        await driver.uncordon("host-0", "operator")

    assert (await driver.get_host("host-0")).cordons == ("operator",)


@pytest.mark.usefixtures("long_lock_timeout")
async def test_update_returns_the_rules_that_committed_before_it(cloud):
    server_id = (await cloud.create_server())["id"]
    async with cloud.database.transaction() as connection:
        await connection.execute("SELECT FROM servers FOR UPDATE")
        update = asyncio.create_task(cloud.client.patch(f"/v1/servers/{server_id}", json={}))
        await wait_until(lambda: cloud.database.fetch("SELECT FROM pg_locks WHERE NOT granted"))
        sql = f"WITH {servers._REPLACE_RULES_SQL} TABLE result"
        await connection.execute(sql, "alice", server_id, "[]", 0)

    assert (await update).json()["rules_revision"] == 2


async def test_key_of_a_404_is_refused_for_another_request(cloud):
    path = f"/v1/volumes/{uuid.uuid4()}"
    first = await cloud.client.delete(path, headers=KEY)
    assert first.status_code == 404

    response = await cloud.client.post("/v1/groups", json={}, headers=KEY)

    assert get_error(response) == (409, "idempotency_key_reused")
    assert (await cloud.client.get("/v1/groups")).json()["items"] == []
    response = await cloud.client.delete(f"/v1/volumes/{uuid.uuid4()}", headers=KEY)
    assert get_error(response) == (409, "idempotency_key_reused")
    assert (await cloud.client.delete(path, headers=KEY)).content == first.content


async def test_collision_with_the_same_tenant_is_no_conflict(cloud, monkeypatch):
    """Without the arbiter, the statement fails as the loser of two concurrent creations can."""
    sql = administration._PUT_TENANT_SQL.replace(
        "ON CONFLICT (name) DO UPDATE SET token_hash = $3", ""
    )
    monkeypatch.setattr(administration, "_PUT_TENANT_SQL", sql)
    body = {"token": get_tenant_token("alice")}

    responses = [
        await cloud.admin.put(f"/admin/tenants/{name}", json=body) for name in ("alice", "bob")
    ]

    assert list(map(get_error, responses)) == [(503, "unavailable"), (409, "conflict")]


async def test_waits_of_a_request_share_one_deadline(cloud, monkeypatch):
    """The queue takes the whole timeout, so no retry follows in a planned switchover."""
    clock, admit_request, attempts = [0.0], tenant_queues.TenantQueues.admit_request, []
    monkeypatch.setattr(
        draining, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + clock[0])
    )
    monkeypatch.setattr(draining.DrainMonitor, "_check_cordon", lambda _: asyncio.sleep(0))

    def admit_late(*arguments):
        clock[0] += draining.SWITCHOVER_TIMEOUT_S
        cloud.api._drain._switchover_expected_until = math.inf
        return admit_request(*arguments)

    async def fail_read(*arguments):
        attempts.append(arguments)
        raise DatabaseUnavailableError("the primary is moving")

    monkeypatch.setattr(tenant_queues.TenantQueues, "admit_request", admit_late)
    monkeypatch.setattr(operation.Call, "read_page", fail_read)

    response = await cloud.client.get("/v1/servers")

    assert (get_error(response), len(attempts)) == ((503, "unavailable"), 1)


async def test_plan_of_a_write_for_a_small_table_uses_the_index_of_the_keys(cloud):
    """Autovacuum first analyzes a table after 50 rows."""
    sql = operation.render_write("result AS (SELECT '' AS body)", 0)
    async with cloud.database.transaction() as connection:
        await connection.execute(f"""
            INSERT INTO idempotency_keys SELECT 'alice', generate_series(1, 50), '', '';
            ANALYZE idempotency_keys; SET LOCAL plan_cache_mode = force_generic_plan;
            PREPARE write AS {sql}""")
        plan = str(await connection.fetch("EXPLAIN EXECUTE write ('alice', 'key', '')"))

    assert "idempotency_keys_pkey" in plan
