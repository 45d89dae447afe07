"""System calls that the `os` module of Python 3.11 lacks. Each releases the GIL."""

import ctypes
import mmap
import os
import struct

library = ctypes.CDLL(None, use_errno=True)

CLONE_NEWNS = 0x00020000
CLONE_NEWUTS = 0x04000000
CLONE_NEWIPC = 0x08000000
CLONE_NEWPID = 0x20000000
CLONE_NEWNET = 0x40000000

MS_RDONLY = 0x1
MS_NOSUID = 0x2
MS_NODEV = 0x4
MS_NOEXEC = 0x8
MS_REMOUNT = 0x20
MS_BIND = 0x1000
MS_REC = 0x4000
MS_PRIVATE = 0x40000
MNT_DETACH = 2

PR_SET_NO_NEW_PRIVS = 38
MADV_POPULATE_WRITE = 23

_MESSAGE_HEADER = struct.Struct("16xPN24x")  # msghdr: msg_iov and msg_iovlen.
MESSAGE_LENGTH_OFFSET = _MESSAGE_HEADER.size  # Of msg_len in mmsghdr.

_MAP_FIXED = 0x10
_SYS_PIDFD_GETFD = 438  # The same on every architecture.
_FALLOC_FL_KEEP_SIZE, _FALLOC_FL_PUNCH_HOLE_KEEP_SIZE = 0x1, 0x3


class _IoVector(ctypes.Structure):
    _fields_ = (("base", ctypes.c_char_p), ("length", ctypes.c_size_t))


def check_result(result: int, operation: str) -> int:
    """Return `result` of a call through `library`, or raise OSError if it is negative."""
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{operation}: {os.strerror(code)}")
    return result


def unshare(flags: int) -> None:
    check_result(library.unshare(flags), f"unshare(flags={flags:#x})")


def setns(descriptor: int, flags: int) -> None:
    """Move the calling thread into a namespace; `descriptor` is a namespace file or a pidfd."""
    check_result(library.setns(descriptor, flags), f"setns(flags={flags:#x})")


def mount(source: str, target: str, filesystem: str = "", flags: int = 0, data: str = "") -> None:
    arguments = map(os.fsencode, (source, target, filesystem))
    result = library.mount(*arguments, ctypes.c_ulong(flags), data.encode())
    check_result(result, f"mount(source={source}, target={target})")


def umount(target: str, flags: int = 0) -> None:
    check_result(library.umount2(os.fsencode(target), flags), f"umount(target={target})")


def pivot_root(new_root: str, put_old: str) -> None:
    result = library.pivot_root(os.fsencode(new_root), os.fsencode(put_old))
    check_result(result, f"pivot_root(new_root={new_root})")


def prctl(option: int, value: int) -> None:
    arguments = map(ctypes.c_ulong, (value, 0, 0, 0))
    check_result(library.prctl(option, *arguments), f"prctl(option={option})")


def pidfd_getfd(pidfd: int, target_descriptor: int) -> int:
    """Return a close-on-exec duplicate of `target_descriptor` of the process `pidfd`."""
    arguments = map(ctypes.c_long, (_SYS_PIDFD_GETFD, pidfd, target_descriptor, 0))
    return check_result(library.syscall(*arguments), f"pidfd_getfd({target_descriptor})")


def send_message(descriptor: int, content: bytes, header: memoryview) -> None:
    """Send one datagram. The system call itself stores its length in the mmsghdr `header`."""
    vector = _IoVector(content, len(content))
    _MESSAGE_HEADER.pack_into(header, 0, ctypes.addressof(vector), 1)
    pointer = ctypes.byref(ctypes.c_char.from_buffer(header))
    check_result(library.sendmmsg(descriptor, pointer, 1, 0), "sendmmsg")


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    """Free the pages of a range of a file and keep its size."""
    _call_fallocate(descriptor, _FALLOC_FL_PUNCH_HOLE_KEEP_SIZE, offset, length)


def reserve_space(descriptor: int, offset: int, length: int) -> None:
    """Allocate a range of a file and keep its size, so that appending there cannot fail."""
    _call_fallocate(descriptor, _FALLOC_FL_KEEP_SIZE, offset, length)


def _call_fallocate(descriptor: int, mode: int, offset: int, length: int) -> None:
    result = library.fallocate64(descriptor, mode, *map(ctypes.c_int64, (offset, length)))
    check_result(result, f"fallocate(offset={offset}, length={length})")


def madvise(address: int, length: int, advice: int) -> None:
    result = library.madvise(ctypes.c_void_p(address), ctypes.c_size_t(length), advice)
    check_result(result, f"madvise(address={address:#x}, length={length}, advice={advice})")


def map_aligned(descriptor: int, size: int, alignment: int) -> "ctypes.Array[ctypes.c_char]":
    """Map a file, shared and writable, at a multiple of `alignment`. `unmap` releases it."""
    start = _call_mmap(0, size + alignment, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
    address = start + alignment & -alignment
    unmap(start, address - start)
    if tail_size := start + alignment - address:
        unmap(address + size, tail_size)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    _call_mmap(address, size, protection, mmap.MAP_SHARED | _MAP_FIXED, descriptor)
    return (ctypes.c_char * size).from_address(address)


def unmap(address: int, size: int) -> None:
    check_result(library.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size)), "munmap")


def _call_mmap(address: int, size: int, protection: int, flags: int, descriptor: int) -> int:
    function = library["mmap64"]  # A new object, so that the result's type is not shared.
    function.restype = ctypes.c_ssize_t
    arguments = (ctypes.c_void_p(address), ctypes.c_size_t(size), protection, flags, descriptor)
    return check_result(function(*arguments, ctypes.c_int64(0)), f"mmap(size={size})")
