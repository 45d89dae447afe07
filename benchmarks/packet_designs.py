"""Compares three designs of a guest's link that can hold packets: rates, and the cost of a hold.

    python -m benchmarks.packet_designs

Holds are timed while another process creates and deletes interfaces, as guests' churn does.
"""

import asyncio
import contextlib
import fcntl
import json
import mmap
import os
import select
import socket
import struct
import subprocess
import tempfile
import time

import uvloop

from benchmarks.handoff_pause import summarize
from benchmarks.packet_path import LOADS, PORTS, measure_rate, start_server
from hitless.linux import netlink, tun
from hitless.linux.namespaces import enter_network_namespace
from hitless.linux.netlink import U32, pack_attribute
from hitless_cloud.services.hypervisor.gate import Field
from hitless_cloud.services.hypervisor.kernel_path import KernelPath
from hitless_cloud.services.hypervisor.messages import get_interface_name
from tests.hypervisor.host import run_ip
from tests.migration.cluster import create_namespace


def create_tuns(name, namespace, flags, offloads):
    descriptors = []
    for interface, scope in (
        (name, contextlib.nullcontext()),
        ("eth0", enter_network_namespace(namespace)),
    ):
        with scope:
            descriptors.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(
                descriptors[-1], 0x400454CA, struct.pack("16sH22x", interface.encode(), flags)
            )
            fcntl.ioctl(descriptors[-1], 0x400454D0, offloads)
            tun.activate_interface(socket.if_nametoindex(interface), 1450, 2048)
    return descriptors


def create_offload_relay(stack, name, address, namespace):
    """TUNs with IFF_VNET_HDR, checksum offload and TSO. A hold is a flag that stops the reads."""
    ends, flags = create_tuns(name, namespace, 0x5001, 3), mmap.mmap(-1, 2)
    if (pid := os.fork()) == 0:
        buffer, deadline = memoryview(bytearray(66_000)), time.monotonic() + 600
        while not flags[1] and time.monotonic() < deadline:
            for source in select.select(ends[flags[0] :], [], [], 0.1)[0]:
                destination = sum(ends) - source
                with contextlib.suppress(BlockingIOError):
                    for _ in range(64):
                        os.write(destination, buffer[: os.readv(source, (buffer,))])
        os._exit(0)
    stack.callback(os.waitpid, pid, 0)
    stack.callback(flags.__setitem__, 1, 1)
    return lambda is_held: flags.__setitem__(0, is_held)


def create_qdisc_link(stack, name, address, namespace):
    """A veth pair. A hold sets the rate of its TBF qdisc to nearly nothing."""
    path = f"/proc/{os.getpid()}/fd/{namespace}"
    run_ip(f"link add {name} up mtu 1450 type veth peer name eth0 mtu 1450 netns {path}")
    connection = stack.enter_context(netlink.Netlink())
    header = netlink.TC_HEADER.pack(0, socket.if_nametoindex(name), 1 << 16, 0xFFFF_FFFF, 0)

    def set_held(is_held):
        rate = struct.pack("=BBHhHI", 0, 1, 0, 0, 65535 * is_held, 1000 if is_held else 2**32 - 1)
        options = pack_attribute(1, rate + bytes(12) + struct.pack("=III", 256 << 20, 0, 0))
        options += pack_attribute(6, U32.pack(70_000 if is_held else 1 << 24))
        payload = header + pack_attribute(1, b"tbf\0") + pack_attribute(2, options)
        connection.execute(netlink.Message(netlink.RTM_NEWQDISC, netlink.NLM_F_CREATE, payload))

    return set_held


def create_gated_link(stack, name, address, namespace):
    create_tuns(name, namespace, 0x1001, 0)
    path = KernelPath(stack.enter_context(tempfile.TemporaryDirectory()))
    gates = path.get_gates(0, address)
    path.connect_namespace(0, gates, namespace)
    path.start()
    gate = gates[0]
    return lambda is_held: gate.close() if is_held else gate.open(gate.words[Field.QUEUED_COUNT])


async def time_holds(set_held):
    churn = "for i in $(seq 2000); do ip link add x0 type veth peer name x1; ip link del x0; done"
    durations_s = []
    with subprocess.Popen(["unshare", "--net", "sh", "-c", churn]) as process:
        for index in range(2000):
            start_time = time.perf_counter()
            set_held(index % 2 == 0)
            durations_s.append(time.perf_counter() - start_time)
            await asyncio.sleep(0.001)
        process.kill()
    return summarize(durations_s)


async def measure():
    with contextlib.ExitStack() as stack:
        stack.enter_context(enter_network_namespace(create_namespace()))
        run_ip("address add 10.9.255.1/32 dev lo")
        designs = {}
        for index, create in enumerate(
            (create_offload_relay, create_qdisc_link, create_gated_link)
        ):
            address, namespace = f"10.9.0.{index + 1}", create_namespace()
            set_held = create(stack, name := get_interface_name(address), address, namespace)
            set_held(False)
            with enter_network_namespace(namespace):
                run_ip("link set eth0 up")
                tun.configure_default_interface("eth0", address)
            run_ip(f"route add {address} dev {name}")
            start_server(stack, f"/proc/{os.getpid()}/fd/{namespace}")
            designs[create.__name__] = address, set_held
        for _ in range(3):
            for name, (address, set_held) in designs.items():
                rates = {
                    key: await measure_rate(address, options) for key, options in LOADS.items()
                }
                floods = (measure_rate(address, f"-u -l 64 -w 4M -b 0 -p {port}") for port in PORTS)
                rates["two_senders"] = sum(await asyncio.gather(*floods))
                print(name, json.dumps(rates | {"hold_ms": await time_holds(set_held)}), flush=True)


if __name__ == "__main__":
    uvloop.run(measure())
