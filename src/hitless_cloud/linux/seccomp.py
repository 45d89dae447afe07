"""The seccomp filters of guests."""

import ctypes
import errno
import os
import struct

from hitless_cloud.linux import libc

_PR_SET_SECCOMP, _MODE_FILTER = 22, 2
_LOAD_WORD, _JUMP_IF_EQUAL, _JUMP_IF_GREATER, _JUMP_IF_AT_LEAST, _RETURN = 32, 21, 37, 53, 6
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENT_OFFSET = 0, 4, 16  # In seccomp_data.
_RETURN_ZERO, _ALLOW = 0x0005_0000, 0x7FFF_0000
# AUDIT_ARCH and the numbers of the two calls. All three are little-endian.
_ARCHITECTURES = {
    "x86_64": (0xC000_003E, 74, 75),
    "aarch64": (0xC000_00B7, 82, 83),
    "riscv64": (0xC000_00F3, 82, 83),
}
# AUDIT_ARCH and the number of `add_key`, which `request_key` and `keyctl` follow. A process can use
# each ABI of its kernel.
_KEYRING_CALLS = (
    (0xC000_003E, 248),  # x86_64
    (0xC000_003E, 0x4000_0000 | 248),  # x32
    (0x4000_0003, 286),  # i386
    (0xC000_00B7, 217),  # aarch64
    (0x4000_0028, 309),  # arm
    (0xC000_00F3, 217),  # riscv64
    (0x4000_00F3, 217),  # riscv32
)


def deny_keyring_calls() -> None:
    """Make them fail as on a kernel without keyrings, in the caller and its future descendants."""
    instructions = []
    for architecture, add_key in _KEYRING_CALLS:
        instructions += [
            (_LOAD_WORD, 0, 0, _ARCHITECTURE_OFFSET),
            (_JUMP_IF_EQUAL, 0, 4, architecture),
            (_LOAD_WORD, 0, 0, _NUMBER_OFFSET),
            (_JUMP_IF_AT_LEAST, 0, 2, add_key),
            (_JUMP_IF_GREATER, 1, 0, add_key + 2),
            (_RETURN, 0, 0, _RETURN_ZERO | errno.ENOSYS),
        ]
    _install_filter([*instructions, (_RETURN, 0, 0, _ALLOW)])


def skip_sync_calls(descriptors: range) -> None:
    """Make `fsync` and `fdatasync` return 0 for `descriptors`, also in future descendants.

    Raises OSError if the kernel has no seccomp filters. Other architectures get none.
    """
    if (numbers := _ARCHITECTURES.get(os.uname().machine)) is None:
        return
    architecture, fsync, fdatasync = numbers
    instructions = [  # The opcode, the instructions to skip if true and if false, the operand.
        (_LOAD_WORD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 0, 7, architecture),
        (_LOAD_WORD, 0, 0, _NUMBER_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, fsync),
        (_JUMP_IF_EQUAL, 0, 4, fdatasync),
        (_LOAD_WORD, 0, 0, _ARGUMENT_OFFSET),
        (_JUMP_IF_AT_LEAST, 0, 2, descriptors[0]),
        (_JUMP_IF_GREATER, 1, 0, descriptors[-1]),
        (_RETURN, 0, 0, _RETURN_ZERO),
        (_RETURN, 0, 0, _ALLOW),
    ]
    _install_filter(instructions)


def _install_filter(instructions: list[tuple[int, int, int, int]]) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    result = libc.library.prctl(_PR_SET_SECCOMP, ctypes.c_ulong(_MODE_FILTER), program)
    libc.check_result(result, "prctl(PR_SET_SECCOMP)")
