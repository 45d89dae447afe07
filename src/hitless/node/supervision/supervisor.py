"""Keeps one process of a component serving, and replaces it with one of another release."""

import asyncio
import contextlib
import logging
import time
from typing import Protocol

import msgspec

from hitless.node.commands import run_command
from hitless.node.logs import ProcessOutput, append_excerpt, read_process_excerpt
from hitless.node.releases import StagedRelease
from hitless.node.supervision.descriptors import DescriptorStore
from hitless.node.supervision.handoff import hand_off
from hitless.node.supervision.priority import MAX_LOW_PRIORITY_S, set_priority
from hitless.node.supervision.process import ServiceError, ServiceProcess
from hitless.node.supervision.retirements import PendingRetirements
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, Diagnostics
from hitless.protocol.manifest import Component, Manifest
from hitless.protocol.node_api import ProcessStatus
from hitless.rpc.backoff import Backoff
from hitless.rpc.tasks import TaskSet, wait_for_event

PING_TIMEOUT_S = 2.0
QUERY_TIMEOUT_S = 15.0
# The watchdog counts missed pings, so that a pause of the node agent itself kills nothing.
_WATCHDOG_PING_COUNT = 4
_MAX_RESTART_DELAY_S = 5.0
_READINESS_INTERVAL_S = 0.1
_CLEANUP_WAIT_S = 2.0
MAX_HANDOFF_ATTEMPT_COUNT = 3
_HANDOFF_RETRY_DELAY_S = 0.5  # The predecessor serves meanwhile, so that no two pauses add up.
_log = logging.getLogger(__name__)


class _LateHandoffError(ServiceError):
    """Neither process has failed, and the predecessor serves."""


class Supervisor(Protocol):
    """Methods raise ServiceError."""

    release: StagedRelease  # What a restart would run.
    restart_count: int  # Of serving processes that exited by themselves, or hung.

    def start(self) -> None: ...
    async def get_statuses(self) -> list[ProcessStatus]: ...
    def is_serving(self, release: StagedRelease) -> bool: ...
    async def check_responsive(self) -> None: ...
    async def prepare(self, release: StagedRelease) -> None: ...
    async def discard_successor(self) -> None: ...

    async def switch(self, release: StagedRelease) -> float | None:
        """Return the duration of a handoff, in milliseconds."""

    async def remove(self, target: StagedRelease) -> None:
        """Stop the component, for the switch to `target`."""

    async def query(self, name: str, argument: bytes) -> bytes: ...


async def wait_until_ready(
    release: StagedRelease, component: Component, exited: asyncio.Event
) -> None:
    """Repeat the readiness command until it succeeds, the service exits or its time is up."""
    command = release.build_command(component.readiness_command)
    environment = release.build_environment(component)
    deadline = time.monotonic() + component.start_timeout_s
    while True:
        outcome = await run_command(command, component.start_timeout_s, environment)
        if outcome.state == "succeeded" and not exited.is_set():
            return
        if await wait_for_event(exited, _READINESS_INTERVAL_S):
            raise ServiceError(f"{component.name} of release {release.name} exited while starting")
        if time.monotonic() > deadline:
            raise ServiceError(
                f"{component.name} of release {release.name} was not ready"
                f" in {component.start_timeout_s:g} s: {outcome.detail}"
            )


async def run_pre_stop_command(release: StagedRelease, name: str, target: StagedRelease) -> None:
    """The command first runs when `release` ends, so its defect must not prevent a rollback.

    Nor must it prevent a correction that drops it, which has a source in common with `release`.
    """
    try:
        await _run_own_pre_stop_command(release, name)
    except ServiceError as error:
        substitute = target.components[name].pre_stop_command if name in target.components else ()
        is_upgrade = release is target or release.name in target.manifest.upgrades_from
        is_correction = set(release.manifest.upgrades_from) & set(target.manifest.upgrades_from)
        is_repeated = substitute == release.components[name].pre_stop_command
        if is_upgrade and (is_repeated or not (substitute or is_correction)):
            raise
        _log.warning("%s; going on as release %s would", error, target.name)
        try:
            if substitute:
                await _run_own_pre_stop_command(target, name)
        except ServiceError:
            raise error from None


async def _run_own_pre_stop_command(release: StagedRelease, name: str) -> None:
    component = release.components[name]
    if command := release.build_command(component.pre_stop_command):
        environment = release.build_environment(component)
        outcome = await run_command(command, component.stop_timeout_s, environment)
        if outcome.state != "succeeded":
            raise ServiceError(f"pre_stop_command of {name}: {outcome.detail}")


def _skips_format(first: Manifest, second: Manifest) -> bool:
    """Whether the releases share no handoff format, as on a node that has missed two upgrades.

    The successor then recovers from the descriptor store, whose format they do share.
    """
    if first.release in second.upgrades_from or second.release in first.upgrades_from:
        return False
    formats = first.get_cloud_format(), second.get_cloud_format()
    return all(map(str.isdecimal, formats)) and abs(int(formats[0]) - int(formats[1])) > 1


class ProcessSupervisor:
    """Supervises child processes: the methods restart, socket_pass and handoff."""

    def __init__(
        self, config: NodeConfig, name: str, release: StagedRelease, descriptors: DescriptorStore
    ) -> None:
        self.release = release
        self.restart_count = 0
        self.processes: list[ServiceProcess] = []
        self.descriptors = descriptors
        self._config = config
        self._name = name
        self._successor: ServiceProcess | None = None
        self._last_crash: tuple[str, ProcessOutput] | None = None
        self._retirements = PendingRetirements(config, name)
        self._cleanup: asyncio.Task[None] | None = None
        self._lock = asyncio.Lock()
        self._changed = asyncio.Event()
        self._tasks = TaskSet()

    def start(self) -> None:
        self._tasks.spawn(self._keep_serving())

    def track(self, process: ServiceProcess) -> None:
        def handle_exit() -> None:
            if process.phase != "stopping":
                _log.warning("%s %s", process.describe(), process.describe_exit())
                self._last_crash = f"it {process.describe_exit()}", process.locate_output()
            self.restart_count += process.phase == "serving"
            self.processes.remove(process)
            if process.is_supervised:
                self._retirements.add(process.record.incarnation)
            self._changed.set()

        self.processes.append(process)
        process.on_exit = handle_exit

    def get_serving(self) -> ServiceProcess | None:
        return next((item for item in reversed(self.processes) if item.phase == "serving"), None)

    def can_recover(self, process: ServiceProcess) -> bool:
        """Whether the guests of `process` would survive its exit."""
        return not process.has_unstored_descriptors or self.descriptors.is_complete

    async def get_statuses(self) -> list[ProcessStatus]:
        if self._cleanup is not None and not self._cleanup.done():
            await asyncio.wait([self._cleanup], timeout=_CLEANUP_WAIT_S)
        return [process.get_status() for process in self.processes]

    def is_serving(self, release: StagedRelease) -> bool:
        serving = self.get_serving()
        return serving is not None and serving.record.release == release.name

    async def check_responsive(self) -> None:
        if (serving := self.get_serving()) is not None and serving.is_supervised:
            try:
                await serving.call("ping", PING_TIMEOUT_S)
            except ServiceError:
                if not serving.exited.is_set():
                    raise

    async def query(self, name: str, argument: bytes) -> bytes:
        if (serving := self.get_serving()) is None:
            if name == DIAGNOSTICS_QUERY and self._last_crash:
                message, output = self._last_crash
                cause = append_excerpt(message, await read_process_excerpt(output))
                return msgspec.msgpack.encode(Diagnostics(exit_cause=cause))
            raise ServiceError(f"no process of {self._name} is serving")
        return await serving.call("query", QUERY_TIMEOUT_S, name, argument)

    async def prepare(self, release: StagedRelease, *, is_prestart: bool = True) -> None:
        """Runs without the lock, so that a slow warm-up never delays a crash recovery."""
        if release.components[self._name].readiness_command:
            await self.discard_successor()  # One of another release must not be activated.
            return  # Such a service has no idle state.
        if self._successor is not None and self._successor.record.release == release.name:
            if self._successor.phase == "starting":  # From a launcher.
                await self._warm_up(self._successor, is_prestart=is_prestart)
                return
            with contextlib.suppress(ServiceError):
                await self._successor.call("ping", PING_TIMEOUT_S)
                return
        await self.discard_successor()
        self._successor = await self._launch(release, is_prestart=is_prestart)

    @property
    def has_successor(self) -> bool:
        return self._successor is not None

    def accept_successor(self, process: ServiceProcess) -> None:
        """Take a process that has just been launched. `prepare` warms it up."""
        self.track(process)
        self._successor = process

    async def discard_successor(self) -> None:
        successor, self._successor = self._successor, None
        if successor is not None:
            await successor.kill()
            self._retirements.discard(successor.record.incarnation)  # It never registered.

    async def switch(self, release: StagedRelease) -> float | None:
        for _ in range(MAX_HANDOFF_ATTEMPT_COUNT - 1):
            try:
                return await self._attempt_switch(release)
            except _LateHandoffError as error:
                _log.warning("%s of %s gets another successor: %s", self._name, release.name, error)
                await asyncio.sleep(_HANDOFF_RETRY_DELAY_S)
        return await self._attempt_switch(release)

    async def _attempt_switch(self, release: StagedRelease) -> float | None:
        await self.prepare(release, is_prestart=False)
        if self.get_serving() is None:
            # A release that cannot start must not keep the lock from its own replacement.
            await asyncio.gather(*(p.kill() for p in self.processes if p is not self._successor))
        async with self._lock:
            successor, self._successor = self._successor, None
            try:
                return await self._replace(self.get_serving(), successor, release)
            except ServiceError:
                if successor is not None:
                    await successor.kill()
                # The failure to report is the switch's; _keep_serving repeats a failed restore.
                with contextlib.suppress(ServiceError):
                    await self._restore()
                raise

    async def remove(self, target: StagedRelease) -> None:
        if self.get_serving() is not None:
            await run_pre_stop_command(self.release, self._name, target)
        await self._tasks.cancel()
        await asyncio.gather(*(process.stop() for process in self.processes))
        for key in list(self.descriptors.entries):  # A stored listener would keep its port.
            self.descriptors.update(key, None)

    async def _replace(
        self,
        predecessor: ServiceProcess | None,
        successor: ServiceProcess | None,
        release: StagedRelease,
    ) -> float | None:
        component = release.components[self._name]
        duration_ms = None
        method = component.switch
        if (
            predecessor is None
            or successor is None
            or predecessor.record.component.switch != method
            or (method == "handoff" and _skips_format(self.release.manifest, release.manifest))
        ):
            method = "restart"
        if predecessor is None or successor is None or method == "restart":
            if predecessor is not None:
                await run_pre_stop_command(self.release, self._name, release)
                await predecessor.halt()
            successor = successor or await self._launch(release)
            await self._activate(successor, release, sole=True)
        elif method == "socket_pass":
            await self._activate(successor, release, sole=False)
            await predecessor.stop()
        else:
            duration_ms = await self._hand_off(predecessor, successor, release)
        self.release = release
        if predecessor is not None:
            self._cleanup = self._tasks.spawn(self._clean_up(predecessor, method))
        return duration_ms

    async def _clean_up(self, predecessor: ServiceProcess, method: str) -> None:
        """Runs beside the checks that follow a switch. A status waits for it."""
        is_deregistered = method == "restart"
        if method == "handoff":  # It is killed, and the kernel needs 5 to 20 ms to release it.
            is_deregistered = await self._retire_peer(predecessor.record.incarnation)
        await predecessor.exited.wait()
        if is_deregistered:
            self._retirements.discard(predecessor.record.incarnation)
        await self._retire_exited()

    async def _hand_off(
        self, predecessor: ServiceProcess, successor: ServiceProcess, release: StagedRelease
    ) -> float:
        timeout_s = successor.record.component.start_timeout_s
        successor.phase = "activating"
        await successor.call("register", timeout_s)
        try:
            await predecessor.call("quiesce", timeout_s)
        except ServiceError:
            if not predecessor.exited.is_set():
                predecessor.send_command("resume")
                raise
        result = await hand_off(predecessor, successor, release.manifest.get_cloud_format())
        if not result.serving:
            _log.warning("handoff failed (%s); %s recovers", result.detail, result.owner.describe())
            await self._start(result.owner, self.release)
        result.owner.phase = "serving"
        if result.owner is predecessor:
            error_type = _LateHandoffError if result.is_late else ServiceError
            error = error_type(
                f"handoff aborted after {result.duration_ms:.0f} ms; {result.detail}"
            )
            error.output = successor.locate_output()
            raise error
        return result.duration_ms

    async def _launch(self, release: StagedRelease, *, is_prestart: bool = False) -> ServiceProcess:
        try:
            process = ServiceProcess.launch(self._config, release, self._name)
        except OSError as error:
            raise ServiceError(f"cannot start {self._name} of {release.name}: {error}") from None
        self.track(process)
        await self._warm_up(process, is_prestart=is_prestart)
        return process

    async def _warm_up(self, process: ServiceProcess, *, is_prestart: bool) -> None:
        def change_priority(is_low: bool) -> None:
            if not process.exited.is_set():
                set_priority(process.record.pid, is_low=is_low)

        change_priority(is_prestart and process.is_supervised)
        if not process.is_supervised:
            return
        timer = asyncio.get_running_loop().call_later(MAX_LOW_PRIORITY_S, change_priority, False)
        timeout_s = process.record.component.start_timeout_s
        try:
            await process.wait_until_connected(timeout_s)
            await process.call("prepare", timeout_s)
        except ServiceError as error:
            await process.kill_after_failure(error)
            self._retirements.discard(process.record.incarnation)
            raise
        timer.cancel()
        change_priority(False)
        process.phase = "idle"

    async def _activate(
        self, process: ServiceProcess, release: StagedRelease, *, sole: bool
    ) -> None:
        process.phase = "activating"
        if process.is_supervised:
            try:
                timeout_s = process.record.component.start_timeout_s
                await process.call("register_sole" if sole else "register", timeout_s)
            except ServiceError as error:
                await process.kill_after_failure(error)
                raise
        await self._start(process, release)

    async def _start(self, process: ServiceProcess, release: StagedRelease) -> None:
        component = process.record.component
        try:
            if process.is_supervised:
                self.descriptors.unconfirmed_keys.clear()  # The process now owns those entries.
                for key, entry in self.descriptors.entries.items():
                    process.send_entry(key, entry.metadata, entry.descriptors)
                await process.call("start", component.start_timeout_s)
            else:
                await wait_until_ready(release, component, process.exited)
        except ServiceError as error:
            await process.kill_after_failure(error)
            raise
        process.mark_serving()
        self._last_crash = None
        _log.info("%s is serving", process.describe())

    async def _restore(self) -> None:
        if self.get_serving() is None:
            await self._activate(await self._launch(self.release), self.release, sole=True)

    async def _retire_exited(self) -> None:
        for incarnation in list(self._retirements.incarnations):
            if await self._retire_peer(incarnation):  # Otherwise _keep_serving tries again.
                self._retirements.discard(incarnation)

    async def _retire_peer(self, incarnation: str) -> bool:
        if (serving := self.get_serving()) is None or not serving.is_supervised:
            return False
        try:
            await serving.call("retire_peer", PING_TIMEOUT_S, incarnation)
        except ServiceError:
            return False
        return True

    async def _keep_serving(self) -> None:
        await self._stop_surplus_processes()
        self._tasks.spawn(self._run_watchdog())
        backoff = Backoff(0.1, _MAX_RESTART_DELAY_S, is_first_immediate=True)
        while True:
            self._changed.clear()
            if self.get_serving() is None:
                try:
                    async with self._lock:
                        await self._restore()
                except ServiceError as error:
                    _log.error("%s", error)
                # No delay after a single crash; a growing one while crashes follow each other.
                await asyncio.sleep(backoff.take_delay_s())
                continue
            async with self._lock:
                pass  # A running switch retires its own predecessor.
            if self._cleanup is None or self._cleanup.done():
                self._tasks.spawn(self._retire_exited())
            if not await wait_for_event(self._changed, _MAX_RESTART_DELAY_S):
                backoff.reset()

    async def _stop_surplus_processes(self) -> None:
        """End what an interrupted switch left beside the serving process."""
        async with self._lock:
            serving = self.get_serving()
            for process in list(self.processes):
                if process is not serving and process is not self._successor:
                    await (process.stop() if process.phase == "serving" else process.kill())

    async def _run_watchdog(self) -> None:
        missed_count, answered_count, watched = 0, 0, None
        while True:
            interval_s = self.release.components[self._name].watchdog_s / _WATCHDOG_PING_COUNT
            serving = self.get_serving()
            if serving is not watched:
                missed_count, answered_count, watched = 0, 0, serving
            if serving is None or not serving.is_supervised or not self.can_recover(serving):
                await asyncio.sleep(interval_s)
                continue
            ping = serving.send_command("ping")
            await asyncio.sleep(interval_s)
            missed_count = missed_count + 1 if ping.cancel() or ping.result().error else 0
            answered_count = 0 if missed_count else answered_count + 1
            if answered_count >= _WATCHDOG_PING_COUNT and serving.phase == "serving":
                self.descriptors.drop_unconfirmed()
            if missed_count >= _WATCHDOG_PING_COUNT and serving.phase == "serving":
                _log.error("%s missed %d pings; killing it", serving.describe(), missed_count)
                self.restart_count += 1
                await serving.kill()
