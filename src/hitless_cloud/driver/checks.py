"""The named checks that follow a node's maintenance."""

import asyncio
import ssl
import time
from collections.abc import Collection

import httpx
import msgspec

from hitless.database.client import Database
from hitless.orchestrator.driver import Blocker
from hitless.protocol.node_api import NodeApi, NodeRefusedError, NodeUnreachableError
from hitless_cloud.driver.ping import find_unresponsive_addresses
from hitless_cloud.driver.tracing import trace_pings
from hitless_cloud.services.checks import ATTACHMENTS_QUERY, FLOWS_QUERY, GUESTS_QUERY, CheckReply
from hitless_cloud.services.store import probes

SAMPLE_SIZE = 100  # Guests to probe for a node that runs none.
PROBE_TIMEOUT_S = 1.0
API_TIMEOUT_S = 5.0
_BASELINE_TIMEOUT_S = 0.25
# An unresponsive guest must answer a whole round, so that retries do not hide partial loss.
_CONFIRMATION_PROBE_COUNT = 10
_CONFIRMATION_ROUND_COUNT = 3  # The last one is traced.
_MAX_TRACE_ATTEMPTS = 2  # A node that is being restored loses its part of a trace.
_QUERIES_BY_ROLE = {
    "host": {
        "network_agent": FLOWS_QUERY,
        "storage_agent": ATTACHMENTS_QUERY,
        "compute_agent": GUESTS_QUERY,
        "hypervisor": GUESTS_QUERY,
    },
    "network": {"network_agent": FLOWS_QUERY},
}


def _describe_loss(node: str, guest: probes.ProbedGuest, dropping_nodes: list[str]) -> Blocker:
    """Without evidence against another node, the one under test is at fault."""
    detail = f"{guest.address} answered before the maintenance of {node}, and now loses pings"
    if dropping_nodes:
        detail += f": more enter {' and '.join(dropping_nodes)} than leave"
        node = node if node in dropping_nodes else dropping_nodes[0]
    return Blocker("guest_probe_failed", f"{node}/{guest.guest_id}", detail)


class GateChecks:
    def __init__(
        self, database: Database, nodes: NodeApi, http: httpx.AsyncClient, api_health_url: str
    ) -> None:
        self._database = database
        self._nodes = nodes
        self._http = http
        self._api_health_url = api_health_url

    async def record_baseline(self, node: str, role: str) -> bytes:
        if role == "host":
            guests = await probes.list_guests(self._database, node)
            stopped = await probes.list_stopped_guests(self._database, node)
        else:
            guests, stopped = await probes.sample_guests(self._database, SAMPLE_SIZE), []
        unresponsive = await find_unresponsive_addresses(
            [guest.address for guest in guests], 1, _BASELINE_TIMEOUT_S
        )
        unresponsive = await find_unresponsive_addresses(unresponsive, 1, _BASELINE_TIMEOUT_S)
        answering = [guest for guest in guests if guest.address not in unresponsive]
        return msgspec.json.encode(answering + stopped)

    async def check_node(self, node: str, role: str, baseline: bytes) -> list[Blocker]:
        queries = _QUERIES_BY_ROLE.get(role, {}).items()
        entries = msgspec.json.decode(baseline or b"[]", type=list[probes.ProbedGuest])
        guests = [item for item in entries if item.rules_revision != probes.STOPPED_REVISION]
        stopped = [item for item in entries if item.rules_revision == probes.STOPPED_REVISION]
        exited_ids = await probes.filter_exited(self._database, [item.guest_id for item in stopped])
        results = await asyncio.gather(
            self._probe_guests(node, guests),
            *(self._ask_agent(node, component, name, exited_ids) for component, name in queries),
        )
        return [blocker for blockers in results for blocker in blockers]

    async def check_api(self) -> list[Blocker]:
        deadline = time.monotonic() + API_TIMEOUT_S
        while failure := await self._request_health(self._api_health_url):
            if time.monotonic() > deadline:
                url = self._api_health_url
                detail = f"{url} did not succeed within {API_TIMEOUT_S:g} s: {failure}"
                return [Blocker("api_unhealthy", "api", detail)]
            await asyncio.sleep(0.1)
        return []

    async def measure_api_latency(self) -> float | None:
        started_at = time.monotonic()
        failure = await self._request_health(self._api_health_url)
        return None if failure else time.monotonic() - started_at

    async def _request_health(self, url: str) -> str:
        """Return the cause of a failure, or "" after a success."""
        try:
            response = await self._http.get(url)
        except (httpx.HTTPError, ssl.SSLError) as error:
            return repr(error)
        return "" if response.is_success else f"HTTP {response.status_code}"

    async def _ask_agent(
        self, node: str, component: str, name: str, exited_ids: set[str]
    ) -> list[Blocker]:
        """`exited_ids` are guests that had exited before the maintenance, and are not its fault."""
        subject = f"{node}/{component}"
        try:
            reply = await self._nodes.query(node, component, name)
        except (NodeUnreachableError, NodeRefusedError) as error:
            return [Blocker("member_unreachable", subject, f"no result of check {name}: {error}")]
        problems = [
            problem
            for problem in msgspec.msgpack.decode(reply, type=CheckReply).problems
            if exited_ids.isdisjoint(problem.split())
        ]
        return [Blocker("step_failed", subject, f"check {name}: {item}") for item in problems[:5]]

    async def _probe_guests(self, node: str, guests: list[probes.ProbedGuest]) -> list[Blocker]:
        # Most guests that are unresponsive were deleted since the baseline, so ask early.
        unresponsive = await find_unresponsive_addresses(
            [guest.address for guest in guests], 1, PROBE_TIMEOUT_S / 20
        )
        guests = await self._select_pingable(guests, unresponsive)
        for _ in range(_CONFIRMATION_ROUND_COUNT - 1):
            addresses = [guest.address for guest in guests]
            unresponsive = await find_unresponsive_addresses(
                addresses, _CONFIRMATION_PROBE_COUNT, PROBE_TIMEOUT_S
            )
            guests = await self._select_pingable(guests, unresponsive)
        for _ in range(_MAX_TRACE_ATTEMPTS):
            if not guests:
                return []
            dropping_nodes = await trace_pings(
                self._database, self._nodes, guests, _CONFIRMATION_PROBE_COUNT, PROBE_TIMEOUT_S
            )
            guests = await self._select_pingable(guests, dropping_nodes)
            if all(dropping_nodes[guest.address] for guest in guests):
                break
        blockers = [_describe_loss(node, item, dropping_nodes[item.address]) for item in guests]
        return sorted(blockers, key=lambda item: not item.subject.startswith(f"{node}/"))[:5]

    async def _select_pingable(
        self, guests: list[probes.ProbedGuest], addresses: Collection[str]
    ) -> list[probes.ProbedGuest]:
        selected = [guest for guest in guests if guest.address in addresses]
        return await probes.filter_pingable(self._database, selected)
