"""Runs a manifest's commands."""

import asyncio
import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import IO, Literal

import msgspec

from hitless.linux.files import write_file
from hitless.linux.processes import open_process, read_start_time
from hitless.protocol.node_api import StepOutcome
from hitless.rpc.tasks import wait_for_descriptor

_OUTPUT_TAIL_BYTES = 4000


class CommandRecord(msgspec.Struct, frozen=True):
    """A file in the runtime directory, by which a restarted node agent finds a running command."""

    format_version: Literal[1]
    pid: int
    start_time: int
    deadline: float  # On the monotonic clock, which restarts with the runtime directory.


async def run_exclusive_command(
    command: Sequence[str], timeout_s: float, record_path: Path
) -> StepOutcome:
    """Run `command` after the one in `record_path`, which may have outlived its node agent."""

    def save_record(pid: int) -> None:
        with contextlib.suppress(OSError):  # It has exited already, or the disk is full.
            record = CommandRecord(1, pid, read_start_time(pid), time.monotonic() + timeout_s)
            write_file(record_path, msgspec.json.encode(record), sync=False)

    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        await _wait_for_command(msgspec.json.decode(record_path.read_bytes(), type=CommandRecord))
    return await run_command(command, timeout_s, on_start=save_record)


async def _wait_for_command(record: CommandRecord) -> None:
    pidfd = open_process(record.pid, record.start_time)
    try:
        async with asyncio.timeout(record.deadline - time.monotonic()):
            await wait_for_descriptor(pidfd)
    except TimeoutError:
        os.killpg(record.pid, signal.SIGKILL)
    finally:
        os.close(pidfd)


def _open_output(is_in_memory: bool) -> IO[bytes]:
    """A file, because a pipe would stay open in any daemon that the command starts."""
    return open(os.memfd_create("output"), "w+b") if is_in_memory else tempfile.TemporaryFile()


async def run_command(
    command: Sequence[str],
    timeout_s: float,
    environment: Mapping[str, str] | None = None,
    on_start: Callable[[int], None] = lambda pid: None,
    *,
    buffers_in_memory: bool = False,
    stdin: IO[bytes] | None = None,
    stdout: IO[bytes] | None = None,
) -> StepOutcome:
    """Return the exit code, and the end of the output as `detail`.

    `buffers_in_memory` is for a short output that a full disk must not lose. With `stdout`,
    `detail` has only the error output.
    """
    with contextlib.ExitStack() as stack:
        try:
            output = stack.enter_context(_open_output(buffers_in_memory))
            process = await asyncio.create_subprocess_exec(
                *command,
                stdin=stdin or asyncio.subprocess.DEVNULL,
                stdout=stdout or output,
                stderr=output,
                env=os.environ | dict(environment or {}),
                start_new_session=True,
            )
        except OSError as error:
            return StepOutcome("failed", detail=f"cannot run {command[0]}: {error.strerror}")
        try:
            on_start(process.pid)
            async with asyncio.timeout(timeout_s):
                exit_code = await process.wait()
        except TimeoutError:
            return StepOutcome("failed", detail=f"{command[0]} ran for over {timeout_s:g} s")
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        output.seek(max(0, output.seek(0, os.SEEK_END) - _OUTPUT_TAIL_BYTES))
        detail = output.read().decode(errors="replace").strip()
    if exit_code == 0:
        return StepOutcome("succeeded", detail=detail, exit_code=0)
    detail = f"{command[0]} exited with {exit_code}: {detail}"
    return StepOutcome("failed", detail=detail, exit_code=exit_code)
