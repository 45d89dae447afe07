"""Faults of a node's disk. These run in the lab's mount namespace."""

import asyncio
import os
import shutil
import struct
from pathlib import Path

from hitless_cloud.linux import libc
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher.commands import install_library, run_program
from hitless_lab.launcher.node_init import NODE_MOUNT

SLOW_DISK_SOURCE = Path(__file__).with_name("slow_disk.c")
_FILLER_FILE = "filler"
_REFILL_INTERVAL_S = 0.1
_SYNC_QUEUE_FILE = "sync-queue"


def _get_old_disk(node: LabNode) -> Path:
    return Path(node.directory, "old-disk")


async def save_disk(node: LabNode) -> None:
    """Bring the copy of the disk up to date. Only files that have changed are copied."""
    await run_program("cp", "-auT", "--sparse=always", node.disk_directory, _get_old_disk(node))
    await asyncio.to_thread(_remove_extra_entries, _get_old_disk(node), node.disk_directory)


def _remove_extra_entries(copy: Path, original: Path) -> None:
    original_names = set(os.listdir(original))
    for entry in list(os.scandir(copy)):
        is_directory = entry.is_dir(follow_symlinks=False)
        if entry.name not in original_names:
            (shutil.rmtree if is_directory else os.unlink)(entry.path)
        elif is_directory:
            _remove_extra_entries(copy / entry.name, original / entry.name)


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
    _take_free_space(node)


async def keep_disk_full(node: LabNode) -> None:
    """Take the space that the node frees, as when it deletes a release, until cancelled."""
    while True:
        await asyncio.sleep(_REFILL_INTERVAL_S)
        _take_free_space(node)


def _take_free_space(node: LabNode) -> None:
    with open(node.disk_directory / _FILLER_FILE, "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            return


def free_disk(node: LabNode) -> None:
    _resize_disk(node, "50%")
    (node.disk_directory / _FILLER_FILE).unlink(missing_ok=True)


def install_sync_queue(description: LabDescription, node: LabNode) -> list[str]:
    """Return the libraries that the node's programs must preload."""
    if not description.scenario.uses_action("slow_disk"):
        return []
    path = node.config_directory / _SYNC_QUEUE_FILE
    path.touch()
    path.chmod(0o666)  # The programs of every user update it.
    set_sync_rate(node, 0)
    definition = f'-DQUEUE_FILE="{NODE_MOUNT}/config/{_SYNC_QUEUE_FILE}"'
    return [install_library(description, node, SLOW_DISK_SOURCE, definition)]


def set_sync_rate(node: LabNode, syncs_per_s: float) -> None:
    """0 removes the limit."""
    with open(node.config_directory / _SYNC_QUEUE_FILE, "r+b") as file:
        file.write(struct.pack("2q", round(1e9 / syncs_per_s) if syncs_per_s else 0, 0))


def _resize_disk(node: LabNode, size: str) -> None:
    libc.mount("tmpfs", str(node.disk_directory), flags=libc.MS_REMOUNT, data=f"size={size}")
