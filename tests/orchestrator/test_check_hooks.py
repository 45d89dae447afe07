"""Which nodes `check_host` runs for, and which guests it receives."""

from unittest.mock import AsyncMock

from hitless.server.config import Hook
from hitless.server.leadership import hooks
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.scripted_checks import ScriptedHooks
from tests.orchestrator.test_tenants import list_guest_ids


@on_virtual_loop
async def test_a_check_after_the_maintenance_receives_the_guests(monkeypatch):
    monkeypatch.setattr(hooks, "run_command", run_command := AsyncMock())
    async with Cloud() as cloud:
        ScriptedHooks(cloud)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        command_hooks = hooks.CommandHooks(
            [Hook("check", "check_host", ("true",))],
            AsyncMock(return_value=1),
            lambda: cloud.orchestrator.state,
        )
        await command_hooks.run("check_host", "host-0", "2")
        guest_ids = run_command.call_args.args[2]["HITLESS_GUESTS"].split()
        assert tuple(guest_ids) == list_guest_ids(cloud, "host-0") != ()


@on_virtual_loop
async def test_a_rollback_runs_hooks_only_for_hosts():
    async with Cloud() as cloud:
        scripted = ScriptedHooks(cloud)
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")
        assert {node for _, node, _ in scripted.calls} == set(cloud.hosts)
