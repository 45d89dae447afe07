"""Roles, expiry and changes of users, on real servers."""

import asyncio
import datetime
import hashlib
import re
import sys

import msgspec
import pytest

from hitless.protocol.configuration import ConfigurationError, decode_toml
from hitless.server.config import ClientConfig, User
from tests.dashboard.servers import TOKENS, USERS

PAST = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
FUTURE = datetime.datetime(2999, 1, 1, tzinfo=datetime.UTC)
ONCALL_PATHS = {
    "/v1/pause",
    "/v1/resume",
    "/v1/nodes/{node}/logs",
    "/v1/dashboard/pause",
    "/v1/dashboard/resume",
    "/v1/dashboard/nodes/{node}/logs",
}


def create_user(token, expires_at):
    return User("carol", "oncall", hashlib.sha256(token.encode()).hexdigest(), expires_at)


def write_users(servers, users):
    for path in servers.directory.glob("server-*.toml"):
        document = msgspec.toml.decode(path.read_bytes())
        document["server"]["users"] = users
        path.write_bytes(msgspec.toml.encode(document))


async def run_cli(servers, role, *arguments):
    """Return the exit code and both outputs."""
    (token_path := servers.directory / f"{role}.token").write_text(TOKENS[role])
    config = ClientConfig(tuple(servers.urls), servers.tls.authority, str(token_path))
    (path := servers.directory / f"{role}.toml").write_bytes(
        msgspec.toml.encode({"client": config})
    )
    command = sys.executable, "-m", "hitless", "--config", path, *arguments
    process = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()


async def test_oncall_pauses_resumes_and_reads_logs_and_nothing_else(start_servers):
    servers = await start_servers(1, is_soaking=True)
    url, before = servers.urls[0], await servers.client.get_status()
    async with (
        servers.create_http_client("oncall") as oncall,
        servers.create_http_client("viewer") as viewer,
    ):
        paths = (await viewer.get(f"{url}/openapi.json")).json()["paths"]
        roles = {
            (method, path): description["description"].removesuffix(".").split()[-1]
            for path, methods in paths.items()
            for method, description in methods.items()
        }
        assert {path for (_, path), role in roles.items() if role == "oncall"} == ONCALL_PATHS
        assert roles["post", "/v1/finalize"] == "operator"
        assert roles["post", "/v1/hosts/{host}/remove"] == "operator"
        for (method, path), role in roles.items():
            if client := {"oncall": viewer, "operator": oncall}.get(role):
                response = await client.request(method, url + re.sub("{.*?}", "node-0", path))
                assert response.status_code == 403, path
    assert (await servers.client.get_status()).state == "running"

    assert (await run_cli(servers, "oncall", "pause"))[0] == 0
    code, output = await run_cli(servers, "oncall", "resume", "--window", "9h")
    assert (code, (await servers.client.get_status()).state) == (1, "paused")
    assert "a change of window_s needs the role operator" in output
    assert (await run_cli(servers, "oncall", "resume"))[0] == 0
    after = await servers.client.get_status()
    assert (after.state, after.window_end) == ("running", before.window_end)
    code, output = await run_cli(servers, "oncall", "node", "logs", "node-0", "--component", "x")
    assert code == 1 and "component='x' is not one of ['service']" in output


async def test_tokens_rotate_expire_and_are_revoked_without_a_restart(start_servers):
    servers = await start_servers(2)
    leader_url = await servers.find_leader_url()
    async with servers.create_http_client("viewer") as client:

        async def list_responses(token):
            headers = {"Authorization": f"Bearer {token}"}
            return [await client.get(f"{url}/metrics", headers=headers) for url in servers.urls]

        async def list_status_codes(token):
            return [response.status_code for response in await list_responses(token)]

        assert await list_status_codes("old") == [401, 401]
        write_users(servers, [*USERS, create_user("old", FUTURE), create_user("new", None)])
        assert await list_status_codes("old") == await list_status_codes("new") == [200, 200]

        write_users(servers, [*USERS, create_user("old", None), create_user("new", None)])
        _, output = await run_cli(servers, "operator", "user", "list")
        digests = [create_user(token, None).token_sha256[:8] for token in ("old", "new")]
        assert re.findall(r"carol +oncall +(\w+) +never", output) == digests

        headers = {"Authorization": "Bearer old"}
        async with client.stream("GET", f"{leader_url}/v1/events", headers=headers) as stream:
            assert stream.status_code == 200
            write_users(servers, [*USERS, create_user("old", PAST), create_user("new", None)])
            async with asyncio.timeout(60):
                await stream.aread()
        assert {response.json()["message"] for response in await list_responses("old")} == {
            "the token of carol expired at 2020-01-01T00:00:00+00:00"
        }
        code, output = await run_cli(servers, "operator", "user", "list")
        assert code == 0 and re.search(r"carol +oncall .*\(expired\) +server-0, server-1", output)

        write_users(servers, [{"name": "carol", "role": "root"}])
        assert await list_status_codes("new") == [200, 200]
        code, output = await run_cli(servers, "operator", "user", "list")
        assert code == 1 and re.search("server-1 keeps its previous users: .*'root'", output)

        write_users(servers, USERS)
        assert await list_status_codes("new") == [401, 401]
        assert (await run_cli(servers, "operator", "user", "list"))[0] == 0


@pytest.mark.parametrize("value", ["2030-01-31", "2030-01-31T06:00:00", '"tomorrow"'])
def test_expiry_without_a_time_zone_is_refused(value):
    text = f'name = "a"\nrole = "viewer"\ntoken_sha256 = "{"0" * 64}"\nexpires_at = {value}'
    with pytest.raises(ConfigurationError, match="expires_at"):
        decode_toml(text.encode(), User, "server.toml")


async def test_cli_records_a_ticket_and_prints_reports_and_logs(start_servers, fleet, tmp_path):
    agent = fleet.agents["node-0"]
    agent.kill_agent()
    with open(tmp_path / "agent.log", "ab", buffering=0) as agent.log_file:
        agent.log_file.write(b"\x1b[31mdisk is full\n")
        await agent.start()
    servers = await start_servers(1)

    async def get_output(*arguments):
        code, output = await run_cli(servers, "operator", *arguments)
        assert code == 0, output
        return output

    options = "--soak", "0s", "--yes", "--detach", "--ticket", "CHG-7", "--comment", "January"
    await get_output("apply", "--to", "2", *options)
    await get_output("wait", "--state", "ready_to_finalize")
    assert re.search("Ticket +CHG-7: January", await get_output("status"))
    assert "step (1): the upgrade is not finalized" in await get_output("report")
    await get_output("rollback", "--yes", "--detach")
    await get_output("wait", "--state", "rolled_back")
    rows = (await get_output("report", "--ticket", "CHG-7", "--summary")).splitlines()[1:]
    assert [row.split("CHG-7")[1].split(maxsplit=1) for row in rows] == [
        ["0", "replaced by a rollback"],
        ["0", "rolled_back"],
    ]
    assert "\n\\x1b[31mdisk is full\n" in await get_output("node", "logs", "node-0")
