import asyncio
import importlib.resources
import socket

import pytest

from hitless.database.client import Database
from hitless.node.certificates import issuance as certificates
from hitless.rpc.peer import serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat import cap
from hitless_cloud.compat.codec import Codec, Request
from hitless_cloud.compat.dispatch import create_handler
from hitless_cloud.compat.gateway import MembershipGateway
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import NodeDescription, Registration, RegistrationRefusedError
from hitless_cloud.compat.registry import register_member
from tests.support.waiting import wait_until

CODEC = Codec({1: {}, 2: {}})


class Report(Request[int], frozen=True):
    reply_type = int


def build_registration(release, name="a", node="host-0", sole=False):
    description = NodeDescription(node, "host", "127.0.0.1:1")
    return Registration(description, "agent", f"{node}:{name}", release, sole)


@pytest.fixture
async def database(database_config):
    database = Database(database_config)
    async with database.transaction(timeout_s=30) as connection:
        schema = (
            importlib.resources.files("hitless_cloud.compat").joinpath("schema.sql").read_text()
        )
        await connection.execute(schema)
        await connection.execute("INSERT INTO version_state VALUES (true, 1, 1, 1, 1)")
    yield database
    await database.close()


@pytest.fixture
async def create_link(database, tmp_path):
    authority = certificates.create_authority()

    def create_tls_context(name, role, server_side):
        credential = certificates.issue_certificate(authority, name, role)
        config = certificates.write_credential(tmp_path, name, credential, authority.certificate)
        return create_context(config, server_side=server_side)

    async def answer_report(peer, request):
        return 1

    gateway = MembershipGateway(database)
    handler = gateway.wrap(create_handler(CODEC, {Report: answer_report}))
    links = []
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        context = create_tls_context("control-0", "control", True)
        listener = await serve(listening_socket, handler, context)
        addresses = {"control-0": f"127.0.0.1:{listening_socket.getsockname()[1]}"}

    def create(registration):
        context = create_tls_context("host-0", "host", False)
        links.append(ConductorLink(addresses, context, registration, CODEC))
        links[-1].start()
        return links[-1]

    yield create
    for closable in (*links, gateway):
        await closable.close()
    listener.close()


async def run(database, function, *arguments):
    async with database.transaction(timeout_s=30) as connection:
        return await function(connection, *arguments)


async def wait_until_lock_is_awaited(database):
    await wait_until(lambda: database.fetch("SELECT FROM pg_locks WHERE NOT granted"))


async def test_activation_waits_for_a_concurrent_old_registration(database):
    async with database.transaction(timeout_s=30) as connection:
        await register_member(connection, build_registration(1))
        activation = asyncio.create_task(run(database, cap.move_cap, 2))
        await wait_until_lock_is_awaited(database)
    with pytest.raises(cap.VersionChangeRefusedError) as caught:
        await activation
    assert caught.value.members == [("host-0", "agent")]


async def test_old_registration_waits_for_a_concurrent_activation(database):
    async with database.transaction(timeout_s=30) as connection:
        await cap.move_cap(connection, 2)
        registration = asyncio.create_task(run(database, register_member, build_registration(1)))
        await wait_until_lock_is_awaited(database)
    with pytest.raises(RegistrationRefusedError, match="release 1 is outside"):
        await registration


async def test_exited_member_still_holds_the_cap(database):
    await run(database, register_member, build_registration(1))
    await run(database, cap.mark_exited, ["host-0:a"])
    with pytest.raises(cap.VersionChangeRefusedError):
        await run(database, cap.move_cap, 2)
    await run(database, register_member, build_registration(2, "b", sole=True))
    await run(database, cap.move_cap, 2)


async def test_floor_and_contract_wait_for_acknowledgements(database):
    await run(database, register_member, build_registration(2))
    await run(database, cap.move_cap, 2)
    with pytest.raises(cap.VersionChangeRefusedError, match="acknowledged"):
        await run(database, cap.commit_contract, 2)
    await run(database, cap.move_cap, 1)
    with pytest.raises(cap.VersionChangeRefusedError, match="acknowledged"):
        await run(database, cap.lower_floor)
    with pytest.raises(RegistrationRefusedError):
        await run(database, register_member, build_registration(1, "b"))
    await run(database, cap.mark_exited, ["host-0:a"])
    await run(database, cap.lower_floor)
    await run(database, register_member, build_registration(1, "b"))


async def test_cap_cannot_be_lowered_after_contract(database):
    await run(database, cap.move_cap, 2)
    await run(database, cap.commit_contract, 2)
    with pytest.raises(cap.VersionChangeRefusedError, match="contracted"):
        await run(database, cap.move_cap, 1)


async def test_member_acknowledges_only_after_its_pinned_work(database, create_link):
    link = create_link(build_registration(2))
    await link.register(sole=True)
    with link.pin_version():
        await run(database, cap.move_cap, 2)
        await wait_until(lambda: link.state.cap == 2)
        await asyncio.sleep(1.5)  # More than one heartbeat.
        assert await database.fetch(cap.UNACKNOWLEDGED_SQL)

    async def is_acknowledged():
        return not await database.fetch(cap.UNACKNOWLEDGED_SQL)

    await wait_until(is_acknowledged)
    assert await database.fetch("SELECT FROM member_status WHERE reachable")


async def test_removed_member_is_fenced(database, create_link):
    link = create_link(build_registration(1))
    await link.register(sole=True)
    assert await link.call(Report()) == 1
    await run(database, cap.remove_members, "host-0", "agent")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(link.call(Report()), 0.5)
    await wait_until(link.fenced.is_set)
    with pytest.raises(RegistrationRefusedError, match="fenced"):
        await link.register(sole=True)


async def test_member_replaced_by_a_delayed_registration_registers_again(database, create_link):
    await create_link(build_registration(1)).register(sole=True)
    await run(database, register_member, build_registration(1, "dead", sole=True))
    await wait_until(lambda: database.fetch("SELECT FROM members WHERE incarnation = 'host-0:a'"))


async def test_retirement_removes_a_member_whose_registration_is_in_flight(database, create_link):
    link = create_link(build_registration(2, "successor"))
    await link.register(sole=False)
    async with database.transaction(timeout_s=30) as connection:
        await register_member(connection, build_registration(1, "dead"))
        retirement = asyncio.create_task(link.retire_peer("host-0:dead"))
        await asyncio.wait([retirement], timeout=0.5)
    await retirement
    assert not await database.fetch("SELECT FROM members WHERE incarnation = 'host-0:dead'")


async def test_refused_member_registers_after_a_rollback(database, create_link):
    """As on a host that starts the old release from an old disk after the activation."""
    await run(database, cap.move_cap, 2)
    link = create_link(build_registration(1))
    registration = asyncio.create_task(link.register_when_admitted())
    await wait_until(lambda: link.state.floor == 2)
    assert not (await asyncio.wait([registration], timeout=1))[0]
    assert await database.fetch("TABLE members") == []
    await run(database, cap.move_cap, 1)
    await run(database, cap.lower_floor)
    await asyncio.wait_for(registration, 30)
    assert await link.call(Report()) == 1


async def test_member_fenced_by_a_restored_floor_returns_after_a_rollback(database, create_link):
    link = create_link(build_registration(1))
    await link.register(sole=True)
    async with database.transaction(timeout_s=30) as connection:
        await connection.execute("DELETE FROM members")
        await cap.move_cap(connection, 2)
    await wait_until(link.fenced.is_set, timeout_s=60)
    call = asyncio.create_task(link.call(Report()))
    await run(database, cap.move_cap, 1)
    await wait_until(lambda: link.state.cap == 1, timeout_s=60)
    assert link.fenced.is_set()
    assert not call.done()
    await run(database, cap.lower_floor)
    assert await asyncio.wait_for(call, 60) == 1
    assert not link.fenced.is_set()


async def test_certificate_cannot_register_another_node(create_link):
    with pytest.raises(RegistrationRefusedError, match="not one of node host-0"):
        await create_link(build_registration(1, node="host-1")).register(sole=True)
