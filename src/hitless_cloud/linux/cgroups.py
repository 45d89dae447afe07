"""Control groups of the CPU controller, in cgroup v1 or v2.

In v2 the groups are threaded, so a group may have both processes and children, as in v1. Otherwise
systemd could not restart a unit whose group has children.
"""

import contextlib
import os
from typing import NamedTuple

DEFAULT_WEIGHT = 100  # Of a thread with nice 0.
MAX_WEIGHT = 10_000
_DEFAULT_SHARES = 1024  # DEFAULT_WEIGHT in v1.


def compute_weight(nice: int) -> int:
    """Return the weight of a group that competes like one thread with this `nice` value."""
    return round(DEFAULT_WEIGHT * 1.25**-nice)


class ControlGroup(NamedTuple):
    """Methods raise OSError. A relative `path` starts at `directory_descriptor`."""

    path: str
    is_unified: bool  # cgroup v2.
    directory_descriptor: int | None = None

    def get_child(self, name: str) -> "ControlGroup":
        return self._replace(path=f"{self.path}/{name}")

    def create_child(self, name: str, weight: int) -> "ControlGroup":
        """An existing child only gets the new `weight`."""
        child = self.get_child(name)
        with contextlib.suppress(FileExistsError):
            os.mkdir(child.path, 0o755, dir_fd=self.directory_descriptor)
        if self.is_unified:
            child._write_file("cgroup.type", "threaded")
            self._write_file("cgroup.subtree_control", "+cpu")
        child.set_weight(weight)
        return child

    def set_weight(self, weight: int) -> None:
        weight = min(weight, MAX_WEIGHT)
        if self.is_unified:
            self._write_file("cpu.weight", weight)
        else:
            self._write_file("cpu.shares", weight * _DEFAULT_SHARES // DEFAULT_WEIGHT)

    def add_process(self, pid: int) -> None:
        """Move every thread of `pid`. Blocks for an RCU grace period, with a global lock."""
        self._write_file("cgroup.procs", pid)

    def add_calling_thread(self) -> None:
        """Unlike `add_process`, this waits for no grace period."""
        self._write_file("cgroup.threads" if self.is_unified else "tasks", 0)

    def open_directory(self) -> "ControlGroup":
        """Return this group in a form that can create children after a change of the root."""
        return ControlGroup(".", self.is_unified, os.open(self.path, os.O_PATH))

    def list_children(self) -> list[str]:
        with os.scandir(self.path) as entries:
            return [entry.name for entry in entries if entry.is_dir()]

    def remove_tree(self) -> None:
        """Remove this group and its descendants, except those that still have a process."""
        for path, _, _ in os.walk(self.path, topdown=False):
            with contextlib.suppress(OSError):
                os.rmdir(path)

    def is_root(self) -> bool:
        """Whether this is the machine's root group, and not only that of a cgroup namespace."""
        if self.is_unified:
            return not os.path.exists(f"{self.path}/cgroup.type")
        return os.path.exists(f"{self.path}/release_agent")

    def find_root(self) -> "ControlGroup | None":
        """Return the machine's root group, or None if it is not mounted, as in a container."""
        group = self
        while not os.path.ismount(group.path):
            group = group._replace(path=os.path.dirname(group.path))
        return group if group.is_root() else None

    def _write_file(self, name: str, value: object) -> None:
        descriptor = os.open(f"{self.path}/{name}", os.O_WRONLY, dir_fd=self.directory_descriptor)
        try:
            os.write(descriptor, str(value).encode())
        finally:
            os.close(descriptor)


def find_own_group() -> ControlGroup | None:
    """Return the caller's group, or None if it has no CPU controller or is not writable."""
    entries = [line.split(":", 2) for line in _read_lines("/proc/thread-self/cgroup")]
    paths = {name: path for _, names, path in entries for name in names.split(",")}
    is_unified = "cpu" not in paths
    own_path = paths.get("" if is_unified else "cpu")
    for line in _read_lines("/proc/self/mountinfo") if own_path else ():
        _, _, _, root, mount_point, *_, file_system, _, options = line.split(" ")
        has_cpu = file_system == "cgroup" and "cpu" in options.split(",")
        if file_system == "cgroup2" if is_unified else has_cpu:
            relative_path = os.path.relpath(own_path or "/", root)
            path = os.path.normpath(f"{mount_point}/{relative_path}")
            if relative_path.startswith("..") or not os.access(path, os.W_OK):
                continue
            if is_unified and "cpu" not in _read_lines(f"{path}/cgroup.controllers", " "):
                return None
            return ControlGroup(path, is_unified)
    return None


def _read_lines(path: str, separator: str = "\n") -> list[str]:
    """Return no line for a file that does not exist, as in a kernel without control groups."""
    with contextlib.suppress(FileNotFoundError), open(path, errors="surrogateescape") as file:
        return list(filter(None, file.read().rstrip("\n").split(separator)))
    return []
