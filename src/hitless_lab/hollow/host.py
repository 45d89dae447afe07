"""Serves the node API for many hollow hosts: `python -m hitless_lab.hollow.host SHARD_FILE`.

A hollow host switches in place between releases. It stores nothing on disk and cannot reboot.
"""

import asyncio
import functools
import gc
import importlib
import secrets
import socket
import sys
from pathlib import Path

import msgspec
import uvloop

from hitless.node.bundle_sharing import READ_METHOD, fetch_chunk
from hitless.node.certificates.issuance import Credential, issue_certificate, write_credential
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol import node_messages
from hitless.protocol.bundle import open_bundle
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import NodeRefusedError, NodeStatus, StepOutcome
from hitless.protocol.node_messages import BundleChunk, BundleRange, NodeRequest
from hitless.protocol.readiness import ReadinessReport
from hitless.protocol.supervised import configure_process
from hitless.protocol.usage import NODE_AGENT
from hitless.rpc.peer import Frame, Peer, RemoteError, serve, split_address
from hitless.rpc.tasks import wait_for_event
from hitless.rpc.tls import load_context
from hitless_cloud.compat.codec import Codec
from hitless_cloud.compat.membership import NodeDescription, VersionState
from hitless_cloud.compat.relay import get_relay_path
from hitless_cloud.services.checks import VERSION_QUERY, answer_check
from hitless_cloud.services.service import AgentBase
from hitless_lab.hollow.members import HollowMember

_open_bundle = functools.cache(open_bundle)
_uploads: dict[str, bytes] = {}  # By digest.
_RELAY_COMPONENT = "compute_agent"


def _import_codec(manifest: Manifest) -> Codec:
    name = f"hitless_cloud.releases.v{manifest.get_cloud_format()}.messages"
    codec: Codec = importlib.import_module(name).CODEC
    return codec


class Shard(msgspec.Struct, frozen=True):
    hosts: list[NodeDescription]
    conductors: dict[str, str]  # HOST:PORT by node.
    authority: Credential
    release_key: bytes
    initial_bundle: bytes


class HollowHost:
    def __init__(self, shard: Shard, node: NodeDescription, directory: Path) -> None:
        self._shard, self._node = shard, node
        credential = issue_certificate(shard.authority, node.name, "host", [])
        tls = write_credential(directory, node.name, credential, shard.authority.certificate)
        self._server_context = load_context(tls, server_side=True)
        self._client_context = load_context(tls, server_side=False)
        bundle = _open_bundle(shard.initial_bundle, shard.release_key)
        self._bundles = {bundle.manifest.release: bundle}
        self._session, self._epoch = secrets.token_hex(16), 0
        self._serving: dict[str, HollowMember] = {}
        self._successors: dict[str, HollowMember] = {}
        self._steps: dict[str, asyncio.Future[StepOutcome]] = {}
        self._header = msgspec.msgpack.encode(None)
        self._upload_offsets: dict[str, int] = {}  # By digest.
        self._lock = asyncio.Lock()
        self._runtime_directory = directory / node.name
        self._runtime_directory.mkdir()
        self._relay_listener: socket.socket | None = None  # As the descriptor store keeps it.

    async def start(self) -> None:
        await self._switch_members(next(iter(self._bundles)))
        with socket.create_server(split_address(self._node.agent_address)) as listener:
            self._listener = await serve(listener, self._handle_frame, self._server_context)

    async def _handle_frame(self, peer: Peer, frame: Frame) -> bytes:
        if frame.method == READ_METHOD:
            part = msgspec.msgpack.decode(frame.body, type=BundleRange)
            return _uploads[part.digest][part.offset : part.offset + part.size]
        request = msgspec.msgpack.decode(frame.body, type=NodeRequest)
        if frame.method != "query":
            return msgspec.msgpack.encode(await self._dispatch_request(frame.method, request))
        if request.component == NODE_AGENT:
            raise RemoteError(node_messages.REFUSED, f"a hollow host has no query {request.name!r}")
        member = self._serving[request.component]
        if request.name != VERSION_QUERY:
            return await answer_check(member.find_problems)
        state = msgspec.msgpack.decode(request.content, type=VersionState)
        return msgspec.msgpack.encode(await member.link.acknowledge_state(state))

    async def _dispatch_request(self, method: str, request: NodeRequest) -> object:
        match method:
            case "ping":
                return None
            case "get_status":
                return self._get_status()
            case "check_readiness":
                return ReadinessReport((), self._shard.release_key)
        if request.session != self._session:
            raise RemoteError(node_messages.STALE_SESSION, f"unknown session {request.session!r}")
        if request.epoch < self._epoch:
            message = f"epoch {request.epoch} is older than {self._epoch}"
            raise RemoteError(node_messages.STALE_EPOCH, message)
        self._epoch, step = request.epoch, self._steps.get(request.step_id)
        match method:
            case "upload":
                return await self._append_chunk(request.content)
            case "stage":
                content = request.content or _uploads[request.name]
                bundle = _open_bundle(content, self._shard.release_key)
                self._bundles[bundle.manifest.release] = bundle
                return None
            case "save_header":
                self._header = request.content
                return None
            case "load_header":
                return msgspec.Raw(self._header)
            case "prepare" | "discard_successors":
                async with self._lock:
                    await self._prepare_successors(request.release)
                return None
            case "observe" if step:
                return step.result() if step.done() else StepOutcome("running")
            case "observe":
                return StepOutcome("unknown")
            case "switch" | "cancel":
                self._steps[request.step_id] = step = step or asyncio.create_task(
                    self._switch_members(request.release)
                    if method == "switch"
                    else asyncio.sleep(0, StepOutcome("cancelled"))
                )
                return await asyncio.shield(step)
        raise RemoteError(node_messages.REFUSED, f"a hollow host has no method {method!r}")

    async def _append_chunk(self, content: bytes) -> int:
        """Every host receives the whole bundle, and the process keeps one copy."""
        chunk = msgspec.msgpack.decode(content, type=BundleChunk)
        if chunk.source:
            try:
                chunk = await fetch_chunk(chunk, chunk.source, self._client_context)
            except NodeRefusedError as error:
                raise RemoteError(node_messages.REFUSED, str(error)) from None
        offset = self._upload_offsets.get(chunk.digest, 0)
        if chunk.offset == offset:
            if len(content := _uploads.get(chunk.digest, b"")) < offset + len(chunk.data):
                _uploads[chunk.digest] = content[:offset] + chunk.data
            offset = self._upload_offsets[chunk.digest] = offset + len(chunk.data)
        return offset

    def _get_status(self) -> NodeStatus:
        members = (*self._serving.values(), *self._successors.values())
        return NodeStatus(
            name=self._node.name,
            role="host",
            boot_id=self._session,
            session=self._session,
            staged={release: bundle.digest for release, bundle in self._bundles.items()},
            selected={component: member.release for component, member in self._serving.items()},
            processes=tuple(member.get_status() for member in members),
        )

    async def _prepare_successors(self, release: str) -> None:
        """Keep only successors of `release`, and start the missing ones unless it is empty."""
        for name in [name for name, item in self._successors.items() if item.release != release]:
            await self._successors.pop(name).close()
        if not release:
            return
        manifest = self._bundles[release].manifest
        codec = _import_codec(manifest)
        relay_path = get_relay_path(self._node, codec, str(self._runtime_directory))
        for name in (component.name for component in manifest.get_components("host")):
            current = self._successors.get(name) or self._serving.get(name)
            if current is None or current.release != release:
                self._successors[name] = HollowMember(
                    *(self._node, name, release, codec, self._shard.conductors),
                    *(self._client_context, None if name == _RELAY_COMPONENT else relay_path),
                )
        for member in self._successors.values():
            await wait_for_event(member.link.state_known, AgentBase.conductor_wait_s)

    async def _switch_members(self, release: str) -> StepOutcome:
        async with self._lock:
            await self._prepare_successors(release)
            await asyncio.gather(*map(self._switch_member, list(self._successors)))
        return StepOutcome("succeeded")

    async def _switch_member(self, component: str) -> None:
        predecessor, successor = self._serving.get(component), self._successors[component]
        is_handoff = predecessor is not None and component == "hypervisor"
        if predecessor and not is_handoff:
            await predecessor.close()
        await successor.link.register(sole=not is_handoff)
        self._serving[component] = self._successors.pop(component)
        if component == _RELAY_COMPONENT:
            await self._serve_relay(successor)
        successor.start_serving()
        if predecessor and is_handoff:
            await predecessor.close()
            await successor.link.retire_peer(predecessor.incarnation)

    async def _serve_relay(self, member: HollowMember) -> None:
        codec = _import_codec(self._bundles[member.release].manifest)
        if path := get_relay_path(self._node, codec, str(self._runtime_directory)):
            if self._relay_listener is None:
                self._relay_listener = socket.create_server(path, family=socket.AF_UNIX)
            await member.link.serve_relay(self._relay_listener)


async def serve_shard(path: Path) -> None:
    """Print a line once every host is registered, and return at the end of standard input."""
    shard = msgspec.msgpack.decode(path.read_bytes(), type=Shard)
    hosts = [HollowHost(shard, node, path.parent) for node in shard.hosts]
    startup = asyncio.create_task(map_concurrently(HollowHost.start, hosts))
    startup.add_done_callback(lambda task: print(task.exception() or "", flush=True))
    await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    configure_process("hollow")
    gc.set_threshold(50_000, 10, 1_000_000)  # No real member shares its heap with thousands.
    uvloop.run(serve_shard(Path(sys.argv[1])))
