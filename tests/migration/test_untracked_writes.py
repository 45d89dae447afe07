"""Which processes count as able to write their RAM without a mark in the tracked mapping."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from hitless_cloud.linux import fork_canary, process_tree
from hitless_cloud.linux.fork_canary import ForkCanary
from hitless_cloud.services.hypervisor.migration.memory.untracked import UntrackedWrites

PROGRAM = """
import ctypes, mmap, os, signal, struct, sys, threading
os.setresuid(65534, 65534, 65534)  # Like a guest, it lacks CAP_FSETID.
libc, memory = ctypes.CDLL(None), int(sys.argv[1])
ram = mmap.mmap(memory, 0)
print(address := ctypes.addressof(ctypes.c_char.from_buffer(ram)), flush=True)
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""
MAP_FIXED_SHARED = 0x11
IO_SETUP, IO_SUBMIT = {"x86_64": (206, 209)}.get(os.uname().machine, (0, 2))
WRITE_WITH_AIO = (
    f"libc.syscall({IO_SETUP}, 1, ctypes.byref(context := ctypes.c_long()));"
    "request = struct.pack('16xHhIQQq16x', 1, 0, memory, address, 8, 8192);"
    f"assert libc.syscall({IO_SUBMIT}, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1"
)
# `wait` returns once the kernel has reaped the child. The flag 2 is SA_NOCLDWAIT.
FORK_WITHOUT_ZOMBIE = (
    "libc.sigaction(signal.SIGCHLD, struct.pack('136xi12x', 2), None);"
    "os.fork() or os._exit(0); assert libc.wait(None) == -1"
)
MAP_TWICE_WITH_MREMAP = (
    "libc.mremap.restype = ctypes.c_long;"
    "second = libc.mremap(ctypes.c_long(address), ctypes.c_long(), 4096, 1);"
    "ctypes.memset(second, 1, 1); libc.munmap(ctypes.c_long(second), 4096)"
)


@contextlib.contextmanager
def watch_process(preparation="pass"):
    """Yield a function that runs a statement in a new process, and returns the cause found."""
    memory = os.memfd_create("ram")
    os.ftruncate(memory, 1 << 20)
    command = [sys.executable, "-S", "-c", PROGRAM, str(memory)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, pass_fds=[memory], text=True, **pipes) as process:

        def run_statement(statement):
            print(statement, file=process.stdin, flush=True)
            assert process.stdout.readline() == "\n"

        def find_cause_after(statement):
            run_statement(statement)
            return writes.find_cause(reset=True)

        address = int(process.stdout.readline())
        run_statement(preparation)
        writes = UntrackedWrites(process.pid, memory, address)
        try:
            yield find_cause_after
        finally:
            writes.close()
            os.close(memory)


@pytest.mark.parametrize(
    "statement",
    [
        f"libc.mmap(ctypes.c_long(address + 8192), 4096, 3, {MAP_FIXED_SHARED}, memory, 0)",
        "second = mmap.mmap(memory, 0, prot=mmap.PROT_READ)",
    ],
    ids=["mapping inside the first", "read-only mapping"],
)
def test_other_way_to_write_is_noticed(statement):
    with watch_process() as find_cause_after:
        find_cause_after("ram.madvise(mmap.MADV_DONTDUMP, 4096, 4096)")  # Splits the mapping.
        assert find_cause_after("pass") == ""
        assert "maps its RAM again" in find_cause_after(statement)


@pytest.mark.parametrize(
    ("statement", "expected_cause"),
    [
        ("os.pwrite(memory, b'new', 0)", "pwrite"),
        ("ram.madvise(mmap.MADV_REMOVE, 0, 4096)", "MADV_REMOVE"),
        (WRITE_WITH_AIO, "pwrite"),
        ("mmap.mmap(memory, 0).close()", "maps its RAM again"),
        (FORK_WITHOUT_ZOMBIE, "child processes"),
        (MAP_TWICE_WITH_MREMAP, "mremap"),
    ],
    ids=["pwrite", "remove", "AIO", "brief mapping", "SA_NOCLDWAIT", "brief duplicate"],
)
def test_write_that_ends_between_two_scans_is_noticed_each_time(statement, expected_cause):
    with watch_process() as find_cause_after:
        for _ in range(2):
            assert find_cause_after("ram[:3] = b'old'") == ""
            assert expected_cause in find_cause_after(statement)
            find_cause_after("pass")


@pytest.mark.parametrize("has_files", [True, False], ids=["CONFIG_PROC_CHILDREN", "without it"])
def test_child_that_predates_the_watch_is_a_cause_while_it_lives(monkeypatch, has_files):
    def read_other_files(path, *arguments, **keywords):
        if path.name == "children":
            raise FileNotFoundError(path)
        return read_text(path, *arguments, **keywords)

    read_text = Path.read_text
    if not has_files:
        monkeypatch.setattr(Path, "read_text", read_other_files)
        monkeypatch.setattr(process_tree, "has_children_files", lambda: False)
    start_child = (
        "pipe = os.pipe(); os.fork() or (os.close(pipe[1]), os.read(pipe[0], 1), os._exit(0))"
    )
    with watch_process(start_child) as find_cause_after:
        for _ in range(3):
            assert "child process" in find_cause_after("pass")


def test_thread_of_a_process_that_ignores_sigchld_is_no_child():
    with watch_process() as find_cause_after:
        find_cause_after("signal.signal(signal.SIGCHLD, signal.SIG_IGN)")
        assert find_cause_after("thread = threading.Thread(); thread.start(); thread.join()") == ""


def test_fork_of_a_program_without_relocations_is_noticed(tmp_path):
    source = (
        "int main() { for (signal(SIGCHLD, SIG_IGN); write(1, &(char){0}, 1) && getchar() > 0;)"
    )
    source += " if (fork()) wait(0); else _exit(0); }"
    headers = [f"-include{name}.h" for name in ("signal", "stdio", "unistd", "sys/wait")]
    options = ["-static", "-Wl,-z,norelro", "-o", tmp_path / "program", "-xc", "-"]
    subprocess.run(["gcc", *headers, *options], input=source.encode(), check=True)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([tmp_path / "program"], bufsize=0, **pipes) as process:
        process.stdout.read(1)
        canary = ForkCanary(process.pid)
        assert not canary.consume_fork()
        process.stdin.write(b"1")
        process.stdout.read(1)
        assert [canary.consume_fork(), canary.consume_fork()] == [True, False]


@pytest.mark.parametrize("bit", [12, 20], ids=["always set", "never set"])
def test_page_flag_with_another_meaning_is_refused(monkeypatch, bit):
    fork_canary.check_page_flag.cache_clear()
    monkeypatch.setattr(fork_canary, "_ANON_EXCLUSIVE", 1 << bit)  # KPF_ANON, KPF_NOPAGE.
    with pytest.raises(OSError, match="shows no forks"), watch_process():
        pass


def test_brief_duplicate_of_the_mapping_is_noticed_in_every_thread():
    target = f"lambda: (event.wait(), exec({MAP_TWICE_WITH_MREMAP!r}))"
    create_thread = f"thread = threading.Thread(target={target}); thread.start()"
    with watch_process(f"event = threading.Event(); {create_thread}") as find_cause_after:
        for statement in ("event.set()", create_thread):  # Started before the watch, and after.
            assert find_cause_after("pass") == ""
            assert "mremap" in find_cause_after(f"{statement}; thread.join()")
            find_cause_after("pass")


def test_mremap_of_other_memory_is_no_cause():
    with watch_process("other = mmap.mmap(-1, 4096)") as find_cause_after:
        statement = MAP_TWICE_WITH_MREMAP.replace("(address)", "(other_address)")
        find_address = "other_address = ctypes.addressof(ctypes.c_char.from_buffer(other))"
        assert find_cause_after(f"{find_address}; {statement}") == ""
