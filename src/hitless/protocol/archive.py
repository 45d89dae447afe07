"""The files of a bundle's ZIP archive, which are inflated on demand."""

import contextlib
import io
import lzma
import os
import zipfile
import zlib
from collections.abc import Iterator, Mapping

_ARCHIVE_ERRORS = (
    *(zipfile.BadZipFile, zlib.error, lzma.LZMAError),
    *(RuntimeError, ValueError, OSError, EOFError),
)
_BLOCK_BYTES = 1 << 20


class BundleError(ValueError):
    pass


class _BufferReader(io.RawIOBase):
    """Unlike BytesIO, it does not copy the buffer."""

    def __init__(self, buffer: memoryview) -> None:
        self._buffer = buffer
        self._position = 0

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if (position := offset + (0, self._position, len(self._buffer))[whence]) < 0:
            raise OSError(f"position {position} precedes the archive")
        self._position = position
        return position

    def read(self, size: int = -1) -> bytes:
        content = bytes(self._buffer[self._position :][: size if size >= 0 else None])
        self._position += len(content)
        return content


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except _ARCHIVE_ERRORS as error:
        raise BundleError(f"invalid archive: {error}") from None


class ArchiveFiles(Mapping[str, bytes]):
    """Contents by path. Every method raises BundleError for a damaged archive."""

    def __init__(self, archive: memoryview) -> None:
        with _convert_errors():
            self._archive = zipfile.ZipFile(_BufferReader(archive))
        self.entries = [entry for entry in self._archive.infolist() if not entry.is_dir()]
        self._entries_by_path = {entry.filename: entry for entry in self.entries}

    def __getitem__(self, path: str) -> bytes:
        return b"".join(self.read_blocks(path))

    def __contains__(self, path: object) -> bool:
        return path in self._entries_by_path

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries_by_path)

    def __len__(self) -> int:
        return len(self._entries_by_path)

    def read_blocks(self, path: str) -> Iterator[bytes]:
        entry = self._entries_by_path[path]
        with _convert_errors(), self._archive.open(entry) as file:
            # Without a size, zipfile inflates all data, whatever size the entry declares.
            while block := file.read(_BLOCK_BYTES):
                yield block
