"""The hypervisor's end of the protocol in `launcher.py`."""

import asyncio
import marshal
import os
import socket
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

import hitless
from hitless.linux.scheduling import set_cpus
from hitless.rpc.peer import RemoteError
from hitless_cloud.linux.children import start_background_process
from hitless_cloud.services.hypervisor import cpu_shares, launcher, transfer

# Then the launcher exits. A new one takes 80 ms, and a drain sends a host a guest every 10 to 20 s.
_IDLE_TIMEOUT_S = 30.0


def _build_launch_error(reply: bytes) -> RemoteError:
    return RemoteError("launch_failed", reply.decode() or "the launcher exited; see the host's log")


class LauncherClient:
    def __init__(self, runtime: str, command: Sequence[str], cpus: Sequence[int]) -> None:
        """The files that `command` names by absolute path become visible to the guests."""
        self._arguments = [runtime, *filter(os.path.isabs, command)]
        self._cpus = cpus
        self._requests: socket.socket | None = None
        self._idle_timer: asyncio.TimerHandle | None = None
        self._lock = asyncio.Lock()

    async def create_child(self, sandbox: launcher.Sandbox) -> tuple[socket.socket, list[int]]:
        """Return the channel to a new child, which exits if it is closed, and its descriptors."""
        channel, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        try:
            with child_end:
                channel.send(marshal.dumps(tuple(sandbox)))
                channel.setblocking(False)
                async with self._lock:
                    await transfer.send_message(self._connect(), b"\0", [child_end.fileno()])
            reply, descriptors = await transfer.receive_message(channel)
            if reply != launcher.READY:
                raise _build_launch_error(reply)
        except BaseException as error:
            channel.close()
            if isinstance(error, ConnectionError):
                self.close()
                raise _build_launch_error(b"") from None
            raise
        return channel, descriptors

    def close(self) -> None:
        """Let the launcher exit after the requests that it has received."""
        if self._requests is not None and not self._lock.locked():
            self._requests.close()
            self._requests = None

    def _connect(self) -> socket.socket:
        loop = asyncio.get_running_loop()
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = loop.call_later(_IDLE_TIMEOUT_S, self.close)
        if self._requests is None:
            requests, launcher_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with launcher_end:
                process = start_background_process(
                    [sys.executable, "-P", "-S", "-m", launcher.__name__, *self._arguments],
                    stdin=launcher_end.fileno(),
                    env={"PYTHONPATH": str(Path(hitless.__file__).parents[1])}
                    | cpu_shares.get_group_environment(),
                )
            try:
                if self._cpus:  # Before the first request, so every guest inherits them.
                    set_cpus(process.pid, self._cpus)
            except OSError as error:
                requests.close()
                detail = f"hypervisor.guest_cpus={list(self._cpus)}: {error.strerror}"
                raise RemoteError("launch_failed", detail) from None
            requests.setblocking(False)
            self._requests = requests
        return self._requests


async def execute_command(
    channel: socket.socket,
    command: Sequence[str],
    environment: Mapping[str, str],
    descriptors: Mapping[int, int],
) -> None:
    """`descriptors` maps each number in the new program to a descriptor of this process."""
    request = marshal.dumps((list(command), dict(environment), list(descriptors)))
    await transfer.send_message(channel, request, list(descriptors.values()))
    if reply := (await transfer.receive_message(channel))[0]:
        raise _build_launch_error(reply)
