"""What a member publishes. Members exchange nothing else."""

from typing import Literal, NamedTuple

import msgspec

Role = Literal["starting", "waiting", "candidate", "primary", "cloning", "standby"]


class Position(NamedTuple):
    """The end of a log. A timeline's ID is the epoch of the primary that wrote it."""

    timeline: int
    lsn: int

    def __str__(self) -> str:
        return f"{format_lsn(self.lsn)} on timeline {self.timeline}"


EMPTY = Position(0, 0)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


class PrimaryLog(msgspec.Struct, frozen=True):
    ancestors: tuple[Position, ...]  # Where the log leaves each earlier timeline.
    oldest_lsn: int  # WAL before it has been removed.


class Status(msgspec.Struct, frozen=True):
    name: str
    members: tuple[str, ...]  # Sorted.
    epoch: int = 0  # Durably promised: the member acknowledges and leads no earlier one again.
    role: Role = "starting"
    is_voter: bool = False  # Its disk is known to hold all that it has promised and acknowledged.
    is_informed: bool = False  # Since its start, it has adopted every other member's epoch.
    position: Position | None = None  # Only while the log cannot change.
    log: PrimaryLog | None = None  # Only of a primary that is ready for standbys.
    system_id: int = 0  # PostgreSQL's identifier of the cluster; 0 without data.
    needs_primary: bool = False
    is_deposed: bool = False  # It was the primary recently, so the others go first.
    is_disk_full: bool = False  # A commit can succeed although no table can grow.
    problem: str = ""
    wait_reason: str = ""  # Why the database cannot commit, as this member sees it.
