"""Runs PostgreSQL's programs."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path


class ProgramError(OSError):
    def __init__(self, message: str, output: str) -> None:
        super().__init__(message)
        self.output = output


async def run_program(*command: str | Path, standard_input: str = "") -> str:
    """Return the program's output, in English. Cancellation kills it and its children."""
    process = await asyncio.create_subprocess_exec(
        *command,
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
        env=os.environ | {"LC_ALL": "C"},
        cwd="/",
        start_new_session=True,
    )
    try:
        output, errors = await process.communicate(standard_input.encode())
    except asyncio.CancelledError:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        raise
    text = output.decode(errors="replace")
    if process.returncode:
        message = " ".join(errors.decode(errors="replace").split())
        raise ProgramError(message or f"{command[0]} exited with {process.returncode}", text)
    return text
