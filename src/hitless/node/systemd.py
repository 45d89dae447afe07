"""Switches a service that systemd runs.

The unit reads `EnvironmentFile=STATE_DIRECTORY/units/COMPONENT.env`, which holds the manifest's
environment for the selected release. systemd, not the node agent, restarts it after a crash.
"""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.node.commands import run_command
from hitless.node.process import Phase, ServiceError
from hitless.node.releases import StagedRelease
from hitless.node.supervisor import run_pre_stop_command, wait_until_ready
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.tasks import TaskSet

_RETRY_INTERVAL_S = 1.0
_log = logging.getLogger(__name__)


class EnvironmentHeader(msgspec.Struct, frozen=True):
    """A comment in the environment file's first line, which tells what release the unit runs.

    /proc/PID/environ cannot: a service that sets its process title, as gunicorn does, erases it.
    """

    format_version: Literal[1]
    release: str
    # The unit's invocation that predates this file. Every later one has read it.
    previous_invocation_id: str
    previous_release: str


def _quote(value: str) -> str:
    """Quote as systemd.exec(5) describes for EnvironmentFile."""
    return '"' + "".join(f"\\{item}" if item in '"\\`$' else item for item in value) + '"'


class SystemdSupervisor:
    def __init__(self, config: NodeConfig, name: str, release: StagedRelease) -> None:
        self.release = release
        self.restart_count = 0
        self._name = name
        self._environment_path = Path(config.state_directory, "units", f"{name}.env")
        self._ready = False
        self._lock = asyncio.Lock()
        self._tasks = TaskSet()

    def start(self) -> None:
        self._tasks.spawn(self._keep_ready())

    async def get_statuses(self) -> list[ProcessStatus]:
        """systemctl fails during a shutdown, when the orchestrator polls for the new boot ID."""
        try:
            return await self._query_statuses()
        except ServiceError as error:
            _log.warning("reporting no process of %s: %s", self._name, error)
            return []

    def is_serving(self, release: StagedRelease) -> bool:
        return self._ready and self.release.name == release.name

    async def check_responsive(self) -> None:
        """A unit has no ping; the driver reports an unresponsive service."""

    async def prepare(self, release: StagedRelease) -> None:
        """A unit has no idle state."""

    async def discard_successor(self) -> None:
        """A unit has no idle state."""

    async def switch(self, release: StagedRelease) -> None:
        async with self._lock:
            try:
                await self._run_pre_stop_command()
            except ServiceError:
                # It may have drained or stopped the unit. A start leaves a running unit alone.
                with contextlib.suppress(ServiceError):  # `_keep_ready` repeats it.
                    await self._run_release(self.release, "start")
                raise
            try:
                await self._run_release(release, "restart")
            except ServiceError:
                with contextlib.suppress(ServiceError):
                    await self._run_release(self.release, "restart")
                raise
            self.release = release

    async def remove(self) -> None:
        await self._tasks.cancel()
        await self._run_systemctl(self.release, "stop")

    async def query(self, name: str, argument: bytes) -> bytes:
        raise ServiceError(f"{self._name} is a systemd unit and answers no query")

    async def _query_statuses(self) -> list[ProcessStatus]:
        output = await self._run_systemctl(
            self.release, "show", "--property=MainPID,InvocationID,NRestarts"
        )
        properties = dict(line.partition("=")[::2] for line in output.splitlines())
        self.restart_count = int(properties.get("NRestarts", 0))
        if not (pid := int(properties["MainPID"])):
            return []
        invocation_id = properties["InvocationID"]
        phase: Phase = "serving" if self._ready else "activating"
        release = self._find_release(invocation_id)
        return [ProcessStatus(self._name, release, invocation_id, pid, phase)]

    async def _keep_ready(self) -> None:
        """A unit can become ready after its start timeout, in a boot or in a failed switch."""
        while True:
            try:
                async with self._lock:
                    if not self._ready:
                        await self._start_selected()
            except ServiceError as error:
                _log.error("%s", error)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _start_selected(self) -> None:
        running = {status.release for status in await self._query_statuses()}
        if running <= {self.release.name}:
            await self._run_release(self.release, "start")
        else:
            await self._run_pre_stop_command()
            await self._run_release(self.release, "restart")

    async def _run_pre_stop_command(self) -> None:
        """A unit that is not known to be ready may have traffic, but must remain replaceable."""
        try:
            if await self._query_statuses():
                await run_pre_stop_command(self.release, self._name)
        except ServiceError as error:
            if self._ready:
                raise
            _log.warning("%s", error)

    def _find_release(self, invocation_id: str) -> str:
        """Return "" if the environment file is lost, or was not written by the node agent."""
        try:
            line = self._environment_path.read_bytes().partition(b"\n")[0]
            header = msgspec.json.decode(line.removeprefix(b"#"), type=EnvironmentHeader)
        except (OSError, msgspec.DecodeError):
            return ""
        is_previous = invocation_id == header.previous_invocation_id
        return header.previous_release if is_previous else header.release

    async def _run_release(self, release: StagedRelease, verb: str) -> None:
        component = release.components[self._name]
        environment = release.build_environment(component)
        lines = "".join(f"{name}={_quote(value)}\n" for name, value in environment.items())
        header = EnvironmentHeader(1, release.name, "", "")
        for status in await self._query_statuses():
            header = EnvironmentHeader(1, release.name, status.incarnation, status.release)
        self._ready = False
        try:
            self._environment_path.parent.mkdir(exist_ok=True)
            write_file(
                self._environment_path, b"#%b\n%b" % (msgspec.json.encode(header), lines.encode())
            )
        except OSError as error:
            raise ServiceError(f"cannot write {self._environment_path}: {error}") from None
        # After a release that crashes at its start, the unit's start limit would refuse this.
        with contextlib.suppress(ServiceError):  # An inactive unit may not be loaded.
            await self._run_systemctl(release, "reset-failed")
        await self._run_systemctl(release, verb)
        await wait_until_ready(release, component, asyncio.Event())
        self._ready = True

    async def _run_systemctl(self, release: StagedRelease, *arguments: str) -> str:
        component = release.components[self._name]
        command = ["systemctl", *arguments, "--", release.substitute(component.unit)]
        outcome = await run_command(command, component.start_timeout_s + component.stop_timeout_s)
        if outcome.state != "succeeded":
            raise ServiceError(outcome.detail)
        return outcome.detail
