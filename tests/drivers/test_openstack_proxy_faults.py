"""The holds and the fence when HAProxy's machine, a node agent or the database fails."""
# ruff: noqa: F811

import asyncio
import re
import time

import pytest

from hitless.protocol.node_api import StaleEpochError
from hitless_openstack import proxy_fence, server_holds
from hitless_openstack.node import holds
from tests.drivers.hold_proxy import SCRIPT, create_hold_proxy
from tests.drivers.test_openstack import agents, nova, pytestmark  # noqa: F401
from tests.drivers.test_openstack_restarts import (  # noqa: F401
    create_leader,
    haproxy,
    leader,
    list_held_ids,
    send_action,
)
from tests.support.waiting import wait_until

LONG_BOOT_HOLD_SCRIPT = SCRIPT.replace("BOOT_HOLD_S = 10", "BOOT_HOLD_S = 600")


@pytest.fixture(autouse=True)
def shorten_watch_interval(monkeypatch):
    monkeypatch.setattr(proxy_fence, "WATCH_INTERVAL_S", 0.05)


def run_command(haproxy, *arguments):
    return holds.run_script_command(haproxy.sockets[0], *arguments)


def get_epoch(haproxy):
    return int(run_command(haproxy, "show").split()[0])


async def test_holds_and_fence_outlast_a_reboot_without_a_leader(nova, haproxy, leader):
    server = nova.add_server("a")
    await leader.prepare_switch("a")
    await leader.close()
    holds.add_holds(haproxy.sockets, "a/cinder-backup", ["/backups"], 600)
    haproxy.reboot(haproxy.api_address)
    run_command(haproxy, "release", "boot")
    assert haproxy.is_delayed(action := send_action(haproxy, server.id))
    assert holds.has_holds(haproxy.sockets, "a/cinder-backup")
    assert get_epoch(haproxy) == 1
    run_command(haproxy, "release", "a/nova-compute")
    assert action.result().is_success


async def test_leader_restores_the_holds_that_a_power_failure_has_lost(nova, haproxy, leader):
    held, released = nova.add_server("a"), nova.add_server("b")
    synced_state = haproxy.state_path.read_text()
    for host in ("a", "b"):
        await leader.prepare_switch(host)
    await leader.finish_switch("b")
    haproxy.reboot(haproxy.api_address, synced_state, script=LONG_BOOT_HOLD_SCRIPT)
    # This blocks the event loop, so the leader has not restored anything yet.
    assert haproxy.is_delayed(action := send_action(haproxy, held.id))
    await wait_until(lambda: list_held_ids(haproxy) == {held.id}, 60)
    run_command(haproxy, "release", "boot")
    assert send_action(haproxy, released.id).result().is_success
    assert held.task_state is None
    await leader.finish_switch("a")
    assert action.result().is_success


async def test_leader_repeats_a_release_that_a_power_failure_has_lost(nova, haproxy, leader):
    held, released = nova.add_server("a"), nova.add_server("b")
    await leader.finish_switch("a")  # An earlier switch, whose release must not be repeated.
    for host in ("a", "b"):
        await leader.prepare_switch(host)
    synced_state = haproxy.state_path.read_text()
    await leader.finish_switch("b")
    haproxy.reboot(haproxy.api_address, synced_state, script=LONG_BOOT_HOLD_SCRIPT)
    assert list_held_ids(haproxy) == {held.id, released.id}
    await wait_until(lambda: list_held_ids(haproxy) == {held.id}, 60)


async def test_superseded_leader_repeats_no_release(nova, haproxy, leader, create_leader):
    server = nova.add_server("a")
    await leader.finish_switch("a")
    await (await create_leader()).prepare_switch("a")
    with pytest.raises(StaleEpochError):
        await leader._holds.repeat_releases(haproxy.sockets[0], {"a/nova-compute"})
    assert list_held_ids(haproxy) == {server.id}


async def test_state_without_its_end_is_loaded_after_a_boot(nova, haproxy, leader):
    """A file system can write a file's data before its new size."""
    server, _ = nova.add_server("a"), nova.add_server("b")
    await leader.prepare_switch("a")
    await leader.close()
    synced_size = haproxy.state_path.stat().st_size
    holds.add_holds(haproxy.sockets, "b/nova-compute", ["/servers/b"], 600)
    truncated_state = haproxy.state_path.read_text()[:synced_size]
    haproxy.reboot(haproxy.api_address, truncated_state, script=LONG_BOOT_HOLD_SCRIPT)
    assert holds.has_holds(haproxy.sockets, "boot")
    assert (get_epoch(haproxy), list_held_ids(haproxy)) == (1, {server.id})


@pytest.fixture
def standby(haproxy, tmp_path):
    (directory := tmp_path / "standby").mkdir()
    with create_hold_proxy(directory) as hold_proxy:
        hold_proxy.start(haproxy.api_address)
        yield hold_proxy


async def test_backups_are_held_after_a_power_failure_while_another_proxy_holds_them(
    haproxy, standby, create_leader, monkeypatch
):
    def get_expiry_time():
        return int(re.search(r"boot-backups /backups (\d+)", run_command(haproxy, "show"))[1])

    monkeypatch.setattr(proxy_fence, "BACKUP_RENEWAL_S", 5000)
    await create_leader(sockets := haproxy.sockets + standby.sockets)
    synced_state = haproxy.state_path.read_text()
    holds.add_holds(sockets, "a/cinder-backup", ["/backups"], 600)
    haproxy.reboot(haproxy.api_address, synced_state, script=LONG_BOOT_HOLD_SCRIPT)
    first_expiry_time = get_expiry_time()
    assert haproxy.is_delayed(haproxy.send_request("POST", "/v3/backups"))
    await wait_until(lambda: get_expiry_time() > first_expiry_time, 60)
    holds.release_holds(sockets, "a/cinder-backup")

    async def is_renewal_stopped():
        run_command(haproxy, "hold", "boot-backups", "/backups", "600")
        await asyncio.sleep(10 * proxy_fence.WATCH_INTERVAL_S)
        return get_expiry_time() <= time.time() + 600

    await wait_until(is_renewal_stopped, 60)


async def test_commands_during_a_reload_reach_the_new_process(nova, haproxy, leader):
    held, released = nova.add_server("a"), nova.add_server("b")
    await leader.prepare_switch("b")
    with haproxy.reload() as old_process:
        await leader.prepare_switch("a")
        await leader.finish_switch("b")
    old_process.kill()
    old_process.wait()
    assert haproxy.is_delayed(action := send_action(haproxy, held.id))
    assert send_action(haproxy, released.id).result().is_success
    await leader.finish_switch("a")
    assert action.result().is_success


async def test_request_in_the_old_process_follows_a_release(nova, haproxy, leader):
    server = nova.add_server("a")
    await leader.prepare_switch("a")
    with haproxy.reload():
        assert haproxy.is_delayed(action := send_action(haproxy, server.id))
    await leader.finish_switch("a")
    assert action.result().is_success


async def test_hold_of_a_boot_expires_and_a_reload_adds_none(nova, haproxy, leader):
    script = SCRIPT.replace("BOOT_HOLD_S = 10", "BOOT_HOLD_S = 1")
    haproxy.reboot(haproxy.api_address, script=script)
    assert send_action(haproxy, nova.add_server("a").id).result().is_success
    haproxy.start(haproxy.api_address, script=LONG_BOOT_HOLD_SCRIPT)
    assert not holds.has_holds(haproxy.sockets, "boot")


async def test_holds_expire_if_the_switch_never_finishes(nova, haproxy, create_leader, monkeypatch):
    """The orchestrator pauses without `finish_switch` if the node agent dies."""
    monkeypatch.setattr(server_holds, "_PREPARATION_ALLOWANCE_S", 0)
    server = nova.add_server("a")
    await (await create_leader(max_restart_s=1)).prepare_switch("a")
    assert send_action(haproxy, server.id).result().is_success
    assert not list_held_ids(haproxy)


async def test_holds_outlast_the_timeouts_of_a_switch(nova, haproxy, create_leader):
    nova.add_server("a")
    started_at = time.time()
    await (await create_leader(max_restart_s=5000)).prepare_switch("a")
    assert int(run_command(haproxy, "show").split()[-2]) > started_at + 5000 + 300


async def test_late_fence_does_not_reopen_an_epoch(haproxy, leader):
    for epoch in ("7", "6"):
        run_command(haproxy, "fence", epoch)
    assert get_epoch(haproxy) == 7


async def test_leader_ends_its_term_if_haproxy_knows_a_later_epoch(haproxy, leader, create_leader):
    """As after the loss of the database. Each further term raises the epoch by more."""
    run_command(haproxy, "fence", "3")
    with pytest.raises(StaleEpochError):
        await leader.cordon("a", "operator")
    with pytest.raises(StaleEpochError):
        await create_leader()
    await (await create_leader()).cordon("a", "operator")


async def test_proxy_that_missed_the_takeover_is_fenced_on_its_return(
    haproxy, leader, create_leader, tmp_path
):
    address = tmp_path / "unreachable"
    await create_leader((str(address),))
    assert await asyncio.to_thread(get_epoch, haproxy) == 1
    address.symlink_to(haproxy.sockets[0])
    await wait_until(lambda: get_epoch(haproxy) == 2, 60)
