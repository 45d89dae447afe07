"""Atomic, durable file replacement, and files that hold a secret."""

import contextlib
import mmap
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import IO

Buffer = bytes | mmap.mmap


@contextlib.contextmanager
def add_path_to_errors(path: Path) -> Iterator[None]:
    """An error of write(2) or fsync(2), such as ENOSPC, does not name the file."""
    try:
        yield
    except OSError as error:
        error.filename = str(path)
        raise


def write_file(path: Path, content: Buffer, *, mode: int = 0o600, sync: bool = True) -> None:
    """Replace `path` atomically. With `sync`, the new content survives a power loss."""
    temporary_path = path.with_name(f".{path.name}.{threading.get_native_id()}")
    try:
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        with add_path_to_errors(path), open(os.open(temporary_path, flags, mode), "wb") as file:
            file.write(content)
            file.flush()
            if sync:
                os.fsync(file.fileno())
        os.replace(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    if sync:
        sync_directory(path.parent)


def map_file(file: IO[bytes]) -> Buffer:
    """Return the content of `file` without a copy. It outlives `file`, which must not change."""
    file.flush()
    if not os.fstat(file.fileno()).st_size:
        return b""
    return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


def read_secret(path: str) -> str:
    """Return the one line in `path`. The OSError for any other content does not quote it."""
    secret = Path(path).read_text(encoding="utf-8-sig", errors="replace").strip()
    if not secret or not secret.isprintable() or "\ufffd" in secret:
        raise OSError(f"{path}: expected one line of printable UTF-8 text")
    return secret


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
