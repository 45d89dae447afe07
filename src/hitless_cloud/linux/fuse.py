"""The FUSE protocol (include/uapi/linux/fuse.h), for a file system whose root is a single file."""

import errno
import os
import stat
import struct

from hitless_cloud.linux import libc

FORGET = 2
GETATTR = 3
SETATTR = 4
OPEN = 14
READ = 15
WRITE = 16
RELEASE = 18
FSYNC = 20
INIT = 26
INTERRUPT = 36
BATCH_FORGET = 42
OPCODES_WITHOUT_REPLY = (FORGET, INTERRUPT, BATCH_FORGET)

MAX_TRANSFER_BYTES = 1 << 20
REQUEST_BUFFER_BYTES = MAX_TRANSFER_BYTES + 4096
REQUEST_HEADER = struct.Struct("=4xIQ24x")  # fuse_in_header: opcode, unique.
TRANSFER_REQUEST = struct.Struct("=48xQI20x")  # The header and fuse_{read,write}_in: offset, size.
WRITE_REPLY = struct.Struct("=I4x")

_REPLY_HEADER = struct.Struct("=IiQ")  # fuse_out_header: length, error, unique.
_NOTIFY_RESEND = 7  # Linux 6.9.
_INIT_FLAGS = 1 << 5 | 1 << 15 | 1 << 22  # FUSE_BIG_WRITES, FUSE_ASYNC_DIO, FUSE_MAX_PAGES
_OPEN_FLAGS = 0x61  # FOPEN_DIRECT_IO | FOPEN_NOFLUSH | FOPEN_PARALLEL_DIRECT_WRITES
_ATTRIBUTE_TIMEOUT_S = 1 << 30

OPEN_REPLY = struct.pack("=QI4x", 0, _OPEN_FLAGS)


def mount_file(target: str, user_id: int, device_directory: int) -> int:
    """Mount over the file `target`, for `user_id` alone. Return the non-blocking server end."""
    descriptor = os.open("fuse", os.O_RDWR | os.O_NONBLOCK, dir_fd=device_directory)
    options = f"fd={descriptor},rootmode={stat.S_IFREG:o},user_id={user_id},group_id={user_id}"
    options += f",max_read={MAX_TRANSFER_BYTES}"
    libc.mount("volume", target, "fuse", libc.MS_NOSUID | libc.MS_NODEV | libc.MS_NOEXEC, options)
    return descriptor


def pack_init_reply(max_write_bytes: int) -> bytes:
    """Every later server of the mount must read with a buffer larger than `max_write_bytes`.

    No locking is offered, so the kernel handles flock and fcntl locks by itself.
    """
    page_count = MAX_TRANSFER_BYTES // 4096
    return struct.pack("=IIIIHHI4xH34x", 7, 31, 0, _INIT_FLAGS, 12, 9, max_write_bytes, page_count)


def pack_attributes(size: int, user_id: int) -> bytes:
    """Return the reply to GETATTR."""
    mode = stat.S_IFREG | 0o600
    return struct.pack(
        "=Q8xQQQ36xIIII4xI4x", _ATTRIBUTE_TIMEOUT_S, 1, size, 0, mode, 1, user_id, user_id, 4096
    )


def send_reply(
    descriptor: int, unique: int, payload: bytes | memoryview = b"", error: int = 0
) -> None:
    """Raises FileNotFoundError if the kernel no longer waits for the request `unique`."""
    header = _REPLY_HEADER.pack(_REPLY_HEADER.size + len(payload), -error, unique)
    os.writev(descriptor, (header, payload))


def resend_requests(descriptor: int) -> None:
    """Make the kernel queue again each request that a server has read and not answered."""
    try:
        os.write(descriptor, _REPLY_HEADER.pack(_REPLY_HEADER.size, _NOTIFY_RESEND, 0))
    except OSError as error:
        if error.errno != errno.EINVAL:  # The mount is not initialized yet, or is gone.
            raise
