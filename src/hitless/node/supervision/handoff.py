"""The node agent's part of a handoff; `protocol/service.py` describes the services' part."""

import asyncio
import os
import socket
import time
from typing import NamedTuple

from hitless.node.supervision.process import ServiceProcess
from hitless.protocol.supervision import HANDOFF_TIMEOUT_S, Reply


class HandoffResult(NamedTuple):
    owner: ServiceProcess  # Of the state; the other process was killed.
    serving: bool  # Otherwise the owner must recover from the descriptor store.
    duration_ms: float
    detail: str
    is_late: bool = False  # The predecessor keeps the state only because a deadline has passed.


def _get_reply(future: asyncio.Future[Reply]) -> Reply:
    return future.result() if future.done() else Reply(0, False, error="it was late")


async def hand_off(
    predecessor: ServiceProcess, successor: ServiceProcess, successor_format: str
) -> HandoffResult:
    """Transfer the state, and kill whichever process does not keep it."""
    started_at = time.monotonic()
    token = os.eventfd(1, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
    sender, receiver = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with sender, receiver:
        imported = successor.send_command("import", descriptors=(receiver.fileno(), token))
        exported = predecessor.send_command(
            "export", successor_format, descriptors=(sender.fileno(), token)
        )
        os.close(token)

    pending = {imported, exported}
    deadline = started_at + HANDOFF_TIMEOUT_S
    while pending and not (_get_reply(imported).serving or _get_reply(exported).serving):
        done, pending = await asyncio.wait(
            pending, timeout=max(0, deadline - time.monotonic()), return_when="FIRST_COMPLETED"
        )
        if not done:
            break
    duration_ms = (time.monotonic() - started_at) * 1000

    export_reply, import_reply = _get_reply(exported), _get_reply(imported)
    detail = f"predecessor: {export_reply.error or 'ok'}; successor: {import_reply.error or 'ok'}"
    if exported.done() and not predecessor.exited.is_set() and not import_reply.serving:
        is_late = export_reply.error.startswith(TimeoutError.__name__) or not done
        await successor.kill()
        return HandoffResult(predecessor, export_reply.serving, duration_ms, detail, is_late)
    if import_reply.serving:  # It has the token, so the predecessor does no more I/O.
        predecessor.send_kill()
        return HandoffResult(successor, True, duration_ms, detail)
    await predecessor.kill()
    # A successor that is still waiting now reads EOF, or completes with what it has received.
    await asyncio.wait([imported], timeout=HANDOFF_TIMEOUT_S)
    return HandoffResult(successor, _get_reply(imported).serving, duration_ms, detail)
