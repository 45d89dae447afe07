"""An upgrade of hitless itself on the simulator, whose nodes get installations here."""

import asyncio
import functools

import pytest

from hitless.orchestrator.runtime.bundles import build_local_bundle
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import LOCAL_DIGEST, Daemon, InstallationStatus, build_manifest
from hitless.protocol.node_api import NodeRefusedError, StepOutcome
from hitless.server.leadership import self_upgrade
from hitless_lab.simulator import leaders
from tests.orchestrator.harness import Cloud, on_virtual_loop
from tests.orchestrator.test_release_history import restore_backup, run_rollback
from tests.orchestrator.test_replacement import pause_upgrade

OLD, NEW = "0.9.0", "0.10.0"
BUNDLE = Bundle(build_manifest(NEW, [OLD]), "digest")
RELEASE = BUNDLE.manifest.release


class Installations:
    def __init__(self):
        self.versions, self.digests, self.outcomes = {}, {}, {}

    def get_version(self, node):
        return self.versions.get(node, OLD)

    def get_digests(self, node):
        return self.digests.setdefault(node, {OLD: LOCAL_DIGEST})


class InstallationApi:
    def __init__(self, nodes, installations):
        self._nodes, self._installations = nodes, installations

    def __getattr__(self, name):
        return getattr(self._nodes, name)

    async def get_installation(self, node):
        version, digests = (
            self._installations.get_version(node),
            self._installations.get_digests(node),
        )
        return InstallationStatus(version, version, dict(digests), (Daemon("node", version, 1),))

    async def stage_installation(self, node, bundle):
        if self._installations.get_version(node) == NEW:
            raise NodeRefusedError(f"{RELEASE} is in use")
        self._installations.get_digests(node)[NEW] = bundle.digest

    async def switch_installation(self, node, step_id, release):
        await self._nodes.get_status(node)
        await asyncio.sleep(1)
        self._installations.versions[node] = release.removeprefix("hitless-")
        self._installations.outcomes[step_id] = StepOutcome("succeeded")

    async def observe(self, node, step_id):
        return self._installations.outcomes.get(step_id, StepOutcome("unknown"))

    cancel = observe


@pytest.fixture
def installations(monkeypatch):
    installations = Installations()

    def create_environment(cloud):
        return self_upgrade.create_environment(InstallationApi(cloud.nodes, installations), cloud)

    create = functools.partial(Orchestrator, create_self_environment=create_environment)
    monkeypatch.setattr(leaders, "Orchestrator", create)
    monkeypatch.setattr(
        self_upgrade, "get_running_version", lambda: installations.get_version("control-0")
    )
    return installations


async def upgrade_control_nodes(cloud, installations):
    cloud.world.bundles[RELEASE] = BUNDLE
    await cloud.apply(RELEASE)
    await cloud.wait_until(lambda: installations.get_version("control-2") == NEW)
    await pause_upgrade(cloud)
    await asyncio.sleep(10)


def list_versions(cloud, installations):
    return {installations.get_version(node) for node in cloud.world.nodes}


@pytest.mark.parametrize("entry_count", [None, 0])
@pytest.mark.parametrize("version", [OLD, NEW])
@on_virtual_loop
async def test_restore_adopts_the_self_upgrade(installations, version, entry_count):
    async with Cloud() as cloud:
        await upgrade_control_nodes(cloud, installations)
        status = await restore_backup(cloud, entry_count)
        assert (status.state, status.target_release) == ("paused", RELEASE)
        assert cloud.orchestrator.state.max_format_version
        assert cloud.orchestrator.environment.self_environment.get_bundle(
            status.source_release
        ) == build_local_bundle(f"hitless-{OLD}")
        if version == OLD:
            await run_rollback(cloud)
        else:
            await cloud.resume(soak_s=0)
            await cloud.wait_for_state("ready_to_finalize")
        assert list_versions(cloud, installations) == {version}


@pytest.mark.parametrize(("node", "state"), [("host-7", "rolled_back"), ("control-1", "paused")])
@on_virtual_loop
async def test_only_a_switched_node_that_is_unreachable_blocks_the_rollback(
    installations, node, state
):
    async with Cloud() as cloud:
        await upgrade_control_nodes(cloud, installations)
        cloud.stop_component(node, "node_agent")
        await cloud.roll_back()
        await asyncio.sleep(600)
        assert cloud.get_status().state == state


@on_virtual_loop
async def test_node_that_was_upgraded_by_hand_counts_as_staged(installations):
    async with Cloud() as cloud:
        await upgrade_control_nodes(cloud, installations)
        installations.versions["host-7"] = NEW
        installations.get_digests("host-7")[NEW] = LOCAL_DIGEST
        await cloud.resume()
        await cloud.wait_for_state("ready_to_finalize", 600)
        await cloud.finalize()
        await cloud.wait_for_state("finalized", 600)


@on_virtual_loop
async def test_restore_reopens_no_finalized_self_upgrade(installations):
    async with Cloud() as cloud:
        cloud.world.bundles[RELEASE] = BUNDLE
        await cloud.apply(RELEASE)
        await cloud.wait_for_state("ready_to_finalize")
        entry_count = len(cloud.world.journal)
        await cloud.finalize()
        await cloud.wait_for_state("finalized")
        await cloud.apply(finalize=True)
        await cloud.wait_for_state("finalized")
        for digests in installations.digests.values():
            del digests[OLD]
        status = await restore_backup(cloud, entry_count)
        assert (status.state, status.blockers) == ("idle", ())
        assert cloud.orchestrator.state.cloud_release == "2"
