"""The query for the end of a node's log, which the node agent answers itself."""

from typing import Annotated

import msgspec

LOGS_QUERY = "logs"
DEFAULT_LINE_COUNT = 100
MAX_LINE_COUNT = 5000
LineCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_LINE_COUNT)]


class LogRequest(msgspec.Struct, frozen=True):
    line_count: LineCount = DEFAULT_LINE_COUNT
    component: str = ""  # Only a systemd unit has a log of its own.


class LogReply(msgspec.Struct, frozen=True):
    source: str  # A unit or a file.
    lines: list[str]  # Oldest first.
