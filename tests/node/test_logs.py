"""The log of a node agent whose output is a file. tests/deployment covers the journal."""

import contextlib
import os
import signal

import msgspec
import pytest

from hitless.protocol.diagnostics import DIAGNOSTICS_QUERY, decode_diagnostics
from hitless.protocol.logs import LOGS_QUERY, LogReply, LogRequest
from hitless.protocol.node_api import NodeRefusedError
from hitless.protocol.usage import NODE_AGENT
from tests.support.waiting import wait_until

SERVING_SCRIPT = "seq 30; touch {marker}; exec sleep 600"


def build_bundle(node, release, script, **fields):
    component = {
        "name": "store",
        "roles": ["host"],
        "switch": "restart",
        "command": ["sh", "-c", script],
        "readiness_command": ["rm", "{marker}"],
    }
    return node.build_bundle(release, components=[component | fields])


async def read_log(node, **fields):
    argument = msgspec.msgpack.encode(LogRequest(**fields))
    reply = await node.client.query(node.name, NODE_AGENT, LOGS_QUERY, argument)
    return msgspec.msgpack.decode(reply, type=LogReply)


@pytest.fixture
async def node(stopped_node, tmp_path):
    with open(tmp_path / "agent.log", "ab", buffering=0) as stopped_node.log_file:
        await stopped_node.start(build_bundle(stopped_node, "1", SERVING_SCRIPT))
        yield stopped_node


async def test_failed_switch_has_the_lines_of_the_failed_process_only(node):
    script = r"seq 101 110; printf 'cluster cannot be downgraded \377\n\n' >&2; exit 1"
    outcome = await node.switch_to(build_bundle(node, "2", script), "up")
    assert outcome.detail == (
        "store of release 2 exited while starting;"
        " its last lines: 107 | 108 | 109 | 110 | cluster cannot be downgraded \ufffd"
    )
    reply = await read_log(node, component="store")
    assert reply.source == node.log_file.name
    assert reply.lines.index("110") < len(reply.lines) - 30  # The restored release wrote after it.
    assert (await read_log(node, line_count=2)).lines == reply.lines[-2:]


async def test_silent_failure_has_no_earlier_lines(node):
    outcome = await node.switch_to(build_bundle(node, "2", "exit 1"), "up")
    assert outcome.detail == "store of release 2 exited while starting"


async def test_failed_preparation_has_the_last_line_of_the_traceback(node):
    fields = {"command": ["{python}", "-c", "import missing_module"], "readiness_command": []}
    await node.client.stage(node.name, build_bundle(node, "2", "", **fields))
    with pytest.raises(NodeRefusedError, match=r"No module named 'missing_module'$"):
        await node.client.prepare(node.name, "2")


async def test_crashed_service_reports_its_last_lines_as_the_cause(node):
    script = "[ ! -e {marker}.broken ] || exec echo disk is full; touch {marker}; exec sleep 600"
    assert (await node.switch_to(build_bundle(node, "2", script), "up")).state == "succeeded"
    (node.directory / "marker.broken").touch()
    os.kill((await node.wait_until_settled())["store"].pid, signal.SIGKILL)

    async def has_cause():
        with contextlib.suppress(NodeRefusedError):  # Until the node agent has seen the exit.
            reply = await node.client.query(node.name, "store", DIAGNOSTICS_QUERY)
            cause = decode_diagnostics(reply).describe_cause()
            return cause == "; it exited with 0; its last lines: disk is full"

    await wait_until(has_cause, 60)


async def test_large_log_returns_whole_lines_up_to_a_limit(node):
    node.log_file.write((b"x" * 9999 + b"\n") * 1000)
    lines = (await read_log(node, line_count=5000)).lines
    assert (len(lines), set(map(len, lines))) == ((1 << 20) // 10_000, {9999})


async def test_unknown_component_is_refused(node):
    with pytest.raises(NodeRefusedError, match=r"component='--all' is not one of \['store'\]"):
        await read_log(node, component="--all")
