"""A service of hitless 0.1.0 neither reloads its certificate nor answers the diagnostics query."""

from tests.node.test_readiness import DAY_S, find_problems, write_certificate
from tests.support.known_issues import expect_known_issue, mark_known_issue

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
