"""Runs the programs that the lab is built from."""

import contextlib
import os
import shlex
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from hitless.rpc.tasks import wait_for_exit
from hitless_cloud.linux import libc
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.description import LabDescription, LabError, LabNode
from hitless_lab.launcher.node_init import NODE_MOUNT


async def run_program(*command: str | Path, lines: Iterable[str] = (), **options: Any) -> str:
    """Run `command` with `lines` as its input, and return its output. Raises LabError."""
    # Not `asyncio.create_subprocess_exec`: in Python 3.11 it never returns if `asyncio.run`
    # cancels all tasks while it connects its pipes (journal/measurements/flaky-tests.md).
    with (
        open(os.memfd_create("stdin"), "w+b") as stdin,
        open(os.memfd_create("stdout"), "w+b") as stdout,
    ):
        stdin.write("".join(f"{line}\n" for line in lines).encode())
        stdin.seek(0)
        with subprocess.Popen(
            command, stdin=stdin, stdout=stdout, stderr=stdout, **options
        ) as process:
            try:
                await wait_for_exit(process.pid)
            finally:
                process.kill()  # No effect after its exit.
        stdout.seek(0)
        output = stdout.read()
    if process.returncode:
        raise LabError(
            f"`{shlex.join(map(str, command))}` exited with {process.returncode}: "
            f"{output.decode(errors='replace').strip()[-2000:]}"
        )
    return output.decode(errors="replace")


def compile_library(source_path: Path, output_path: Path, *options: str) -> None:
    """Compile a C file into a shared library."""
    flags = ("-O2", "-shared", "-fPIC", "-D_GNU_SOURCE", "-Wall", "-Wextra", *options)
    subprocess.run(["gcc", *flags, "-o", output_path, source_path], check=True)


def install_library(
    description: LabDescription, node: LabNode, source_path: Path, *options: str
) -> str:
    """Compile the library once for the lab, and return its path inside `node`."""
    path = Path(description.directory, source_path.name).with_suffix(".so")
    if not path.exists():
        compile_library(source_path, path, *options)
    os.link(path, node.config_directory / path.name)
    return f"{NODE_MOUNT}/config/{path.name}"


@contextlib.contextmanager
def open_descriptor(path: str | Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def create_namespaces() -> Iterator[None]:
    """The one process that the block starts is PID 1 of new PID and network namespaces."""
    with (
        open_descriptor("/proc/thread-self/ns/pid") as pid_namespace,
        open_descriptor("/proc/thread-self/ns/net") as network_namespace,
        enter_network_namespace(network_namespace),
    ):
        libc.unshare(libc.CLONE_NEWPID | libc.CLONE_NEWNET)
        try:
            yield
        finally:
            libc.setns(pid_namespace, libc.CLONE_NEWPID)
