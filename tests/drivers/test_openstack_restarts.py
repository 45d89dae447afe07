"""A planned restart of nova-compute interrupts no action that Nova has accepted.

The mock of Nova is behind a real HAProxy.
"""
# ruff: noqa: F811

import asyncio
import json
import re
import threading
import types
import urllib.parse

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless.protocol.node_api import StaleEpochError
from hitless_openstack import cordons, proxy_fence
from hitless_openstack.config import OpenStackConfig, OpenStackNode
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.node import holds
from hitless_openstack.node.programs import CommandError
from tests.drivers.hold_proxy import SCRIPT, create_hold_proxy
from tests.drivers.test_openstack import (  # noqa: F401
    HOSTS,
    agents,
    nova,
    pytestmark,
    start_blocked_task,
    unpin_all,
)
from tests.support.waiting import wait_until

SNAPSHOT = {"createImage": {"name": "snapshot"}}


@pytest.fixture
def haproxy(nova, tmp_path, monkeypatch):
    for name in ("_PROXY_TIMEOUT_S", "_REQUESTS_TIMEOUT_S"):
        monkeypatch.setattr(proxy_fence, name, 60)
    with nova.serve() as cloud, create_hold_proxy(tmp_path) as hold_proxy:
        url = urllib.parse.urlsplit(cloud["compute_endpoint_override"])
        hold_proxy.api_address = url.netloc
        hold_proxy.start(url.netloc)
        for service in ("compute", "placement"):
            cloud[f"{service}_endpoint_override"] = f"{hold_proxy.url}/{service}"
        (tmp_path / "clouds.yaml").write_text(json.dumps({"clouds": {"mock": cloud}}))
        yield hold_proxy


@pytest.fixture
async def create_leader(haproxy, agents, tmp_path, database_config):
    drivers = []

    async def create_fenced_driver(sockets=haproxy.sockets, **options):
        nodes = tuple(OpenStackNode(name, "compute", "") for name in HOSTS)
        path = str(tmp_path / "clouds.yaml")
        config = OpenStackConfig(
            "openstack", path, "mock", "32", nodes, proxy_sockets=sockets, **options
        )
        drivers.append(OpenStackDriver(config, agents, database_config))
        await drivers[-1].fence(len(drivers))
        await drivers[-1].get_host("a")
        return drivers[-1]

    yield create_fenced_driver
    for driver in drivers:
        await driver.close()


@pytest.fixture
async def leader(create_leader):
    return await create_leader()


def send_action(haproxy, server_id, body=SNAPSHOT):
    return haproxy.send_request("POST", f"/compute/servers/{server_id}/action", body)


def list_held_ids(haproxy):
    [address] = haproxy.sockets
    listing = holds.run_script_command(address, "show")
    return set(re.findall(r"/servers/(\S+)", listing))


async def test_actions_reach_nova_only_after_the_switch(nova, haproxy, leader):
    snapshotted, locked, other = map(nova.add_server, ("a", "a", "b"))
    await leader.prepare_switch("a")
    snapshot = send_action(haproxy, snapshotted.id)
    assert haproxy.is_delayed(snapshot)
    lock = send_action(haproxy, locked.id, {"lock": {"locked_reason": "the tenant's"}})
    assert send_action(haproxy, other.id).result().is_success
    assert haproxy.send_request("GET", f"/compute/servers/{locked.id}").result().is_success
    assert (snapshotted.task_state, locked.locked) == (None, False)
    await leader.finish_switch("a")
    assert snapshot.result().is_success and lock.result().is_success
    assert (snapshotted.task_state, locked.locked) == ("image_snapshot_pending", True)


async def test_holds_outlast_a_restart_of_haproxy(nova, haproxy, leader):
    held, *_ = map(nova.add_server, ("a", "b", "b"))
    for host in ("b", "a"):
        await leader.prepare_switch(host)
    await leader.finish_switch("b")
    haproxy.start(haproxy.api_address)
    assert list_held_ids(haproxy) == {held.id}
    snapshot = send_action(haproxy, held.id)
    assert haproxy.is_delayed(snapshot)
    await leader.finish_switch("a")
    assert snapshot.result().is_success


@pytest.mark.parametrize("spell", [str.upper, lambda text: text.replace("-", "%2d")])
async def test_late_switch_refuses_each_spelling_of_an_id(nova, haproxy, leader, spell):
    haproxy.start(haproxy.api_address, script=SCRIPT.replace("= 100000,", "= 200,"))
    server = nova.add_server("a")
    await leader.prepare_switch("a")
    response = send_action(haproxy, spell(server.id)).result()
    assert (response.status_code, response.headers["Retry-After"]) == (503, "30")
    assert not any(request.startswith("POST") for request in nova.requests)


async def test_switch_waits_for_a_request_that_precedes_the_hold(nova, haproxy, leader):
    def delay_snapshot(method, path, *arguments):
        if method == "POST":
            has_arrived.set()
            may_continue.wait(60)
        return respond(method, path, *arguments)

    server, has_arrived, may_continue = nova.add_server("a"), threading.Event(), threading.Event()
    respond, nova.respond = nova.respond, delay_snapshot
    snapshot = send_action(haproxy, server.id)
    assert has_arrived.wait(60)
    preparation = asyncio.create_task(leader.prepare_switch("a"))
    await wait_until(lambda: list_held_ids(haproxy))
    await start_blocked_task(asyncio.wait([preparation]))
    may_continue.set()
    assert snapshot.result().is_success
    await start_blocked_task(asyncio.wait([preparation]))
    server.task_state = None
    await preparation


@pytest.mark.parametrize(
    "finish",
    [lambda driver: driver.finish_switch("a"), lambda driver: driver.uncordon("a", "upgrade")],
)
async def test_only_the_next_leader_ends_the_holds_of_a_host(nova, haproxy, create_leader, finish):
    moved, other = map(nova.add_server, ("a", "b"))
    previous = await create_leader()
    for host in ("a", "b", "a"):
        await previous.prepare_switch(host)
    moved.host = "c"
    leader = await create_leader()
    with pytest.raises(StaleEpochError):
        await finish(previous)
    assert list_held_ids(haproxy) == {moved.id, other.id}
    await finish(leader)
    assert list_held_ids(haproxy) == {other.id}


async def test_task_that_does_not_end_is_named_and_leaves_no_hold(
    nova, haproxy, leader, monkeypatch
):
    monkeypatch.setattr(cordons, "SETTLE_TIMEOUT_S", 0)
    monkeypatch.setattr(holds, "list_forwarded_requests", lambda *arguments: set())
    server = nova.add_server("a", task_state="image_uploading")
    with pytest.raises(BlockedError, match=f"{server.id} is still image_uploading"):
        await leader.prepare_switch("a")
    assert not list_held_ids(haproxy)
    nova.services["a"]["state"] = "down"
    await leader.prepare_switch("a")


async def test_servers_are_held_during_the_unpin_of_their_host(nova, haproxy, agents, leader):
    server, held_ids = nova.add_server("b"), []
    agents.on_unpin = lambda node: held_ids.append(list_held_ids(haproxy))
    await unpin_all(leader)
    assert held_ids == [set(), {server.id}, set(), set()]


async def test_unreachable_proxy_stops_the_switch(nova, haproxy, create_leader, tmp_path):
    nova.add_server("a")
    leader = await create_leader((*haproxy.sockets, str(tmp_path / "standby")))
    with pytest.raises(ConnectionError, match="cannot reach the HAProxy"):
        await leader.prepare_switch("a")
    assert not list_held_ids(haproxy)


async def test_unreachable_proxy_keeps_no_hold_on_another(nova, haproxy, create_leader, tmp_path):
    nova.add_server("a")
    await (await create_leader()).prepare_switch("a")
    leader = await create_leader((str(tmp_path / "standby"), *haproxy.sockets))
    with pytest.raises(ConnectionError, match="cannot reach the HAProxy"):
        await leader.finish_switch("a")
    assert not list_held_ids(haproxy)


@pytest.mark.parametrize("is_repeated", [False, True])
async def test_failed_preparation_keeps_only_earlier_holds(
    nova, haproxy, leader, monkeypatch, is_repeated
):
    def fail_listing(*arguments):
        raise CommandError("the HAProxy has failed")

    nova.add_server("a")
    if is_repeated:
        await leader.prepare_switch("a")
    monkeypatch.setattr(holds, "list_forwarded_requests", fail_listing)
    with pytest.raises(ConnectionError, match="has failed"):
        await leader.prepare_switch("a")
    assert bool(list_held_ids(haproxy)) == is_repeated


async def test_uncordon_by_another_owner_keeps_the_holds(nova, haproxy, leader):
    server = nova.add_server("a")
    await leader.cordon("a", "upgrade")
    await leader.prepare_switch("a")
    for owner in ("operator", "failed", "job"):
        await leader.uncordon("a", owner)
    assert list_held_ids(haproxy) == {server.id}


async def test_check_names_what_the_holds_lack(haproxy, create_leader):
    async def list_problems(sockets=haproxy.sockets):
        components = [types.SimpleNamespace(name="nova-compute")]
        manifest = types.SimpleNamespace(release="33", commands=(), components=components)
        leader = await create_leader(sockets)
        return await leader.find_release_problems(types.SimpleNamespace(manifest=manifest))

    assert await list_problems() == []
    assert "needs proxy_sockets" in str(await list_problems(()))
    haproxy.start(haproxy.api_address, rule="")
    assert "backend of nova-api needs `http-request" in str(await list_problems())
    haproxy.start(haproxy.api_address, rule="", script="")
    assert "needs `lua-load`" in str(await list_problems())
