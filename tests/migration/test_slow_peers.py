"""A starved link, peer or thread costs a migration time, and never holds its guest for long."""

import asyncio
import socket
import subprocess

import pytest

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.host import NBD_PORT
from tests.hypervisor.load import SO_RCVBUFFORCE
from tests.migration.clients import Load, connect
from tests.migration.cluster import CLIENT_ADDRESS, run_cluster
from tests.support.waiting import wait_until

# At the decision, the link drops to 400 kB/s with a deep queue, and there is no other.
STARVED_LINK = """
import time
def starve_link():
    os.system('tc qdisc replace dev migration root tbf rate 3200kbit burst 4kb limit 1mb')
    os.system('ip route add prohibit 10.7.0.2')
    time.sleep(0.5)
intercept(record.Decision, 'record_switch', starve_link)
"""
# Each stalls until the test ends, as a thread can in a starved kernel.
STALLED_CALL = """
import asyncio, threading
from hitless_cloud.linux import tcp_diag
from hitless_cloud.services.hypervisor.migration.protocol.source import Source
from hitless_cloud.services.hypervisor.migration.protocol.switchover import Switchover
from hitless_cloud.services.network import udp_flows
stall = lambda *_, **__: threading.Event().wait()
def fill_default_executor():
    for _ in range(32):
        asyncio.get_running_loop().run_in_executor(None, stall)
    fail()
"""
STALLS = {
    "flows": "intercept(udp_flows, 'export_flows', stall)",
    "connections": (
        "intercept(Switchover, '_read_connections_without_descriptor',"
        " lambda: setattr(tcp_diag, 'list_sockets', stall))"
    ),
    "executor": "intercept(Source, 'decide', fill_default_executor)",
}
REQUEST_COUNT = 1500


async def test_held_packets_cross_a_link_whose_queue_delays_the_probes(guest_path):
    async with run_cluster(guest_path, patches=(STARVED_LINK, "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        await (await connect(spec.address)).call(Operation.ECHO)
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as client:
            client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
            requests = [index.to_bytes(1000) for index in range(REQUEST_COUNT)]
            for request in requests:
                client.sendto(request, (spec.address, protocol.RAW_ECHO_PORT))
            async with asyncio.timeout(30):  # The link needs 4 s.
                loop = asyncio.get_running_loop()
                assert [await loop.sock_recv(client, 2048) for _ in requests] == requests
        assert (await migration.finish()).status == "switched"


@pytest.mark.parametrize("stall", STALLS)
async def test_guest_resumes_while_a_thread_of_its_pause_is_stalled(guest_path, stall):
    async with run_cluster(guest_path, patches=(STALLED_CALL + STALLS[stall], "")) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(4)
        connection = await connect(spec.address)
        nonce = (await connection.call(Operation.ECHO)).nonce
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        assert (await connection.call(Operation.ECHO)).nonce == nonce  # Without the conductor.
        assert (await migration.wait_for_outcome()).status == "aborted"


async def test_guest_with_a_slow_volume_migrates(guest_path):
    """Each write takes longer than a guest may take to park without one."""
    async with run_cluster(guest_path) as cluster:
        cluster.storage.kill()
        cluster.storage.wait()
        options = f"-f --exit-with-parent -i {CLIENT_ADDRESS} -p {NBD_PORT} --filter=delay"
        command = ["nbdkit", *options.split(), "memory", "2G", "delay-write=1200ms"]
        with subprocess.Popen(command) as storage:
            try:
                spec = await cluster.start_guest(4, protocol.Workload(7))
                async with Load(spec.address, 7, bulk=False):
                    assert (await cluster.migrate(spec)).status == "switched"
            finally:
                storage.kill()
