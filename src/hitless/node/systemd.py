"""Switches a service that systemd runs.

The unit reads `EnvironmentFile=STATE_DIRECTORY/units/COMPONENT.env`, which holds the manifest's
environment for the selected release. systemd, not the node agent, restarts it after a crash.
"""

import asyncio
import contextlib
import logging
from pathlib import Path

from hitless.linux.files import write_file
from hitless.node.commands import run_command
from hitless.node.process import Phase, ServiceError
from hitless.node.releases import StagedRelease
from hitless.node.supervisor import run_pre_stop_command, wait_until_ready
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.tasks import TaskSet

_RELEASE_VARIABLE = "HITLESS_RELEASE"
_log = logging.getLogger(__name__)


def _quote(value: str) -> str:
    """Quote as systemd.exec(5) describes for EnvironmentFile."""
    return '"' + "".join(f"\\{item}" if item in '"\\`$' else item for item in value) + '"'


class SystemdSupervisor:
    def __init__(self, config: NodeConfig, name: str, release: StagedRelease) -> None:
        self.release = release
        self._name = name
        self._environment_path = Path(config.state_directory, "units", f"{name}.env")
        self._ready = False
        self._lock = asyncio.Lock()
        self._tasks = TaskSet()

    def start(self) -> None:
        self._tasks.spawn(self._start_selected())

    async def get_statuses(self) -> list[ProcessStatus]:
        """The release comes from the running process, which an interrupted switch may predate."""
        pid = int(await self._run_systemctl(self.release, "show", "--value", "--property=MainPID"))
        try:
            entries = Path(f"/proc/{pid}/environ").read_text(errors="replace").split("\0")
        except OSError:
            return []
        release = dict(entry.partition("=")[::2] for entry in entries).get(_RELEASE_VARIABLE, "")
        phase: Phase = "serving" if self._ready else "activating"
        return [ProcessStatus(self._name, release, f"pid-{pid}", pid, phase)]

    def is_serving(self, release: StagedRelease) -> bool:
        return self._ready and self.release.name == release.name

    async def check_responsive(self) -> None:
        """A unit has no ping; the driver reports a silent service."""

    async def prepare(self, release: StagedRelease) -> None:
        """A unit has no idle state."""

    async def discard_successor(self) -> None:
        """A unit has no idle state."""

    async def switch(self, release: StagedRelease) -> None:
        async with self._lock:
            if self._ready:
                await run_pre_stop_command(self.release, self._name)
            try:
                await self._run_release(release, "restart")
            except ServiceError:
                with contextlib.suppress(ServiceError):
                    await self._run_release(self.release, "restart")
                raise
            self.release = release

    async def remove(self) -> None:
        await self._run_systemctl(self.release, "stop")

    async def query(self, name: str, argument: bytes) -> bytes:
        raise ServiceError(f"{self._name} is a systemd unit and answers no query")

    async def _start_selected(self) -> None:
        async with self._lock:
            try:
                running = {status.release for status in await self.get_statuses()}
                verb = "start" if running <= {self.release.name} else "restart"
                await self._run_release(self.release, verb)
            except ServiceError as error:
                _log.error("%s", error)

    async def _run_release(self, release: StagedRelease, verb: str) -> None:
        component = release.components[self._name]
        environment = release.build_environment(component) | {_RELEASE_VARIABLE: release.name}
        lines = "".join(f"{name}={_quote(value)}\n" for name, value in environment.items())
        self._ready = False
        try:
            self._environment_path.parent.mkdir(exist_ok=True)
            write_file(self._environment_path, lines.encode())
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
