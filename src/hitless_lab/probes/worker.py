"""Runs an observer in a process of its own, inside a node's network namespace.

Calls are pickled, and travel only over a socket pair between the parent and its own child.
"""

import asyncio
import gc
import os
import pickle
import resource
import socket
import subprocess
import sys
import traceback
from collections.abc import Awaitable, Callable, Sequence
from typing import Concatenate, Generic, ParamSpec, Self, TypeVar, cast

import uvloop

from hitless.linux.scheduling import set_autogroup_nice
from hitless.rpc.peer import Frame, Peer, RemoteError
from hitless.rpc.tasks import TaskSet, log_failure, wait_for_exit
from hitless_lab.checker.history import History
from hitless_lab.time_slice import shorten_time_slice

P = ParamSpec("P")
T = TypeVar("T")
ObserverT = TypeVar("ObserverT")
CALL_TIMEOUT_S = 600
_CREATE_METHOD = "__init__"
_NICENESS = -10  # An observer that waits for a core sends late, which leaves gaps in the evidence.


class ObserverTasks(TaskSet):
    """Records each failure in `history`, so that a run with a dead observer cannot pass."""

    def __init__(self, history: History) -> None:
        def record_failure(error: BaseException) -> None:
            log_failure(error)
            history.observer_errors.append(f"an observer failed: {error!r}")

        super().__init__(record_failure)


class Worker(Generic[ObserverT]):
    def __init__(self, process: subprocess.Popen[bytes], peer: Peer) -> None:
        self.pid = process.pid
        self._process = process
        self._peer = peer

    @classmethod
    async def start(
        cls,
        command_prefix: Sequence[str],
        cpus: Sequence[int],
        factory: Callable[..., ObserverT],
        *arguments: object,
    ) -> Self:
        parent, child = socket.socketpair()
        with child:
            command = (sys.executable, "-m", __name__, str(child.fileno()), *map(str, cpus))
            process = subprocess.Popen(  # Not asyncio's, for the reason in `run_program`.
                [*command_prefix, *command],
                stdin=subprocess.DEVNULL,
                pass_fds=[child.fileno()],
                start_new_session=True,  # Its own scheduling group, and no Ctrl-C.
            )
        _, peer = await asyncio.get_running_loop().create_unix_connection(Peer, sock=parent)
        await peer.call(
            _CREATE_METHOD, pickle.dumps((factory, arguments)), timeout_s=CALL_TIMEOUT_S
        )
        return cls(process, peer)

    async def call(
        self,
        method: Callable[Concatenate[ObserverT, P], Awaitable[T]],
        *arguments: P.args,
        **keywords: P.kwargs,
    ) -> T:
        body = pickle.dumps((arguments, keywords))
        reply = await self._peer.call(method.__name__, body, timeout_s=CALL_TIMEOUT_S)
        return cast(T, pickle.loads(reply))

    async def close(self) -> None:
        self._peer.close()
        await wait_for_exit(self._process.pid)
        self._process.wait()


async def _serve(descriptor: int) -> None:
    observer: object = None

    async def handle_frame(_: Peer, frame: Frame) -> bytes:
        nonlocal observer
        try:
            if frame.method == _CREATE_METHOD:
                factory, arguments = pickle.loads(frame.body)
                observer = factory(*arguments)
                return b""
            arguments, keywords = pickle.loads(frame.body)
            return pickle.dumps(await getattr(observer, frame.method)(*arguments, **keywords))
        except Exception:
            raise RemoteError("failed", traceback.format_exc()) from None

    _, peer = await asyncio.get_running_loop().create_unix_connection(
        lambda: Peer(handle_frame), sock=socket.socket(fileno=descriptor)
    )
    await peer.closed.wait()
    os._exit(0)  # Everything is saved; unwinding thousands of tasks would only take time.


def main() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    os.sched_setaffinity(0, map(int, sys.argv[2:]))
    os.setpriority(os.PRIO_PROCESS, 0, _NICENESS)
    shorten_time_slice()
    set_autogroup_nice("self", _NICENESS)
    # A full collection over the growing history would stop the probes for tens of milliseconds.
    gc.set_threshold(2000, 5, 1 << 30)
    uvloop.run(_serve(int(sys.argv[1])))


if __name__ == "__main__":
    main()
