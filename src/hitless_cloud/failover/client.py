"""Calls the database agents: for their peers, the built-in driver and the CLI."""

import asyncio
import contextlib
import ssl
from collections.abc import Mapping

import msgspec

from hitless.rpc.peer import RemoteError, connect_tls
from hitless_cloud.failover.status import Status

GET_STATUS = "get_status"  # The reply waits while the status equals the request's body.
GET_LOG_END = "get_log_end"
STEP_DOWN = "step_down"
EXCLUDE_MEMBERS = "exclude_members"
CALL_ERRORS = (OSError, RemoteError, msgspec.DecodeError)
CALL_TIMEOUT_S = 1.5
SWITCHOVER_TIMEOUT_S = 25.0
_POLL_INTERVAL_S = 0.1


class SwitchoverError(Exception):
    pass


def decode_status(body: bytes) -> Status:
    return msgspec.msgpack.decode(body, type=Status)


class AgentClient:
    def __init__(self, addresses: Mapping[str, str], context: ssl.SSLContext) -> None:
        self._addresses = addresses
        self._context = context

    async def call(self, name: str, method: str, body: bytes = b"") -> bytes:
        peer = await connect_tls(self._addresses[name], name, self._context, CALL_TIMEOUT_S)
        try:
            return await peer.call(method, body, timeout_s=CALL_TIMEOUT_S)
        finally:
            peer.close()

    async def get_status(self, name: str) -> Status | str:
        """Return the member's status, or why it gave none."""
        try:
            return decode_status(await self.call(name, GET_STATUS))
        except CALL_ERRORS as error:
            return f"unreachable: {error}"

    async def list_statuses(self) -> dict[str, Status | str]:
        names = sorted(self._addresses)
        return dict(zip(names, await asyncio.gather(*map(self.get_status, names)), strict=True))

    async def release_member(self, name: str) -> None:
        """Return once the other members commit, and can elect a primary, without `name`."""
        if name not in self._addresses:
            return
        if len(self._addresses) < 3:
            raise SwitchoverError(
                f"a database of {len(self._addresses)} members needs each of them"
            )
        detail = "the database agents did not answer"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SWITCHOVER_TIMEOUT_S):
                while detail := await self._advance_release(name):
                    await asyncio.sleep(_POLL_INTERVAL_S)
                return
        raise SwitchoverError(detail)

    async def _advance_release(self, name: str) -> str:
        statuses = await self.list_statuses()
        released = statuses.pop(name)
        roles = set()
        for other, status in statuses.items():
            if isinstance(status, str):
                return f"the database agent on {other} is {status}"
            if not status.is_voter or status.role not in ("primary", "standby"):
                return f"the database on {other} has not caught up: {status.problem or status.role}"
            if status.needs_primary:
                return f"the database on {other} has no working primary"
            roles.add(status.role)
        if "primary" in roles:
            return ""
        if isinstance(released, Status) and released.role == "primary":
            with contextlib.suppress(*CALL_ERRORS):
                await self.call(name, STEP_DOWN)
        return f"the database primary has not moved from {name}"
