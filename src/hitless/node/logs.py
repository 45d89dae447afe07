"""Reads the node's logs where they already are, so that the node agent stores and rotates none.

A service inherits the node agent's standard error, which is a file or the journal of its systemd
unit. A component that systemd runs has the journal of its own unit.
"""

import os
import re
import stat
import time
from pathlib import Path
from typing import NamedTuple

from hitless.node.commands import run_command
from hitless.protocol.logs import LogReply
from hitless.protocol.node_api import NodeRefusedError

_STDERR = 2
_STDERR_PATH = "/proc/self/fd/2"  # The descriptor itself is open only for writing.
_MAX_TAIL_BYTES = 1 << 20
_JOURNAL_TIMEOUT_S = 3.0
_EXCERPT_LINE_COUNT = 5
_EXCERPT_LINE_LENGTH = 300
# Without systemd's own messages about the unit.
_SERVICE_TRANSPORTS = ("_TRANSPORT=stdout", "_TRANSPORT=syslog")


class LogPosition(NamedTuple):
    unix_s: float
    offset: int | None  # None unless the log is a file.


class ProcessOutput(NamedTuple):
    """Locates what a process wrote. In a file, other services' lines can lie in between."""

    pid: int
    start: LogPosition
    end: LogPosition


def get_log_position() -> LogPosition:
    status = os.fstat(_STDERR)
    return LogPosition(time.time(), status.st_size if stat.S_ISREG(status.st_mode) else None)


async def read_log(line_count: int, unit: str = "") -> LogReply:
    """Return the end of the log of `unit`, or of the node agent. Raises NodeRefusedError."""
    if not unit and (size := get_log_position().offset) is not None:
        return LogReply(os.readlink(_STDERR_PATH), _read_file(0, size)[-line_count:])
    unit = unit or _get_own_unit()
    return LogReply(unit, await _read_journal(line_count, "short-iso", f"--unit={unit}"))


async def read_process_excerpt(output: ProcessOutput) -> str:
    """Return the last lines on one line, or "" if there are none or the log is unreadable."""
    pid, start, end = output
    if start.offset is None or end.offset is None:
        return await _read_journal_excerpt(start.unix_s, f"_PID={pid}")
    try:
        return _format_excerpt(_read_file(start.offset, end.offset))
    except NodeRefusedError:
        return ""


async def read_unit_excerpt(unit: str, start_unix_s: float) -> str:
    """Like `read_process_excerpt`, for what `unit` has written since `start_unix_s`."""
    return await _read_journal_excerpt(start_unix_s, f"--unit={unit}", *_SERVICE_TRANSPORTS)


def append_excerpt(message: str, excerpt: str) -> str:
    return f"{message}; its last lines: {excerpt}" if excerpt else message


async def _read_journal_excerpt(start_unix_s: float, *matches: str) -> str:
    since = f"--since=@{start_unix_s:.6f}"
    try:
        return _format_excerpt(await _read_journal(_EXCERPT_LINE_COUNT, "cat", since, *matches))
    except NodeRefusedError:
        return ""


def _format_excerpt(lines: list[str]) -> str:
    stripped = [line.strip()[:_EXCERPT_LINE_LENGTH] for line in lines if line.strip()]
    return " | ".join(stripped[-_EXCERPT_LINE_COUNT:])


def _read_file(start: int, end: int) -> list[str]:
    try:
        with open(_STDERR_PATH, "rb") as file:
            return _read_lines(file.fileno(), start, end)
    except OSError as error:
        raise NodeRefusedError(f"cannot read the node agent's log: {error.strerror}") from None


def _read_lines(descriptor: int, start: int, end: int) -> list[str]:
    """Beyond _MAX_TAIL_BYTES, the earlier lines are omitted."""
    offset = max(start, end - _MAX_TAIL_BYTES)
    lines = os.pread(descriptor, max(end - offset, 0), offset).splitlines()
    is_first_partial = offset > start and len(lines) > 1
    return [line.decode(errors="replace") for line in lines[is_first_partial:]]


def _get_own_unit() -> str:
    units = re.findall(r"/([^/\n]+\.service)(?=/|$)", Path("/proc/self/cgroup").read_text(), re.M)
    if not units:
        raise NodeRefusedError(
            "the node agent's standard error is no file, and it runs in no systemd unit"
        )
    return str(units[-1])


async def _read_journal(line_count: int, output_format: str, *filters: str) -> list[str]:
    options = ("--quiet", "--all", f"--lines={line_count}", f"--output={output_format}")
    with open(os.memfd_create("log"), "w+b") as output:
        outcome = await run_command(
            ("journalctl", *options, *filters),
            _JOURNAL_TIMEOUT_S,
            buffers_in_memory=True,
            stdout=output,
        )
        if outcome.state != "succeeded":
            raise NodeRefusedError(f"cannot read the journal: {outcome.detail}")
        return _read_lines(output.fileno(), 0, output.seek(0, os.SEEK_END))
