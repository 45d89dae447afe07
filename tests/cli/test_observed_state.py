"""A command affects only the state that its operator saw: CLI, client and routes, simulated."""

import asyncio
import inspect
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import click
import httpx
import pytest
from starlette.applications import Starlette
from structlog.testing import capture_logs

from hitless.cli import host, upgrade
from hitless.cli.client import ApiError, OperatorClient
from hitless.cli.durations import Window
from hitless.cli.session import exit_blocked
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.rpc.rate_limit import RateLimiter
from hitless.server.api import fleet_routes, routing, upgrade_routes
from hitless.server.config import ClientConfig, User
from hitless.server.users import UserStore
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_release_history import run_rollback, run_upgrade
from tests.orchestrator.test_remedies import finalize_without
from tests.orchestrator.test_replacement import FIX, create_cloud, pause_upgrade

TOKEN_SHA256 = "3c469e9d6c5875d37a43f353d4f88e61fcf812c66eee3457465a40b0da4153e0"  # Of "token".
ATTACH = {"yes": True, "detach": True, "wait_on_pause": False}


class Transport(httpx.ASGITransport):
    """`lose_reply(path, function)` drops one reply, and runs `function` before the retry."""

    def __init__(self, cloud, role="operator"):
        orchestrator = cloud.orchestrator
        identity = AsyncMock(side_effect=lambda value: value)
        term = SimpleNamespace(
            epoch=1,
            orchestrator=orchestrator,
            manual=ManualOperations(orchestrator),
            driver=orchestrator.environment.driver,
            forecaster=SimpleNamespace(add_to_status=identity, add_to_plan=identity),
            run_command=lambda command: command,
        )
        leadership = SimpleNamespace(
            config=SimpleNamespace(name="a", url=""),
            users=UserStore((User(ACTOR, role, TOKEN_SHA256),)),
            get_term=lambda: term,
            bundles=Mock(),
        )
        limiter = RateLimiter(1e6)
        endpoints = (*upgrade_routes.ENDPOINTS, *fleet_routes.ENDPOINTS)
        routes = [routing.create_route(e, leadership, limiter) for e in endpoints]
        super().__init__(Starlette(routes=routes))
        self._interruptions = {}

    def lose_reply(self, path, function):
        self._interruptions[path] = function

    async def handle_async_request(self, request):
        response = await super().handle_async_request(request)
        if function := self._interruptions.pop(request.url.path, None):
            await function()
            raise httpx.ReadError("lost")
        return response


def create_client(transport, token="token"):
    with patch("hitless.cli.client.read_secret", return_value=token):
        client = OperatorClient(ClientConfig(("https://server",), "", ""))
    client._http = httpx.AsyncClient(transport=transport, headers=client._http.headers)
    return client


@pytest.fixture(autouse=True)
def avoid_threads(monkeypatch):
    """The virtual loop does not wait for a thread."""
    monkeypatch.setattr(asyncio, "to_thread", AsyncMock())


async def run_cli(transport, command, **options):
    async with create_client(transport) as client:
        await inspect.unwrap(command.callback)(client, **options)


async def run_apply(transport, **options):
    await run_cli(
        transport, upgrade.apply_plan, release="2", plan_path=None, soak_s=0, **ATTACH, **options
    )


@pytest.mark.parametrize("command", ["finalize", "rollback"])
@on_virtual_loop
async def test_confirmation_does_not_reach_a_replacement(command):
    async with create_cloud() as cloud:
        await run_upgrade(cloud)
        transport = Transport(cloud)
        send_request = transport.handle_async_request

        async def replace_upgrade_first(request):  # As during the prompt.
            if request.url.path == f"/v1/{command}" and not cloud.list_changed_hosts(FIX):
                await run_upgrade(cloud, FIX)
            return await send_request(request)

        transport.handle_async_request = replace_upgrade_first
        arguments = {
            "finalize": (upgrade.finalize_upgrade, {}),
            "rollback": (upgrade.roll_back, {"plan_path": None}),
        }
        function, options = arguments[command]
        with pytest.raises(ApiError, match=r"has changed since .* to 2\.0\.1 is ready_to_finalize"):
            await run_cli(transport, function, **ATTACH, **options)
        assert cloud.get_status().state == "ready_to_finalize"


@pytest.mark.parametrize("is_paused", [True, False])
@on_virtual_loop
async def test_retried_resume_does_not_end_a_later_pause(is_paused):
    async with Cloud() as cloud:
        await cloud.apply()
        if is_paused:
            await pause_upgrade(cloud)
        (transport := Transport(cloud)).lose_reply("/v1/resume", lambda: pause_upgrade(cloud))
        if is_paused:
            await run_cli(transport, upgrade.resume_operation)
        else:
            with pytest.raises(ApiError, match="appeared after this command began"):
                await run_cli(transport, upgrade.resume_operation)
        assert cloud.get_status().state == "paused"
        assert len(cloud.list_records(records.Resumed)) == is_paused


@on_virtual_loop
async def test_retried_apply_does_not_restart_a_rolled_back_upgrade():
    async with Cloud() as cloud:
        (transport := Transport(cloud)).lose_reply("/v1/apply", lambda: run_rollback(cloud))
        with pytest.raises(ApiError, match="is rolled_back"):
            await run_apply(transport)
        assert cloud.get_status().state == "rolled_back"


@on_virtual_loop
async def test_retries_of_commands_that_took_effect_succeed():
    async with Cloud() as cloud:
        transport = Transport(cloud)
        transport.lose_reply("/v1/apply", lambda: cloud.wait_for_state("ready_to_finalize"))
        await run_apply(transport)
        transport.lose_reply("/v1/rollback", lambda: cloud.wait_for_state("rolled_back"))
        await run_cli(transport, upgrade.roll_back, plan_path=None, **ATTACH)
        await run_upgrade(cloud)
        transport.lose_reply("/v1/finalize", lambda: cloud.wait_for_state("finalized"))
        await run_cli(transport, upgrade.finalize_upgrade, **ATTACH)
        assert len(cloud.list_records(records.OperationStarted)) == 3


@pytest.mark.parametrize("option", ["window", "canary"])
@on_virtual_loop
async def test_identical_apply_attaches_to_the_running_upgrade(option):
    async with Cloud() as cloud:
        transport = Transport(cloud)
        for duration_s in (7200, 7100):
            window = {"window": Window(duration_s, 1e10)}
            await run_apply(
                transport, **(window if option == "window" else {"canary_hosts": ("host-2",)})
            )
            await cloud.wait_until(lambda: len(cloud.list_changed_hosts()) >= 2)
        assert len(cloud.list_records(records.OperationStarted)) == 1


@on_virtual_loop
async def test_end_of_the_window_does_not_move_with_a_retry(monkeypatch):
    async with Cloud() as cloud:
        monkeypatch.setattr(time, "time", cloud.orchestrator.environment.clock.get_time)
        await run_upgrade(cloud)
        (transport := Transport(cloud)).lose_reply("/v1/policy", lambda: asyncio.sleep(25))
        window = Window(3600, time.time() + 3600)
        await run_cli(transport, upgrade.change_limits, window=window)
        assert cloud.get_status().window_end == pytest.approx(window.end, abs=1)


@on_virtual_loop
async def test_resume_keeps_a_window_that_was_set_in_the_pause():
    async with Cloud() as cloud:
        await cloud.apply()
        await pause_upgrade(cloud)
        await cloud.orchestrator.change_policy({"window_s": 1800}, actor=ACTOR)
        window_end = cloud.get_status().window_end
        await cloud.resume()
        assert cloud.get_status().window_end == window_end


@on_virtual_loop
async def test_second_rollback_does_not_ignore_its_limits():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        await cloud.roll_back()
        with pytest.raises(ApiError, match="with another policy"):
            await run_cli(
                Transport(cloud),
                upgrade.roll_back,
                plan_path=None,
                max_hosts_in_maintenance=4,
                **ATTACH,
            )


@on_virtual_loop
async def test_refused_removal_changes_nothing(monkeypatch):
    async with Cloud() as cloud:
        await finalize_without(cloud, "host-5")
        cloud.world.nodes["host-5"].unstartable_release = "2"
        cloud.continue_components("host-5")
        await cloud.wait_until(lambda: cloud.orchestrator.state.job_failures, interval_s=1)
        blockers = cloud.get_status().blockers
        refusal = BlockedError(Blocker("precondition_failed", "host-5", "is in the inventory"))
        monkeypatch.setattr(SimulatedDriver, "remove_host", AsyncMock(side_effect=refusal))
        with pytest.raises(BlockedError):
            await ManualOperations(cloud.orchestrator).remove_host(
                "host-5", powered_off=False, actor=ACTOR
            )
        assert cloud.get_status().blockers == blockers
        assert cloud.list_records(records.ManualCommand)[-1].command == "host remove refused"


@on_virtual_loop
async def test_check_needs_no_release():
    async with Cloud() as cloud:
        await run_upgrade(cloud, finalize=True)
        async with create_client(Transport(cloud)) as client:
            assert (await client.check(None)).blockers == ()
            cloud.stop_component("host-1", "node_agent")
            assert [item.subject for item in (await client.check(None)).blockers] == ["host-1"]


@on_virtual_loop
async def test_audit_log_has_a_command_with_an_invalid_token():
    async with Cloud() as cloud, create_client(Transport(cloud), "replaced") as client:
        with capture_logs() as lines, patch.object(routing, "_log", routing.structlog.get_logger()):
            assert (await client._http.post("https://server/v1/rollback")).status_code == 401
        assert [(line["path"], line["refusal"]) for line in lines] == [
            ("/v1/rollback", "unauthenticated")
        ]


@pytest.mark.parametrize(
    ("command", "opposite"),
    [("uncordon", "cordon"), ("uncordon", "drain"), ("cordon", "uncordon"), ("defer", "undefer")],
)
@on_virtual_loop
async def test_delayed_host_command_does_not_revert_a_later_one(command, opposite):
    async with Cloud() as cloud:
        transport, name = Transport(cloud), cloud.hosts[0]

        async def get_host_status():
            return (await ManualOperations(cloud.orchestrator).list_hosts())[0]

        async def run_opposite():
            async with create_client(Transport(cloud)) as client:
                await client.run_host_action(name, opposite)
            expected.append(await get_host_status())

        expected, options = [], {"names": (name,), "selector": None}
        options |= {"undo": False} if command == "defer" else {}
        transport.lose_reply(f"/v1/hosts/{name}/{command}", run_opposite)
        with pytest.raises(ApiError, match="since this command began"):
            await run_cli(transport, getattr(host, f"{command}_hosts"), **options)
        assert [await get_host_status()] == expected


def test_blocked_command_does_not_advise_a_resume(capsys):
    with pytest.raises(click.exceptions.Exit):
        exit_blocked([Blocker("step_failed", "web-1", "web.drain of release 1 failed")])
    assert "then try again" in capsys.readouterr().err
