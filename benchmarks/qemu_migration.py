"""Compares a virtual machine's live migration with plain QEMU's, which uses multifd and TLS.

Plain QEMU copies the same RAM on the same link, but its guest does not run.
Run as root, from the repository's root: python -m benchmarks.qemu_migration
"""

import argparse
import asyncio
import contextlib
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from hitless.protocol.guest import MEMORY_DESCRIPTOR
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor.poller import Poller
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
from hitless_cloud.services.hypervisor.qemu.sending import Outcome
from hitless_lab.guest import image
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Workload
from tests.hypervisor.test_qemu import is_listening
from tests.migration.clients import Load
from tests.migration.cluster import Migration, run_cluster
from tests.support.waiting import wait_until

SEED = 7
PLAIN_PORT = 4400


async def start_plain_qemu(stack, poller, host, memory_path, key_directory, endpoint):
    size = os.path.getsize(memory_path)
    control, qemu_control = socket.socketpair()
    stack.enter_context(control)
    arguments = (
        f"-nodefaults -display none -S -accel tcg -m {size >> 10}K"
        f" -machine {image.MACHINE_TYPE},memory-backend=ram"
        f" -object memory-backend-file,id=ram,size={size},share=on,mem-path={memory_path}"
        f" -object tls-creds-psk,id=tls,dir={key_directory},endpoint={endpoint}"
        f" -chardev socket,id=monitor,fd={qemu_control.fileno()} -qmp chardev:monitor"
    ) + " -incoming defer" * (endpoint == "server")
    with qemu_control, enter_network_namespace(host.namespace):
        command = [*image.QEMU_COMMAND, *arguments.split()]
        process = subprocess.Popen(command, pass_fds=[qemu_control.fileno()])
    stack.enter_context(process)
    stack.callback(process.kill)
    monitor = Monitor(control, poller)
    await monitor.execute("qmp_capabilities")
    return monitor


async def measure_plain_qemu(cluster, spec, channel_count):
    """Return the seconds that plain QEMU takes for a copy of the guest's RAM."""
    host = cluster.locations[spec.guest_id]
    ram_path = f"/proc/{host.find_guest_pids()[spec.guest_id]}/fd/{MEMORY_DESCRIPTOR}"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        (directory / "keys.psk").write_text(f"qemu:{os.urandom(32).hex()}\n")
        subprocess.run(["cp", ram_path, directory / "client"], check=True)
        subprocess.run(["truncate", "-r", ram_path, directory / "server"], check=True)
        poller = stack.enter_context(contextlib.closing(Poller()))
        poller.start()
        monitors = []
        for end, endpoint in zip(cluster.hosts, ("client", "server"), strict=True):
            arguments = (end, directory / endpoint, directory, endpoint)
            monitors.append(monitor := await start_plain_qemu(stack, poller, *arguments))
            states = [{"capability": name, "state": True} for name in ("multifd", "events")]
            await monitor.execute("migrate-set-capabilities", {"capabilities": states})
            settings = {"multifd-channels": channel_count, "tls-creds": "tls"}
            settings |= {"max-bandwidth": 1 << 40, "zero-page-detection": "multifd"}
            await monitor.execute("migrate-set-parameters", settings)
        address = {"uri": f"tcp:{cluster.hosts[1].migration_host}:{PLAIN_PORT}"}
        await monitors[1].execute("migrate-incoming", address)
        outcome, start_time = Outcome(), time.monotonic()
        with monitors[1].subscribe(outcome.handle_event):
            await monitors[0].execute("migrate", address)
            await asyncio.wait_for(outcome.wait_until_completed(), 300)
        return time.monotonic() - start_time


async def measure_migration(cluster, spec, written_pages):
    """Return its seconds, its report and the longest round trip. `Load` verifies all memory."""
    load = Load(spec.address, SEED, bulk=False)
    load.pages = written_pages
    async with load:
        migration = Migration(cluster, spec)
        await migration.advance("preparing")
        migration.destination.route_to_guest(spec)
        await asyncio.sleep(0.5)
        start_time = time.monotonic()
        await migration.advance("copying")
        await migration.wait_for_outcome()
        duration_s = time.monotonic() - start_time
        await asyncio.sleep(0.3)
        report = await migration.finish()
        assert report.status == "switched", report
        round_trip_s = max(load.round_trips_s.values())
    return duration_s, report, round_trip_s


async def compare_migrations(arguments, config):
    options = {"config": config, "release": arguments.release}
    async with run_cluster(None, arguments.link_mib_per_s, **options) as cluster:
        spec = await cluster.start_guest(arguments.memory_mib, Workload(SEED, 0.05, 0.05))
        await wait_until(lambda: is_listening(spec.address), timeout_s=180)
        pages = {}
        for _ in range(arguments.runs):
            plain_s = [await measure_plain_qemu(cluster, spec, n) for n in arguments.channels]
            duration_s, report, round_trip_s = await measure_migration(cluster, spec, pages)
            print(
                f"plain QEMU with {arguments.channels} channels:"
                f" {', '.join(f'{value:.2f}' for value in plain_s)} s; hitless: {duration_s:.2f} s,"
                f" {min(plain_s, default=0) / duration_s:.0%} of its best rate,"
                f" {report.copied_mib:.0f} MiB, {report.detail},"
                f" longest round trip {round_trip_s * 1000:.0f} ms",
                flush=True,
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mib", type=int, default=2048)
    parser.add_argument("--link-mib-per-s", type=int, default=0, help="0 is unshaped")
    parser.add_argument("--release", type=int, default=5, help="below 5 there is no multifd")
    parser.add_argument("--channels", type=int, nargs="*", default=[4, 8], help="of plain QEMU")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        image.build_image(Path(name), build_guest(Path(name)))
        command = image.build_qemu_command(Path(name), image.choose_accelerator())
        asyncio.run(compare_migrations(arguments, HypervisorConfig(command, "qemu")))


if __name__ == "__main__":
    main()
