"""Real server processes on loopback, and an API whose answers a test controls."""

import contextlib
import hashlib
import http.server
import ssl
import subprocess
import sys
import threading
from pathlib import Path

import httpx
import msgspec

from hitless.cli.client import OperatorClient
from hitless.node.certificates import issuance as certificates
from hitless.server.config import ClientConfig, ServerConfig, User
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until

TOKENS = {"viewer": "viewer-token", "oncall": "oncall-token", "operator": "operator-token"}
USERS = tuple(
    User(role, role, hashlib.sha256(t.encode()).hexdigest()) for role, t in TOKENS.items()
)
SERVER_COMMAND = ("-m", "hitless", "server", "--config")


class Servers:
    def __init__(self, directory, authority):
        self.urls = []
        self.processes = {}  # By URL.
        self.directory = directory
        credential = certificates.issue_certificate(
            authority, "server", "orchestrator", ["127.0.0.1"]
        )
        self.tls = certificates.write_credential(
            directory / "tls", "server", credential, authority.certificate
        )
        (directory / "token").write_text(TOKENS["operator"])

    def start_server(self, database_config, driver_table, command):
        name, listen = f"server-{len(self.urls)}", f"127.0.0.1:{find_free_port()}"
        self.urls.append(url := f"https://{listen}")
        paths = str(self.directory / "release.pub"), str(self.directory)
        config = ServerConfig(
            name, listen, url, self.tls, database_config, *paths, USERS, driver_table
        )
        path = self.directory / f"{name}.toml"
        path.write_bytes(msgspec.toml.encode({"server": config}))
        self.processes[url] = subprocess.Popen(
            [sys.executable, *command, path], cwd=Path(__file__).parents[2]
        )

    def create_http_client(self, role):
        return httpx.AsyncClient(
            headers={"Authorization": f"Bearer {TOKENS[role]}"},
            verify=ssl.create_default_context(cafile=self.tls.authority),
            timeout=30,
            trust_env=False,
        )

    async def read_snapshot(self, url):
        """Return None unless the server has one."""
        with contextlib.suppress(httpx.TransportError):
            async with self.create_http_client("viewer") as client:
                response = await client.get(f"{url}/v1/dashboard")
                return response.json() if response.is_success else None

    async def wait_until_connected(self):
        """Return once each server allows the origins of all."""
        async with self.create_http_client("viewer") as client:

            async def allows_all_origins():
                with contextlib.suppress(httpx.TransportError):
                    responses = [
                        await client.get(f"{url}/v1/dashboard", headers={"Origin": origin})
                        for url in self.urls
                        for origin in self.urls
                    ]
                    assert 500 not in [response.status_code for response in responses]
                    return all(response.is_success for response in responses)

            await wait_until(allows_all_origins, 60)

    async def find_leader_url(self):
        return (await self.client.get_leader()).url

    async def find_follower_url(self):
        leader_url = await self.find_leader_url()
        return next(url for url in self.urls if url != leader_url)


@contextlib.asynccontextmanager
async def run_servers(
    directory, database_config, driver_table, server_count=1, fleet=None, command=SERVER_COMMAND
):
    """With a StaticFleet, the servers have its bundles, and its node agents accept them."""
    agent = fleet and fleet.agents[fleet.node]
    servers = Servers(directory, agent.authority if agent else certificates.create_authority())
    keys = agent.keys if agent else certificates.create_release_keys()
    (directory / "release.pub").write_bytes(keys.public)
    for release, bundle in fleet.bundles.items() if fleet else ():
        (directory / f"{release}.bundle").write_bytes(bundle.content)
    try:
        for _ in range(server_count):
            servers.start_server(database_config, driver_table, command)
        await servers.wait_until_connected()
        config = ClientConfig(tuple(servers.urls), servers.tls.authority, str(directory / "token"))
        async with OperatorClient(config) as servers.client:
            yield servers
    finally:
        for process in servers.processes.values():
            process.kill()
            process.wait()


class _HealthHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.request_count += 1
        self.send_response(self.server.status_code)
        self.send_header("Content-Type", "text/plain")
        self.end_headers()

    def log_message(self, *_arguments):
        pass


@contextlib.contextmanager
def run_api():
    """Yield a server that answers with its attribute `status_code`."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _HealthHandler) as server:
        server.status_code, server.url = 200, f"http://127.0.0.1:{server.server_port}/"
        server.request_count = 0
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
