"""The wire format of NBD, with the fixed newstyle handshake and simple replies."""

import struct

GREETING = struct.Struct(">16sH")  # Magic, flags.
OPTION_REPLY = struct.Struct(">QIII")  # Magic, option, type, length.
EXPORT = struct.Struct(">QH")  # Size, transmission flags.
REQUEST = struct.Struct(">IHHQQI")  # Magic, flags, command, cookie, offset, length.
REPLY = struct.Struct(">IIQ")  # Magic, error, cookie.
REQUEST_MAGIC = 0x25609513
REPLY_MAGIC = 0x67446698

OPTION_EXPORT_NAME, OPTION_ABORT = 1, 2
EXPORT_READ_ONLY, EXPORT_FLUSH, EXPORT_FUA, EXPORT_TRIM = 0x2, 0x4, 0x8, 0x20
READ, WRITE, DISCONNECT, FLUSH, TRIM = range(5)
COMMAND_FUA = 1

_GREETING_MAGIC = b"NBDMAGICIHAVEOPT"
_HANDSHAKE_FLAGS = 0x3  # Fixed newstyle, no zeroes.


def answer_greeting(magic: bytes, flags: int) -> bytes:
    """Return the client's flags, or raise ConnectionError for an unsupported server."""
    if magic != _GREETING_MAGIC or flags & _HANDSHAKE_FLAGS != _HANDSHAKE_FLAGS:
        raise ConnectionError(f"unsupported NBD greeting {magic!r} with flags={flags:#x}")
    return _HANDSHAKE_FLAGS.to_bytes(4)


def pack_option(option: int, data: bytes) -> bytes:
    return struct.pack(">8sII", _GREETING_MAGIC[8:], option, len(data)) + data
