"""`GET /metrics`. Any server answers."""

from prometheus_client import CONTENT_TYPE_LATEST
from starlette.requests import Request
from starlette.responses import Response

from hitless.server.api.routing import Call, Endpoint
from hitless.server.api.upgrade_routes import get_status
from hitless.server.monitoring.certificate_metrics import CertificateMetrics
from hitless.server.monitoring.metrics import format_follower_metrics, format_leader_metrics
from hitless.server.monitoring.monitor import Monitor

_FLEET_TIMEOUT_S = 5.0


def create_endpoints(monitor: Monitor) -> list[Endpoint]:
    certificate_metrics = CertificateMetrics()

    async def get_metrics(call: Call) -> Response:
        """Prometheus text format."""
        status = await get_status(call)
        fleet = await monitor.fleet.get_fleet(call.term, _FLEET_TIMEOUT_S)
        gauges = await certificate_metrics.build_gauges(call.leadership, call.term)
        return Response(
            format_leader_metrics(monitor, status, fleet, gauges), media_type=CONTENT_TYPE_LATEST
        )

    return [Endpoint("GET", "/metrics", "viewer", get_metrics, str, None, _get_follower_metrics)]


async def _get_follower_metrics(_request: Request, _body: None) -> Response:
    return Response(format_follower_metrics(), media_type=CONTENT_TYPE_LATEST)
