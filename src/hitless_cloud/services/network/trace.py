"""Counts the pings that enter and leave a node, so that a gate can name the one that drops them."""

import asyncio
import collections
import contextlib
import ctypes
import socket
import struct
from collections.abc import Collection

import msgspec

from hitless.protocol.configuration import Strict

START_TRACE_QUERY = "start_trace"  # The argument of both is the pings' ICMP identifier, in 2 bytes.
FINISH_TRACE_QUERY = "finish_trace"
_TRACE_LIFETIME_S = 30.0
_MAX_TRACE_COUNT = 100
_RECEIVE_BUFFER_BYTES = 32 << 20  # The packets wait there until the trace is finished.
_ETH_P_ALL, _ETH_P_IP = 0x3, 0x800
_SO_ATTACH_FILTER, _SO_RCVBUFFORCE = 26, 33
_LOAD_HALF_WORD, _LOAD_BYTE, _JUMP_IF_EQUAL, _RETURN = 0x28, 0x30, 0x15, 0x06
_ETHERTYPE_OFFSET = 0xFFFFF000  # SKF_AD_PROTOCOL.
_PROTOCOL_OFFSET, _IDENTIFIER_OFFSET, _SEQUENCE_OFFSET, _CAPTURED_BYTES = 9, 24, 26, 28


class TraceReply(Strict, frozen=True):
    dropped_sequences: tuple[int, ...]  # ICMP sequence numbers that entered more often than left.


class Tracer:
    """On a host, a request that enters from the overlay leaves as the guest's reply."""

    def __init__(self, interfaces: Collection[str]) -> None:
        self._interfaces = interfaces
        self._captures: dict[bytes, socket.socket] = {}

    def answer_query(self, name: str, identifier: bytes) -> bytes:
        if name == START_TRACE_QUERY:
            self._start_trace(identifier)
            return b""
        if identifier not in self._captures:
            raise ValueError(f"no trace has identifier={identifier.hex()}")
        balances = collections.Counter[int]()
        with self._captures.pop(identifier) as capture, contextlib.suppress(BlockingIOError):
            while True:
                packet, (interface, _, direction, *_) = capture.recvfrom(_CAPTURED_BYTES)
                if interface in self._interfaces:
                    sequence = int.from_bytes(packet[_SEQUENCE_OFFSET:])
                    balances[sequence] += -1 if direction == socket.PACKET_OUTGOING else 1
        return msgspec.msgpack.encode(TraceReply(tuple(+balances)))

    def _start_trace(self, identifier: bytes) -> None:
        if len(identifier) != 2 or identifier in self._captures:
            raise ValueError(f"identifier={identifier.hex()} is not an unused one of 2 bytes")
        if len(self._captures) >= _MAX_TRACE_COUNT:
            raise ValueError(f"{_MAX_TRACE_COUNT} traces are in progress")
        capture = self._captures[identifier] = _open_capture(int.from_bytes(identifier))

        def expire_trace() -> None:
            if self._captures.get(identifier) is capture:
                self._captures.pop(identifier).close()

        asyncio.get_running_loop().call_later(_TRACE_LIFETIME_S, expire_trace)


def _open_capture(identifier: int) -> socket.socket:
    conditions = [
        (_LOAD_HALF_WORD, _ETHERTYPE_OFFSET, _ETH_P_IP),
        (_LOAD_BYTE, _PROTOCOL_OFFSET, socket.IPPROTO_ICMP),
        (_LOAD_HALF_WORD, _IDENTIFIER_OFFSET, identifier),
    ]
    program = []
    for load, offset, value in conditions:
        program += [(load, 0, 0, offset), (_JUMP_IF_EQUAL, 1, 0, value), (_RETURN, 0, 0, 0)]
    program.append((_RETURN, 0, 0, _CAPTURED_BYTES))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in program))
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_ETH_P_ALL))
    capture.setblocking(False)
    capture.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _RECEIVE_BUFFER_BYTES)
    description = struct.pack("HP", len(program), ctypes.addressof(code))
    capture.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, description)
    with contextlib.suppress(BlockingIOError):
        while capture.recv(1):  # The packets from before the filter.
            pass
    return capture
