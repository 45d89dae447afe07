"""One service process, which outlives the node agent that started it."""

import asyncio
import contextlib
import itertools
import os
import secrets
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.linux.processes import open_process, read_start_time
from hitless.linux.scheduling import can_boost, replace_policy
from hitless.node.logs import (
    LogPosition,
    ProcessOutput,
    append_excerpt,
    get_log_position,
    read_process_excerpt,
)
from hitless.node.releases import StagedRelease
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.diagnostics import (
    DIAGNOSTICS_QUERY,
    DIAGNOSTICS_TIMEOUT_S,
    Diagnostics,
    decode_diagnostics,
)
from hitless.protocol.manifest import Component
from hitless.protocol.node_api import ProcessStatus
from hitless.protocol.supervision import LAUNCH_VARIABLE, Action, Command, Launch, Reply, Store
from hitless.rpc.channel import Channel
from hitless.rpc.tasks import wait_for_event

_MAX_PROGRESS_POLL_COUNT = 200
Phase = Literal["starting", "idle", "activating", "serving", "stopping"]


class ServiceError(Exception):
    """A service failed, exited or did not answer in time."""

    output: ProcessOutput | None = None  # Of the process that has failed.

    async def describe(self) -> str:
        """Return the message with the last lines of `output`."""
        excerpt = await read_process_excerpt(self.output) if self.output else ""
        return append_excerpt(str(self), excerpt)


class ProcessRecord(msgspec.Struct, frozen=True):
    """A file in the runtime directory, by which a restarted node agent adopts the process."""

    format_version: Literal[1]
    component: Component
    release: str
    incarnation: str
    pid: int
    start_time: int  # In clock ticks since the boot; distinguishes a reused PID.


def get_record_directory(config: NodeConfig) -> Path:
    return Path(config.runtime_directory, "processes")


def get_unready_marker(record_path: Path) -> Path:
    """It exists while a process that sends no Hello is starting or stopping."""
    return record_path.with_suffix(".unready")


def create_state_directory(config: NodeConfig, component: str) -> Path:
    directory = Path(config.state_directory, "services", component)
    with contextlib.suppress(OSError):  # On a full disk, the service reports what it cannot store.
        directory.mkdir(parents=True, exist_ok=True)
    return directory


def create_launch(config: NodeConfig, release: StagedRelease, name: str) -> Launch:
    return Launch(
        config.name,
        name,
        release.name,
        f"{config.name}:{secrets.token_hex(8)}:{release.name}",
        config.service_config,
        str(create_state_directory(config, name)),
        config.runtime_directory,
    )


def spawn_command(
    config: NodeConfig,
    release: StagedRelease,
    component: Component,
    template: Sequence[str],
    stdin: int = subprocess.DEVNULL,
    launch: Launch | None = None,
) -> subprocess.Popen[bytes]:
    environment = os.environ | release.build_environment(component)
    environment.pop("NOTIFY_SOCKET", None)
    environment["HITLESS_SERVICE_CONFIG"] = config.service_config
    if launch is not None:
        environment[LAUNCH_VARIABLE] = msgspec.json.encode(launch).decode()
    command = release.build_command(template)
    return subprocess.Popen(command, stdin=stdin, env=environment, cwd="/", start_new_session=True)


class ServiceProcess:
    def __init__(
        self, record: ProcessRecord, path: Path, child: subprocess.Popen[bytes] | None = None
    ) -> None:
        """Raises ProcessLookupError if the process no longer exists."""
        self.record = record
        self.phase: Phase = "starting"
        self.connected = asyncio.Event()
        self.exited = asyncio.Event()
        self.on_exit: Callable[[], None] = lambda: None
        self.channel: Channel | None = None
        self._log_start = get_log_position()
        self._log_end: LogPosition | None = None
        self._path = path
        self._child = child
        self._command_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Reply]] = {}
        self._pidfd = open_process(record.pid, record.start_time)
        asyncio.get_running_loop().add_reader(self._pidfd, self._handle_exit)

    @classmethod
    def launch(cls, config: NodeConfig, release: StagedRelease, name: str) -> "ServiceProcess":
        component, launch = release.components[name], create_launch(config, release, name)
        log_start = get_log_position()  # The child can write before its record exists.
        child = spawn_command(config, release, component, component.command, launch=launch)
        try:
            process = cls.record_start(config, component, launch, child.pid, child)
        except OSError:
            child.kill()
            child.wait()
            raise
        process._log_start = log_start
        return process

    @classmethod
    def record_start(
        cls,
        config: NodeConfig,
        component: Component,
        launch: Launch,
        pid: int,
        child: subprocess.Popen[bytes] | None = None,
    ) -> "ServiceProcess":
        start_time = read_start_time(pid)
        record = ProcessRecord(1, component, launch.release, launch.incarnation, pid, start_time)
        path = get_record_directory(config) / f"{pid}.json"
        if component.readiness_command:
            get_unready_marker(path).touch()
        write_file(path, msgspec.json.encode(record), sync=False)
        return cls(record, path, child)

    @property
    def is_supervised(self) -> bool:
        return not self.record.component.readiness_command

    @property
    def has_unstored_descriptors(self) -> bool:
        """An adopted process has not sent its store to this node agent yet."""
        return self.record.component.switch == "handoff" and not self.connected.is_set()

    @property
    def is_marked_unready(self) -> bool:
        return not self.is_supervised and get_unready_marker(self._path).exists()

    def mark_serving(self) -> None:
        self.phase = "serving"
        get_unready_marker(self._path).unlink(missing_ok=True)

    def describe(self) -> str:
        record = self.record
        return f"{record.component.name} of release {record.release} (PID {record.pid})"

    def get_status(self) -> ProcessStatus:
        record = self.record
        name = record.component.name
        return ProcessStatus(name, record.release, record.incarnation, record.pid, self.phase)

    def send_entry(self, key: str, metadata: bytes, descriptors: Sequence[int]) -> None:
        if self.channel is not None:
            self.channel.send(msgspec.msgpack.encode(Store(key, metadata)), descriptors)

    def send_command(
        self, action: Action, name: str = "", argument: bytes = b"", descriptors: Sequence[int] = ()
    ) -> asyncio.Future[Reply]:
        """The future always gets a result: an exit becomes a reply with an error."""
        command_id = next(self._command_ids)
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        if self.channel is None or self.exited.is_set():
            future.set_result(Reply(command_id, False, error="the process is not connected"))
            return future
        self._replies[command_id] = future
        future.add_done_callback(lambda _: self._replies.pop(command_id))
        command = Command(command_id, action, name, argument)
        self.channel.send(msgspec.msgpack.encode(command), descriptors)
        return future

    async def call(
        self, action: Action, timeout_s: float, name: str = "", argument: bytes = b""
    ) -> bytes:
        future = self.send_command(action, name, argument)
        if action == "prepare":
            await self._wait_while_progressing(future, timeout_s)
        else:
            await asyncio.wait([future], timeout=timeout_s)
        if future.cancel():
            # A process that misses a ping would miss this query too.
            cause = "" if action == "ping" else (await self.get_diagnostics()).describe_cause()
            raise ServiceError(
                f"{self.describe()} did not answer {action} in {timeout_s:g} s{cause}"
            )
        if error := future.result().error:
            raise ServiceError(f"{self.describe()} failed to {action}: {error}")
        return future.result().payload

    async def _wait_while_progressing(
        self, future: asyncio.Future[Reply], timeout_s: float
    ) -> None:
        """Wait until `timeout_s` after the last progress, and for about 20 times that at most."""
        loop = asyncio.get_running_loop()
        deadline, progress_count = loop.time() + timeout_s, 0
        for _ in range(_MAX_PROGRESS_POLL_COUNT):
            await asyncio.wait([future], timeout=min(timeout_s / 10, deadline - loop.time()))
            if future.done():
                return
            if (count := (await self.get_diagnostics()).progress_count) > progress_count:
                deadline, progress_count = loop.time() + timeout_s, count
            elif loop.time() >= deadline:
                return

    async def get_diagnostics(self) -> Diagnostics:
        """Empty if the process does not answer."""
        future = self.send_command("query", DIAGNOSTICS_QUERY)
        await asyncio.wait([future], timeout=DIAGNOSTICS_TIMEOUT_S)
        return decode_diagnostics(b"" if future.cancel() else future.result().payload)

    def receive_reply(self, reply: Reply) -> None:
        future = self._replies.get(reply.command_id)
        if future is not None and not future.done():
            future.set_result(reply)

    async def wait_until_connected(self, timeout_s: float) -> None:
        await wait_for_event(self.connected, timeout_s)
        if self.exited.is_set():
            raise ServiceError(f"{self.describe()} {self.describe_exit()}")
        if not self.connected.is_set():
            raise ServiceError(f"{self.describe()} did not connect in {timeout_s:g} s")

    async def stop(self) -> None:
        """Ask the process to exit, and kill it after its `stop_timeout_s`."""
        self.phase = "stopping"
        if self.is_supervised:
            self.send_command("stop")
        else:
            with contextlib.suppress(OSError):  # A full disk must not prevent the stop.
                get_unready_marker(self._path).touch()
            self._send_signal(signal.SIGTERM)
        if not await wait_for_event(self.exited, self.record.component.stop_timeout_s):
            await self.kill()

    async def halt(self) -> None:
        """Like `stop`, but return once the service confirms that it has stopped, and is killed.

        The kernel then needs 10 to 20 ms more to release the process.
        """
        if not self.is_supervised:
            await self.stop()
            return
        self.phase = "stopping"
        reply = self.send_command("stop")
        await asyncio.wait([reply], timeout=self.record.component.stop_timeout_s)
        self.send_kill()
        if reply.cancel() or reply.result().error:
            await self.exited.wait()

    def send_kill(self) -> None:
        self.phase = "stopping"
        self._send_signal(signal.SIGKILL)
        if can_boost() and not self.exited.is_set():  # A gate may wait for the exit.
            with contextlib.suppress(OSError):
                replace_policy(self.record.pid, os.SCHED_OTHER, os.SCHED_RR)

    async def kill(self) -> None:
        self.send_kill()
        await self.exited.wait()

    async def kill_after_failure(self, error: ServiceError) -> None:
        """Its lines are read later, so that they do not delay the predecessor's restart."""
        await self.kill()
        error.output = self.locate_output()

    def locate_output(self) -> ProcessOutput:
        return ProcessOutput(self.record.pid, self._log_start, self._log_end or get_log_position())

    def describe_exit(self) -> str:
        return "exited" if self._child is None else f"exited with {self._child.returncode}"

    def _send_signal(self, number: signal.Signals) -> None:
        if not self.exited.is_set():
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, number)

    def _handle_exit(self) -> None:
        asyncio.get_running_loop().remove_reader(self._pidfd)
        os.close(self._pidfd)
        self._log_end = get_log_position()
        if not self.is_supervised:
            # The workers of a pre-forking service must not outlive it and keep its port.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.record.pid, signal.SIGKILL)
        if self._child is not None:
            self._child.poll()
        if self.channel is not None:
            self.channel.receive_pending()  # Its last entries are needed for the recovery.
            self.channel.close()
        self.exited.set()
        self.connected.set()  # Ends wait_until_connected.
        for command_id in list(self._replies):
            self.receive_reply(Reply(command_id, False, error=f"it {self.describe_exit()}"))
        self.on_exit()
        self._path.unlink(missing_ok=True)  # After on_exit has recorded the pending retirement.
        get_unready_marker(self._path).unlink(missing_ok=True)
