"""The host filter's UDP flows. `tests/lab/test_guest_traffic.py` moves them in a real migration."""

import socket
import time

import pytest

from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from hitless_cloud.linux.packets import compute_checksum
from hitless_cloud.services.messages import Route
from hitless_cloud.services.network import udp_flows
from tests.agents.overlay import CLIENT_ADDRESS, EVERY_RELEASE, is_received

SERVER = (CLIENT_ADDRESS, 9000)
FLOW_LIMIT = 16384


def open_flow(guest, server):
    """Return the guest's socket, and the address at which the server sees it."""
    client = guest.open_socket()
    client.sendto(b"request", SERVER)
    return client, server.recvfrom(100)[1]


def fill_flows(guest):
    sender = guest.open_socket()
    for port in range(10_000, 10_100 + FLOW_LIMIT):
        sender.sendto(b"", (CLIENT_ADDRESS, port))


@EVERY_RELEASE
def test_flows_and_connections_follow_a_migration(overlay):
    """The peer sends first afterwards, so the destination has seen no packet of the guest."""
    guest, (source, destination) = overlay.guests[0], overlay.hosts
    listener = overlay.client.open_socket(socket.SOCK_STREAM, SERVER)
    listener.listen()
    stream = guest.open_socket(socket.SOCK_STREAM)
    stream.connect(SERVER)
    server, stranger = overlay.client.open_socket(address=SERVER), overlay.client.open_socket()
    client, reply_address = open_flow(guest, server)
    open_flow(overlay.guests[1], server)

    ports = (*destination.conductor.state.ports, guest.build_port(incoming=True))
    destination.conductor.update_state(ports=ports)
    overlay.wait_until_applied()
    flows = source.call(udp_flows.export_flows, guest.address)
    assert len(flows) == 1
    destination.call(udp_flows.import_flows, guest.address, flows)
    source.configure(f"link delete {guest.interface}")
    guest.attach(destination)
    destination.conductor.update_state()
    overlay.update_routes(Route(guest.address, guest.floating_address, destination.tunnel_address))
    overlay.wait_until_applied()

    with listener.accept()[0] as accepted:
        accepted.sendall(b"pushed")
        assert stream.recv(100) == b"pushed"
    stranger.sendto(b"unsolicited", reply_address)
    server.sendto(b"reply", reply_address)
    assert client.recv(100) == b"reply"


def test_flow_keeps_its_expiration_and_each_reply_renews_it(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    server, client = overlay.client.open_socket(address=SERVER), guest.open_socket()
    reply_address = (guest.floating_address, client.getsockname()[1])
    key = socket.inet_aton(guest.address) + reply_address[1].to_bytes(2) + bytes(2)
    key += socket.inet_aton(SERVER[0]) + SERVER[1].to_bytes(2) + bytes(2)
    host.call(udp_flows.import_flows, guest.address, [(key, 100)])
    time.sleep(0.2)
    server.sendto(b"late", reply_address)
    assert not is_received(client)

    host.call(udp_flows.import_flows, guest.address, [(key, 5000)])
    server.sendto(b"reply", reply_address)
    assert is_received(client, 5)
    assert dict(host.call(udp_flows.export_flows, guest.address))[key] > 20_000


@EVERY_RELEASE
def test_source_marks_unknown_datagrams_and_the_destination_decides(overlay):
    """Only the destination has the flow, as if the guest had opened it there."""
    guest, (source, destination) = overlay.guests[0], overlay.hosts
    server, stranger = overlay.client.open_socket(address=SERVER), overlay.client.open_socket()
    _, reply_address = open_flow(guest, server)
    flows = source.call(udp_flows.export_flows, guest.address)
    destination.call(udp_flows.import_flows, guest.address, flows)
    for name in "udp_flows", f"udp_flows_{guest.address}":
        source.execute("nft", f"flush set inet hitless {name}")
    capture = guest.open_raw_socket("udp")
    server.sendto(b"before", reply_address)
    assert not is_received(capture)

    source.call(udp_flows.mark_departed, guest.address)
    stranger.sendto(b"unsolicited", reply_address)
    stranger.sendto(b"denied", (guest.floating_address, 8))
    server.sendto(b"reply", reply_address)
    packets = [capture.recv(100), capture.recv(100)]
    assert not is_received(capture)
    (packet,) = destination.call(udp_flows.filter_forwarded_packets, packets)
    assert (packet[28:], packet[8], compute_checksum(packet[:20])) == (b"reply", 64, bytes(2))


def test_guest_with_too_many_flows_leaves_its_neighbour_alone(overlay):
    (guest, neighbour, _), (source, destination) = overlay.guests, overlay.hosts
    server = overlay.client.open_socket(address=SERVER)
    fill_flows(guest)
    client, reply_address = open_flow(neighbour, server)
    server.sendto(b"reply", reply_address)
    assert is_received(client, 5)

    ports = (*destination.conductor.state.ports, guest.build_port(incoming=True))
    destination.conductor.update_state(ports=ports)
    overlay.wait_until_applied()
    fill_flows(overlay.guests[2])
    flows = source.call(udp_flows.export_flows, guest.address)
    destination.call(udp_flows.import_flows, guest.address, flows)
    assert len(destination.call(udp_flows.export_flows, guest.address)) == FLOW_LIMIT


def test_expired_flows_do_not_count_against_the_limit(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    prefix = socket.inet_aton(guest.address) + bytes(8)
    expired = [(prefix + port.to_bytes(2) + bytes(2), 1) for port in range(FLOW_LIMIT)]
    host.call(udp_flows.import_flows, guest.address, expired)
    fill_flows(overlay.guests[1])  # The set that all guests share.
    server = overlay.client.open_socket(address=SERVER)

    client, reply_address = open_flow(guest, server)
    server.sendto(b"reply", reply_address)

    assert is_received(client, 5)


def test_flows_of_another_guest_are_refused():
    with pytest.raises(ValueError, match=r"is no flow of 10\.128\.0\.2"):
        udp_flows.import_flows("10.128.0.2", [(socket.inet_aton("10.128.0.3") + bytes(12), 1000)])


def test_export_repeats_a_dump_that_a_resize_has_reordered(overlay, monkeypatch):
    """The kernel resumes a dump at an index, so a new order repeats some keys and omits others."""
    guest, dump, damaged_dumps = overlay.guests[0], NftablesNetlink._dump, []
    fill_flows(guest)
    expected = dict(overlay.hosts[0].call(udp_flows.export_flows, guest.address))

    def dump_during_resize(netlink, request):
        messages = dump(netlink, request)
        if b"udp_flows" in request.payload and request.payload not in damaged_dumps:
            damaged_dumps.append(request.payload)
            return messages[:1] * len(messages)
        return messages

    monkeypatch.setattr(NftablesNetlink, "_dump", dump_during_resize)
    flows = dict(overlay.hosts[0].call(udp_flows.export_flows, guest.address))

    assert len(flows) == len(expected) == FLOW_LIMIT
