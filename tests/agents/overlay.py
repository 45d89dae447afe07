"""Hosts, network nodes, guests and an outside client in private network namespaces.

Each namespace has a thread with an event loop, on which its agents run.
"""

import asyncio
import contextlib
import itertools
import socket
import subprocess
import threading

import msgspec
import pytest

from hitless.rpc.channel import close_descriptors
from hitless_cloud.linux import libc
from hitless_cloud.services.checks import FLOWS_QUERY
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.messages import (
    Gateway,
    Port,
    PortState,
    Route,
    RouteState,
    SecurityRule,
)
from hitless_cloud.services.network.service import create_network_agent
from tests.agents.support import (
    NETWORK,
    Conductor,
    NodeFiles,
    assert_no_problems,
    connect_agent,
    import_release,
    query_problems,
    start_agent,
)
from tests.support.waiting import block_until

CLIENT_ADDRESS = "192.0.2.1"
EVERY_RELEASE = pytest.mark.parametrize("overlay", [1, 2, 3, 4], indirect=True)
ECHO_PORT, DENIED_PORT = 7, 8
ALLOW_ECHO = tuple(SecurityRule(p, ECHO_PORT, ECHO_PORT, "0.0.0.0/0") for p in ("tcp", "udp"))


class Namespace:
    timeout_s = 60  # Of each `run`.

    def __init__(self):
        self.sockets = []
        ready = threading.Event()
        self._thread = threading.Thread(target=self._serve, args=(ready,), daemon=True)
        self._thread.start()
        assert ready.wait(10), "cannot create a network namespace"
        self.path = f"/proc/{self._thread.native_id}/ns/net"
        self.configure("link set lo up")

    def _serve(self, ready):
        libc.unshare(libc.CLONE_NEWNET)
        with asyncio.Runner() as runner:
            self.loop = runner.get_loop()
            ready.set()
            self.loop.run_forever()

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(self.timeout_s)

    def call(self, function, *arguments, **keywords):
        async def call_function():
            return function(*arguments, **keywords)

        return self.run(call_function())

    def execute(self, *command, text_input=None):
        return self.call(subprocess.check_output, command, input=text_input, text=True)

    def configure(self, *commands):
        self.execute("ip", "-batch", "-", text_input="\n".join(commands))

    def open_socket(self, kind=socket.SOCK_DGRAM, address=("", 0)):
        opened = self.call(socket.socket, type=kind)
        self.sockets.append(opened)
        opened.bind(address)
        opened.settimeout(5)
        return opened

    def open_raw_socket(self, protocol):
        number = getattr(socket, f"IPPROTO_{protocol.upper()}")
        self.sockets.append(self.call(socket.socket, socket.AF_INET, socket.SOCK_RAW, number))
        self.sockets[-1].settimeout(5)
        return self.sockets[-1]

    def serve_echo(self, port):
        server = self.open_socket(address=("", port))
        self.call(self.loop.add_reader, server, lambda: server.sendto(*server.recvfrom(9000)))

    def is_answered(self, address, port=ECHO_PORT, timeout_s=0.3, payload=b"probe"):
        client = self.open_socket()
        client.settimeout(timeout_s)
        client.sendto(payload, (address, port))
        with contextlib.suppress(TimeoutError):
            return client.recvfrom(9000) == (payload, (address, port))
        return False

    def close(self):
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        for opened in self.sockets:
            opened.close()


class Node(Namespace):
    def __init__(self, files):
        super().__init__()
        self.files, self.conductor, self.agent = files, Conductor(), None

    def prepare_agent(self, release, conductor=None):
        agent = self.call(
            create_network_agent,
            self.files.create_context("network_agent", release),
            import_release(release, "messages").CODEC,
            import_release(release, "flows").LAYOUT,
        )
        agent.audit_delay_s = 0.05
        self.run(connect_agent(agent, conductor or self.conductor).prepare())
        return agent

    def stop_agent(self):
        """Also release what the exit of a process would."""
        if self.agent is not None:
            self.run(self.agent.stop())
            self.agent._generation.abandon()
            self.agent.nftables.close()
            self.agent.netlink.close()
            self.agent = None

    def switch_agent(self, successor):
        self.stop_agent()
        self.run(start_agent(successor))
        self.agent = successor

    def query_problems(self):
        return self.run(query_problems(self.agent, FLOWS_QUERY))

    def assert_no_problems(self):
        self.run(assert_no_problems(self.agent, FLOWS_QUERY))

    def list_generations(self):
        words = self.execute("nft", "list", "chains").split()
        return sorted(word.removesuffix("entry") for word in words if word.endswith("_entry"))

    def close(self):
        self.stop_agent()
        super().close()
        for store in self.files.stores.values():  # libnftables aborts on a descriptor above 1023.
            while store:
                close_descriptors(store.popitem()[1].descriptors)


class Guest(Namespace):
    def __init__(self, index):
        super().__init__()
        self.guest_id = f"guest{index}"
        self.address, self.floating_address = f"10.128.0.{index}", f"100.64.0.{index}"
        self.interface = get_interface_name(self.address)
        self.serve_echo(ECHO_PORT)
        self.serve_echo(DENIED_PORT)

    def build_port(self, rules=ALLOW_ECHO, rules_revision=1, **fields):
        return Port(self.guest_id, self.address, rules, rules_revision, **fields)

    def attach(self, host):
        """Without ARP and with equal addresses, a veth pair behaves like the hypervisor's TUNs."""
        options = "address 02:00:00:00:00:01"
        host.configure(
            f"link add {self.interface} {options} type veth peer eth0 {options} netns {self.path}",
            f"link set {self.interface} arp off up",
        )
        self.configure(
            "link set eth0 arp off up",
            f"address add {self.address}/32 dev eth0",
            "route add default dev eth0",
        )


class Overlay:
    """Guests 2 and 3 are on hosts[0], and guest 4 is on hosts[1]."""

    def __init__(self, directory, release):
        self.client = Namespace()
        self.client.configure(
            "link add public up type bridge",
            f"address add {CLIENT_ADDRESS}/24 dev public",
            "link add fabric up type bridge",
        )
        self.gateways = [self._add_gateway(directory, index) for index in (11, 12)]
        self.hosts = [self._add_node(directory, index, "host", NETWORK) for index in (21, 22)]
        self.guests = [Guest(index) for index in (2, 3, 4)]
        self.route_through(11, 12)
        gateways = tuple(Gateway(f"n{i}", f"172.16.0.{i}", f"172.16.0.1{i}") for i in (11, 12))
        routes = []
        for host, guests in zip(self.hosts, (self.guests[:2], self.guests[2:]), strict=True):
            host.conductor.state = PortState(5, tuple(g.build_port() for g in guests), gateways)
            for guest in guests:
                guest.attach(host)
                routes.append(Route(guest.address, guest.floating_address, host.tunnel_address))
        for gateway in self.gateways:
            gateway.conductor.state = RouteState(5, tuple(routes), gateways=gateways)
        self.nodes = [*self.gateways, *self.hosts]
        for node in self.nodes:
            node.switch_agent(node.prepare_agent(release))

    def route_through(self, *indexes):
        next_hops = " ".join(f"nexthop via 192.0.2.{index}" for index in indexes)
        self.client.configure(f"route replace {NETWORK.floating_network} {next_hops}")

    def update_routes(self, *routes):
        for gateway in self.gateways:
            merged = {route.address: route for route in (*gateway.conductor.state.routes, *routes)}
            gateway.conductor.update_state(routes=tuple(merged.values()))

    def wait_until_applied(self):
        block_until(
            lambda: all(n.agent.applied_revision == n.conductor.state.revision for n in self.nodes)
        )

    def _add_gateway(self, directory, index):
        network = msgspec.structs.replace(
            NETWORK,
            public_interface="public",
            public_health_address=f"192.0.2.1{index}",
            public_gateway=CLIENT_ADDRESS,
        )
        node = self._add_node(directory, index, "network", network)
        self._add_link(node, "public", "public", f"192.0.2.{index}", 1500)
        return node

    def _add_node(self, directory, index, role, network):
        addresses = {"tunnel_address": f"172.16.0.{index}", "health_address": f"172.16.0.1{index}"}
        node = Node(NodeFiles(directory, f"n{index}", role, network, **addresses))
        node.tunnel_address = addresses["tunnel_address"]
        self._add_link(node, "tunnel", "fabric", node.tunnel_address, 1550)
        return node

    def _add_link(self, node, interface, bridge, address, mtu):
        name = f"{bridge}{node.files.name}"
        self.client.configure(
            f"link add {name} mtu {mtu} type veth peer {interface} mtu {mtu} netns {node.path}",
            f"link set {name} master {bridge} up",
        )
        node.configure(f"link set {interface} up", f"address add {address}/24 dev {interface}")

    def close(self):
        for namespace in (*self.nodes, *self.guests, self.client):
            namespace.close()


def list_paths(overlay):
    first, second, third = overlay.guests
    outside_paths = [(overlay.client, guest.floating_address) for guest in overlay.guests]
    return [*outside_paths, (first, second.address), (first, third.floating_address)]


def is_received(server, timeout_s=0.2):
    server.settimeout(timeout_s)
    with contextlib.suppress(TimeoutError):
        return bool(server.recv(100))
    return False


@contextlib.contextmanager
def assert_no_loss(*paths, max_count=30_000, timeout_s=5):
    """Send numbered datagrams along each (namespace, address) while the block runs."""
    stopped, outcomes = threading.Event(), []

    def send_probes(client, address):
        client.settimeout(timeout_s)
        for sequence in itertools.takewhile(lambda _: not stopped.wait(0.002), range(max_count)):
            client.sendto(b"%d" % sequence, (address, ECHO_PORT))
            try:
                outcomes.append((address, sequence, int(client.recv(100))))
            except TimeoutError:
                outcomes.append((address, sequence, None))

    arguments = [(namespace.open_socket(), address) for namespace, address in paths]
    threads = [threading.Thread(target=send_probes, args=item) for item in arguments]
    for thread in threads:
        thread.start()
    try:
        yield
        block_until(lambda: len(outcomes) >= 10)
    finally:
        stopped.set()
        for thread in threads:
            thread.join()
    failures = [item for item in outcomes if item[1] != item[2]]
    assert not failures, f"{len(failures)} of {len(outcomes)} replies are wrong: {failures[:3]}"
