import asyncio
import ssl
import uuid

import msgspec
import pytest

from hitless.database.config import DatabaseUnavailableError, OutcomeUnknownError
from hitless.rpc.peer import split_address
from hitless_cloud.services.api import access, draining, resources
from hitless_cloud.services.store import operations
from tests.support.control_plane import cordon_node, get_tenant_token, uncordon_node
from tests.support.waiting import wait_until


def get_error(response):
    return response.status_code, response.json()["error"]["code"]


@pytest.mark.parametrize("release", [1, 2, 3])
async def test_server_is_created_changed_and_deleted(create_cloud, release):
    client = (await create_cloud(release)).client
    text = "'; DROP TABLE servers; -- {0} é\n=\"\\"
    body = {"memory_mib": 8, "name": text, "label": f"key={text}", "priority": 2**31 - 1}
    response = await client.post("/v1/servers", json=body)
    server = response.json()
    assert response.status_code == 202
    assert server.items() >= {**body, "status": "pending", "revision": 1}.items()
    assert (server["address"], server["floating_address"]) == ("10.64.0.2", "100.64.0.2")
    msgspec.convert(server, resources.Server)
    path = f"/v1/servers/{server['id']}"
    assert (await client.get(path)).json() == server

    for update in ({"label": ""}, {"priority": 0}, {"name": "b", "label": "key="}, {}):
        server |= {**update, "revision": server["revision"] + 1}
        assert (await client.patch(path, json=update)).json() == server
        assert (await client.get("/v1/servers")).json() == {"items": [server], "next": None}

    assert (await client.delete(path)).status_code == 204
    for response in (await client.get(path), await client.patch(path, json={})):
        assert get_error(response) == (404, "not_found")
    assert (await client.get("/v1/servers")).json()["items"] == []


async def test_pages_cover_every_server_once(cloud):
    expected_ids = sorted([(await cloud.create_server())["id"] for _ in range(6)])
    first = (await cloud.client.get("/v1/servers?limit=3")).json()
    second = (await cloud.client.get(f"/v1/servers?limit=3&after={first['next']}")).json()
    assert [server["id"] for server in first["items"] + second["items"]] == expected_ids
    assert second["next"] is None


@pytest.mark.usefixtures("long_lock_timeout")
async def test_concurrent_retries_have_one_effect(cloud):
    async def send_repeatedly(method, path, key, body=None):
        headers = {"Idempotency-Key": key}
        responses = await asyncio.gather(
            *(cloud.client.request(method, path, json=body, headers=headers) for _ in range(6))
        )
        assert len({response.raise_for_status().content for response in responses}) == 1
        return responses[0]

    server = (await send_repeatedly("POST", "/v1/servers", "create", {"memory_mib": 1})).json()
    path = f"/v1/servers/{server['id']}"
    first = await send_repeatedly("PATCH", path, "first", {"priority": 1})
    await send_repeatedly("PATCH", path, "second", {"priority": 2})
    assert (await send_repeatedly("PATCH", path, "first", {"priority": 1})).json() == first.json()
    [server] = (await cloud.client.get("/v1/servers")).json()["items"]
    assert (server["priority"], server["revision"]) == (2, 3)
    assert len((await cloud.client.get("/v1/volumes")).json()["items"]) == 1

    reused = await cloud.client.patch(path, json={}, headers={"Idempotency-Key": "first"})
    assert get_error(reused) == (409, "idempotency_key_reused")
    await send_repeatedly("DELETE", path, "delete")


async def test_tenant_cannot_reach_resources_of_another(cloud):
    headers = {"Idempotency-Key": "shared"}
    body = {"memory_mib": 1}
    server = (await cloud.client.post("/v1/servers", json=body, headers=headers)).json()
    volume = (await cloud.client.post("/v1/volumes", json={"size_gb": 1})).json()
    group = (await cloud.client.post("/v1/groups", json={})).json()
    other = await cloud.add_tenant("bob")
    path = f"/v1/servers/{server['id']}"
    requests = [
        ("PATCH", path, {}),
        ("GET", f"{path}/rules", None),
        ("PUT", f"{path}/rules", {"rules": []}),
        ("POST", "/v1/servers", {**body, "volume_id": volume["id"]}),
        ("POST", "/v1/servers", {**body, "group_id": group["id"]}),
    ]
    for kind, resource in (("servers", server), ("volumes", volume), ("groups", group)):
        requests += [(method, f"/v1/{kind}/{resource['id']}", None) for method in ("GET", "DELETE")]
    for method, url, content in requests:
        assert get_error(await other.request(method, url, json=content)) == (404, "not_found")
    for kind in ("servers", "volumes", "groups"):
        assert (await other.get(f"/v1/{kind}")).json()["items"] == []
    assert (await other.post("/v1/servers", json=body, headers=headers)).json() != server

    for response in (
        await other.get("/v1/servers", headers={"X-Tenant": "alice"}),
        await other.get("/admin/guests"),
        await other.put("/admin/tenants/alice", json={"token": "x" * 20}),
        await other.post("/v1/servers", json={**body, "host": "host-0"}),
    ):
        assert get_error(response) == (403, "forbidden")
    for value in ("", "Bearer", "Bearer wrong", "Basic x"):
        response = await other.get("/v1/servers", headers={"Authorization": value})
        assert get_error(response) == (401, "unauthenticated")


@pytest.mark.usefixtures("long_lock_timeout")
async def test_volume_has_one_server_and_group_outlives_members(cloud):
    volume = (await cloud.client.post("/v1/volumes", json={"size_gb": 5})).json()
    group = (await cloud.client.post("/v1/groups", json={"scope": "rack"})).json()
    body = {"memory_mib": 1, "volume_id": volume["id"], "group_id": group["id"]}
    responses = await asyncio.gather(
        *(cloud.client.post("/v1/servers", json=body) for _ in range(4))
    )
    responses.sort(key=lambda response: response.status_code)
    assert [response.status_code for response in responses] == [202, 409, 409, 409]
    paths = [f"/v1/volumes/{volume['id']}", f"/v1/groups/{group['id']}"]
    for path in paths:
        assert get_error(await cloud.client.delete(path)) == (409, "conflict")
    await cloud.client.delete(f"/v1/servers/{responses[0].json()['id']}")
    await cloud.schedule_guests()
    assert (await cloud.client.get(paths[0])).json() == volume
    for path in paths:
        assert (await cloud.client.delete(path)).status_code == 204
        assert (await cloud.client.get(path)).status_code == 404


async def test_invalid_input_is_refused_with_its_cause(cloud):
    for fields, cause in [
        ({"memory_mib": 0}, "memory_mib"),
        ({"colour": "red"}, "colour"),
        ({"name": "a\0"}, "name"),
        ({"label": "no-separator"}, "label"),
        ({"label": "\n"}, "label"),
        ({"priority": 2**31}, "priority"),
        ({"rules": [{"protocol": "tcp"}]}, "port_min"),
        ({"rules": [{"protocol": "icmp", "source_network": "10.0.0.1/8"}]}, "source_network"),
        ({"rules": [{"protocol": "icmp"}] * 2001}, "rules"),
        ({"volume_id": str(uuid.uuid4()), "volume_size_gb": 1}, "volume_size_gb"),
    ]:
        response = await cloud.client.post("/v1/servers", json={"memory_mib": 1, **fields})
        assert get_error(response) == (400, "invalid_request")
        assert cause in response.json()["error"]["message"]
    for content in (b"", b"[" * 60000, b'{"memory_mib": 1, "name": "\xff"}'):
        assert (await cloud.client.post("/v1/servers", content=content)).status_code == 400
    response = await cloud.client.post("/v1/servers", content=b" " * 330000)
    assert get_error(response) == (413, "body_too_large")
    assert get_error(await cloud.client.get("/v1/servers?limit=1001")) == (400, "invalid_request")
    assert get_error(await cloud.client.put("/v1/servers")) == (405, "method_not_allowed")
    assert get_error(await cloud.client.get("/v2")) == (404, "not_found")
    assert (await cloud.client.get("/v1/servers")).json()["items"] == []


async def test_unterminated_header_is_refused(cloud):
    context = ssl.create_default_context(cafile=cloud.api.config.tls.authority)
    address = split_address(cloud.api.control.api_listen)
    reader, writer = await asyncio.open_connection(*address, ssl=context)
    writer.write(b"GET /health HTTP/1.1\r\nHost: a\r\nLong: " + b"a" * 66000)
    assert b" 400 " in await reader.readline()
    writer.close()


async def test_rate_limit_applies_to_one_tenant(create_cloud, monkeypatch):
    monkeypatch.setattr(access, "REQUESTS_PER_S", 2)
    cloud = await create_cloud()
    other = await cloud.add_tenant("bob")
    responses = await asyncio.gather(*(cloud.client.get("/v1/groups") for _ in range(20)))
    refused = [response for response in responses if response.status_code == 429]
    assert 0 < len(refused) < len(responses)
    assert refused[0].headers["Retry-After"] == "1"
    assert (await other.get("/v1/groups")).status_code == 200


async def test_exhausted_network_refuses_creates_until_a_delete(create_cloud):
    cloud = await create_cloud(private_network="10.64.0.0/29")
    servers = [await cloud.create_server() for _ in range(5)]
    assert [server["address"] for server in servers] == [f"10.64.0.{n}" for n in range(2, 7)]
    response = await cloud.client.post("/v1/servers", json={"memory_mib": 1})
    assert get_error(response) == (503, "addresses_exhausted")
    await cloud.client.delete(f"/v1/servers/{servers[2]['id']}")
    await cloud.schedule_guests()
    assert (await cloud.create_server())["address"] == servers[2]["address"]


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (DatabaseUnavailableError(), (503, "unavailable")),
        (OutcomeUnknownError(), (503, "outcome_unknown")),
        (KeyError(), (500, "internal")),
    ],
)
async def test_only_database_failures_are_retryable(cloud, monkeypatch, error, expected):
    async def fail_statement(*arguments):
        raise error

    with monkeypatch.context() as patch:
        patch.setattr(cloud.api.database, "execute_with_barrier", fail_statement)
        assert get_error(await cloud.client.post("/v1/groups", json={})) == expected


async def test_write_with_an_unconfirmed_commit_is_resolved_by_its_key(cloud, monkeypatch):
    execute = cloud.api.database.execute_with_barrier

    async def lose_confirmation(sql, *arguments):
        rows = await execute(sql, *arguments)
        if "idempotency_keys" in sql:  # A repeat raises before this, on the key.
            raise OutcomeUnknownError("the primary was demoted")
        return rows

    monkeypatch.setattr(cloud.api.database, "execute_with_barrier", lose_confirmation)
    assert (await cloud.client.post("/v1/groups", json={})).status_code == 201
    assert (await cloud.database.fetch("SELECT count(*) FROM groups"))[0][0] == 1


async def test_socket_pass_fails_no_request(cloud):
    """Clients keep their connections alive and never retry."""
    statuses = []
    finished = False

    async def send_requests(keep_alive):
        headers = {} if keep_alive else {"Connection": "close"}
        for _ in range(20000):
            if finished:
                return
            response = await cloud.client.post("/v1/groups", json={}, headers=headers)
            statuses.append(response.status_code)

    senders = [asyncio.create_task(send_requests(index < 6)) for index in range(8)]
    api = cloud.api
    await cloud.admin.aclose()  # Its idle connection would delay the first stop.
    for _ in range(4):
        predecessor, api = api, await cloud.start_api(1, predecessor=api)
        await cloud.stop_service(predecessor)
    finished = True
    await asyncio.gather(*senders)
    assert set(statuses) == {201}
    assert (await cloud.database.fetch("SELECT count(*) FROM groups"))[0][0] == len(statuses)


async def test_cordoned_control_node_is_drained_once_requests_stop(cloud, monkeypatch):
    monkeypatch.setattr(draining, "POLL_INTERVAL_S", 0.02)
    node = cloud.api.context.node

    async def has_health_status(expected):
        return (await cloud.client.get("/health")).status_code == expected

    await cloud.run_operation(cordon_node, node, "upgrade")
    await wait_until(lambda: has_health_status(503))
    for _ in range(15):
        assert (await cloud.client.get("/v1/servers")).status_code == 200
        await asyncio.sleep(draining.QUIET_PERIOD_S / 10)
    assert not await cloud.run_operation(operations.is_drained, node)
    await wait_until(lambda: cloud.run_operation(operations.is_drained, node))
    await cloud.run_operation(uncordon_node, node, "upgrade")
    await wait_until(lambda: has_health_status(200))


@pytest.mark.parametrize("outage", ["planned", "unplanned", "planned_and_too_long"])
@pytest.mark.usefixtures("default_database_timeouts")
async def test_requests_wait_only_for_a_planned_switchover(
    cloud, postgres_server, monkeypatch, outage
):
    monkeypatch.setattr(
        draining, "SWITCHOVER_TIMEOUT_S", 0.3 if outage == "planned_and_too_long" else 30
    )
    if outage != "unplanned":
        await cloud.add_node("control-9", "control")
        await cloud.run_operation(cordon_node, "control-9", "upgrade")
        await wait_until(lambda: cloud.api._drain._switchover_expected_until)
    if outage == "planned":
        cloud.client.timeout = 60  # The server replays the WAL of every earlier test.
    await asyncio.sleep(2 * draining.POLL_INTERVAL_S)
    assert (await cloud.client.get("/health")).status_code == 200

    await asyncio.to_thread(postgres_server.stop)
    try:
        responses = asyncio.gather(
            cloud.client.get("/v1/servers"), cloud.client.post("/v1/groups", json={})
        )
        assert (await cloud.client.get("/health/database")).status_code == 503
        await asyncio.wait([responses], timeout=0.5 if outage == "planned" else 10)
    finally:
        await asyncio.to_thread(postgres_server.start)

    statuses = [response.status_code for response in await responses]
    assert statuses == ([200, 201] if outage == "planned" else [503, 503])


async def test_replaced_token_expires_although_tokens_are_reloaded(cloud, monkeypatch):
    monkeypatch.setattr(access, "TOKEN_CACHE_S", 0.2)
    api = await cloud.start_api(1)
    previous, current = (cloud.create_client(api, t) for t in (get_tenant_token("alice"), "n" * 20))
    assert (await previous.get("/v1/servers")).status_code == 200
    (await cloud.admin.put("/admin/tenants/alice", json={"token": "n" * 20})).raise_for_status()
    assert (await current.get("/v1/servers")).status_code == 200
    await asyncio.sleep(0.2)
    assert (await previous.get("/v1/servers")).status_code == 401
