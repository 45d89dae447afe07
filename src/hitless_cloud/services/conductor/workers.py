"""Further processes of a conductor in a large cloud, which accept on its listening socket.

They are no members: they answer in each request's version, and end with the conductor's process.

    conductor -> worker   the pickled ServerSpec
    worker -> conductor   "ready", twice a second; the first one after its database connections
    conductor -> worker   "start", with the listening socket and the connection counter
    conductor -> worker   "stop": close the connections gradually, and exit
"""

import asyncio
import contextlib
import logging
import math
import os
import pickle
import signal
import socket
import sys
from collections.abc import Sequence

import uvloop

from hitless.database.client import Database
from hitless.linux.scheduling import replace_policy
from hitless.protocol.supervised import configure_process
from hitless.rpc.channel import Channel
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.compat.member import retry_until_answered
from hitless_cloud.linux import libc
from hitless_cloud.services.conductor.closing import ConnectionCounter
from hitless_cloud.services.conductor.server import AgentServer, ServerSpec

MEMBERS_PER_PROCESS = 2000  # Of the whole cloud, for each process of each conductor.
MAX_PROCESS_COUNT = 4  # Each has a pool of database connections.
CHECK_INTERVAL_S = 2.0
WATCHDOG_TIMEOUT_S = 10.0
_PING_INTERVAL_S = 1.0
_READY_TIMEOUT_S = 10.0
_PR_SET_PDEATHSIG = 1
_COUNT_SQL = "SELECT count(*) FROM (SELECT FROM members LIMIT $1) counted"
_log = logging.getLogger(__name__)


def compute_max_process_count() -> int:
    """Half of the CPUs stay for the database, the proxy and the API."""
    return max(1, min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)) // 2))


class WorkerPool:
    """Adds workers as the cloud grows, and replaces one that exits or hangs."""

    def __init__(self, spec: ServerSpec, database: Database) -> None:
        self.pids: set[int] = set()  # Of the workers that serve.
        self._spec = spec
        self._database = database
        self._max_worker_count = compute_max_process_count() - 1
        self._ready_events: list[asyncio.Event] = []  # One for each worker.
        self._descriptors: Sequence[int] = ()
        self._started, self._stopped = asyncio.Event(), asyncio.Event()
        self._workers, self._tasks = TaskSet(), TaskSet()

    async def prepare(self) -> None:
        await retry_until_answered(self._add_workers)
        await asyncio.gather(
            *(wait_for_event(ready, _READY_TIMEOUT_S) for ready in self._ready_events)
        )

    def start(self, listener: int, counter: int) -> None:
        """The caller keeps both descriptors open."""
        self._descriptors = (listener, counter)
        self._started.set()
        self._tasks.spawn(self._follow_member_count())

    async def stop(self) -> None:
        self._stopped.set()
        await self._tasks.cancel()
        await self._workers.wait_until_done()

    async def _follow_member_count(self) -> None:
        while len(self._ready_events) < self._max_worker_count:
            await asyncio.sleep(CHECK_INTERVAL_S)
            with contextlib.suppress(ConnectionError):
                await self._add_workers()

    async def _add_workers(self) -> None:
        limit = self._max_worker_count * MEMBERS_PER_PROCESS + 1
        member_count = await self._database.fetch_value(_COUNT_SQL, limit)
        while len(self._ready_events) < math.ceil(member_count / MEMBERS_PER_PROCESS) - 1:
            self._ready_events.append(ready := asyncio.Event())
            self._workers.spawn(self._keep_worker(ready))

    async def _keep_worker(self, ready: asyncio.Event) -> None:
        while not self._stopped.is_set():
            try:
                await self._run_worker(ready)
            except OSError as error:
                _log.warning("a worker failed, and is replaced: %s", error)
                await wait_for_event(self._stopped, _PING_INTERVAL_S)

    async def _run_worker(self, ready: asyncio.Event) -> None:
        """Return once the worker has stopped on request, or raise OSError."""
        connection, worker_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with connection:
            with worker_end:
                connection.send(pickle.dumps(self._spec))
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", __name__, str(os.getpid())),
                    stdin=worker_end.fileno(),
                )
            connection.setblocking(False)
            commands = asyncio.create_task(self._send_commands(connection, process.pid))
            try:
                await _receive_pings(connection, ready)
            finally:
                commands.cancel()
                self.pids.discard(process.pid)
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
        if not self._stopped.is_set():
            raise ConnectionError(f"process {process.pid} exited with {process.returncode}")

    async def _send_commands(self, connection: socket.socket, pid: int) -> None:
        await self._started.wait()
        with contextlib.suppress(OSError):  # `_receive_pings` notices an exit.
            replace_policy(pid, os.SCHED_IDLE, os.SCHED_OTHER)  # That of an idle successor.
            socket.send_fds(connection, [b"start"], self._descriptors)
            self.pids.add(pid)
            await self._stopped.wait()
            connection.send(b"stop")


async def _receive_pings(connection: socket.socket, ready: asyncio.Event) -> None:
    """Return at the worker's exit. Counting the missed pings discounts a stall of this process."""
    loop, missed_count = asyncio.get_running_loop(), 0
    while missed_count * _PING_INTERVAL_S < WATCHDOG_TIMEOUT_S:
        try:
            async with asyncio.timeout(_PING_INTERVAL_S):
                if not await loop.sock_recv(connection, 16):
                    return
        except TimeoutError:
            missed_count += 1
        else:
            missed_count = 0
            ready.set()
    raise TimeoutError(f"it sent no ping for {WATCHDOG_TIMEOUT_S:g} s")


async def _send_pings(channel: Channel) -> None:
    while True:
        channel.send(b"ready")
        await asyncio.sleep(_PING_INTERVAL_S / 2)


async def _serve_as_worker(connection: socket.socket) -> None:
    spec: ServerSpec = pickle.loads(connection.recv(1 << 20))
    if spec.config.control is None:
        raise ValueError("the configuration has no [control] table")
    database, tasks = Database(spec.config.control.database), TaskSet()
    server = AgentServer(spec, database)
    with contextlib.suppress(ConnectionError):
        await database.warm_up()
    commands = asyncio.Queue[list[int]]()
    channel = Channel(connection, lambda _, descriptors: commands.put_nowait(descriptors))
    tasks.spawn(_send_pings(channel))
    listener, counter = await commands.get()
    with socket.socket(fileno=listener) as listening_socket:
        await server.start(listening_socket, ConnectionCounter(counter))
    await commands.get()
    await server.stop()


if __name__ == "__main__":
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == int(sys.argv[1]):
        configure_process("conductor/worker")
        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.run(_serve_as_worker(socket.socket(fileno=sys.stdin.fileno())))
            os._exit(0)
