"""A superseded leader's request has no effect on Nova, which is behind a real HAProxy."""
# ruff: noqa: F811

import asyncio
import contextlib
import threading

from hitless.protocol.node_api import StaleEpochError
from tests.drivers.test_openstack import agents, nova, pytestmark, start_blocked_task  # noqa: F401
from tests.drivers.test_openstack_restarts import create_leader, haproxy  # noqa: F401


async def cordon_after_takeover(previous, create_successor):
    """`previous` stalls between the confirmation of its epoch and its request."""

    async def send_after_takeover(*arguments):
        await (await create_successor()).uncordon("a", "operator")
        await update_service(*arguments)

    update_service = previous._nova.update_service
    previous._nova.update_service = send_after_takeover
    with contextlib.suppress(StaleEpochError):
        await previous.cordon("a", "operator")


async def test_request_after_a_takeover_is_refused(nova, haproxy, create_leader):
    async def create_successor():
        successor = await create_leader()
        haproxy.start(haproxy.api_address)  # The fence outlasts a restart.
        return successor

    await cordon_after_takeover(await create_leader(), create_successor)
    assert nova.services["a"]["status"] == "enabled"
    await (await create_leader()).cordon("a", "operator")
    assert nova.services["a"]["status"] == "disabled"


async def test_new_leader_waits_for_a_request_in_progress(nova, create_leader):
    def delay_update(method, *arguments):
        if method == "PUT":
            has_arrived.set()
            may_continue.wait(60)
        return respond(method, *arguments)

    has_arrived, may_continue = threading.Event(), threading.Event()
    respond, nova.respond = nova.respond, delay_update
    cordon = asyncio.create_task((await create_leader()).cordon("a", "operator"))
    assert await asyncio.to_thread(has_arrived.wait, 60)
    takeover = await start_blocked_task(create_leader())
    may_continue.set()
    await asyncio.wait([cordon])
    await (await takeover).uncordon("a", "operator")
    assert nova.services["a"]["status"] == "enabled"
