"""Text for durations, tables and blockers. click removes the colours in a pipe."""

import itertools
import os
import re
import shutil
import textwrap
import time
from collections.abc import Sequence

import click

from hitless.orchestrator.model.periods import Interval
from hitless.orchestrator.model.status import BlockerStatus
from hitless.protocol.escaping import escape_controls

_MAX_WIDTH = 100
_STYLE_SEQUENCE = re.compile(r"(\x1b\[(?:0|1|3[1-6])m)")


def style(text: str, colour: str | None = None, *, bold: bool = False) -> str:
    return text if os.environ.get("NO_COLOR") else click.style(text, fg=colour, bold=bold or None)


def escape_line(line: str) -> str:
    """Escape everything but the sequences of `style`, in case a view left some text unescaped."""
    parts = _STYLE_SEQUENCE.split(line)
    return "".join(part if index % 2 else escape_controls(part) for index, part in enumerate(parts))


def wrap_text(text: str, indent: str = "", later_indent: str = "") -> list[str]:
    width = max(40, min(shutil.get_terminal_size((_MAX_WIDTH, 40)).columns, _MAX_WIDTH))
    return textwrap.wrap(
        escape_controls(text),
        width,
        initial_indent=indent,
        break_long_words=False,  # An operator copies paths and URLs.
        subsequent_indent=later_indent or indent,
        break_on_hyphens=False,
    )


def format_duration(seconds: float) -> str:
    if seconds < 9.95:
        return f"{seconds:.1f}s".replace(".0s", "s")
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours}h{minutes:02}m" if minutes else f"{hours}h"
    if minutes:
        return f"{minutes}m{seconds:02}s" if seconds else f"{minutes}m"
    return f"{seconds}s"


def format_exact_duration(seconds: float) -> str:
    return f"{seconds * 1000:.0f}ms" if seconds < 1 else format_duration(seconds)


def format_time(timestamp: float, now: float | None = None) -> str:
    """The date is left out if it is that of `now`."""
    moment = time.localtime(timestamp)
    is_same_day = now is not None and moment[:3] == time.localtime(now)[:3]
    return time.strftime("%H:%M:%S" if is_same_day else "%Y-%m-%d %H:%M:%S", moment)


def format_interval(interval: Interval) -> str:
    return f"{format_time(interval.start)} to {format_time(interval.end, interval.start)}"


def format_memory(memory_mib: float) -> str:
    for unit, size_mib in (("TiB", 1 << 20), ("GiB", 1 << 10)):
        if memory_mib >= size_mib:
            return f"{memory_mib / size_mib:.1f} {unit}"
    return f"{memory_mib:.0f} MiB"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_names(names: Sequence[str], limit: int = 5) -> str:
    more = f" and {len(names) - limit:,} more" if len(names) > limit else ""
    return escape_controls(", ".join(names[:limit])) + more


def format_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> list[str]:
    cells = [list(header), *([escape_controls(str(cell)) for cell in row] for row in rows)]
    widths = [max(len(cell) for cell in column) for column in zip(*cells, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in cells]


def format_blockers(
    blockers: Sequence[BlockerStatus], limit: int = 20, title: str = "Blocked"
) -> list[str]:
    """One group for each reason, with at most `limit` subjects and the remedy."""
    lines = []
    ordered = sorted(blockers, key=lambda blocker: blocker.reason)
    for reason, grouped in itertools.groupby(ordered, lambda blocker: blocker.reason):
        group = list(grouped)
        lines.append(style(f"{title}: {reason}", "red", bold=True))
        for blocker in group[:limit]:
            lines += wrap_text(f"{blocker.subject}: {blocker.detail}", "  ", "    ")
        if len(group) > limit:
            lines.append(f"  and {len(group) - limit} more; --json lists them")
        lines += wrap_text(f"Remedy: {group[0].remedy}", "  ", "    ")
    return lines
