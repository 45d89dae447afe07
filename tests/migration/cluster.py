"""Two real hypervisors in their own network namespaces, joined by a shaped migration link.

The test's namespace holds the clients and the storage, and stands in for the conductor and the
network nodes.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from hitless.node.certificates import issuance as certificates
from hitless.rpc.peer import serve
from hitless.rpc.tls import create_context
from hitless_cloud.linux import libc
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.hypervisor import messages
from hitless_cloud.services.messages import GuestSpec, MigrationSpec, VolumeSpec
from hitless_lab.guest.protocol import Workload, encode_user_data
from tests.hypervisor.host import CONDUCTOR_PORT, NBD_PORT, Host, answer_membership, run_ip
from tests.node.conftest import AGENT_PROGRAM
from tests.support.waiting import wait_until

CLIENT_ADDRESS = "10.7.0.254"
MIGRATION_PORT = 7200
# Starts the hypervisor of a release after PATCH has run.
PATCHED_PROGRAM = """
import os, runpy, signal
from hitless_cloud.services.hypervisor import guests
from hitless_cloud.services.hypervisor.migration.protocol import destination
from hitless_cloud.services.hypervisor.migration.protocol import parking
from hitless_cloud.services.hypervisor.migration.protocol import record
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.linux import tcp_repair

def intercept(owner, name, action, after=False):
    original = getattr(owner, name)
    def call(*arguments, **keywords):
        result = original(*arguments, **keywords) if after else None
        if os.path.exists(MARKER):
            os.unlink(MARKER)
            action()
        return result if after else original(*arguments, **keywords)
    setattr(owner, name, call)

def die():
    os.kill(os.getpid(), signal.SIGKILL)

def fail():
    raise OSError("injected failure")

MARKER = {marker!r}
{patch}
runpy.run_module("hitless_cloud.releases.v{release}.hypervisor", run_name="__main__")
"""
# For a test that checks only what arrives, whatever the machine's load.
WITHOUT_PAUSE_LIMITS = """
from hitless_cloud.services.hypervisor.migration.protocol import source, switchover
from hitless_cloud.services.hypervisor.migration.sockets import workers
switchover.PAUSE_TIMEOUT_S = switchover.MAX_PREDICTED_PAUSE_S = 30
source._FLOWS_TIMEOUT_S = workers._SILENCE_TIMEOUT_S = 30
"""


@functools.cache
def get_authority():
    return certificates.create_authority()


def create_namespace():
    with open("/proc/thread-self/ns/net") as original:
        libc.unshare(libc.CLONE_NEWNET)
        run_ip("link set lo up")
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        libc.setns(original.fileno(), libc.CLONE_NEWNET)
    return descriptor


class MigrationHost(Host):
    def __init__(self, directory, config, index, release, link_mib_per_s):
        super().__init__(directory, config)
        self.first_release = release
        self.address = f"10.7.0.{index + 1}"
        self.migration_host = f"10.6.0.{index + 1}"
        self.namespace = create_namespace()
        self.namespace_path = f"/proc/{os.getpid()}/fd/{self.namespace}"
        self.config = msgspec.structs.replace(self.config, listen=f"{self.address}:7101")
        (directory / "node.toml").write_bytes(msgspec.toml.encode(self.config))
        path = directory / "cloud.toml"
        conductor = json.dumps(f"{CLIENT_ADDRESS}:{CONDUCTOR_PORT}")
        content = path.read_text().replace(f'"127.0.0.1:{CONDUCTOR_PORT}"', conductor)
        tunnel_address = f'tunnel_address = "{self.address}"'
        rate = f"migration_mib_per_s = {link_mib_per_s}"
        content = re.sub("migration_mib_per_s = .*", rate, content)
        path.write_text(content.replace('tunnel_address = ""', tunnel_address))
        run_ip(f"link add host{index} type veth peer name uplink netns {self.namespace_path}")
        run_ip(f"link set host{index} master switch up")
        self.run(f"ip address add {self.address}/24 dev uplink")
        self.run("ip link set uplink up")
        with enter_network_namespace(self.namespace):
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def issue_certificate(self, name, role):
        self.authority = get_authority()
        return super().issue_certificate(name, role)

    def run(self, command):
        with enter_network_namespace(self.namespace):
            subprocess.run(command.split(), check=True)

    async def start_in_namespace(self, patch):
        release = self.release = self.first_release
        if patch:
            marker = str(self.directory / "armed")
            program = PATCHED_PROGRAM.format(marker=marker, patch=patch, release=release)
            self.replace_program(release, program)
        Path(self.config.initial_bundle).write_bytes(self.get_bundle(release).content)
        with enter_network_namespace(self.namespace):
            command = [sys.executable, "-c", AGENT_PROGRAM, self.directory / "node.toml"]
            self.process = subprocess.Popen(command)
        await self.wait_until_settled()

    def arm_patch(self):
        (self.directory / "armed").touch()

    def is_patch_armed(self):
        return (self.directory / "armed").exists()

    def route_to_guest(self, spec):
        self.run(f"ip route replace {spec.address} dev {messages.get_interface_name(spec.address)}")

    async def get_report(self, spec):
        reply = await self.call_hypervisor(messages.WatchGuests(-1))
        return next((report for report in reply.guests if report.guest_id == spec.guest_id), None)

    async def reboot(self):
        self.shut_down()
        self.client = self.create_client()
        await self.start_in_namespace("")

    def shut_down(self):
        self.client.close()
        if self.process is not None:
            self.power_off()
        for pid in self.find_guest_pids().values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


class Migration:
    """Steps through the conductor's phases."""

    numbers = itertools.count()

    def __init__(self, cluster, spec, **options):
        self.cluster, self.spec = cluster, spec
        self.source = cluster.locations[spec.guest_id]
        (self.destination,) = (host for host in cluster.hosts if host is not self.source)
        self.row = MigrationSpec(
            f"migration-{next(self.numbers)}",
            "preparing",
            self.source.name,
            self.destination.name,
            f"{self.destination.migration_host}:{MIGRATION_PORT}",
            **{"link_mib_per_s": cluster.link_mib_per_s} | options,
        )

    async def advance(self, phase, *hosts):
        row = msgspec.structs.replace(self.row, phase=phase)
        guest = msgspec.structs.replace(self.spec, state="running", migration=row)
        for host in hosts or (self.destination, self.source):
            await host.call_hypervisor(messages.AdvanceMigration(guest))

    async def start(self):
        await self.advance("preparing")
        self.destination.route_to_guest(self.spec)
        await self.advance("copying")

    async def wait_for_outcome(self):
        async def get_outcome():
            outcome = (await self.source.get_report(self.spec)).migration
            return outcome if outcome and outcome.status in ("switched", "aborted") else None

        return await wait_until(get_outcome)

    async def finish(self):
        """Apply the source's outcome, and return it once exactly one copy is left."""
        outcome = await self.wait_for_outcome()
        kept, removed = self.source, self.destination
        if outcome.status == "switched":
            kept, removed = removed, kept
            await self.advance("switched")
            self.cluster.set_location(self.spec, kept)
        await self.advance("completed" if outcome.status == "switched" else "aborted")

        async def is_removed():
            return await removed.get_report(self.spec) is None

        await wait_until(is_removed)
        report = await kept.get_report(self.spec)
        assert (report.state, report.migration) == ("running", None)
        assert self.spec.guest_id in await asyncio.to_thread(kept.find_guest_pids)
        assert self.spec.guest_id not in await asyncio.to_thread(removed.find_guest_pids)
        assert not list(
            self.source.directory.glob(f"state/**/*{self.row.migration_id.encode().hex()}")
        )
        return outcome


class Cluster:
    def __init__(self, hosts, link_mib_per_s):
        self.hosts = hosts
        self.link_mib_per_s = link_mib_per_s
        self.locations = {}
        first, second = hosts
        first.run(
            f"ip link add migration type veth peer name migration netns {second.namespace_path}"
        )
        for host in hosts:
            host.run(f"ip address add {host.migration_host}/24 dev migration")
            host.run("ip link set migration up")
            if link_mib_per_s:
                shaper = f"tbf rate {int(link_mib_per_s * (8 << 20))} burst 256kb latency 50ms"
                host.run(f"tc qdisc add dev migration root {shaper}")

    async def start_guest(self, memory_mib=8, workload=None):
        index = len(self.locations)
        name = f"guest-{index}"
        volume = VolumeSpec(name, 1, f"{CLIENT_ADDRESS}:{NBD_PORT}", name)
        user_data = encode_user_data(workload or Workload())
        spec = GuestSpec(name, memory_mib, f"10.9.0.{index + 1}", volume, user_data, "starting")
        await self.hosts[0].call_hypervisor(messages.StartGuest(spec))
        self.hosts[0].route_to_guest(spec)
        self.set_location(spec, self.hosts[0])
        return spec

    def set_location(self, spec, host):
        self.locations[spec.guest_id] = host
        run_ip(f"route replace {spec.address} via {host.address}")

    async def start_migration(self, spec, **options):
        migration = Migration(self, spec, **options)
        await migration.start()
        return migration

    async def migrate(self, spec, **options):
        return await (await self.start_migration(spec, **options)).finish()


def start_storage(directory):
    options = f"-f --exit-with-parent --log=null --threads 1 -i {CLIENT_ADDRESS} -p {NBD_PORT}"
    plugin = ["ondemand", f"dir={directory}", "size=2G"]
    command = 'command=truncate -s "$size" "$disk"'
    return subprocess.Popen(["nbdkit", *options.split(), *plugin, command])


@contextlib.asynccontextmanager
async def run_cluster(
    guest_path, link_mib_per_s=100, patches=("", ""), config=None, release=1, host_mib_per_s=0
):
    """`patches` holds, for each hypervisor, Python statements for `PATCHED_PROGRAM`.

    `release` is that of both hypervisors, and the cap. `host_mib_per_s` is their configured link.
    """
    with contextlib.ExitStack() as stack:

        def create_directory():
            return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hitless-host-")))

        namespace = create_namespace()
        stack.callback(os.close, namespace)
        stack.enter_context(enter_network_namespace(namespace))
        run_ip("link add switch address 02:00:00:00:00:01 type bridge")
        run_ip(f"address add {CLIENT_ADDRESS}/24 dev switch")
        run_ip("link set switch up")
        storage = stack.enter_context(start_storage(create_directory()))
        stack.callback(storage.kill)
        config = config or HypervisorConfig((str(guest_path),))
        hosts = [
            MigrationHost(create_directory(), config, index, release, host_mib_per_s)
            for index in range(2)
        ]
        for host in hosts:
            stack.callback(os.close, host.namespace)
            stack.callback(host.shut_down)
        tls = hosts[0].issue_certificate("control", "control")
        listener = stack.enter_context(socket.create_server((CLIENT_ADDRESS, CONDUCTOR_PORT)))
        handler = functools.partial(answer_membership, version=release)
        conductor = await serve(listener, handler, create_context(tls, server_side=True))
        stack.callback(conductor.close)
        cluster = Cluster(hosts, link_mib_per_s)
        cluster.storage = storage
        await asyncio.gather(*map(MigrationHost.start_in_namespace, hosts, patches))
        yield cluster
