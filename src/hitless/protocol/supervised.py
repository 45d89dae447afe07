"""The service's end of the supervision protocol."""

import asyncio
import gc
import logging
import os
import resource
import socket
from collections.abc import Callable, Sequence
from typing import NoReturn, cast

import msgspec
import uvloop

from hitless.protocol import supervision
from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, DiagnosticsRecorder
from hitless.protocol.escaping import EscapingFormatter
from hitless.protocol.service import HandoffService, Service, ServiceContext, StoredEntry
from hitless.protocol.supervision import Command, Drop, Hello, Launch, Reply, Store, Synchronized
from hitless.rpc.channel import Channel, close_descriptors
from hitless.rpc.tasks import TaskSet, wait_for_descriptor

_RECONNECT_INTERVAL_S = 0.05
_CONCURRENT_ACTIONS = ("ping", "query", "retire_peer")
_decoder = msgspec.msgpack.Decoder(supervision.AgentMessage)
_log = logging.getLogger(__name__)


def run_service(create_service: Callable[[ServiceContext], Service]) -> NoReturn:
    """Run the service under the node agent that launched this process."""
    if supervision.LAUNCH_VARIABLE not in os.environ:
        raise SystemExit(f"{supervision.LAUNCH_VARIABLE} is not set; a node agent starts services")
    launch = msgspec.json.decode(os.environ.pop(supervision.LAUNCH_VARIABLE), type=Launch)
    configure_process(f"{launch.component}/{launch.release}")
    uvloop.run(_Runner(launch, create_service).run())
    raise SystemExit(1)


def configure_process(name: str) -> None:
    log_format = f"%(asctime)s {name.replace('%', '%%')}[%(process)d] %(levelname)s %(message)s"
    handler = logging.StreamHandler()
    handler.setFormatter(EscapingFormatter(log_format))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _take_token(token: int) -> bool:
    try:
        return bool(os.eventfd_read(token))
    except BlockingIOError:
        return False
    finally:
        os.close(token)


class _Runner:
    _service: Service  # From the first command, "prepare".

    def __init__(self, launch: Launch, create_service: Callable[[ServiceContext], Service]) -> None:
        self._launch = launch
        self._create_service = create_service
        self._channel: Channel | None = None
        self._held: dict[str, StoredEntry] = {}
        self._received: dict[str, StoredEntry] = {}
        self._serving = False
        self._quiesced = False
        self._transition_lock = asyncio.Lock()
        self._diagnostics = DiagnosticsRecorder()
        self._tasks = TaskSet()

    def store(self, key: str, metadata: bytes, descriptors: Sequence[int]) -> None:
        self._held[key] = StoredEntry(metadata, tuple(descriptors))
        self._send(Store(key, metadata), descriptors)

    def drop(self, key: str) -> None:
        self._held.pop(key, None)
        self._send(Drop(key))

    async def run(self) -> None:
        logging.getLogger().addHandler(self._diagnostics)
        while True:
            self._channel = Channel(await self._connect(), self._receive)
            self._send(Hello(self._launch.incarnation, self._serving))
            for key, entry in self._held.items():
                self._send(Store(key, entry.metadata), entry.descriptors)
            self._send(Synchronized())
            await self._channel.closed
            # The next Hello must describe a settled state.
            async with self._transition_lock:
                if self._quiesced:
                    self._resume()
                if not self._serving:
                    os._exit(0)

    async def _connect(self) -> socket.socket:
        path = os.path.join(self._launch.runtime_directory, supervision.SOCKET_NAME)
        while True:
            connection = socket.socket(type=socket.SOCK_SEQPACKET, family=socket.AF_UNIX)
            connection.setblocking(False)
            if connection.connect_ex(path) == 0:
                return connection
            connection.close()
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

    def _send(self, message: supervision.ServiceMessage, descriptors: Sequence[int] = ()) -> None:
        if self._channel is not None:
            self._channel.send(msgspec.msgpack.encode(message), descriptors)

    def _receive(self, payload: bytes, descriptors: list[int]) -> None:
        message = _decoder.decode(payload)
        if isinstance(message, Store):
            self._received[message.key] = StoredEntry(message.metadata, descriptors)
        else:
            self._tasks.spawn_isolated(self._answer(self._channel, message, descriptors))

    async def _answer(
        self, channel: Channel | None, command: Command, descriptors: list[int]
    ) -> None:
        payload, error_text = b"", ""
        try:
            if command.action in _CONCURRENT_ACTIONS:
                payload = await self._inspect(command)
            else:
                async with self._transition_lock:
                    await self._transition(command, descriptors)
        except Exception as error:
            error_text = f"{type(error).__name__}: {error}"
            _log.warning("%s failed", command.action, exc_info=not isinstance(error, OSError))
        if channel is self._channel:
            self._send(Reply(command.command_id, self._serving, payload, error_text))

    async def _inspect(self, command: Command) -> bytes:
        if (command.action, command.name) == ("query", DIAGNOSTICS_QUERY):
            return self._diagnostics.encode_diagnostics()
        if command.action == "query":
            return await self._service.answer_query(command.name, command.argument)
        if command.action == "retire_peer":
            await self._service.retire_peer(command.name)
        return b""

    async def _transition(self, command: Command, descriptors: list[int]) -> None:
        match command.action:
            case "prepare":
                # Created here, so that an invalid configuration or certificate reaches the reply.
                context = ServiceContext(**msgspec.structs.asdict(self._launch), descriptors=self)
                self._service = self._create_service(context)
                await self._service.prepare()
                gc.freeze()  # Keeps full collections short once the service is in a data path.
            case "register" | "register_sole":
                await self._service.register(sole=command.action == "register_sole")
            case "start" if self._serving:  # A late import has completed meanwhile.
                stored, self._received = self._received, {}
                for entry in stored.values():
                    close_descriptors(entry.descriptors)
            case "start":
                stored, self._received = self._received, {}
                self._held.update(stored)
                await self._service.start(stored)
                self._serving = True
            case "stop":
                try:
                    await self._service.stop()
                except Exception:
                    _log.exception("stop failed")
                else:
                    self._send(Reply(command.command_id, serving=False))
                os._exit(0)  # Skips the interpreter's teardown, which a successor would wait for.
            case "quiesce":
                self._quiesced = True
                await self._get_handoff_service().quiesce()
            case "resume":
                if self._quiesced:
                    self._resume()
            case "export":
                await self._export(command.name, *descriptors)
            case "import":
                await self._import(*descriptors)

    async def _export(self, successor_release: str, channel_descriptor: int, token: int) -> None:
        with socket.socket(fileno=channel_descriptor) as channel:
            channel.setblocking(False)
            try:
                async with asyncio.timeout(supervision.EXPORT_TIMEOUT_S):
                    await self._get_handoff_service().export_state(channel, successor_release)
                    await wait_for_descriptor(channel.fileno())  # The successor closes its end.
            finally:
                self._decide_handoff(token)

    async def _import(self, channel_descriptor: int, token: int) -> None:
        with socket.socket(fileno=channel_descriptor) as channel:
            channel.setblocking(False)
            try:
                await self._get_handoff_service().import_state(channel)
            except Exception:
                os.close(token)
                self._release()
                raise
            self._decide_handoff(token)

    def _decide_handoff(self, token: int) -> None:
        if _take_token(token):
            self._resume()
        else:
            self._release()

    def _resume(self) -> None:
        self._serving, self._quiesced = True, False
        try:
            self._get_handoff_service().resume()
        except Exception:
            _log.exception("resume failed; exiting so that the node agent recovers the guests")
            os._exit(1)

    def _release(self) -> None:
        self._serving = self._quiesced = False
        self._held.clear()
        self._get_handoff_service().release_state()

    def _get_handoff_service(self) -> HandoffService:
        return cast(HandoffService, self._service)  # The manifest declares which services are.
