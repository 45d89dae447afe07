"""The OpenStack driver's migration of a canary server, on a mock of Nova."""

# ruff: noqa: F811

import asyncio

import pytest

from hitless_openstack import canary_servers, migration_check
from hitless_openstack.config import CanaryConfig
from tests.drivers.test_openstack import agents, driver, new_driver, nova, pytestmark  # noqa: F401

SUBJECT = "a/canary.migration"


@pytest.fixture
async def listener():
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1") as server:
        yield server


@pytest.fixture
def driver_options(listener, monkeypatch):
    for module in (canary_servers, migration_check):
        monkeypatch.setattr(module, "_POLL_INTERVAL_S", 0.001)
    port = listener.sockets[0].getsockname()[1]
    return {"canary": CanaryConfig("image", "flavor", "network", port, volume_gib=0)}


def run_migrations(nova, get_error=lambda source, destination: None):
    """Each poll of a server advances its migration by one phase. Return the list of moves."""

    def advance_migration(request, body):
        server = nova.servers.get(request.split("/")[2]) if "/servers/" in request else None
        if "os-migrateLive" in (body or ()):
            assert all(item["status"] != "running" for item in nova.migrations)
            moves.append(server.host + body["os-migrateLive"]["host"])
        elif server and server.task_state:
            error = get_error(*moves[-1])
            server.add_action("live-migration", "admin", error)
            if error:
                nova.allocate(server.id, server.host, server.resources)
            nova.arrive(server)
        elif server:
            nova.clean_up_source(server)

    moves, nova.on_request = [], advance_migration
    return moves


async def list_reasons(driver, peers="bc"):
    return [(item.reason, item.subject) for item in await driver.check_migration("a", list(peers))]


@pytest.mark.parametrize(("qemu_version", "expected"), [(0, ["ba", "ab"]), (1, ["ba"])])
async def test_server_returns_unless_the_peer_has_an_older_qemu(
    nova, driver, qemu_version, expected
):
    nova.qemu_versions["a"], moves = qemu_version, run_migrations(nova)
    assert await list_reasons(driver) == []
    assert (moves, nova.servers, nova.allocations) == (expected, {}, {})
    assert await driver.list_migrations() == []


@pytest.mark.parametrize(
    ("failing", "reason", "expected"),
    [
        ({"ba"}, "guest_probe_failed", ["ba", "ba", "cb", "bc"]),
        ({"ab"}, "guest_probe_failed", ["ba", "ab", "ab", "cb", "bc"]),
        ({"ba", "bc"}, "precondition_failed", ["ba", "ba", "cb", "bc", "bc"]),
    ],
)
async def test_failure_is_harm_only_if_other_hosts_succeed(nova, driver, failing, reason, expected):
    moves = run_migrations(nova, lambda *move: "".join(move) in failing and "Connection refused")
    [blocker] = await driver.check_migration("a", ["b", "c"])
    assert (blocker.reason, blocker.subject, moves) == (reason, SUBJECT, expected)
    assert "Connection refused" in blocker.detail
    assert nova.servers == {}


async def test_one_abort_is_tolerated(nova, driver):
    moves = run_migrations(nova, lambda *_: len(moves) == 1 and "Timeout")
    assert await list_reasons(driver) == []
    assert moves == ["ba", "ba", "ab"]


async def test_full_canary_host_is_no_harm(nova, driver):
    run_migrations(nova, lambda _, destination: destination == "a" and "No valid host was found.")
    assert await list_reasons(driver) == [("precondition_failed", SUBJECT)]


async def test_unreachable_guest_is_harm(nova, driver, monkeypatch):
    async def wait_for_connection(self, server):
        if nova.servers[server.id].host == "a":
            raise canary_servers.CanaryError("its first connection exceeded timeout_s")

    monkeypatch.setattr(canary_servers.CanaryServers, "wait_for_connection", wait_for_connection)
    run_migrations(nova)
    assert await list_reasons(driver) == [("guest_probe_failed", SUBJECT)]


async def test_source_is_an_open_host_of_the_same_pool(nova, driver):
    nova.aggregates.append({"hosts": ["b"], "metadata": {"availability_zone": "other"}})
    moves = run_migrations(nova)
    assert (await list_reasons(driver, "b"), moves) == ([], [])
    await driver.cordon("c", "upgrade")
    assert (await list_reasons(driver), moves) == ([], ["da", "ad"])
    await driver.cordon("d", "upgrade")
    assert await list_reasons(driver) == [("precondition_failed", SUBJECT)]


async def test_check_has_no_result_after_the_end_of_the_evidence(nova, driver, monkeypatch):
    async def remove_server(self, server):
        await driver.stop_evidence()
        del nova.servers[server.id]

    monkeypatch.setattr(canary_servers.CanaryServers, "wait_for_connection", remove_server)
    assert await driver.check_migration("a", ["b", "c"]) is None
