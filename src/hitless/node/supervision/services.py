"""All the services of a node: adoption at start, their connections, and ordered switches."""

import asyncio
import functools
import logging
from collections.abc import Collection, Iterable, Mapping

import msgspec

from hitless.node.releases import ReleaseStore, StagedRelease
from hitless.node.supervision.external import ExternalSupervisor
from hitless.node.supervision.holder_client import HolderClient
from hitless.node.supervision.launching import launch_together
from hitless.node.supervision.process import (
    ProcessRecord,
    ServiceError,
    ServiceProcess,
    create_state_directory,
    get_record_directory,
    get_unready_marker,
)
from hitless.node.supervision.retirements import PendingRetirements
from hitless.node.supervision.supervisor import ProcessSupervisor, Supervisor
from hitless.node.supervision.systemd import SystemdSupervisor, find_running_units, get_unit
from hitless.protocol import supervision
from hitless.protocol.configuration import NodeConfig
from hitless.protocol.node_api import ProcessStatus, StepOutcome
from hitless.protocol.service import StoredEntry
from hitless.rpc.channel import Channel, close_descriptors
from hitless.rpc.tasks import wait_for_event

_ADOPTION_TIMEOUT_S = 1.0
_decoder = msgspec.msgpack.Decoder(supervision.ServiceMessage)
_log = logging.getLogger(__name__)


class ComponentManager:
    def __init__(self, config: NodeConfig, releases: ReleaseStore) -> None:
        self.supervisors: dict[str, Supervisor] = {}
        self._config = config
        self._releases = releases
        self._holder = HolderClient(config.runtime_directory)

    def get_selection(self) -> dict[str, str]:
        return {name: supervisor.release.name for name, supervisor in self.supervisors.items()}

    async def get_statuses(self) -> tuple[ProcessStatus, ...]:
        groups = await asyncio.gather(*(item.get_statuses() for item in self.supervisors.values()))
        return tuple(status for group in groups for status in group)

    async def start(self, selection: Mapping[str, str]) -> None:
        """Adopt the processes that run, and start the others on the releases in `selection`.

        A running process or unit outranks `selection`, which may come from an old disk.
        """
        processes = self._adopt_processes()
        await self._holder.open(lambda: any(item.has_unstored_descriptors for item in processes))
        asyncio.get_running_loop().add_reader(self._holder.listener, self._accept_connection)
        await asyncio.gather(
            *(
                wait_for_event(p.connected, _ADOPTION_TIMEOUT_S)
                for p in processes
                if p.is_supervised
            )
        )
        for name, supervisor in self.supervisors.items():
            if isinstance(supervisor, ProcessSupervisor):
                self._select_serving_process(supervisor, selection.get(name))
        units = await find_running_units(self._config, self._releases, selection)
        for name, running in units.items():
            if name not in self.supervisors:
                self._add_supervisor(name, running)
        for name, release in selection.items():
            if name not in self.supervisors and release in self._releases.staged:
                self._add_supervisor(name, self._releases.staged[release])
        for supervisor in self.supervisors.values():
            supervisor.start()

    async def prepare(self, release: StagedRelease) -> None:
        names = [name for name in self.list_pending(release) if name in self.supervisors]
        unprepared = {
            name: item
            for name in names
            if isinstance(item := self.supervisors[name], ProcessSupervisor)
            and not item.has_successor
        }

        def track(process: ServiceProcess) -> None:
            unprepared[process.record.component.name].accept_successor(process)

        await launch_together(self._config, release, unprepared, track)
        preparations = (self.supervisors[name].prepare(release) for name in names)
        for result in await asyncio.gather(*preparations, return_exceptions=True):
            if isinstance(result, ServiceError):
                raise ServiceError(await result.describe())
            if result is not None:
                raise result

    async def discard_successors(self) -> None:
        await asyncio.gather(*(item.discard_successor() for item in self.supervisors.values()))

    async def find_unresponsive(
        self, release: StagedRelease, components: Iterable[str]
    ) -> StepOutcome | None:
        """A process that hangs is killed if `release` is its rollback, which it must not block."""
        names = [name for name in components if name in self.supervisors]
        pings = (self.supervisors[name].check_responsive() for name in names)
        for name, error in zip(
            names, await asyncio.gather(*pings, return_exceptions=True), strict=True
        ):
            if error is None:
                continue
            supervisor = self.supervisors[name]
            is_rollback = release.name in supervisor.release.manifest.upgrades_from
            if not (is_rollback and isinstance(supervisor, ProcessSupervisor)):
                return StepOutcome("unresponsive", name, str(error))
            if serving := supervisor.get_serving():
                if not supervisor.can_recover(serving):
                    return StepOutcome("unresponsive", name, str(error))
                _log.error("killing %s before its rollback: %s", serving.describe(), error)
                await serving.kill()
        return None

    async def switch(
        self, release: StagedRelease, names: Iterable[str], excluded: Collection[str] = ()
    ) -> StepOutcome:
        """Replace each of the components `names` as soon as those before it are done.

        Then stop those that `release` does not have, except `excluded`.
        """
        tasks: dict[str, asyncio.Task[StepOutcome]] = {}

        async def switch_in_order(name: str) -> StepOutcome:
            for dependency in release.components[name].after:
                if dependency in tasks and (await tasks[dependency]).state != "succeeded":
                    return tasks[dependency].result()
            return await self._switch_component(name, release)

        for name in names:
            tasks[name] = asyncio.create_task(switch_in_order(name))
        outcomes = await asyncio.gather(*tasks.values())
        if failure := next((item for item in outcomes if item.state != "succeeded"), None):
            return failure
        for name in self.supervisors.keys() - release.components.keys() - set(excluded):
            try:
                await self.supervisors[name].remove(release)
            except ServiceError as error:
                return StepOutcome("failed", name, str(error))
            del self.supervisors[name]
        pauses = [item.handoff_pause_ms for item in outcomes if item.handoff_pause_ms is not None]
        return StepOutcome("succeeded", handoff_pause_ms=max(pauses, default=None))

    async def _switch_component(self, name: str, release: StagedRelease) -> StepOutcome:
        previous = self.supervisors.get(name)
        supervisor = previous
        try:
            await self._remove_former_names(name, release)
            if supervisor is None or not _keeps_supervisor(supervisor.release, release, name):
                if previous is not None:
                    await previous.remove(release)
                supervisor = self._add_supervisor(name, release)
            return StepOutcome("succeeded", handoff_pause_ms=await supervisor.switch(release))
        except ServiceError as error:
            _log.error("switch to release %s failed: %s", release.name, error)
            return StepOutcome("failed", name, await error.describe())
        finally:
            if supervisor is not None and supervisor is not previous:
                supervisor.start()

    async def _remove_former_names(self, name: str, release: StagedRelease) -> None:
        """Removed after the switch, such a component would stop the unit that `name` now has."""
        for other in self.supervisors.keys() - release.components.keys():
            unit = get_unit(release, name)
            if (
                unit
                and (item := self.supervisors.get(other))
                and get_unit(item.release, other) == unit
            ):
                await item.remove(release)
                del self.supervisors[other]

    def list_pending(self, release: StagedRelease) -> list[str]:
        return [
            name
            for name in release.components
            if name not in self.supervisors or not self.supervisors[name].is_serving(release)
        ]

    def _add_supervisor(self, name: str, release: StagedRelease) -> Supervisor:
        if release.components[name].switch == "systemd":
            self.supervisors[name] = SystemdSupervisor(self._config, name, release)
        elif release.components[name].switch == "command":
            self.supervisors[name] = ExternalSupervisor(self._config, name, release)
        else:
            store = self._holder.get_store(name)
            self.supervisors[name] = ProcessSupervisor(self._config, name, release, store)
        return self.supervisors[name]

    def _adopt_processes(self) -> list[ServiceProcess]:
        directory = get_record_directory(self._config)
        directory.mkdir(exist_ok=True)
        processes = []
        for path in directory.glob("*.json"):
            record = msgspec.json.decode(path.read_bytes(), type=ProcessRecord)
            try:
                processes.append(ServiceProcess(record, path))
            except ProcessLookupError:
                if not record.component.readiness_command:
                    PendingRetirements(self._config, record.component.name).add(record.incarnation)
                path.unlink()
                get_unready_marker(path).unlink(missing_ok=True)
        for process in sorted(processes, key=lambda item: item.record.start_time):
            name = process.record.component.name
            create_state_directory(self._config, name)  # The disk may have been replaced.
            if name not in self.supervisors:
                self._add_supervisor(name, self._releases.get_release(process.record.release))
            if isinstance(supervisor := self.supervisors[name], ProcessSupervisor):
                supervisor.track(process)
        return processes

    def _select_serving_process(
        self, supervisor: ProcessSupervisor, selected_release: str | None
    ) -> None:
        """Decide which adopted process serves. One without a Hello counts until it sends one."""
        unresponsive = [
            item
            for item in supervisor.processes
            if not (item.connected.is_set() or item.is_marked_unready)
        ]
        if supervisor.get_serving() is None and unresponsive:
            unresponsive[0].phase = "serving"
        serving = supervisor.get_serving()
        name = selected_release
        if serving is not None and (serving.connected.is_set() or not serving.is_supervised):
            name = serving.record.release
        supervisor.release = self._releases.staged.get(name or "", supervisor.release)

    def _accept_connection(self) -> None:
        connection, _ = self._holder.listener.accept()
        channel = Channel(connection, lambda *message: self._handle_hello(channel, *message))

    def _handle_hello(self, channel: Channel, payload: bytes, descriptors: list[int]) -> None:
        close_descriptors(descriptors)
        hello = _decode_message(payload)
        for supervisor in self.supervisors.values():
            if isinstance(hello, supervision.Hello) and isinstance(supervisor, ProcessSupervisor):
                for process in supervisor.processes:
                    if process.record.incarnation == hello.incarnation:
                        self._attach_channel(supervisor, process, channel, hello)
                        return
        channel.close()  # An unknown process was never activated, and exits on this.

    def _attach_channel(
        self,
        supervisor: ProcessSupervisor,
        process: ServiceProcess,
        channel: Channel,
        hello: supervision.Hello,
    ) -> None:
        if process.phase == "serving" and not hello.serving:
            channel.close()  # It sent no Hello because it was starting. It exits, and is replaced.
            return
        if hello.serving and process.phase in ("starting", "serving"):
            process.phase = "serving"
            if process is supervisor.get_serving():
                supervisor.release = self._releases.get_release(process.record.release)
        process.channel = channel
        channel.on_message = functools.partial(_receive, self._holder, supervisor, process)
        if (component := process.record.component).switch == "handoff":
            self._holder.attach(component.name, hello.incarnation, channel)


def _keeps_supervisor(old: StagedRelease, new: StagedRelease, name: str) -> bool:
    is_external = {item.components[name].switch == "command" for item in (old, new)}
    return len(is_external) == 1 and get_unit(old, name) == get_unit(new, name)


def _decode_message(payload: bytes) -> supervision.ServiceMessage | None:
    try:
        message: supervision.ServiceMessage = _decoder.decode(payload)
    except (ValueError, RecursionError) as error:
        _log.error("unreadable supervision message: %s", error)
        return None
    return message


def _receive(
    holder: HolderClient,
    supervisor: ProcessSupervisor,
    process: ServiceProcess,
    payload: bytes,
    descriptors: list[int],
) -> None:
    match _decode_message(payload):
        case supervision.Reply() as reply:
            process.receive_reply(reply)
        case supervision.Store(key, metadata):
            supervisor.descriptors.update(key, StoredEntry(metadata, descriptors))
            return
        case supervision.Drop(key):
            supervisor.descriptors.update(key, None)
        case supervision.Synchronized():
            process.connected.set()
            if not any(item.has_unstored_descriptors for item in supervisor.processes):
                holder.mark_complete(process.record.component.name)
    close_descriptors(descriptors)
