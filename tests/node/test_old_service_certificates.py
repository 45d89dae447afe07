"""A service of hitless 0.1.0 neither reloads its certificate nor answers the diagnostics query."""

import pytest

from tests.node.test_readiness import DAY_S, find_problems, write_certificate
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

PROGRAM = """
import runpy, sys
from hitless.protocol.diagnostics import DiagnosticsRecorder
DiagnosticsRecorder.encode_diagnostics = lambda self: b""
runpy.run_path(sys.argv[1])
"""


@mark_known_issue("old-service-certificates")
async def test_expiry_of_the_certificate_in_its_memory_is_reported(stopped_node):
    node = stopped_node
    write_certificate(node, "service", valid_days=1)
    component = {
        "name": "tls",
        "roles": ["host"],
        "command": ["{python}", "-c", PROGRAM, "{bundle}/service.py"],
        "environment": {
            "TLS_AUTHORITY": node.config.tls.authority,
            "TLS_STEM": str(node.directory / "service"),
        },
    }
    await node.start(node.build_bundle("1", components=[component]))
    write_certificate(node, "service")
    problems = await find_problems(node, valid_for_s=2 * DAY_S)
    with expect_known_issue():
        assert "service.crt" in problems


@pytest.mark.parametrize("is_old", [True, False])
async def test_certificate_of_the_node_is_remembered_across_its_renewal(stopped_node, is_old):
    node = stopped_node
    write_certificate(node, node.name, valid_days=1)
    command = ["{python}", *(["-c", PROGRAM] if is_old else []), "{bundle}/service.py"]
    component = {"name": "service", "roles": ["host"], "command": command}
    await node.start(node.build_bundle("1", components=[component]))
    for is_renewed in (False, True):  # The first restart stands for that into this version.
        node.kill_agent()
        if is_renewed:
            write_certificate(node, node.name)
        await node.start()

    async def find_expected_problems():
        problems = await find_problems(node, valid_for_s=2 * DAY_S)
        return "has loaded expires at" in problems if is_old else problems == ""

    await wait_until(find_expected_problems)  # The service has to reconnect first.
    assert await find_problems(node) == ""
