"""Two releases side by side. Each test names the kind of fault that broke a real upgrade."""

import importlib.resources

import pytest

from hitless_cloud.compat import cap
from hitless_cloud.compat.schema import BATCH_SEPARATOR
from hitless_cloud.services.messages import (
    ReportGuests,
    ReportPorts,
    ReportRoutes,
    SecurityRule,
    WatchHost,
    WatchPorts,
    WatchRoutes,
)
from tests.support.control_plane import get_tenant_token
from tests.support.waiting import wait_until

NEW_COLUMNS = {2: "label_key, label_value", 3: "priority_number"}
FEATURE_PROBES = {
    2: ("/v1/labels", {"keys": {"a": 1}}, "description", "text"),
    3: ("/v1/priorities", {"min": 7, "max": 7}, "tags", ["text"]),
}
pytestmark = pytest.mark.parametrize("release", [2, 3])


def read_schema_file(release, name):
    return (
        importlib.resources.files(f"hitless_cloud.releases.v{release}") / f"schema/{name}.sql"
    ).read_text()


async def run_schema_file(cloud, release, name):
    async with cloud.database.transaction() as connection:
        await connection.execute(read_schema_file(release, name))


async def run_backfill(cloud, release):
    last_key_sql, batch_sql = read_schema_file(release, "migrate_servers").split(BATCH_SEPARATOR)
    last_key = (await cloud.database.fetch(last_key_sql))[0][0]
    await cloud.database.execute(batch_sql, 0, last_key + 1)


async def start_client(cloud, release):
    api = await cloud.start_api(release)
    return api, cloud.create_client(api, get_tenant_token("alice"))


async def retire_old_release(cloud):
    await cloud.client.aclose()
    await cloud.admin.aclose()
    for service in (cloud.api, cloud.conductor):
        await cloud.stop_service(service)


async def wait_for_acknowledgements(cloud):
    async def is_acknowledged():
        return not await cloud.database.fetch(cap.UNACKNOWLEDGED_SQL)

    await wait_until(is_acknowledged)


@pytest.mark.parametrize(("agent_lag", "conductor_lag"), [(1, 0), (0, 0), (0, 1)])
async def test_every_call_works_at_the_old_cap(create_cloud, release, agent_lag, conductor_lag):
    """Replies are pinned as well as requests, and no handler needs a field of the new format."""
    cloud = await create_cloud(release - 1)
    options = {
        "release": release - agent_lag,
        "conductor": await cloud.start_conductor(release - conductor_lag),
    }
    host = await cloud.add_node("host-0", **options)
    network = await cloud.add_node("network-0", "network", **options)
    rule = {"protocol": "udp", "port_min": 5, "port_max": 6, "source_network": "0.0.0.0/0"}
    guest_id = await cloud.run_server(host, rules=[rule], volume_size_gb=3)
    assert (await host.call(WatchHost(-1))).guests[0].volume.size_gb == 3
    assert (await host.call(WatchPorts(-1))).ports[0].rules == (SecurityRule(**rule),)
    routes = await network.call(WatchRoutes(-1))
    assert routes.routes[0].tunnel_address == "10.2.0.1"
    await network.call(ReportRoutes(routes.revision))
    await host.call(ReportPorts({guest_id: 1}))
    await host.call(ReportGuests(()))
    server = (await cloud.client.get(f"/v1/servers/{guest_id}")).json()
    assert (server["status"], server["rules_applied"]) == ("running", True)


async def test_old_statements_survive_expansion_and_its_undo(create_cloud, release):
    """Prepared statements stay valid, and no new constraint rejects an old server's insert."""
    cloud = await create_cloud(release - 1)
    for name in (None, "expand_servers", "expand_servers_undo", "expand_servers"):
        if name is not None:
            await run_schema_file(cloud, release, name)
        for index in range(8):  # PostgreSQL switches to a generic plan after five executions.
            path = f"/v1/servers/{(await cloud.create_server(label='a=b'))['id']}"
            updated = (await cloud.client.patch(path, json={"priority": index})).json()
            assert (updated["label"], updated["priority"]) == ("a=b", index)
            assert updated in (await cloud.client.get("/v1/servers")).json()["items"]
            assert (await cloud.client.get(path)).json() == updated


async def test_writes_in_either_format_are_read_in_both(create_cloud, release):
    """No trigger overwrites a newer value, and a changed type keeps its meaning for old readers."""
    cloud = await create_cloud(release - 1)
    fields = {"memory_mib": 1, "label": "old=a=b", "priority": 10}
    servers = [await cloud.create_server(**fields)]
    await cloud.client.delete(f"/v1/servers/{(await cloud.create_server())['id']}")
    await run_schema_file(cloud, release, "expand_servers")
    await run_backfill(cloud, release)
    sql = f"SELECT FROM servers WHERE num_nulls({NEW_COLUMNS[release]}) > 0"
    assert await cloud.database.fetch(sql) == []

    # Between the commit of an activation and its last acknowledgement, both formats are in use.
    api, new_client = await start_client(cloud, release)
    await cloud.api.membership.close()
    await cloud.database.execute("UPDATE version_state SET cap = $1, epoch = epoch + 1", release)
    await wait_until(lambda: api.membership.state.cap == release)
    clients = [cloud.client, new_client]
    servers += [(await client.post("/v1/servers", json=fields)).json() for client in clients]
    updates = [{"label": "x=1"}, {"label": ""}, {"priority": 1}, {"priority": 2}, {"name": "n"}]
    for server in servers:
        path = f"/v1/servers/{server['id']}"
        for index, update in enumerate(updates * 2):
            for reader in clients:
                assert (await reader.get(path)).json() == server
            server |= {**update, "revision": server["revision"] + 1}
            assert (await clients[index % 2].patch(path, json=update)).json() == server


async def test_features_follow_the_cap_and_the_contract(create_cloud, release):
    """A feature stays refused when every binary is new but the cap is still old."""
    cloud = await create_cloud(release - 1)
    server = await cloud.create_server(label="a=b", priority=7)
    summary_path, summary, field, value = FEATURE_PROBES[release]
    server_path = f"/v1/servers/{server['id']}"

    async def probe_features(client):
        responses = [
            await client.get(summary_path),
            await client.put(f"{server_path}/{field}", json={field: value}),
        ]
        return [item.json() if item.is_success else item.status_code for item in responses]

    assert await probe_features(cloud.client) == [404, 404]
    await run_schema_file(cloud, release, "expand_servers")
    await run_backfill(cloud, release)
    _, client = await start_client(cloud, release)
    await retire_old_release(cloud)
    assert await probe_features(client) == [503, 503]
    for version, expected in ((release, summary), (release - 1, 503), (release, summary)):
        await cloud.run_operation(cap.move_cap, version)
        await wait_for_acknowledgements(cloud)
        assert await probe_features(client) == [expected, 503]
    await cloud.run_operation(cap.commit_contract, release)
    await wait_for_acknowledgements(cloud)
    await run_schema_file(cloud, release, "contract_servers")
    assert await probe_features(client) == [summary, {field: value}]
    assert (await client.get(f"{server_path}/{field}")).json() == {field: value}
    assert (await client.get(server_path)).json() == server
