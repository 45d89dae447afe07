"""The dashboard's page and data, and the metrics. Unlike the other routes, any server answers."""

import ssl
from pathlib import Path

import httpx
import msgspec
from prometheus_client import CONTENT_TYPE_LATEST
from starlette.requests import Request
from starlette.responses import FileResponse, Response
from starlette.routing import BaseRoute, Mount, Route
from starlette.staticfiles import StaticFiles

from hitless.orchestrator.descriptions import describe_record
from hitless.orchestrator.driver import Member, Migration
from hitless.orchestrator.status import HostStatus, Status
from hitless.server.directory import find_leader_url
from hitless.server.leadership import Leadership
from hitless.server.metrics import format_follower_metrics, format_leader_metrics
from hitless.server.monitor import ApiSample, Monitor
from hitless.server.routing import Call, Endpoint
from hitless.server.upgrade_routes import get_status

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}
_FORWARDED_HEADER = "X-Hitless-Forwarded"
_MAX_HOLDER_COUNT = 5
_MAX_MIGRATION_COUNT = 100


class Snapshot(msgspec.Struct):
    status: Status
    hosts: list[HostStatus]
    cap_holders: list[Member]  # The first few; unreachable ones first.
    cap_holder_count: int
    migrations: list[Migration]
    handoff_pauses: list[tuple[float, float]]  # Time and milliseconds.
    api_samples: list[ApiSample]
    journal: list[tuple[float, str, str]]  # Time, actor and text.


def create_page_routes() -> list[BaseRoute]:
    """The page holds no data, so it needs no token."""

    async def get_page(_request: Request) -> Response:
        return FileResponse(_STATIC_DIRECTORY / "index.html", headers=_PAGE_HEADERS)

    return [Route("/", get_page), Mount("/static", StaticFiles(directory=_STATIC_DIRECTORY))]


def create_endpoints(monitor: Monitor) -> list[Endpoint]:
    async def get_snapshot(call: Call) -> Snapshot:
        """All that the dashboard shows."""
        status, fleet = await get_status(call), await monitor.get_fleet(call.term)
        is_upgrading = status.direction == "upgrade" and status.finished_at is None
        holders = [m for m in fleet.members if is_upgrading and m.release != status.target_release]
        return Snapshot(
            status,
            fleet.hosts,
            sorted(holders, key=lambda member: member.reachable)[:_MAX_HOLDER_COUNT],
            len(holders),
            [item for item in fleet.migrations if item.state == "running"][:_MAX_MIGRATION_COUNT],
            list(monitor.handoff_pauses),
            monitor.api_samples,
            [(entry.time, entry.actor, describe_record(entry.record)) for entry in monitor.entries],
        )

    async def get_metrics(call: Call) -> Response:
        """Prometheus text format."""
        status, fleet = await get_status(call), await monitor.get_fleet(call.term)
        return Response(
            format_leader_metrics(monitor, status, fleet), media_type=CONTENT_TYPE_LATEST
        )

    return [
        Endpoint(
            "GET", "/v1/dashboard", "viewer", get_snapshot, Snapshot, None, _forward_to_leader
        ),
        Endpoint("GET", "/metrics", "viewer", get_metrics, str, None, _get_follower_metrics),
    ]


async def _get_follower_metrics(_leadership: Leadership, _request: Request) -> Response:
    return Response(format_follower_metrics(), media_type=CONTENT_TYPE_LATEST)


async def _forward_to_leader(leadership: Leadership, request: Request) -> Response:
    """A browser cannot take its token to another origin, so an open page keeps its server."""
    url = await find_leader_url(leadership.database)
    if url is None or _FORWARDED_HEADER in request.headers:
        raise ConnectionError("no server is the leader")
    context = ssl.create_default_context(cafile=leadership.config.tls.authority)
    headers = {"Authorization": request.headers["authorization"], _FORWARDED_HEADER: "1"}
    try:
        async with httpx.AsyncClient(verify=context, trust_env=False) as client:
            reply = await client.get(url + request.url.path, headers=headers)
    except httpx.HTTPError as error:
        raise ConnectionError(f"the leader at {url} did not answer: {error!r}") from None
    return Response(reply.content, reply.status_code, media_type="application/json")
