"""A starved link, peer or thread costs a migration time, and never holds its guest for long."""

import asyncio
import socket

from hitless_lab.guest import protocol
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.load import SO_RCVBUFFORCE
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster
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
