"""Gets the history files of skipped timelines into an operator's WAL archive.

A restore looks for the latest timeline at consecutive IDs, and ends silently at the first gap. The
archive may already have such a file, from a primary that was deposed before its first commit. An
`archive_command` must refuse to overwrite it, and PostgreSQL would then archive nothing else.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path


class HistoryArchive:
    def __init__(self, wal_directory: Path) -> None:
        self._wal_directory = wal_directory
        self._directory = wal_directory / "archive_status"
        self._retried_names: set[str] = set()

    def queue_timelines(self, timelines: Iterable[int]) -> None:
        for timeline in timelines:
            (self._directory / f"{timeline:08X}.history.ready").touch()

    def is_pending(self) -> bool:
        return any(self._directory.glob("*.history.ready")) or bool(self._list_deferred())

    def record_failure(self, name: str) -> None:
        """Let the other files go first. If they succeed and this one fails again, it exists."""
        with contextlib.suppress(FileNotFoundError):
            if name.endswith(".history") and not (self._wal_directory / name).stat().st_size:
                state = "done" if name in self._retried_names else "deferred"
                (self._directory / f"{name}.ready").rename(self._directory / f"{name}.{state}")

    def record_success(self) -> None:
        for path in self._list_deferred():
            self._retried_names.add(path.stem)
            path.rename(path.with_suffix(".ready"))

    def _list_deferred(self) -> list[Path]:
        return list(self._directory.glob("*.history.deferred"))
