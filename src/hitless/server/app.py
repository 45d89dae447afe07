"""`hitless server`: the operator API, and the orchestrator while this server is the leader."""

import asyncio
import socket

import uvicorn
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import JSONResponse, Response
from starlette.routing import Route

from hitless.database.client import Database
from hitless.linux.notify import notify_ready
from hitless.rpc.peer import split_address
from hitless.rpc.rate_limit import RateLimiter
from hitless.server import fleet_routes, monitor_routes, upgrade_routes
from hitless.server.config import ServerConfig
from hitless.server.drivers import DriverFactory
from hitless.server.leadership import Leadership
from hitless.server.monitor import Monitor
from hitless.server.notifications import WebhookSender
from hitless.server.openapi import build_document
from hitless.server.routing import REQUESTS_PER_S, create_route

MAX_CONNECTION_COUNT = 1000


def create_app(leadership: Leadership, monitor: Monitor) -> Starlette:
    endpoints = [
        *upgrade_routes.ENDPOINTS,
        *fleet_routes.ENDPOINTS,
        *monitor_routes.create_endpoints(monitor),
    ]
    document = build_document(endpoints)

    async def get_document(_request: Request) -> Response:
        return JSONResponse(document)

    limiter = RateLimiter(REQUESTS_PER_S)
    routes = [create_route(endpoint, leadership, limiter) for endpoint in endpoints]
    public_routes = [Route("/openapi.json", get_document), *monitor_routes.create_page_routes()]
    return Starlette(routes=[*routes, *public_routes])


async def serve(config: ServerConfig, create_driver: DriverFactory) -> None:
    """Return after SIGTERM or SIGINT. No state needs saving: the next leader adopts the work."""
    database = Database(config.journal)
    leadership = Leadership(config, database, create_driver)
    monitor = Monitor(leadership)
    senders = [WebhookSender(webhook, leadership) for webhook in config.webhooks]
    http_config = uvicorn.Config(
        create_app(leadership, monitor),
        ssl_certfile=config.tls.certificate,
        ssl_keyfile=config.tls.key,
        http="httptools",
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        server_header=False,
        proxy_headers=False,
        limit_concurrency=MAX_CONNECTION_COUNT,
        timeout_keep_alive=30,
        timeout_graceful_shutdown=1,
    )
    # Bound before the election: only one process can then run under this server's name.
    with socket.create_server(split_address(config.listen)) as listener:
        tasks = [
            asyncio.create_task(uvicorn.Server(http_config).serve([listener])),
            asyncio.create_task(leadership.run()),
            asyncio.create_task(monitor.run()),
            asyncio.create_task(notify_ready()),
            *(asyncio.create_task(sender.run()) for sender in senders),
        ]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await database.close()
