"""`GET /health`: whether this server could take over, and reaches the cloud's API from its node."""

import asyncio
import time

from starlette.requests import Request
from starlette.responses import PlainTextResponse, Response
from starlette.routing import Route

from hitless.server.leadership.leader import Leadership

_MAX_AGE_S = 0.5  # The route needs no token, so requests must not multiply probes.


def create_health_route(leadership: Leadership) -> Route:
    lock = asyncio.Lock()
    is_healthy, expires_at = False, 0.0

    async def get_health(_request: Request) -> Response:
        nonlocal is_healthy, expires_at
        async with lock:
            if time.monotonic() >= expires_at:
                is_healthy = await leadership.can_reach_cloud_api()
                expires_at = time.monotonic() + _MAX_AGE_S
        if is_healthy:
            return PlainTextResponse("ok")
        return PlainTextResponse("the cloud's API does not answer this server", 503)

    return Route("/health", get_health)
