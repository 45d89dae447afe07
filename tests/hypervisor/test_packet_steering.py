"""Which CPU forwards the packets that a guest sends."""

import asyncio
import os
import socket

import msgspec
import pytest

from hitless_cloud.services.hypervisor.kernel_path import select_forwarding_cpus
from tests.hypervisor.host import GUEST_PORT, PROCESS_GUESTS, build_spec, run_host


@pytest.mark.parametrize(
    ("hypervisor_cpus", "guest_cpus", "expected"),
    [
        ((), (), []),
        ((0, 1), (), []),
        ((0, 1), (0, 1), []),
        ((0,), (1, 2), []),
        ((0, 1), (2, 3), []),
        ((2, 0, 1), (2,), [0, 1]),
    ],
)
def test_only_the_larger_set_of_cpus_forwards(hypervisor_cpus, guest_cpus, expected):
    assert select_forwarding_cpus(hypervisor_cpus, guest_cpus) == expected


async def find_receiving_cpu(address):
    """Return the CPU on which the host received the guest's echo."""
    loop = asyncio.get_running_loop()
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as client:
        client.connect((address, GUEST_PORT))
        client.send(b"ping")
        await asyncio.wait_for(loop.sock_recv(client, 64), 30)
        return client.getsockopt(socket.SOL_SOCKET, socket.SO_INCOMING_CPU)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="needs 3 CPUs")
async def test_packets_of_a_guest_are_forwarded_on_one_cpu_of_the_hypervisor():
    *cpus, guest_cpu = sorted(os.sched_getaffinity(0))
    config = msgspec.structs.replace(PROCESS_GUESTS, cpus=tuple(cpus), guest_cpus=(guest_cpu,))
    async with run_host(config) as host:
        await host.start_guest(spec := build_spec(0))
        (cpu,) = {await find_receiving_cpu(spec.address) for _ in range(10)}
        assert cpu in cpus
        await host.prepare_successor(2)
        await host.switch_release(2)
        assert await find_receiving_cpu(spec.address) == cpu
