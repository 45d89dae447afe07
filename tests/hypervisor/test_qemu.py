"""Real virtual machines on two hosts. scripts/setup-qemu.sh installs what they need."""

import asyncio
import contextlib
import os
import signal
import socket
import tempfile
from pathlib import Path

import msgspec
import pytest

from hitless_cloud.services.checks import GUESTS_QUERY, CheckReply
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor.launcher import QEMU_NICE
from hitless_cloud.services.hypervisor.messages import DeleteGuest
from hitless_cloud.services.hypervisor.qemu.priority import BOOST_NICE
from hitless_lab.guest import image
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Operation, Workload, decode_reply, encode_request
from tests.hypervisor.faults import ECHO_CALLS, inject_kill_after_call, inject_signal
from tests.hypervisor.load import collect_replies_across_crash, is_forwarded_by_kernel
from tests.migration.clients import Load, connect
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
SEED = 7


@pytest.fixture(scope="module")
def qemu_config():
    with tempfile.TemporaryDirectory(prefix="hitless-image-") as name:
        image.build_image(Path(name), build_guest(Path(name)))
        yield HypervisorConfig(image.build_qemu_command(Path(name), image.EMULATION), "qemu")


@pytest.fixture
async def cluster(qemu_config):
    async with run_cluster(None, link_mib_per_s=200, config=qemu_config) as running_cluster:
        yield running_cluster


@pytest.fixture
async def spec(cluster):
    spec = await cluster.start_guest(image.MIN_MEMORY_MIB, Workload(SEED, 1, 0.2))
    await wait_until(lambda: is_listening(spec.address), timeout_s=90)
    return spec


async def is_listening(address):
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(address, 7000), 0.5)
    except OSError:
        return False
    writer.close()
    return True


async def find_problems(host):
    reply = await host.client.query(host.name, "hypervisor", GUESTS_QUERY)
    return msgspec.msgpack.decode(reply, type=CheckReply).problems


def list_qemu_releases(host):
    """Return the release that launched each QEMU process of `host`."""
    return [variables["HITLESS_RELEASE"] for variables in host.list_guest_processes().values()]


async def wait_until_replaced(host):
    def is_replaced():
        return list_qemu_releases(host) == [str(host.release)]

    assert await find_problems(host) == ()
    await wait_until(lambda: asyncio.to_thread(is_replaced))


async def test_handoff_replaces_qemu_and_migration_moves_the_machine(cluster, spec):
    first, second = cluster.hosts
    async with Load(spec.address, SEED, bulk=False) as load:
        for release in (2, 1, 2):
            assert (await first.switch_release(release)).state == "succeeded"
            await wait_until_replaced(first)
        for _ in range(2):  # New to old, then old to new.
            assert (await cluster.migrate(spec)).status == "switched"
    await wait_until(lambda: is_forwarded_by_kernel(first, spec.address))
    await first.kill_hypervisor()
    guest = await connect(spec.address)
    assert {(await guest.call(Operation.READ_BLOCK)).nonce} == load.nonces
    guest.writer.close()
    await first.call_hypervisor(DeleteGuest(spec.guest_id))
    assert list_qemu_releases(first) == list_qemu_releases(second) == []


async def test_machine_answers_after_a_crash_of_the_hypervisor_that_has_just_received_it(
    cluster, spec
):
    nonce = (await (await connect(spec.address)).call(Operation.READ_BLOCK)).nonce
    assert (await cluster.migrate(spec)).status == "switched"
    await cluster.hosts[1].kill_hypervisor()
    guest = await connect(spec.address)
    assert (await guest.call(Operation.READ_BLOCK)).nonce == nonce
    await wait_until(lambda: is_forwarded_by_kernel(cluster.hosts[1], spec.address))


@pytest.mark.parametrize(
    "target",
    [
        "sending.Sender.send_state",  # The new process waits.
        "machines.VirtualMachine.exchange_emulator",  # Both processes are stopped.
        "machines.Emulator.kill",  # The store names the new one.
    ],
)
async def test_machine_survives_a_hypervisor_crash_during_its_replacement(cluster, spec, target):
    host = cluster.hosts[0]
    trigger = inject_signal(host, 2, f"qemu.{target}", "SIGKILL")
    async with Load(spec.address, SEED, bulk=False):
        trigger.touch()
        await host.switch_release(2)
        await wait_until(lambda: not trigger.exists())
        await asyncio.sleep(0.1)
        await host.wait_until_settled()
        await wait_until(lambda: len(set(list_qemu_releases(host))) == 1)
        assert await find_problems(host) == ()
        await wait_until(lambda: len(list_qemu_releases(host)) == 1)


@pytest.mark.parametrize("call", ECHO_CALLS)
async def test_packet_in_a_killed_hypervisor_is_delivered_exactly_once(cluster, spec, call):
    host, marker = cluster.hosts[0], b"marker!!"
    inject_kill_after_call(host, 2, marker, call)
    assert (await host.switch_release(2)).state == "succeeded"
    await wait_until_replaced(host)
    request_id = int.from_bytes(marker, "little")
    request = encode_request(Operation.ECHO, request_id)
    replies = await collect_replies_across_crash(host, spec.address, request)
    assert [decode_reply(reply).request_id for reply in replies] == [request_id]


async def test_replaced_machine_is_boosted_without_a_real_time_priority(cluster, spec):
    host, settings = cluster.hosts[0], set()
    (previous_pid,) = host.list_guest_processes()

    def read_setting(pid):
        return os.sched_getscheduler(pid), os.getpriority(os.PRIO_PROCESS, pid)

    replacement = asyncio.create_task(host.switch_release(2))
    with contextlib.suppress(ProcessLookupError):
        for _ in range(30_000):
            settings.add(read_setting(previous_pid))
            await asyncio.sleep(0.001)
    assert (await replacement).state == "succeeded"
    assert settings == {(os.SCHED_OTHER, QEMU_NICE), (os.SCHED_OTHER, BOOST_NICE)}
    await wait_until_replaced(host)
    (pid,) = host.list_guest_processes()
    await wait_until(lambda: read_setting(pid) == (os.SCHED_OTHER, QEMU_NICE))


async def test_guests_check_waits_until_the_boost_of_the_new_process_has_ended(cluster, spec):
    host = cluster.hosts[0]
    (previous_pid,) = host.list_guest_processes()
    assert (await host.switch_release(2)).state == "succeeded"
    assert await find_problems(host) == ()
    (pid,) = host.list_guest_processes().keys() - {previous_pid}
    assert os.getpriority(os.PRIO_PROCESS, pid) == QEMU_NICE


async def test_machine_continues_when_its_destination_dies_or_stalls(cluster, spec):
    async with Load(spec.address, SEED, bulk=False):
        for number in (signal.SIGKILL, signal.SIGSTOP):
            migration = await cluster.start_migration(spec)
            os.kill(migration.destination.find_guest_pids()[spec.guest_id], number)
            await asyncio.sleep(0.3)
            await migration.advance("aborting")
            assert (await migration.finish()).status == "aborted"
        assert (await cluster.migrate(spec)).status == "switched"


async def test_booting_machine_with_waiting_packets_migrates(cluster):
    spec = await cluster.start_guest(image.MIN_MEMORY_MIB, Workload(SEED))
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        for _ in range(3):
            client.sendto(b"early", (spec.address, 7000))
    assert (await cluster.migrate(spec)).status == "switched"
    await wait_until(lambda: is_listening(spec.address), timeout_s=90)


def extend_command(config, *arguments):
    return msgspec.structs.replace(config, guest_command=(*config.guest_command, *arguments))


async def test_machine_that_cannot_continue_is_reported_as_exited(qemu_config):
    """Like a KVM internal error, a shutdown that leaves QEMU running makes it refuse "cont"."""
    config = extend_command(qemu_config, "-no-shutdown", "-append", "panic=-1 rdinit=/absent")
    async with run_cluster(None, config=config) as cluster:
        host, spec = cluster.hosts[0], await cluster.start_guest(image.MIN_MEMORY_MIB)

        async def has_exited():
            return (await host.get_report(spec)).state == "exited"

        await wait_until(has_exited)
        assert (await host.switch_release(2)).state == "succeeded"
        assert await find_problems(host) == ()
        await host.call_hypervisor(DeleteGuest(spec.guest_id))


async def test_emulated_machine_is_recognized_although_its_command_mentions_kvm(qemu_config):
    async with run_cluster(None, config=extend_command(qemu_config, "-cpu", "kvm64")) as cluster:
        assert (await cluster.hosts[0].switch_release(2)).state == "succeeded"  # Before contract.
        await cluster.start_guest(image.MIN_MEMORY_MIB)
        (pid,) = cluster.hosts[0].list_guest_processes()
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        assert int(arguments[arguments.index("-m") + 1].removesuffix("K")) % 256 != 0
        assert "-mon" not in arguments  # QEMU 11.1 deprecates it.


STOP_FIRST_SPARE = """
import runpy, signal
from hitless_cloud.services.hypervisor.qemu.sending import Sender
original = Sender._start_logging
def stop_spare(sender):
    Sender._start_logging = original
    signal.pidfd_send_signal(sender._machine.migration_descriptors[0], signal.SIGSTOP)
    return original(sender)
Sender._start_logging = stop_spare
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


async def test_replacement_is_repeated_when_the_new_process_hangs(qemu_config):
    """With video RAM, the old process fills the channel before it stops the guest."""
    config = extend_command(qemu_config, "-device", "VGA,vgamem_mb=256")
    async with run_cluster(None, config=config) as cluster:
        host, spec = cluster.hosts[0], await cluster.start_guest(image.MIN_MEMORY_MIB)
        await wait_until(lambda: is_listening(spec.address), timeout_s=90)
        host.replace_program(2, STOP_FIRST_SPARE)
        assert (await host.switch_release(2)).state == "succeeded"
        await wait_until_replaced(host)


CANCEL_FIRST_ATTEMPTS = """
import asyncio, itertools, runpy, time
from hitless_cloud.services.hypervisor.qemu import monitor, runtime
runtime._MAX_ATTEMPT_COUNT, runtime._RETRY_INTERVAL_S = 23, 0.1
Sender, Monitor, attempts, paths = runtime.Sender, monitor.Monitor, itertools.count(), []
start, collect, execute = Sender._start_logging, Sender.collect_unreceived_packets, Monitor.execute
def record_path(sender):
    paths.append(sender._machine.inbound)
    return start(sender)
async def deliver_backlog_during_stop(self, command, *arguments):
    if command == "migrate":
        paths[-1].hold()
        await asyncio.sleep(0.1)
        paths[-1].divert(lambda packet: (paths[-1].inject(packet), time.sleep(30e-6)))
    return await execute(self, command, *arguments)
async def fail_after_stop(sender):
    packets = await collect(sender)
    if next(attempts) < 20:
        raise OSError("injected failure")
    return packets
Sender._start_logging, Sender.collect_unreceived_packets = record_path, fail_after_stop
Monitor.execute = deliver_backlog_during_stop
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


async def test_machine_that_continues_in_its_old_process_loses_no_packet(cluster, spec):
    """Each attempt has a small chance that QEMU reads a frame while it stops the virtual CPU."""
    host = cluster.hosts[0]
    host.replace_program(2, CANCEL_FIRST_ATTEMPTS)
    (previous_pid,) = host.list_guest_processes()
    async with Load(spec.address, SEED, bulk=False):
        assert (await host.switch_release(2)).state == "succeeded"
        await wait_until(lambda: not Path(f"/proc/{previous_pid}/exe").exists(), timeout_s=90)
        await wait_until_replaced(host)
