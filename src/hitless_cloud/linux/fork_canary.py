"""Notices that another process has forked, even after the child is gone. Threads do not count.

A fork shares each anonymous page, and so clears its flag PG_anon_exclusive. Only a write or a pin
sets it again. The canary is such a page that the process cannot write: one of its executable that
the loader has relocated. The flag's bit is no stable interface: `check_page_flag` tests it.
"""

import array
import ctypes
import functools
import os
import socket
import struct
import subprocess
from pathlib import Path

from hitless_cloud.linux import libc
from hitless_cloud.linux.userfaultfd import PAGE_SIZE

_STATE_SHIFT, _PRESENT_AND_ANONYMOUS = 61, 0b100  # In pagemap: present, swapped, file.
_FRAME_MASK = (1 << 55) - 1
_ANON_EXCLUSIVE = 1 << 34  # In kpageflags. It shares the bit of KPF_OWNER_2 or KPF_MAPPEDTODISK.
_CHECK_SCRIPT = "echo; read _; (exit); echo; read _"  # The subshell is a fork.
_CHECK_TIMEOUT_S = 10.0


class ForkCanary:
    """Its methods block, and raise OSError once the process has exited."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._address = self._choose_page()
        self._pin_page()

    def consume_fork(self) -> bool:
        """Return whether the process may have forked since the last call."""
        entries = self._read_pagemap(self._address, 1)
        if entries[0] >> _STATE_SHIFT == _PRESENT_AND_ANONYMOUS:
            (flags,) = _read_words("/proc/kpageflags", entries[0] & _FRAME_MASK, 1)
            if flags & _ANON_EXCLUSIVE and self._read_pagemap(self._address, 1) == entries:
                return False
        self._pin_page()
        return True

    def _choose_page(self) -> int:
        executable_inode, ranges = os.stat(f"/proc/{self._pid}/exe").st_ino, []
        for line in Path(f"/proc/{self._pid}/maps").read_text(errors="replace").splitlines():
            addresses, permissions, _, _, inode, *_ = line.split()
            if permissions in ("r--p", "r-xp") and int(inode) == executable_inode:
                start, end = (int(address, 16) for address in addresses.split("-"))
                ranges.append(range(start, end, PAGE_SIZE))
        if not ranges:
            raise OSError(f"process {self._pid} has no read-only mapping of its executable")
        for pages in reversed(ranges):
            for address, entry in zip(pages, self._read_pagemap(pages[0], len(pages)), strict=True):
                if entry >> _STATE_SHIFT == _PRESENT_AND_ANONYMOUS:
                    return address
        # Without relocations, rewrite one byte: that replaces its page by an anonymous copy.
        with open(f"/proc/{self._pid}/mem", "r+b", buffering=0) as file:
            address = ranges[0][0]
            os.pwrite(file.fileno(), os.pread(file.fileno(), 1, address), address)
        return address

    def _pin_page(self) -> None:
        buffer = ctypes.create_string_buffer(1)
        local, remote = (
            struct.pack("PN", at, 1) for at in (ctypes.addressof(buffer), self._address)
        )
        count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
        result = libc.library.process_vm_readv(self._pid, local, count, remote, count, flags)
        libc.check_result(result, "process_vm_readv")

    def _read_pagemap(self, address: int, page_count: int) -> "array.array[int]":
        return _read_words(f"/proc/{self._pid}/pagemap", address // PAGE_SIZE, page_count)


@functools.cache
def check_page_flag() -> None:
    """Raise OSError unless a canary notices exactly the one fork of a shell. Blocks."""
    channel, shell_end = socket.socketpair()
    with channel, shell_end:
        channel.settimeout(_CHECK_TIMEOUT_S)
        command, descriptor = ["/bin/sh", "-c", _CHECK_SCRIPT], shell_end.fileno()
        shell = subprocess.Popen(command, stdin=descriptor, stdout=descriptor)
        try:
            channel.recv(1)
            canary = ForkCanary(shell.pid)
            results = [canary.consume_fork()]
            channel.send(b"\n")
            channel.recv(1)
            results += [canary.consume_fork(), canary.consume_fork()]
        finally:
            shell.kill()
            shell.wait()
    if results != [False, True, False]:
        raise OSError(f"this kernel's page flag {_ANON_EXCLUSIVE:#x} shows no forks: {results=}")


def _read_words(path: str, index: int, count: int) -> "array.array[int]":
    with open(path, "rb", buffering=0) as file:
        words = array.array("Q", os.pread(file.fileno(), 8 * count, 8 * index))
    if len(words) != count:
        raise OSError(f"{path} has {len(words)} of {count} entries at index {index}")
    return words
