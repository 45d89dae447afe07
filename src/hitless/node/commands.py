"""Runs a manifest's commands."""

import asyncio
import contextlib
import os
import signal
import tempfile
from collections.abc import Mapping, Sequence

from hitless.protocol.node_api import StepOutcome

_OUTPUT_TAIL_BYTES = 4000


async def run_command(
    command: Sequence[str], timeout_s: float, environment: Mapping[str, str] | None = None
) -> StepOutcome:
    """Return the exit code, and the end of the output as `detail`."""
    # A file, because a pipe would stay open in any daemon that the command starts.
    with tempfile.TemporaryFile() as output:
        try:
            process = await asyncio.create_subprocess_exec(
                *command,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ | dict(environment or {}),
                start_new_session=True,
            )
        except OSError as error:
            return StepOutcome("failed", detail=f"cannot run {command[0]}: {error.strerror}")
        try:
            exit_code = await asyncio.wait_for(process.wait(), timeout_s)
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
