import asyncio
import fcntl
import signal
from pathlib import Path

import pytest

from hitless.cloud.hypervisor.messages import DeleteGuest, StartGuest
from tests.hypervisor.faults import inject_signal
from tests.hypervisor.host import build_spec
from tests.hypervisor.load import run_checked_load
from tests.support.waiting import wait_until


async def test_upgrade_and_rollback_lose_nothing(host, specs):
    async with run_checked_load(host, specs):
        for release in (2, 3, 2, 1, 2, 1):
            previous_pid = await host.get_hypervisor_pid()
            assert (await host.switch_release(release)).state == "succeeded"
            await wait_until(lambda pid=previous_pid: not Path(f"/proc/{pid}").exists(), 5)
            assert set((await host.get_guest_states()).values()) == {"running"}


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize(
    ("target", "stop_forwarder", "max_lost_ping_count"),
    [
        ("guests.GuestTable.add", False, 0),  # Before the pause.
        ("nbd.NbdClient.import_state", False, 0),  # In the pause.
        ("nbd.NbdClient.resume", False, 0),  # With the token.
        ("poller.Poller.dispatch_events", True, 0),
        ("poller.Poller.dispatch_events", False, 1),  # The packet that it is relaying.
    ],
)
async def test_predecessor_serves_after_its_successor_fails(
    host, specs, target, stop_forwarder, max_lost_ping_count, signal_name
):
    inject_signal(host, 2, target, signal_name, stop_forwarder=stop_forwarder).touch()
    predecessor_pid = await host.get_hypervisor_pid()
    async with run_checked_load(host, specs, max_lost_ping_count):
        assert (await host.switch_release(2)).state == "failed"
        assert await host.get_hypervisor_pid() == predecessor_pid
        await host.start_guest(build_spec(9))
        assert (await host.switch_release(2)).state == "succeeded"


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
async def test_successor_recovers_when_the_predecessor_fails_in_the_pause(host, specs, signal_name):
    trigger = inject_signal(host, 2, "nbd.NbdClient.export_state", signal_name)
    assert (await host.switch_release(2)).state == "succeeded"
    async with run_checked_load(host, specs):
        trigger.touch()
        assert (await host.switch_release(3)).state == "succeeded"
        assert not trigger.exists()


@pytest.mark.parametrize(("pause_pings", "max_lost_ping_count"), [(True, 0), (False, 3)])
async def test_killed_hypervisor_recovers_from_the_store(
    host, specs, pause_pings, max_lost_ping_count
):
    """Each of the three kills may lose the one packet that the hypervisor is relaying."""
    async with run_checked_load(host, specs, max_lost_ping_count) as pinger:

        async def kill_hypervisor():
            first_sequence = pinger.sent_count
            await host.kill_hypervisor(pinger if pause_pings else None)
            sequences = range(first_sequence, pinger.sent_count)
            await wait_until(lambda: sum(n not in pinger.samples for n in sequences) <= 1, 3)

        await kill_hypervisor()
        await host.switch_release(2)
        await kill_hypervisor()
        await host.switch_release(1)
        await asyncio.sleep(0.5)
        host.kill_agent()  # The successor must fill the new node agent's store.
        await host.start()
        await kill_hypervisor()


async def test_recovery_replays_only_after_the_old_connection_has_finished(host):
    host.kill_storage()
    log_path = host.directory / "nbd.log"
    host.start_storage("--filter=log", "--filter=delay", f"logfile={log_path}", "wdelay=1500ms")
    guest = await host.start_guest(build_spec(0))
    await guest.call("read", 0, 4)
    write = asyncio.create_task(guest.call("write", 0, "data"))
    await asyncio.sleep(0.1)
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


async def test_deletion_that_waits_for_storage_survives_a_handoff(host):
    guest = await host.start_guest(build_spec(0))
    await guest.call("write", 0, "old")
    host.suspend_storage()
    guest.writer.write(b'["write", 0, "new"]\n')
    await asyncio.sleep(0.2)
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
