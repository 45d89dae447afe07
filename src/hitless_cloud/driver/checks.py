"""The named checks that follow a node's maintenance."""

import asyncio
import ssl
import time

import httpx
import msgspec

from hitless.orchestrator.driver import Blocker
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError
from hitless.rpc.batcher import Batcher
from hitless_cloud.driver.probes.gate import GuestGate
from hitless_cloud.services.checks import (
    ATTACHMENTS_QUERY,
    FLOWS_QUERY,
    GUESTS_QUERY,
    CheckReply,
    find_stopped_ids,
)

API_TIMEOUT_S = 5.0
_QUERIES_BY_ROLE = {
    "host": {
        "network_agent": FLOWS_QUERY,
        "storage_agent": ATTACHMENTS_QUERY,
        "compute_agent": GUESTS_QUERY,
        "hypervisor": GUESTS_QUERY,
    },
    "network": {"network_agent": FLOWS_QUERY},
}


class GateChecks:
    def __init__(
        self, gate: GuestGate, nodes: NodeApi, http: httpx.AsyncClient, api_health_url: str
    ) -> None:
        self._gate = gate
        self._nodes = nodes
        self._http = http
        self._api_health_url = api_health_url
        self._health_requests = Batcher(self._share_health_request, max_delay_s=0.1)

    async def record_baseline(self, node: str, role: str) -> bytes:
        return await self._gate.record_baseline(node, role)

    async def check_node(self, node: str, role: str, baseline: bytes) -> list[Blocker]:
        queries = _QUERIES_BY_ROLE.get(role, {}).items()
        results = await asyncio.gather(
            self._gate.find_losses(node, baseline),
            *(self._ask_agent(node, component, name, baseline) for component, name in queries),
        )
        return [blocker for blockers in results for blocker in blockers]

    async def check_api(self) -> list[Blocker]:
        deadline = time.monotonic() + API_TIMEOUT_S
        while failure := await self._health_requests.submit(self._api_health_url, None):
            if time.monotonic() > deadline:
                # Without the URL, which may hold a password: every viewer sees a blocker.
                detail = f"api_health_url did not succeed within {API_TIMEOUT_S:g} s: {failure}"
                return [Blocker("api_unhealthy", "api", detail)]
            await asyncio.sleep(0.1)
        return []

    async def measure_api_latency(self) -> float | None:
        started_at = time.monotonic()
        failure = await self._request_health(self._api_health_url)
        return None if failure else time.monotonic() - started_at

    async def _share_health_request(self, url: str, callers: list[None]) -> list[str]:
        return [await self._request_health(url)] * len(callers)

    async def _request_health(self, url: str) -> str:
        """Return the cause of a failure, or "" after a success."""
        try:
            response = await self._http.get(url)
        except (httpx.HTTPError, ssl.SSLError) as error:
            return repr(error)
        return "" if response.is_success else f"HTTP {response.status_code}"

    async def _ask_agent(
        self, node: str, component: str, name: str, baseline: bytes
    ) -> list[Blocker]:
        subject = f"{node}/{component}"
        try:
            reply = await self._nodes.query(node, component, name)
        except (NodeUnreachableError, NodeRefusedError) as error:
            return [Blocker("member_unreachable", subject, f"no result of check {name}: {error}")]
        problems = list(msgspec.msgpack.decode(reply, type=CheckReply).problems)
        if component == "compute_agent":
            exited_ids = find_stopped_ids(problems, "exited")
            absent_ids = find_stopped_ids(problems, "absent")
            excused = await self._gate.list_excused_guests(node, baseline, exited_ids, absent_ids)
            problems = [problem for problem in problems if excused.isdisjoint(problem.split())]
        return [Blocker("step_failed", subject, f"check {name}: {item}") for item in problems[:5]]
