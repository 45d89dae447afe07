"""The orchestrator's client of node agents."""

import asyncio
import collections
import ssl
import weakref
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from hitless.node.transfers import MAX_CONCURRENCY, BundleSources, BundleTransfer, TransferWindow
from hitless.protocol import node_messages
from hitless.protocol.bundle import MAX_INLINE_BYTES, Bundle
from hitless.protocol.headers import Header, decode_header
from hitless.protocol.installation import InstallationStatus
from hitless.protocol.node_api import (
    NodeRefusedError,
    NodeStatus,
    NodeUnreachableError,
    RebootAction,
    StaleEpochError,
    StepOutcome,
    UnknownMethodError,
)
from hitless.protocol.node_messages import NODE_API_VERSION, BundleChunk, NodeRequest
from hitless.protocol.readiness import ReadinessReport, ReadinessRequest
from hitless.rpc.batcher import Batcher
from hitless.rpc.peer import Peer, RemoteError, connect_tls

REPLY_TIMEOUT_S = 4.0
# A longer call lasts for as long as the node keeps answering pings; the manifest bounds its work.
_PING_INTERVAL_S = 1.0
_MAX_CALL_S = 86400.0
# A node whose disk has stalled still answers pings.
_CALL_TIMEOUTS_S = {"load_header": 10.0, "save_header": 30.0}
_NO_HEADER = msgspec.msgpack.encode(None)
_READ_METHODS = ("get_status", "check_readiness", "get_installation")


class NodeClient:
    def __init__(
        self,
        resolve_address: Callable[[str], Awaitable[str]],
        tls_context: ssl.SSLContext,
        confirm_epoch: Callable[[], Awaitable[int]],
    ) -> None:
        """`confirm_epoch` proves leadership by a quorum commit, or raises StaleEpochError."""
        self._resolve_address = resolve_address
        self._tls_context = tls_context
        self._confirm_epoch = confirm_epoch
        self._confirmations = Batcher(self._share_confirmation, max_delay_s=0.1)
        self._peers: dict[str, Peer] = {}
        self._addresses: dict[str, str] = {}  # Of each node's latest connection.
        self._silent_peers = weakref.WeakSet[Peer]()  # A retry would only double their timeout.
        self._authorities: dict[str, tuple[str, int]] = {}
        self._connect_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._connect_failures: dict[str, OSError] = {}  # The latest of each node.
        self._upload_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._transfer_window = TransferWindow()
        self._sources = collections.defaultdict[str, BundleSources](BundleSources)  # By digest.
        self._inline_slots = asyncio.Semaphore(MAX_CONCURRENCY)

    def close(self) -> None:
        for peer in self._peers.values():
            peer.close()

    async def get_status(self, node: str) -> NodeStatus:
        reply = await self._call(node, "get_status", NodeRequest())
        return msgspec.msgpack.decode(reply, type=NodeStatus)

    async def check_readiness(self, node: str, request: ReadinessRequest) -> ReadinessReport:
        content = msgspec.msgpack.encode(request)
        reply = await self._call(node, "check_readiness", NodeRequest(content=content))
        return msgspec.msgpack.decode(reply, type=ReadinessReport)

    async def stage(self, node: str, bundle: Bundle) -> None:
        if (await self.get_status(node)).staged.get(bundle.manifest.release) != bundle.digest:
            await self._call_with_bundle(node, "stage", bundle)

    async def get_installation(self, node: str) -> InstallationStatus:
        reply = await self._call(node, "get_installation", NodeRequest())
        return msgspec.msgpack.decode(reply, type=InstallationStatus)

    async def stage_installation(self, node: str, bundle: Bundle) -> None:
        await self._call_with_bundle(node, "stage_installation", bundle)

    async def switch_installation(self, node: str, step_id: str, release: str) -> None:
        await self._call_with_epoch(node, "switch_installation", step_id=step_id, release=release)

    async def prepare(self, node: str, release: str) -> None:
        await self._call_with_epoch(node, "prepare", release=release)

    async def discard_successors(self, node: str) -> None:
        await self._call_with_epoch(node, "discard_successors")

    async def switch(
        self, node: str, step_id: str, release: str, excluded: tuple[str, ...] = ()
    ) -> StepOutcome:
        method = "switch_except" if excluded else "switch"
        content = msgspec.msgpack.encode(excluded) if excluded else b""
        return await self._call_step(
            node, method, step_id=step_id, release=release, content=content
        )

    async def replace_bundle(self, node: str, step_id: str, bundle: Bundle) -> StepOutcome:
        reply = await self._call_with_bundle(node, "replace_bundle", bundle, step_id=step_id)
        return msgspec.msgpack.decode(reply, type=StepOutcome)

    async def run_reboot_action(
        self, node: str, step_id: str, release: str, action: RebootAction
    ) -> StepOutcome:
        method = "run_reboot_action"
        return await self._call_step(node, method, step_id=step_id, release=release, name=action)

    async def reboot(
        self, node: str, step_id: str, release: str, boot_id: str, boot_release: str
    ) -> StepOutcome:
        fields = {"release": release, "boot_id": boot_id, "boot_release": boot_release}
        return await self._call_step(node, "reboot", step_id=step_id, **fields)

    async def run_command(self, node: str, step_id: str, release: str, name: str) -> StepOutcome:
        method = "run_command"
        return await self._call_step(node, method, step_id=step_id, release=release, name=name)

    async def observe(self, node: str, step_id: str) -> StepOutcome:
        return await self._call_step(node, "observe", step_id=step_id)

    async def cancel(self, node: str, step_id: str) -> StepOutcome:
        return await self._call_step(node, "cancel", step_id=step_id)

    async def query(self, node: str, component: str, name: str, argument: bytes = b"") -> bytes:
        request = NodeRequest(component=component, name=name, content=argument)
        return await self._call(node, "query", request)

    async def save_header(self, node: str, header: Header) -> None:
        await self._call_with_epoch(node, "save_header", content=msgspec.msgpack.encode(header))

    async def load_header(self, node: str) -> Header | None:
        reply = await self._call_with_epoch(node, "load_header")
        return None if reply == _NO_HEADER else decode_header(msgspec.msgpack.decode, reply)

    async def _call_with_bundle(
        self, node: str, method: str, bundle: Bundle, **fields: Any
    ) -> bytes:
        async def send_chunk(chunk: BundleChunk) -> int:
            reply = await self._call_with_epoch(
                node, "upload", content=msgspec.msgpack.encode(chunk)
            )
            return msgspec.msgpack.decode(reply, type=int)

        async with self._upload_locks[node]:  # A node holds one upload.
            try:
                offset = await send_chunk(BundleChunk(bundle.digest, len(bundle.content)))
            except NodeRefusedError as error:  # A node agent of hitless 0.2.1 lacks the method.
                if len(bundle.content) > MAX_INLINE_BYTES:
                    raise NodeRefusedError(
                        f"{error}; a bundle of over {MAX_INLINE_BYTES} bytes needs hitless 0.3.0"
                    ) from None
                async with self._inline_slots:
                    content = bytes(bundle.content)
                    return await self._call_with_epoch(node, method, content=content, **fields)
            sources = self._sources[bundle.digest]
            transfer = BundleTransfer(bundle, send_chunk, self._transfer_window, sources)
            await transfer.upload_bundle(offset)
            reply = await self._call_with_epoch(node, method, name=bundle.digest, **fields)
        if method == "stage" and transfer.is_fast:
            sources.add_source(node, self._addresses[node])
        return reply

    async def _call_step(self, node: str, method: str, **fields: Any) -> StepOutcome:
        return msgspec.msgpack.decode(
            await self._call_with_epoch(node, method, **fields), type=StepOutcome
        )

    async def _call_with_epoch(self, node: str, method: str, **fields: Any) -> bytes:
        for _ in range(3):
            if node not in self._authorities:
                session = (await self.get_status(node)).session
                self._authorities[node] = (session, await self._confirmations.submit(None, node))
            try:
                return await self._call(
                    node, method, NodeRequest(*self._authorities[node], **fields)
                )
            except _StaleSessionError:
                self._authorities.pop(node, None)
        raise NodeUnreachableError(f"the node agent of {node} keeps restarting")

    async def _share_confirmation(self, _: None, nodes: list[str]) -> list[int]:
        """It starts after the session of each of `nodes` is known."""
        return [await self._confirm_epoch()] * len(nodes)

    async def _call(self, node: str, method: str, request: NodeRequest) -> bytes:
        try:
            cached_peer, peer = self._peers.get(node), await self.connect(node)
            try:
                return await self._call_while_alive(peer, method, request)
            except ConnectionError:
                # A connection looks open after its node's power cycle, until a request resets it.
                if (
                    peer is not cached_peer
                    or peer in self._silent_peers
                    or method not in _READ_METHODS
                ):
                    raise
            return await self._call_while_alive(await self.connect(node), method, request)
        except RemoteError as error:
            if error.code == node_messages.STALE_SESSION:
                raise _StaleSessionError from None
            if error.code == node_messages.STALE_EPOCH:
                self._authorities.clear()
                raise StaleEpochError(str(error)) from None
            is_unknown = f"unknown method {method!r}" in str(error)
            error_type = UnknownMethodError if is_unknown else NodeRefusedError
            raise error_type(f"{node} refused {method}: {error}") from None
        except OSError as error:
            raise NodeUnreachableError(f"the node agent of {node}: {error}") from None

    async def _call_while_alive(self, peer: Peer, method: str, request: NodeRequest) -> bytes:
        watcher: asyncio.Task[None] | None = None

        def start_watcher() -> None:
            nonlocal watcher
            watcher = asyncio.create_task(self._close_on_ping_timeout(peer))

        timer = asyncio.get_running_loop().call_later(_PING_INTERVAL_S, start_watcher)
        try:
            body = msgspec.msgpack.encode(request)
            timeout_s = _CALL_TIMEOUTS_S.get(method, _MAX_CALL_S)
            return await peer.call(method, body, version=NODE_API_VERSION, timeout_s=timeout_s)
        finally:
            timer.cancel()
            if watcher:
                watcher.cancel()

    async def _close_on_ping_timeout(self, peer: Peer) -> None:
        body = msgspec.msgpack.encode(NodeRequest())
        try:
            while True:
                await peer.call("ping", body, version=NODE_API_VERSION, timeout_s=REPLY_TIMEOUT_S)
                await asyncio.sleep(_PING_INTERVAL_S)
        except (OSError, RemoteError) as error:
            if isinstance(error, TimeoutError):
                self._silent_peers.add(peer)
            peer.close()

    async def connect(self, node: str) -> Peer:
        """Return the connection to `node`, and open it if necessary. Raises OSError."""
        if (peer := self._peers.get(node)) and not peer.closed.is_set():
            return peer
        earlier_failure = self._connect_failures.get(node)
        async with self._connect_locks[node]:
            if node not in self._peers or self._peers[node].closed.is_set():
                # Otherwise each waiting caller would add its own timeout to that of the next.
                if (failure := self._connect_failures.get(node)) and failure is not earlier_failure:
                    raise failure
                address = self._addresses[node] = await self._resolve_address(node)
                try:
                    self._peers[node] = await connect_tls(
                        address, node, self._tls_context, REPLY_TIMEOUT_S
                    )
                except OSError as error:  # A failed verification is a ValueError too.
                    self._connect_failures[node] = error
                    raise
                except (ValueError, OverflowError) as error:
                    raise ConnectionError(f"the address {address!r} is invalid: {error}") from None
            return self._peers[node]


class _StaleSessionError(Exception):
    pass
