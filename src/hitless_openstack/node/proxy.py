"""Takes an API replica out of every HAProxy, and puts it back once it is warm."""

import csv
import json
import socket
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

from hitless_openstack.node.options import Options, load_options
from hitless_openstack.node.programs import CommandError

_SOCKET_TIMEOUT_S = 10
_REQUEST_TIMEOUT_S = 60
_POLL_INTERVAL_S = 0.05
# The kernel picks the worker process of each request, so one request does not reach them all.
_WARM_UP_REQUEST_COUNT = 20


def drain_replica(sockets: Sequence[str], backend: str, server: str, timeout_s: float) -> None:
    """Return once the replica has no request. The last replica that serves is not drained."""
    deadline = time.monotonic() + timeout_s
    for address in sockets:
        servers = list_servers(address, backend, server)
        if list_serving(servers) == [server]:
            raise CommandError(f"{server} is the only server of {backend} that is UP in {address}")
    for address in _omit_maintenance(sockets, backend, server):
        _set_server(address, f"{backend}/{server} state drain")
    for address in sockets:
        while count := int(list_servers(address, backend, server)[server]["scur"]):
            if time.monotonic() > deadline:
                raise CommandError(
                    f"{backend}/{server} still has {count} sessions at the end of stop_timeout_s"
                )
            time.sleep(_POLL_INTERVAL_S)


def enable_replica(
    sockets: Sequence[str],
    backend: str,
    server: str,
    scheme: str,
    warm_up_path: str,
    config_files: Sequence[str],
    program: str,
) -> None:
    """A new Neutron replica answers its first concurrent requests with 404, hence the warm-up."""
    url = f"{scheme}://{list_servers(sockets[0], backend, server)[server]['addr']}"
    options = load_options(config_files, program)
    _send_request(options, f"{url}/", {})
    if warm_up_path:
        headers = {"X-Auth-Token": _create_token(options)}
        for _ in range(_WARM_UP_REQUEST_COUNT):
            _send_request(options, url + warm_up_path, headers)
    for address in _omit_maintenance(sockets, backend, server):
        if list_servers(address, backend, server)[server]["check_status"]:
            _set_server(address, f"{backend}/{server} health up")
        _set_server(address, f"{backend}/{server} state ready")


def _omit_maintenance(sockets: Sequence[str], backend: str, server: str) -> list[str]:
    """Only an operator sets `state maint`, which any other state would replace."""
    return [s for s in sockets if list_servers(s, backend, server)[server]["status"] != "MAINT"]


def list_servers(address: str, backend: str, required_server: str) -> dict[str, dict[str, str]]:
    """Return the statistics of the servers of `backend`, by name."""
    rows = csv.DictReader(send_command(address, "show stat -1 4 -1").splitlines())
    servers = {row["svname"]: row for row in rows if row.get("# pxname") == backend}
    if required_server not in servers:
        raise CommandError(f"the HAProxy at {address} has no server {backend}/{required_server}")
    return servers


def list_serving(servers: dict[str, dict[str, str]]) -> list[str]:
    return [name for name, row in servers.items() if row["status"].startswith(("UP", "no check"))]


def send_command(address: str, command: str) -> str:
    try:
        with _connect(address) as connection, connection.makefile() as reader:
            connection.sendall(f"{command}\n".encode())
            return reader.read().strip()
    except OSError as error:
        raise CommandError(f"cannot reach the HAProxy at {address}: {error}") from None


def _connect(address: str) -> socket.socket:
    if not address.startswith("/"):
        host, _, port = address.rpartition(":")
        return socket.create_connection((host.strip("[]"), int(port)), _SOCKET_TIMEOUT_S)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(_SOCKET_TIMEOUT_S)
        connection.connect(address)
        return connection.dup()


def _set_server(address: str, arguments: str) -> None:
    if error := send_command(address, f"set server {arguments}"):
        raise CommandError(f"the HAProxy at {address} refused `set server {arguments}`: {error}")


def _create_token(options: Options) -> str:
    """Authenticate as the service's own user."""

    def get_option(name: str) -> str:
        return options.get(("keystone_authtoken", name), "").replace("$$", "$")

    def get_domain(owner: str) -> dict[str, str]:
        name = get_option(f"{owner}_domain_name")
        return {"name": name} if name else {"id": get_option(f"{owner}_domain_id") or "default"}

    user = {
        "name": get_option("username"),
        "password": get_option("password"),
        "domain": get_domain("user"),
    }
    body = {
        "identity": {"methods": ["password"], "password": {"user": user}},
        "scope": {"project": {"name": get_option("project_name"), "domain": get_domain("project")}},
    }
    url = f"{get_option('auth_url').rstrip('/').removesuffix('/v3')}/v3/auth/tokens"
    content = json.dumps({"auth": body}).encode()
    headers = _send_request(options, url, {"Content-Type": "application/json"}, content)
    return str(headers["X-Subject-Token"])


def _send_request(
    options: Options, url: str, headers: dict[str, str], content: bytes | None = None
) -> Any:
    """Return the response's headers."""
    handlers: list[urllib.request.BaseHandler] = [urllib.request.ProxyHandler({})]
    if url.startswith("https:"):
        cafile = options.get(("keystone_authtoken", "cafile")) or None
        context = ssl.create_default_context(cafile=cafile)
        handlers.append(urllib.request.HTTPSHandler(context=context))
    request = urllib.request.Request(url, content, headers)
    try:
        reply = urllib.request.build_opener(*handlers).open(request, timeout=_REQUEST_TIMEOUT_S)
    except urllib.error.HTTPError as error:  # Also for version discovery's status 300.
        reply = error
    with reply:
        reply.read()
        if reply.status >= HTTPStatus.BAD_REQUEST:
            raise CommandError(f"{url}: HTTP {reply.status}")
        return reply.headers
