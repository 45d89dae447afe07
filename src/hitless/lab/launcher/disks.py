"""Faults of a node's disk. These run in the lab's mount namespace."""

import asyncio
import os
import shutil
from pathlib import Path

from hitless.lab.description import LabNode
from hitless.lab.launcher.commands import run_program
from hitless.linux import libc

_FILLER_FILE = "filler"


def _get_old_disk(node: LabNode) -> Path:
    return Path(node.directory, "old-disk")


async def save_disk(node: LabNode) -> None:
    await run_program("cp", "-aT", "--sparse=always", node.disk_directory, _get_old_disk(node))


async def replace_disk(node: LabNode, disk: str) -> None:
    """`disk` is "intact", "empty", or "old" for what `save_disk` copied."""
    if disk != "intact":
        for path in list(node.disk_directory.iterdir()):
            await asyncio.to_thread(shutil.rmtree if path.is_dir() else os.unlink, path)
    if disk == "old":
        await run_program("cp", "-aT", _get_old_disk(node), node.disk_directory)


async def mount_limited_disk(node: LabNode) -> None:
    """Move the disk's content to a tmpfs, which can be filled without filling the machine's."""
    if not node.disk_directory.is_mount():
        content = node.disk_directory.rename(Path(node.directory, "initial-disk"))
        node.disk_directory.mkdir()
        libc.mount("tmpfs", str(node.disk_directory), "tmpfs", data="mode=755")
        await run_program("cp", "-aT", content, node.disk_directory)


def fill_disk(node: LabNode) -> None:
    """Shrink the tmpfs to a little more than it holds, and take the rest."""
    used_bytes = shutil.disk_usage(node.disk_directory).used
    _resize_disk(node, str(used_bytes + (32 << 20)))
    with open(node.disk_directory / _FILLER_FILE, "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            return


def free_disk(node: LabNode) -> None:
    _resize_disk(node, "50%")
    (node.disk_directory / _FILLER_FILE).unlink(missing_ok=True)


def _resize_disk(node: LabNode, size: str) -> None:
    libc.mount("tmpfs", str(node.disk_directory), flags=libc.MS_REMOUNT, data=f"size={size}")
