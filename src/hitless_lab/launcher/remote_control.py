"""Requests to the supervisor of any machine, over mutual TLS inside the lab's network."""

import asyncio
import contextlib
import functools
import socket
import ssl
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec

from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.rpc.peer import Frame, Listener, Peer, RemoteError, connect_tls, serve
from hitless.rpc.tls import create_context
from hitless_lab.description import LabDescription, LabError, LabNode
from hitless_lab.launcher import topology
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE

_PORT = 7011
_ROLE = "supervisor"
_TIMEOUT_S = 60


async def serve_remote_requests(
    description: LabDescription, run_request: Callable[[ControlRequest], Awaitable[None]]
) -> Listener:
    """Listen on the router's address. Call this in the router's network namespace."""

    async def handle_frame(peer: Peer, frame: Frame) -> bytes:
        if peer.identity is None or peer.identity.role != _ROLE:
            raise RemoteError("refused", f"{peer.identity} does not have the role {_ROLE}")
        try:
            await run_request(msgspec.json.decode(frame.body, type=ControlRequest))
        except (LabError, OSError, msgspec.DecodeError) as error:
            raise RemoteError("failed", str(error)) from None
        return b""

    context = _create_context(description.directory, description.machine, server_side=True)
    address = topology.get_router_address(description.machine)
    with socket.create_server((address, _PORT)) as listening_socket:
        return await serve(listening_socket, handle_frame, context)


async def send_node_request(
    description: LabDescription, nodes: Sequence[LabNode], request: ControlRequest
) -> None:
    """Send `request` to each machine of `nodes`, with the names of those that it has.

    Call this in the client's network namespace. Raises LabError.
    """

    async def send_to_machine(machine: int) -> None:
        names = tuple(node.name for node in nodes if node.machine == machine)
        own_request = msgspec.structs.replace(request, names=names)
        if machine == description.machine:
            await send_request(description.directory, own_request)
        else:
            await _send_remote_request(description, machine, own_request)

    await asyncio.gather(*map(send_to_machine, {node.machine for node in nodes}))


async def _send_remote_request(
    description: LabDescription, machine: int, request: ControlRequest
) -> None:
    context = _create_context(description.directory, description.machine, server_side=False)
    address, name = f"{topology.get_router_address(machine)}:{_PORT}", _get_name(machine)
    try:
        with contextlib.closing(await connect_tls(address, name, context, _TIMEOUT_S)) as peer:
            await peer.call("run_request", msgspec.json.encode(request), timeout_s=_TIMEOUT_S)
    except (OSError, RemoteError) as error:
        raise LabError(f"the supervisor of {name} failed to {request.command}: {error}") from None


def _get_name(machine: int) -> str:
    return f"machine-{machine}"


@functools.cache
def _create_context(directory: str, machine: int, *, server_side: bool) -> ssl.SSLContext:
    authority = load_credentials(Path(directory, CREDENTIALS_FILE)).authority
    credential = issue_certificate(authority, _get_name(machine), _ROLE)
    stem = "server" if server_side else "client"
    tls = write_credential(Path(directory, _ROLE), stem, credential, authority.certificate)
    return create_context(tls, server_side=server_side)
