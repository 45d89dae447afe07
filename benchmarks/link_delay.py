"""Delays a lab's traffic in user space, since not every kernel has netem."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import time
from pathlib import Path

from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.launcher.commands import open_descriptor, run_program
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.launcher.topology import NETWORKS
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE

ROUND_TRIP_S = 0.003
DEVICE, MTU, QUEUE_COUNT = "delay", 9000, 3
TUNSETIFF, MULTI_QUEUE_TUN_FLAGS = 0x400454CA, 0x1101


def delay_packets(namespace_path, delay_s, deadline, started):
    """Write each packet of one of the device's queues back to it, `delay_s` later."""
    os.nice(HIGHEST_PRIORITY_NICE)
    with open_descriptor(namespace_path) as namespace, enter_network_namespace(namespace):
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("=16sH22x", DEVICE.encode(), MULTI_QUEUE_TUN_FLAGS))
    started.wait()
    packets = collections.deque()
    while (now := time.monotonic()) < deadline:
        while packets and packets[0][0] <= now:
            os.write(tun, packets.popleft()[1])
        if select.select([tun], [], [], max(packets[0][0] - now, 0) if packets else 1)[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in range(16):
                    packets.append((time.monotonic() + delay_s, os.read(tun, MTU)))


async def start_delay(lab, selector, delay_s):
    """Delay the packets that match `selector`, as in `ip rule`, until the lab ends."""
    namespace_path = f"/proc/{get_supervisor_pid(Path(lab.directory))}/ns/net"
    processes = multiprocessing.get_context("spawn")
    started = processes.Barrier(QUEUE_COUNT + 1)
    arguments = (namespace_path, delay_s, time.monotonic() + lab.scenario.deadline_s, started)
    for _ in range(QUEUE_COUNT):
        processes.Process(target=delay_packets, args=arguments, daemon=True).start()
    started.wait(60)
    lines = [
        f"link set {DEVICE} mtu {MTU} txqueuelen 20000 up",
        f"route add default dev {DEVICE} table 200",
        f"rule add priority 10 iif {DEVICE} lookup main",
        f"rule add priority 11 {selector} lookup 200",
    ]
    await run_program("nsenter", f"--net={namespace_path}", "ip", "-batch", "-", lines=lines)


async def add_link_delay(lab, database):
    """Delay the management traffic between all nodes, and return a measured round trip."""
    await start_delay(lab, f"to {NETWORKS['management']}", ROUND_TRIP_S / 2)
    durations_s = []
    async with database.transaction(30) as connection:
        for _ in range(101):
            started_at = time.monotonic()
            await connection.execute("SELECT")
            durations_s.append(time.monotonic() - started_at)
    return {"database_round_trip_ms": round(sorted(durations_s)[50] * 1000, 1)}
