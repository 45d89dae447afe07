import asyncio
import fcntl
import signal
import subprocess
from pathlib import Path

import pytest

from hitless_cloud.services.hypervisor.messages import DeleteGuest, StartGuest
from tests.hypervisor.faults import ECHO_CALLS, inject_kill_after_call, inject_signal
from tests.hypervisor.host import NBD_PORT, build_spec
from tests.hypervisor.load import collect_replies_across_crash, run_checked_load
from tests.support.waiting import wait_until


async def test_upgrade_and_rollback_lose_nothing(host, specs):
    async with run_checked_load(host, specs):
        for release in (2, 3, 2, 1, 2, 1):
            previous_pid = await host.get_hypervisor_pid()
            assert (await host.switch_release(release)).state == "succeeded"
            await wait_until(lambda pid=previous_pid: not Path(f"/proc/{pid}").exists(), 5)
            assert set((await host.get_guest_states()).values()) == {"running"}


EACH_SUCCESSOR_STEP = pytest.mark.parametrize(
    "target",
    [
        "guests.GuestTable.add",  # Before the pause.
        "nbd.NbdClient.import_state",  # In the pause.
        "nbd.NbdClient.resume",  # With the token.
        "poller.Poller.dispatch_events",
    ],
)


@EACH_SUCCESSOR_STEP
async def test_switch_succeeds_although_one_successor_stalls(host, specs, target):
    (trigger := inject_signal(host, 2, target, "SIGSTOP")).touch()
    async with run_checked_load(host, specs):
        assert (await host.switch_release(2)).state == "succeeded"
        assert not trigger.exists()


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
@EACH_SUCCESSOR_STEP
async def test_predecessor_serves_after_its_successor_fails(host, specs, target, signal_name):
    """One death fails the switch. A stall does if every successor has it."""
    trigger = inject_signal(host, 2, target, signal_name, is_repeated=signal_name == "SIGSTOP")
    trigger.touch()
    predecessor_pid = await host.get_hypervisor_pid()
    async with run_checked_load(host, specs):
        assert (await host.switch_release(2)).state == "failed"
        assert await host.get_hypervisor_pid() == predecessor_pid
        await host.start_guest(build_spec(9))
        trigger.unlink(missing_ok=True)
        assert (await host.switch_release(2)).state == "succeeded"


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
async def test_successor_recovers_when_the_predecessor_fails_in_the_pause(host, specs, signal_name):
    trigger = inject_signal(host, 2, "nbd.NbdClient.export_state", signal_name)
    assert (await host.switch_release(2)).state == "succeeded"
    async with run_checked_load(host, specs):
        trigger.touch()
        assert (await host.switch_release(3)).state == "succeeded"
        assert not trigger.exists()


async def test_killed_hypervisor_recovers_from_the_store(host, specs):
    async with run_checked_load(host, specs):
        await host.kill_hypervisor()
        await host.switch_release(2)
        await host.kill_hypervisor()
        await host.switch_release(1)
        await asyncio.sleep(0.5)
        host.kill_agent()  # The successor must fill the new node agent's store.
        await host.start()
        await host.kill_hypervisor()


@pytest.mark.parametrize("call", ECHO_CALLS)
async def test_packet_in_a_killed_hypervisor_is_delivered_exactly_once(host, call):
    await host.start_guest(build_spec(0))
    await host.call_hypervisor(DeleteGuest("guest-0"))
    await host.start_guest(build_spec(1))  # It reuses slots that have counted writes.
    inject_kill_after_call(host, 2, b"marker", call)
    assert (await host.switch_release(2)).state == "succeeded"
    replies = await collect_replies_across_crash(host, build_spec(1).address, b"marker")
    assert replies == [b"marker"]


async def test_recovery_replays_only_after_the_old_connection_has_finished(host):
    host.kill_storage()
    log_path = host.directory / "nbd.log"
    host.start_storage("--filter=log", "--filter=delay", f"logfile={log_path}", "wdelay=1500ms")
    guest = await host.start_guest(build_spec(0))
    await guest.call("read", 0, 4)
    write = asyncio.create_task(guest.call("write", 0, "data"))
    await wait_until(lambda: "Write" in log_path.read_text())
    await host.kill_hypervisor()
    assert await write == 4
    events = [line.split()[2:4] for line in log_path.read_text().splitlines() if "Write" in line]
    assert events == [[f"connection={n}", name] for n in (1, 2) for name in ("Write", "...Write")]


async def test_half_started_guest_is_replaced_after_a_crash(host):
    trigger = inject_signal(host, 2, "volume.Volume._serve_request", "SIGKILL")
    await host.switch_release(2)
    trigger.touch()
    guest = await host.start_guest(build_spec(0))
    assert not trigger.exists()
    assert await guest.call("write", 0, "data") == 4
    assert list(host.find_guest_pids()) == ["guest-0"]


async def test_pending_lock_and_synced_write_complete_after_a_handoff_and_a_crash(host):
    """juicedata/juicefs#4504: a blocked flock failed when its daemon was replaced."""
    holder = await host.start_guest(build_spec(0))
    waiter, writer = [await host.connect_guest(build_spec(0)) for _ in range(2)]
    await holder.call("flock", fcntl.LOCK_EX)
    await writer.call("write", 0, "old")
    host.suspend_storage()
    lock = asyncio.create_task(waiter.call("lock_second_handle"))
    sync = asyncio.create_task(writer.call("write", 0, "new"))
    assert (await host.switch_release(2)).state == "succeeded"
    await host.kill_hypervisor()
    assert (await host.switch_release(1)).state == "succeeded"
    assert not lock.done() and not sync.done()
    host.storage.send_signal(signal.SIGCONT)
    await holder.call("flock", fcntl.LOCK_UN)
    assert (await lock, await sync) == (None, 3)


def has_unread_storage_request():
    command = ["ss", "-Htn", "state", "established", f"sport = :{NBD_PORT}"]
    lines = subprocess.check_output(command, text=True).splitlines()
    return any(int(line.split()[0]) for line in lines)


async def test_deletion_that_waits_for_storage_survives_a_handoff(host):
    guest = await host.start_guest(build_spec(0))
    await guest.call("write", 0, "old")
    host.suspend_storage()
    guest.writer.write(b'["write", 0, "new"]\n')
    await wait_until(has_unread_storage_request)
    deletion = asyncio.create_task(host.call_hypervisor(DeleteGuest("guest-0")))
    assert (await host.switch_release(2)).state == "succeeded"
    assert host.find_guest_pids() == {}
    assert not deletion.done()  # The write could still land on the volume's next user.
    host.storage.send_signal(signal.SIGCONT)
    await deletion
    assert await host.get_guest_states() == {}


async def test_guests_start_and_stop_during_handoffs(host):
    async def replace_guests(first_index):
        for index in range(first_index, first_index + 8):
            await host.call_hypervisor(StartGuest(build_spec(index)))
            await host.call_hypervisor(DeleteGuest(f"guest-{index - 1}"))

    churn = asyncio.gather(replace_guests(100), replace_guests(200))
    while not churn.done():
        assert (await host.switch_release(3 - host.release)).state == "succeeded"
    await churn
    assert await host.get_guest_states() == {"guest-107": "running", "guest-207": "running"}
    assert set(host.find_guest_pids()) == {"guest-107", "guest-207"}
