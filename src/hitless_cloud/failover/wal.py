"""The files of pg_wal, and the history files that make a timeline's ID equal its epoch.

PostgreSQL promotes onto the first ID without a history file, and a standby fetches the file of each
ID up to its primary's. So an epoch that is no ancestor has an empty file.
"""

import itertools
import os
import re
import struct
from pathlib import Path
from typing import NamedTuple

from hitless.linux.files import sync_directory, write_file
from hitless_cloud.failover.config import REPLAY_LIMITS
from hitless_cloud.failover.programs import ProgramError, run_program
from hitless_cloud.failover.status import Position, format_lsn

_PAGE_ADDRESS = struct.Struct("8xQ")  # xlp_pageaddr in XLogPageHeaderData.
_SEGMENT_PATTERN = "[0-9A-F]" * 24


class ControlData(NamedTuple):
    system_id: int
    timeline: int  # Recovery has reached this one at least.
    segment_bytes: int
    page_bytes: int
    replay_limits: dict[str, int]
    checkpoint_lsn: int
    consistent_lsn: int | None  # Replay must reach it. None while a clone's end is unknown.


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _is_written(segment: Path) -> bool:
    try:
        with open(segment, "rb") as file:
            return any(file.read(2))
    except FileNotFoundError:
        return False


class WalDirectory:
    def __init__(self, data_directory: Path, bin_directory: Path) -> None:
        self._data_directory = data_directory
        self._bin_directory = bin_directory
        self._path = data_directory / "pg_wal"
        self.control = ControlData(0, 0, 0, 0, {}, 0, None)

    async def read_control_data(self) -> None:
        output = await run_program(self._bin_directory / "pg_controldata", self._data_directory)
        fields = dict(line.partition(":")[::2] for line in output.splitlines())
        timelines = ("Latest checkpoint's TimeLineID", "Min recovery ending loc's timeline")
        self.control = ControlData(
            int(fields["Database system identifier"]),
            max(int(fields[name]) for name in timelines),
            int(fields["Bytes per WAL segment"]),
            int(fields["WAL block size"]),
            {name: int(fields[label]) for name, label in REPLAY_LIMITS.items()},
            parse_lsn(fields["Latest checkpoint location"]),
            None
            if parse_lsn(fields["Backup start location"])
            else parse_lsn(fields["Minimum recovery ending location"]),
        )

    def get_newest_timeline(self) -> int:
        return max((int(path.stem, 16) for path in self._path.glob("*.history")), default=1)

    def read_ancestors(self, timeline: int) -> tuple[Position, ...]:
        if timeline == 1:
            return ()
        rows = (line.split() for line in self._get_history_path(timeline).read_text().splitlines())
        return tuple(Position(int(row[0]), parse_lsn(row[1])) for row in rows if row)

    def get_oldest_lsn(self) -> int:
        name = min(path.name[8:] for path in self._path.glob(_SEGMENT_PATTERN))
        return (int(name[:8], 16) << 32) + int(name[8:], 16) * self.control.segment_bytes

    async def has_record(self, position: Position) -> bool:
        """Return whether a complete record begins at `position`."""
        return "rmgr:" in await self._dump_records(position, "--limit=1")

    async def find_consistent_end(self, timeline: int) -> Position | None:
        """Return where replay ends, or None if the log ends before the data is consistent."""
        fork_lsns = (end.lsn for end in self.read_ancestors(timeline))
        start = Position(timeline, max([self.control.checkpoint_lsn, *fork_lsns]))
        match = re.search(r"between \S+ and (\S+):", await self._dump_records(start, "--stats"))
        if match is None or self.control.consistent_lsn is None:
            return None
        end = Position(timeline, parse_lsn(match[1]))
        return end if end.lsn >= self.control.consistent_lsn else None

    async def _dump_records(self, position: Position, option: str) -> str:
        """Return pg_waldump's output for the complete records from `position`."""
        # Without their names, pg_waldump fails on any blank segment and waits for a missing one.
        lsns = itertools.count(position.lsn, self.control.segment_bytes)
        paths = (self._get_segment_path(Position(position.timeline, lsn)) for lsn in lsns)
        segments = list(itertools.takewhile(_is_written, paths))
        if not segments:
            return ""
        try:
            return await run_program(
                *(self._bin_directory / "pg_waldump", option),
                *(f"--start={format_lsn(position.lsn)}", segments[0], segments[-1]),
            )
        except ProgramError as error:
            if "could not find a valid record" in str(error) or "error in WAL record" in str(error):
                return error.output
            raise

    async def is_timeline_reached(self, timeline: int) -> bool:
        """Return whether the log has a record of `timeline`, and not only its history file."""
        if timeline <= self.control.timeline:
            return True
        ancestors = self.read_ancestors(timeline)
        return bool(ancestors) and await self.has_record(Position(timeline, ancestors[-1].lsn))

    async def remove_unreached_timelines(self) -> None:
        """Call while PostgreSQL is stopped.

        It would prefer such a timeline's first segment, which may end before acknowledged records
        of the previous timeline, and would make that timeline the parent of a promotion.
        """
        while not await self.is_timeline_reached(timeline := self.get_newest_timeline()):
            for path in self._path.glob(f"{timeline:08X}{'?' * 16}"):
                path.unlink()
            self._get_history_path(timeline).unlink()
        sync_directory(self._path)

    def has_split_record(self, end: Position) -> bool:
        """Return whether an incomplete record at the log's `end` may reach the next segment.

        A standby would ask a later timeline for that segment, skip the one in which it forks, and
        crash.
        """
        size, page_size = self.control.segment_bytes, self.control.page_bytes
        if not _is_written(path := self._get_segment_path(end)):
            return False
        with open(path, "rb") as file:
            header = os.pread(file.fileno(), _PAGE_ADDRESS.size, size - page_size)
            # A promotion fills the rest of its first segment with copies of the fork's page.
            last_page_lsn = (end.lsn // size + 1) * size - page_size
            is_last_page_current = _PAGE_ADDRESS.unpack(header)[0] == last_page_lsn
            return is_last_page_current and any(os.pread(file.fileno(), size, end.lsn % size))

    def erase_split_record(self, end: Position) -> None:
        """Call while PostgreSQL is stopped. No commit depends on an incomplete record."""
        offset = end.lsn % self.control.segment_bytes
        with open(self._get_segment_path(end), "r+b") as file:
            os.pwrite(file.fileno(), bytes(self.control.segment_bytes - offset), offset)

    def reserve_timelines(self, epoch: int) -> None:
        """Make `epoch` the ID of the next promotion. A clone lacks its ancestors' files too."""
        ancestors = self.read_ancestors(self.get_newest_timeline())
        lines = [f"{end.timeline}\t{format_lsn(end.lsn)}\n" for end in ancestors]
        contents = {end.timeline: "".join(lines[:index]) for index, end in enumerate(ancestors)}
        for timeline in range(2, epoch):
            if not (path := self._get_history_path(timeline)).exists():
                content = contents.get(timeline, "").encode()
                write_file(path, content, sync=bool(content))

    def _get_history_path(self, timeline: int) -> Path:
        return self._path / f"{timeline:08X}.history"

    def _get_segment_path(self, position: Position) -> Path:
        high, low = divmod(position.lsn, 1 << 32)
        index = low // self.control.segment_bytes
        return self._path / f"{position.timeline:08X}{high:08X}{index:08X}"
