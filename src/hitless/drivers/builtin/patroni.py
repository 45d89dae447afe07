"""Moves the database primary off a control node, through Patroni's REST API."""

import asyncio
import contextlib
from collections.abc import Mapping

import httpx
import msgspec

from hitless.orchestrator.driver import BlockedError, Blocker

SETTLE_TIMEOUT_S = 25.0
_POLL_INTERVAL_S = 0.2
_SYNCHRONOUS_ROLES = ("quorum_standby", "sync_standby")


class _Member(msgspec.Struct):
    name: str
    role: str
    state: str

    @property
    def is_voting(self) -> bool:
        if self.role == "leader":
            return self.state == "running"
        return self.role in _SYNCHRONOUS_ROLES and self.state == "streaming"


class _Cluster(msgspec.Struct):
    members: list[_Member]


class Patroni:
    def __init__(self, urls: Mapping[str, str], http: httpx.AsyncClient) -> None:
        self._urls = urls
        self._http = http

    async def release_node(self, node: str) -> None:
        """Return once the other nodes alone hold the primary and a quorum of standbys."""
        if node not in self._urls:
            return
        others = sorted(self._urls.keys() - {node})
        if len(others) < 2:
            detail = f"a quorum needs 2 other database nodes, and there are {len(others)}"
            raise BlockedError(Blocker("insufficient_capacity", node, detail))
        detail = ""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SETTLE_TIMEOUT_S):
                while detail := await self._advance(node, others):
                    await asyncio.sleep(_POLL_INTERVAL_S)
                return
        raise BlockedError(Blocker("member_unreachable", node, detail or "Patroni did not answer"))

    async def _advance(self, node: str, others: list[str]) -> str:
        """Return what is still missing, or "" when `node` may go."""
        try:
            # Each node is asked itself, because the cluster's view outlives a dead member.
            replies = [await self._http.get(f"{self._urls[name]}/cluster") for name in others]
            members = msgspec.json.decode(replies[0].content, type=_Cluster).members
            if missing := set(others) - {member.name for member in members if member.is_voting}:
                return f"the database on {', '.join(sorted(missing))} is not in the quorum"
            leader = next((member.name for member in members if member.role == "leader"), None)
            if leader in others:
                return ""
            if leader == node:
                # With a candidate, the other standby sleeps for 2 s before it follows the new
                # primary, which can commit nothing until then (journal/switchover.md).
                request = {"leader": node}
                url = f"{self._urls[node]}/switchover"
                await self._http.post(url, json=request, timeout=SETTLE_TIMEOUT_S)
            return f"the database primary has not moved from {node}"
        except (httpx.HTTPError, msgspec.DecodeError) as error:
            return f"Patroni did not answer: {error!r}"
