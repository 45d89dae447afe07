"""The expiry metrics of every certificate in the cloud. A scrape starts their collection."""

import asyncio
import contextlib
import math
import time

import msgspec
from prometheus_client.core import GaugeMetricFamily, Metric

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.runtime.calls import map_concurrently
from hitless.protocol.certificates import CERTIFICATES_QUERY, CertificateStatus
from hitless.protocol.node_api import NodeRefusedError, NodeUnreachableError
from hitless.protocol.usage import NODE_AGENT
from hitless.rpc.tasks import TaskSet
from hitless.server.leadership.leader import Leadership, Term
from hitless.server.leadership.peer_certificates import fetch_peer_certificates
from hitless.server.storage.directory import list_urls

_MAX_AGE_S = 10.0
_SCRAPE_TIMEOUT_S = 1.0  # A slower collection serves the next scrape.
_QUERY_TIMEOUT_S = 3.0


class CertificateMetrics:
    """An unreachable node keeps its last values, because an expiry makes it unreachable."""

    def __init__(self) -> None:
        self._nodes: dict[str, list[CertificateStatus]] = {}
        self._peers: dict[str, CertificateStatus] = {}
        self._tasks = TaskSet()
        self._collection: asyncio.Task[None] | None = None
        self._started_at = -math.inf

    async def build_gauges(self, leadership: Leadership, term: Term) -> list[Metric]:
        is_stale = time.monotonic() - self._started_at >= _MAX_AGE_S
        if self._collection is None or (self._collection.done() and is_stale):
            self._started_at = time.monotonic()
            self._collection = self._tasks.spawn_isolated(
                term.run_command(self._collect_statuses(leadership, term))
            )
        await asyncio.wait([self._collection], timeout=_SCRAPE_TIMEOUT_S)
        labels = ["subject", "location"]
        expiry = GaugeMetricFamily(
            "hitless_certificate_expiry_timestamp_seconds",
            "When the certificate in use expires.",
            labels=labels,
        )
        errors = GaugeMetricFamily(
            "hitless_certificate_error",
            "1 if the certificate is invalid, or its renewal is not in use.",
            labels=labels,
        )
        statuses = {(node, s.location): s for node, items in self._nodes.items() for s in items}
        statuses |= {(subject, status.location): status for subject, status in self._peers.items()}
        for key, status in statuses.items():
            errors.add_metric(key, int(bool(status.error)))
            if status.expires_at is not None:
                expiry.add_metric(key, status.expires_at)
        return [expiry, errors]

    async def _collect_statuses(self, leadership: Leadership, term: Term) -> None:
        async def query_node(node: str) -> None:
            with contextlib.suppress(OSError, NodeUnreachableError, NodeRefusedError):
                async with asyncio.timeout(_QUERY_TIMEOUT_S):
                    reply = await term.nodes.query(node, NODE_AGENT, CERTIFICATES_QUERY)
                self._nodes[node] = msgspec.msgpack.decode(reply, type=list[CertificateStatus])

        urls: dict[str, str] = {}
        names = list(self._nodes)
        with contextlib.suppress(ConnectionError, BlockedError):
            urls = await list_urls(leadership.database)
            names = [node.name for node in await term.driver.list_nodes()]
        self._nodes = {name: self._nodes.get(name, []) for name in names}
        self._peers, _ = await asyncio.gather(
            fetch_peer_certificates(leadership.config, urls), map_concurrently(query_node, names)
        )
