"""The forwarder's thread, on datagram sockets in place of TUN devices."""

import contextlib
import os
import select
import socket
import subprocess
import sys
import threading

import pytest

from hitless_cloud.services.hypervisor.packet_memory import WRITE_COUNT_MASK, PacketSlot
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.relay import TunPath
from tests.support.waiting import wait_until

PACKET_COUNT = 20_000


def create_slot():
    return PacketSlot(memoryview(bytearray(2048)))


@contextlib.contextmanager
def open_path(poller, slot=None):
    """Yield a released path, the socket that feeds it, and the socket that it delivers to."""
    sender, source = socket.socketpair(type=socket.SOCK_SEQPACKET)
    destination, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with sender, source, destination, receiver:
        source.setblocking(False)
        receiver.settimeout(30)
        path = TunPath(poller, source.fileno(), destination.fileno(), slot or create_slot())
        path.release()
        try:
            yield path, sender, receiver
        finally:
            path.hold()


@pytest.fixture
async def poller():
    with contextlib.closing(Poller()) as poller:
        yield poller


def is_readable(connection):
    return bool(select.select([connection], [], [], 0.05)[0])


async def test_packets_wait_while_the_poller_is_stopped_or_the_path_is_held(poller):
    with open_path(poller) as (path, sender, receiver):
        for pause, resume in (
            (lambda: None, poller.start),
            (poller.stop, poller.start),
            (path.hold, path.release),
        ):
            pause()
            sender.send(b"packet")
            assert not is_readable(receiver)
            resume()
            assert receiver.recv(16) == b"packet"


async def test_diverted_path_delivers_only_to_its_handler(poller):
    poller.start()
    with open_path(poller) as (path, sender, receiver):
        packets = []
        path.divert(packets.append)
        sender.send(b"packet")
        await wait_until(lambda: packets)
        assert packets == [b"packet"] and not is_readable(receiver)


async def test_packets_stay_in_order_while_both_threads_use_a_saturated_path(poller):
    poller.start()
    expected, received = [b"%d" % index for index in range(PACKET_COUNT)], []
    with open_path(poller) as (path, sender, receiver):
        producer = threading.Thread(target=lambda: [sender.send(packet) for packet in expected])
        consumer = threading.Thread(
            target=lambda: received.extend(receiver.recv(16) for _ in expected)
        )
        producer.start()
        consumer.start()
        while consumer.is_alive():
            for operation in (path.drain, poller.stop, poller.start, path.hold, path.release):
                operation()
            consumer.join(0.0005)
        producer.join()
    assert received == expected


async def test_slot_counts_the_writes_of_both_threads_modulo_2_to_the_32(poller):
    slot = create_slot()
    slot.reset(WRITE_COUNT_MASK)
    poller.start()
    with open_path(poller, slot) as (path, sender, receiver):
        sender.send(b"forwarded")
        path.inject(b"injected")
        assert {receiver.recv(16), receiver.recv(16)} == {b"forwarded", b"injected"}
        path.hold()
        sender.send(b"drained")
        path.drain()
    assert slot.state[0] == 2  # With no packet.


async def test_overflow_of_the_write_count_is_not_a_packet(poller):
    slot = create_slot()
    slot.reset(WRITE_COUNT_MASK)
    poller.start()
    with open_path(poller, slot) as (_, sender, receiver):
        sender.send(b"packet")
        assert receiver.recv(16) == b"packet"
    assert slot.write_count[0] == 0
    assert not slot.has_unwritten_packet(1 << 32)


async def test_close_ends_the_thread_and_closes_its_descriptors():
    descriptors, threads = os.listdir("/proc/self/fd"), set(threading.enumerate())
    poller = Poller()
    (thread,) = set(threading.enumerate()) - threads
    poller.start()
    poller.close()
    thread.join(30)
    assert not thread.is_alive() and len(os.listdir("/proc/self/fd")) <= len(descriptors)


async def test_backlog_of_many_paths_is_delivered_in_order(poller):
    expected = [b"%d" % index for index in range(100)]
    with contextlib.ExitStack() as stack:
        paths = [stack.enter_context(open_path(poller)) for _ in range(40)]
        for _, sender, _ in paths:
            for packet in expected:
                sender.send(packet)
        poller.start()
        for _, _, receiver in paths:
            assert [receiver.recv(16) for _ in expected] == expected


async def test_bursts_record_each_write_and_leave_no_packet_to_recover(poller):
    slots = [create_slot() for _ in range(20)]
    with contextlib.ExitStack() as stack:
        paths = [stack.enter_context(open_path(poller, slot)) for slot in slots]
        for _, sender, _ in paths:
            for _ in range(10):
                sender.send(b"packet")
        poller.start()
        for _, _, receiver in paths:
            assert [receiver.recv(16) for _ in range(10)] == [b"packet"] * 10
        poller.stop()
        assert [slot.write_count[0] for slot in slots] == [10] * len(slots)
        assert not any(slot.has_unwritten_packet(10) for slot in slots)


def test_unexpected_error_in_the_thread_ends_the_process():
    program = """
import os, time
from hitless_cloud.services.hypervisor.forwarder import PacketForwarder
from hitless_cloud.services.hypervisor.packet_memory import PacketSlot
forwarder = PacketForwarder()
forwarder.add_path(os.eventfd(1), "not a descriptor", PacketSlot(memoryview(bytearray(2048))))
forwarder.start()
time.sleep(30)
"""
    environment = {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and "the forwarder failed" in result.stderr
