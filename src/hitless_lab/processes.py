"""A lab's processes, from the kernel's process table. PIDs are as the caller sees them."""

import contextlib
import fcntl
import os
import re
from pathlib import Path

import msgspec

from hitless_lab.description import LabDescription, LabNode

_NS_GET_PARENT = 0xB702
_SERVICE_COMMAND = re.compile(rb"\0-m\0hitless(?:_cloud)?\.releases\.v\d+\.(\w+)\0")
# The extracted bundle that a service imports from, in a directory named RELEASE-DIGEST.
_BUNDLE_PATH = re.compile(rb"(?:\A|\0)PYTHONPATH=[^\0:]*/([^\0/]+)-[0-9a-f]{16}/python\.zip")
_OTHER_COMMANDS = {
    "node_agent": re.compile(rb"[\0/]hitless\0node\0serve\0"),
    "descriptor_holder": re.compile(rb"\0-m\0hitless\.node\.(?:supervision\.)?holder\0"),
    "server": re.compile(rb"[\0/]hitless\0server\0"),
    "database_agent": re.compile(rb"\.failover\.service\0|/hitless\0database\0serve\0"),
    **{
        name: re.compile(rb"\A([^\0]*/)?%s\0" % name.encode())
        for name in ("postgres", "haproxy", "nbdkit")
    },
}


class LabProcess(msgspec.Struct, frozen=True):
    node: str
    pid: int
    start_ticks: int  # With `pid`, identifies the process.
    # A release's component, "guest", a key of _OTHER_COMMANDS, or "" for any other process.
    component: str
    release: str | None = None  # Its name.
    guest_id: str = ""
    guest_address: str = ""  # Private.


class ProcessListing:
    """The PIDs in /proc. Each process has its own inode there, which reveals a reused PID."""

    def __init__(self) -> None:
        self._inodes: dict[str, int] = {}

    def __contains__(self, pid: int) -> bool:
        return str(pid) in self._inodes

    def list_new_pids(self) -> list[int]:
        """Return the processes since the previous call, and any whose inode the kernel evicted."""
        previous, self._inodes = self._inodes, {e.name: e.inode() for e in os.scandir("/proc")}
        return [int(name) for name, _ in self._inodes.items() - previous.items() if name.isdigit()]


class ProcessTable:
    def __init__(self, description: LabDescription) -> None:
        self._nodes_by_namespace: dict[int, str] = {}
        self.refresh_nodes(description)

    def refresh_nodes(self, description: LabDescription) -> None:
        """Learn the nodes' PID namespaces, which change at each boot. One stat for each node."""
        self._nodes_by_namespace.clear()
        for node in description.get_local_nodes():
            with contextlib.suppress(OSError):
                self._nodes_by_namespace[(node.init_directory / "ns/pid").stat().st_ino] = node.name

    def list_processes(self, node: str | None = None) -> list[LabProcess]:
        pids = sorted(int(name) for name in os.listdir("/proc") if name.isdigit())
        return [process for pid in pids if (process := self.describe_process(pid, node))]

    def describe_process(self, pid: int, only_node: str | None = None) -> LabProcess | None:
        """Return None for a process that is outside the lab or has exited.

        Between its fork and its exec, a process has the component "".
        """
        try:
            node = self._find_node(pid)
            return _identify_process(node, pid) if node and only_node in (None, node) else None
        except (FileNotFoundError, ProcessLookupError, PermissionError):
            return None

    def _find_node(self, pid: int) -> str | None:
        with open(f"/proc/{pid}/ns/pid", "rb", buffering=0) as namespace:
            if node := self._nodes_by_namespace.get(os.fstat(namespace.fileno()).st_ino):
                return node
            # A guest has a PID namespace of its own, inside its node's.
            with open(fcntl.ioctl(namespace, _NS_GET_PARENT), "rb", buffering=0) as parent:
                return self._nodes_by_namespace.get(os.fstat(parent.fileno()).st_ino)


def list_processes(description: LabDescription, node: str | None = None) -> list[LabProcess]:
    return ProcessTable(description).list_processes(node)


def list_node_processes(node: LabNode) -> list[LabProcess]:
    """Return all but init, with the PIDs of the node's own namespace. Empty while it is off."""
    processes = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for name in os.listdir(node.proc_directory):
            if name.isdigit() and name != "1":
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    processes.append(_identify_process(node.name, int(name), node.proc_directory))
    return [process for process in processes if process]


def _identify_process(
    node: str, pid: int, proc_directory: Path = Path("/proc")
) -> LabProcess | None:
    directory = proc_directory / str(pid)
    fields = (directory / "stat").read_bytes().rpartition(b") ")[2].split()
    if fields[0] == b"Z":
        return None
    start_ticks, has_called_exec = int(fields[19]), not int(fields[6]) & 0x40  # PF_FORKNOEXEC
    command = (directory / "cmdline").read_bytes()
    # A launcher's child leads a session. A service's own child has its command line until its exec.
    if (has_called_exec or int(fields[3]) == pid) and (match := _SERVICE_COMMAND.search(command)):
        if bundle := _BUNDLE_PATH.search((directory / "environ").read_bytes()):
            return LabProcess(node, pid, start_ticks, match[1].decode(), bundle[1].decode())
        return LabProcess(node, pid, start_ticks, "")  # Inside its exec or its exit.
    if not has_called_exec:
        return LabProcess(node, pid, start_ticks, "")
    for component, pattern in _OTHER_COMMANDS.items():
        if pattern.search(command):
            return LabProcess(node, pid, start_ticks, component)
    entries = (directory / "environ").read_bytes().decode(errors="replace").split("\0")
    environment = dict(entry.partition("=")[::2] for entry in entries)
    if guest_id := environment.get("HITLESS_GUEST_ID"):
        address = environment.get("HITLESS_GUEST_ADDRESS", "")
        release = environment.get("HITLESS_RELEASE")  # That launched a QEMU.
        return LabProcess(node, pid, start_ticks, "guest", release, guest_id, address)
    return LabProcess(node, pid, start_ticks, "")
