"""The node's durable state: an append-only log of JSON lines, replayed at start."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import add_path_to_errors, write_file
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.node_api import StepOutcome

RETAINED_STEP_COUNT = 1000
_MAX_APPEND_LINE_COUNT = 2  # A step's outcome, after the selection.


class Header(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    format_version: Literal[1]


class Selection(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    releases: dict[str, str]  # By component.


class StepRecord(msgspec.Struct, tag=True, forbid_unknown_fields=True, omit_defaults=True):
    step_id: str
    outcome: StepOutcome
    boot_id: str = ""  # Of a reboot step: the boot that it ends,
    boot_release: str = ""  # and the release to run afterwards.


_Record = Header | Selection | StepRecord


class NodeStateError(ConfigurationError):
    pass


class NodeState:
    def __init__(self, path: Path) -> None:
        self.selected: dict[str, str] = {}
        self.steps: dict[str, StepRecord] = {}
        self._path = path
        if path.exists():
            self._replay(path.read_bytes())
        self._rewrite_needed = True

    def append(self, *records: Selection | StepRecord) -> None:
        """Make `records` durable, then apply them. Raises OSError, as on a full disk."""
        if self._rewrite_needed:
            retained = list(self.steps.values())[-RETAINED_STEP_COUNT:]
            lines = _encode(Header(1), Selection(self.selected), *retained, *records)
            write_file(self._path, lines)
        else:
            self._rewrite_needed = True  # A failed append may leave a partial line.
            with add_path_to_errors(self._path), open(self._path, "ab") as file:
                file.write(_encode(*records))
                file.flush()
                os.fdatasync(file.fileno())
        self._rewrite_needed = False
        self.apply(*records)

    def apply(self, *records: _Record) -> None:
        for record in records:
            if isinstance(record, Selection):
                self.selected = record.releases
            elif isinstance(record, StepRecord):
                self.steps[record.step_id] = record

    def _replay(self, content: bytes) -> None:
        # What follows the last newline is an append that a power loss cut short.
        lines = content.split(b"\n")[:-1]
        for line_number, line in enumerate(lines, start=1):
            # A sector of that append which missed the disk reads as zeros, which no record has.
            if b"\0" in line and line_number > max(1, len(lines) - _MAX_APPEND_LINE_COUNT):
                return
            try:
                self.apply(msgspec.json.decode(line, type=Header if line_number == 1 else _Record))
            except (ValueError, RecursionError) as error:
                raise NodeStateError(f"{self._path}, line {line_number}: {error}") from None


def _encode(*records: _Record) -> bytes:
    return msgspec.json.Encoder().encode_lines(records)
