"""Frames that wait inside QEMU when it stops a guest that then stays."""

import select
import socket

import pytest

from hitless_lab.guest import image, protocol
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.test_qemu import cluster, qemu_config, spec  # noqa: F401
from tests.migration.clients import connect
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(not image.is_installed(), reason="run scripts/setup-qemu.sh")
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


async def test_cancelled_replacement_keeps_more_frames_than_the_receive_queue(cluster, spec):  # noqa: F811
    host = cluster.hosts[0]
    marker, pages = host.directory / "held", dict.fromkeys(range(REQUEST_COUNT), 1)
    host.replace_program(2, DELIVER_AND_CANCEL.format(marker=str(marker)))
    connection = await connect(spec.address)
    assert (await host.switch_release(2)).state == "succeeded"
    await wait_until(marker.exists)
    with socket.socket(type=socket.SOCK_DGRAM) as client:  # The guest drops some of its replies.
        for index, sequence in pages.items():
            request = protocol.encode_request(Operation.WRITE_PAGE, index, index, sequence)
            port = (protocol.SERVICE_PORT, protocol.DENIED_PORT)[index % 2]
            client.sendto(request, (spec.address, port))
        marker.unlink()

        async def has_every_write():
            check = await connection.call(Operation.CHECK_MEMORY)
            return check.second == protocol.compute_sequence_sum(pages)

        await wait_until(has_every_write)


@mark_known_issue("qemu-frames-at-cancellation", strict=False)
async def test_cancelled_replacement_delivers_no_frame_twice(cluster, spec):  # noqa: F811
    """The last frames reach QEMU after its stop, so it keeps them, and purges earlier ones."""
    host = cluster.hosts[0]
    marker, stop = host.directory / "held", '        await execute(self, "stop")\n'
    deliver_again = (
        "        open({marker!r} + '-2', 'w').close()\n"
        "        while os.path.exists({marker!r} + '-2'): await asyncio.sleep(0.001)\n"
        "        paths[-1].drain()\n"
    )
    program = DELIVER_AND_CANCEL.replace(stop, stop + deliver_again)
    host.replace_program(2, program.format(marker=str(marker)))
    await connect(spec.address)
    assert (await host.switch_release(2)).state == "succeeded"
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
        bursts = {marker: range(1500), marker.with_name("held-2"): range(1500, REQUEST_COUNT)}
        for path, indexes in bursts.items():
            await wait_until(path.exists)
            for index in indexes:
                port = (protocol.SERVICE_PORT, protocol.DENIED_PORT)[index % 2]
                client.sendto(protocol.encode_request(Operation.ECHO, index), (spec.address, port))
            path.unlink()
        request_ids = []
        while select.select([client], [], [], 3)[0]:
            request_ids.append(protocol.decode_reply(client.recv(2048)).request_id)
    assert request_ids
    with expect_known_issue():
        assert len(set(request_ids)) == len(request_ids)
