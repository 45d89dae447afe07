"""A member's durable state: the promised epoch, and the data directory that a clone replaces."""

import asyncio
import os
import shutil
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import BinaryIO

from hitless.linux.files import sync_directory, write_file

_MIN_FREE_BYTES = 4 << 20
_EPOCH_FORMAT = "hitless database epoch, format 1: {:020d}\n"


class DataReplacedError(Exception):
    """Ends the agent. Its successor assumes, as after any restart, that the disk is old."""


class Disk:
    def __init__(self, data_directory: Path) -> None:
        self._data = data_directory
        self._epoch_path = self._get_sibling("epoch")
        self._replacement = self._get_sibling("new")
        self._previous = self._get_sibling("previous")
        self._control_file: BinaryIO | None = None  # Open, so that its inode is not reused.
        self.greatest_lsn = 0

    def read_epoch(self) -> int:
        try:
            content = self._epoch_path.read_text()
        except FileNotFoundError:
            return 0
        digits = content.strip().rpartition(" ")[2]
        if not digits.isdecimal() or content != _EPOCH_FORMAT.format(int(digits)):
            raise ValueError(f"{self._epoch_path}: {content[:80]!r} is not an epoch of format 1")
        return int(digits)

    def write_epoch(self, epoch: int) -> None:
        """Overwrites one sector, which is atomic and needs no free space."""
        content = _EPOCH_FORMAT.format(epoch).encode()
        if not self._epoch_path.exists():
            write_file(self._epoch_path, content)
            return
        with open(self._epoch_path, "r+b", buffering=0) as file:
            file.write(content)
            os.fdatasync(file.fileno())

    def exercise(self) -> None:
        """Take as long as a commit takes on this disk."""
        descriptor = os.open(self._get_sibling("probe"), os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        with open(descriptor, "wb", buffering=0) as file:
            file.write(b"\n")

    def check_continuity(self, lsn: int, *, is_end: bool = True) -> None:
        """Raise DataReplacedError unless the log, which reaches `lsn`, is the one seen so far."""
        path = self._data / "global/pg_control"
        if self._control_file is None and path.exists():
            self._control_file = path.open("rb")
        is_same_file = self._control_file is None or (
            path.exists() and os.path.samestat(os.fstat(self._control_file.fileno()), path.stat())
        )
        if not is_same_file or (is_end and lsn < self.greatest_lsn):
            raise DataReplacedError(f"{self._data} was emptied or replaced while its agent ran")
        self.greatest_lsn = max(lsn, self.greatest_lsn)

    def is_full(self) -> bool:
        return shutil.disk_usage(self._data.parent).free < _MIN_FREE_BYTES

    def has_data(self) -> bool:
        return self._data.exists() and any(self._data.iterdir())

    def has_replacement(self) -> bool:
        return self._replacement.exists()

    async def build_replacement(self, fill: Callable[[Path], Awaitable[None]]) -> None:
        """`fill` writes and syncs a new data directory. The current one stays valid meanwhile."""
        for path in (self._previous, *self._data.parent.glob(f"{self._data.name}.partial-*")):
            await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)
        # Unique, because a killed agent's pg_basebackup may still be writing.
        partial = tempfile.mkdtemp(prefix=f"{self._data.name}.partial-", dir=self._data.parent)
        try:
            await fill(Path(partial))
        except OSError:
            await asyncio.to_thread(shutil.rmtree, partial, ignore_errors=True)
            raise
        os.rename(partial, self._replacement)

    def install_replacement(self) -> None:
        """Call while PostgreSQL is stopped. It finishes an installation that a crash cut off."""
        if self.has_replacement():
            sync_directory(self._data.parent)
            if self._data.exists():
                shutil.rmtree(self._previous, ignore_errors=True)
                self._data.rename(self._previous)
            self._replacement.rename(self._data)
            if self._control_file is not None:
                self._control_file.close()
            self._control_file, self.greatest_lsn = None, 0
            sync_directory(self._data.parent)

    def _get_sibling(self, suffix: str) -> Path:
        return self._data.with_name(f"{self._data.name}.{suffix}")
