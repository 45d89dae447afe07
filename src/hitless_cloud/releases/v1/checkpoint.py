"""The format of a migration's checkpoint in releases 1 to 4. Only hypervisors import it.

A socket's state beyond its options has reserved names among them, with MessagePack values.
"""

from collections.abc import Container
from typing import Any, Literal

import msgspec

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.tcp_repair import Connection, UrgentMark
from hitless_cloud.services.hypervisor.migration.protocol import messages as neutral

_ENCODED_FIELDS: dict[str, Any] = {
    "duplicate_of": int,
    "urgent_mark": UrgentMark,
    "pending_error": int,
    "shutdown": int,
}
_FIN_BEFORE_RESET, _WINDOW_CLAMP = "fin_before_reset", "window_clamp"
_IGNORED_NAMES = ("refused_connect", "loopback_queue", "reuse_port_queue")  # From hitless 0.2.1.


class SocketState(Strict, frozen=True, array_like=True):
    descriptor: int | None
    protocol: Literal["tcp", "udp"]
    blocking: bool
    local: Address
    peer: Address | None
    options: dict[str, bytes]
    buffer_sizes: tuple[int, int]
    buffer_locks: int
    backlog: int | None = None
    connection: Connection | None = None
    initial_sequence: int | None = None
    datagrams: tuple[tuple[Address, bytes], ...] = ()


class Checkpoint(Strict, frozen=True):
    sockets: list[SocketState]


_FIELD_COUNT = len(SocketState.__struct_fields__)  # The neutral type begins with the same fields.


def _encode_socket(state: neutral.SocketState) -> SocketState:
    options = dict(state.options)
    for name in _ENCODED_FIELDS:
        if (value := getattr(state, name)) is not None:
            options[name] = msgspec.msgpack.encode(value)
    if state.has_fin_before_reset:
        options[_FIN_BEFORE_RESET] = b""
    if state.window_clamp:
        options[_WINDOW_CLAMP] = state.window_clamp.to_bytes(4, "little")
    wire_state = SocketState(*msgspec.structs.astuple(state)[:_FIELD_COUNT])
    return msgspec.structs.replace(wire_state, options=options)


def _decode_socket(state: SocketState) -> neutral.SocketState:
    options = {name: value for name, value in state.options.items() if name not in _IGNORED_NAMES}
    fields = {
        name: msgspec.msgpack.decode(options.pop(name), type=field_type)
        for name, field_type in _ENCODED_FIELDS.items()
        if name in options
    }
    fields["has_fin_before_reset"] = options.pop(_FIN_BEFORE_RESET, None) is not None
    fields["window_clamp"] = int.from_bytes(options.pop(_WINDOW_CLAMP, b""), "little")
    neutral_state = neutral.SocketState(*msgspec.structs.astuple(state))
    return msgspec.structs.replace(neutral_state, options=options, **fields)


def _encode_checkpoint(checkpoint: neutral.Checkpoint) -> Checkpoint:
    if checkpoint.connection_batches:
        raise ValueError("versions 1 to 4 cannot carry connection_batches")
    return Checkpoint(list(map(_encode_socket, checkpoint.sockets)))


def _decode_checkpoint(checkpoint: Checkpoint) -> neutral.Checkpoint:
    return neutral.Checkpoint(list(map(_decode_socket, checkpoint.sockets)))


def add_checkpoint_format(codec: Codec, versions: Container[int]) -> Codec:
    """Return a copy of `codec` that uses this format in `versions`."""
    added = {neutral.Checkpoint: Format(Checkpoint, _encode_checkpoint, _decode_checkpoint)}
    return Codec(
        {
            version: {**formats, **added} if version in versions else formats
            for version, formats in codec.formats_by_version.items()
        }
    )
