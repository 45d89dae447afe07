"""Measures three conductors with the real links of many hosts: idle, switched and killed.

    python -m benchmarks.reconnection [--hosts 400] [--release 5] [--no-sessions] [--processes 1]

The hosts run in a few processes, and PostgreSQL has no standbys. So the figures show what the
conductors cost, and leave out the members' wake-ups and the latency of quorum commits.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import socket
import tempfile
import time
import uuid
from multiprocessing import reduction
from pathlib import Path

import uvloop

from benchmarks.database_setup import create_control_plane
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.protocol.supervised import configure_process
from hitless.rpc.tls import create_context
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import NodeDescription, Registration
from hitless_cloud.compat.relay import get_relay_path
from hitless_cloud.releases.build import get_initial_schema
from hitless_cloud.services.conductor import workers
from hitless_cloud.services.conductor.closing import COUNTER_KEY
from hitless_cloud.services.conductor.service import Conductor
from hitless_cloud.services.messages import WatchHost, WatchPorts
from hitless_cloud.services.service import LISTENER_KEY
from tests.support.control_plane import import_release

MEMBER_PROCESS_COUNT = 4
WATCHES_BY_COMPONENT = {  # The relay comes first.
    "compute_agent": WatchHost,
    "network_agent": WatchPorts,
    "storage_agent": None,
    "hypervisor": None,
}
IDLE_DURATION_S = 10
RECONNECT_TIMEOUT_S = 120
UNREACHABLE_SQL = "SELECT count(DISTINCT node) FROM member_status WHERE NOT reachable"
PROCESSES = multiprocessing.get_context("spawn")


async def run_conductor(options, node, config_path, descriptors, commands):
    workers.MEMBERS_PER_PROCESS = 1
    workers.compute_max_process_count = lambda: options.processes
    incarnation = f"{node}:{uuid.uuid4().hex}"
    context = ServiceContext(node, "conductor", "", incarnation, config_path, "", "", None)
    has_sessions = options.release >= 5 and not options.no_sessions
    codec = import_release(options.release, "messages").CODEC
    conductor = Conductor(context, codec, HeartbeatSession if has_sessions else None)
    await conductor.prepare()
    gc.freeze()
    commands.send("prepared")
    await asyncio.to_thread(commands.recv)
    await conductor.start({key: StoredEntry(b"", [item.detach()]) for key, item in descriptors})
    commands.send("started")
    await asyncio.to_thread(commands.recv)
    await conductor.stop()
    os._exit(0)


async def run_members(release, addresses, tls_by_host, directory, oldest_reply_time):
    """Keep `oldest_reply_time` at the earliest of the connections' last heartbeat replies."""
    codec, connected_links = import_release(release, "messages").CODEC, []

    async def watch_state(link, watch):
        revision = -1
        while True:
            revision = (await link.call(watch(revision))).revision

    async def start_host(host, tls_context):
        description = NodeDescription(host, "host", "127.0.0.1:1")
        Path(directory, host).mkdir()
        path, client_path = get_relay_path(description, codec, f"{directory}/{host}"), None
        for component, watch in WATCHES_BY_COMPONENT.items():
            registration = Registration(
                description, component, f"{host}:{component}", release, False
            )
            link = ConductorLink(addresses, tls_context, registration, codec, client_path)
            link.start()
            await link.register(sole=True)
            all_links.append(link)
            if client_path is None:
                connected_links.append(link)
                if client_path := path:
                    with socket.create_server(path, family=socket.AF_UNIX) as listener:
                        await link.serve_relay(listener)
            if watch:
                tasks.create_task(watch_state(link, watch))

    gc.disable()  # No real member shares its heap with hundreds of others.
    all_links = []
    async with asyncio.TaskGroup() as tasks:
        starts = []
        for host, tls in tls_by_host.items():
            starts.append(
                tasks.create_task(start_host(host, create_context(tls, server_side=False)))
            )
            await asyncio.sleep(0.01)
        await asyncio.gather(*starts)
        while True:
            max_age_s = max(link.get_heartbeat_age_s() for link in connected_links)
            oldest_reply_time.value = time.monotonic() - max_age_s
            await asyncio.sleep(0.05)


def run_process(cpus, function, *arguments):
    os.sched_setaffinity(0, cpus)
    configure_process(function.__name__)
    uvloop.run(function(*arguments))


def start_process(cpus, function, *arguments):
    process = PROCESSES.Process(target=run_process, args=(cpus, function, *arguments), daemon=True)
    process.start()
    return process


def read_cpu_s(pids):
    """Include the processes' children."""
    ticks = 0
    for pid in pids:
        for item in (pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
            fields = Path(f"/proc/{item}/stat").read_text().rpartition(")")[2].split()
            ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


class ControlNode:
    def __init__(self, cloud, options, name, cpus):
        self.name, self._options, self._cpus = name, options, cpus
        self._config_path = cloud.write_config(name)
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
        self._counter = os.eventfd(0, os.EFD_NONBLOCK)
        self.serving = None

    def prepare_successor(self):
        self._successor_commands, remote = PROCESSES.Pipe()
        descriptors = [
            (LISTENER_KEY, reduction.DupFd(self.listener.fileno())),
            (COUNTER_KEY, reduction.DupFd(self._counter)),
        ]
        arguments = (self._options, self.name, str(self._config_path), descriptors, remote)
        self.successor = start_process(self._cpus, run_conductor, *arguments)
        self._successor_commands.recv()

    def switch(self):
        self._successor_commands.send("start")
        self._successor_commands.recv()
        if self.serving is not None:
            self._commands.send("stop")
            self.serving.join()
        self.serving, self._commands = self.successor, self._successor_commands


async def wait_for_replies(database, oldest_reply_times):
    """Return the time until every connection has had a reply, and the most unreachable hosts."""
    started_at, unreachable_count = time.monotonic(), 0
    async with asyncio.timeout(RECONNECT_TIMEOUT_S):
        while min(item.value for item in oldest_reply_times) < started_at:
            unreachable_count = max(unreachable_count, await database.fetch_value(UNREACHABLE_SQL))
            await asyncio.sleep(0.1)
    return f"{time.monotonic() - started_at:.1f} s, {unreachable_count} hosts unreachable"


def switch_conductors(nodes):
    """Return the duration, without that of the successors' preparation."""
    for node in nodes:
        node.prepare_successor()
    started_at = time.monotonic()
    for node in nodes:
        node.switch()
    return time.monotonic() - started_at


async def measure_conductors(cloud, options, directory):
    cpus, database = sorted(os.sched_getaffinity(0)), cloud.database
    nodes = [ControlNode(cloud, options, f"control-{index}", cpus) for index in range(3)]
    switch_conductors(nodes)
    addresses = {node.name: f"127.0.0.1:{node.listener.getsockname()[1]}" for node in nodes}
    names = [f"host-{index}" for index in range(options.hosts)]
    members, reply_times = [], [PROCESSES.RawValue("d", 0) for _ in range(MEMBER_PROCESS_COUNT)]
    for index, reply_time in enumerate(reply_times):
        tls = {
            name: cloud.issue_certificate(name, "host") for name in names[index :: len(reply_times)]
        }
        arguments = (options.release, addresses, tls, directory, reply_time)
        members.append(start_process(cpus, run_members, *arguments))
    await wait_for_replies(database, reply_times)

    print(f"switching three conductors: {switch_conductors(nodes):.1f} s", flush=True)
    print(f"then a reply on every connection: {await wait_for_replies(database, reply_times)}")

    await asyncio.sleep(3)
    backend_pid = await database.fetch_value("SELECT pg_backend_pid()")
    postmaster_pid = Path(f"/proc/{backend_pid}/stat").read_text().rpartition(")")[2].split()[1]
    groups = {
        "conductors": [node.serving.pid for node in nodes],
        "database": [postmaster_pid],
        "members": [process.pid for process in members],
    }
    started_cpu_s = {name: read_cpu_s(pids) for name, pids in groups.items()}
    await asyncio.sleep(IDLE_DURATION_S)
    for name, pids in groups.items():
        print(
            f"idle {name}: {(read_cpu_s(pids) - started_cpu_s[name]) / IDLE_DURATION_S:.2f} cores"
        )

    nodes[0].listener.close()
    nodes[0].serving.kill()
    nodes[0].serving.join()
    print(f"one conductor killed: {await wait_for_replies(database, reply_times)}", flush=True)


async def run_benchmark(options):
    async with create_control_plane() as cloud:
        async with cloud.database.transaction(timeout_s=30) as connection:
            await connection.execute(get_initial_schema(options.release))
        with tempfile.TemporaryDirectory() as directory:
            try:
                await measure_conductors(cloud, options, directory)
            finally:
                for process in PROCESSES.active_children():
                    process.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--release", type=int, default=5)
    parser.add_argument("--no-sessions", action="store_true", help="a row for each heartbeat")
    parser.add_argument("--processes", type=int, default=1, help="of each conductor")
    uvloop.run(run_benchmark(parser.parse_args()))
