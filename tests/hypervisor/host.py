"""One host in a private network namespace: a node agent, the real hypervisor, and nbdkit."""

import asyncio
import contextlib
import functools
import importlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import msgspec

from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from hitless.rpc.peer import connect_unix, serve
from hitless.rpc.tls import create_context
from hitless_cloud.compat.membership import HeartbeatReply, NodeDescription, VersionState
from hitless_cloud.linux import libc
from hitless_cloud.linux.cgroups import DEFAULT_WEIGHT, find_own_group
from hitless_cloud.releases.build import collect_bundle_files
from hitless_cloud.services.config import (
    CloudConfig,
    ConductorAddress,
    HypervisorConfig,
    NetworkConfig,
)
from hitless_cloud.services.hypervisor import messages
from hitless_cloud.services.messages import GuestSpec, VolumeSpec
from tests.node.conftest import NodeHarness
from tests.support.waiting import wait_until

GUEST_PORT = 7000
HOST_ADDRESS = "10.9.255.1"
NBD_PORT = 10809
CONDUCTOR_PORT = 7100
GUEST_SOURCE = Path(__file__).with_name("guest_program.py").read_text()
PROCESS_GUESTS = HypervisorConfig(("/usr/bin/python3", "-S", "-c", GUEST_SOURCE))


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def collect_hypervisor_files(release, program):
    files = collect_bundle_files(release)
    manifest = tomllib.loads(files[MANIFEST_PATH].decode())
    manifest["components"] = [c for c in manifest["components"] if c["name"] == "hypervisor"]
    if program:
        manifest["components"][0]["command"] = ["{python}", "-P", "-c", program]
    return files | {MANIFEST_PATH: msgspec.toml.encode(manifest)}


async def answer_membership(peer, frame, version=1):
    """Stands in for the conductor, which only has to admit each successor."""
    state = VersionState(1, version, version, version)
    if frame.method == "heartbeat":
        await asyncio.sleep(0.5)
        return msgspec.msgpack.encode(HeartbeatReply(state, "registered"))
    return msgspec.msgpack.encode(state)


def build_spec(index, memory_mib=4, user_data=""):
    volume = VolumeSpec(f"volume-{index}", 1, f"127.0.0.1:{NBD_PORT}", f"volume-{index}")
    address = f"10.9.{index // 250}.{index % 250 + 1}"
    return GuestSpec(f"guest-{index}", memory_mib, address, volume, user_data, "starting")


class GuestConnection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def call(self, *request):
        self.writer.write(json.dumps(request).encode() + b"\n")
        return json.loads(await self.reader.readline())


class Host(NodeHarness):
    def __init__(self, directory, hypervisor_config):
        # The name tells its guests from those of other tests.
        super().__init__(directory, f"host-{time.monotonic_ns()}")
        self._bundles = {}
        self.release = 1
        self.storage = None
        self.connections = []
        self._step_count = 0
        self.config = msgspec.structs.replace(self.config, service_config=f"{directory}/cloud.toml")
        (directory / "node.toml").write_bytes(msgspec.toml.encode(self.config))
        config = CloudConfig(
            NodeDescription(self.name, "host", self.config.listen),
            self.config.tls,
            (ConductorAddress("control", f"127.0.0.1:{CONDUCTOR_PORT}"),),
            NetworkConfig("10.9.0.0/16", "10.8.0.0/16", "lo"),
            hypervisor=hypervisor_config,
        )
        content = json.loads(msgspec.json.encode(config), object_hook=remove_nulls)
        (directory / "cloud.toml").write_bytes(msgspec.toml.encode(content))
        (directory / "volumes").mkdir()

    def get_bundle(self, release):
        if release not in self._bundles:
            self.replace_program(release, "")
        return self._bundles[release]

    def replace_program(self, release, program):
        """Make `release` run the Python source `program`, if any, in place of its entry point."""
        self.set_bundle(release, collect_hypervisor_files(release, program))

    def set_bundle(self, release, files):
        content = pack_bundle(files, self.keys.private)
        self._bundles[release] = open_bundle(content, self.keys.public)

    def start_storage(self, *filter_arguments):
        options = f"-f --exit-with-parent --log=null --threads 1 -i 127.0.0.1 -p {NBD_PORT}".split()
        plugin = ["ondemand", f"dir={self.directory}/volumes", "size=2G"]
        plugin.append('command=truncate -s "$size" "$disk"')
        self.storage = subprocess.Popen(["nbdkit", *options, *plugin, *filter_arguments])

    def start_parallel_storage(self, spec, *filter_arguments):
        """Replace the server by one with 16 threads, whose only export is the volume of `spec`."""
        self.kill_storage()
        path = self.directory / "volumes" / spec.volume.export_name
        path.touch()
        os.truncate(path, 2 << 30)
        options = f"-f --exit-with-parent --log=null --threads 16 -i 127.0.0.1 -p {NBD_PORT}"
        self.storage = subprocess.Popen(
            ["nbdkit", *options.split(), "file", path, *filter_arguments]
        )

    def resume_storage(self):
        self.storage.send_signal(signal.SIGCONT)

    def suspend_storage(self):
        """Return once every thread has stopped, which is later than the signal's delivery."""
        self.storage.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.storage.pid, os.WSTOPPED)

    def kill_storage(self):
        self.storage.kill()
        self.storage.wait()

    def read_storage(self, spec, offset, length):
        with open(self.directory / "volumes" / spec.volume.export_name, "rb") as file:
            return os.pread(file.fileno(), length, offset).decode()

    async def call_hypervisor(self, request):
        """Repeat `request` when its connection closes, as the compute agent does."""
        is_new = isinstance(request, messages.CopyAhead)
        version = self.release if is_new else max(1, self.release - 1)
        codec = importlib.import_module(f"hitless_cloud.releases.v{version}.messages").CODEC
        for _ in range(10):
            peer = await connect_unix(f"{self.config.runtime_directory}/{messages.SOCKET_NAME}")
            with contextlib.closing(peer), contextlib.suppress(ConnectionError):
                method, body = type(request).__name__, codec.encode(request, version)
                reply = await peer.call(method, body, version=version, timeout_s=60)
                return codec.decode(reply, request.reply_type, version)
        raise AssertionError(f"no reply to {request}")

    async def start_guest(self, spec):
        await self.call_hypervisor(messages.StartGuest(spec))
        run_ip(f"route add {spec.address} dev {messages.get_interface_name(spec.address)}")
        return await self.connect_guest(spec)

    async def connect_guest(self, spec):
        async def connect():
            with contextlib.suppress(ConnectionRefusedError):
                return await asyncio.open_connection(spec.address, GUEST_PORT, limit=1 << 24)

        self.connections.append(GuestConnection(*await wait_until(connect)))
        return self.connections[-1]

    async def get_guest_states(self):
        reply = await self.call_hypervisor(messages.WatchGuests(-1))
        return {report.guest_id: report.state for report in reply.guests}

    def find_guest_pids(self):
        processes = self.list_guest_processes()
        return {variables["HITLESS_GUEST_ID"]: pid for pid, variables in processes.items()}

    def list_guest_processes(self):
        """Return the environments of this host's guests, by PID, from the process table."""
        processes = {}
        for path in (entry / "environ" for entry in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(OSError):
                entries = (entry.partition("=") for entry in path.read_text("latin1").split("\0"))
                variables = {name: value for name, _, value in entries}
                if variables.get("HITLESS_NODE") == self.name and "HITLESS_GUEST_ID" in variables:
                    processes[int(path.parent.name)] = variables
        return processes

    async def get_hypervisor_pid(self, phase="serving"):
        status = await self.client.get_status(self.name)
        return next((process.pid for process in status.processes if process.phase == phase), None)

    async def prepare_successor(self, release):
        await self.client.stage(self.name, self.get_bundle(release))
        await self.client.prepare(self.name, str(release))
        return await self.get_hypervisor_pid("idle")

    async def switch_release(self, release):
        self._step_count += 1
        outcome = await self.switch_to(self.get_bundle(release), f"step-{self._step_count}")
        if outcome.state == "succeeded":
            self.release = release
        return outcome

    async def kill_hypervisor(self):
        pid = await self.get_hypervisor_pid()
        os.kill(pid, signal.SIGKILL)
        await self.wait_for_new_hypervisor(pid)

    async def wait_for_new_hypervisor(self, previous_pid):
        async def is_replaced():
            return await self.get_hypervisor_pid() not in (previous_pid, None)

        await wait_until(is_replaced)


def remove_nulls(table):
    return {key: value for key, value in table.items() if value is not None}


async def remove_group(group):
    def is_removed():
        group.remove_tree()
        return not os.path.exists(group.path)

    await wait_until(is_removed)


@contextlib.asynccontextmanager
async def run_host(
    hypervisor_config=PROCESS_GUESTS, release=1, contracted=None, has_control_group=False
):
    async with contextlib.AsyncExitStack() as stack:
        original = stack.enter_context(open("/proc/thread-self/ns/net"))  # noqa: SIM115
        libc.unshare(libc.CLONE_NEWNET)
        stack.callback(libc.setns, original.fileno(), libc.CLONE_NEWNET)
        run_ip("link set lo up")
        run_ip(f"address add {HOST_ADDRESS}/32 dev lo")
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hitless-host-")))
        host = Host(directory, hypervisor_config)
        if has_control_group and (parent := find_own_group()) is not None:
            weight = DEFAULT_WEIGHT * len(os.sched_getaffinity(0))
            host.control_group = parent.create_child(directory.name, weight)
            stack.push_async_callback(remove_group, host.control_group)
        context = create_context(host.issue_certificate("control", "control"), server_side=True)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", CONDUCTOR_PORT)))
        handler = functools.partial(answer_membership, version=contracted or release)
        stack.callback((await serve(listener, handler, context)).close)
        host.start_storage()
        try:
            host.release = release
            await host.start(host.get_bundle(release))
            yield host
        finally:
            for connection in host.connections:
                connection.writer.close()
            host.client.close()
            host.power_off()
            host.kill_storage()
            for pid in host.list_guest_processes():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
