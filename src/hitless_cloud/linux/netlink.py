"""A blocking netlink client. A socket stays in the network namespace that it was opened in."""

import contextlib
import errno
import os
import socket
import struct
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

NLM_F_REQUEST = 0x1
NLM_F_ACK = 0x4
NLM_F_REPLACE = 0x100
NLM_F_EXCL = 0x200
NLM_F_DUMP = 0x300
NLM_F_CREATE = 0x400
NLA_F_NESTED = 0x8000

RTM_NEWLINK = 16
RTM_DELLINK = 17
RTM_GETLINK = 18
RTM_NEWADDR = 20
RTM_DELADDR = 21
RTM_NEWROUTE = 24
RTM_DELROUTE = 25
RTM_GETROUTE = 26
RTM_NEWNEIGH = 28
RTM_DELNEIGH = 29
RTM_NEWQDISC = 36

IFLA_IFNAME = 3
IFLA_MTU = 4
IFLA_TXQLEN = 13
IFLA_AF_SPEC = 26
IFF_UP = 0x1
TCA_KIND = 1

LINK_HEADER = struct.Struct("=BxHiII")  # ifinfomsg: family, type, index, flags, change.
ADDRESS_HEADER = struct.Struct("=BBBBI")  # ifaddrmsg: family, prefix length, flags, scope, index.
# rtmsg: family, destination length, source length, TOS, table, protocol, scope, type, flags.
ROUTE_HEADER = struct.Struct("=BBBBBBBBI")
TC_HEADER = struct.Struct("=BxxxiIII")  # tcmsg: family, index, handle, parent, info.
U32 = struct.Struct("=I")

_MESSAGE_HEADER = struct.Struct("=IHHII")  # Length, type, flags, sequence number, port.
_ATTRIBUTE_HEADER = struct.Struct("=HH")
_ERROR_CODE = struct.Struct("=i")
_MIN_MESSAGE_BYTES = _MESSAGE_HEADER.size + _ERROR_CODE.size
_NLMSG_ERROR = 2
_NLMSG_DONE = 3
_NLM_F_DUMP_INTR = 0x10
_SOL_NETLINK = 270
_NETLINK_CAP_ACK = 10
_RECEIVE_BYTES = 1 << 16
_BATCH_SIZE = 128  # Each acknowledgement takes about 1 KiB of the 208 KiB receive buffer.
_MAX_DUMP_ATTEMPTS = 20


class Message(NamedTuple):
    kind: int
    flags: int
    payload: bytes
    port_id: int = 0  # Of the socket whose request caused a notification.


def pack_attribute(kind: int, value: bytes) -> bytes:
    return _ATTRIBUTE_HEADER.pack(len(value) + 4, kind) + value + bytes(-len(value) % 4)


def parse_attributes(content: bytes, offset: int = 0) -> dict[int, bytes]:
    """Return the attributes that start at `offset`, by type without the nested flag."""
    attributes = {}
    while offset + 4 <= len(content):
        length, kind = _ATTRIBUTE_HEADER.unpack_from(content, offset)
        attributes[kind & 0x3FFF] = content[offset + 4 : offset + length]
        offset += max(4, (length + 3) & ~3)
    return attributes


def split_attributes(content: bytes) -> Iterator[bytes]:
    """Yield the value of each attribute of a list, in which all have the same type."""
    offset = 0
    while offset + 4 <= len(content):
        length, _ = _ATTRIBUTE_HEADER.unpack_from(content, offset)
        yield content[offset + 4 : offset + length]
        offset += max(4, (length + 3) & ~3)


class Netlink:
    def __init__(self, protocol: int = socket.NETLINK_ROUTE) -> None:
        self.socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, protocol)
        self.socket.setsockopt(_SOL_NETLINK, _NETLINK_CAP_ACK, 1)

    def __enter__(self) -> "Netlink":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self.socket.close()

    def execute(self, *messages: Message, tolerated_codes: Collection[int] = ()) -> None:
        """Send every message, then raise OSError for the first one that failed."""
        for message, code in zip(messages, self.execute_batch(messages), strict=True):
            if code not in tolerated_codes:
                _check_code(message.kind, code)

    def execute_transaction(self, messages: Sequence[Message]) -> None:
        """Send `messages` in one datagram. The kernel has queued any error when that returns."""
        self.socket.send(b"".join(_pack_message(message, 0) for message in messages))
        for reply in self.receive_pending():
            _check_code(messages[1].kind, _get_code(reply))

    def get(self, request: Message) -> bytes | None:
        """Return the payload of the one reply to `request`, or None if the object is missing."""
        self.socket.send(_pack_message(request, 0))
        reply = next(self._receive())
        if reply.kind != _NLMSG_ERROR:
            return reply.payload
        if (code := _get_code(reply)) not in (errno.ENOENT, errno.ENODEV):
            _check_code(request.kind, code)
        return None

    def receive_pending(self) -> list[Message]:
        """Return the queued messages without blocking."""
        messages: list[Message] = []
        with contextlib.suppress(BlockingIOError):
            while True:
                messages += self._receive(socket.MSG_DONTWAIT)
        return messages

    def execute_batch(self, messages: Sequence[Message]) -> list[int]:
        """Send requests that have no reply, and return the errno of each, 0 for success."""
        codes: list[int] = []
        for start in range(0, len(messages), _BATCH_SIZE):
            batch = messages[start : start + _BATCH_SIZE]
            self.socket.send(b"".join(_pack_message(message, NLM_F_ACK) for message in batch))
            while len(codes) < start + len(batch):
                replies = (reply for reply in self._receive() if reply.kind == _NLMSG_ERROR)
                codes.extend(map(_get_code, replies))
        return codes

    def dump(self, kind: int, payload: bytes) -> list[bytes]:
        """Return the payloads of a dump, repeating it if a concurrent change interrupted it."""
        for _ in range(_MAX_DUMP_ATTEMPTS):
            self.socket.send(_pack_message(Message(kind, 0, payload), NLM_F_DUMP))
            payloads: list[bytes] = []  # No Message, which the garbage collector would track.
            reply_kind = all_flags = 0
            while reply_kind not in (_NLMSG_DONE, _NLMSG_ERROR):
                for fields in split_messages(self.socket.recv(_RECEIVE_BYTES)):
                    reply_kind, flags, reply_payload, _ = fields
                    all_flags |= flags
                    payloads.append(reply_payload)
            _check_code(kind, _get_code(Message(reply_kind, 0, payloads.pop())))
            if not all_flags & _NLM_F_DUMP_INTR:
                return payloads
        raise InterruptedError(f"netlink dump type {kind}: interrupted {_MAX_DUMP_ATTEMPTS} times")

    def _receive(self, receive_flags: int = 0) -> Iterator[Message]:
        return map(Message._make, split_messages(self.socket.recv(_RECEIVE_BYTES, receive_flags)))


def split_messages(datagram: bytes) -> Iterator[tuple[int, int, bytes, int]]:
    """Yield the fields of each Message."""
    offset, size, header_size = 0, len(datagram), _MESSAGE_HEADER.size
    while offset < size:
        if size - offset < _MIN_MESSAGE_BYTES:
            raise OSError(f"netlink message at {offset} of {size} is truncated")
        length, kind, flags, _, port_id = _MESSAGE_HEADER.unpack_from(datagram, offset)
        if not _MIN_MESSAGE_BYTES <= length <= size - offset:
            raise OSError(f"netlink message of length={length} at {offset} of {size}")
        yield kind, flags, datagram[offset + header_size : offset + length], port_id
        offset += (length + 3) & ~3


def _get_code(reply: Message) -> int:
    """Return the errno in an NLMSG_ERROR or NLMSG_DONE message."""
    return -int(_ERROR_CODE.unpack_from(reply.payload)[0])


def _check_code(kind: int, code: int) -> None:
    if code:
        raise OSError(code, f"netlink message type {kind}: {os.strerror(code)}")


def _pack_message(message: Message, flags: int) -> bytes:
    length = _MESSAGE_HEADER.size + len(message.payload)
    flags |= message.flags | NLM_F_REQUEST
    return _MESSAGE_HEADER.pack(length, message.kind, flags, 0, 0) + message.payload


def build_link_change(index: int, attributes: bytes = b"", *, up: bool = False) -> Message:
    flags = IFF_UP if up else 0
    return Message(RTM_NEWLINK, 0, LINK_HEADER.pack(0, 0, index, flags, flags) + attributes)


def build_link_deletion(name: str) -> Message:
    name_attribute = pack_attribute(IFLA_IFNAME, name.encode() + b"\0")
    return Message(RTM_DELLINK, 0, LINK_HEADER.pack(0, 0, 0, 0, 0) + name_attribute)


def build_address_change(kind: int, index: int, address: str, prefix_length: int = 32) -> Message:
    """Return the request `kind`, RTM_NEWADDR or RTM_DELADDR, for an IPv4 address."""
    flags = NLM_F_CREATE | NLM_F_REPLACE if kind == RTM_NEWADDR else 0
    header = ADDRESS_HEADER.pack(socket.AF_INET, prefix_length, 0, 0, index)
    return Message(kind, flags, header + pack_attribute(2, socket.inet_aton(address)))  # IFA_LOCAL
