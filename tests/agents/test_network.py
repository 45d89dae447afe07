import os
import random
import re
import socket
import subprocess
import sys
import time

import msgspec
import pytest

from hitless_cloud.services.messages import (
    ReportPorts,
    ReportRoutes,
    Route,
    RouteState,
    SecurityRule,
)
from hitless_cloud.services.network import agent as network_agent
from hitless_cloud.services.network import gateway as gateway_agent
from hitless_cloud.services.network import peers
from tests.agents.overlay import (
    ALLOW_ECHO,
    CLIENT_ADDRESS,
    DENIED_PORT,
    EVERY_RELEASE,
    Guest,
    assert_no_loss,
    is_received,
    list_paths,
)
from tests.agents.support import Conductor
from tests.support.waiting import block_until

pytestmark = pytest.mark.timed  # They limit the delay of replies.

ALLOW_DENIED_PORT = (SecurityRule("udp", DENIED_PORT, DENIED_PORT, "0.0.0.0/0"),)


@EVERY_RELEASE
def test_only_permitted_traffic_passes(overlay):
    for source, address in list_paths(overlay):
        assert source.is_answered(address, timeout_s=5, payload=bytes(4000))  # In fragments.
        assert not source.is_answered(address, DENIED_PORT, timeout_s=0.05)
    assert all(node.query_problems() == () for node in overlay.nodes)
    assert ReportPorts({"guest4": 1}) in overlay.hosts[1].conductor.reports


@EVERY_RELEASE
def test_overlapping_and_invalid_rules(overlay):
    guest, host = overlay.guests[2], overlay.hosts[1]
    rules = (
        SecurityRule("udp", 1, 8, "192.0.2.77/24"),
        SecurityRule("udp", 8, 9, "192.0.0.0/8"),
        SecurityRule("udp", 8, 9, "192.0.0.0/8"),
        SecurityRule("icmp", 0, 0, "0.0.0.0/0"),
        SecurityRule("udp", 7, 7, "0.0.0.0/0 accept; flush ruleset"),
        SecurityRule("udp", 7, 70000, "0.0.0.0/0"),
    )
    host.conductor.update_state(ports=(guest.build_port(rules, 2),))
    block_until(lambda: ReportPorts({guest.guest_id: 2}) in host.conductor.reports)
    assert overlay.client.is_answered(guest.floating_address, DENIED_PORT, timeout_s=5)
    assert not overlay.guests[0].is_answered(guest.address)
    assert host.query_problems() == ()


@EVERY_RELEASE
def test_guest_cannot_spoof_or_reach_nodes(overlay):
    guest, neighbour, _ = overlay.guests
    outside_server = overlay.client.open_socket(address=("", 9000))
    guest.open_socket().sendto(b"genuine", (CLIENT_ADDRESS, 9000))
    assert outside_server.recvfrom(100)[1][0] == guest.floating_address

    guest.configure(f"address add {neighbour.address}/32 dev lo")
    guest.open_socket(address=(neighbour.address, 0)).sendto(b"spoofed", (CLIENT_ADDRESS, 9000))
    assert not is_received(outside_server)

    servers = [node.open_socket(address=("", 9000)) for node in overlay.nodes]
    for address in [*(node.tunnel_address for node in overlay.nodes), "192.0.2.11", "192.0.2.12"]:
        guest.open_socket().sendto(b"probe", (address, 9000))
    overlay.client.open_socket().sendto(b"probe", ("192.0.2.11", 9000))
    assert not any(is_received(server, 0.05) for server in servers)

    overlay.client.configure(f"route add {guest.address} via 192.0.2.11")
    inside_server = guest.open_socket(address=("", 9000))
    overlay.hosts[0].conductor.update_state(
        ports=(guest.build_port((SecurityRule("udp", 9000, 9000, "0.0.0.0/0"),)),)
    )
    overlay.wait_until_applied()
    overlay.client.open_socket().sendto(b"untranslated", (guest.address, 9000))
    overlay.client.open_socket().sendto(b"translated", (guest.floating_address, 9000))
    assert inside_server.recv(100) == b"translated"


def test_upgrade_and_rollback_lose_nothing(overlay):
    with assert_no_loss(*list_paths(overlay)):
        for release in (2, 3, 2, 1):
            for node in overlay.nodes:
                node.switch_agent(node.prepare_agent(release))
                assert node.query_problems() == ()
            for node in overlay.nodes:
                block_until(lambda node=node: len(node.list_generations()) == 1)
                assert node.list_generations()[0].startswith(f"r{release}_")
            assert not overlay.client.is_answered("100.64.0.2", DENIED_PORT, timeout_s=0.05)


def test_the_store_holds_only_the_serving_agents_netfilter_sockets(overlay):
    host = overlay.hosts[0]

    def list_inodes(descriptors):
        return sorted(os.fstat(descriptor).st_ino for descriptor in descriptors)

    def list_open_inodes():
        lines = host.execute("cat", "/proc/net/netlink").splitlines()[1:]
        return sorted(int(fields[-1]) for fields in map(str.split, lines) if fields[1] == "12")

    def list_stored_inodes():
        entry = host.agent.context.descriptors.get("netfilter_sockets")
        return entry and list_inodes(entry.descriptors)

    for release in (2, 1):
        host.switch_agent(host.prepare_agent(release))
        own_inodes = list_inodes(host.agent.nftables.socket_descriptors)
        assert len(own_inodes) == 3
        # The kernel's own socket has no descriptor.
        block_until(lambda own=own_inodes: len(set(list_open_inodes()) - set(own)) == 1)
        block_until(lambda own=own_inodes: host.call(list_stored_inodes) == own)


def test_rule_changes_around_a_switch_are_kept(overlay):
    guest, host = overlay.guests[2], overlay.hosts[1]
    successor = host.prepare_agent(2)
    host.conductor.update_state(ports=(guest.build_port(ALLOW_ECHO + ALLOW_DENIED_PORT, 2),))
    block_until(lambda: overlay.client.is_answered(guest.floating_address, DENIED_PORT))
    time.sleep(0.2)  # The predecessor's audit must spare the idle successor's generation.
    assert len(host.list_generations()) == 2

    host.stop_agent()
    host.conductor.update_state(ports=(guest.build_port(ALLOW_DENIED_PORT, 3),))
    host.switch_agent(successor)
    block_until(lambda: ReportPorts({guest.guest_id: 3}) in host.conductor.reports)
    assert overlay.client.is_answered(guest.floating_address, DENIED_PORT, timeout_s=5)
    assert not overlay.client.is_answered(guest.floating_address)


def test_old_rules_forward_until_the_state_arrives(overlay):
    """ovn-org/ovn#252: computing the rules after a restart outlasts every timeout."""
    with assert_no_loss(*list_paths(overlay)):
        for node in overlay.gateways[0], overlay.hosts[0]:
            generations, delayed = node.list_generations(), Conductor()
            node.switch_agent(node.prepare_agent(2, delayed))
            assert node.query_problems() == ("no conductor has sent the desired state",)
            assert node.list_generations() == generations
            delayed.state = node.conductor.state
            block_until(lambda node=node: node.query_problems() == ())


def test_stale_view_is_not_activated(overlay):
    with assert_no_loss(*list_paths(overlay)):
        for node, field in (overlay.gateways[0], "routes"), (overlay.hosts[0], "ports"):
            state, defective = node.conductor.state, Conductor()
            changes = {"revision": state.revision - 1, field: getattr(state, field)[:1]}
            defective.state = msgspec.structs.replace(state, **changes)
            node.switch_agent(node.prepare_agent(2, defective))
            (problem,) = node.query_problems()
            assert "older" in problem
            defective.update_state(**{field: getattr(state, field)})
            block_until(lambda node=node: node.query_problems() == ())


def test_only_explicit_deletion_removes_a_guest(overlay):
    guest, host = overlay.guests[2], overlay.hosts[1]
    host.conductor.update_state(ports=())
    overlay.wait_until_applied()
    assert overlay.client.is_answered(guest.floating_address, timeout_s=5)

    host.conductor.update_state(ports=(guest.build_port(deleted=True),))
    overlay.update_routes(Route(guest.address, guest.floating_address, ""))
    overlay.wait_until_applied()
    assert not overlay.client.is_answered(guest.floating_address)
    for node in overlay.nodes:
        installed = node.execute("nft", "list ruleset") + node.execute("ip", "r", "l", "t", "all")
        assert guest.address not in installed


def list_uplinks(host):
    words = host.execute("ip", "route", "list", "table", "101").split()
    return [words[index + 1] for index, word in enumerate(words) if word == "dst"]


def test_traffic_leaves_a_draining_or_dead_network_node(overlay):
    first, second = overlay.gateways
    both = [first.tunnel_address, second.tunnel_address]
    with assert_no_loss(*list_paths(overlay)):
        first.conductor.update_state(draining=True)
        second.conductor.update_state()  # All network nodes share one route revision.
        block_until(lambda: ReportRoutes(6) in first.conductor.reports)
        assert all(list_uplinks(host) == both[1:] for host in overlay.hosts)
        assert "192.0.2.111" not in first.execute("ip", "address")
        first.conductor.update_state(draining=False)
        second.conductor.update_state()
        block_until(lambda: ReportRoutes(7) in first.conductor.reports)
        assert all(list_uplinks(host) == both for host in overlay.hosts)

    # A restarted agent knows the network nodes even without a conductor.
    overlay.hosts[0].switch_agent(overlay.hosts[0].prepare_agent(1, Conductor()))
    second.configure("link set tunnel down")
    overlay.route_through(11)
    block_until(lambda: all(list_uplinks(host) == both[:1] for host in overlay.hosts))
    assert all(source.is_answered(address, timeout_s=5) for source, address in list_paths(overlay))


@EVERY_RELEASE
def test_network_node_applies_changes_without_reading_its_maps(overlay, monkeypatch):
    monkeypatch.setattr(network_agent, "AUDIT_INTERVAL_S", 600)
    gateway = overlay.gateways[0]
    gateway.switch_agent(gateway.prepare_agent(int(gateway.agent.context.release)))
    block_until(lambda: len(gateway.list_generations()) == 1)
    assert gateway.query_problems() == ()
    reads = []
    state, generator, expected = gateway.conductor.state, random.Random(1), {}
    with monkeypatch.context() as patch:
        patch.setattr(
            gateway.agent.nftables.netlink, "dump_elements", lambda *map: reads.append(map)
        )
        for revision in range(state.revision + 1, state.revision + 31):
            routes = []
            for index in generator.choices(range(6), k=3):  # Also twice in one revision.
                floating_address = f"100.64.{generator.choice((1, 2))}.{index}"
                tunnel_address = generator.choice(("", "172.16.0.22"))
                routes.append(Route(f"10.128.1.{index}", floating_address, tunnel_address))
                expected[f"10.128.1.{index}"] = floating_address if tunnel_address else ""
            gateway.conductor.state = msgspec.structs.replace(
                state, revision=revision, routes=tuple(routes)
            )
            block_until(lambda revision=revision: gateway.agent.applied_revision == revision)
            listing = gateway.execute("nft", "list", "ruleset")
            pairs = re.findall(r"(10\.128\.1\.\d) : ([\d.]+)", listing)
            assert sorted(pairs) == sorted(item for item in expected.items() if item[1])
    assert reads == []
    assert gateway.query_problems() == ()


def test_network_node_deletes_a_generation_that_outlived_an_audit(overlay, monkeypatch):
    monkeypatch.setattr(network_agent, "AUDIT_INTERVAL_S", 600)
    gateway = overlay.gateways[0]
    gateway.switch_agent(gateway.prepare_agent(1))
    block_until(lambda: len(gateway.list_generations()) == 1)
    successor = gateway.prepare_agent(2)
    assert gateway.query_problems() == ()  # The serving agent has now seen the successor's commits.
    gateway.run(successor.tasks.cancel())
    successor._generation.abandon()
    successor.nftables.close()
    successor.netlink.close()

    overlay.update_routes()
    block_until(lambda: len(gateway.list_generations()) == 1)


def test_network_node_switches_9000_guests(overlay):
    gateway = overlay.gateways[0]
    suffixes = [f"{index // 256}.{index % 256}" for index in range(256, 9256)]
    routes = [Route(f"10.128.{suffix}", f"100.64.{suffix}", "172.16.0.22") for suffix in suffixes]
    gateway.conductor.state = RouteState(6, (*gateway.conductor.state.routes, *routes))
    overlay.route_through(11)
    with assert_no_loss(*list_paths(overlay)):
        gateway.switch_agent(gateway.prepare_agent(2))
        block_until(lambda: gateway.query_problems() == ())
    assert gateway.execute("ip", "route", "list", "table", "100").count("encap") == 9003


FLOOD_PROGRAM = """
import socket, sys
sender = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(int(sys.argv[2])):
    sender.sendto(b"", (sys.argv[1], 9))
"""


def test_route_changes_drop_no_concurrent_packet(overlay):
    gateway, host, sender_count, packet_count = overlay.gateways[0], overlay.hosts[0], 4, 50_000
    address = overlay.guests[0].floating_address
    overlay.route_through(11)
    assert overlay.client.is_answered(address, timeout_s=5)
    host.execute(
        "nft",
        "add table inet test;"
        " add chain inet test count { type filter hook prerouting priority 0; };"
        " add rule inet test count udp dport 9 counter drop",
    )
    command = [sys.executable, "-c", FLOOD_PROGRAM, address, str(packet_count)]
    senders = [overlay.client.call(subprocess.Popen, command) for _ in range(sender_count)]
    while any(sender.poll() is None for sender in senders):
        gateway.configure(*["route add blackhole 10.9.9.9", "route delete 10.9.9.9"] * 500)

    expected_text = f"packets {sender_count * packet_count} "
    assert expected_text in host.execute("nft", "list table inet test")


def test_interface_that_is_down_does_not_block_other_ports(overlay):
    host, (first, second, _) = overlay.hosts[0], overlay.guests
    host.configure(f"link set {first.interface} down")
    host.conductor.update_state(ports=(first.build_port(), second.build_port(ALLOW_ECHO, 2)))
    block_until(lambda: ReportPorts({second.guest_id: 2}) in host.conductor.reports)
    assert host.query_problems() == ()


@pytest.mark.parametrize("fault", ["stopped", "fenced"])
def test_traffic_leaves_a_network_node_that_learns_no_routes(overlay, fault, monkeypatch):
    monkeypatch.setattr(gateway_agent, "HEALTH_LIFETIME_S", 2)
    first, second = overlay.gateways
    first.switch_agent(first.prepare_agent(1))
    with assert_no_loss(*list_paths(overlay)):
        if fault == "stopped":
            first.stop_agent()
        else:
            first.call(first.agent.link.fenced.set)
        block_until(lambda: list_uplinks(overlay.hosts[0]) == [second.tunnel_address])
    assert "192.0.2.111" not in first.execute("ip", "address")


def test_network_node_with_older_routes_withdraws_while_a_peer_forwards(overlay, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ROUTE_LAG_S", 0.5)
    monkeypatch.setattr(peers, "ANNOUNCEMENT_LIFETIME_S", 1)
    first, second = overlay.gateways

    def wait_for_uplinks(*gateways):
        expected = [gateway.tunnel_address for gateway in gateways]
        block_until(lambda: all(list_uplinks(host) == expected for host in overlay.hosts))

    with assert_no_loss(*list_paths(overlay)):
        second.conductor.update_state()
        wait_for_uplinks(second)
        assert "192.0.2.111" not in first.execute("ip", "address")
        second.conductor.update_state(draining=True)
        wait_for_uplinks(first)
        second.conductor.update_state(draining=False)
        wait_for_uplinks(second)
        first.conductor.state = second.conductor.state
        wait_for_uplinks(first, second)
        second.conductor.update_state()
        wait_for_uplinks(second)
    second.configure("link set tunnel down")
    wait_for_uplinks(first)


def cut_link(gateway, interface):
    chain = f"chain cut {{ type filter hook ingress device {interface} priority 0; policy drop; }}"
    gateway.execute("nft", f"table netdev test {{ {chain}; }}")


def has_health_addresses(gateway):
    return gateway.execute("ip", "address").count("dynamic") == 2


@pytest.mark.parametrize("interface", ["public", "tunnel"])
def test_network_node_that_loses_one_link_withdraws_on_the_other(overlay, interface):
    first, second = overlay.gateways
    block_until(lambda: len(list(first.files.directory.glob("*-link-answered"))) == 2)
    cut_link(first, interface)
    block_until(lambda: "dynamic" not in first.execute("ip", "address"), timeout_s=3)
    assert interface in first.query_problems()[0]
    first.switch_agent(first.prepare_agent(2))
    for _ in range(10):
        assert "dynamic" not in first.execute("ip", "address")
        time.sleep(0.1)

    second.conductor.update_state(draining=True)
    first.conductor.update_state()
    time.sleep(gateway_agent.TRAFFIC_SETTLE_S + 1.5)
    assert ReportRoutes(6) not in second.conductor.reports or has_health_addresses(first)
    first.execute("nft", "delete table netdev test")
    block_until(lambda: has_health_addresses(first) and ReportRoutes(6) in second.conductor.reports)


def test_network_nodes_keep_forwarding_between_guests_without_the_upstream_router(overlay):
    time.sleep(peers.ANNOUNCEMENT_LIFETIME_S)
    with assert_no_loss(*list_paths(overlay)[3:]):
        overlay.client.configure("link set public down")
        for _ in range(25):
            assert all(map(has_health_addresses, overlay.gateways))
            time.sleep(0.1)


def test_network_nodes_without_a_conductor_take_new_routes_from_hosts(overlay, monkeypatch):
    host, moved, guest = overlay.hosts[1], overlay.guests[0], Guest(5)
    overlay.guests.append(guest)
    ports = (*host.conductor.state.ports, guest.build_port(), moved.build_port())
    host.conductor.update_state(ports=ports)
    time.sleep(1.5)
    assert guest.address not in overlay.gateways[0].execute("ip", "route", "list", "table", "100")

    monkeypatch.setattr(gateway_agent, "ISOLATION_TIMEOUT_S", 0)
    invalid_list = b"\x81" + socket.inet_aton(CLIENT_ADDRESS)
    host.open_socket().sendto(invalid_list, (overlay.gateways[0].tunnel_address, peers.PEER_PORT))
    guest.attach(host)
    block_until(lambda: overlay.client.is_answered(guest.floating_address))
    assert overlay.client.is_answered(moved.floating_address, timeout_s=5)
    assert CLIENT_ADDRESS + " encap" not in overlay.gateways[0].execute("ip", "r", "l", "t", "100")

    monkeypatch.setattr(gateway_agent, "ISOLATION_TIMEOUT_S", 3600)
    overlay.update_routes()  # The conductor does not know the guest.
    overlay.wait_until_applied()
    assert not overlay.client.is_answered(guest.floating_address)
    assert all(gateway.query_problems() == () for gateway in overlay.gateways)


def test_invalid_announcement_withdraws_no_network_node(overlay, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ROUTE_LAG_S", 0)
    first, second = overlay.gateways
    second.stop_agent()
    valid = bytes.fromhex("01 0000000000000063 01")
    destination = (first.tunnel_address, peers.PEER_PORT)
    overlay.hosts[0].open_socket().sendto(valid, destination)  # Not a network node.
    sender = second.open_socket()
    for content in (b"", valid[:-1], valid + b"\0", b"\2" + valid[1:]):
        sender.sendto(content, destination)
    time.sleep(3 * peers.ANNOUNCEMENT_INTERVAL_S)
    assert "192.0.2.111" in first.execute("ip", "address")

    sender.sendto(valid, destination)
    block_until(lambda: "192.0.2.111" not in first.execute("ip", "address"))
