"""Watches the kernel's process table: which code runs on which node, from when and until when."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import msgspec

from hitless.protocol.guest import MEMORY_DESCRIPTOR
from hitless.rpc.tasks import Signal
from hitless_lab.checker.history import History, PowerEvent, Process, save_history
from hitless_lab.description import DESCRIPTION_FILE, load_description
from hitless_lab.probes.capture import MessageCapture
from hitless_lab.probes.firewall import read_installed_rules
from hitless_lab.probes.migration_capture import MigrationCapture
from hitless_lab.probes.worker import ObserverTasks
from hitless_lab.processes import LabProcess, ProcessListing, ProcessTable

MIN_SCAN_INTERVAL_S = 0.02
MAX_SCAN_INTERVAL_S = 0.1
MAX_SCAN_CPU_RATIO = 0.1
# Until a process has executed its final program, it is examined again after this share of its age.
# There is no timeout: a process that waits for a CPU can need any time to get there.
EXAMINATION_INTERVAL_RATIO = 0.1
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class _BootLine(msgspec.Struct):
    event: str
    monotonic_s: float


class _Candidate(msgspec.Struct):
    found_at: float
    due_at: float


def read_allocated_mib(pid: int, descriptor: int) -> float:
    """Return the allocated size of a process's memfd.

    Its resident size would omit the pages that it has not accessed since a migration.
    """
    return os.stat(f"/proc/{pid}/fd/{descriptor}").st_blocks * 512 / 2**20


class ProcessWatcher:
    """Finds new processes by listing /proc, and learns of each exit at once from a pidfd."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._description_path = Path(directory, DESCRIPTION_FILE)
        self._description_version = self._description_path.stat().st_mtime_ns
        self._description = load_description(directory)
        self._table = ProcessTable(self._description)
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        self._listing = ProcessListing()
        self._running: set[tuple[int, int]] = set()  # The PID and start time of each watched one.
        self._unidentified: dict[int, _Candidate] = {}  # By PID.
        self._guest_hosts: dict[str, list[str]] = {}
        self._changed_guest_ids: set[str] = set()
        self._guests_changed = Signal()
        self._services_by_node: dict[str, list[Process]] = {}
        self._migrations = MigrationCapture(self._description, self._services_by_node)
        self._capture = MessageCapture(self._description, self._services_by_node)
        self._scan()
        if self._description.machine == 0:  # The others begin to watch while guests still start.
            self._unidentified.clear()
        self._tasks.spawn(self._keep_scanning())
        self._tasks.spawn(self._capture.keep_capturing())
        self._tasks.spawn(self._migrations.capture_sample())

    async def wait_for_guest_changes(self) -> dict[str, list[str]]:
        """Return the hosts with a process of each guest that changed since the previous call."""
        if not self._changed_guest_ids:
            await self._guests_changed.wait(10)
        changed, self._changed_guest_ids = self._changed_guest_ids, set()
        return {guest_id: self._guest_hosts[guest_id] for guest_id in changed}

    async def reset_delay(self) -> None:
        """A delay while the initial guests were created hides nothing of the run."""
        self._history.watcher_delays_s[:] = [0.0]

    async def find_guest_process(self, guest_id: str) -> None:
        """Call before a delete: a guest that has only just started can exit between two scans."""
        if guest_id not in self._guest_hosts:
            self._scan(is_final=True)

    async def count_processes(self) -> tuple[int, int]:
        """Return how many processes were found, and how many of them have exited."""
        return len(self._history.processes), len(self._history.processes) - len(self._running)

    async def list_processes(self) -> list[Process]:
        return self._history.processes

    async def finish(self) -> None:
        """Save the history of this machine's nodes, with their rules and their messages."""
        nodes = [n for n in self._description.get_local_nodes() if n.role in ("host", "network")]
        self._history.installed_rules = await read_installed_rules(nodes)
        await self._tasks.cancel()
        self._scan(is_final=True)
        for process in self._history.processes:
            if process.guest_id and process.exited is None:
                with contextlib.suppress(OSError):
                    process.resident_mib = read_allocated_mib(process.pid, MEMORY_DESCRIPTOR)
        offset_s = time.time() - time.monotonic()
        for node in self._description.get_local_nodes():
            for line in node.boot_log.read_bytes().splitlines():
                entry = msgspec.json.decode(line, type=_BootLine)
                event = PowerEvent(node.name, entry.event, entry.monotonic_s + offset_s)
                self._history.power_events.append(event)
        self._history.messages += self._capture.decode_messages()
        self._history.messages += self._migrations.decode_messages()
        save_history(self._history, self._directory, "processes")

    async def _keep_scanning(self) -> None:
        delays_s = self._history.watcher_delays_s = [0.0]
        while True:
            started, started_cpu_s = time.monotonic(), time.thread_time()
            self._scan()
            interval_s = (time.thread_time() - started_cpu_s) / MAX_SCAN_CPU_RATIO
            interval_s = min(max(interval_s, MIN_SCAN_INTERVAL_S), MAX_SCAN_INTERVAL_S)
            await asyncio.sleep(interval_s)
            delays_s[0] = max(delays_s[0], time.monotonic() - started - interval_s)

    def _scan(self, *, is_final: bool = False) -> None:
        new_pids, now = self._listing.list_new_pids(), time.monotonic()
        if new_pids:
            self._refresh_nodes()
        self._unidentified |= {pid: _Candidate(now, now) for pid in new_pids}
        for pid, candidate in list(self._unidentified.items()):
            if now < candidate.due_at and not is_final:
                continue
            process = self._table.describe_process(pid)
            if process is not None and (process.release or process.guest_id):
                self._add_process(process)
            elif pid in self._listing and not (process and process.component):
                candidate.due_at = now + (now - candidate.found_at) * EXAMINATION_INTERVAL_RATIO
                continue
            del self._unidentified[pid]

    def _refresh_nodes(self) -> None:
        if (version := self._description_path.stat().st_mtime_ns) != self._description_version:
            self._description_version = version
            self._description = load_description(self._directory)
        self._table.refresh_nodes(self._description)

    def _add_process(self, found: LabProcess) -> None:
        if (key := (found.pid, found.start_ticks)) in self._running:
            return
        started = self._boot_time + found.start_ticks / _TICKS_PER_S
        upgrade = self._description.scenario.upgrade
        release = upgrade.get_release(found.release) if found.release else 0
        process = Process(found.node, found.component, found.pid, started, release, found.guest_id)
        self._history.processes.append(process)
        if process.guest_id:
            self._guest_hosts.setdefault(process.guest_id, []).append(process.node)
            self._report_guest_change(process.guest_id)
        else:
            self._services_by_node.setdefault(process.node, []).append(process)
        try:
            descriptor = os.pidfd_open(found.pid)
        except ProcessLookupError:
            self._record_exit(process)
        else:
            self._running.add(key)
            loop = asyncio.get_running_loop()
            loop.add_reader(descriptor, self._handle_exit, process, key, descriptor)

    def _handle_exit(self, process: Process, key: tuple[int, int], descriptor: int) -> None:
        self._running.remove(key)
        asyncio.get_running_loop().remove_reader(descriptor)
        os.close(descriptor)
        self._record_exit(process)

    def _record_exit(self, process: Process) -> None:
        process.exited = time.time()
        if process.guest_id:
            self._guest_hosts[process.guest_id].remove(process.node)
            self._report_guest_change(process.guest_id)

    def _report_guest_change(self, guest_id: str) -> None:
        self._changed_guest_ids.add(guest_id)
        self._guests_changed.notify()
