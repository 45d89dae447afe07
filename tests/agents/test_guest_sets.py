"""The state that admits replies belongs to an address's current guest, and outlasts a flush."""

import socket
import struct
import time

import pytest
from msgspec.structs import replace

from hitless_cloud.driver.probes.packets import _build_probe
from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.packets import TCP_ACK, build_tcp_segment
from hitless_cloud.services.hypervisor.messages import GuestList
from hitless_cloud.services.local import LocalClient
from hitless_cloud.services.messages import GuestReport, ReportPorts
from hitless_cloud.services.network import replies, udp_flows
from hitless_cloud.services.network.guest_sets import GuestSets
from hitless_cloud.services.network.names import TABLE_ID, TCP_PEERS
from tests.agents.overlay import CLIENT_ADDRESS, is_received
from tests.agents.test_replies import (
    OTHER_ADDRESS,
    PORT,
    build_echo,
    connect_inbound,
    connect_outbound,
    is_delivered,
    migrate_guest,
    open_shared_port,
    set_rules,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import block_until

WIDE_RANGE = (1024, 65535)


def fill_exceptions(overlay):
    """Add the records of as many closed connections as fit."""
    guest = overlay.guests[0]
    prefix = socket.inet_aton(guest.address) + struct.pack("!B3xH2x4x", socket.IPPROTO_TCP, 50_000)
    flows = [(prefix + struct.pack("!H2x", port), 100_000) for port in range(1, 16385)]
    overlay.hosts[0].call(udp_flows.import_flows, guest.address, flows)


@pytest.mark.parametrize("is_agent_down", [False, True])
def test_flow_of_a_deleted_guest_admits_nothing_to_the_next_one(overlay, is_agent_down):
    guest, host, peer = overlay.guests[0], overlay.hosts[0], overlay.client.open_socket()
    own, neighbour = guest.open_socket(address=("", PORT)), overlay.guests[1].open_socket()
    for sender in own, neighbour:
        sender.sendto(b"request", (CLIENT_ADDRESS, peer.getsockname()[1]))
    addresses = sorted(peer.recvfrom(100)[1] for _ in range(2))
    first, second = host.conductor.state.ports
    if is_agent_down:
        host.stop_agent()
    else:
        host.conductor.update_state(ports=(replace(first, deleted=True), second))
        overlay.wait_until_applied()
    host.conductor.update_state(ports=(replace(first, guest_id="next"), second))
    if is_agent_down:
        host.switch_agent(host.prepare_agent(1))
    overlay.wait_until_applied()
    for address in addresses:
        peer.sendto(b"reply", address)
    assert is_received(neighbour, 5)
    assert not is_received(own)


def test_switch_attempts_no_deletion_of_the_sets_that_the_predecessor_uses(overlay, monkeypatch):
    host, failures, commit = overlay.hosts[0], [], Nftables.commit

    def record_failure(nftables, commands):
        try:
            commit(nftables, commands)
        except OSError as error:
            failures.append(error)
            raise

    first, second = host.conductor.state.ports
    host.stop_agent()
    host.conductor.update_state(ports=(replace(first, deleted=True), second))
    successor = host.prepare_agent(2)
    monkeypatch.setattr(Nftables, "commit", record_failure)
    host.switch_agent(successor)
    assert failures == []
    block_until(lambda: first.address not in host.execute("nft", "list ruleset"))


@pytest.mark.parametrize("is_removed_first", [True, False])
def test_directions_of_connections_outlast_a_flushed_ruleset(overlay, is_removed_first):
    guest, host = overlay.guests[0], overlay.hosts[0]
    set_rules(overlay, "tcp", ports=WIDE_RANGE)
    inbound, outbound = connect_inbound(overlay), connect_outbound(overlay, open_shared_port(guest))
    if is_removed_first:
        set_rules(overlay, rules_revision=2)
    else:
        path, saved_at = host.files.directory / "network-flows" / guest.address, time.time()
        block_until(lambda: path.exists() and path.stat().st_mtime > saved_at + 0.5)
    host.stop_agent()
    host.execute("nft", "flush ruleset")
    host.switch_agent(host.prepare_agent(1))
    set_rules(overlay, rules_revision=2)
    assert is_delivered(*outbound)
    assert not is_delivered(*inbound)


@pytest.mark.parametrize("is_agent_replaced", [False, True])
def test_connection_from_after_the_last_copy_ends_with_its_rule(
    overlay, monkeypatch, is_agent_replaced
):
    guest, host = overlay.guests[0], overlay.hosts[0]
    monkeypatch.setattr(GuestSets, "save_flows", lambda *_: None)
    set_rules(overlay, "tcp", ports=WIDE_RANGE)
    inbound = connect_inbound(overlay)
    outbound = connect_outbound(overlay, guest.open_socket(socket.SOCK_STREAM))
    if is_agent_replaced:
        host.stop_agent()
    host.execute("nft", "flush ruleset")
    if is_agent_replaced:
        host.switch_agent(host.prepare_agent(1))
    set_rules(overlay, rules_revision=2)
    assert is_delivered(*outbound)
    assert not is_delivered(*inbound)


def test_outbound_connection_keeps_its_record_while_a_rule_admits_its_peer(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    set_rules(overlay, "tcp")
    connect_inbound(overlay)
    listener = overlay.client.open_socket(socket.SOCK_STREAM, (CLIENT_ADDRESS, 0))
    listener.listen()
    open_shared_port(guest).connect(listener.getsockname())

    flows = host.call(udp_flows.export_flows, guest.address)

    (lifetime_ms,) = (ms for key, ms in flows if socket.inet_aton(CLIENT_ADDRESS) in key)
    assert lifetime_ms > 10**9


def accept_under_stateless_filter(overlay, ports):
    """Leave the sets as hitless 0.2.1 did for a connection that 0.1.0 had admitted."""
    host, name = overlay.hosts[0], f"inet hitless served_ports_{overlay.guests[0].address}"
    set_rules(overlay, "tcp", ports=ports)
    inbound = connect_inbound(overlay)
    host.stop_agent()
    host.execute("nft", f"flush set {name}; add element {name} {{ 0 . 0, 0 . 1 }}")
    host.switch_agent(host.prepare_agent(4))
    assert is_delivered(*inbound)
    set_rules(overlay)
    return inbound


def test_connection_from_a_stateless_filter_ends_with_its_narrow_rule(overlay):
    assert not is_delivered(*accept_under_stateless_filter(overlay, (PORT, PORT)))


@mark_known_issue("stateless-tcp-replies")
def test_connection_from_a_stateless_filter_ends_with_its_wide_rule(overlay):
    inbound = accept_under_stateless_filter(overlay, WIDE_RANGE)
    with expect_known_issue():
        assert not is_delivered(*inbound)


def is_stray_segment_admitted(overlay, port=PORT):
    guest, sender = overlay.guests[0], overlay.client.open_raw_socket("tcp")
    capture = guest.open_raw_socket("tcp")
    segment = struct.pack("!2H2I2B3H", 9000, port, 1, 1, 5 << 4, 0x10, 1000, 0, 0)
    sender.sendto(segment, (guest.floating_address, 0))
    return is_received(capture, 5)


@mark_known_issue("stateless-tcp-replies")
def test_segment_of_no_connection_is_denied(overlay):
    """This guest is older than its host's agents."""
    is_admitted = is_stray_segment_admitted(overlay)
    with expect_known_issue():
        assert not is_admitted


def create_guest_again(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    first, second = host.conductor.state.ports
    host.configure(f"link delete {guest.interface}")
    for port in replace(first, deleted=True), first:
        host.conductor.update_state(ports=(port, second))
        overlay.wait_until_applied()
    guest.attach(host)
    host.conductor.update_state()
    overlay.wait_until_applied()


@pytest.mark.parametrize("protocols", [[], ["tcp"]])
def test_new_guest_gets_segments_only_from_its_peers(overlay, protocols):
    guest, host = overlay.guests[0], overlay.hosts[0]
    create_guest_again(overlay)
    set_rules(overlay, *protocols, ports=(PORT + 1, PORT + 1))
    outbound = connect_outbound(overlay, guest.open_socket(socket.SOCK_STREAM))
    host.switch_agent(host.prepare_agent(2))

    assert not is_stray_segment_admitted(overlay)
    assert is_delivered(*outbound)


def test_port_of_the_gate_admits_only_its_probe(overlay):
    guest, sender = overlay.guests[0], overlay.client.open_raw_socket("raw")
    create_guest_again(overlay)
    capture = guest.open_raw_socket("tcp")
    ends = (CLIENT_ADDRESS, 11000), (guest.floating_address, 60999)
    strays = [(2, 0, TCP_ACK, 1024), (1, 1, TCP_ACK, 1024), (1, 0, 0x14, 1024)]
    strays.append((1, 0, TCP_ACK, 1024, b"data"))
    probe = _build_probe("ack", *ends)

    for packet in *(build_tcp_segment(*ends, *fields) for fields in strays), probe:
        sender.sendto(packet, (guest.floating_address, 0))

    received = capture.recv(100)
    assert (len(received), received[20:36]) == (len(probe), probe[20:36])
    assert not is_received(capture)


@pytest.mark.parametrize("cause", ["overflow", "migration", "flush"])
def test_connection_to_an_unrecorded_peer_works(overlay, cause):
    guest, host = overlay.guests[0], overlay.hosts[0]
    create_guest_again(overlay)
    name = TCP_PEERS + guest.address
    if cause == "overflow":
        keys = [(struct.pack("!IH2x", 1, port), 0) for port in range(1, 16384)]
        host.call(host.agent.nftables.netlink.add_keys, TABLE_ID, name, keys)
    elif cause == "migration":
        for _ in range(2):
            host.call(udp_flows.admit_unknown_peers, guest.address)
    outbound = connect_outbound(overlay, guest.open_socket(socket.SOCK_STREAM))
    if cause == "flush":
        host.execute("nft", "flush ruleset")
    host.switch_agent(host.prepare_agent(2))

    assert is_delivered(*outbound)
    assert is_stray_segment_admitted(overlay)


def test_full_exceptions_lose_no_reply_and_reopen_no_port(overlay):
    guest = overlay.guests[0]
    set_rules(overlay, "tcp", ports=WIDE_RANGE)
    fill_exceptions(overlay)
    inbound, outbound = connect_inbound(overlay), connect_outbound(overlay, open_shared_port(guest))
    own = guest.open_raw_socket("icmp")
    own.sendto(build_echo(8, 7), (CLIENT_ADDRESS, 0))
    is_ping_answered = is_received(own, 5)
    set_rules(overlay)
    assert (is_ping_answered, is_delivered(*outbound), is_delivered(*inbound)) == (
        True,
        True,
        False,
    )
    migrate_guest(overlay)
    assert is_delivered(*outbound) and not is_delivered(*inbound)


@pytest.mark.parametrize("is_migrated", [False, True])
def test_acknowledgements_renew_a_half_closed_connection(overlay, is_migrated):
    guest = overlay.guests[0]
    set_rules(overlay, "tcp")
    connect_inbound(overlay)
    peer, own = connect_outbound(overlay, open_shared_port(guest))
    peer.shutdown(socket.SHUT_WR)
    assert own.recv(1) == b""
    if is_migrated:
        migrate_guest(overlay, "tcp")

    def get_expiration_time():
        flows = overlay.hosts[is_migrated].call(udp_flows.export_flows, guest.address)
        (lifetime_ms,) = (ms for key, ms in flows if socket.inet_aton(OTHER_ADDRESS) in key)
        assert lifetime_ms <= 120_000
        return time.monotonic() + lifetime_ms / 1000

    time.sleep(1.5)
    sent_at = time.monotonic()
    assert is_delivered(own, peer)
    block_until(lambda: get_expiration_time() > sent_at + 119.9, timeout_s=3)


def test_unrequested_echo_replies_end_after_the_switch_of_an_unfinished_migration(
    overlay, monkeypatch
):
    monkeypatch.setattr(replies, "UNTRACKED_TIMEOUT_S", 1)
    guest, host, states = overlay.guests[0], overlay.hosts[0], ["incoming"]

    async def list_guests(client, request):
        return GuestList(1, (GuestReport(guest.guest_id, states[-1]),))

    def is_reply_admitted():
        peer.sendto(build_echo(0, 7), (guest.floating_address, 0))
        return is_received(own, 0.5)

    monkeypatch.setattr(LocalClient, "call", list_guests)
    own, peer = guest.open_raw_socket("icmp"), overlay.client.open_raw_socket("icmp")
    set_rules(overlay, incoming=True, rules_revision=2)
    time.sleep(1.5)
    assert is_reply_admitted()
    states.append("running")
    block_until(lambda: not is_reply_admitted(), timeout_s=10)

    host.conductor.reports.clear()
    set_rules(overlay, incoming=True, rules_revision=3)
    block_until(lambda: ReportPorts({guest.guest_id: 3}) in host.conductor.reports)
    assert not is_reply_admitted()


def test_flag_of_a_closed_connection_admits_no_inbound_one(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    set_rules(overlay, "tcp")
    inbound = connect_inbound(overlay)
    flow = f"6 . {PORT} . {CLIENT_ADDRESS} . {inbound[0].getsockname()[1]}"
    host.execute("nft", f"add element inet hitless exceptions_extra_{guest.address} {{ {flow} }}")
    set_rules(overlay)
    assert not is_delivered(*inbound)


def test_removed_rule_ends_no_outbound_connection_whose_record_has_expired(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    set_rules(overlay, "tcp")
    outbound = connect_outbound(overlay, open_shared_port(guest))
    host.execute("nft", f"flush set inet hitless exceptions_{guest.address}")
    set_rules(overlay)
    assert is_delivered(*outbound)


def test_rules_are_reported_again_when_their_guest_starts(overlay):
    guest, host = overlay.guests[0], overlay.hosts[0]
    host.configure(f"link delete {guest.interface}")
    set_rules(overlay, rules_revision=2)
    block_until(lambda: ReportPorts({guest.guest_id: 2}) in host.conductor.reports)
    host.conductor.reports.clear()

    guest.attach(host)
    host.conductor.update_state()

    block_until(lambda: ReportPorts({guest.guest_id: 2}) in host.conductor.reports)
