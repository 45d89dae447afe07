"""Measures three conductor processes with 1,600 real member links: idle, switched and killed.

    python -m benchmarks.reconnection [--conductor-cpus COUNT]

The links of 400 hosts run in four processes, and PostgreSQL has no standbys. So the figures show
what the conductors cost, and leave out the members' wake-ups and the latency of quorum commits.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import socket
import time
import uuid
from pathlib import Path

import uvloop

from benchmarks.database_setup import create_control_plane
from hitless.protocol.service import ServiceContext, StoredEntry
from hitless.protocol.supervised import configure_process
from hitless.rpc.tls import create_context
from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.compat.membership import NodeDescription, Registration
from hitless_cloud.releases.build import get_initial_schema
from hitless_cloud.releases.v1.messages import CODEC
from hitless_cloud.services.conductor.closing import COUNTER_KEY
from hitless_cloud.services.conductor.service import Conductor
from hitless_cloud.services.messages import WatchHost, WatchPorts
from hitless_cloud.services.service import LISTENER_KEY

HOST_COUNT = 400
MEMBER_PROCESS_COUNT = 4
WATCHES_BY_COMPONENT = {
    "compute_agent": WatchHost,
    "network_agent": WatchPorts,
    "storage_agent": None,
    "hypervisor": None,
}
MEMBER_COUNT = HOST_COUNT * len(WATCHES_BY_COMPONENT)
IDLE_DURATION_S = 10
RECONNECT_TIMEOUT_S = 60
PROCESSES = multiprocessing.get_context("spawn")


async def run_conductor(node, config_path, listener, commands):
    incarnation = f"{node}:{uuid.uuid4().hex}"
    context = ServiceContext(node, "conductor", "1", incarnation, config_path, "", "", None)
    conductor = Conductor(context, CODEC)
    await conductor.prepare()
    gc.freeze()
    commands.send("prepared")
    await asyncio.to_thread(commands.recv)
    descriptors = {LISTENER_KEY: listener.fileno(), COUNTER_KEY: os.eventfd(0, os.EFD_NONBLOCK)}
    await conductor.start({key: StoredEntry(b"", (item,)) for key, item in descriptors.items()})
    commands.send("started")
    await asyncio.to_thread(commands.recv)
    await conductor.stop()
    os._exit(0)


async def run_members(addresses, tls_by_host):
    async def run_member(host, tls_context, component, watch):
        description = NodeDescription(host, "host", "127.0.0.1:1")
        registration = Registration(description, component, f"{host}:{component}", 1, False)
        link = ConductorLink(addresses, tls_context, registration, CODEC)
        link.start()
        await link.register(sole=True)
        revision = -1
        while watch:
            revision = (await link.call(watch(revision))).revision
        await asyncio.Event().wait()

    gc.disable()  # No real member shares its heap with 399 others.
    async with asyncio.TaskGroup() as tasks:
        for host, tls in tls_by_host.items():
            tls_context = create_context(tls, server_side=False)
            for component, watch in WATCHES_BY_COMPONENT.items():
                tasks.create_task(run_member(host, tls_context, component, watch))
            await asyncio.sleep(0.02)


def run_process(cpus, function, *arguments):
    os.sched_setaffinity(0, cpus)
    configure_process(function.__name__)
    uvloop.run(function(*arguments))


def start_process(cpus, function, *arguments):
    process = PROCESSES.Process(target=run_process, args=(cpus, function, *arguments), daemon=True)
    process.start()
    return process


def read_cpu_s(processes):
    fields = [Path(f"/proc/{process.pid}/stat").read_text().split() for process in processes]
    return sum(int(item[13]) + int(item[14]) for item in fields) / os.sysconf("SC_CLK_TCK")


class ControlNode:
    def __init__(self, cloud, name, cpus):
        self.name, self._cpus = name, cpus
        self._config_path = cloud.write_config(name)
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
        self.serving = None

    def prepare_successor(self):
        self._successor_commands, remote = PROCESSES.Pipe()
        arguments = (self.name, str(self._config_path), self.listener, remote)
        self.successor = start_process(self._cpus, run_conductor, *arguments)
        self._successor_commands.recv()

    def switch(self):
        self._successor_commands.send("start")
        self._successor_commands.recv()
        if self.serving is not None:
            self._commands.send("stop")
            self.serving.join()
        self.serving, self._commands = self.successor, self._successor_commands


async def wait_for_heartbeats(database):
    """Return the time until every member has a new heartbeat, and the oldest heartbeat's age."""
    sql = """SELECT count(*) FILTER (WHERE received_at > $1),
        coalesce(extract(epoch FROM now() - min(received_at)), 0) FROM heartbeats
        WHERE incarnation LIKE 'host-%'"""
    [(since,)] = await database.fetch("SELECT now()")
    started_at, max_age_s = time.monotonic(), 0
    while time.monotonic() < started_at + RECONNECT_TIMEOUT_S:
        [(member_count, age_s)] = await database.fetch(sql, since)
        max_age_s = max(max_age_s, age_s)
        if member_count == MEMBER_COUNT:
            return f"{time.monotonic() - started_at:.2f} s, oldest heartbeat {max_age_s:.1f} s"
        await asyncio.sleep(0.05)
    raise TimeoutError(f"{member_count} of {MEMBER_COUNT} members in {RECONNECT_TIMEOUT_S} s")


async def measure_conductors(cloud, conductor_cpu_count):
    cpus = sorted(os.sched_getaffinity(0))
    nodes = [ControlNode(cloud, f"control-{i}", cpus[:conductor_cpu_count]) for i in range(3)]
    for node in nodes:
        node.prepare_successor()
        node.switch()
    addresses = {node.name: f"127.0.0.1:{node.listener.getsockname()[1]}" for node in nodes}
    names = [f"host-{index}" for index in range(HOST_COUNT)]
    members = []
    for index in range(MEMBER_PROCESS_COUNT):
        tls = {
            name: cloud.issue_certificate(name, "host")
            for name in names[index::MEMBER_PROCESS_COUNT]
        }
        members.append(start_process(cpus[-MEMBER_PROCESS_COUNT:], run_members, addresses, tls))
    await wait_for_heartbeats(cloud.database)

    groups = {"conductors": [node.serving for node in nodes], "members": members}
    started_cpu_s = {name: read_cpu_s(processes) for name, processes in groups.items()}
    await asyncio.sleep(IDLE_DURATION_S)
    for name, processes in groups.items():
        cpu_s = read_cpu_s(processes) - started_cpu_s[name]
        print(f"idle {name}: {cpu_s / IDLE_DURATION_S:.3f} cores", flush=True)

    for node in nodes:
        node.prepare_successor()
    started_at, member_cpu_s = time.monotonic(), read_cpu_s(members)
    conductor_cpu_s = read_cpu_s([node.successor for node in nodes])
    for node in nodes:
        node.switch()
    print(f"switching three conductors: {time.monotonic() - started_at:.2f} s", flush=True)
    print(f"then a heartbeat of every member: {await wait_for_heartbeats(cloud.database)}")
    conductor_cpu_s = read_cpu_s([node.serving for node in nodes]) - conductor_cpu_s
    member_cpu_s = read_cpu_s(members) - member_cpu_s
    print(f"CPU until then: successors {conductor_cpu_s:.2f} s, members {member_cpu_s:.2f} s")

    await asyncio.sleep(3)
    nodes[0].listener.close()
    nodes[0].serving.kill()
    nodes[0].serving.join()
    print(f"one conductor killed: {await wait_for_heartbeats(cloud.database)}", flush=True)


async def run_benchmark(conductor_cpu_count):
    async with create_control_plane() as cloud:
        async with cloud.database.transaction(timeout_s=30) as connection:
            await connection.execute(get_initial_schema(1))
        try:
            await measure_conductors(cloud, conductor_cpu_count)
        finally:
            for process in PROCESSES.active_children():
                process.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conductor-cpus", type=int, default=3, help="CPUs that the three share")
    uvloop.run(run_benchmark(parser.parse_args().conductor_cpus))
