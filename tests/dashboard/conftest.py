import contextlib

import pytest

from hitless.orchestrator.model.policy import Policy
from hitless.server.api.messages import ApplyRequest, PolicyChange
from tests.dashboard.servers import run_api, run_servers
from tests.drivers.static_fleet import run_static_fleet
from tests.node import conftest as harness
from tests.support.waiting import wait_until

# These tests check no pause, so a stall of the machine must not abort their handoffs.
EXTEND_HANDOFF_TIMEOUTS = """
from hitless.protocol import supervision
supervision.EXPORT_TIMEOUT_S, supervision.HANDOFF_TIMEOUT_S = 20, 30
"""
SERVICE_PROGRAM = EXTEND_HANDOFF_TIMEOUTS + "import runpy, sys; runpy.run_path(sys.argv[1])"
COMPONENT = {
    "name": "service",
    "roles": ["host"],
    "switch": "handoff",
    "command": ["{python}", "-c", SERVICE_PROGRAM, "{bundle}/service.py"],
    "environment": {"DEFECT": ""},
}


@pytest.fixture
def api():
    with run_api() as server:
        yield server


@pytest.fixture
def hold_path(tmp_path):
    """While this file exists, no node's drain ends."""
    return tmp_path / "hold"


@pytest.fixture
async def fleet(database_config, hold_path, monkeypatch):
    monkeypatch.setattr(harness, "AGENT_PROGRAM", EXTEND_HANDOFF_TIMEOUTS + harness.AGENT_PROGRAM)
    script = f"while [ -e {hold_path} ]; do sleep 0.05; done"
    scripts = {"host.cordon": "true", "host.drain": script, "host.uncordon": "true"}
    manifest_keys = {
        "components": [COMPONENT],
        "commands": [{"name": n, "command": ["sh", "-c", text]} for n, text in scripts.items()],
        "schema_steps": [],
    }
    async with run_static_fleet(database_config, manifest_keys) as fleet:
        fleet.add_bundle("2", upgrades_from=["1"], **manifest_keys)
        yield fleet


async def start_canary_soak(client, hold_path):
    """Only the soak after the first host is long."""

    async def has_maintenance():
        return (await client.get_status()).in_maintenance

    async def is_soaking():
        return (await client.get_status()).soaks

    hold_path.touch()
    await client.apply(ApplyRequest("2", Policy(soak_s=1, window_s=3 * 86400)))
    await wait_until(has_maintenance, 60)
    await client.change_policy(PolicyChange(soak_s=3600))
    hold_path.unlink()
    await wait_until(is_soaking, 60)


@pytest.fixture
async def start_servers(fleet, api, database_config, tmp_path, hold_path):
    """Returns servers with the static driver. With `is_soaking`, node-0 is a soaking canary."""

    async def start(server_count, *, is_soaking=False):
        table = fleet.driver_table | {"health_url": api.url}
        servers = await stack.enter_async_context(
            run_servers(tmp_path, database_config, table, server_count, fleet)
        )
        if is_soaking:
            await start_canary_soak(servers.client, hold_path)
        return servers

    async with contextlib.AsyncExitStack() as stack:
        yield start
