"""A lab's processes, from the kernel's process table. PIDs are as the caller sees them."""

import contextlib
import os
import re
from pathlib import Path

import msgspec

from hitless.lab.description import LabDescription

_SERVICE_MODULE = re.compile(rb"\0-m\0hitless\.releases\.v(\d+)\.(\w+)\0")


class LabProcess(msgspec.Struct, frozen=True):
    node: str
    pid: int
    start_ticks: int  # With `pid`, identifies the process.
    # A release's component, "guest", the name of the unit whose main process it is (node_agent,
    # server, patroni, etcd, haproxy, nbdkit), "postgres" for a postmaster, or "" for any other.
    component: str
    release: int | None = None
    guest_id: str = ""
    guest_address: str = ""  # Private.


class ProcessScanner:
    """Remembers what each process is, so a repeated scan reads one small file for each."""

    def __init__(self, description: LabDescription) -> None:
        self.description = description
        self._known: dict[tuple[int, int, bytes], LabProcess | None] = {}

    def scan_processes(self) -> list[LabProcess]:
        pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
        nodes = self._map_namespaces()
        known = {}
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                    fields = file.read(1024).rpartition(b") ")[2].split()
                if fields[0] == b"Z":
                    continue
                # The address of the arguments changes when the process calls exec.
                key = (pid, int(fields[19]), fields[45])
                if key in self._known:
                    known[key] = self._known[key]
                elif node := nodes.get(os.readlink(f"/proc/{pid}/ns/pid")):
                    known[key] = _identify_process(node, pid, key[1], int(fields[1]))
        self._known = known
        return [process for process in known.values() if process]

    def _map_namespaces(self) -> dict[str, str]:
        nodes = {}
        for node in self.description.get_local_nodes():
            with contextlib.suppress(OSError):
                nodes[os.readlink(node.init_directory / "ns/pid")] = node.name
        return nodes


def list_processes(description: LabDescription) -> list[LabProcess]:
    return ProcessScanner(description).scan_processes()


def _identify_process(node: str, pid: int, start_ticks: int, parent_pid: int) -> LabProcess:
    command = Path(f"/proc/{pid}/cmdline").read_bytes()
    entries = Path(f"/proc/{pid}/environ").read_bytes().decode(errors="replace").split("\0")
    environment = dict(entry.partition("=")[::2] for entry in entries)
    if guest_id := environment.get("HITLESS_GUEST_ID"):
        address = environment.get("HITLESS_GUEST_ADDRESS", "")
        return LabProcess(node, pid, start_ticks, "guest", None, guest_id, address)
    # A child that has not called exec yet has its parent's command line.
    if command == Path(f"/proc/{parent_pid}/cmdline").read_bytes():
        return LabProcess(node, pid, start_ticks, "")
    if match := _SERVICE_MODULE.search(command):
        return LabProcess(node, pid, start_ticks, match[2].decode(), int(match[1]))
    if command.partition(b"\0")[0].endswith(b"/postgres"):
        return LabProcess(node, pid, start_ticks, "postgres")
    # Children inherit the variables, but only the unit's main process has the PID.
    own_pid = Path(f"/proc/{pid}/status").read_text().partition("NSpid:")[2].split("\n")[0].split()
    is_main = environment.get("LAB_UNIT_PID") == own_pid[-1]
    return LabProcess(node, pid, start_ticks, environment["LAB_UNIT"] if is_main else "")
