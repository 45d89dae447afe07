"""Probes guests with ICMP echo requests, as a tenant would. Needs CAP_NET_RAW."""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import Collection

from hitless.linux.packets import compute_checksum
from hitless.rpc.tasks import wait_for_event

_ECHO_REPLY, _ECHO_REQUEST = 0, 8
_HEADER_BYTES = 8


def _build_request(payload: bytes) -> bytes:
    kind, body = bytes((_ECHO_REQUEST, 0)), bytes(4) + payload  # Identifier and sequence are 0.
    return kind + compute_checksum(kind + body) + body


async def find_silent(addresses: Collection[str], probe_count: int, timeout_s: float) -> set[str]:
    """Return the addresses that left any of `probe_count` probes unanswered after `timeout_s`."""
    payloads = [secrets.token_bytes(8) for _ in range(probe_count)]
    outstanding = {(address, payload) for address in addresses for payload in payloads}
    if not outstanding:
        return set()
    loop, answered = asyncio.get_running_loop(), asyncio.Event()

    def receive_replies() -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (address, _) = connection.recvfrom(256)
                message = packet[(packet[0] & 0xF) * 4 :]
                if message[0] == _ECHO_REPLY:
                    outstanding.discard((address, message[_HEADER_BYTES:]))
        if not outstanding:
            answered.set()

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as connection:
        connection.setblocking(False)
        loop.add_reader(connection.fileno(), receive_replies)
        try:
            for index, (address, payload) in enumerate(list(outstanding)):
                with contextlib.suppress(OSError):  # An unroutable guest is a silent one.
                    connection.sendto(_build_request(payload), (address, 0))
                if index % 32 == 31:
                    await asyncio.sleep(0)  # Reads replies before they overflow the socket.
            await wait_for_event(answered, timeout_s)
        finally:
            loop.remove_reader(connection.fileno())
    return {address for address, _ in outstanding}
