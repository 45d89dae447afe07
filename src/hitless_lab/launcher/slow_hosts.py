"""Slows hosts' links, and their CPUs as steal time does: all threads stop and continue together.

A CPU quota would not slow the hypervisors, whose threads are real-time. The freezer of cgroup v2
stops those too, and unlike SIGSTOP it does not interfere with the signals of other faults.
"""

import asyncio
import collections
import math
import os
import threading
import time
from pathlib import Path

from hitless_cloud.linux.cgroups import ControlGroup
from hitless_lab.description import LabError, LabNode
from hitless_lab.launcher.cpu_shares import create_lab_group
from hitless_lab.launcher.network import Fabric

_RUN_INTERVAL_S = 0.005


class SlowHosts:
    """The ratios of overlapping faults multiply, and they outlast a host's reboot."""

    def __init__(self, fabric: Fabric, *, is_enabled: bool) -> None:
        self._fabric = fabric
        self._parent: ControlGroup | None = None
        if is_enabled:
            own_group = _find_unified_group()
            self._parent = create_lab_group(own_group, lambda name: _create_child(own_group, name))
        self._ratios = collections.defaultdict[str, dict[str, float]](dict)  # By host and fault.
        self._boots: dict[str, tuple[int, ControlGroup]] = {}  # The init's PID, and its group.
        self._duty_cycles: dict[str, _DutyCycle] = {}

    async def add_host(self, node: LabNode, pid: int, cpu_group: ControlGroup | None) -> None:
        """Call once the node has its links, and before its init process `pid` has any child."""
        if self._parent is None or node.host is None:
            return
        if cpu_group is not None and cpu_group.is_unified:
            group = cpu_group  # A process has only one group in each hierarchy.
        else:
            group = _create_child(self._parent, node.name)
            await asyncio.to_thread(group.add_process, pid)
        self._boots[node.name] = (pid, group)
        await self._apply_ratios(node)

    def remove_host(self, node: LabNode) -> None:
        self._stop_duty_cycle(node)
        self._boots.pop(node.name, None)

    async def set_speed_ratio(self, node: LabNode, fault_id: str, speed_ratio: float) -> None:
        """A `speed_ratio` of 1 ends the fault."""
        self._ratios[node.name][fault_id] = speed_ratio
        if node.name in self._boots:
            await self._apply_ratios(node)

    def close(self) -> None:
        if self._parent is not None:
            self._parent.remove_tree()

    async def _apply_ratios(self, node: LabNode) -> None:
        pid, group = self._boots[node.name]
        speed_ratio = math.prod(self._ratios[node.name].values())
        self._stop_duty_cycle(node)
        if speed_ratio < 1:
            self._duty_cycles[node.name] = _DutyCycle(group, speed_ratio)
        await self._fabric.scale_links(node, pid, speed_ratio)

    def _stop_duty_cycle(self, node: LabNode) -> None:
        if (duty_cycle := self._duty_cycles.pop(node.name, None)) is not None:
            duty_cycle.stop()


class _DutyCycle:
    """Lets the processes of `group` run for `speed_ratio` of the time, until `stop`."""

    def __init__(self, group: ControlGroup, speed_ratio: float) -> None:
        self._path = Path(group.path, "cgroup.freeze")
        self._frozen_s = _RUN_INTERVAL_S * (1 / speed_ratio - 1)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_cycles, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopped.set()
        self._thread.join()

    def _run_cycles(self) -> None:
        with self._path.open("wb", buffering=0) as file:
            while True:
                file.write(b"1")
                is_stopped = self._stopped.wait(self._frozen_s)
                file.write(b"0")
                if is_stopped:
                    return
                time.sleep(_RUN_INTERVAL_S)


def _find_unified_group() -> ControlGroup:
    """Return the caller's group in the cgroup v2 hierarchy, which needs no controller to freeze."""
    own_path = Path(Path("/proc/self/cgroup").read_text().partition("0::")[2].strip())
    for line in Path("/proc/self/mountinfo").read_text().splitlines():
        _, _, _, root, mount_point, *_, file_system, _, _ = line.split(" ")
        if file_system == "cgroup2" and own_path.is_relative_to(root):
            return ControlGroup(str(mount_point / own_path.relative_to(root)), True)
    raise LabError('action="slow_host" needs a mounted cgroup v2 hierarchy')


def _create_child(parent: ControlGroup, name: str) -> ControlGroup:
    child = parent.get_child(name)
    os.makedirs(child.path, exist_ok=True)
    return child
