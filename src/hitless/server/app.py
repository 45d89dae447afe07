"""`hitless server`: the operator API, and the orchestrator while this server is the leader."""

import asyncio
import gc
import signal
import socket

from starlette.applications import Starlette
from starlette.middleware import Middleware
from starlette.requests import Request
from starlette.responses import JSONResponse, Response
from starlette.routing import Route

from hitless.database.client import Database
from hitless.drivers.discovery import DriverFactory
from hitless.linux.notify import notify_ready
from hitless.rpc.http_server import HttpServer
from hitless.rpc.peer import split_address
from hitless.rpc.rate_limit import RateLimiter
from hitless.rpc.tls import create_https_context
from hitless.server.api import (
    fleet_routes,
    monitor_routes,
    release_routes,
    upgrade_routes,
    user_routes,
)
from hitless.server.api.health import create_health_route
from hitless.server.api.openapi import build_document
from hitless.server.api.routing import REQUESTS_PER_S, ConcurrencyLimiter, create_route
from hitless.server.config import ServerConfig
from hitless.server.dashboard import routes as dashboard_routes
from hitless.server.dashboard.origins import OriginPolicy
from hitless.server.leadership.leader import Leadership
from hitless.server.leadership.side_tasks import run_side_task
from hitless.server.monitoring.monitor import Monitor
from hitless.server.monitoring.notifications import WebhookSender

_GC_THRESHOLDS = (20_000, 10, 100)


def create_app(leadership: Leadership, monitor: Monitor) -> Starlette:
    endpoints = [
        *release_routes.ENDPOINTS,
        *upgrade_routes.ENDPOINTS,
        *fleet_routes.ENDPOINTS,
        *user_routes.create_endpoints(leadership),
        *monitor_routes.create_endpoints(monitor),
        *dashboard_routes.create_endpoints(monitor),
    ]
    document = build_document(endpoints)

    async def get_document(_request: Request) -> Response:
        return JSONResponse(document)

    limiter = RateLimiter(REQUESTS_PER_S)
    routes = [create_route(endpoint, leadership, limiter) for endpoint in endpoints]
    public_routes = [Route("/openapi.json", get_document), create_health_route(leadership)]
    return Starlette(
        routes=[*routes, *public_routes, *dashboard_routes.create_page_routes()],
        middleware=[Middleware(OriginPolicy, peers=monitor.peers)],
    )


async def serve(
    config: ServerConfig, create_driver: DriverFactory, config_path: str | None = None
) -> None:
    """Return after SIGTERM or SIGINT. No state needs saving: the next leader adopts the work."""
    database = Database(config.journal)
    leadership = Leadership(config, database, create_driver, config_path)
    monitor = Monitor(leadership)
    senders = [WebhookSender(webhook, leadership) for webhook in config.webhooks]
    application = ConcurrencyLimiter(create_app(leadership, monitor), leadership.users)
    http_server = HttpServer(application, create_https_context(config.tls))
    is_stopping = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
    # Bound before the election: only one process can then run under this server's name.
    listener = socket.create_server(split_address(config.listen))
    http_server.start(listener)
    # A full collection stalls every gate, and takes longer with each host.
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    tasks = [
        asyncio.create_task(is_stopping.wait()),
        asyncio.create_task(leadership.run()),
        asyncio.create_task(monitor.run()),
        asyncio.create_task(notify_ready()),
        *(asyncio.create_task(run_side_task(sender.run)) for sender in senders),
    ]
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        http_server.close()
        await database.close()
