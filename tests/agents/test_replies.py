"""Only a flow that the guest opened passes without a rule, on ephemeral ports too."""

import socket
import struct
import time

import pytest

from hitless_cloud.linux.packets import compute_checksum
from hitless_cloud.services.messages import Route, SecurityRule
from hitless_cloud.services.network import udp_flows
from tests.agents.overlay import CLIENT_ADDRESS, EVERY_RELEASE, is_received

PORT, SERVER = 40_000, (CLIENT_ADDRESS, 9000)
OTHER_ADDRESS = "192.0.2.2"


def set_rules(overlay, *protocols, host_index=0, ports=(PORT, PORT), **fields):
    """Permit the client, and no other address, to reach `ports` of the first guest."""
    guest, conductor = overlay.guests[0], overlay.hosts[host_index].conductor
    rules = tuple(SecurityRule(item, *ports, f"{CLIENT_ADDRESS}/32") for item in protocols)
    others = [port for port in conductor.state.ports if port.address != guest.address]
    conductor.update_state(ports=(guest.build_port(rules, **fields), *others))
    overlay.wait_until_applied()


def open_shared_port(guest):
    opened = guest.call(socket.socket)
    guest.sockets.append(opened)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    opened.bind(("", PORT))
    opened.settimeout(5)
    return opened


def connect_inbound(overlay):
    """Return the client's and the guest's end."""
    guest, client = overlay.guests[0], overlay.client.open_socket(socket.SOCK_STREAM)
    with open_shared_port(guest) as listener:
        listener.listen()
        client.connect((guest.floating_address, PORT))
        guest.sockets.append(listener.accept()[0])
    return client, guest.sockets[-1]


def connect_outbound(overlay, stream):
    """Connect the guest's `stream` to a server that no rule permits, and return both ends."""
    overlay.client.configure(f"address replace {OTHER_ADDRESS}/32 dev lo")
    listener = overlay.client.open_socket(socket.SOCK_STREAM, (OTHER_ADDRESS, 0))
    listener.listen()
    stream.connect(listener.getsockname())
    overlay.client.sockets.append(listener.accept()[0])
    return overlay.client.sockets[-1], stream


def is_delivered(sender, receiver):
    sender.send(b"data")
    return is_received(receiver, 0.5)


def migrate_guest(overlay, *protocols):
    guest, (source, destination) = overlay.guests[0], overlay.hosts
    set_rules(overlay, *protocols, host_index=1, incoming=True)
    flows = source.call(udp_flows.export_flows, guest.address)
    destination.call(udp_flows.import_flows, guest.address, flows)
    source.configure(f"link delete {guest.interface}")
    guest.attach(destination)
    overlay.update_routes(Route(guest.address, guest.floating_address, destination.tunnel_address))
    set_rules(overlay, *protocols, host_index=1)


def build_echo(kind, identifier):
    body = struct.pack("!2H", identifier, 1)
    return bytes((kind, 0)) + compute_checksum(bytes((kind, 0)) + body) + body


@EVERY_RELEASE
@pytest.mark.parametrize("ports", [(PORT, PORT), (1, 65535)])
def test_removed_rule_stops_inbound_connections_and_no_outbound_one(overlay, ports):
    guest = overlay.guests[0]
    set_rules(overlay, "tcp", ports=ports)
    outbound = [connect_outbound(overlay, open_shared_port(guest))]
    inbound = connect_inbound(overlay)
    outbound.append(connect_outbound(overlay, open_shared_port(guest)))
    outbound.append(connect_outbound(overlay, guest.open_socket(socket.SOCK_STREAM)))
    assert all(is_delivered(*ends) for ends in (inbound, *outbound))

    set_rules(overlay)
    assert not is_delivered(*inbound)
    assert all(is_delivered(*ends) for ends in outbound)


@pytest.mark.parametrize("protocols", [["tcp"], []])
def test_directions_outlast_an_upgrade_a_rollback_and_a_migration(overlay, protocols):
    guest, host = overlay.guests[0], overlay.hosts[0]
    outbound = [connect_outbound(overlay, guest.open_socket(socket.SOCK_STREAM))]
    host.switch_agent(host.prepare_agent(4))
    set_rules(overlay, "tcp")
    inbound = connect_inbound(overlay)
    outbound.append(connect_outbound(overlay, open_shared_port(guest)))
    set_rules(overlay, *protocols)
    host.switch_agent(host.prepare_agent(3))
    assert is_delivered(*inbound) == bool(protocols)
    migrate_guest(overlay, *protocols)
    assert is_delivered(*inbound) == bool(protocols)

    set_rules(overlay, host_index=1)
    assert not is_delivered(*inbound)
    assert all(is_delivered(*ends) for ends in outbound)


@EVERY_RELEASE
@pytest.mark.parametrize("peer_count", [0, 17_000])
def test_removed_rule_stops_a_udp_flow_that_the_guest_keeps_answering(overlay, peer_count):
    guest, client = overlay.guests[0], overlay.client.open_socket()
    set_rules(overlay, "udp")
    flood = overlay.client.open_raw_socket("udp")
    for port in range(1, peer_count):
        flood.sendto(struct.pack("!4H", port, PORT, 8, 0), (guest.floating_address, 0))
    server = guest.open_socket(address=("", PORT))
    client.connect((guest.floating_address, PORT))
    server.connect(client.getsockname())
    assert is_delivered(client, server) and is_delivered(server, client)

    set_rules(overlay)
    assert is_delivered(server, client)
    assert not is_delivered(client, server)


def test_guest_opens_a_udp_flow_to_a_peer_that_was_denied(overlay):
    guest, peer = overlay.guests[0], overlay.client.open_socket()
    own = guest.open_socket(address=("", PORT))
    peer.connect((guest.floating_address, PORT))
    own.connect(peer.getsockname())
    assert not is_delivered(peer, own)
    assert is_delivered(own, peer) and is_delivered(peer, own)


@EVERY_RELEASE
def test_only_requested_echo_replies_arrive(overlay):
    guest, stranger = overlay.guests[0], overlay.guests[2].open_raw_socket("icmp")
    own = guest.open_raw_socket("icmp")
    own.sendto(build_echo(8, 7), (CLIENT_ADDRESS, 0))
    assert is_received(own, 5)
    stranger.sendto(build_echo(0, 7), (guest.floating_address, 0))
    assert not is_received(own)


def test_reply_to_an_unrecorded_echo_request_arrives_briefly(overlay, monkeypatch):
    monkeypatch.setattr("hitless_cloud.services.network.replies.UNTRACKED_TIMEOUT_S", 4)
    guest = overlay.guests[0]
    own, peer = guest.open_raw_socket("icmp"), overlay.client.open_raw_socket("icmp")
    migrate_guest(overlay)
    for is_expected in True, False:
        peer.sendto(build_echo(0, 7), (guest.floating_address, 0))
        assert is_received(own) == is_expected
        time.sleep(4.1 * is_expected)


def test_error_about_another_sender_is_denied(overlay):
    guest, reporter = overlay.guests[0], overlay.guests[2].open_raw_socket("icmp")
    own = guest.open_raw_socket("icmp")
    for source, is_expected in (guest.address, True), ("10.128.0.99", False):
        body = bytes(4) + b"\x45" + bytes(11) + socket.inet_aton(source) + bytes(12)
        reporter.sendto(b"\3\1" + compute_checksum(b"\3\1" + body) + body, (guest.address, 0))
        assert is_received(own) == is_expected


def test_destination_decides_on_segments_that_reach_the_source(overlay):
    """Only the destination has the outbound connection, as if the guest had opened it there."""
    guest, (source, destination) = overlay.guests[0], overlay.hosts
    set_rules(overlay, "tcp")
    inbound, _ = connect_inbound(overlay)
    outbound, _ = connect_outbound(overlay, open_shared_port(guest))
    set_rules(overlay)
    set_rules(overlay, host_index=1, incoming=True)
    flows = source.call(udp_flows.export_flows, guest.address)
    destination.call(udp_flows.import_flows, guest.address, flows)
    source.execute("nft", f"flush set inet hitless exceptions_{guest.address}")
    source.call(udp_flows.mark_departed, guest.address)
    capture = guest.open_raw_socket("tcp")
    inbound.send(b"denied")
    outbound.send(b"reply")
    packets = [capture.recv(100), capture.recv(100)]
    (packet,) = destination.call(udp_flows.filter_forwarded_packets, packets)
    assert packet.endswith(b"reply")


def test_destination_knows_the_direction_of_a_forwarded_datagram(overlay):
    guest, client = overlay.guests[0], overlay.client.open_socket()
    set_rules(overlay, "udp")
    server, capture = guest.open_socket(address=("", PORT)), guest.open_raw_socket("udp")
    client.connect((guest.floating_address, PORT))
    assert is_delivered(client, server)
    overlay.hosts[0].execute("nft", f"flush set inet hitless exceptions_{guest.address}")
    migrate_guest(overlay, "udp")
    overlay.hosts[1].call(udp_flows.filter_forwarded_packets, [capture.recv(100)])
    server.connect(client.getsockname())
    assert is_delivered(server, client)
    set_rules(overlay, host_index=1)
    assert not is_delivered(client, server)
