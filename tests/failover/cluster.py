"""Three control nodes with only their database agents, in namespaces without an uplink.

Run `main` functions through `run_isolated`, which gives them a network of their own.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.rpc.tls import TlsConfig, create_context
from hitless_cloud.failover.client import AgentClient
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.failover.status import Status
from hitless_cloud.linux import libc
from hitless_lab.launcher import database
from hitless_lab.launcher.clock import CLOCK_SKEW_SOURCE
from hitless_lab.launcher.commands import compile_library, create_namespaces, run_program
from hitless_lab.launcher.disks import SLOW_DISK_SOURCE
from hitless_lab.launcher.node_init import NODE_MOUNT, PYTHON_MOUNT, VENV_MOUNT

ADDRESSES = {f"control-{index}": f"10.1.0.1{index}" for index in range(3)}
CLIENT_ADDRESS = "10.1.0.1"
POSTGRES_PORT, AGENT_PORT = 5432, 8008
PASSWORD = "it's: a \\ password"
_DISK_BYTES = 2 << 30
_PARAMETERS = {"shared_buffers": "32MB", "wal_keep_size": "32MB", "max_slot_wal_keep_size": "64MB"}
_INIT_SCRIPT = f"""
mount -t proc proc /proc && mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs tmpfs /run || exit
mkdir {NODE_MOUNT} {VENV_MOUNT} {PYTHON_MOUNT}; install -d -o postgres /run/postgresql
mount --rbind "$1" {NODE_MOUNT}; mount --bind "$2" {VENV_MOUNT}; mount --bind "$3" {PYTHON_MOUNT}
shift 3; read -r _
while true; do "$@"; echo "the agent exited with $?"; sleep 0.1; done"""


def run_isolated(module, *arguments, **options):
    """Run a module in its own network, mount and PID namespaces, which end with it."""
    namespaces = ("--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
    command = ["unshare", *namespaces, sys.executable, "-m", module, *map(str, arguments)]
    return subprocess.run(command, cwd=Path(__file__).parents[2], text=True, **options)


class Node:
    def __init__(self, directory, name, authority, is_in_memory):
        self.name, self.address = name, ADDRESSES[name]
        self.directory = directory / name
        self.disk, self.snapshot = self.directory / "disk", self.directory / "snapshot"
        self.init = None
        self._rule_count = 0
        for path in (self.disk, self.snapshot):
            path.mkdir(parents=True)
            if is_in_memory:
                libc.mount("tmpfs", str(path), "tmpfs", data=f"size={_DISK_BYTES}")
        shutil.chown(self.disk, "postgres")
        credential = issue_certificate(authority, name, "control", [self.address])
        config_directory = self.directory / "config"
        write_credential(config_directory, "node", credential, authority.certificate)
        (config_directory / "password").write_text(PASSWORD)
        mounted = f"{NODE_MOUNT}/config"
        config = AgentConfig(
            name,
            ADDRESSES,
            TlsConfig(*(f"{mounted}/{item}" for item in ("authority.crt", "node.crt", "node.key"))),
            f"{mounted}/password",
            ("10.1.0.0/24",),
            f"{NODE_MOUNT}/disk/data",
            parameters=_PARAMETERS,
        )
        self._unit = database.install_agent(config, config_directory, mounted)
        self.set_clock_offset(0)
        self.set_sync_delay(0)

    async def run(self, *command, lines=()):
        return await run_program("nsenter", "-n", "-t", str(self.init.pid), *command, lines=lines)

    async def run_command(self, *arguments):
        """Run `hitless database` with this node's network and files."""
        script = (
            f'mount -t tmpfs tmpfs /run; mkdir {NODE_MOUNT}; mount --rbind "$0" {NODE_MOUNT}; "$@"'
        )
        command = (sys.executable, "-m", "hitless", "database", *arguments)
        config = f"--config={NODE_MOUNT}/config/database.toml"
        return await self.run("unshare", "-m", "sh", "-c", script, self.directory, *command, config)

    async def run_sql(self, *lines):
        prefix = (
            "nsenter",
            "-m",
            "-p",
            "-t",
            str(self.init.pid),
            "runuser",
            "-u",
            "postgres",
            "--",
        )
        await run_program(*prefix, "psql", "-v", "ON_ERROR_STOP=1", lines=lines)

    def read_log(self):
        return (self.directory / "log").read_text()

    async def boot(self):
        libraries = (self.directory.parent / f"{name}.so" for name in ("clock", "disk"))
        for path in libraries:
            shutil.copy(path, self.directory)
        preload = {"LD_PRELOAD": f"{NODE_MOUNT}/clock.so {NODE_MOUNT}/disk.so"}
        environment = (f"{k}={v}" for k, v in (self._unit.environment | preload).items())
        mounts = (self.directory, sys.prefix, sys.base_prefix)
        script = ("unshare", "--mount", "sh", "-c", _INIT_SCRIPT, "init", *mounts)
        with open(self.directory / "log", "ab") as log, create_namespaces():
            self.init = subprocess.Popen(
                [*script, "env", *environment, *self._unit.command],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )
        mac = f"02:00:00:00:00:1{self.name[-1]}"
        link = f"link add {self.name} type veth peer eth0 address {mac} netns {self.init.pid}"
        await run_program("ip", "-b", "-", lines=[link, f"link set {self.name} master lan up"])
        await self.run(
            "ip",
            "-b",
            "-",
            lines=[f"addr add {self.address}/24 dev eth0", "link set eth0 up", "link set lo up"],
        )
        self.init.stdin.close()

    async def cut_power(self, disk="intact"):
        """The peers see no reset. `disk` is "intact", "old" or "empty"."""
        await run_program("ip", "link", "del", self.name)
        self.init.kill()
        await asyncio.to_thread(self.init.wait)
        self.init = None
        if disk != "intact":
            await run_program("find", self.disk, "-mindepth", "1", "-delete")
        if disk == "old":
            await run_program("cp", "-aT", self.snapshot, self.disk)

    def list_pids(self, program=b""):
        namespace = os.readlink(f"/proc/{self.init.pid}/ns/pid")
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(path / "ns/pid") == namespace and int(path.name) != self.init.pid:
                    pids += [int(path.name)] * (
                        program in (path / "cmdline").read_bytes().split(b"\0")[0]
                    )
        return pids

    def send_signal(self, number, program=b""):
        """`program` is b"python" for the agent, b"postgres" for the server, or all by default."""
        signalled = set()
        while pids := set(self.list_pids(program)) - signalled:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            signalled |= pids

    async def save_disk(self):
        """Copy the disk while no process writes, as a storage snapshot would."""
        await run_program("find", self.snapshot, "-mindepth", "1", "-delete")
        self.init.send_signal(signal.SIGSTOP)
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.02)
        await run_program("cp", "-aT", self.disk, self.snapshot)
        self.send_signal(signal.SIGCONT)
        self.init.send_signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def drop_packets(self, hook, match):
        self._rule_count += 1
        table = f"ip fault{self._rule_count}"
        chain = f"chain c {{ type filter hook {hook} priority 0; {match} drop; }}"
        await self.run("nft", "-f", "-", lines=[f"table {table} {{", chain, "}"])
        yield
        await self.run("nft", "delete", "table", *table.split())

    @contextlib.asynccontextmanager
    async def limit_link(self, rate):
        shaper = ("tbf", "rate", rate, "burst", "16kb", "latency", "200ms")
        await self.run("tc", "qdisc", "add", "dev", "eth0", "root", *shaper)
        yield
        await self.run("tc", "qdisc", "del", "dev", "eth0", "root")

    @contextlib.contextmanager
    def fill_disk(self):
        self._resize_disk(shutil.disk_usage(self.disk).used + (1 << 20))
        with contextlib.suppress(OSError), open(self.disk / "filler", "wb", buffering=0) as file:
            while True:
                file.write(bytes(1 << 16))
        yield
        self._resize_disk(_DISK_BYTES)
        (self.disk / "filler").unlink(missing_ok=True)

    def set_clock_offset(self, offset_s):
        self._write_number("clock-offset", offset_s)

    def set_sync_delay(self, delay_ms):
        self._write_number("sync-queue", delay_ms * 1_000_000)

    def _resize_disk(self, size_bytes):
        libc.mount("tmpfs", str(self.disk), flags=libc.MS_REMOUNT, data=f"size={size_bytes}")

    def _write_number(self, name, value):
        with open(os.open(self.directory / name, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(struct.pack("qq", value, 0))
        shutil.chown(self.directory / name, "postgres")


class Cluster:
    def __init__(self, directory, *, is_in_memory=True):
        """Only disks in memory can be filled."""
        self.directory = directory
        authority = create_authority()
        credential = issue_certificate(authority, "server", "orchestrator")
        self.tls = write_credential(directory, "client", credential, authority.certificate)
        addresses = {name: f"{address}:{AGENT_PORT}" for name, address in ADDRESSES.items()}
        self.agents = AgentClient(addresses, create_context(self.tls, server_side=False))
        (directory / "password").write_text("cloud")
        self.database_config = DatabaseConfig(
            tuple(f"{address}:{POSTGRES_PORT}" for address in ADDRESSES.values()),
            *("cloud", "cloud", str(directory / "password"), self.tls.authority),
        )
        compile_library(
            CLOCK_SKEW_SOURCE, directory / "clock.so", f'-DOFFSET_FILE="{NODE_MOUNT}/clock-offset"'
        )
        compile_library(
            SLOW_DISK_SOURCE, directory / "disk.so", f'-DQUEUE_FILE="{NODE_MOUNT}/sync-queue"'
        )
        self.nodes = [Node(directory, name, authority, is_in_memory) for name in ADDRESSES]

    async def start(self):
        """Boot with empty disks, and create the database `cloud`."""
        lines = ["link add lan type bridge", f"addr add {CLIENT_ADDRESS}/24 dev lan"]
        await run_program("ip", "-b", "-", lines=[*lines, "link set lan up"])
        for node in self.nodes:
            await node.boot()
        primary, *_ = await self.wait_until_healthy()
        await primary.run_sql(
            "CREATE ROLE cloud LOGIN PASSWORD 'cloud';", "CREATE DATABASE cloud OWNER cloud;"
        )

    async def wait_until_healthy(self, timeout_s=60):
        """Return the primary and then the standbys."""
        deadline = asyncio.get_running_loop().time() + timeout_s
        while True:
            statuses = await self.agents.list_statuses()
            roles = {
                name: status.role
                for name, status in statuses.items()
                if isinstance(status, Status) and status.is_voter and not status.needs_primary
            }
            if sorted(roles.values()) == ["primary", "standby", "standby"]:
                return sorted(self.nodes, key=lambda node: roles[node.name])
            assert asyncio.get_running_loop().time() < deadline, msgspec.to_builtins(statuses)
            await asyncio.sleep(0.1)
