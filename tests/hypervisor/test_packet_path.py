"""The kernel's forwarding, its gates, and the spool."""

import asyncio
import collections
import contextlib
import functools
import os
import random
import select
import socket
import subprocess
import sys

import pytest

from hitless_cloud.linux import tun
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor import kernel_path, relay
from hitless_cloud.services.hypervisor.gate import Field
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
from hitless_cloud.services.hypervisor.packet_spool import SLOT_COUNT, PacketSpool
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.relay import QUEUE_LENGTH, PacketPath
from tests.hypervisor.faults import inject_signal
from tests.hypervisor.host import HOST_ADDRESS, build_spec
from tests.hypervisor.load import (
    SO_RCVBUFFORCE,
    assert_relayed_by_hypervisor,
    check_forwarding_without_hypervisor,
    is_forwarded_by_kernel,
    run_checked_load,
)
from tests.migration.cluster import create_namespace
from tests.support.waiting import wait_until

DESTINATION = ("10.9.0.1", 7000)
BATCH_COUNT, BATCH_LENGTH = 100, 500
SENDER_PROGRAM = f"""
import os, socket
sender = socket.socket(type=socket.SOCK_DGRAM)
for index in range({BATCH_COUNT * BATCH_LENGTH}):
    if index % {BATCH_LENGTH} == 0:
        os.read(0, 1)
    sender.sendto(b"%d" % index, {DESTINATION})
"""
NO_BPF_PROGRAM = """
import runpy
from hitless_cloud.linux import bpf
bpf._SYSTEM_CALLS.clear()
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


class InboundLink:
    """From the test's namespace to a UDP socket in a guest's."""

    def __init__(self, stack, directory):
        def own(descriptor):
            stack.callback(os.close, descriptor)
            return descriptor

        def create_tun(name, address):
            descriptor = own(tun.create_tun(name, 1500, QUEUE_LENGTH, own(os.open("/dev", 0))))
            tun.configure_default_interface(name, address)
            return descriptor, stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))

        stack.enter_context(enter_network_namespace(own(create_namespace())))
        host_tun, self.sender = create_tun(get_interface_name(DESTINATION[0]), HOST_ADDRESS)
        with enter_network_namespace(namespace := own(create_namespace())):
            guest_tun, self.receiver = create_tun("eth0", DESTINATION[0])
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        self.receiver.bind(DESTINATION)
        self.poller = stack.enter_context(contextlib.closing(Poller()))
        self.kernel = stack.enter_context(contextlib.closing(kernel_path.KernelPath(directory)))
        gates = self.kernel.get_gates(0, DESTINATION[0])
        gates[0].disconnect()
        self._attach = functools.partial(self.kernel.connect_namespace, 0, gates, namespace)
        slot = PacketSlot(memoryview(bytearray(2048)))
        self.path = PacketPath(self.poller, host_tun, guest_tun, slot, gates[0])
        self.kernel.start()
        self.poller.start()
        self.path.release()

    async def connect(self, *, is_idle):
        await self.kernel.run_blocking(lambda: self._attach(is_idle=is_idle))
        self.path.gate.connect()
        self.path.open_gate()

    def receive_datagrams(self):
        datagrams = []
        with contextlib.suppress(BlockingIOError):
            while True:
                datagrams.append(self.receiver.recv(16, socket.MSG_DONTWAIT))
        return datagrams

    def exchange_datagram(self, payload):
        """Return what has arrived, without running the event loop."""
        self.sender.sendto(payload, DESTINATION)
        select.select([self.receiver], [], [], 0.2)
        return self.receive_datagrams()


@pytest.fixture
async def relayed_link(tmp_path):
    with contextlib.ExitStack() as stack:
        yield InboundLink(stack, tmp_path)


@pytest.fixture
async def link(relayed_link):
    await relayed_link.connect(is_idle=True)
    return relayed_link


async def test_no_packet_is_lost_while_a_relayed_guest_is_connected(relayed_link):
    connecting, sent, received = asyncio.create_task(relayed_link.connect(is_idle=False)), [], []
    async with asyncio.timeout(30):
        while not (connecting.done() and relayed_link.path.gate.is_open()):
            sent.append(b"%d" % len(sent))
            relayed_link.sender.sendto(sent[-1], DESTINATION)
            await asyncio.sleep(0)
            received += relayed_link.receive_datagrams()
    assert received + relayed_link.exchange_datagram(b"last") == [*sent, b"last"]


async def test_held_packets_wait_and_the_kernel_forwards_after_their_release(link):
    assert link.exchange_datagram(b"1") == [b"1"]
    link.path.hold()
    assert link.exchange_datagram(b"2") == []
    link.path.release()
    assert link.receive_datagrams() == [b"2"]
    assert link.exchange_datagram(b"3") == [b"3"]


async def test_only_tcp_is_diverted_on_request(link):
    packets = []
    link.path.divert(packets.append, only_tcp=True)
    assert link.exchange_datagram(b"1") == [b"1"]
    with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as client:
        client.connect_ex(DESTINATION)
        await wait_until(lambda: packets)
    assert {packet[9] for packet in packets} == {socket.IPPROTO_TCP}


async def test_closed_gates_queue_packets_until_their_paths_read_them(link):
    link.kernel.close_gates()
    assert link.exchange_datagram(b"1") == []
    assert await wait_until(link.receive_datagrams) == [b"1"]
    assert link.exchange_datagram(b"2") == [b"2"]


async def test_gate_opens_again_after_its_queue_has_overflowed(link):
    link.path.hold()
    for _ in range(QUEUE_LENGTH + 10):
        link.sender.sendto(b"1", DESTINATION)
    link.path.drain()
    link.path.release()
    assert len(link.receive_datagrams()) == QUEUE_LENGTH
    link.sender.sendto(b"2", DESTINATION)
    assert await wait_until(link.receive_datagrams) == [b"2"]
    assert link.exchange_datagram(b"3") == [b"3"]


async def test_gate_stays_closed_for_a_packet_that_is_counted_and_not_yet_queued(link, monkeypatch):
    monkeypatch.setattr(relay, "_ENQUEUE_TIMEOUT_S", 60)
    link.path.hold()
    link.path.gate.words[Field.QUEUED_COUNT] += 1
    for _ in range(3):
        link.path.release()
        assert not link.path.gate.is_open()


async def test_gate_opens_after_a_counted_packet_was_dropped(link):
    link.path.gate.words[Field.QUEUED_COUNT] += 1
    await wait_until(lambda: link.path.open_gate() or link.path.gate.is_open())


async def test_packets_stay_in_order_across_holds_under_load(link):
    received, command = [], [sys.executable, "-S", "-c", SENDER_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as sender:
        async with asyncio.timeout(30):
            for index in range(BATCH_COUNT):
                sender.stdin.write(b"\0")
                while len(received) < (index + 1) * BATCH_LENGTH:
                    link.path.hold()
                    await asyncio.sleep(0)
                    link.path.release()
                    await asyncio.sleep(0)
                    received += link.receive_datagrams()
    assert list(map(int, received)) == list(range(BATCH_COUNT * BATCH_LENGTH))


@pytest.mark.timed
async def test_kernel_forwards_after_a_handoff_and_a_crash(host, specs):
    for operation in (functools.partial(host.switch_release, 2), host.kill_hypervisor):
        await operation()
        assert await is_forwarded_by_kernel(host, specs[0].address)


async def test_packets_flow_without_any_hypervisor(host, specs):
    await check_forwarding_without_hypervisor(host, specs[0].address, 5)


@pytest.mark.timed
async def test_hypervisor_without_ebpf_relays(host, specs):
    host.replace_program(2, NO_BPF_PROGRAM)
    async with run_checked_load(host, specs[:2]):
        assert (await host.switch_release(2)).state == "succeeded"
        await assert_relayed_by_hypervisor(host, specs[0].address)
        await host.start_guest(build_spec(9))
        assert (await host.switch_release(1)).state == "succeeded"
        await wait_until(lambda: is_forwarded_by_kernel(host, build_spec(9).address))


@pytest.mark.timed
async def test_recovery_without_ebpf_closes_the_gates(host, specs):
    host.replace_program(2, NO_BPF_PROGRAM)
    inject_signal(host, 3, "local_runtime.LocalRuntime.export_state", "SIGKILL").touch()
    for release in (2, 3):
        assert (await host.switch_release(release)).state == "succeeded"
    await wait_until(lambda: is_forwarded_by_kernel(host, specs[0].address))
    assert (await host.switch_release(2)).state == "succeeded"
    await assert_relayed_by_hypervisor(host, specs[0].address)


def test_reopened_spool_has_the_same_packets(tmp_path):
    generator, expected = random.Random(1), collections.deque()
    for _ in range(40):
        spool = PacketSpool(tmp_path, "migration")
        spool.open()
        assert spool.get_packets() == list(expected)
        sizes = [generator.choice((20, 64, 1500)) for _ in range(generator.randrange(1500))]
        packets = [b"\x45\0" + size.to_bytes(2) + generator.randbytes(size - 4) for size in sizes]
        spool.add_packets(packets)
        expected += packets
        spool.discard_packets(count := generator.randrange(1200))
        for _ in range(min(count, len(expected))):
            expected.popleft()


def test_spool_keeps_the_order_of_more_packets_than_one_file_holds(tmp_path):
    packets = [b"\x45\0\0\x08" + index.to_bytes(4) for index in range(3 * SLOT_COUNT)]
    spool = PacketSpool(tmp_path, "migration")
    spool.create()
    spool.add_packets(packets[:-1])
    spool.discard_packets(10)
    reader, writer = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with reader, writer:
        writer.send(packets[-1])
        assert spool.read_packets(reader.fileno(), 5) == 1
    spool = PacketSpool(tmp_path, "migration")
    spool.open()
    assert spool.get_packets() == packets[10:]
    assert spool.get_packets(SLOT_COUNT - 20, 30) == packets[SLOT_COUNT - 10 : SLOT_COUNT + 20]
    spool.delete()
    assert list(tmp_path.iterdir()) == []
