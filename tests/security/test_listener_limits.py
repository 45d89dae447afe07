"""Clients that send or read too little, or too much, exclude nobody else from a running cloud."""

import asyncio
import contextlib
import json
import resource
import select
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import httpx
import pytest
import pytest_asyncio

from hitless_cloud.deployment.ports import API_PORT
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.lab import write_scenario
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.lab,
    pytest.mark.xdist_group("listener-limits"),
    pytest.mark.asyncio(loop_scope="module"),
]
POST = b"POST /v1/servers HTTP/1.1\r\nHost: lab\r\n"
UNFINISHED_POSTS = {
    "no_body": POST + b"Content-Length: 100\r\n\r\n{",
    "most_of_the_largest_body": POST + b"Content-Length: 327680\r\n\r\n" + b" " * 327000,
    "oversized_body": POST + b"Content-Length: 9000000\r\n\r\n" + b" " * 400000,
    "oversized_chunks": POST
    + b"Transfer-Encoding: chunked\r\n\r\n"
    + b"400\r\n%b\r\n" % (b" " * 1024) * 400,
    "oversized_headers": POST
    + b"Content-Length: 327680\r\nX-Padding: %b\r\n\r\n" % (b"x" * 200000)
    + b" " * 327000,
}
CONTROL_CHARACTERS = "\x1b[2J\x7f\x9b\u202e\U000e0001"


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def lab():
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory(prefix="hitless-lab-") as directory:
        path = write_scenario(Path(directory), "smoke", fleet={"control_node_count": 1})
        async with open_lab(load_scenario(path), LaunchOptions(Path(directory, "lab"))) as lab:
            yield lab


def get_listener_url(lab, listener):
    api_process_url = f"https://{lab.get_node('control-0').addresses['management']}:{API_PORT}"
    return {"proxy": lab.api_url, "api": api_process_url, "operator": lab.server_urls[0]}[listener]


def create_http_client(lab, listener):
    token = lab.operator_token if listener == "operator" else lab.tenants[0].token
    return httpx.AsyncClient(
        base_url=get_listener_url(lab, listener),
        headers={"Authorization": f"Bearer {token}"},
        verify=ssl.create_default_context(cafile=lab.authority),
        trust_env=False,
    )


@contextlib.contextmanager
def open_connections(lab, listener, content, count=1):
    """Each connection sends `content`, or as much as the listener takes, and reads nothing."""
    url = httpx.URL(get_listener_url(lab, listener))
    context = ssl.create_default_context(cafile=lab.authority)
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(count):
            connection = context.wrap_socket(socket.socket(), server_hostname=url.host)
            connections.append(stack.enter_context(connection))
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.settimeout(15)
            connection.connect((url.host, url.port or 443))
            with contextlib.suppress(OSError):
                connection.sendall(content)
        yield connections


async def assert_new_client_is_served(lab, listener):
    path = "/v1/status" if listener == "operator" else "/v1/servers"
    for _ in range(5):
        async with create_http_client(lab, listener) as client:
            response = await client.get(path)
            assert response.status_code == 200, response.text


@pytest.mark.parametrize("case", UNFINISHED_POSTS)
async def test_unfinished_posts_do_not_exclude_tenants(lab, case):
    with open_connections(lab, "proxy", UNFINISHED_POSTS[case], 100):
        await assert_new_client_is_served(lab, "proxy")


@pytest.mark.parametrize("path", [b"/openapi.json", b"/v1/servers", b"/unknown"])
async def test_unread_responses_do_not_exclude_tenants(lab, path):
    requests = b"GET %b HTTP/1.1\r\nHost: lab\r\n\r\n" % path * 1000
    with open_connections(lab, "proxy", requests, 40):
        await asyncio.sleep(8)  # The responses fill the socket buffers.
        await assert_new_client_is_served(lab, "proxy")


async def test_idle_connections_of_one_source_do_not_exclude_another(lab):
    address = (lab.get_node("control-0").addresses["public"], 443)
    context = ssl.create_default_context(cafile=lab.authority)
    with contextlib.ExitStack() as stack:
        other_source = stack.enter_context(lab.get_node("control-0").network_namespace.open("rb"))
        with enter_network_namespace(other_source.fileno()):
            for _ in range(8200):
                with contextlib.suppress(ConnectionError):
                    stack.enter_context(socket.create_connection(address, 5))
        async with httpx.AsyncClient(verify=context, trust_env=False) as client:
            assert (await client.get(f"https://{address[0]}/health")).status_code == 200


async def test_connection_without_a_token_is_not_kept_alive(lab):
    request = b"GET /v1/servers HTTP/1.1\r\nHost: lab\r\n\r\n"
    with open_connections(lab, "proxy", request) as [connection]:
        connection.settimeout(5)
        assert b"".join(iter(lambda: connection.recv(4096), b"")).startswith(b"HTTP/1.1 401")


def mark_before_haproxy_2_9(test):
    command = ["haproxy", "-cc", "version_atleast(2.9)"]
    if shutil.which("haproxy") and subprocess.run(command, check=False).returncode == 0:
        return test
    return mark_known_issue("proxy-handshake-timeout")(test)


@mark_before_haproxy_2_9
async def test_proxy_closes_an_unfinished_handshake_after_5_s(lab):
    with socket.create_connection((httpx.URL(lab.api_url).host, 443), 15) as connection:
        connection.sendall(b"\x16\x03\x01\x02\x00\x01")  # The start of a ClientHello.
        readable, _, _ = select.select([connection], [], [], 7)
    with expect_known_issue():
        assert readable


async def test_proxy_refuses_http2(lab):
    preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
    with open_connections(lab, "proxy", preface) as [connection]:
        assert connection.recv(4096)[:10] in (b"", b"HTTP/1.1 4")


async def test_proxy_has_no_privileges_and_sees_no_secret(lab):
    node = lab.get_node("control-0")
    [pid] = [item.pid for item in list_node_processes(node) if item.component == "haproxy"]
    directory = node.proc_directory / str(pid)
    assert "\nCapEff:\t0000000000000000\n" in (directory / "status").read_text()
    assert not (directory / "root/etc").exists()


async def test_proxy_passes_the_largest_body_and_names_the_limit(lab):
    async with create_http_client(lab, "proxy") as client:
        assert (await client.post("/v1/groups", content=b"{}".ljust(320 << 10))).status_code == 201
        response = await client.post("/v1/groups", content=b"{}".ljust((320 << 10) + 1))
    assert (response.status_code, response.json()["error"]["code"]) == (413, "body_too_large")


@pytest.mark.parametrize("listener", ["operator", "api"])
async def test_thousand_unfinished_requests_exclude_nobody(lab, listener):
    with open_connections(lab, listener, POST, 1050):
        await assert_new_client_is_served(lab, listener)


async def test_unfinished_requests_are_closed_after_the_timeout(lab):
    complete = b"GET /unknown HTTP/1.1\r\nHost: lab\r\n\r\n"
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(open_connections(lab, listener, content))[0]
            for listener in ("proxy", "api", "operator")
            for content in (b"", POST, UNFINISHED_POSTS["no_body"], complete + POST)
        ]
        deadline = time.monotonic() + 14
        for connection in connections:
            connection.settimeout(max(deadline - time.monotonic(), 0.1))
            with contextlib.suppress(ConnectionError):
                while connection.recv(4096):  # Raises TimeoutError if it stays open.
                    pass


@pytest.mark.parametrize("listener", ["proxy", "api", "operator"])
@pytest.mark.parametrize(
    "prefix",
    [b"GET /", POST + b"X: ", POST + b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n0\r\nX: "],
    ids=["url", "header", "trailer"],
)
async def test_unbounded_header_is_refused(lab, listener, prefix):
    with (
        open_connections(lab, listener, prefix) as [connection],
        contextlib.suppress(ConnectionError, ssl.SSLError),
    ):
        connection.settimeout(5)  # Shorter than the timeout of a request.
        connection.sendall(b"x" * (8 << 20))
        while connection.recv(4096):  # Raises TimeoutError if it stays open.
            pass
    await assert_new_client_is_served(lab, listener)


@pytest.mark.parametrize("listener", ["api", "operator"])
async def test_pipelined_requests_are_limited(lab, listener):
    request = b"GET /unknown HTTP/1.1\r\nHost: lab\r\n\r\n"
    with open_connections(lab, listener, request * 50_000) as [connection]:
        responses = b"".join(iter(lambda: connection.recv(1 << 16), b""))
    assert responses.endswith(b"Too many pipelined requests.")


async def test_event_streams_of_a_viewer_do_not_exclude_operators(lab):
    token = Path(lab.directory, "viewer.token").read_bytes().strip()
    request = b"GET /v1/events HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer %b\r\n\r\n" % token
    with open_connections(lab, "operator", request, 150):
        await asyncio.sleep(1)  # Stays below the rate limit.
        with open_connections(lab, "operator", request, 100) as connections:
            statuses = [connection.recv(12) for connection in connections]
            assert statuses.count(b"HTTP/1.1 429") == 50
            await assert_new_client_is_served(lab, "operator")


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/pause", {"comment": "x" * 1025}),
        ("/v1/plan", {"release": "2", "policy": {"canary_hosts": ["x" * 1025]}}),
        ("/v1/resume", {"max_throttle_ratios": {"x" * 1025: 0.1}}),
    ],
)
async def test_free_text_is_limited(lab, path, body):
    async with create_http_client(lab, "operator") as client:
        response = await client.post(path, json=body)
    assert response.status_code == 400
    assert "1025 characters; the limit is 1024" in response.json()["message"]


async def run_cli(lab, *arguments):
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "hitless", "--config", lab.operator_config, *arguments),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    return (await process.communicate())[0].decode()


def assert_escaped(output):
    assert "u202e" in output
    assert output.replace("\n", "").isprintable(), output


async def test_every_output_escapes_control_characters(lab, tmp_path):
    async with create_http_client(lab, "operator") as client:

        async def is_soaking():
            return (await client.get("/v1/status")).json()["soak_end"]

        await client.post("/v1/apply", json={"release": "2"}, timeout=60)
        await wait_until(is_soaking, 90)
        await client.post("/v1/pause", json={"comment": CONTROL_CHARACTERS})
        for command in ("status", "history", "report"):
            assert_escaped(await run_cli(lab, command))
            output = await run_cli(lab, command, "--json")
            assert_escaped(output)
            assert json.dumps(CONTROL_CHARACTERS)[1:-1] in json.dumps(json.loads(output))
        assert_escaped(await run_cli(lab, "apply", "--plan", str(tmp_path / CONTROL_CHARACTERS)))
        for path in ("/v1/status", "/v1/history"):
            assert_escaped((await client.get(path)).text)
        assert_escaped((await client.post("/v1/pause", json={CONTROL_CHARACTERS: 1})).text)
        async with client.stream("GET", "/v1/events") as response:
            assert_escaped(await anext(x async for x in response.aiter_lines() if "[2J" in x))
    async with create_http_client(lab, "proxy") as client:
        response = await client.post("/v1/groups", json={"name": CONTROL_CHARACTERS})
        assert_escaped(response.text)
        assert response.json()["name"] == CONTROL_CHARACTERS
        assert_escaped((await client.post("/v1/groups", json={CONTROL_CHARACTERS: 1})).text)
