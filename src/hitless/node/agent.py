"""The node agent: serves the node API, and runs nothing but what a signed manifest declares."""

import asyncio
import concurrent.futures
import contextlib
import fcntl
import functools
import gc
import hashlib
import logging
import os
import secrets
import signal
import socket
import ssl
from pathlib import Path
from typing import NoReturn, get_args

import msgspec

from hitless.linux.files import Buffer
from hitless.linux.notify import notify_ready
from hitless.node.bundle_sharing import READ_METHOD, BundleServer, fetch_chunk
from hitless.node.certificates.certificate_keeper import CertificateKeeper
from hitless.node.certificates.daemon_certificates import list_daemon_tls_configs
from hitless.node.commands import run_command, run_exclusive_command
from hitless.node.header_store import HeaderStore
from hitless.node.queries import NodeQueries
from hitless.node.readiness import check_readiness
from hitless.node.releases import ReleaseStore, StagedRelease
from hitless.node.self_upgrade.installation_steps import InstallationSteps
from hitless.node.self_upgrade.installations import InstallationError
from hitless.node.state import NodeState, Selection, StepRecord
from hitless.node.steps import RUNNING, StepRunner
from hitless.node.supervision.process import ServiceError
from hitless.node.supervision.services import ComponentManager
from hitless.node.supervision.supervisor import ProcessSupervisor
from hitless.node.supervision.systemd import find_unit_problems
from hitless.node.uploads import BundleUpload
from hitless.protocol import node_messages
from hitless.protocol.boost import boost_for_switch
from hitless.protocol.bundle import BundleError
from hitless.protocol.certificates import CERTIFICATES_QUERY
from hitless.protocol.configuration import ConfigurationError, NodeConfig
from hitless.protocol.headers import decode_header
from hitless.protocol.manifest import NamedCommand, Reboot
from hitless.protocol.node_api import NodeRefusedError, NodeStatus, RebootAction, StepOutcome
from hitless.protocol.node_messages import NODE_API_VERSION, BundleChunk, NodeRequest
from hitless.protocol.readiness import ReadinessReport, ReadinessRequest
from hitless.protocol.supervised import configure_process
from hitless.protocol.usage import NODE_AGENT
from hitless.rpc.peer import Frame, Peer, RemoteError, serve, split_address
from hitless.rpc.tasks import TaskSet
from hitless.rpc.tls import ORCHESTRATOR_ROLE, TlsConfig, create_context

_log = logging.getLogger(__name__)


def serve_node(config: NodeConfig) -> NoReturn:
    """Run until killed. Services and guests keep running, and the next node agent adopts them."""
    configure_process("node")
    gc.freeze()  # A full collection would delay a switch or a recovery.
    _lock_directories(config)
    # Like SIGTERM. Cancelling all tasks would kill a running command, or hang during its spawn.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    asyncio.run(NodeAgent(config).run())
    raise SystemExit(1)


def _lock_directories(config: NodeConfig) -> None:
    for directory in (config.state_directory, config.runtime_directory):
        os.makedirs(directory, mode=0o700, exist_ok=True)
    descriptor = os.open(config.runtime_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConfigurationError(f"another node agent uses {config.runtime_directory}") from None


class NodeAgent:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._boot_id = Path(config.boot_id_file).read_text().strip()
        self._session = secrets.token_hex(16)
        self._epoch = 0
        self._state = NodeState(Path(config.state_directory, "node-state.jsonl"))
        self._releases = ReleaseStore(config)
        self._headers = HeaderStore(config.state_directory)
        # A header waits for no extraction of a bundle, and a read follows each earlier save.
        self._header_executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)
        self._upload = BundleUpload(config.state_directory)
        self._bundle_server = BundleServer(self._releases.read_range)
        self._services = ComponentManager(config, self._releases)
        self._steps = StepRunner(self._state, self._services.get_selection)
        self._installation = InstallationSteps(config.release_key)
        self._queries = NodeQueries(config.hardware_class or None, self._boot_id, self._services)
        self._certificates = CertificateKeeper(config)
        self._tasks = TaskSet()

    async def run(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)
        asyncio.get_running_loop().set_default_executor(executor)
        context = create_context(self._config.tls, server_side=True)
        listener = socket.create_server(split_address(self._config.listen))
        self._resolve_running_steps()
        await self._services.start(self._choose_selection())
        try:
            self._state.append(Selection(self._services.get_selection()))
        except OSError as error:
            _log.error("cannot write the node state, so steps will be refused: %s", error)
        await serve(listener, self._handle_frame, context)
        self._tasks.spawn_isolated(self._certificates.run())
        await notify_ready()

    @functools.cached_property
    def _client_context(self) -> ssl.SSLContext:
        return create_context(self._config.tls, server_side=False)

    def _resolve_running_steps(self) -> None:
        """Give an outcome to each step that the previous node agent left running."""
        for record in list(self._state.steps.values()):
            if record.outcome.state != "running":
                continue
            rebooted = record.boot_id not in ("", self._boot_id)
            if rebooted and record.boot_release in self._releases.staged:
                self._state.apply(self._select_for_boot(self._releases.staged[record.boot_release]))
            # A reboot may still be under way; it counts when the boot ID changes.
            if rebooted or not record.boot_id:
                outcome = StepOutcome("succeeded" if rebooted else "interrupted")
                self._state.apply(msgspec.structs.replace(record, outcome=outcome))
            elif not self._get_reboot_marker(record.step_id).exists():
                del self._state.steps[record.step_id]  # It had no effect; the leader repeats it.

    def _select_for_boot(self, release: StagedRelease) -> Selection:
        """A component that has a step of its own keeps its release.

        So does one with `switch = "command"`, until the switch that follows the boot.
        """
        staged = self._releases.staged
        external = {name for name, item in release.components.items() if item.switch == "command"}
        started = {name: release.name for name in release.components if name not in external}
        kept = {
            name: selected
            for name, selected in self._state.selected.items()
            if selected in staged
            and (
                name in external
                or name in staged[selected].manifest.list_separate_components(self._config.role)
            )
        }
        return Selection(started | kept)

    def _get_reboot_marker(self, step_id: str) -> Path:
        """Return the file that exists once the step's reboot command has started in this boot."""
        digest = hashlib.sha256(step_id.encode()).hexdigest()
        return Path(self._config.runtime_directory, f"reboot-{digest}")

    def _choose_selection(self) -> dict[str, str]:
        selection = self._state.selected
        if selection and set(selection.values()) <= self._releases.staged.keys():
            return selection
        return _select_all(self._releases.stage_initial_bundle()).releases

    async def _handle_frame(self, peer: Peer, frame: Frame) -> bytes:
        try:
            if peer.identity is not None and frame.method == READ_METHOD:
                return await self._bundle_server.answer_read(frame.body)
            if peer.identity is None or peer.identity.role != ORCHESTRATOR_ROLE:
                raise NodeRefusedError(f"{peer.identity} lacks the role {ORCHESTRATOR_ROLE}")
            if frame.version != NODE_API_VERSION:
                raise NodeRefusedError(
                    f"node API version {frame.version} is not {NODE_API_VERSION}"
                )
            request = msgspec.msgpack.decode(frame.body, type=NodeRequest)
            if frame.method == "query":
                return await self._query(request)
            return msgspec.msgpack.encode(await self._dispatch(frame.method, request))
        except (
            NodeRefusedError,
            ServiceError,
            BundleError,
            InstallationError,
            msgspec.DecodeError,
        ) as error:
            raise RemoteError(node_messages.REFUSED, str(error)) from None

    async def _dispatch(self, method: str, request: NodeRequest) -> object:
        if method == "ping":
            return None
        if method == "get_status":
            return await self._get_status()
        if method == "check_readiness":
            return await self._check_readiness(request.content)
        if method == "get_installation":
            return self._installation.get_status()
        self._check_authority(request)
        intent = StepRecord(request.step_id, RUNNING)
        match method:
            case "observe":
                return self._observe_step(request.step_id)
            case "cancel":
                await self._steps.cancel(request.step_id)
                return self._observe_step(request.step_id)
            case "load_header":
                return await asyncio.get_running_loop().run_in_executor(
                    self._header_executor, self._headers.load_header, self._list_staged_digests()
                )
            case "save_header":
                header = decode_header(msgspec.msgpack.decode, request.content)
                await asyncio.get_running_loop().run_in_executor(
                    self._header_executor, self._headers.save_header, request.epoch, header
                )
                return None
            case "upload":
                chunk = msgspec.msgpack.decode(request.content, type=BundleChunk)
                if chunk.source:
                    chunk = await fetch_chunk(chunk, chunk.source, self._client_context)
                return await asyncio.to_thread(self._upload.append_chunk, chunk)
            case "stage_installation":
                await self._installation.stage_bundle(await self._take_bundle(request))
                return None
            case "switch_installation":
                version = self._installation.get_staged_version(request.release)
                start = self._installation.start_replacement
                await self._steps.run(intent, lambda: start(request.step_id, version))
                return None
            case "stage" | "prepare" | "discard_successors":
                async with self._steps.lock:
                    await self._run_preparation(method, request)
                return None
            case "switch" | "switch_except":
                boost_for_switch()
                release = self._releases.get_release(request.release)
                excluded: tuple[str, ...] = ()
                if method == "switch_except":
                    excluded = msgspec.msgpack.decode(request.content, type=tuple[str, ...])
                return await self._steps.run(intent, lambda: self._switch(release, excluded))
            case "replace_bundle":
                bundle = await self._take_bundle(request)
                return await self._steps.run(intent, lambda: self._replace_bundle(bundle))
            case "run_reboot_action" | "run_command":
                release = self._releases.get_release(request.release)
                command = self._find_command(method, release, request.name)
                return await self._steps.run(intent, lambda: self._run_command(release, command))
            case "reboot":
                return await self._reboot(request)
        raise NodeRefusedError(f"unknown method {method!r}")

    def _observe_step(self, step_id: str) -> StepOutcome:
        return self._installation.observe_step(step_id) or self._steps.observe(step_id)

    def _check_authority(self, request: NodeRequest) -> None:
        if request.session != self._session:
            raise RemoteError(node_messages.STALE_SESSION, "the node agent has restarted")
        if request.epoch < self._epoch:
            message = f"epoch {request.epoch} is older than {self._epoch} on {self._config.name}"
            raise RemoteError(node_messages.STALE_EPOCH, message)
        self._epoch = request.epoch

    def _list_staged_digests(self) -> dict[str, str]:
        return {name: release.digest for name, release in self._releases.staged.items()}

    async def _get_status(self) -> NodeStatus:
        return NodeStatus(
            name=self._config.name,
            role=self._config.role,
            boot_id=self._boot_id,
            session=self._session,
            staged=self._list_staged_digests(),
            selected=self._services.get_selection(),
            processes=await self._services.get_statuses(),
        )

    async def _check_readiness(self, content: bytes) -> ReadinessReport:
        request = msgspec.msgpack.decode(content, type=ReadinessRequest)
        tls_configs = await self._list_service_tls_configs()
        report = await asyncio.to_thread(
            check_readiness, self._config, self._releases, tls_configs, request
        )
        problems = (*report.problems, *await self._certificates.update_haproxy())
        problems += await find_unit_problems(self._services.supervisors.values())
        return msgspec.structs.replace(report, problems=problems)

    async def _list_service_tls_configs(self) -> list[TlsConfig]:
        serving = [
            process
            for supervisor in self._services.supervisors.values()
            if isinstance(supervisor, ProcessSupervisor) and (process := supervisor.get_serving())
        ]
        diagnostics = await asyncio.gather(*(process.get_diagnostics() for process in serving))
        tls_configs = [config for item in diagnostics for config in item.tls_configs]
        return tls_configs + list_daemon_tls_configs(self._config)

    async def _query(self, request: NodeRequest) -> bytes:
        if (request.component, request.name) == (NODE_AGENT, CERTIFICATES_QUERY):
            statuses = self._certificates.list_statuses(await self._list_service_tls_configs())
            return msgspec.msgpack.encode(statuses)
        if request.component == NODE_AGENT:
            reply = await self._queries.answer_query(request.name, request.content)
            return msgspec.msgpack.encode(reply)
        if (supervisor := self._services.supervisors.get(request.component)) is None:
            raise NodeRefusedError(f"this node has no component {request.component!r}")
        return await supervisor.query(request.name, request.content)

    async def _run_preparation(self, method: str, request: NodeRequest) -> None:
        if method == "prepare":
            await self._services.prepare(self._releases.get_release(request.release))
            return
        await self._services.discard_successors()
        if method == "stage":
            content = await self._take_bundle(request)
            releases_in_use = set(self._services.get_selection().values())
            # In a thread, so that a slow disk does not delay the recovery of a crashed service.
            await asyncio.to_thread(self._releases.stage, content, releases_in_use)

    async def _take_bundle(self, request: NodeRequest) -> Buffer:
        """A server of hitless 0.2.1 sends the bundle in the request itself."""
        return request.content or await asyncio.to_thread(self._upload.take_bundle, request.name)

    async def _switch(self, release: StagedRelease, excluded: tuple[str, ...]) -> StepOutcome:
        def list_pending() -> list[str]:
            return [name for name in self._services.list_pending(release) if name not in excluded]

        unresponsive = await self._services.find_unresponsive(release, list_pending())
        return unresponsive or await self._services.switch(release, list_pending(), excluded)

    async def _replace_bundle(self, content: Buffer) -> StepOutcome:
        """Processes are known by their release's name, so each one is replaced."""
        async with self._releases.replace_bundle(content) as release:
            await self._services.discard_successors()
            names = list(release.components)
            outcome = await self._services.find_unresponsive(release, names)
            outcome = outcome or await self._services.switch(release, names)
            if outcome.state != "succeeded":
                raise ServiceError(f"{outcome.component} {outcome.state}: {outcome.detail}")
        return outcome

    def _find_command(self, method: str, release: StagedRelease, name: str) -> NamedCommand:
        manifest, commands = release.manifest, list(release.manifest.commands)
        if method == "run_reboot_action":
            reboot = _get_reboot(release)
            commands = [
                NamedCommand(action, getattr(reboot, action), timeout_s=reboot.timeout_s)
                for action in get_args(RebootAction)
            ]
        else:
            commands += (
                NamedCommand(step.name, step.command, timeout_s=step.timeout_s)
                for step in manifest.schema_steps
                if step.command and step.role == self._config.role
            )
        for command in commands:
            if command.name == name:
                return command
        raise NodeRefusedError(f"release {release.name} declares no command {name!r} for this node")

    async def _run_command(self, release: StagedRelease, command: NamedCommand) -> StepOutcome:
        if not command.command:  # An optional reboot action.
            return StepOutcome("succeeded")
        outcome = await run_exclusive_command(
            release.build_command(command.command),
            command.timeout_s,
            Path(self._config.runtime_directory, "command.json"),
        )
        if command.restart and outcome.state == "succeeded":
            restart = release.components if command.restart is True else command.restart
            names = [name for name in release.components if name in restart]
            return await self._services.switch(release, names)
        return outcome

    async def _reboot(self, request: NodeRequest) -> StepOutcome:
        release = self._releases.get_release(request.release)
        reboot = _get_reboot(release)
        self._releases.get_release(request.boot_release)
        if request.boot_id != self._boot_id and request.step_id not in self._state.steps:
            return StepOutcome("succeeded", detail=f"the boot ID is already {self._boot_id}")
        intent = StepRecord(request.step_id, RUNNING, request.boot_id, request.boot_release)

        def create_marker(_pid: int) -> None:
            with contextlib.suppress(OSError):  # Without it, a new agent only repeats the command.
                self._get_reboot_marker(intent.step_id).touch()

        async def run_reboot_command() -> None:
            command = release.build_command(reboot.reboot)
            outcome = await run_command(command, reboot.timeout_s, on_start=create_marker)
            # A negative code is a signal, which the shutdown itself sends.
            if outcome.state == "failed" and (outcome.exit_code or 0) >= 0:
                await self._steps.record_outcome(intent, outcome)

        async def start_reboot() -> StepOutcome:
            self._tasks.spawn_isolated(run_reboot_command())
            return RUNNING

        return await self._steps.run(intent, start_reboot)


def _select_all(release: StagedRelease) -> Selection:
    return Selection(dict.fromkeys(release.components, release.name))


def _get_reboot(release: StagedRelease) -> Reboot:
    if release.manifest.reboot is None:
        raise NodeRefusedError(f"release {release.name} declares no reboot")
    return release.manifest.reboot
