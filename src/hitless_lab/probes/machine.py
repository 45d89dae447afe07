"""Samples what one machine spends its time on: computing, sending, its disk, and waiting."""

import asyncio
import collections
import contextlib
import os
import re
import time
from pathlib import Path

from hitless_lab.checker.history import History, MachineSample, ProgramSample, save_history
from hitless_lab.cpu_usage import TICKS_PER_S, read_cpu_times, read_stolen_times_s
from hitless_lab.description import LabDescription
from hitless_lab.launcher.control import get_supervisor_pid
from hitless_lab.launcher.network import TRUNK
from hitless_lab.probes.worker import ObserverTasks
from hitless_lab.processes import ProcessTable
from hitless_lab.report import StolenPeriod

_STOLEN_INTERVAL_S = 0.05
_MIN_STOLEN_MS = 20  # The kernel reports multiples of 10 ms, so one step proves nothing.
_SAMPLE_INTERVAL_S = 0.5
_MIN_PROGRAM_INTERVAL_S = 2.0
_MAX_PROGRAM_CPU_RATIO = 0.02
_PROCESSES_PER_CHUNK = 50
_LAB_COMMAND = re.compile(rb"\0hitless_lab\.|hitless\0lab\0")


def _read_interfaces(pid: int | None) -> dict[str, list[int]]:
    """Return the counters of each interface in the network namespace of `pid`."""
    rows = (row.partition(":") for row in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:])
    return {name.strip(): list(map(int, counters.split())) for name, _, counters in rows}


def _read_pressure_s(resource: str) -> float:
    """Return for how long some task has waited for `resource`; 0 without CONFIG_PSI."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/pressure", resource).read_text().split()[4].partition("=")[2]) / 1e6
    return 0


class MachineSampler:
    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._table = ProcessTable(description)
        self._programs: dict[tuple[int, bytes], tuple[str, int]] = {}  # Name and CPU ticks.
        for loop in (self._record_stolen_periods, self._record_samples, self._record_programs):
            self._tasks.spawn(loop())

    async def finish(self) -> None:
        await self._tasks.cancel()
        save_history(self._history, self._description.directory, "samples")

    async def _record_stolen_periods(self) -> None:
        """Record when the physical host of a virtual machine withheld one of the lab's CPUs."""
        machine, cpus = self._description.machine, os.sched_getaffinity(0)
        start, before = time.time(), read_stolen_times_s()
        while True:
            await asyncio.sleep(_STOLEN_INTERVAL_S)
            end, after = time.time(), read_stolen_times_s()
            times_ms = [round((after[cpu] - before[cpu]) * 1000) for cpu in cpus]
            if cpu_count := sum(value >= _MIN_STOLEN_MS for value in times_ms):
                period = StolenPeriod(start, end, cpu_count, max(times_ms), machine)
                self._history.stolen_periods.append(period)
            start, before = end, after

    async def _record_samples(self) -> None:
        description = self._description
        supervisor_pid = get_supervisor_pid(description.directory)
        while True:
            sample = MachineSample(
                description.machine,
                time.time(),
                os.cpu_count() or 1,
                read_cpu_times(),
                _read_pressure_s("cpu"),
                _read_pressure_s("io"),
            )
            if description.machines:
                if not (trunk := _read_interfaces(supervisor_pid).get(TRUNK)):
                    await asyncio.sleep(_STOLEN_INTERVAL_S)  # A node's links went during the read.
                    continue
                sample.received_bytes, sample.received_packets = trunk[:2]
                sample.sent_bytes, sample.sent_packets = trunk[8:10]
                # The trunk's packets queue on the machine's own interfaces.
                sample.dropped_packets = sum(c[3] + c[11] for c in _read_interfaces(1).values())
            self._history.machine_samples.append(sample)
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    async def _record_programs(self) -> None:
        """A process's time since the last sample before its exit is missed."""
        while True:
            started_cpu_s = time.thread_time()
            self._table.refresh_nodes(self._description)
            previous, self._programs = self._programs, {}
            times_s = collections.defaultdict[str, float](float)
            for index, pid in enumerate(map(int, filter(str.isdigit, os.listdir("/proc")))):
                with contextlib.suppress(OSError):  # It has exited.
                    name, tick_count = self._measure_process(pid, previous)
                    times_s[name] += tick_count / TICKS_PER_S
                if index % _PROCESSES_PER_CHUNK == 0:
                    await asyncio.sleep(0.001)
            times = {name: value for name, value in times_s.items() if value}
            sample = ProgramSample(self._description.machine, time.time(), times)
            self._history.program_samples.append(sample)
            interval_s = (time.thread_time() - started_cpu_s) / _MAX_PROGRAM_CPU_RATIO
            await asyncio.sleep(max(interval_s, _MIN_PROGRAM_INTERVAL_S) if previous else 1)

    def _measure_process(
        self, pid: int, previous: dict[tuple[int, bytes], tuple[str, int]]
    ) -> tuple[str, int]:
        """Return the process's program, and its CPU ticks since `previous`."""
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            head, _, tail = file.read().rpartition(b") ")
        fields = tail.split()
        key, tick_count = (pid, fields[19]), int(fields[11]) + int(fields[12])
        name, previous_count = previous.get(key, ("", 0))
        if not name and tick_count:
            command = head.partition(b"(")[2].decode(errors="replace")
            name = self._name_program(pid) or command.partition("/")[0]
        self._programs[key] = name, tick_count
        return name, tick_count - previous_count

    def _name_program(self, pid: int) -> str:
        """Return a node's component, "lab" for the lab's own processes, or ""."""
        if (process := self._table.describe_process(pid)) is not None:
            return process.component
        return "lab" if _LAB_COMMAND.search(Path(f"/proc/{pid}/cmdline").read_bytes()) else ""
