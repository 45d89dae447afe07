"""Calls between the services of one host, over Unix sockets in its runtime directory."""

import asyncio
import os
from collections.abc import Mapping
from typing import TypeVar

from hitless.protocol.service import StoredEntry
from hitless.rpc.peer import Listener, Peer, connect_unix, serve
from hitless_cloud.compat.codec import Request
from hitless_cloud.compat.dispatch import RequestHandlers, create_handler
from hitless_cloud.services.service import AgentBase, adopt_listener

ReplyT = TypeVar("ReplyT")


async def serve_locally(
    agent: AgentBase, stored: Mapping[str, StoredEntry], socket_name: str, handlers: RequestHandlers
) -> Listener:
    path = os.path.join(agent.context.runtime_directory, socket_name)
    with adopt_listener(agent.context, stored, path) as listening_socket:
        return await serve(listening_socket, create_handler(agent.codec, handlers), None)


class LocalClient:
    def __init__(self, agent: AgentBase, socket_name: str) -> None:
        self._link = agent.link
        self._path = os.path.join(agent.context.runtime_directory, socket_name)
        self._peer: Peer | None = None
        self._connect_lock = asyncio.Lock()

    async def get_peer(self) -> Peer:
        async with self._connect_lock:
            if self._peer is None or self._peer.closed.is_set():
                self._peer = await connect_unix(self._path)
            return self._peer

    async def call(self, request: Request[ReplyT]) -> ReplyT:
        """Make one attempt, at the cap."""
        return await self._link.call_peer(await self.get_peer(), request)
