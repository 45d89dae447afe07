"""A planned restart of nova-compute interrupts no action that Nova has accepted."""
# ruff: noqa: F811

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError
from hitless_openstack import cordons
from tests.drivers.test_openstack import (  # noqa: F401
    agents,
    driver,
    new_driver,
    nova,
    pytestmark,
    start_blocked_task,
    unpin_all,
)
from tests.drivers.test_openstack_current_state import create_driver  # noqa: F401


async def test_switch_waits_for_a_rebuild_that_precedes_the_lock(nova, driver):
    server = nova.add_server("a")
    await driver.cordon("a", "upgrade")

    def accept_rebuild(request, body):
        if "lock" in (body or ()):
            server.status, server.task_state = "REBUILD", "rebuilding"

    nova.on_request = accept_rebuild
    preparation = await start_blocked_task(driver.prepare_switch("a"))
    while not server.locked:
        await start_blocked_task(asyncio.shield(preparation))
    server.status, server.task_state = "ACTIVE", None
    await preparation


@pytest.mark.parametrize(
    "finish",
    [lambda driver: driver.finish_switch("a"), lambda driver: driver.uncordon("a", "upgrade")],
)
async def test_only_the_locks_of_the_switch_are_removed(nova, driver, finish):
    plain, moved, other = map(nova.add_server, ("a", "a", "b"))
    own = nova.add_server("a", locked=True, locked_reason="the tenant's")
    for host in ("a", "b"):
        await driver.prepare_switch(host)
    assert [server.locked for server in (plain, moved, other, own)] == [True] * 4
    moved.host = "c"
    await finish(driver)
    assert [server.locked for server in (plain, moved, other)] == [False, False, True]
    assert own.locked_reason == "the tenant's"


async def test_task_that_does_not_end_is_named_and_leaves_no_lock(nova, driver, monkeypatch):
    monkeypatch.setattr(cordons, "SETTLE_TIMEOUT_S", 0)
    server = nova.add_server("a", task_state="image_uploading")
    with pytest.raises(BlockedError, match=f"{server.id} is still image_uploading"):
        await driver.prepare_switch("a")
    assert not server.locked
    nova.services["a"]["state"] = "down"
    await driver.prepare_switch("a")


async def test_servers_are_locked_during_the_unpin_of_their_host(nova, agents, driver):
    server = nova.add_server("b")
    lock_states = []
    agents.on_unpin = lambda node: lock_states.append(server.locked)
    await unpin_all(driver)
    assert lock_states == [False, True, False, False]


async def test_next_leader_removes_a_lock_whose_reason_a_task_has_erased(nova, create_driver):
    rebuilt, own = nova.add_server("a"), nova.add_server("a", locked=True)
    await (await create_driver()).prepare_switch("a")
    rebuilt.locked_reason = None
    driver = await create_driver()
    await driver.finish_switch("a")
    assert (rebuilt.locked, own.locked) == (False, True)
    rebuilt.locked = True  # By its tenant.
    await driver.uncordon("a", "upgrade")
    assert rebuilt.locked
