"""Runs a project's programs on this node."""

import os
import shlex
import subprocess
from collections.abc import Sequence

_PROGRAM_TIMEOUT_S = 120


class CommandError(Exception):
    pass


def run_program(*arguments: str) -> str:
    """Return the standard output."""
    try:
        result = subprocess.run(
            arguments, capture_output=True, text=True, timeout=_PROGRAM_TIMEOUT_S, check=False
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise CommandError(str(error)) from None
    if result.returncode:
        output = (result.stderr or result.stdout).strip()[-500:]
        raise CommandError(f"{shlex.join(arguments)} exited with {result.returncode}: {output}")
    return result.stdout.strip()


def get_component_prefix() -> Sequence[str]:
    """Return what precedes a program of the component that the node agent is switching."""
    return shlex.split(os.environ["HITLESS_RUN"])
