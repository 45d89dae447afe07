"""Guests survive the loss of any two of the hypervisor, the node agent and the holder."""

import contextlib
import json
import os
import signal
import socket
from pathlib import Path

import pytest

from hitless.protocol import supervision
from hitless_cloud.services.hypervisor.messages import DeleteGuest
from tests.hypervisor.host import build_spec
from tests.hypervisor.load import run_checked_load
from tests.support.waiting import wait_until


def list_open_files(pid):
    targets = []
    for path in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return targets


def count_guests(pid):
    return list_open_files(pid).count("/dev/fuse")


async def wait_for_holder(host, guest_count):
    """Return the PID of a holder that has the descriptors of `guest_count` guests."""

    def find_holder():
        with contextlib.suppress(FileNotFoundError):
            pid, _ = json.loads((host.directory / "run/holder.json").read_text())
            return pid if count_guests(pid) == guest_count else None

    return await wait_until(find_holder)


def kill_together(*pids):
    for number in (signal.SIGSTOP, signal.SIGKILL):  # None can react to the exit of another.
        for pid in pids:
            os.kill(pid, number)


async def kill_agent_and_hypervisor(host):
    states = await host.get_guest_states()
    kill_together(host.process.pid, await host.get_hypervisor_pid())
    host.process.wait()
    await host.start()
    assert await host.get_guest_states() == states


@pytest.mark.timed
async def test_node_agent_and_hypervisor_are_killed_together(host, specs):
    async with run_checked_load(host, specs):
        await kill_agent_and_hypervisor(host)
        assert (await host.switch_release(2)).state == "succeeded"
        await kill_agent_and_hypervisor(host)  # Before the successor has stored its entries.
        await kill_agent_and_hypervisor(host)


async def test_holder_dies_alone_and_with_either_other_process(host, specs):
    async with run_checked_load(host, specs):
        for get_companions in (
            lambda hypervisor_pid: [],
            lambda hypervisor_pid: [hypervisor_pid],
            lambda hypervisor_pid: [host.process.pid],
        ):
            pid = await wait_for_holder(host, len(specs))
            companions = get_companions(await host.get_hypervisor_pid())
            kill_together(pid, *companions)
            if host.process.pid in companions:
                host.process.wait()
                await host.start()
            await wait_until(lambda pid=pid: not count_guests(pid))
            await wait_for_holder(host, len(specs))
            await host.wait_until_settled()
            await kill_agent_and_hypervisor(host)


@pytest.mark.parametrize("agent_state", ["dead", "stopped"])
async def test_changes_that_no_node_agent_has_read_survive(host, specs, agent_state):
    await wait_for_holder(host, len(specs))
    hypervisor_pid = await host.get_hypervisor_pid()
    host.process.send_signal(signal.SIGKILL if agent_state == "dead" else signal.SIGSTOP)
    await host.call_hypervisor(DeleteGuest(specs[0].guest_id))
    guest = await host.start_guest(build_spec(9))
    nonce = await guest.call("get_nonce")
    kill_together(host.process.pid, hypervisor_pid)
    host.process.wait()
    await host.start()
    expected_ids = [spec.guest_id for spec in (*specs[1:], build_spec(9))]
    assert await host.get_guest_states() == dict.fromkeys(expected_ids, "running")
    assert await guest.call("get_nonce") == nonce
    assert await guest.call("write", 0, "data") == 4


async def test_guest_survives_a_crash_after_many_changes_that_a_stopped_node_agent_has_not_read(
    host,
):
    hypervisor_pid = await host.get_hypervisor_pid()
    host.process.send_signal(signal.SIGSTOP)
    # Each entry has the guest's `user_data`, so these exceed a default send buffer.
    for index in range(4):
        await host.start_guest(build_spec(index, user_data="x" * 40_000))
    guest = await host.start_guest(build_spec(9))
    nonce = await guest.call("get_nonce")
    os.kill(hypervisor_pid, signal.SIGKILL)
    host.process.send_signal(signal.SIGCONT)
    await host.wait_for_new_hypervisor(hypervisor_pid)
    assert list((await host.get_guest_states()).values()) == ["running"] * 5
    assert await guest.call("get_nonce") == nonce


async def test_stopped_holder_is_replaced_by_the_next_node_agent(host, specs):
    pid = await wait_for_holder(host, len(specs))
    async with run_checked_load(host, specs):
        os.kill(pid, signal.SIGSTOP)
        host.kill_agent()
        await host.start()
        assert await wait_for_holder(host, len(specs)) != pid
        await kill_agent_and_hypervisor(host)


async def test_holder_yields_to_a_node_agent_that_does_not_know_it(host, specs):
    pid = await wait_for_holder(host, len(specs))
    host.kill_agent()
    path = host.directory / "run" / supervision.SOCKET_NAME
    path.unlink()
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(str(path))
        listener.listen()
        listener.settimeout(10)
        with listener.accept()[0] as connection:
            assert b"Hello" in connection.recv(1024)
    await wait_until(lambda: not count_guests(pid))


async def test_stopped_holder_misses_no_guest(host, specs):
    pid = await wait_for_holder(host, len(specs))
    os.kill(pid, signal.SIGSTOP)
    for index in range(10, 16):  # These entries exceed a default send buffer.
        await host.start_guest(build_spec(index, user_data="x" * 40_000))
    states = await host.get_guest_states()
    kill_together(host.process.pid, await host.get_hypervisor_pid())
    host.process.wait()
    os.kill(pid, signal.SIGCONT)
    await host.start()
    assert await host.get_guest_states() == states
