"""Which servers must answer before a node reboots."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from hitless.orchestrator.driver import Node
from hitless.server.leadership import server_checks
from hitless.server.leadership.server_checks import select_replacements

NODES = [
    Node("control-0", "control", "10.1.0.1:7000"),
    Node("control-1", "control", "10.1.0.2:7000"),
    Node("host-0", "host", "10.1.1.1:7000"),
]
URLS = {
    "control-0": "https://first.example:7003",
    "second": "https://10.1.0.2:7003",
    "retired": "https://10.1.0.9:7003",
}


@pytest.mark.parametrize(
    ("node", "expected_servers"),
    [("control-0", ["second"]), ("control-1", ["control-0"]), ("host-0", [])],
)
def test_servers_are_located_by_name_or_host(node, expected_servers):
    assert list(select_replacements(node, NODES, URLS)) == expected_servers


async def test_server_with_a_dns_name_must_answer(monkeypatch):
    async def resolve_host(host, _port):
        addresses = {"first.example": "10.1.0.1", "second.example": "10.1.0.2"}
        if host == "retired.example":
            raise socket.gaierror(socket.EAI_NONAME, "unknown")
        return [(0, 0, 0, "", (addresses.get(host, host), 0))]

    urls = {name: f"https://{name}.example:7003" for name in ("first", "second", "retired")}
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_host)
    monkeypatch.setattr(server_checks, "list_urls", AsyncMock(return_value=urls))
    monkeypatch.setattr(server_checks, "create_anonymous_context", lambda _path: True)
    monkeypatch.setattr(server_checks, "_request_health", AsyncMock(return_value="refused"))
    checks = server_checks.DirectoryServerChecks(Mock(), None)
    blockers = await checks.check_replacements("control-0", NODES)
    assert [blocker.subject for blocker in blockers] == ["second/server"]
