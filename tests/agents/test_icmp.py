"""ICMP errors quote a packet as its sender sent it, through any network node."""

import socket
import struct

import pytest

from hitless_cloud.linux.packets import build_udp_datagram, compute_checksum
from hitless_cloud.services.messages import SecurityRule
from tests.agents.overlay import ALLOW_ECHO, CLIENT_ADDRESS, EVERY_RELEASE, Namespace

REMOTE_ADDRESS = "198.51.100.2"
IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_PMTUDISC_DO, IP_MTU = 10, 0, 2, 14
PORT, CONTENT = 9000, bytes(range(256)) * 1024
ALLOW_PORT = tuple(SecurityRule(name, PORT, PORT, "0.0.0.0/0") for name in ("tcp", "udp"))


@pytest.fixture
def remote(overlay):
    """A client behind the upstream router. Its own link has an MTU of 1,500."""
    client = Namespace()
    overlay.client.configure(
        f"link add remote up type veth peer eth0 netns {client.path}",
        "address add 198.51.100.1/24 dev remote",
    )
    overlay.client.execute("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
    client.configure(
        "link set eth0 up",
        f"address add {REMOTE_ADDRESS}/24 dev eth0",
        "route add default via 198.51.100.1",
    )
    for gateway in overlay.gateways:
        gateway.configure(f"route add 198.51.100.0/24 via {CLIENT_ADDRESS}")
    set_rules(overlay, ALLOW_ECHO + ALLOW_PORT)
    yield client
    client.close()


def set_rules(overlay, rules):
    for host, guests in zip(overlay.hosts, (overlay.guests[:2], overlay.guests[2:]), strict=True):
        host.conductor.update_state(ports=tuple(guest.build_port(rules, 2) for guest in guests))
    overlay.wait_until_applied()


def transfer_content(sender, receiver):
    sender.setsockopt(socket.SOL_SOCKET, 32, 4 * len(CONTENT))  # SO_SNDBUFFORCE.
    sender.sendall(CONTENT)
    receiver.settimeout(5)
    with receiver.makefile("rb") as file:
        return file.read(len(CONTENT))


@EVERY_RELEASE
@pytest.mark.parametrize("narrow_hop", ["router", "network node"])
def test_download_passes_a_path_with_a_small_mtu(overlay, remote, narrow_hop):
    guest = overlay.guests[0]
    if narrow_hop == "router":
        overlay.client.configure("route replace 198.51.100.0/24 dev remote mtu 1400")
    else:
        for gateway in overlay.gateways:
            gateway.configure("link set public mtu 1400")
    listener = guest.open_socket(socket.SOCK_STREAM, ("", PORT))
    listener.listen()
    client = remote.open_socket(socket.SOCK_STREAM)
    client.connect((guest.floating_address, PORT))
    with listener.accept()[0] as accepted:
        assert transfer_content(accepted, client) == CONTENT
        assert accepted.getsockopt(socket.SOL_IP, IP_MTU) == 1400


def test_client_learns_the_mtu_of_the_overlay(overlay):
    for gateway in overlay.gateways:
        gateway.configure("link set public mtu 9000")
        overlay.client.configure(f"link set public{gateway.files.name} mtu 9000")
    client = overlay.client.open_socket()
    client.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
    client.connect((overlay.guests[0].floating_address, PORT))
    client.send(bytes(4000))
    with pytest.raises(OSError, match="Message too long"):
        client.recv(100)
    assert client.getsockopt(socket.SOL_IP, IP_MTU) == 1500


@EVERY_RELEASE
def test_fragments_pass_a_path_with_a_small_mtu(overlay, remote):
    overlay.client.configure("route replace 198.51.100.0/24 dev remote mtu 1400")
    server, sender = remote.open_socket(address=("", PORT)), overlay.guests[0].open_socket()
    sender.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
    sender.sendto(CONTENT[:8000], (REMOTE_ADDRESS, PORT))
    request, reply_address = server.recvfrom(9000)
    server.sendto(request, reply_address)
    assert sender.recv(9000) == CONTENT[:8000]


@EVERY_RELEASE
def test_each_error_quotes_the_packet_as_it_was_sent(overlay, remote):
    first, _, third = overlay.guests
    paths = [  # The sender and its own address, the peer, and the address that the sender uses.
        (first, first.address, remote, REMOTE_ADDRESS),
        (remote, REMOTE_ADDRESS, first, first.floating_address),
        (first, first.address, third, third.floating_address),
        (first, first.address, third, third.address),
    ]
    servers = {peer: peer.open_socket(address=("", PORT)) for _, _, peer, _ in paths[:3]}
    for error_types, rules in (
        ((3, 11, 12), ()),
        ((4, 5), (SecurityRule("icmp", 0, 0, "0.0.0.0/0"),)),
    ):
        set_rules(overlay, ALLOW_PORT + rules)
        for sender, own_address, peer, address in paths:
            client = sender.open_socket()
            client.sendto(b"request", (address, PORT))
            seen_source = servers[peer].recvfrom(100)[1]
            seen = build_udp_datagram(seen_source, (getattr(peer, "address", address), PORT), b"")
            sent = build_udp_datagram((own_address, seen_source[1]), (address, PORT), b"")
            receiver, reporter = sender.open_raw_socket("icmp"), peer.open_raw_socket("icmp")
            for error_type in error_types:
                for padding in b"", bytes(2000):  # The second error arrives in fragments.
                    reporter.sendto(build_error(error_type, seen + padding), (seen_source[0], 0))
                    assert receiver.recv(9000)[20:] == build_error(error_type, sent + padding)


def build_error(error_type, quoted):
    header = struct.pack("!BB", error_type, 0)
    return header + compute_checksum(header + bytes(4) + quoted) + bytes(4) + quoted


def test_closed_ports_refuse_datagrams_in_both_directions(overlay, remote):
    guest = overlay.guests[0]
    for sender, address in (remote, guest.floating_address), (guest, REMOTE_ADDRESS):
        client = sender.open_socket()
        client.connect((address, PORT))
        client.send(b"request")
        with pytest.raises(ConnectionRefusedError):
            client.recv(100)


def test_echo_payload_that_resembles_a_quotation_is_unchanged(overlay, remote):
    guest = overlay.guests[0]
    quoted = build_udp_datagram((REMOTE_ADDRESS, 1), (guest.address, 2), b"")
    receiver = remote.open_raw_socket("icmp")
    guest.open_raw_socket("icmp").sendto(build_error(8, quoted), (REMOTE_ADDRESS, 0))
    assert receiver.recv(9000)[20:] == build_error(8, quoted)
