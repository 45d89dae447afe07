"""Servers with thousands of security rules, from the API to a host's desired state."""

import json

from hitless.database.client import Database
from hitless.rpc.peer import MAX_FRAME_BYTES
from hitless_cloud.services.messages import WatchPorts

RULES = [
    {"protocol": "tcp", "port_min": port, "port_max": port, "source_network": "198.151.100.128/25"}
    for port in range(10_000, 12_000)
]


async def test_server_takes_2000_rules(cloud):
    host = await cloud.add_node("host-0")
    path = f"/v1/servers/{await cloud.run_server(host, rules=RULES)}/rules"
    assert (await cloud.client.get(path)).json()["rules"] == RULES
    content = json.dumps({"rules": RULES[::-1]}, indent=2)
    assert (await cloud.client.put(path, content=content)).json()["rules"] == RULES[::-1]
    [port] = (await host.call(WatchPorts(-1))).ports
    assert [rule.port_min for rule in port.rules] == list(range(11_999, 9_999, -1))

    response = await cloud.client.put(path, json={"rules": [*RULES, {"protocol": "icmp"}]})
    assert (response.status_code, "2000" in response.text) == (400, True)


async def test_conductor_reads_only_the_rules_that_changed(cloud, monkeypatch):
    host = await cloud.add_node("host-0")
    changed_id, _ = [await cloud.run_server(host, rules=RULES) for _ in range(2)]
    first = await host.call(WatchPorts(-1))
    await cloud.client.put(f"/v1/servers/{changed_id}/rules", json={"rules": []})
    replies, fetch_value = [], Database.fetch_value

    async def record_reply(*arguments, **keywords):
        replies.append(await fetch_value(*arguments))
        return replies[-1]

    monkeypatch.setattr(Database, "fetch_value", record_reply)
    second = await host.call(WatchPorts(first.revision))
    assert [port.rules for port in second.ports] == [(), first.ports[1].rules]
    assert 0 < sum(map(len, replies)) < 1000


async def test_host_receives_more_rules_than_a_request_can_hold(cloud):
    host = await cloud.add_node("host-0", memory_mib=1000)
    server_count = MAX_FRAME_BYTES // (len(RULES) * 70) + 1
    for _ in range(server_count):
        await cloud.create_server(1, host="host-0")
    await cloud.database.execute("UPDATE guests SET rules = $1", json.dumps(RULES))
    await cloud.schedule_guests()
    ports = (await host.call(WatchPorts(-1))).ports
    assert [len(port.rules) for port in ports] == [len(RULES)] * server_count


async def test_page_ends_early_when_its_servers_have_many_rules(cloud):
    server_count = 3
    server_ids = sorted([(await cloud.create_server())["id"] for _ in range(server_count)])
    await cloud.database.execute("UPDATE guests SET rules = $1", json.dumps(RULES))
    first = (await cloud.client.get("/v1/servers")).json()
    second = (await cloud.client.get("/v1/servers", params={"after": first["next"]})).json()
    third = (await cloud.client.get("/v1/servers", params={"after": second["next"]})).json()
    assert [[item["id"] for item in page["items"]] for page in (first, second, third)] == [
        [server_id] for server_id in server_ids
    ]
    assert third["next"] is None
