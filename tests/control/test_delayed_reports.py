"""A report that its sender has abandoned does not act on a later placement of its guest."""

import asyncio

import pytest

from hitless.rpc.peer import Peer
from hitless_cloud.services.store.group_commit import GroupCommitter
from hitless_cloud.services.store.reports import ReportRecorder
from tests.support.control_plane import report_event, report_guest

# The conductor stalls before it reads the guest's row, or after it has confirmed the request.
STALLS = [(ReportRecorder, "_is_already_recorded"), (GroupCommitter, "commit_change")]


async def delay_report(monkeypatch, stall, send_report):
    """Return a function that continues the abandoned report, and waits for its end."""
    has_stalled, may_continue, handlers = asyncio.Event(), asyncio.Event(), []
    original = getattr(*stall)

    async def run_late(*arguments):
        if not has_stalled.is_set():
            has_stalled.set()
            handlers.append(asyncio.current_task())
            await may_continue.wait()
        return await original(*arguments)

    async def finish_report():
        may_continue.set()
        await handlers[0]

    monkeypatch.setattr(*stall, run_late)
    attempt = asyncio.create_task(send_report)
    await has_stalled.wait()
    attempt.cancel()
    await asyncio.wait([attempt])
    return finish_report


async def get_status(cloud, guest_id):
    return await cloud.database.fetch_value("SELECT state FROM guests WHERE id = $1", guest_id)


@pytest.mark.parametrize("stall", STALLS)
@pytest.mark.parametrize(("kind", "state"), [("absent", "running"), ("start_failed", "starting")])
async def test_delayed_event_ignores_the_next_placement(cloud, monkeypatch, stall, kind, state):
    host = await cloud.add_node("host-0")
    guest_id = (await cloud.create_server())["id"]
    await cloud.schedule_guests()
    if kind == "absent":
        await report_event(host, guest_id, "start_failed")
    finish_report = await delay_report(monkeypatch, stall, report_event(host, guest_id, kind))
    await report_event(host, guest_id, kind)
    await report_event(host, guest_id, "not_started")
    await cloud.schedule_guests()
    if state == "running":
        await report_guest(host, guest_id, "running")

    await finish_report()

    assert await get_status(cloud, guest_id) == state


async def test_exit_is_repeated_after_a_concurrent_change_of_its_guest(cloud, monkeypatch):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    confirm_request = Peer.confirm_request

    async def change_guest(peer, timeout_s):
        monkeypatch.setattr(Peer, "confirm_request", confirm_request)
        await cloud.database.execute("UPDATE guests SET dirty_mib_per_s = 1")

    monkeypatch.setattr(Peer, "confirm_request", change_guest)

    await report_guest(host, guest_id, "exited")

    assert await get_status(cloud, guest_id) == "exited"


async def test_exit_is_repeated_after_a_concurrent_change_of_its_route(cloud, monkeypatch):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    attempt_count = 0

    async def change_route_once(peer, timeout_s):
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count == 1:
            await cloud.database.execute("UPDATE routes SET revision = revision - 1")

    monkeypatch.setattr(Peer, "confirm_request", change_route_once)

    await report_guest(host, guest_id, "exited")

    assert attempt_count > 1
    assert await get_status(cloud, guest_id) == "exited"


async def test_rule_updates_do_not_block_the_report_of_an_exit(cloud, monkeypatch):
    host = await cloud.add_node("host-0")
    guest_id = await cloud.run_server(host)
    statuses = []

    async def update_rules(peer, timeout_s):
        rules = [{"protocol": "tcp", "port_min": 1000 + len(statuses), "port_max": 60000}]
        response = await cloud.client.put(f"/v1/servers/{guest_id}/rules", json={"rules": rules})
        statuses.append(response.status_code)

    monkeypatch.setattr(Peer, "confirm_request", update_rules)

    await asyncio.wait_for(report_guest(host, guest_id, "exited"), 60)

    assert set(statuses) == {200}
    assert await get_status(cloud, guest_id) == "exited"
