"""The attachments on disk, in one file for each format version.

Until contract, a release also writes its predecessor's format, and writes it first. So a rollback
finds a current file even if the newer process crashed. Saving deletes the files of all other
versions, so the newest readable file is always current.
"""

import logging
from collections.abc import Iterable
from pathlib import Path

from hitless.linux.files import sync_directory, write_file
from hitless_cloud.compat.codec import Codec, UnreadableFormatError
from hitless_cloud.services.storage.messages import AttachmentList

_STEM = "attachments.v"
_log = logging.getLogger(__name__)


class StateFiles:
    def __init__(self, directory: Path, codec: Codec) -> None:
        self._directory = directory
        self._codec = codec

    def load(self) -> AttachmentList:
        """Without a readable file the list is empty, and the compute agent attaches again."""
        for version in sorted(self._codec.formats_by_version, reverse=True):
            path = self._get_path(version)
            try:
                return self._codec.decode(path.read_bytes(), AttachmentList, version)
            except FileNotFoundError:
                continue
            except UnreadableFormatError as error:
                _log.error("ignoring %s: %s", path, error)
        return AttachmentList(())

    def save(self, attachments: AttachmentList, contracted: int) -> None:
        """`contracted` is the oldest release that a rollback can return to."""
        self._directory.mkdir(parents=True, exist_ok=True)  # The disk may have been replaced.
        newest = self._codec.newest_version
        versions = [
            v for v in sorted(self._codec.formats_by_version) if v >= min(contracted, newest)
        ]
        self._delete(v for v in self._list_versions() if v > newest)
        for version in versions:
            write_file(self._get_path(version), self._codec.encode(attachments, version))
        self._delete(v for v in self._list_versions() if v < versions[0])

    def _get_path(self, version: int) -> Path:
        return self._directory / f"{_STEM}{version}"

    def _list_versions(self) -> list[int]:
        suffixes = (path.name.removeprefix(_STEM) for path in self._directory.glob(f"{_STEM}*"))
        return [int(suffix) for suffix in suffixes if suffix.isdecimal()]

    def _delete(self, versions: Iterable[int]) -> None:
        for version in versions:
            self._get_path(version).unlink()
            sync_directory(self._directory)
