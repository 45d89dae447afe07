"""Switches software that something else starts and restarts, such as a package's own units.

The component's `command` brings it to a release and exits. That runs only in a switch, so neither
the first start of a node agent nor a boot changes the software.

`STATE_DIRECTORY/commands/NAME` has the release whose command ran last, and is empty until that has
succeeded. A probe cannot show this, since the old daemon runs on after its packages have changed.
"""

import asyncio
import contextlib
import logging
import secrets
from pathlib import Path

import msgspec

from hitless.linux.files import write_file
from hitless.node.commands import run_command, run_exclusive_command
from hitless.node.releases import StagedRelease
from hitless.node.supervision.process import Phase, ServiceError
from hitless.node.supervision.supervisor import wait_until_ready
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, Diagnostics
from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.tasks import TaskSet

_PROBE_INTERVAL_S = 5.0
_PROBE_RETRY_INTERVAL_S = 1.0
_PROBE_TIMEOUT_S = 30.0
_MAX_CAUSE_LENGTH = 500
_log = logging.getLogger(__name__)


class ExternalSupervisor:
    def __init__(self, config: NodeConfig, name: str, release: StagedRelease) -> None:
        self.release = release
        self.restart_count = 0
        self._name = name
        # Shared with the manifest's other commands, since a package manager runs one at a time.
        self._record_path = Path(config.runtime_directory, "command.json")
        self._applied_path = Path(config.state_directory, "commands", name)
        self._incarnation = ""  # Empty unless the latest `readiness_command` has succeeded.
        self._failure = ""
        self._lock = asyncio.Lock()
        self._tasks = TaskSet()

    def start(self) -> None:
        self._tasks.spawn(self._keep_probing())

    async def get_statuses(self) -> list[ProcessStatus]:
        """The process ID is 0, since the software may have any number of processes."""
        phase: Phase = "serving" if self._incarnation else "activating"
        return [ProcessStatus(self._name, self.release.name, self._incarnation, 0, phase)]

    def is_serving(self, release: StagedRelease) -> bool:
        return bool(self._incarnation) and self.release.name == release.name

    async def check_responsive(self) -> None:
        """Software that fails its probe must remain replaceable."""

    async def prepare(self, release: StagedRelease) -> None:
        """It has no idle state."""

    async def discard_successor(self) -> None:
        """It has no idle state."""

    async def switch(self, release: StagedRelease) -> None:
        async with self._lock:
            try:
                await self._run_release(release)
            except ServiceError:
                if release is not self.release:
                    with contextlib.suppress(ServiceError):
                        await self._run_release(self.release)
                raise
            self.release = release

    async def remove(self, target: StagedRelease) -> None:
        """The software keeps running."""
        await self._tasks.cancel()
        self._applied_path.unlink(missing_ok=True)

    async def query(self, name: str, argument: bytes) -> bytes:
        if name != DIAGNOSTICS_QUERY:
            raise ServiceError(f"{self._name} has switch=command and answers no query {name!r}")
        return msgspec.msgpack.encode(Diagnostics(self._failure[-_MAX_CAUSE_LENGTH:]))

    async def _run_release(self, release: StagedRelease) -> None:
        component = release.components[self._name]
        await self._save_applied_release("")
        self._incarnation = ""
        outcome = await run_exclusive_command(
            release.build_command(component.command),
            component.start_timeout_s,
            self._record_path,
            release.build_environment(component),
        )
        if outcome.state != "succeeded":
            raise ServiceError(f"{self._name} of release {release.name}: {outcome.detail}")
        await wait_until_ready(release, component, asyncio.Event())
        await self._save_applied_release(release.name)
        self._incarnation, self._failure = secrets.token_hex(16), ""

    async def _save_applied_release(self, name: str) -> None:
        try:
            self._applied_path.parent.mkdir(exist_ok=True)
            await asyncio.to_thread(write_file, self._applied_path, name.encode())
        except OSError as error:
            raise ServiceError(f"cannot record the command of {self._name}: {error}") from None

    async def _keep_probing(self) -> None:
        while True:
            async with self._lock:
                await self._probe()
            await asyncio.sleep(_PROBE_INTERVAL_S if self._incarnation else _PROBE_RETRY_INTERVAL_S)

    async def _probe(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # No command has run.
            if self._applied_path.read_text() != self.release.name:
                self._incarnation = ""
                self._failure = (
                    f"a switch did not finish, so the command of release {self.release.name} has"
                    " to run again"
                )
                return
        component = self.release.components[self._name]
        outcome = await run_command(
            self.release.build_command(component.readiness_command),
            _PROBE_TIMEOUT_S,
            self.release.build_environment(component),
            buffers_in_memory=True,
        )
        if outcome.state == "succeeded":
            self._incarnation, self._failure = self._incarnation or secrets.token_hex(16), ""
            return
        if outcome.detail != self._failure:
            _log.error("%s is not ready: %s", self._name, outcome.detail)
        self.restart_count += bool(self._incarnation)
        self._incarnation, self._failure = "", outcome.detail
