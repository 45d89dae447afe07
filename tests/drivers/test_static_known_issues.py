"""Open bugs of the static driver's cordons, schema steps and stops, on real node agents."""

import asyncio

import pytest

from hitless.orchestrator.driver import BlockedError
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(180)
# The trailing `true` keeps the shell from replacing itself with the service.
WRAPPED_SERVICE = {
    "name": "service",
    "roles": ["host"],
    "command": [
        "sh",
        "-c",
        "sh -c 'trap \"touch $0.stopped; exit\" TERM; touch $0; sleep 600 & wait' {marker}; true",
    ],
    "readiness_command": ["test", "-e", "{marker}"],
}


@mark_known_issue("refused-cordon-stays-recorded")
async def test_refused_cordon_is_not_recorded(fleet, elect_leader):
    driver = await elect_leader()
    (fleet.directory / "failing-host.cordon").touch()
    with pytest.raises(BlockedError, match=r"host\.cordon"):
        await driver.cordon(fleet.node, "operator")
    with expect_known_issue():
        assert not driver.get_saved_cordons(fleet.node)


@mark_known_issue("schema-step-on-the-first-node")
async def test_schema_step_avoids_a_cordoned_node(fleet, elect_leader):
    driver = await elect_leader()
    await driver.cordon(fleet.node, "operator")
    [step] = fleet.bundle.manifest.schema_steps
    assert (await driver.advance_schema_step(fleet.bundle, step)).done
    with expect_known_issue():
        assert "2 expand" not in fleet.list_events(fleet.node)


@mark_known_issue("schema-step-blocks-node-commands")
async def test_cordon_does_not_wait_for_a_schema_step(fleet, elect_leader):
    """The step ends only after the timeout, so the cordon cannot pass by chance."""
    gate = fleet.directory / "gate"
    bundle = fleet.add_bundle("2", {"expand": f"until [ -e {gate} ]; do sleep 0.05; done"})
    driver, [step] = await elect_leader(), bundle.manifest.schema_steps
    expansion = asyncio.create_task(driver.advance_schema_step(bundle, step))
    await wait_until(lambda: "2 expand" in fleet.list_events(fleet.node), timeout_s=60)
    cordon = asyncio.create_task(driver.cordon(fleet.node, "operator"))
    _, pending = await asyncio.wait([cordon], timeout=3)
    gate.touch()
    await asyncio.gather(expansion, cordon)
    with expect_known_issue():
        assert not pending


@mark_known_issue("host-limit-exceeds-small-role")
async def test_cordon_of_a_roles_last_node_waits_for_its_peers_maintenance(fleet, elect_leader):
    driver = await elect_leader()
    await driver.cordon("node-0", "upgrade")
    cordon = asyncio.create_task(driver.cordon("node-1", "upgrade"))
    await asyncio.wait([cordon], timeout=60)
    await driver.uncordon("node-0", "upgrade")
    [error] = await asyncio.gather(cordon, return_exceptions=True)
    assert error is None or "is the last node of role host" in str(error)
    with expect_known_issue():
        assert error is None


@mark_known_issue("wrapped-service-gets-no-sigterm")
@pytest.mark.parametrize("first_manifest_keys", [{"components": [WRAPPED_SERVICE]}])
async def test_service_that_a_shell_script_starts_gets_sigterm(fleet):
    agent = fleet.agents[fleet.node]
    assert (await agent.switch_to(fleet.bundle, "switch")).state == "succeeded"
    with expect_known_issue():
        assert (agent.directory / "marker.stopped").exists()
