"""Which processes count as able to write their RAM without a mark in the tracked mapping."""

import contextlib
import os
import subprocess
import sys

import pytest

from hitless_cloud.services.hypervisor.migration.untracked import UntrackedWrites
from tests.support.known_issues import expect_known_issue, mark_known_issue

PROGRAM = """
import ctypes, mmap, os, signal, sys, threading
libc, memory = ctypes.CDLL(None), int(sys.argv[1])
ram = mmap.mmap(memory, 0)
print(address := ctypes.addressof(ctypes.c_char.from_buffer(ram)), flush=True)
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""
MAP_FIXED_SHARED = 0x11
IO_SETUP = {"x86_64": 206}.get(os.uname().machine, 0)


@contextlib.contextmanager
def watch_process():
    """Yield a function that runs a statement in a new process, and returns the cause found."""
    memory = os.memfd_create("ram")
    os.ftruncate(memory, 1 << 20)
    command = [sys.executable, "-S", "-c", PROGRAM, str(memory)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, pass_fds=[memory], text=True, **pipes) as process:
        writes = UntrackedWrites(process.pid, memory, int(process.stdout.readline()))

        def find_cause_after(statement):
            print(statement, file=process.stdin, flush=True)
            assert process.stdout.readline() == "\n"
            return writes.find_cause(reset=True)

        try:
            yield find_cause_after
        finally:
            os.close(writes.watch)
            os.close(memory)


@pytest.mark.parametrize(
    "statement",
    [
        f"libc.mmap(ctypes.c_long(address + 8192), 4096, 3, {MAP_FIXED_SHARED}, memory, 0)",
        "second = mmap.mmap(memory, 0, prot=mmap.PROT_READ)",
        f"libc.syscall({IO_SETUP}, 1, ctypes.byref(ctypes.c_long()))",
    ],
    ids=["mapping inside the first", "read-only mapping", "AIO"],
)
def test_other_way_to_write_is_noticed(statement):
    with watch_process() as find_cause_after:
        find_cause_after("ram.madvise(mmap.MADV_DONTDUMP, 4096, 4096)")  # Splits the mapping.
        assert find_cause_after("pass") == ""
        assert "maps its RAM again" in find_cause_after(statement)


@mark_known_issue("untracked-ram-writes")
def test_thread_of_a_process_that_ignores_sigchld_is_no_child():
    with watch_process() as find_cause_after:
        find_cause_after("signal.signal(signal.SIGCHLD, signal.SIG_IGN)")
        cause = find_cause_after("thread = threading.Thread(); thread.start(); thread.join()")
        with expect_known_issue():
            assert cause == ""
