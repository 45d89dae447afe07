"""Replaces one virtual machine's QEMU process repeatedly, and probes it every millisecond.

    python -m benchmarks.qemu_pause [--runs 10] [--rounds 3]

Stock QEMU runs as libvirt would run it, with a tap for each process on a bridge: once copying the
RAM, and once sharing it with x-ignore-shared. The variants alternate. A pause is the longest time
from sending a probe until the guest answers it or a later one.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import math
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.handoff_pause import summarize
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
from hitless_lab.guest import image
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import RAW_ECHO_PORT
from tests.hypervisor.host import run_ip
from tests.hypervisor.load import Pinger
from tests.hypervisor.test_qemu import is_listening, wait_until_replaced
from tests.migration.cluster import create_namespace, run_cluster
from tests.support.waiting import wait_until

ADDRESS = "10.9.0.1"
SETTLE_S = 0.3


async def measure_pauses(replace_process, run_count):
    await wait_until(lambda: is_listening(ADDRESS), timeout_s=90)
    pinger = Pinger([ADDRESS], 0.001, RAW_ECHO_PORT)
    intervals = []
    for _ in range(run_count):
        await asyncio.sleep(SETTLE_S)
        started_at = time.monotonic()
        await replace_process()
        await asyncio.sleep(SETTLE_S)
        intervals.append((started_at, time.monotonic()))
    lost_count = await pinger.finish()
    waits, previous_sent_at = [], math.inf
    for sequence, (sent_at, round_trip_s) in sorted(pinger.samples.items()):
        follows_loss = sequence and sequence - 1 not in pinger.samples
        waits.append((sent_at, round_trip_s + (sent_at - previous_sent_at if follows_loss else 0)))
        previous_sent_at = sent_at
    pauses = [max(wait for at, wait in waits if start <= at <= end) for start, end in intervals]
    counts = {"sent": pinger.sent_count, "lost": lost_count, "duplicated": pinger.duplicate_count}
    return {"pause_ms": summarize(pauses), **counts}


async def measure_hitless(command, run_count, *, migrate):
    async with run_cluster(None, 200, config=HypervisorConfig(command, "qemu")) as cluster:
        host = cluster.hosts[0]
        host.get_bundle(2)
        spec = await cluster.start_guest(image.MIN_MEMORY_MIB)

        async def replace_process():
            if migrate:
                assert (await cluster.migrate(spec)).status == "switched"
            else:
                assert (await host.switch_release(3 - host.release)).state == "succeeded"
                await wait_until_replaced(host)

        return await measure_pauses(replace_process, run_count)


class StockMachine:
    def __init__(self, command, directory, stack, *, shares_memory):
        self.command, self.directory, self.stack = command, directory, stack
        self.shares_memory = shares_memory
        self.poller = Poller()
        self.poller.start()
        stack.callback(self.poller.close)
        self.memory = os.memfd_create("ram")
        stack.callback(os.close, self.memory)
        self.process_count = 0

    async def start_process(self, *extra_arguments):
        control, qemu_control = socket.socketpair()
        self.stack.enter_context(control).setblocking(False)
        tap, self.process_count = f"tap{self.process_count}", self.process_count + 1
        run_ip(f"tuntap add {tap} mode tap")
        run_ip(f"link set {tap} master switch up")
        size = f"{image.MIN_MEMORY_MIB * 1024 - 8}K"  # As the hypervisor's; see its reason there.
        arguments = f"""-nodefaults -display none -m {size}
            -chardev socket,id=qmp,fd={qemu_control.fileno()} -mon chardev=qmp,mode=control
            -drive file={self.directory}/volume,format=raw,if=virtio
            -netdev tap,id=link,ifname={tap},script=no,downscript=no
            -device virtio-net-pci,netdev=link,romfile=
            -fw_cfg name=opt/hitless/address,string={ADDRESS}"""
        if self.shares_memory:
            backend = f"id=ram,mem-path=/proc/self/fd/{self.memory},size={size},share=on"
            arguments += f" -object memory-backend-file,{backend} -machine memory-backend=ram"
        with qemu_control:
            command = [*self.command, *arguments.split(), *extra_arguments]
            process = subprocess.Popen(command, pass_fds=(qemu_control.fileno(), self.memory))
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        monitor = Monitor(control, self.poller)
        await monitor.execute("qmp_capabilities")
        capability = {"capability": "x-ignore-shared", "state": self.shares_memory}
        await monitor.execute("migrate-set-capabilities", {"capabilities": [capability]})
        # The same limits as the hypervisor's; the defaults of 300 ms and 128 MiB/s pause longer.
        limits = {"downtime-limit": 10, "max-bandwidth": 1 << 40}
        await monitor.execute("migrate-set-parameters", limits)
        return process, monitor

    async def replace_process(self):
        process, monitor = await self.start_process("-incoming", "defer")
        address = {"uri": f"unix:{self.directory}/migration-{self.process_count}"}
        await monitor.execute("migrate-incoming", address)
        await self.monitor.execute("migrate", address)

        async def is_running():
            return (await monitor.execute("query-status"))["running"]

        await wait_until(is_running)
        self.process.kill()
        self.process, self.monitor = process, monitor


async def measure_stock(command, run_count, *, shares_memory):
    with contextlib.ExitStack() as stack:
        namespace = create_namespace()
        stack.callback(os.close, namespace)
        stack.enter_context(enter_network_namespace(namespace))
        run_ip("link add switch address 02:00:00:00:00:01 up type bridge")
        run_ip("address add 169.254.0.1/32 dev switch")
        run_ip(f"route add {ADDRESS} dev switch")
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with (directory / "volume").open("wb") as volume:
            volume.truncate(10**9)
        machine = StockMachine(command, directory, stack, shares_memory=shares_memory)
        machine.process, machine.monitor = await machine.start_process()
        return await measure_pauses(machine.replace_process, run_count)


async def compare_variants(command, run_count, round_count):
    variants = {
        "hitless handoff": lambda: measure_hitless(command, run_count, migrate=False),
        "stock, shared RAM": lambda: measure_stock(command, run_count, shares_memory=True),
        "hitless migration": lambda: measure_hitless(command, run_count, migrate=True),
        "stock, copied RAM": lambda: measure_stock(command, run_count, shares_memory=False),
    }
    for _ in range(round_count):
        for name, measure_variant in variants.items():
            print(json.dumps({"variant": name, **await measure_variant()}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    gc.disable()  # A collection of the samples would delay the probes.
    with tempfile.TemporaryDirectory() as name:
        image.build_image(Path(name), build_guest(Path(name)))
        command = image.build_qemu_command(Path(name), image.choose_accelerator())
        uvloop.run(compare_variants(command, arguments.runs, arguments.rounds))


if __name__ == "__main__":
    main()
