"""PID 1 of a lab. It plays the data centre: it powers nodes on and off and connects them.

When it exits, the kernel ends every process of the lab. It stops the lab when its standard input
ends, unless it has read a byte from there, so a launcher that is killed leaves nothing running.
"""

import asyncio
import collections
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import time
import uuid
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

import msgspec

from hitless.rpc.tasks import TaskSet, wait_for_exit
from hitless_cloud.linux import libc
from hitless_lab.description import LabError, LabNode, load_description
from hitless_lab.launcher import clock, disks, node_init
from hitless_lab.launcher.commands import create_namespaces, open_descriptor
from hitless_lab.launcher.control import ControlRequest
from hitless_lab.launcher.cpu_shares import NodeGroups
from hitless_lab.launcher.network import Fabric, delete_interfaces
from hitless_lab.launcher.remote_control import serve_remote_requests
from hitless_lab.launcher.slow_hosts import SlowHosts

# Ending thousands of guests at once stalls network configuration on the whole machine.
_CONCURRENT_NODE_COUNT = 24


class _Boot(msgspec.Struct):
    process: subprocess.Popen[bytes]
    boot_id: str
    watcher: asyncio.Task[None]
    powered: bool = True


class Supervisor:
    def __init__(self, directory: str, outer_pid: str) -> None:
        self.stop_requested = asyncio.Event()
        self._description = load_description(directory)
        self._proc_directory = Path("/proc", outer_pid, "root/proc")  # As seen from outside.
        self._fabric = Fabric(self._description)
        self._groups = NodeGroups(is_enabled=self._description.scenario.fleet.control_groups)
        faults = self._description.scenario.faults
        has_slow_hosts = any(fault.action == "slow_host" for fault in faults)
        self._slow_hosts = SlowHosts(self._fabric, is_enabled=has_slow_hosts)
        self._boots: dict[str, _Boot] = {}
        self._boot_blocks: dict[str, asyncio.Event] = {}  # Set when the node may boot again.
        self._restarts: dict[str, asyncio.Task[None]] = {}
        self._disk_fillers: dict[str, asyncio.Task[None]] = {}
        self._reboot_extensions_s: dict[str, float] = collections.defaultdict(float)
        self._serves_other_machines = False
        self._tasks = TaskSet()

    async def start(self) -> None:
        await self._fabric.configure_router()
        command = (sys.executable, "-P", "-m", "hitless_lab.launcher.upstream")
        subprocess.Popen([*command, self._description.directory], stdin=subprocess.DEVNULL)

    async def stop(self) -> None:
        for task in self._restarts.values():
            task.cancel()

        async def kill_node(node: LabNode) -> None:
            if boot := self._boots.get(node.name):
                boot.powered = False
                if node.host:
                    with contextlib.suppress(LabError, OSError):  # Only saves time.
                        await delete_interfaces(boot.process.pid)
                boot.process.kill()
                await boot.watcher

        await _run_on_nodes(kill_node, reversed(self._description.get_local_nodes()))
        self._groups.close()
        self._slow_hosts.close()

    async def serve_request(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        error = ""
        try:
            await self._run_request(msgspec.json.decode(await reader.read(), type=ControlRequest))
        except (LabError, OSError, msgspec.DecodeError) as failure:
            error = str(failure)
        writer.write(msgspec.json.encode(error))
        writer.close()

    async def _run_request(self, request: ControlRequest) -> None:
        match request.command:
            case "set_rack_uplink":
                for rack in request.names:
                    await self._fabric.set_rack_uplink(rack, request.value)
            case "fail_migrations":
                addresses = request.addresses
                await self._fabric.fail_migrations(request.fault_id, addresses, request.value)
            case "restore_migrations":
                await self._fabric.restore_migrations(request.fault_id)
            case _:
                await self._run_node_request(request)

    async def _run_node_request(self, request: ControlRequest) -> None:
        self._description = load_description(self._description.directory)  # It may have new hosts.
        if self._description.machines and not self._serves_other_machines:
            self._serves_other_machines = True  # The first request follows the lab's credentials.
            await serve_remote_requests(self._description, self._run_request)

        async def run_command(node: LabNode) -> None:
            match request.command:
                case "power_on":
                    await self._power_on(node)
                case "power_off":
                    await self._power_off(node)
                case "reboot" if boot := self._boots.get(node.name):
                    boot.process.send_signal(signal.SIGINT)
                    await asyncio.shield(boot.watcher)
                case "extend_reboot":
                    self._reboot_extensions_s[node.name] += request.value
                case "block_boot":
                    self._boot_blocks.setdefault(node.name, asyncio.Event())
                case "allow_boot" if node.name in self._boot_blocks:
                    self._boot_blocks.pop(node.name).set()
                case "set_speed_ratio":
                    await self._slow_hosts.set_speed_ratio(node, request.fault_id, request.value)
                case "save_disk":
                    await disks.save_disk(node)
                case "replace_disk":
                    await disks.replace_disk(node, request.disk)
                case "fill_disk":
                    disks.fill_disk(node)
                    if node.name not in self._disk_fillers:
                        filler = self._tasks.spawn_isolated(disks.keep_disk_full(node))
                        self._disk_fillers[node.name] = filler
                case "free_disk":
                    if node.name in self._disk_fillers:
                        self._disk_fillers.pop(node.name).cancel()
                    disks.free_disk(node)
                case "set_sync_rate":
                    disks.set_sync_rate(node, request.value)
                case "set_clock_offset":
                    clock.set_clock_offset(node, request.value)
                case "cut_link" if request.cut:
                    await self._fabric.cut_link(node, request.cut)
                case "restore_link" if request.cut:
                    await self._fabric.restore_link(node, request.cut)

        await _run_on_nodes(run_command, map(self._description.get_node, request.names))

    async def _power_on(self, node: LabNode) -> None:
        if node.name in self._boots or self.stop_requested.is_set():
            return
        if self._description.scenario.uses_action("fill_disk"):
            await disks.mount_limited_disk(node)
        boot_id = str(uuid.uuid4())
        group = self._groups.create_group(node)
        arguments = (node.directory, self._description.directory, boot_id, json.dumps(group))
        with open(node.log_directory / "init.log", "ab") as log, create_namespaces():
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", node_init.__name__, *arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )
        watcher = self._tasks.spawn_isolated(self._watch_node(node, process))
        self._boots[node.name] = _Boot(process, boot_id, watcher)
        node.init_directory.unlink(missing_ok=True)  # Left by a machine that lost power.
        node.init_directory.symlink_to(self._proc_directory / str(process.pid))
        _record_power_event(node, "boot", boot_id)
        await self._fabric.connect_node(node, process.pid)
        await self._slow_hosts.add_host(node, process.pid, group)
        if process.stdin:
            process.stdin.close()

    async def _power_off(self, node: LabNode) -> None:
        if restart := self._restarts.pop(node.name, None):
            restart.cancel()
        if boot := self._boots.get(node.name):
            boot.powered = False
            _record_power_event(node, "power_loss", boot.boot_id)
            # The links go first, so that no peer receives a reset.
            with contextlib.suppress(LabError):
                await self._fabric.set_links_down(node)
            boot.process.kill()
            await asyncio.shield(boot.watcher)

    async def _watch_node(self, node: LabNode, process: subprocess.Popen[bytes]) -> None:
        # The descriptor keeps the links until they are deleted here, before their names are reused.
        with open_descriptor(f"/proc/{process.pid}/ns/net"):
            await wait_for_exit(process.pid)
            node.init_directory.unlink()
            exit_code = process.wait()
            self._slow_hosts.remove_host(node)
            self._groups.remove_group(node)
            if not self.stop_requested.is_set():
                with contextlib.suppress(LabError):  # The boot may have ended before any link.
                    await self._fabric.disconnect_node(node)
        boot = self._boots.pop(node.name)
        if boot.powered and exit_code == node_init.REBOOT_EXIT_CODE:
            _record_power_event(node, "reboot", boot.boot_id)
            self._restarts[node.name] = self._tasks.spawn_isolated(self._restart_node(node))
        elif boot.powered:
            print(f"error: the init process of {node.name} exited with {exit_code}", flush=True)

    async def _restart_node(self, node: LabNode) -> None:
        await asyncio.sleep((node.host or self._description.scenario.fleet).reboot_duration_s)
        while extension_s := self._reboot_extensions_s.pop(node.name, 0):
            await asyncio.sleep(extension_s)
        while (boot_allowed := self._boot_blocks.get(node.name)) is not None:
            await boot_allowed.wait()
        del self._restarts[node.name]
        await self._power_on(node)


async def _run_on_nodes(
    function: Callable[[LabNode], Awaitable[None]], nodes: Iterable[LabNode]
) -> None:
    slots = asyncio.Semaphore(_CONCURRENT_NODE_COUNT)

    async def run_on_node(node: LabNode) -> None:
        async with slots:
            await function(node)

    await asyncio.gather(*map(run_on_node, list(nodes)))


def _record_power_event(node: LabNode, event: str, boot_id: str) -> None:
    times = {"monotonic_s": time.monotonic(), "time": time.time()}
    with open(node.boot_log, "a") as file:
        print(json.dumps({"event": event, "boot_id": boot_id, **times}), file=file)


async def _serve_lab(directory: str, outer_pid: str, listener: socket.socket) -> None:
    supervisor = Supervisor(directory, outer_pid)
    loop = asyncio.get_running_loop()

    def read_input() -> None:
        loop.remove_reader(0)
        if not os.read(0, 1):
            supervisor.stop_requested.set()

    loop.add_reader(0, read_input)
    loop.add_signal_handler(signal.SIGTERM, supervisor.stop_requested.set)
    await supervisor.start()
    await asyncio.start_unix_server(supervisor.serve_request, sock=listener)
    await supervisor.stop_requested.wait()
    await supervisor.stop()


def main() -> None:
    if os.getpid() != 1:
        sys.exit("error: the supervisor must be PID 1 of its own PID namespace")
    directory, listener_descriptor = sys.argv[1:]
    outer_pid = os.readlink("/proc/self")
    libc.unshare(libc.CLONE_NEWNS)
    libc.mount("none", "/", flags=libc.MS_REC | libc.MS_PRIVATE)
    libc.mount("proc", "/proc", "proc")
    os.read(0, 1)  # The launcher sends it once the trunk, if there is one, exists.
    asyncio.run(_serve_lab(directory, outer_pid, socket.socket(fileno=int(listener_descriptor))))


if __name__ == "__main__":
    main()
