"""PostgreSQL's main process. It outlives a killed agent, whose successor adopts it."""

import asyncio
import contextlib
import os
import select
import signal
import subprocess
from pathlib import Path

from hitless.rpc.tasks import wait_for_descriptor

_IMMEDIATE_STOP_TIMEOUT_S = 1.0


def _read_pid(data_directory: Path) -> int:
    try:
        return int((data_directory / "postmaster.pid").read_text().partition("\n")[0])
    except (FileNotFoundError, ValueError):
        return 0


class Postmaster:
    def __init__(self, pid: int, child: subprocess.Popen[bytes] | None = None) -> None:
        self._descriptor = os.pidfd_open(pid)
        self._pid = pid
        self._child = child
        start_time = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[19]
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self.identity = f"{boot_id} {pid} {start_time}"

    @classmethod
    def start(cls, command: list[str], data_directory: Path) -> "Postmaster":
        """Call while none runs. PostgreSQL still refuses to start beside a previous backend."""
        if not (stale_pid := _read_pid(data_directory)):  # A power loss can leave the file empty.
            (data_directory / "postmaster.pid").unlink(missing_ok=True)
        # After a boot, the PID in the lock file can be that of one of this agent's threads.
        environment = os.environ | {"PG_GRANDPARENT_PID": str(stale_pid)}
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, cwd="/", env=environment, start_new_session=True
        )
        return cls(child.pid, child)

    @classmethod
    def find(cls, data_directory: Path) -> "Postmaster | None":
        """Return the one that runs in `data_directory`. After a boot its PID can be another's."""
        pid = _read_pid(data_directory)
        with contextlib.suppress(OSError):
            if os.path.samefile(f"/proc/{pid}/cwd", data_directory):
                return cls(pid)
        return None

    def is_running(self) -> bool:
        poller = select.poll()  # select() fails for a descriptor above 1,023.
        poller.register(self._descriptor, select.POLLIN)
        return not poller.poll(0)

    def is_replay_idle(self) -> bool:
        """Return whether the startup process sleeps: it neither runs nor waits for the disk."""
        for pid in self._list_children():
            with contextlib.suppress(OSError):
                if b": startup" in Path(f"/proc/{pid}/cmdline").read_bytes():
                    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "S"
        return False

    def send_signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._descriptor, number)

    async def stop(self, clean_timeout_s: float = 0) -> None:
        """A clean stop first sends the standbys all WAL, so that this log stays their prefix."""
        stages = ((signal.SIGINT, clean_timeout_s), (signal.SIGQUIT, _IMMEDIATE_STOP_TIMEOUT_S))
        for number, timeout_s in stages:
            if timeout_s and self.is_running():
                self.send_signal(number)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        await wait_for_descriptor(self._descriptor)
        if self.is_running():
            self.send_signal(signal.SIGSTOP)  # So that it neither forks nor reaps meanwhile.
            for pid in self._list_children():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            self.send_signal(signal.SIGKILL)
            await wait_for_descriptor(self._descriptor)
        if self._child is not None:
            self._child.poll()
        os.close(self._descriptor)

    def _list_children(self) -> list[int]:
        path = Path(f"/proc/{self._pid}/task/{self._pid}/children")
        return [int(pid) for pid in path.read_text().split()]
