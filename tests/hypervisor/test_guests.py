import asyncio
import errno
import os
import signal
import socket

import msgspec
import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor.messages import DeleteGuest, StartGuest
from hitless_cloud.services.hypervisor.migration.memory.monitor import SAMPLE_INTERVAL_S
from tests.hypervisor.host import PROCESS_GUESTS, build_spec, run_host
from tests.hypervisor.load import run_checked_load
from tests.support.waiting import wait_until


def list_guest_interfaces():
    return [name for _, name in socket.if_nameindex() if name.startswith("vm")]


async def test_guest_sees_only_its_own_devices(host):
    connections = [await host.start_guest(build_spec(index)) for index in range(2)]
    first, second = [await connection.call("describe_sandbox") for connection in connections]
    assert len({0, first["user_id"], second["user_id"]}) == 3
    assert first["scheduler"] == os.SCHED_OTHER
    assert set(first["root"]) <= {"bin", "dev", "lib", "lib64", "proc", "usr", "volume"}
    assert first["writable"] == []
    assert first["interfaces"] == ["lo", "eth0", "link0"]
    assert first["descriptors"] == [0, 1, 2, 3, 4, 5]


async def test_volume_ends_at_its_size(host):
    guest = await host.start_guest(build_spec(0))
    size = (await guest.call("describe_sandbox"))["volume_bytes"]
    assert size == 10**9
    assert await guest.call("write", size - 2, "abcd") == 2
    assert await guest.call("write", size, "abcd") == {"errno": errno.ENOSPC}
    assert await guest.call("read", size - 2, 4) == "ab"
    assert host.read_storage(build_spec(0), size - 2, 4) == "ab\0\0"


async def test_start_is_idempotent_and_never_restarts_a_running_guest(host):
    await asyncio.gather(*(host.call_hypervisor(StartGuest(build_spec(0))) for _ in range(3)))
    assert list(host.find_guest_pids()) == ["guest-0"]
    lost_guest = msgspec.structs.replace(build_spec(1), state="running")
    with pytest.raises(RemoteError, match="guest-1 has state=running"):
        await host.call_hypervisor(StartGuest(lost_guest))


async def test_failed_launch_names_its_cause_and_leaves_nothing(tmp_path):
    (tmp_path / "guest").write_text("")
    async with run_host(HypervisorConfig((str(tmp_path / "guest"),))) as host:
        with pytest.raises(RemoteError, match="Permission denied"):
            await host.call_hypervisor(StartGuest(build_spec(0)))
        assert await host.get_guest_states() == {}
        assert list_guest_interfaces() == []


def get_scheduling(pid):
    return os.sched_getparam(pid).sched_priority, os.sched_getaffinity(pid)


async def test_guests_are_not_real_time_by_default(host):
    await host.start_guest(build_spec(0))
    assert get_scheduling(host.find_guest_pids()["guest-0"]) == (0, os.sched_getaffinity(0))


async def test_every_thread_is_real_time_while_no_guest_migrates(host):
    for index in range(2):
        await host.start_guest(build_spec(index))
    await host.call_hypervisor(DeleteGuest("guest-1"))
    await asyncio.sleep(SAMPLE_INTERVAL_S)  # The monitor measures guest-0 meanwhile.
    thread_ids = os.listdir(f"/proc/{await host.get_hypervisor_pid()}/task")
    assert {get_scheduling(int(thread_id))[0] for thread_id in thread_ids} == {2, 3}


@pytest.mark.timed
async def test_hypervisor_and_guests_have_their_own_cpus_before_and_after_a_handoff():
    cpu, guest_cpu = min(os.sched_getaffinity(0)), max(os.sched_getaffinity(0))
    config = msgspec.structs.replace(PROCESS_GUESTS, cpus=(cpu,), guest_cpus=(guest_cpu,))
    async with run_host(config) as host:
        await host.start_guest(build_spec(0))
        await host.prepare_successor(2)
        await host.switch_release(2)
        await host.start_guest(build_spec(1))
        assert list(map(get_scheduling, host.find_guest_pids().values())) == [(0, {guest_cpu})] * 2
        for thread_id in os.listdir(f"/proc/{await host.get_hypervisor_pid()}/task"):
            assert os.sched_getaffinity(int(thread_id)) == {cpu}


async def test_launch_on_absent_cpus_names_the_key():
    async with run_host(msgspec.structs.replace(PROCESS_GUESTS, guest_cpus=(8191,))) as host:
        for index in range(2):  # The second launch must not reuse the first one's launcher.
            with pytest.raises(RemoteError, match=r"hypervisor.guest_cpus=\[8191\]"):
                await host.call_hypervisor(StartGuest(build_spec(index)))


async def test_delete_frees_the_memory_the_interface_and_every_descriptor(host):
    await host.start_guest(build_spec(0))
    with open(f"/proc/{host.find_guest_pids()['guest-0']}/fd/3", "rb") as memory:
        assert os.fstat(memory.fileno()).st_blocks > 0
        await host.call_hypervisor(DeleteGuest("guest-0"))
        assert os.fstat(memory.fileno()).st_blocks == 0
    assert (host.find_guest_pids(), list_guest_interfaces()) == ({}, [])

    async def count_descriptors():
        await host.get_guest_states()
        pids = (host.process.pid, await host.get_hypervisor_pid())
        await asyncio.sleep(0.1)
        return [len(os.listdir(f"/proc/{pid}/fd")) for pid in pids]

    expected_counts = await count_descriptors()
    await (await host.start_guest(build_spec(0))).call("write", 0, "data")
    await host.call_hypervisor(DeleteGuest("guest-0"))

    async def has_no_leak():
        return all(map(int.__le__, await count_descriptors(), expected_counts))

    await wait_until(has_no_leak)


async def test_dead_guest_stays_exited(host):
    await host.start_guest(build_spec(0))
    os.kill(host.find_guest_pids()["guest-0"], signal.SIGKILL)

    async def has_exited():
        return await host.get_guest_states() == {"guest-0": "exited"}

    await wait_until(has_exited)
    await host.kill_hypervisor()
    await host.call_hypervisor(StartGuest(build_spec(0)))
    assert await has_exited()
    assert host.find_guest_pids() == {}


async def test_storage_restart_stalls_writes_without_an_error(host, specs):
    async with run_checked_load(host, specs):
        for _ in range(3):
            host.kill_storage()
            await asyncio.sleep(0.1)
            host.start_storage()
            await asyncio.sleep(0.3)


async def test_full_storage_stalls_a_write_until_it_has_room(host):
    trigger = host.directory / "full"
    trigger.touch()
    host.kill_storage()
    host.start_storage("--filter=error", "error=ENOSPC", "error-rate=1", f"error-file={trigger}")
    guest = await host.start_guest(build_spec(0))
    write = asyncio.create_task(guest.call("write", 0, "data"))
    await asyncio.sleep(0.5)
    assert not write.done()
    trigger.unlink()
    assert await write == 4
    assert host.read_storage(build_spec(0), 0, 4) == "data"
