"""Frames that wait inside QEMU when it stops a guest that then stays."""

import asyncio
import contextlib
import socket

import pytest

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.test_qemu import cluster, qemu_config, spec  # noqa: F401
from tests.migration.clients import connect
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
SO_RCVBUFFORCE = 33
REQUEST_COUNT = 1600  # Over the guest's receive queue, and within the buffers of two sockets.
# Cancels the first replacement after the stop, which follows a burst of frames.
DELIVER_AND_CANCEL = """
import asyncio, os, runpy
from hitless_cloud.services.hypervisor.qemu import monitor, runtime
runtime._MAX_ATTEMPT_COUNT = 1
Sender, Monitor, paths = runtime.Sender, monitor.Monitor, []
start, collect, execute = Sender._start_logging, Sender.collect_unreceived_packets, Monitor.execute
def record_path(sender):
    paths.append(sender._machine.inbound)
    return start(sender)
async def deliver_backlog(self, command, *arguments):
    if command == "migrate":
        paths[-1].hold()
        open({marker!r}, "w").close()
        while os.path.exists({marker!r}):
            await asyncio.sleep(0.01)
        paths[-1].drain()
        await asyncio.sleep(0.003)  # QEMU passes them on, and the guest reads only a few.
        await execute(self, "stop")
    return await execute(self, command, *arguments)
async def fail_after_stop(sender):
    await collect(sender)
    raise OSError("injected failure")
Sender._start_logging, Sender.collect_unreceived_packets = record_path, fail_after_stop
Monitor.execute = deliver_backlog
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""
# The first burst leaves the buffer at once, just before the stop. The second one follows the stop.
PURGE_KEEP_AND_CANCEL = """
import asyncio, os, runpy
from hitless_cloud.services.hypervisor.qemu import monitor, runtime, sending
runtime._MAX_ATTEMPT_COUNT, runtime.PAUSE_TIMEOUT_S, sending._STEP_TIMEOUT_S = 1, 30, 30
Sender, Monitor, senders = runtime.Sender, monitor.Monitor, []
start, collect, execute = Sender._start_logging, Sender.collect_unreceived_packets, Monitor.execute
def record_sender(sender):
    senders.append(sender)
    return start(sender)
async def deliver_burst(machine, marker):
    machine.inbound.hold()
    open(marker, "w").close()
    while os.path.exists(marker):
        await asyncio.sleep(0.01)
    machine.inbound.drain()
    while machine.has_unread_frames():
        await asyncio.sleep(0.001)
async def deliver_bursts(self, command, *arguments):
    if command == "migrate":
        sender = senders[-1]
        await execute(self, "stop")
        await deliver_burst(sender._machine, {markers[0]!r})
        index = await sender._query_queue_index()
        await execute(self, "cont")
        while await sender._query_queue_index() == index:
            pass
        await execute(self, "stop")
        await deliver_burst(sender._machine, {markers[1]!r})
    return await execute(self, command, *arguments)
async def fail_after_stop(sender):
    await collect(sender)
    raise OSError("injected failure")
Sender._start_logging, Sender.collect_unreceived_packets = record_sender, fail_after_stop
Monitor.execute = deliver_bursts
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


def send_writes(client, address, indexes):
    for index in indexes:
        request = protocol.encode_request(Operation.WRITE_PAGE, index, index, 1)
        client.sendto(request, (address, (protocol.SERVICE_PORT, protocol.DENIED_PORT)[index % 2]))


async def wait_for_writes(connection):
    expected = protocol.compute_sequence_sum(dict.fromkeys(range(REQUEST_COUNT), 1))

    async def has_every_write():
        return (await connection.call(Operation.CHECK_MEMORY)).second == expected

    await wait_until(has_every_write)


async def test_cancelled_replacement_keeps_more_frames_than_the_receive_queue(cluster, spec):  # noqa: F811
    host = cluster.hosts[0]
    marker = host.directory / "held"
    host.replace_program(2, DELIVER_AND_CANCEL.format(marker=str(marker)))
    connection = await connect(spec.address)
    assert (await host.switch_release(2)).state == "succeeded"
    await wait_until(marker.exists)
    with socket.socket(type=socket.SOCK_DGRAM) as client:  # The guest drops some of its replies.
        send_writes(client, spec.address, range(REQUEST_COUNT))
        marker.unlink()
        await wait_for_writes(connection)


async def test_cancelled_replacement_delivers_no_frame_twice(cluster, spec):  # noqa: F811
    """The last frames reach QEMU after its stop, so it keeps them, and purges earlier ones."""
    host = cluster.hosts[0]
    bursts = {
        host.directory / "purged": range(1550),
        host.directory / "kept": range(1550, REQUEST_COUNT),
    }
    host.replace_program(2, PURGE_KEEP_AND_CANCEL.format(markers=list(map(str, bursts))))
    connection = await connect(spec.address)
    assert (await host.switch_release(2)).state == "succeeded"
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as client:
        client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
        for marker, indexes in bursts.items():
            await wait_until(marker.exists)
            send_writes(client, spec.address, indexes)
            marker.unlink()
        await wait_for_writes(connection)
        request_ids = []
        with contextlib.suppress(TimeoutError):
            while True:
                reply = await asyncio.wait_for(
                    asyncio.get_running_loop().sock_recv(client, 2048), 3
                )
                request_ids.append(protocol.decode_reply(reply).request_id)
    assert request_ids
    assert len(set(request_ids)) == len(request_ids)
