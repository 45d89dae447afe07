"""Slows a migrating guest by stopping only the threads of its virtual CPUs.

From QEMU 9.2 on, auto-converge freezes a guest whose link stalls, and can end it after an abort
(journal/bugs/auto-converge-abort.md). A process of its own stops the threads, so that a hypervisor
that stalls or dies leaves none stopped.
"""

import contextlib
import socket
import sys
from pathlib import Path

import hitless
from hitless_cloud.linux.children import start_background_process
from hitless_cloud.services.hypervisor.qemu import throttle_process
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor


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
        arguments = map(str, (ratio, pid, *thread_ids))
        self._input, process_end = socket.socketpair()
        with process_end:
            start_background_process(
                [sys.executable, "-P", "-S", "-m", throttle_process.__name__, *arguments],
                stdin=process_end.fileno(),
                env={"PYTHONPATH": str(Path(hitless.__file__).parents[1])},
            )

    def start(self) -> None:
        with contextlib.suppress(OSError):  # It has been stopped, or its process has exited.
            self._input.send(b"\0")

    def stop(self) -> None:
        self._input.close()
