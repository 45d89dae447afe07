"""Keeps the latest valid content of a set of PEM files in memory."""

import codecs
import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Generic, TypeVar

from hitless.rpc.warning_throttle import WarningThrottle

T = TypeVar("T")
Contents = Mapping[str, bytes]  # By path.
# Unchanged files can become valid, for example once the clock reaches their start of validity.
_RETRY_INTERVAL_S = 1.0
_log = logging.getLogger(__name__)
_warnings = WarningThrottle(_log)


def read_pem_files(paths: Sequence[str]) -> Contents:
    """Drops a byte order mark, and empty lines, which would end a command to HAProxy."""
    contents = {}
    for path in paths:
        try:
            lines = Path(path).read_bytes().removeprefix(codecs.BOM_UTF8).splitlines()
        except OSError as error:
            raise OSError(f"cannot load {path}: {error.strerror}") from None
        contents[path] = b"".join(line + b"\n" for line in lines if line.strip())
    return contents


@contextlib.contextmanager
def open_in_memory(content: bytes) -> Iterator[str]:
    """Yield a path, since the ssl module loads a key only from a file."""
    with open(os.memfd_create("pem"), "wb", buffering=0) as file:
        file.write(content)
        yield f"/proc/self/fd/{file.fileno()}"


class PemFiles(Generic[T]):
    """`verify` receives new contents and the details in use, and refuses them with OSError.

    The first contents are used unverified. That saves 5 ms at each start of a process, and a
    handshake names their defect.
    """

    def __init__(self, paths: Sequence[str], verify: Callable[[Contents, T | None], T]) -> None:
        self.error = ""  # Why `verify` has refused the files' latest change.
        self._paths = paths
        self._verify = verify
        self._lock = threading.RLock()  # Migration streams connect from their own threads.
        self._retry_at = 0.0
        self._versions = self._get_versions()
        self._contents = read_pem_files(paths)
        self._details: T | None = None

    def load_contents(self) -> Contents:
        """Return the same object until the files have other, valid contents."""
        with self._lock:
            versions = self._get_versions()
            if versions != self._versions or (self.error and time.monotonic() >= self._retry_at):
                self._versions = versions
                self._reload_files()
            return self._contents

    def get_details(self) -> T:
        """Of the contents in use. Raises OSError if those are the first ones, and invalid."""
        with self._lock:
            if self._details is None:
                self._details = self._verify(self._contents, None)
            return self._details

    def _reload_files(self) -> None:
        with contextlib.suppress(OSError):
            self.get_details()
        try:
            contents = read_pem_files(self._paths)
            self._details = self._verify(contents, self._details)
        except OSError as error:
            self.error, self._retry_at = str(error), time.monotonic() + _RETRY_INTERVAL_S
            _warnings.log_warning(f"keeping the previous certificate: {error}")
            return
        self.error = ""
        if contents != self._contents:
            self._contents = contents
            _log.info("reloaded %s", ", ".join(self._paths))

    def _get_versions(self) -> list[tuple[int, int, int]]:
        try:
            return [(s.st_ino, s.st_ctime_ns, s.st_size) for s in map(os.stat, self._paths)]
        except OSError:
            return []
