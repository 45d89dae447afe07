"""The leader derives each node's release, bundle and platform from all that the journal knows."""

import asyncio
import dataclasses
import functools

import pytest
from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.protocol.manifest import Role, SchemaStep
from hitless.protocol.node_api import NodeRefusedError
from hitless_lab.simulator import leaders
from hitless_lab.simulator.driver import SimulatedDriver
from tests.orchestrator.harness import ACTOR, Cloud, on_virtual_loop
from tests.orchestrator.test_recovery import restore_journal
from tests.orchestrator.test_remedies import get_manual, wait_until_settled
from tests.orchestrator.test_replacement import (
    FIX,
    change_bundle,
    create_cloud,
    pause_upgrade,
    upgrade_some_hosts,
)

FLEET = {"reboot_required_ranges": [[0, 1]], "reboot_duration_s": 10}


class MemoryBundleStore:
    def __init__(self):
        self.bundles = {}

    async def refresh(self):
        pass

    async def save(self, bundles, epoch, retained_releases=()):
        for bundle in bundles:
            self.bundles.pop(bundle.manifest.release, None)
            self.bundles[bundle.manifest.release] = bundle


@pytest.fixture(autouse=True)
def bundle_store(monkeypatch):
    store = MemoryBundleStore()
    monkeypatch.setattr(
        leaders, "Orchestrator", functools.partial(Orchestrator, bundle_store=store)
    )
    return store


async def run_upgrade(cloud, release="2", *, finalize=False):
    await cloud.apply(release, finalize=finalize)
    await cloud.wait_for_state("finalized" if finalize else "ready_to_finalize")


async def run_rollback(cloud):
    await cloud.roll_back()
    await cloud.wait_for_state("rolled_back")


async def replace_leader(cloud):
    cloud.leaders.kill()
    await asyncio.sleep(60)


async def restore_backup(cloud, entry_count=None):
    """By default, the backup lacks no entry."""
    await asyncio.sleep(1)
    await restore_journal(cloud, len(cloud.world.journal) if entry_count is None else entry_count)
    await asyncio.sleep(30)
    return cloud.get_status()


async def remove_host(cloud, host):
    cloud.stop_component(host, "node_agent")
    await get_manual(cloud).remove_host(host, powered_off=False, actor=ACTOR)


def install_old_disk(cloud, name, release, digest=None):
    node, checker = cloud.world.nodes[name], cloud.world.order_checker
    checker.remove_node(name)
    checker.allow_repetition(name)
    node.release, node.start_count = release, node.start_count + 1
    node.staged[release] = digest or f"digest-{release}"
    if name in cloud.world.reboot_nodes:
        node.installed_release = node.booted_release = release
    cloud.world.update_members(node)


def rebuild_bundle(cloud, release):
    bundle = cloud.world.bundles[release]
    cloud.world.bundles[release] = dataclasses.replace(bundle, digest="rebuilt")
    return bundle


@pytest.mark.parametrize("is_takeover_first", [False, True])
@pytest.mark.parametrize("node", ["network-0", "host-0", "host-5"])
@on_virtual_loop
async def test_old_disk_with_a_rolled_back_release_is_updated(node, is_takeover_first):
    async with Cloud(fleet=FLEET) as cloud:
        await run_upgrade(cloud)
        await run_rollback(cloud)
        install_old_disk(cloud, node, "2")
        if is_takeover_first:
            await replace_leader(cloud)
        await wait_until_settled(cloud, "1")
        await replace_leader(cloud)
        assert cloud.get_status().state == "rolled_back"


@on_virtual_loop
async def test_host_that_missed_a_rollback_is_restored_after_a_restore():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        await remove_host(cloud, "host-2")
        await run_rollback(cloud)
        assert (await restore_backup(cloud)).state == "idle"
        cloud.continue_components("host-2")
        await wait_until_settled(cloud, "1")
        await replace_leader(cloud)
        assert cloud.get_status().state == "idle"


@on_virtual_loop
async def test_rolled_back_release_that_was_applied_after_the_backup_is_adopted():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        await run_rollback(cloud)
        entry_count = len(cloud.world.journal)
        await upgrade_some_hosts(cloud, "2", 2)
        hosts = cloud.list_changed_hosts()
        status = await restore_backup(cloud, entry_count)
        assert (status.state, status.target_release) == ("paused", "2")
        assert cloud.list_changed_hosts() == hosts


@on_virtual_loop
async def test_removed_host_undoes_the_rolled_back_kernel_of_a_second_upgrade():
    async with Cloud(fleet=FLEET, upgrade={"releases": [1, 2, 3]}) as cloud:
        await run_upgrade(cloud, finalize=True)
        await run_upgrade(cloud, "3")
        await remove_host(cloud, "host-0")
        await run_rollback(cloud)
        cloud.continue_components("host-0")
        await wait_until_settled(cloud, "2")
        actions = [
            r.action for r in cloud.list_records(records.ActionStarted) if r.node == "host-0"
        ]
        assert actions[-3:] == ["undo", "reboot", "verify_undo"]


@on_virtual_loop
async def test_name_of_a_bundle_that_a_removed_host_may_run_is_not_reused():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        await remove_host(cloud, "host-2")
        await run_rollback(cloud)
        rebuild_bundle(cloud, "2")
        with pytest.raises(BlockedError, match="removed node host-2 may still run"):
            await cloud.apply()
        cloud.continue_components("host-2")
        await wait_until_settled(cloud, "1")
        await run_upgrade(cloud, finalize=True)
        assert {node.staged["2"] for node in cloud.world.nodes.values()} == {"rebuilt"}


async def return_with_rejected_bundle(cloud, host):
    await run_upgrade(cloud)
    await run_rollback(cloud)
    rebuild_bundle(cloud, "2")
    await run_upgrade(cloud, finalize=True)
    await asyncio.sleep(30)
    install_old_disk(cloud, host, "2")
    await asyncio.sleep(30)


@on_virtual_loop
async def test_old_disk_with_a_rejected_bundle_of_the_current_name_is_updated():
    async with Cloud() as cloud:
        await return_with_rejected_bundle(cloud, "host-2")
        assert cloud.world.nodes["host-2"].staged["2"] == "rebuilt"
        assert cloud.get_status().blockers == ()
        cloud.assert_settled("2")


@on_virtual_loop
async def test_old_disk_with_a_rejected_bundle_gets_the_corrected_platform():
    async with Cloud(fleet=FLEET) as cloud:
        await return_with_rejected_bundle(cloud, "host-2")
        install_old_disk(cloud, "host-0", "2")
        cloud.world.nodes["host-0"].booted_release = "rejected"
        await asyncio.sleep(300)
        cloud.assert_settled("2")


@on_virtual_loop
async def test_rejected_bundle_that_an_older_node_agent_keeps_is_reported():
    async def refuse_replacement(step_id, digest):
        raise NodeRefusedError("unknown method 'replace_bundle'")

    async with Cloud() as cloud:
        cloud.world.nodes["host-2"].replace_bundle = refuse_replacement
        await return_with_rejected_bundle(cloud, "host-2")
        [blocker] = cloud.get_status().blockers
        assert (blocker.reason, blocker.subject) == ("step_failed", "host-2")
        assert cloud.world.ledger.hosts["host-2"].cordons
        with pytest.raises(BlockedError, match="unknown method"):
            await get_manual(cloud).update_node("host-2", actor=ACTOR)


@pytest.mark.parametrize("has_entries", [True, False])
@on_virtual_loop
async def test_restore_keeps_an_upgrade_that_has_only_expanded_the_schema(has_entries):
    async with create_cloud() as cloud:
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: cloud.world.converted_row_counts)
        await pause_upgrade(cloud)
        status = await restore_backup(cloud, None if has_entries else 0)
        assert {node.release for node in cloud.world.nodes.values()} == {"1"}
        assert (status.state, status.blockers[0].reason) == ("paused", "journal_restored")
        bundle = cloud.world.bundles[FIX]
        cloud.world.bundles[FIX] = dataclasses.replace(bundle, files={"expand_servers": b"other"})
        with pytest.raises(RefusedError, match="changes the schema step expand_servers"):
            await cloud.apply(FIX)
        await run_rollback(cloud)
        assert cloud.world.converted_row_counts == {}


@on_virtual_loop
async def test_restore_finishes_the_contract_steps_after_their_commit():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        entry_count = len(cloud.world.journal)
        await cloud.finalize()
        await cloud.wait_until(lambda: cloud.world.version.contracted == "2", interval_s=0.0001)
        await restore_journal(cloud, entry_count)
        await cloud.wait_for_state("finalized", 60)
        assert ("2", "contract_volumes") in cloud.world.converted_row_counts


@on_virtual_loop
async def test_restore_finishes_the_undo_of_the_schema_after_the_last_node():
    async with Cloud(fleet=FLEET) as cloud:
        await run_upgrade(cloud)
        entry_count = len(cloud.world.journal)
        await cloud.roll_back()
        await cloud.wait_until(
            lambda: "verify" in cloud.orchestrator.state.operation.started_steps, interval_s=0.001
        )
        assert cloud.world.converted_row_counts
        assert (await restore_backup(cloud, entry_count)).state == "rolled_back"
        assert cloud.world.converted_row_counts == {}
        cloud.assert_settled("1")


@pytest.mark.parametrize("has_rollback_entries", [True, False])
@on_virtual_loop
async def test_restore_during_a_rollback_resumes_the_rollback(has_rollback_entries):
    async with Cloud(fleet=FLEET) as cloud:
        await run_upgrade(cloud)
        entry_count = None if has_rollback_entries else len(cloud.world.journal)
        await cloud.roll_back()
        await cloud.wait_until(lambda: cloud.list_changed_hosts("1"))
        await pause_upgrade(cloud)
        status = await restore_backup(cloud, entry_count)
        assert (status.state, status.direction) == ("paused", "rollback")
        await cloud.resume()
        await cloud.wait_for_state("rolled_back")
        cloud.assert_settled("1")


@pytest.mark.parametrize("backup_time", ["start", "replacement", "end"])
@pytest.mark.parametrize("host_count", [0, 1])
@on_virtual_loop
async def test_restore_adopts_the_corrected_release(backup_time, host_count):
    async with create_cloud() as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        entry_counts = {"start": 0, "replacement": len(cloud.world.journal), "end": None}
        await upgrade_some_hosts(cloud, FIX, host_count)
        status = await restore_backup(cloud, entry_counts[backup_time])
        assert (status.target_release, status.replaced_releases) == (FIX, ("2",))
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("ready_to_finalize")
        cloud.assert_settled(FIX)


@on_virtual_loop
async def test_restore_keeps_the_bundle_that_the_nodes_run(bundle_store):
    async with Cloud() as cloud:
        stale_upload = rebuild_bundle(cloud, "2")
        await upgrade_some_hosts(cloud, "2", 1)
        cloud.world.bundles["2"] = stale_upload
        await restore_backup(cloud, 0)
        assert bundle_store.bundles["2"].digest == "rebuilt"
        await cloud.resume(soak_s=0)
        await cloud.wait_for_state("ready_to_finalize")


@on_virtual_loop
async def test_restore_names_the_missing_digest_and_refuses_another_upgrade(bundle_store):
    async with create_cloud() as cloud:
        await upgrade_some_hosts(cloud, "2", 1)
        running_bundle = rebuild_bundle(cloud, "2")
        bundle_store.bundles.clear()
        status = await restore_backup(cloud, 0)
        assert "nodes run release 2 with digest digest-2" in status.blockers[0].detail
        with pytest.raises(BlockedError, match="cannot be adopted yet"):
            await cloud.apply(FIX)
        cloud.world.bundles["2"] = running_bundle
        assert (await cloud.wait_for_state("paused", 10)).can_roll_back


@on_virtual_loop
async def test_bundle_of_the_running_release_stays_in_use_after_a_restore():
    async with Cloud() as cloud:
        await run_upgrade(cloud, finalize=True)
        await restore_backup(cloud)
        rebuild_bundle(cloud, "2")
        assert cloud.orchestrator.environment.get_bundle("2").digest == "digest-2"


@pytest.mark.parametrize("is_reachable", [True, False])
@pytest.mark.parametrize("release", ["2", "3"])
@on_virtual_loop
async def test_restore_does_not_repeat_a_finished_reboot(release, is_reachable):
    async with Cloud(fleet=FLEET, upgrade={"releases": [1, 2, 3]}) as cloud:
        await cloud.apply(finalize=True)
        await get_manual(cloud).postpone_reboot("host-0", actor=ACTOR)
        await cloud.wait_for_state("finalized")
        entry_count = len(cloud.world.journal)
        await get_manual(cloud).reboot_host("host-0", actor=ACTOR)
        if release == "3":
            await run_upgrade(cloud, "3", finalize=True)
        if not is_reachable:
            cloud.stop_component("host-0", "node_agent")
        status = await restore_backup(cloud, entry_count)
        assert status.pending_reboots == (() if is_reachable else ("host-0",))
        cloud.continue_components("host-0")
        await get_manual(cloud).reboot_host("host-0", actor=ACTOR)
        assert cloud.world.nodes["host-0"].booted_release == release


@on_virtual_loop
async def test_restore_keeps_a_reboot_that_is_still_due():
    async with Cloud(fleet=FLEET) as cloud:
        await cloud.apply(finalize=True)
        await get_manual(cloud).postpone_reboot("host-0", actor=ACTOR)
        await cloud.wait_for_state("finalized")
        assert (await restore_backup(cloud)).pending_reboots == ("host-0",)


async def restore_stale_driver_state(cloud, monkeypatch):
    """Return a list that receives the phase of each later schema call."""
    cloud.leaders.kill(takeover_s=5)
    await asyncio.sleep(1)
    cloud.world.version = CloudVersion("1", "1", "1")
    restore = (records.JournalRestored(), records.DriverStateRestored(""))
    cloud.world.journal[:] = [records.Entry(n, 0, 0, r) for n, r in enumerate(restore, 1)]
    phases, advance = [], SimulatedDriver.advance_schema_step

    async def record_phase(driver, bundle, step):
        phases.append(step.phase)
        return await advance(driver, bundle, step)

    async def restore_version(driver, version):
        cloud.world.version = version

    monkeypatch.setattr(SimulatedDriver, "advance_schema_step", record_phase)
    monkeypatch.setattr(SimulatedDriver, "restore_version", restore_version)
    monkeypatch.setattr(SimulatedDriver, "get_saved_cordons", lambda *_: frozenset())
    await asyncio.sleep(30)
    return phases


@pytest.mark.parametrize("is_finalized", [False, True])
@on_virtual_loop
async def test_stale_driver_state_repeats_no_expansion_and_passes_no_contract(
    is_finalized, monkeypatch
):
    async with Cloud() as cloud:
        await (
            run_upgrade(cloud, finalize=True) if is_finalized else upgrade_some_hosts(cloud, "2", 2)
        )
        phases = await restore_stale_driver_state(cloud, monkeypatch)
        assert cloud.get_status().can_roll_back != is_finalized
        if is_finalized:
            with pytest.raises(RefusedError, match="cannot roll back"):
                await cloud.roll_back()
            assert (cloud.get_status().state, cloud.world.version.contracted) == ("idle", "2")
        else:
            await cloud.resume(soak_s=0)
            await cloud.wait_for_state("ready_to_finalize")
        assert "expand" not in phases


@on_virtual_loop
async def test_stale_driver_state_of_a_silent_node_offers_no_rollback(monkeypatch):
    async with Cloud() as cloud:
        await run_upgrade(cloud, finalize=True)
        cloud.stop_component("host-3", "node_agent")
        list_members = cloud.world.list_members

        def list_stale_members(unreachable_only=False):
            """As in the backup's document."""
            members = list_members(unreachable_only)
            return [replace(m, release="1") if m.node == "host-3" else m for m in members]

        monkeypatch.setattr(cloud.world, "list_members", list_stale_members)
        await restore_stale_driver_state(cloud, monkeypatch)
        assert (cloud.get_status().state, cloud.world.version.contracted) == ("idle", "2")
        with pytest.raises(RefusedError, match="cannot roll back"):
            await cloud.roll_back()


@on_virtual_loop
async def test_rollback_after_the_backup_is_recognized_despite_a_stale_cap():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        entry_count, version = len(cloud.world.journal), cloud.world.version
        await run_rollback(cloud)
        await asyncio.sleep(1)
        cloud.world.version = version
        cloud.world.order_checker.allow_repetition()
        assert (await restore_backup(cloud, entry_count)).direction == "rollback"


@on_virtual_loop
async def test_restore_keeps_a_second_attempt_that_has_only_expanded_the_schema():
    async with create_cloud() as cloud:
        await run_upgrade(cloud)
        await run_rollback(cloud)
        entry_count = len(cloud.world.journal)
        await cloud.apply(soak_s=60)
        await cloud.wait_until(lambda: cloud.world.converted_row_counts)
        await pause_upgrade(cloud)
        status = await restore_backup(cloud, entry_count)
        assert status.state == "paused"


@on_virtual_loop
async def test_host_that_fails_its_checks_stays_cordoned_after_a_restore():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.list_changed_hosts(), interval_s=0.0001)
        [host] = cloud.list_changed_hosts()
        cloud.stop_component(host, "compute_agent")
        status = await restore_backup(cloud, 0)
        assert cloud.world.ledger.hosts[host].cordons
        assert f"{host}/compute_agent" in [item.subject for item in status.blockers]
        cloud.continue_components(host)
        await run_rollback(cloud)
        cloud.assert_settled("1")


@on_virtual_loop
async def test_host_without_members_is_not_listed_as_reachable():
    async with Cloud() as cloud:
        members = [item for item in cloud.world.list_members() if item.node != "host-1"]
        hosts = await get_manual(cloud).list_hosts(members)
        assert [host.name for host in hosts if not host.reachable] == ["host-1"]


@pytest.mark.parametrize("kernels", [[2], [2, FIX]])
@on_virtual_loop
async def test_rollback_undoes_the_reboot_of_a_job_whose_release_was_replaced(kernels):
    async with create_cloud(kernels) as cloud:
        await cloud.apply()
        await get_manual(cloud).postpone_reboot("host-0", actor=ACTOR)
        await cloud.wait_for_state("ready_to_finalize")
        reboot = asyncio.create_task(get_manual(cloud).reboot_host("host-0", actor=ACTOR))
        await cloud.wait_until(lambda: cloud.orchestrator.state.migrations)
        await cloud.apply(FIX)
        await reboot
        status = await cloud.wait_for_state("ready_to_finalize")
        assert status.pending_reboots == (("host-0",) if FIX in kernels else ())
        cloud.world.order_checker.allow_repetition()
        await run_rollback(cloud)
        cloud.assert_settled("1")


@on_virtual_loop
async def test_idle_successors_of_a_deferred_host_end_after_the_rollback():
    async with Cloud() as cloud:
        await cloud.apply()
        await cloud.wait_until(lambda: cloud.world.nodes["host-7"].successor_release)
        await pause_upgrade(cloud)
        await get_manual(cloud).defer_host("host-7", deferred=True, actor=ACTOR)
        await run_rollback(cloud)
        await asyncio.sleep(30)
        cloud.assert_settled("1")


@on_virtual_loop
async def test_refused_apply_stores_no_bundle(bundle_store):
    async with Cloud() as cloud:
        with pytest.raises(RefusedError, match="window ended"):
            await cloud.orchestrator.apply("2", replace(Policy(), window_end=1e-9), actor=ACTOR)
        assert bundle_store.bundles == {}


@on_virtual_loop
async def test_saved_plan_is_stale_after_the_source_release_has_changed():
    async with Cloud(upgrade={"releases": [1, 2, 3]}) as cloud:
        bundles = cloud.world.bundles
        bundles["3"] = change_bundle(bundles["3"], upgrades_from=("1", "2"))
        plan = await cloud.orchestrator.create_plan("3", Policy())
        await run_upgrade(cloud, finalize=True)
        with pytest.raises(RefusedError, match="stale"):
            await cloud.orchestrator.apply("3", Policy(), actor=ACTOR, fingerprint=plan.fingerprint)


@on_virtual_loop
async def test_preflight_finds_a_schema_step_whose_role_has_no_node():
    async with Cloud() as cloud:
        manifest = cloud.world.bundles["2"].manifest
        cloud.world.bundles["2"] = change_bundle(
            cloud.world.bundles["2"],
            roles=(*manifest.roles, Role("database")),
            schema_steps=(SchemaStep("drop", "contract", command=("true",), role="database"),),
        )
        with pytest.raises(BlockedError, match="drop: runs on role='database', which has no node"):
            await cloud.apply()


@on_virtual_loop
async def test_node_that_loses_its_bundle_before_its_reboot_gets_it_again():
    async with Cloud(fleet=FLEET) as cloud:
        node = cloud.world.nodes["host-0"]
        reboot = node.reboot

        async def lose_bundle_first(*arguments):
            del node.staged["2"]
            node.reboot = reboot
            return await reboot(*arguments)

        node.reboot = lose_bundle_first
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize", 600)
        assert cloud.list_records(records.Paused) == []


@on_virtual_loop
async def test_upgrade_that_has_replaced_the_backups_rollback_is_adopted():
    async with Cloud() as cloud:
        await run_upgrade(cloud)
        await cloud.roll_back()
        await cloud.wait_until(lambda: cloud.list_changed_hosts("1"))
        await pause_upgrade(cloud)
        await asyncio.sleep(10)
        entry_count = len(cloud.world.journal)
        await run_upgrade(cloud)
        status = await restore_backup(cloud, entry_count)
        assert (status.state, status.direction, status.can_roll_back) == ("paused", "upgrade", True)
