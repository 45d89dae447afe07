"""Runs a manifest's commands."""

import asyncio
import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import IO, Literal, TypeVar

import msgspec

from hitless.linux.files import write_file
from hitless.linux.processes import open_process, read_start_time
from hitless.protocol.node_api import StepOutcome
from hitless.rpc.tasks import wait_for_descriptor

T = TypeVar("T")
_OUTPUT_TAIL_BYTES = 4000
_MAX_BUFFER_MIB = 16
_BUFFER_CHECK_INTERVAL_S = 0.05


class OutputLimitError(Exception):
    pass


class CommandRecord(msgspec.Struct, frozen=True):
    """A file in the runtime directory, by which a restarted node agent finds a running command."""

    format_version: Literal[1]
    pid: int
    start_time: int
    deadline: float  # On the monotonic clock, which restarts with the runtime directory.


async def run_exclusive_command(
    command: Sequence[str],
    timeout_s: float,
    record_path: Path,
    environment: Mapping[str, str] | None = None,
) -> StepOutcome:
    """Run `command` after the one in `record_path`, which may have outlived its node agent."""

    def save_record(pid: int) -> None:
        with contextlib.suppress(OSError):  # It has exited already, or the disk is full.
            record = CommandRecord(1, pid, read_start_time(pid), time.monotonic() + timeout_s)
            write_file(record_path, msgspec.json.encode(record), sync=False)

    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        await _wait_for_command(msgspec.json.decode(record_path.read_bytes(), type=CommandRecord))
    return await run_command(command, timeout_s, environment, save_record)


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


async def wait_with_output_limit(awaitable: Awaitable[T], descriptors: Collection[int]) -> T:
    """Raises OutputLimitError once one of the files `descriptors` has grown too large for memory.

    A size seal would also refuse a shell's `>/dev/stderr`, which truncates the file.
    """
    task = asyncio.ensure_future(awaitable)
    try:
        while not (await asyncio.wait([task], timeout=_BUFFER_CHECK_INTERVAL_S))[0]:
            if any(os.fstat(item).st_size > _MAX_BUFFER_MIB << 20 for item in descriptors):
                raise OutputLimitError(f"printed over {_MAX_BUFFER_MIB} MiB")
        return task.result()
    finally:
        task.cancel()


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
                if buffers_in_memory:
                    descriptors = [file.fileno() for file in (output, stdout) if file]
                    exit_code = await wait_with_output_limit(process.wait(), descriptors)
                else:
                    exit_code = await process.wait()
        except OutputLimitError as error:
            return StepOutcome("failed", detail=f"{command[0]} {error}")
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
