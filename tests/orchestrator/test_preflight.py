import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.manual import ManualOperations
from hitless.protocol.readiness import ReadinessReport
from hitless_lab.simulator.node_api import SimulatedNodeApi
from tests.orchestrator.harness import Cloud, on_virtual_loop

ALL_HOSTS = {"reboot_required_ranges": [[0, 7]]}


def edit_manifest(cloud, **fields):
    bundle = cloud.world.bundles["2"]
    manifest = replace(bundle.manifest, format_version=2, **fields)
    cloud.world.bundles["2"] = dataclasses.replace(bundle, manifest=manifest)


def remove_component(cloud, name):
    components = cloud.world.bundles["2"].manifest.components
    remaining = tuple(item for item in components if item.name != name)
    edit_manifest(cloud, components=remaining, removed_components=(name,))


async def list_blocked_subjects(cloud):
    plan = await cloud.orchestrator.create_plan("2", Policy())
    assert {blocker.reason for blocker in plan.blockers} <= {"precondition_failed"}
    return [blocker.subject for blocker in plan.blockers]


@pytest.fixture
def node_problems(monkeypatch):
    problems = {}

    async def check_readiness(self, node, request):
        return ReadinessReport(problems.get(node, ()))

    monkeypatch.setattr(SimulatedNodeApi, "check_readiness", check_readiness)
    return problems


@pytest.mark.parametrize(
    ("name", "fleet", "expected"),
    [("api", {}, []), ("hypervisor", {}, ["host/hypervisor"]), ("hypervisor", ALL_HOSTS, [])],
)
@on_virtual_loop
async def test_removal_is_allowed_unless_guests_depend_on_the_component(name, fleet, expected):
    async with Cloud(fleet=fleet) as cloud:
        remove_component(cloud, name)
        assert await list_blocked_subjects(cloud) == expected


@on_virtual_loop
async def test_no_manual_command_switches_a_host_in_place_without_its_hypervisor():
    async with Cloud(fleet=ALL_HOSTS) as cloud:
        remove_component(cloud, "hypervisor")
        manual = ManualOperations(cloud.orchestrator)
        await manual.stage_node("host-7", "2", actor="alice")
        with pytest.raises(BlockedError, match="holds the guests"):
            await manual.switch_node("host-7", "2", actor="alice")
        await cloud.apply()
        with pytest.raises(BlockedError, match="holds the guests"):
            await manual.postpone_reboot("host-7", actor="alice")


@on_virtual_loop
async def test_release_must_keep_the_handoff_and_the_role_that_runs_guests():
    async with Cloud() as cloud:
        manifest = cloud.world.bundles["2"].manifest
        edit_manifest(
            cloud,
            components=tuple(replace(item, switch="restart") for item in manifest.components),
            roles=tuple(replace(role, runs_guests=False) for role in manifest.roles),
        )
        assert await list_blocked_subjects(cloud) == ["host", "host/hypervisor"]


@on_virtual_loop
async def test_source_bundle_must_be_the_one_that_nodes_run():
    """Otherwise they would refuse it in a rollback."""
    async with Cloud() as cloud:
        cloud.world.bundles["1"] = dataclasses.replace(cloud.world.bundles["1"], digest="rebuilt")
        assert await list_blocked_subjects(cloud) == ["release 1"]


@on_virtual_loop
async def test_resume_repeats_the_checks_and_goes_on_once_they_pass(node_problems):
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.orchestrator.pause(actor="alice")
        node_problems["host-3"] = ("the certificate expired",)
        await cloud.resume()
        await asyncio.sleep(600)
        [blocker] = cloud.get_status().blockers
        assert (blocker.reason, blocker.subject) == ("precondition_failed", "host-3")
        assert cloud.list_changed_hosts() == []
        node_problems.clear()
        await cloud.wait_for_state("ready_to_finalize", 30)


@on_virtual_loop
async def test_node_is_checked_again_before_its_reboot(node_problems):
    async with Cloud(fleet={"reboot_required_ranges": [[0, 0]]}) as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.list_records(records.MigrationStarted))
        node_problems["host-0"] = ("No space left on device",)
        assert (await cloud.wait_for_state("paused")).blockers[0].reason == "precondition_failed"
        assert cloud.world.nodes["host-0"].installed_release == "1"
        node_problems.clear()
        await cloud.wait_for_state("ready_to_finalize")
