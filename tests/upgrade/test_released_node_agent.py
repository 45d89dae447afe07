"""A static fleet whose node agents change between the released commit and this one."""

import pytest

from hitless.protocol.node_api import UnknownMethodError
from tests.drivers.conftest import first_manifest_keys, fleet  # noqa: F401
from tests.drivers.test_static_recovery import count_step_runs, read_header, server  # noqa: F401
from tests.node.test_headers import create_header
from tests.support.database_timeouts import long_database_timeouts  # noqa: F401
from tests.support.waiting import wait_until
from tests.upgrade.released import extract_commit

pytestmark = pytest.mark.timeout(120)


async def restart_released_agent(server, agent, directory, monkeypatch):  # noqa: F811
    agent.kill_agent()
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(extract_commit(directory) / "src"))
        await agent.start()
    with pytest.raises(UnknownMethodError):
        await agent.create_client(server.epoch).load_header(agent.name)
    with pytest.raises(UnknownMethodError):  # It must not count as a witness.
        await agent.create_client(server.epoch).save_header(agent.name, create_header(1, 1))


async def test_released_agent_reads_the_state_beside_a_header_and_is_rolled_back(
    fleet,  # noqa: F811
    server,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    await server.apply("ready_to_finalize")
    await wait_until(lambda: read_header(fleet, "node-0"))
    await restart_released_agent(server, fleet.agents["node-0"], tmp_path / "old", monkeypatch)
    assert await fleet.list_releases() == ["2", "2"]
    await server.restart()
    await server.roll_back()
    assert (await fleet.list_releases(), await fleet.count_expansions()) == (["1", "1"], 0)


async def test_fleet_with_a_released_agent_gets_its_id_only_with_an_operation(
    fleet,  # noqa: F811
    server,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    await server.stop()
    for agent in fleet.agents.values():
        (agent.directory / "state/header.json").unlink(missing_ok=True)
    await restart_released_agent(server, fleet.agents["node-0"], tmp_path / "old", monkeypatch)
    await server.lose_database(None)
    await server.leader.recovery.require_recovery_complete(is_optional=True)
    assert (await server.create_backup()).entries == []
    await server.apply("finalized", finalize=True)
    assert server.leader.state.recovery.fleet_id
    assert count_step_runs(fleet) == [1, 1, 1, 1]
