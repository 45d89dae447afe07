"""Measures the services' resources and the node's load, and derives its hardware class."""

import collections
import contextlib
import os
import platform
import re
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

from hitless.protocol.node_api import ProcessStatus
from hitless.protocol.usage import NodeLoad, ServiceUsage

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_MEMORY_KIB = re.compile(rb"^(?:RssAnon|VmSwap):\s+(\d+)", re.MULTILINE)
_CPU_KEYS = ("vendor_id", "cpu family", "model", "CPU implementer", "CPU part")  # x86 and Arm.


def derive_hardware_class(root: Path = Path("/")) -> str:
    """Return the machine's product name, CPU model and network drivers, as one name."""
    parts = []
    with contextlib.suppress(OSError):
        parts.append((root / "sys/class/dmi/id/product_name").read_text(errors="replace"))
    first_cpu = (root / "proc/cpuinfo").read_text().partition("\n\n")[0]
    fields = (line.partition(":") for line in first_cpu.splitlines())
    parts += [value for key, _, value in fields if key.strip() in _CPU_KEYS]
    parts += sorted({path.resolve().name for path in root.glob("sys/class/net/*/device/driver")})
    return "-".join(re.findall(r"[a-z0-9_]+", " ".join(parts).lower())) or platform.machine()


def measure_load() -> NodeLoad:
    packet_counts, byte_count = {}, 0
    for line in Path("/proc/net/dev").read_text(errors="replace").splitlines()[2:]:
        interface, _, text = line.rpartition(":")
        counters = text.split()
        packet_counts[interface.strip()] = int(counters[1]) + int(counters[9])
        byte_count += int(counters[0]) + int(counters[8])
    return NodeLoad(time.monotonic(), packet_counts, byte_count)


def _read_stat_fields(pid: int) -> list[bytes]:
    """Return the fields after the command's name: the state has index 0."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()


def is_stopped(pid: int) -> bool:
    """Whether a signal has stopped the process."""
    with contextlib.suppress(OSError):
        return _read_stat_fields(pid)[0] == b"T"
    return False


class UsageMeter:
    def __init__(self) -> None:
        self._parent_pids: dict[tuple[int, int], int] = {}  # By PID and inode in /proc.

    def measure_services(self, processes: Iterable[ProcessStatus]) -> dict[str, ServiceUsage]:
        children = self._list_children()
        return {
            process.component: _measure_service(process, children)
            for process in processes
            if process.phase == "serving" and process.pid  # switch = "command" has no process.
        }

    def _list_children(self) -> dict[int, list[int]]:
        """Reads only new processes. /proc/PID/task/TID/children needs CONFIG_PROC_CHILDREN."""
        known, self._parent_pids = self._parent_pids, {}
        children = collections.defaultdict(list)
        for entry in os.scandir("/proc"):
            if entry.name.isdigit():
                key = int(entry.name), entry.inode()
                with contextlib.suppress(OSError):
                    parent_pid = known[key] if key in known else int(_read_stat_fields(key[0])[1])
                    self._parent_pids[key] = parent_pid
                    children[parent_pid].append(key[0])
        return children


def _measure_service(process: ProcessStatus, children: Mapping[int, list[int]]) -> ServiceUsage:
    memory_kib = descriptor_count = tick_count = system_tick_count = wait_ns = 0
    namespace, pending_pids = "", [process.pid]
    while pending_pids:
        pid = pending_pids.pop()
        with contextlib.suppress(OSError):  # It has exited.
            own_namespace = os.readlink(f"/proc/{pid}/ns/pid")
            if own_namespace != (namespace := namespace or own_namespace):
                continue
            ticks = [int(field) for field in _read_stat_fields(pid)[11:15]]  # With reaped children.
            tick_count += sum(ticks)
            system_tick_count += sum(ticks[1::2])
            status = Path(f"/proc/{pid}/status").read_bytes()
            memory_kib += sum(map(int, _MEMORY_KIB.findall(status)))
            directory = f"/proc/{pid}/fd"  # Since Linux 6.2, its size is the descriptor count.
            descriptor_count += os.stat(directory).st_size or len(os.listdir(directory))
            pending_pids += children.get(pid, ())
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):  # CONFIG_SCHED_INFO.
                wait_ns += int(path.read_bytes().split()[1])
    cpu_s = tick_count / _TICKS_PER_S
    return ServiceUsage(
        process.release,
        process.incarnation,
        memory_kib << 10,
        descriptor_count,
        cpu_s,
        wait_ns / 1e9,
        system_tick_count / _TICKS_PER_S,
    )
