"""Processes of a guest command that keep running, and answer one request on each line."""

import asyncio
import collections
import contextlib
import os
import signal
import time
from collections.abc import AsyncIterator, Mapping, Sequence

from hitless.node.commands import OutputLimitError, wait_with_output_limit

_MAX_AGE_S = 300.0  # So that a replaced program takes effect.
_ERROR_TAIL_BYTES = 4000


class WorkerError(Exception):
    """The process cannot start, has exited, or hangs."""


class Worker:
    def __init__(self, name: str, process: asyncio.subprocess.Process, error_file: int) -> None:
        self._name = name
        self._process = process
        self._error_file = error_file
        self._expires_at = time.monotonic() + _MAX_AGE_S

    @property
    def is_usable(self) -> bool:
        return self._process.returncode is None and time.monotonic() < self._expires_at

    async def exchange_line(self, request: bytes, timeout_s: float) -> bytes:
        """Raises ValueError for a line that is too long."""
        process, descriptors = self._process, [self._error_file]
        assert process.stdin and process.stdout
        try:
            async with asyncio.timeout(timeout_s):
                with contextlib.suppress(RuntimeError):  # uvloop has closed the pipe at its exit.
                    process.stdin.write(request + b"\n")
                if line := await wait_with_output_limit(process.stdout.readline(), descriptors):
                    return line
                exit_code = await wait_with_output_limit(process.wait(), descriptors)
        except OutputLimitError as error:
            raise WorkerError(f"{self._name} {error}") from None
        except TimeoutError:
            raise WorkerError(f"{self._name} gave no reply in {timeout_s:g} s") from None
        offset = max(0, os.fstat(self._error_file).st_size - _ERROR_TAIL_BYTES)
        output = os.pread(self._error_file, _ERROR_TAIL_BYTES, offset).decode(errors="replace")
        raise WorkerError(f"{self._name} exited with {exit_code}: {output.strip()}")

    def kill(self) -> None:
        os.close(self._error_file)
        if self._process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)
        assert self._process.stdin
        self._process.stdin.close()


class WorkerPool:
    def __init__(self, max_line_bytes: int, variables: Mapping[str, str] | None = None) -> None:
        self._variables = variables or {}
        self._max_line_bytes = max_line_bytes
        self._idle_workers = collections.defaultdict[Sequence[str], list[Worker]](list)

    @contextlib.asynccontextmanager
    async def lease_worker(self, command: Sequence[str]) -> AsyncIterator[Worker]:
        """Any exception ends the process, whose next line could answer the wrong request."""
        idle = self._idle_workers[command]
        while idle and not idle[-1].is_usable:
            idle.pop().kill()
        worker = idle.pop() if idle else await self._start_worker(command)
        try:
            yield worker
        except BaseException:
            worker.kill()
            raise
        idle.append(worker)

    def close(self) -> None:
        for workers in self._idle_workers.values():
            while workers:
                workers.pop().kill()

    async def _start_worker(self, command: Sequence[str]) -> Worker:
        with contextlib.ExitStack() as stack:
            try:
                stack.callback(os.close, error_file := os.memfd_create("errors"))
                process = await asyncio.create_subprocess_exec(
                    *command,
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                    stderr=error_file,
                    env={**os.environ, **self._variables},
                    limit=self._max_line_bytes,
                    start_new_session=True,
                )
            except OSError as error:
                raise WorkerError(f"cannot run {command[0]}: {error.strerror}") from None
            stack.pop_all()
        return Worker(command[0], process, error_file)
