"""The node agent's end of a resumable transfer of a bundle. `transfers.py` is the leader's."""

import hashlib
import os
from pathlib import Path

from hitless.linux.files import Buffer, add_path_to_errors, map_file
from hitless.protocol.bundle import MAX_BUNDLE_BYTES
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.node_messages import BundleChunk


class BundleUpload:
    """Holds one partial bundle, named by its digest. Its methods block on the disk.

    Nothing is synced. The digest of the complete file reveals what a power loss has damaged.
    """

    def __init__(self, state_directory: str) -> None:
        self._directory = Path(state_directory)

    def append_chunk(self, chunk: BundleChunk) -> int:
        """Store `chunk` if it continues the file, and return how many bytes the file has."""
        if not chunk.offset + len(chunk.data) <= chunk.bundle_bytes <= MAX_BUNDLE_BYTES:
            raise NodeRefusedError(
                f"{len(chunk.data)} bytes at offset={chunk.offset} exceed"
                f" bundle_bytes={chunk.bundle_bytes}, or that exceeds {MAX_BUNDLE_BYTES}"
            )
        path = self._directory / f"upload-{chunk.digest}"
        for other_path in set(self._directory.glob("upload-*")) - {path}:
            other_path.unlink()
        try:
            with add_path_to_errors(path), open(path, "a+b") as file:
                if file.tell() == chunk.offset:
                    file.write(chunk.data)
                if file.tell() >= chunk.bundle_bytes:
                    file.seek(0)
                    if hashlib.file_digest(file, "sha256").hexdigest() != chunk.digest:
                        file.truncate(0)
                return file.seek(0, os.SEEK_END)
        except OSError:
            path.unlink(missing_ok=True)  # The services may need the space.
            raise

    def take_bundle(self, digest: str) -> Buffer:
        """Return the uploaded bytes, and delete their file."""
        for path in self._directory.glob("upload-*"):
            if path.name == f"upload-{digest}":
                with open(path, "rb") as file:
                    path.unlink()
                    return map_file(file)
        raise NodeRefusedError(f"no bundle with digest={digest!r} was uploaded")
