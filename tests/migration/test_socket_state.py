"""A socket moves with all of its state, or its migration is refused and it stays unchanged."""

import contextlib
import errno
import fcntl
import os
import select
import socket
import struct

import pytest

from hitless_cloud.linux import packets, socket_control, tcp_repair
from hitless_cloud.linux.tcp_repair import TcpState
from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from tests.migration.test_sockets import (
    GUEST_ADDRESS,
    PEER_ADDRESS,
    TIMEOUT_S,
    network,  # noqa: F401
    receive,
    wait_for_state,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue

SOCKET, IP, TCP, UDP = socket.SOL_SOCKET, socket.SOL_IP, socket.SOL_TCP, socket.SOL_UDP
SIOCATMARK, SO_PEEK_OFF, UDP_SEGMENT, UDP_GRO, IP_RECVERR = 0x8905, 42, 103, 104, 11
TCP_FASTOPEN_KEY = 33
DROP_ALL_FILTER = struct.pack("HBBI", 6, 0, 0, 0)


@pytest.fixture
def link(network):  # noqa: F811
    return network


def migrate_twice(link, connection):
    """Return the copy of a copy, and the original, which has been read as in an abort."""
    original = connection.dup()
    original.settimeout(TIMEOUT_S)
    copy = link.migrate(link.migrate(connection))
    return copy, original


def read_state(connection):
    connection.setblocking(False)
    protocol = "tcp" if connection.type == socket.SOCK_STREAM else "udp"
    return sockets.read_socket(9, protocol, connection)


def bind_udp(namespace, address):
    connection = namespace.create_socket(socket.SOCK_DGRAM)
    connection.bind(address)
    return connection


def wait_for_error(connection):
    poller = select.poll()
    poller.register(connection, select.POLLERR)
    assert poller.poll(TIMEOUT_S * 1000)


def get_error(connection):
    return connection.getsockopt(SOCKET, socket.SO_ERROR)


def read_urgent_byte(connection):
    with connection.dup() as duplicate:
        duplicate.setblocking(False)
        return duplicate.recv(1, socket.MSG_OOB)


def send_urgent_stream(link, peer, before, after):
    with link.lock:
        peer.setsockopt(TCP, socket.TCP_NODELAY, 1)
        peer.sendall(before)
        peer.send(b"!", socket.MSG_OOB)
        peer.sendall(after)
        link.relay_inbound()


@pytest.mark.parametrize("mode", ["unread", "read", "inline"])
@pytest.mark.parametrize(
    ("before", "after"), [(b"AA", b"B" * 5000), (b"", b"B"), (b"AA", b"")], ids=len
)
def test_urgent_byte_moves_with_its_mark_and_the_data_around_it(link, before, after, mode):
    connection, peer = link.connect()
    connection.setsockopt(SOCKET, socket.SO_OOBINLINE, mode == "inline")
    send_urgent_stream(link, peer, before, after)
    if mode == "read":
        assert read_urgent_byte(connection) == b"!"
    copy, original = migrate_twice(link, connection)
    expected = b"!" * (mode == "inline") + after
    for receiver in (copy, original):
        assert receive(receiver, len(before)) == before
        assert any(fcntl.ioctl(receiver, SIOCATMARK, bytes(4)))
        assert bool(select.select([], [], [receiver], 0)[2]) == (mode != "read")
        if mode == "unread":
            assert read_urgent_byte(receiver) == b"!"
        assert receive(receiver, len(expected)) == expected
    peer.sendall(b"end")
    peer.close()
    assert receive(copy) == b"end"


def test_half_closed_connection_keeps_its_urgent_byte(link):
    connection, peer = link.connect()
    connection.shutdown(socket.SHUT_WR)
    send_urgent_stream(link, peer, b"before", b"after")
    peer.close()
    wait_for_state(connection, TcpState.CLOSE)
    assert receive(link.migrate(connection)) == b"beforeafter"


@pytest.mark.parametrize("is_inline", [0, 1])
def test_successor_undoes_a_read_of_urgent_data_that_a_crash_interrupted(
    link, monkeypatch, is_inline
):
    connection, peer = link.connect()
    connection.setsockopt(SOCKET, socket.SO_OOBINLINE, is_inline)
    send_urgent_stream(link, peer, b"before", b"after")
    connection.setblocking(False)
    target = "_has_urgent_byte" if is_inline else "_peek_queue"
    monkeypatch.setattr(tcp_repair, target, lambda *_: os._exit(7))
    if (pid := os.fork()) == 0:
        try:
            tcp_repair.read_connection(connection)
        finally:
            os._exit(1)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 7
    tcp_repair.cancel_repair(connection)
    assert connection.getsockopt(SOCKET, socket.SO_OOBINLINE) == is_inline
    assert connection.getsockopt(SOCKET, SO_PEEK_OFF) == -1


def test_peek_offset_moves_and_hides_no_data(link):
    connection, peer = link.connect()
    connection.setsockopt(SOCKET, SO_PEEK_OFF, 0)
    peer.sendall(b"first second")
    assert connection.recv(6, socket.MSG_PEEK) == b"first "
    for receiver in migrate_twice(link, connection):
        assert receiver.recv(99, socket.MSG_PEEK) == b"second"
        assert receiver.recv(99) == b"first second"


@mark_known_issue("socket-state-without-a-read")
def test_reuse_port_program_moves(link):
    connection = link.guest.create_socket(socket.SOCK_DGRAM)
    connection.setsockopt(SOCKET, socket.SO_REUSEPORT, 1)
    connection.bind(("", 53))
    with socket_control.select_group_member(connection, 0):
        copy = link.migrate(connection.dup())
    has_program = False
    with contextlib.suppress(FileNotFoundError):
        copy.setsockopt(SOCKET, 68, 0)  # SO_DETACH_REUSEPORT_BPF.
        has_program = True
    with expect_known_issue():
        assert has_program


def set_md5_key(connection):
    key = struct.pack("=H126xBBHi80s", socket.AF_INET, 1, 0, 6, 0, b"secret")  # For any peer.
    connection.setsockopt(TCP, 32, key)


def connect_with_key(link):
    peer = link.peer.create_socket()
    set_md5_key(peer)
    peer.connect((GUEST_ADDRESS, 179))
    return peer


def create_listener_with_key(link):
    listener = link.guest.create_socket()
    set_md5_key(listener)
    listener.bind(("", 179))
    listener.listen()
    return listener


def test_listener_still_requires_its_md5_key(link):
    listener = link.migrate(link.migrate(create_listener_with_key(link)))
    stranger = link.peer.create_socket()
    stranger.settimeout(0.3)
    with pytest.raises(TimeoutError):
        stranger.connect((GUEST_ADDRESS, 179))
    peer = connect_with_key(link)
    assert listener.accept()[1] == peer.getsockname()


def test_connection_with_an_md5_key_continues(link):
    listener = create_listener_with_key(link)
    peer = connect_with_key(link)
    connection = link.migrate(link.migrate(listener.accept()[0]))
    peer.sendall(b"request")
    assert receive(connection, 7) == b"request"
    connection.sendall(b"reply")
    assert receive(peer, 5) == b"reply"


def test_locked_filter_moves_with_the_datagrams_that_preceded_it(link):
    connection = bind_udp(link.guest, ("", 53))
    peer = bind_udp(link.peer, ("", 53))
    peer.sendto(b"earlier", (GUEST_ADDRESS, 53))
    assert connection.recv(99, socket.MSG_PEEK)
    socket_control.attach_filter(connection, DROP_ALL_FILTER)
    connection.setsockopt(SOCKET, 44, 1)  # SO_LOCK_FILTER.
    connection = link.migrate(link.migrate(connection))
    with link.lock:
        peer.sendto(b"later", (GUEST_ADDRESS, 53))
        link.relay_inbound()
    assert connection.recv(99) == b"earlier"
    assert not select.select([connection], [], [], 0)[0]
    with pytest.raises(PermissionError):
        socket_control.attach_filter(connection, DROP_ALL_FILTER)


@pytest.mark.parametrize("source", [None, PEER_ADDRESS])
def test_multicast_membership_moves(link, source):
    connection, group = bind_udp(link.guest, ("", 5353)), "239.1.2.3"
    request = socket.inet_aton(group) + bytes(4)
    if source is None:
        connection.setsockopt(IP, socket.IP_ADD_MEMBERSHIP, request)
    else:
        connection.setsockopt(IP, 39, request + socket.inet_aton(source))
    connection = link.migrate(link.migrate(connection))
    for host in ("10.0.0.9", PEER_ADDRESS):
        link.guest.inject(packets.build_udp_datagram((host, 1), (group, 5353), b""))
    assert connection.recvfrom(9)[1][0] == (source or "10.0.0.9")


@pytest.mark.parametrize(
    ("kind", "level", "option", "value"),
    [
        ("udp", UDP, UDP_SEGMENT, 100),
        ("udp", SOCKET, 29, 1),  # SO_TIMESTAMP.
        ("udp", SOCKET, 37, 0x18),  # SO_TIMESTAMPING of received packets.
        ("udp", SOCKET, socket.SO_BINDTODEVICE, b"eth0"),
        ("udp", IP, IP_RECVERR, 1),
        ("udp", IP, 10, 2),  # IP_MTU_DISCOVER.
        ("udp", IP, socket.IP_MULTICAST_TTL, 255),
        ("listener", TCP, socket.TCP_DEFER_ACCEPT, 30),
        ("listener", TCP, socket.TCP_MAXSEG, 1000),
        ("listener", TCP, socket.TCP_FASTOPEN, 5),
        ("udp", SOCKET, socket.SO_KEEPALIVE, 1),
        ("listener", TCP, TCP_FASTOPEN_KEY, bytes(range(16))),
        ("listener", SOCKET, socket.SO_INCOMING_CPU, 1),
        ("connection", SOCKET, 74, 0),  # SO_TXREHASH.
        ("connection", IP, socket.IP_RECVTOS, 1),
        ("listener", IP, 21, 255),  # IP_MINTTL.
        ("connection", TCP, socket.TCP_CONGESTION, b"reno"),
        ("connection", SOCKET, socket.SO_PRIORITY, 5),
        ("connection", SOCKET, 47, 100_000),  # SO_MAX_PACING_RATE.
    ],
)
def test_option_moves(link, kind, level, option, value):
    if kind == "connection":
        connection, _peer = link.connect()
    else:
        connection = link.guest.create_socket(
            socket.SOCK_DGRAM if kind == "udp" else socket.SOCK_STREAM
        )
        connection.bind(("", 80))
    if kind == "listener":
        connection.listen()
    connection.setsockopt(level, option, value)
    expected = connection.getsockopt(level, option, 16)
    assert expected
    assert link.migrate(link.migrate(connection)).getsockopt(level, option, 16) == expected


@pytest.mark.parametrize("is_bound", [False, True])
@pytest.mark.parametrize("interface", [None, "lo", "eth0"])
def test_multicast_interface_that_was_set_by_index_moves(link, interface, is_bound):
    connection = link.guest.create_socket(socket.SOCK_DGRAM)
    if is_bound:
        connection.bind(("", 53))
    if interface:
        with socket_control.enter_socket_namespace(connection):
            request = struct.pack("=8xi", socket.if_nametoindex(interface))
        connection.setsockopt(IP, socket.IP_MULTICAST_IF, request)
    copy, original = migrate_twice(link, connection)
    for sender in (copy, original):
        assert sender.getsockname()[1] == 53 * is_bound
        assert sender.getsockopt(IP, socket.IP_MULTICAST_IF, 4) == bytes(4)
    assert ("IP_MULTICAST_IF" in read_state(copy).options) == bool(interface)
    with link.lock:
        copy.sendto(b"announcement", ("239.1.2.3", 9))
        payloads = [packet[28:] for packet in link.guest.read_packets() if packet[0] >> 4 == 4]
    assert payloads == [b"announcement"] * (interface != "lo")


def test_urgent_byte_without_a_peek_offset_delays_or_consumes(link, monkeypatch):
    monkeypatch.setattr(tcp_repair, "_get_peek_offset", lambda _: None)  # As on Linux 6.9.
    connection, peer = link.connect()
    send_urgent_stream(link, peer, b"before", b"after")
    with pytest.raises(sockets.NotTransferableError, match="urgent byte at offset=6"):
        read_state(connection)
    monkeypatch.undo()
    expected_state, expected_details = tcp_repair.read_connection(connection)
    monkeypatch.setattr(tcp_repair, "_get_peek_offset", lambda _: None)
    state, details = tcp_repair.consume_connection(connection)
    assert (state.unread, details) == (b"before!after", expected_details)
    assert state.receive_sequence == expected_state.receive_sequence


def test_plain_sockets_have_only_options_that_earlier_builds_know(link):
    connection, peer = link.connect()
    connection.setsockopt(IP, socket.IP_TOS, 0x10)
    peer.sendall(b"unread")
    listener = link.guest.create_socket()
    listener.listen()
    receiver = bind_udp(link.guest, ("", 53))
    for _ in range(2):  # A copy has no others either.
        assert list(read_state(connection).options) == ["type_of_service"]
        assert read_state(listener).options == read_state(receiver).options == {}
        connection, listener, receiver = map(link.migrate, (connection, listener, receiver))


@pytest.mark.parametrize(
    ("prepare_socket", "expected"),
    [
        (lambda connection: connection.setsockopt(SOCKET, 60, 1), "SO_ZEROCOPY"),
        (lambda connection: connection.setsockopt(SOCKET, 37, 0x92), "OPT_ID"),
        (lambda connection: connection.setsockopt(SOCKET, 43, 1), "option 43 of SOL_SOCKET"),
        (lambda connection: connection.setsockopt(IP, 18, 1), "option 18 of SOL_IP"),
        (lambda connection: connection.setsockopt(UDP, 101, 1), "option 101 of SOL_UDP"),
        (lambda connection: fcntl.fcntl(connection, fcntl.F_SETOWN, os.getpid()), "F_SETOWN"),
    ],
)
def test_option_that_cannot_move_is_named(link, prepare_socket, expected):
    connection = bind_udp(link.guest, ("", 53))
    prepare_socket(connection)
    with pytest.raises(MigrationError, match=f"port 53 uses .*{expected}") as error:
        read_state(connection)
    assert error.value.reason == "not_migratable"


def test_md5_key_of_an_unconnected_socket_is_refused(link):
    connection = link.guest.create_socket()
    set_md5_key(connection)
    with pytest.raises(MigrationError, match="keys"):
        read_state(connection)


def test_shutdown_for_reading_moves(link):
    connection, _peer = link.connect()
    connection.shutdown(socket.SHUT_RD)
    assert link.migrate(link.migrate(connection)).recv(1) == b""


def test_coalesced_datagrams_keep_their_boundaries(link):
    connection = bind_udp(link.guest, ("127.0.0.1", 53))
    connection.setsockopt(UDP, UDP_GRO, 1)
    connection.setsockopt(UDP, UDP_SEGMENT, 100)
    connection.sendto(bytes(250), connection.getsockname())
    connection = link.migrate(connection)
    assert [len(connection.recv(999)) for _ in range(3)] == [100, 100, 50]


@pytest.mark.parametrize("host", ["127.0.0.1", PEER_ADDRESS])
def test_pending_udp_error_moves_and_also_stays(link, host):
    connection = bind_udp(link.guest, ("", 53))
    connection.connect((host, 9))
    with bind_udp(link.peer if host == PEER_ADDRESS else link.guest, (host, 9)) as sender:
        sender.sendto(b"queued", connection.getsockname())
        assert connection.recv(99, socket.MSG_PEEK)
    connection.send(b"metric")
    wait_for_error(connection)
    for receiver in migrate_twice(link, connection):
        assert get_error(receiver) == errno.ECONNREFUSED
        assert receiver.recv(99) == b"queued"


def queue_datagrams(connection, payloads):
    for payload in payloads:
        connection.sendto(payload, connection.getsockname())


@pytest.mark.parametrize("payloads", [[b""], [b"", b"", b"a"], [b"a", b"", b"b", b""]])
def test_empty_datagrams_move_after_an_aborted_attempt(link, payloads):
    connection = bind_udp(link.guest, ("127.0.0.1", 53))
    queue_datagrams(connection, payloads)
    read_state(connection)
    queue_datagrams(connection, [b"later", b""])
    read_state(connection)
    actual = [payload for _, payload in read_state(connection).datagrams]
    assert actual == [*payloads, b"later", b""]


def test_migration_waits_while_an_empty_datagram_may_be_hidden(link):
    connection = bind_udp(link.guest, ("127.0.0.1", 53))
    queue_datagrams(connection, [b"a", b"b", b""])
    read_state(connection)
    assert connection.recv(9) == b"a"
    with pytest.raises(sockets.NotTransferableError, match="empty datagrams"):
        read_state(connection)
    assert [connection.recv(9), connection.recv(9)] == [b"b", b""]
    queue_datagrams(connection, [b"c"])
    assert [payload for _, payload in read_state(connection).datagrams] == [b"c"]


def test_empty_datagram_that_the_guest_has_peeked_at_moves(link):
    connection = bind_udp(link.guest, ("127.0.0.1", 53))
    queue_datagrams(connection, [b"", b"a"])
    assert connection.recv(9, socket.MSG_PEEK) == b""
    assert [payload for _, payload in read_state(connection).datagrams] == [b"", b"a"]


def test_migration_waits_for_an_error_queue_and_leaves_it(link):
    connection = bind_udp(link.guest, ("", 53))
    connection.setsockopt(IP, IP_RECVERR, 1)
    connection.sendto(b"query", ("127.0.0.1", 9))
    with pytest.raises(sockets.NotTransferableError, match="port 53 has an error"):
        read_state(connection)
    assert connection.recvmsg(99, 99, socket.MSG_ERRQUEUE)[0] == b"query"
    assert read_state(connection).datagrams == ()


def test_migration_waits_for_a_corked_datagram(link):
    connection = bind_udp(link.guest, ("127.0.0.1", 53))
    connection.sendto(b"first ", socket.MSG_MORE, connection.getsockname())
    with pytest.raises(sockets.NotTransferableError, match="unfinished datagram"):
        read_state(connection)
    connection.sendto(b"second", connection.getsockname())
    assert link.migrate(connection).recv(99) == b"first second"


def start_connect(link, address):
    connection = link.guest.create_socket()
    connection.setblocking(False)
    connection.connect_ex(address)
    return connection


@pytest.mark.parametrize("is_error_read", [False, True])
@pytest.mark.parametrize("host", ["127.0.0.1", PEER_ADDRESS])
def test_refused_connect_keeps_its_result(link, host, is_error_read):
    connection = start_connect(link, (host, 9))
    wait_for_error(connection)
    if is_error_read:
        get_error(connection)
    for result in migrate_twice(link, connection):
        assert tcp_repair.get_state(result) is TcpState.CLOSE
        assert get_error(result) == (0 if is_error_read else errno.ECONNREFUSED)
        assert result.getsockopt(IP, socket.IP_TTL) == 64


def test_migration_waits_until_the_guest_has_read_that_a_host_is_unreachable(link):
    with link.lock:
        connection = start_connect(link, (PEER_ADDRESS, 9))
        (request,) = filter(packets.is_connection_request, link.guest.read_packets())
        sequence = packets.parse_tcp_segment(request).sequence
        link.guest.inject(
            packets.build_unreachable_error(*packets.get_tcp_addresses(request), sequence)
        )
    with pytest.raises(sockets.NotTransferableError, match="has not read the error"):
        read_state(connection)
    assert get_error(connection) == errno.EHOSTUNREACH


def test_migration_waits_until_the_guest_has_read_a_timeout(link):
    connection, _peer = link.connect()
    connection.setsockopt(TCP, socket.TCP_USER_TIMEOUT, 1)
    with link.lock:
        connection.sendall(b"unanswered")
        wait_for_error(connection)
    with pytest.raises(sockets.NotTransferableError, match="has not read the error"):
        read_state(connection)
    assert get_error(connection) == errno.ETIMEDOUT


@pytest.mark.parametrize("reply", [b"", b"reply"])
def test_reset_after_the_end_of_the_stream_keeps_that_end(link, reply):
    connection, peer = link.connect()
    peer.sendall(reply)
    peer.close()
    wait_for_state(connection, TcpState.CLOSE_WAIT)
    connection.sendall(b"too late")
    wait_for_error(connection)
    for receiver in migrate_twice(link, connection):
        assert receive(receiver) == reply
        assert get_error(receiver) == errno.EPIPE
