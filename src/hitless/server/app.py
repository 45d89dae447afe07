"""`hitless server`: the operator API, and the orchestrator while this server is the leader."""

import asyncio
import socket

import uvicorn
from starlette.applications import Starlette

from hitless.database.client import Database
from hitless.linux.notify import notify_ready
from hitless.rpc.peer import split_address
from hitless.server import fleet_routes, upgrade_routes
from hitless.server.config import ServerConfig
from hitless.server.drivers import DriverFactory
from hitless.server.leadership import Leadership
from hitless.server.routing import create_route
from hitless.server.store import JournalStore

ENDPOINTS = (*upgrade_routes.ENDPOINTS, *fleet_routes.ENDPOINTS)


def create_app(leadership: Leadership) -> Starlette:
    return Starlette(routes=[create_route(endpoint, leadership) for endpoint in ENDPOINTS])


async def serve(config: ServerConfig, create_driver: DriverFactory) -> None:
    """Return after SIGTERM or SIGINT. No state needs saving: the next leader adopts the work."""
    database = Database(config.journal)
    leadership = Leadership(config, JournalStore(database), create_driver)
    http_config = uvicorn.Config(
        create_app(leadership),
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
        timeout_keep_alive=30,
        timeout_graceful_shutdown=1,
    )
    # Bound before the election: only one process can then run under this server's name.
    with socket.create_server(split_address(config.listen)) as listener:
        tasks = [
            asyncio.create_task(uvicorn.Server(http_config).serve([listener])),
            asyncio.create_task(leadership.run()),
            asyncio.create_task(notify_ready()),
        ]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await database.close()
