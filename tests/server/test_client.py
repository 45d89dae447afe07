"""The operator's client, against servers that give scripted replies."""

import asyncio
import contextlib
import json
import random
import ssl

import pytest

from hitless.cli.client import ApiError, OperatorClient
from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.server.config import ClientConfig
from tests.support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("stall_free_clock")


class ScriptedServer:
    def __init__(self, name):
        self.name = name
        self._generator = random.Random(name)
        self.is_leader = False
        self.fails_commands = self.rejects_token = False
        self.command_count = 0
        self.command_result = asyncio.Future()  # Whether the running command succeeds.

    async def serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while request := await reader.readuntil(b"\r\n\r\n"):
                succeeds = self.is_leader
                if succeeds and request.startswith(b"POST"):
                    self.command_count += 1
                    succeeds = not self.fails_commands and await self.command_result
                    self.command_result = asyncio.Future()
                reply = {"name": self.name, "url": "", "epoch": 1}
                if not succeeds:
                    reply = {"code": "not_leader", "message": f"the state of {self.name}"}
                if self.rejects_token:
                    reply = {"code": "unauthenticated", "message": "the token is invalid"}
                for _ in range(self._generator.randrange(8)):  # Varies the order of the replies.
                    await asyncio.sleep(0)
                body = json.dumps(reply)
                head = f"HTTP/1.1 {200 if succeeds else 503} X\r\nContent-Length: {len(body)}"
                writer.write(f"{head}\r\n\r\n{body}".encode())


@pytest.fixture
async def servers():
    return [ScriptedServer(name) for name in "abc"]


@pytest.fixture
async def config(servers, tmp_path):
    authority = create_authority()
    credential = issue_certificate(authority, "server", "orchestrator", ["127.0.0.1"])
    tls = write_credential(tmp_path, "server", credential, authority.certificate)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate, tls.key)
    listeners = [
        await asyncio.start_server(server.serve_connection, "127.0.0.1", 0, ssl=context)
        for server in servers
    ]
    urls = tuple(f"https://127.0.0.1:{item.sockets[0].getsockname()[1]}" for item in listeners)
    (tmp_path / "token").write_text("token")
    yield ClientConfig(urls, tls.authority, str(tmp_path / "token"))
    for listener in listeners:
        listener.close()


@pytest.fixture
async def client(config):
    async with OperatorClient(config, retry_timeout_s=1) as client:
        yield client


async def test_error_has_the_reply_of_each_server(client):
    with pytest.raises(ConnectionError, match="no leader") as error:
        await client.get_leader()
    assert all(f"the state of {name}" in str(error.value) for name in "abc")


async def test_searches_for_the_leader_leak_no_connection(servers, client):
    """A running command searches once a second."""
    servers[1].is_leader = True
    for _ in range(300):
        await client._find_leader()
    connections = client._http._transport._pool.connections
    await wait_until(lambda: all(item.is_idle() or item.is_closed() for item in connections), 10)


async def test_long_command_follows_a_second_failover(servers, client):
    server = servers[0]
    server.is_leader = True
    command = asyncio.create_task(client.run_host_action("host-0", "drain"))
    for count, succeeds in enumerate((False, False, True), 1):
        await wait_until(lambda count=count: server.command_count == count or command.done())
        await asyncio.sleep(1.2)  # Longer than retry_timeout_s.
        server.command_result.set_result(succeeds)
    await command
    assert server.command_count == 3


async def test_failover_restarts_the_timeout_after_short_attempts(servers, client):
    """Each attempt and each outage is shorter than retry_timeout_s, and their sum is longer."""
    server = servers[0]
    server.is_leader = True
    command = asyncio.create_task(client.run_host_action("host-0", "drain"))
    for count in range(1, 4):
        await wait_until(lambda count=count: server.command_count == count or command.done())
        assert not command.done(), command.result()
        server.is_leader = False
        server.command_result.set_result(False)
        await asyncio.sleep(0.7)
        server.is_leader = True
    server.command_result.set_result(True)
    await command
    assert server.command_count == 4


async def test_retries_at_a_leader_that_fails_each_attempt_end(servers, client):
    server = servers[0]
    server.is_leader, server.fails_commands = True, True
    with pytest.raises(ConnectionError, match="drain failed for 1 s: the state of a"):
        await asyncio.wait_for(client.run_host_action("host-0", "drain"), 20)
    assert server.command_count > 1


async def test_command_ends_while_the_leader_keeps_changing(servers, config):
    async with OperatorClient(config, retry_timeout_s=5, total_retry_timeout_s=1) as client:
        command = asyncio.create_task(client.run_host_action("host-0", "drain"))
        servers[0].is_leader = True
        for index in range(30):
            leader, successor = servers[index % 3], servers[(index + 1) % 3]
            count = index // 3 + 1
            await wait_until(lambda s=leader, n=count: s.command_count == n or command.done())
            if command.done():
                break
            leader.is_leader, successor.is_leader = False, True
            leader.command_result.set_result(False)
        assert command.done()
        with pytest.raises(ConnectionError, match=r"drain was interrupted \d+ times in over 1 s"):
            command.result()


async def test_long_attempts_do_not_count_towards_the_total_timeout(servers, config):
    server = servers[0]
    server.is_leader = True
    async with OperatorClient(config, retry_timeout_s=1, total_retry_timeout_s=2) as client:
        command = asyncio.create_task(client.run_host_action("host-0", "drain"))
        for count, succeeds in enumerate((False, False, True), 1):
            await wait_until(lambda count=count: server.command_count == count or command.done())
            await asyncio.sleep(1.2)
            server.command_result.set_result(succeeds)
        await command
    assert server.command_count == 3


async def test_standby_that_rejects_the_token_fails_no_command(servers, client):
    servers[0].rejects_token, servers[1].is_leader = True, True
    for _ in range(20):
        assert (await client._find_leader(is_unsent=True)).endswith(client._urls[1])
    command = asyncio.create_task(client.run_host_action("host-0", "drain"))
    await wait_until(lambda: servers[1].command_count or command.done())
    await asyncio.sleep(1.2)  # The client looks for the leader once a second.
    servers[1].command_result.set_result(True)
    await command


async def test_token_that_every_server_rejects_fails_at_once(servers, client):
    for server in servers:
        server.rejects_token = True
    with pytest.raises(ApiError, match="the token is invalid"):
        await client.get_leader()
