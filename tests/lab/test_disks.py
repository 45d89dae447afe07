import os
import subprocess
import sys
import time

from hitless_lab.description import LabNode
from hitless_lab.launcher import disks
from hitless_lab.launcher.commands import compile_library


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


async def test_old_disk_is_the_last_saved_state(tmp_path):
    node = LabNode("control-0", "control", str(tmp_path), {})
    directory = node.disk_directory / "data"
    (directory / "removed").mkdir(parents=True)
    for name in ("changed", "renamed", "removed/file"):
        (directory / name).write_text("first")
        os.utime(directory / name, (1, 1))
    await disks.save_disk(node)
    (directory / "changed").write_text("second")
    (directory / "renamed").rename(directory / "new-name")
    (directory / "removed/file").unlink()
    await disks.save_disk(node)
    (directory / "changed").write_text("third")
    (directory / "added").write_text("third")

    await disks.replace_disk(node, "old")

    assert read_files(directory) == {"changed": "second", "new-name": "first"}


def test_syncs_of_all_processes_share_the_rate(tmp_path):
    node = LabNode("control-0", "control", str(tmp_path), {})
    node.config_directory.mkdir()
    queue_path, library_path = node.config_directory / "sync-queue", tmp_path / "slow_disk.so"
    queue_path.touch()
    compile_library(disks.SLOW_DISK_SOURCE, library_path, f'-DQUEUE_FILE="{queue_path}"')
    disks.set_sync_rate(node, 5)
    program = "import os; fd = os.memfd_create(''); os.fsync(fd); os.fdatasync(fd)"
    command, environment = [sys.executable, "-c", program], {"LD_PRELOAD": str(library_path)}

    started = time.monotonic()
    processes = [subprocess.Popen(command, env=environment) for _ in range(3)]

    assert [process.wait() for process in processes] == [0] * 3
    assert time.monotonic() - started >= 6 / 5
