"""Finds the log lines that explain a failure."""

import contextlib
import re
from pathlib import Path

from hitless_lab.launcher.control import LOG_FILE

_PROBLEM = re.compile(
    r"Error\b|\bERROR\b|\berror:|\bPANIC\b|\bpanic:|\bALERT\b|\bCRITICAL\b|exited with [1-9]"
)
# What a healthy lab logs while it starts or finds its database primary.
_EXPECTED = re.compile(
    r"during recovery|replication slot .* does not exist|has no server available"
    r"|Failed to get list of machines|idempotency_keys_pkey"
)
_VARIABLE_PART = re.compile(r"[0-9a-f]*\d[0-9a-f]*")
_MAX_LINE_COUNT = 15
_MAX_LINE_COUNT_PER_FILE = 4


def summarize_logs(directory: Path) -> str:
    """Return the latest distinct error lines of the lab's logs, each with its file and number."""
    paths = [directory / LOG_FILE]
    for pattern in ("node_agent.log", "server.log", "*.log"):
        paths += sorted(directory.glob(f"nodes/*/logs/{pattern}"))
    excerpts: dict[str, str] = {}
    for path in dict.fromkeys(paths):
        limit = min(_MAX_LINE_COUNT, len(excerpts) + _MAX_LINE_COUNT_PER_FILE)
        with contextlib.suppress(OSError):
            lines = path.read_text(errors="replace").splitlines()
            for index in reversed(range(len(lines))):
                if len(excerpts) >= limit:
                    break
                line = lines[index][:300]
                if _PROBLEM.search(line) and not (line[0] == " " or _EXPECTED.search(line)):
                    excerpt = f"  {path.relative_to(directory)}:{index + 1}: {line}"
                    excerpts.setdefault(_VARIABLE_PART.sub("", line), excerpt)
    return "\n".join([f"The logs are in {directory}/nodes/*/logs.", *excerpts.values()])
