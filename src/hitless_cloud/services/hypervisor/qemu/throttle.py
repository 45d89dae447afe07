"""Slows a migrating guest by stopping only the threads of its virtual CPUs.

From QEMU 9.2 on, auto-converge freezes a guest whose link stalls, and can end it after an abort
(journal/bugs/auto-converge-abort.md). The kernel continues the threads if the hypervisor dies.
"""

import contextlib
import logging
import os
import threading
import time
from pathlib import Path

from hitless_cloud.linux import ptrace
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor

_PERIOD_S = 0.025
_log = logging.getLogger(__name__)


async def query_cpu_threads(monitor: Monitor, pid: int) -> list[int]:
    """Return the IDs that the threads of the virtual CPUs have outside QEMU's PID namespace."""
    inner_ids = {cpu["thread-id"] for cpu in await monitor.execute("query-cpus-fast")}
    thread_ids = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A worker has exited.
            status = (path / "status").read_text(errors="replace")
            if int(status.partition("\nNSpid:")[2].partition("\n")[0].split()[-1]) in inner_ids:
                thread_ids.append(int(path.name))
    return thread_ids


class CpuThrottle:
    """Stops `thread_ids` of process `pid` for `ratio` of the time between `start` and `stop`."""

    def __init__(self, pid: int, thread_ids: list[int], ratio: float) -> None:
        self._pid = pid
        self._thread_ids = thread_ids
        self._ratio = ratio
        self._has_ended = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._repeat_stops, name="migration-throttle", daemon=True).start()

    def stop(self) -> None:
        self._has_ended.set()

    def _repeat_stops(self) -> None:
        try:
            while not self._has_ended.is_set():
                start_time = time.monotonic()
                with contextlib.ExitStack() as stack:
                    for thread_id in self._thread_ids:
                        os.stat(f"/proc/{self._pid}/task/{thread_id}")  # IDs are reused.
                        stack.enter_context(ptrace.suspend_thread(thread_id))
                    self._has_ended.wait(_PERIOD_S * self._ratio)
                # By the measured time, so a delay of this thread does not exceed the ratio.
                self._has_ended.wait((time.monotonic() - start_time) * (1 / self._ratio - 1))
        except OSError as error:
            _log.warning("cannot throttle the QEMU process %d: %s", self._pid, error)
