"""Makes a stalled TCP connection notice the end of an outage."""

import logging
import socket
import struct

from hitless_cloud.linux import packets, socket_control, tcp_repair

KEEPALIVE_INTERVAL_S = 10  # A peer that has rebooted or timed out answers a probe with RST.
_SHORT_KEEPALIVE_INTERVAL_S = 1
_SILENCE_MS = 10_000  # Then the peer has missed a keepalive probe.
_SHORT_RTO_MAX_MS, _DEFAULT_RTO_MAX_MS = 1000, 120_000
_TCP_RTO_MAX_MS = 44
_KEPT_BACKOFF_COUNT = 1  # Twice the minimum timeout of 200 ms, until the next call.
# In tcp_info: doublings of the timeout, unacknowledged segments, milliseconds since the last ACK.
_TIMER_STATE = struct.Struct("=4xB19xI28xI")
_log = logging.getLogger(__name__)


def shorten_backoff(connection: socket.socket) -> None:
    """Call each second of a stall, and once after it. Otherwise TCP waits up to 120 s."""
    connection.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)  # Retries data that had no route.
    information = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TIMER_STATE.size)
    backoff_count, unacknowledged_count, silence_ms = _TIMER_STATE.unpack(information)
    interval_s = _SHORT_KEEPALIVE_INTERVAL_S if silence_ms > _SILENCE_MS else KEEPALIVE_INTERVAL_S
    connection.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, interval_s)
    # Only for retransmissions. Despite TCP_USER_TIMEOUT, 15 unanswered window probes end the
    # connection.
    limit_ms = _SHORT_RTO_MAX_MS if unacknowledged_count else _DEFAULT_RTO_MAX_MS
    try:
        connection.setsockopt(socket.SOL_TCP, _TCP_RTO_MAX_MS, limit_ms)
    except OSError:  # Linux 6.15 added the option.
        if unacknowledged_count and backoff_count > _KEPT_BACKOFF_COUNT:
            _revert_backoff(connection, backoff_count - _KEPT_BACKOFF_COUNT)


def _revert_backoff(connection: socket.socket, count: int) -> None:
    """Each ICMP error halves the timeout (RFC 6069). A crash in here needs `cancel_repair`."""
    try:
        local, peer = connection.getsockname(), connection.getpeername()
        sequence = tcp_repair.get_unacknowledged_sequence(connection)
        packet = packets.build_unreachable_error(local, peer, sequence)
        for _ in range(count):
            socket_control.send_local_packet(connection, socket.IPPROTO_RAW, packet, local[0])
    except OSError as error:  # The connection is still opening, or has ended.
        _log.debug("cannot shorten the backoff: %s", error)
