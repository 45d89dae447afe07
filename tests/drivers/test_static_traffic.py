"""The static driver keeps a role in service, drains its nodes, and probes `health_url`."""

import asyncio
import contextlib
import os
import signal

import pytest

from hitless.drivers.static import health
from hitless.orchestrator.driver import BlockedError
from tests.drivers.static_fleet import NAMES
from tests.drivers.test_static import POLICY, wait_for_state
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)


@contextlib.asynccontextmanager
async def serve_health(fleet, write_response, suffix="", credentials=""):
    async def handle_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await reader.readuntil(b"\r\n\r\n")
            await write_response(writer)

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        fleet.driver_table["health_url"] = f"http://{credentials}127.0.0.1:{port}/{suffix}"
        yield


def write_status(writer, code):
    writer.write(b"HTTP/1.1 %d Status\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % code)


async def stage_release(fleet, bundle):
    await fleet.agents[fleet.node].create_client(1).stage(fleet.node, bundle)


async def test_drain_of_another_release_runs_if_the_own_has_none(fleet, elect_leader):
    fleet.add_bundle("1", omitted=["host.drain"])
    await stage_release(fleet, fleet.bundle)
    await (await elect_leader()).cordon(fleet.node, "upgrade")
    assert fleet.list_events(fleet.node) == ["1 host.cordon", "2 host.drain"]


async def test_drain_of_a_release_outside_the_operation_does_not_run(fleet, elect_leader):
    fleet.add_bundle("1", omitted=["host.drain"])
    fleet.operation_releases = ("1", "3")
    await stage_release(fleet, fleet.bundle)
    await (await elect_leader()).cordon(fleet.node, "upgrade")
    assert fleet.list_events(fleet.node) == ["1 host.cordon"]


SERVICE = {
    "name": "service",
    "roles": ["host"],
    "command": ["sleep", "600"],
    "readiness_command": ["true"],
}
EXPORTER = SERVICE | {"name": "exporter", "readiness_command": ["test", "!", "-e", "{marker}"]}


@pytest.mark.parametrize("first_manifest_keys", [{"components": [SERVICE, EXPORTER]}])
async def test_node_with_a_dead_component_still_counts_as_the_last(fleet, elect_leader):
    driver = await elect_leader()
    for agent in fleet.agents.values():
        pid = (await agent.wait_until_settled())["exporter"].pid
        (agent.directory / "marker").touch()
        os.kill(pid, signal.SIGKILL)

    async def have_exporters_failed():
        return len(await driver.list_members(unreachable_only=True)) == len(NAMES)

    await wait_until(have_exporters_failed)
    await driver.cordon("node-1", "operator")
    with pytest.raises(BlockedError, match="last node of role host that serves"):
        await driver.cordon("node-0", "operator")


async def test_concurrent_cordons_leave_one_node_in_service(fleet, elect_leader):
    driver = await elect_leader()
    calls = (driver.cordon(name, "operator") for name in NAMES)
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert sorted(isinstance(result, BlockedError) for result in results) == [False, True]


async def test_release_without_a_drain_does_not_excuse_a_failed_one(fleet, elect_leader):
    await stage_release(fleet, fleet.add_bundle("2", omitted=["host.drain"]))
    (fleet.directory / "failing-host.drain").touch()
    with pytest.raises(BlockedError, match=r"host\.drain of release 1 failed"):
        await (await elect_leader()).cordon(fleet.node, "upgrade")


async def test_dead_node_does_not_count_as_in_service(fleet, elect_leader):
    driver = await elect_leader()
    await fleet.stop_node()
    with pytest.raises(BlockedError, match="last node of role host that serves"):
        await driver.cordon("node-1", "upgrade")
    assert fleet.list_events("node-1") == []


@pytest.mark.parametrize(("owner", "kept_owner"), [("operator", "operator"), ("upgrade", "failed")])
async def test_removed_node_returns_with_its_cordon(fleet, elect_leader, owner, kept_owner):
    driver = await elect_leader()
    await driver.cordon(fleet.node, owner)
    for expected_cordons in ((kept_owner,), ()):
        fleet.write_inventory(["node-1"])
        await driver.remove_host(fleet.node, powered_off=False)
        fleet.write_inventory(NAMES)
        driver = await elect_leader()
        assert (await driver.get_host(fleet.node)).cordons == expected_cordons
        await driver.uncordon(fleet.node, kept_owner)
        assert not await fleet.is_cordoned()


async def test_only_node_is_uncordoned_although_health_url_needs_it(fleet, start_orchestrator):
    async def write_response(writer):
        write_status(writer, 503 if await fleet.is_cordoned() else 200)

    fleet.write_inventory([fleet.node])
    async with serve_health(fleet, write_response):
        orchestrator = await start_orchestrator(driver := await fleet.create_driver(1))
        await orchestrator.apply("2", POLICY, actor="test")
        await wait_for_state(orchestrator, "ready_to_finalize")
        assert not await fleet.is_cordoned()
        await driver.cordon(fleet.node, "operator")
        assert [item.reason for item in await driver.check_cloud()] == ["api_unhealthy"]


async def test_blocker_has_no_secret_of_health_url(fleet, elect_leader):
    async def write_response(writer):
        write_status(writer, 503)

    async with serve_health(fleet, write_response, "secret?token=secret", "probe:secret@"):
        [blocker] = await (await elect_leader()).check_cloud()
    assert "HTTP 503" in blocker.detail
    assert "secret" not in repr(blocker)


async def test_endless_response_of_health_url_is_a_failure(fleet, elect_leader, monkeypatch):
    async def write_response(writer):
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        for _ in range(1000):
            writer.write(b"x")
            await writer.drain()
            await asyncio.sleep(0.01)

    monkeypatch.setattr(health, "_REQUEST_TIMEOUT_S", 0.5)
    async with serve_health(fleet, write_response):
        [blocker] = await (await elect_leader()).check_cloud()
    assert "no complete response" in blocker.detail
