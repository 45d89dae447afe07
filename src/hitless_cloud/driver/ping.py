"""Probes guests with ICMP echo requests, as a tenant would. Needs CAP_NET_RAW."""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import Collection

from hitless.linux.packets import compute_checksum
from hitless.rpc.tasks import wait_for_event

_ECHO_REPLY, _ECHO_REQUEST = 0, 8
_BODY_OFFSET = 4  # Of the identifier, the sequence number and the payload.


def _build_request(body: bytes) -> bytes:
    kind = bytes((_ECHO_REQUEST, 0))
    return kind + compute_checksum(kind + body) + body


async def find_unresponsive_addresses(
    addresses: Collection[str], probe_count: int, timeout_s: float, identifier: bytes = bytes(2)
) -> set[str]:
    """Return the addresses that left any of `probe_count` probes unanswered after `timeout_s`.

    Each probe has the ICMP `identifier`, and its address's index as its sequence number.
    """
    payloads = [secrets.token_bytes(8) for _ in range(probe_count)]
    outstanding = {
        (address, identifier + (index & 0xFFFF).to_bytes(2) + payload)
        for index, address in enumerate(addresses)
        for payload in payloads
    }
    if not outstanding:
        return set()
    loop, answered = asyncio.get_running_loop(), asyncio.Event()

    def receive_replies() -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (address, _) = connection.recvfrom(256)
                message = packet[(packet[0] & 0xF) * 4 :]
                if message[0] == _ECHO_REPLY:
                    outstanding.discard((address, message[_BODY_OFFSET:]))
        if not outstanding:
            answered.set()

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as connection:
        connection.setblocking(False)
        loop.add_reader(connection.fileno(), receive_replies)
        try:
            for index, (address, body) in enumerate(list(outstanding)):
                with contextlib.suppress(OSError):  # An unroutable guest is an unresponsive one.
                    connection.sendto(_build_request(body), (address, 0))
                if index % 32 == 31:
                    await asyncio.sleep(0)  # Reads replies before they overflow the socket.
            await wait_for_event(answered, timeout_s)
        finally:
            loop.remove_reader(connection.fileno())
    return {address for address, _ in outstanding}
