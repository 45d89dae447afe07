"""Which servers must answer before a node reboots."""

import pytest

from hitless.orchestrator.driver import Node
from hitless.server.server_checks import select_replacements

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
