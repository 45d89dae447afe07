"""Switches a service that systemd runs.

The unit reads `EnvironmentFile=STATE_DIRECTORY/units/COMPONENT.env`, which holds the manifest's
environment for the selected release. systemd, not the node agent, restarts it after a crash.
"""

import asyncio
import contextlib
import fnmatch
import glob
import itertools
import logging
import os
import re
import time
from collections.abc import Iterable, Mapping, Set
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.node.commands import run_command
from hitless.node.logs import append_excerpt, read_unit_excerpt
from hitless.node.releases import ReleaseStore, StagedRelease
from hitless.node.supervision.process import Phase, ServiceError
from hitless.node.supervision.supervisor import run_pre_stop_command, wait_until_ready
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.tasks import TaskSet

_RETRY_INTERVAL_S = 1.0
_UNIT_DIRECTORY = Path("/etc/systemd/system")
_ENVIRONMENT_FILE = re.compile(r"^EnvironmentFiles?=(.+) \(ignore_errors=\w+\)$", re.MULTILINE)
_ASSIGNMENT = re.compile(r"^\s*(\w+)\s*=", re.MULTILINE)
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


class ReadyInvocation(msgspec.Struct, frozen=True):
    """A file in the runtime directory, which outlives the loss of the state directory."""

    format_version: Literal[1]
    invocation_id: str
    release: str


def get_unit(release: StagedRelease, name: str) -> str:
    """Return "" unless systemd runs the component `name`."""
    component = release.components.get(name)
    return release.substitute(component.unit) if component and component.switch == "systemd" else ""


async def find_running_units(
    config: NodeConfig, releases: ReleaseStore, selection: Mapping[str, str]
) -> dict[str, StagedRelease]:
    """Return, by component, the release of each running unit that a node agent has started."""

    def is_from_boot(name: str, unit: str) -> bool:
        """systemd starts an enabled unit with the environment file of the previous boot."""
        selected = releases.staged.get(selection.get(name, ""))
        is_selected = selected is not None and get_unit(selected, name) == unit
        return is_selected and not _get_invocation_path(config, name).exists()

    candidates = {
        (name, unit): release
        for release in releases.staged.values()
        for name in release.components
        if (unit := get_unit(release, name)) and not is_from_boot(name, unit)
    }
    supervisors = (SystemdSupervisor(config, name, item) for (name, _), item in candidates.items())
    groups = await asyncio.gather(*(item.get_statuses() for item in supervisors))
    return {
        name: release
        for (name, unit), statuses in zip(candidates, groups, strict=True)
        for status in statuses
        if (release := releases.staged.get(status.release)) and get_unit(release, name) == unit
    }


async def find_unit_problems(supervisors: Iterable[object]) -> tuple[str, ...]:
    """Return why a switch or a restore of the running units would not change their release."""
    problems = []
    for supervisor in [item for item in supervisors if isinstance(item, SystemdSupervisor)]:
        try:
            await supervisor.require_environment_file(supervisor.release)
        except ServiceError as error:
            problems.append(str(error))
    return tuple(problems)


def _get_invocation_path(config: NodeConfig, name: str) -> Path:
    return Path(config.runtime_directory, "units", f"{name}.json")


def _prevent_start_at_boot(unit: str) -> None:
    """A removed unit would start beside its successor, with that one's environment.

    `systemctl disable` also removes aliases, links and other units, which a rollback needs.
    """
    try:
        for dependency in ("wants", "requires", "upholds"):
            for path in _UNIT_DIRECTORY.glob(f"*.{dependency}/{unit}"):
                path.unlink()
    except OSError as error:
        raise ServiceError(f"cannot keep {unit} from starting at a boot: {error}") from None


def _find_environment_problem(patterns: list[str], path: Path, names: Set[str]) -> str:
    """`patterns` are the unit's loaded EnvironmentFile settings, of which a later one wins."""

    def is_own(pattern: str) -> bool:
        return fnmatch.fnmatchcase(os.path.realpath(path), os.path.realpath(pattern))

    if not any(map(is_own, patterns)):
        return f"it lacks EnvironmentFile={path}; add that, and run `systemctl daemon-reload`"
    for pattern in itertools.takewhile(lambda item: not is_own(item), reversed(patterns)):
        for later in glob.glob(pattern):
            with contextlib.suppress(OSError):
                text = Path(later).read_text(errors="replace")
                if overridden := sorted(names & set(_ASSIGNMENT.findall(text))):
                    return f"its later EnvironmentFile={later} overrides {overridden}"
    return ""


def _quote(value: str) -> str:
    """Quote as systemd.exec(5) describes for EnvironmentFile."""
    return '"' + "".join(f"\\{item}" if item in '"\\`$' else item for item in value) + '"'


class SystemdSupervisor:
    def __init__(self, config: NodeConfig, name: str, release: StagedRelease) -> None:
        self.release = release
        self.restart_count = 0
        self._name = name
        self._environment_path = Path(config.state_directory, "units", f"{name}.env")
        self._invocation_path = _get_invocation_path(config, name)
        self._ready = False  # The selected release has started, and has once been ready.
        self._invocation_id = ""  # At the last query; empty without a process.
        self._ready_invocation_id = ""  # The last one that has passed `readiness_command`.
        self._exited_invocation_id = ""  # The last ready one that systemd has not replaced.
        self._exit_count = 0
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
        return self._is_invocation_ready() and self.release.name == release.name

    async def check_responsive(self) -> None:
        """A unit has no ping; the driver reports an unresponsive service."""

    async def prepare(self, release: StagedRelease) -> None:
        """A unit has no idle state."""

    async def discard_successor(self) -> None:
        """A unit has no idle state."""

    async def switch(self, release: StagedRelease) -> None:
        async with self._lock:
            await self.require_environment_file(release)
            await self._prepare_stop(release)
            start_unix_s = time.time()
            try:
                await self._run_release(release, "restart")
            except ServiceError as error:
                # Before the restore, whose lines would follow in the same unit.
                excerpt = await read_unit_excerpt(get_unit(release, self._name), start_unix_s)
                with contextlib.suppress(ServiceError):
                    await self._run_release(self.release, "restart")
                raise ServiceError(append_excerpt(str(error), excerpt)) from None
            self.release = release

    async def remove(self, target: StagedRelease) -> None:
        async with self._lock:
            await self._prepare_stop(target)
            unit = await self._query_properties("Id,LoadState,ActiveState")
            _prevent_start_at_boot(unit["Id"])
            # systemctl refuses to stop a unit that it does not have.
            if (unit["LoadState"], unit["ActiveState"]) != ("not-found", "inactive"):
                await self._change_state(self.release, "stop")
            await self._tasks.cancel()
        # Without its file, the unit cannot start this release again if another one wants it.
        for path in (self._environment_path, self._invocation_path):
            path.unlink(missing_ok=True)

    async def query(self, name: str, argument: bytes) -> bytes:
        raise ServiceError(f"{self._name} is a systemd unit and answers no query")

    async def require_environment_file(self, release: StagedRelease) -> None:
        """The file's header names the release of every later invocation, so each must read it."""
        names, path = release.components[self._name].environment.keys(), self._environment_path
        if not names:
            return  # The unit alone determines what runs.
        properties = "--property=EnvironmentFiles,LoadState,MainPID"
        output = await self._run_systemctl(release, "show", properties)
        if "MainPID=" not in output or "LoadState=not-found" in output:
            return  # The restart names that cause.
        unit, patterns = get_unit(release, self._name), _ENVIRONMENT_FILE.findall(output)
        if problem := _find_environment_problem(patterns, path, names):
            raise ServiceError(f"unit={unit!r} would not run release {release.name}: {problem}")

    def _is_invocation_ready(self) -> bool:
        return self._ready and self._ready_invocation_id == self._invocation_id

    async def _query_properties(self, names: str) -> dict[str, str]:
        output = await self._run_systemctl(self.release, "show", f"--property={names}")
        return dict(line.partition("=")[::2] for line in output.splitlines())

    async def _query_statuses(self) -> list[ProcessStatus]:
        serving_id = self._ready_invocation_id if self._ready and not self._lock.locked() else ""
        properties = await self._query_properties("MainPID,InvocationID,NRestarts,ActiveState")
        if "MainPID" not in properties:
            unit = get_unit(self.release, self._name)
            raise ServiceError(f"unit={unit!r} of {self._name} is not a service")
        pid = int(properties["MainPID"])
        # Without `Restart=`, NRestarts stays 0. A stop of this node agent holds the lock.
        is_down = not pid and properties.get("ActiveState") in ("inactive", "failed")
        is_unasked = serving_id == self._ready_invocation_id and not self._lock.locked()
        if is_down and is_unasked and serving_id not in ("", "none", self._exited_invocation_id):
            self._exited_invocation_id = serving_id
            self._exit_count += 1
        self.restart_count = int(properties.get("NRestarts", 0)) + self._exit_count
        self._invocation_id = invocation_id = properties["InvocationID"] if pid else ""
        if not pid:
            return []
        phase: Phase = "serving" if self._is_invocation_ready() else "activating"
        release = self._find_release(invocation_id)
        return [ProcessStatus(self._name, release, invocation_id, pid, phase)]

    async def _keep_ready(self) -> None:
        """A unit can become ready after its start timeout, in a boot or in a failed switch."""
        while True:
            try:
                async with self._lock:
                    if not self._ready:
                        await self._start_selected()
                    elif self._invocation_id and not self._is_invocation_ready():
                        await self._check_restarted()
            except ServiceError as error:
                _log.error("%s", error)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _start_selected(self) -> None:
        running = {status.release for status in await self._query_statuses()}
        if running <= {self.release.name}:
            await self._run_release(self.release, "start")
        else:
            await self._run_pre_stop_command(self.release)
            await self._run_release(self.release, "restart")

    async def _check_restarted(self) -> None:
        """systemd has restarted the unit. One attempt, so that a switch does not wait."""
        invocation_id, component = self._invocation_id, self.release.components[self._name]
        command = self.release.build_command(component.readiness_command)
        environment = self.release.build_environment(component)
        outcome = await run_command(command, component.start_timeout_s, environment)
        await self._query_statuses()
        if outcome.state == "succeeded":
            self._record_ready(invocation_id, self._find_release(invocation_id))

    def _record_ready(self, invocation_id: str, release: str) -> None:
        self._ready, self._ready_invocation_id = True, invocation_id
        with contextlib.suppress(OSError):  # The environment file's header says the same.
            self._invocation_path.parent.mkdir(exist_ok=True)
            content = msgspec.json.encode(ReadyInvocation(1, invocation_id, release))
            write_file(self._invocation_path, content, sync=False)

    async def _prepare_stop(self, target: StagedRelease) -> None:
        try:
            await self._run_pre_stop_command(target)
        except ServiceError:
            # It may have drained or stopped the unit. A start leaves a running unit alone.
            with contextlib.suppress(ServiceError):  # `_keep_ready` repeats it.
                await self._run_release(self.release, "start")
            raise

    async def _run_pre_stop_command(self, target: StagedRelease) -> None:
        """A unit that is not known to be ready may have traffic, but must remain replaceable."""
        try:
            if await self._query_statuses():
                await run_pre_stop_command(self.release, self._name, target)
        except ServiceError as error:
            if self._is_invocation_ready():
                raise
            _log.warning("%s", error)

    def _find_release(self, invocation_id: str) -> str:
        """Return "" if the environment file is lost, or was not written by the node agent."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            ready = msgspec.json.decode(self._invocation_path.read_bytes(), type=ReadyInvocation)
            if ready.invocation_id == invocation_id:
                return ready.release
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
            content = b"#%b\n%b" % (msgspec.json.encode(header), lines.encode())
            await asyncio.to_thread(write_file, self._environment_path, content)
        except OSError as error:
            raise ServiceError(f"cannot write {self._environment_path}: {error}") from None
        # After a release that crashes at its start, the unit's start limit would refuse this.
        with contextlib.suppress(ServiceError):  # An inactive unit may not be loaded.
            await self._run_systemctl(release, "reset-failed")
        await self._change_state(release, verb)
        await self._query_statuses()
        invocation_id = self._invocation_id
        await wait_until_ready(release, component, asyncio.Event())
        self._record_ready(invocation_id or "none", self._find_release(invocation_id))
        await self._query_statuses()

    async def _change_state(self, release: StagedRelease, verb: str) -> None:
        """A stop ends in SIGKILL after `stop_timeout_s`, whatever the unit's own timeout is."""

        async def kill_after_stop_timeout(invocation_id: str) -> None:
            await asyncio.sleep(self.release.components[self._name].stop_timeout_s)
            with contextlib.suppress(ServiceError):
                unit = await self._query_properties("ActiveState,InvocationID,KillMode")
                if (unit["ActiveState"], unit["InvocationID"]) == ("deactivating", invocation_id):
                    whom = "main" if unit["KillMode"] in ("process", "none") else "all"
                    await self._run_systemctl(release, "kill", "-sKILL", f"--kill-whom={whom}")

        watchdog = asyncio.create_task(kill_after_stop_timeout(self._invocation_id))
        try:
            await self._run_systemctl(release, verb)
        finally:
            watchdog.cancel()

    async def _run_systemctl(self, release: StagedRelease, *arguments: str) -> str:
        component = release.components[self._name]
        command = ["systemctl", *arguments, "--", release.substitute(component.unit)]
        stop_timeout_s = self.release.components[self._name].stop_timeout_s
        timeout_s = component.start_timeout_s + stop_timeout_s
        outcome = await run_command(command, timeout_s, buffers_in_memory=True)
        if outcome.state != "succeeded":
            raise ServiceError(outcome.detail)
        return outcome.detail
