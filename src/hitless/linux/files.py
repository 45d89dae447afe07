"""Atomic, durable file replacement."""

import os
from pathlib import Path


def write_file(path: Path, content: bytes, *, mode: int = 0o600, sync: bool = True) -> None:
    """Replace `path` atomically. With `sync`, the new content survives a power loss."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
    try:
        with open(
            os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb"
        ) as file:
            file.write(content)
            file.flush()
            if sync:
                os.fsync(file.fileno())
        os.replace(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    if sync:
        sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
