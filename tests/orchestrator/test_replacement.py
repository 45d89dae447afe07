"""A corrected release replaces the target of an unfinished upgrade."""

import asyncio
import collections
import dataclasses
import random

import pytest
from msgspec.structs import replace

from hitless.cli.plan_view import format_plan
from hitless.cli.status_view import format_headline
from hitless.orchestrator.model import records
from hitless.orchestrator.model.descriptions import describe_record
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import get_format_version
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.planning.replacement import has_same_platform
from tests.orchestrator.harness import ACTOR, Cloud, create_world, on_virtual_loop

FIX, SECOND_FIX = "2.0.1", "2.0.2"
FLEET = {"reboot_required_ranges": [[0, 7]], "reboot_duration_s": 10}


def create_cloud(kernels=(), **upgrade):
    upgrade |= {
        "releases": [1, 2, FIX, SECOND_FIX, 3],
        "format_versions": {FIX: 2, SECOND_FIX: 2},
        "replaced_releases": [2, FIX],
        "reboot_releases": list(kernels),
    }
    return Cloud(upgrade=upgrade, fleet=FLEET if kernels else None)


async def pause_upgrade(cloud):
    await cloud.leaders.call(lambda leader: leader.pause(actor=ACTOR))


async def upgrade_some_hosts(cloud, release, host_count):
    await cloud.apply(release)
    await cloud.wait_until(
        lambda: len(cloud.list_changed_hosts(release)) >= host_count, interval_s=0.005
    )
    await pause_upgrade(cloud)
    await asyncio.sleep(60)


def count_reboots(cloud):
    return collections.Counter(cloud.world.nodes[host].boot_count for host in cloud.hosts)


def change_bundle(bundle, files=None, **fields):
    return dataclasses.replace(
        bundle, manifest=replace(bundle.manifest, **fields), files=files or {}
    )


@on_virtual_loop
async def test_nodes_go_straight_to_the_correction_with_one_reboot_each():
    async with create_cloud([2]) as cloud:
        await upgrade_some_hosts(cloud, "2", 3)
        plan = await cloud.orchestrator.create_plan(FIX, Policy())
        in_place = {n.name for n in plan.nodes if n.runs_guests and n.strategy == "switch"}
        assert in_place == set(cloud.list_changed_hosts("2"))
        assert "release 1 to 2.0.1, replacing 2" in format_plan(plan, details=False)[0]
        await cloud.apply(FIX, finalize=True)
        status = await cloud.wait_for_state("finalized")

        assert cloud.list_changed_hosts(FIX) == cloud.hosts
        assert count_reboots(cloud) == {1: 8}
        assert "release 1 to 2.0.1, replacing 2" in format_headline(status)
        start = cloud.list_records(records.OperationStarted)[-1]
        assert "1 -> 2.0.1 replaces=2" in describe_record(start)
        assert get_format_version(start) == 2
        [reports] = build_reports(cloud.world.journal)
        assert [item.state for item in reports] == ["replaced by the upgrade to 2.0.1", "finalized"]


@pytest.mark.parametrize("kernels", [[], [2], [2, FIX], [FIX]], ids=str)
@on_virtual_loop
async def test_rollback_from_three_releases_restores_the_original(kernels):
    async with create_cloud(kernels) as cloud:
        await upgrade_some_hosts(cloud, "2", 4)
        await upgrade_some_hosts(cloud, FIX, 1)
        assert {cloud.world.nodes[host].release for host in cloud.hosts} == {"1", "2", FIX}
        await cloud.roll_back()
        await cloud.wait_for_state("rolled_back")

        cloud.assert_settled("1")
        if kernels == [2, FIX]:
            intents = [i for i in cloud.list_records(records.ActionStarted) if i.release == "2"]
            installed = {intent.node for intent in intents if intent.action == "install"}
            assert {intent.node for intent in intents if intent.action == "undo"} == installed


@pytest.mark.parametrize("kernels", [[], [2], [2, FIX], [FIX]], ids=str)
@on_virtual_loop
async def test_failed_canary_returns_to_the_activated_release(kernels):
    async with create_cloud(kernels) as cloud:
        await cloud.apply()
        await cloud.wait_for_state("ready_to_finalize")
        canary = cloud.world.nodes["host-0"]
        canary.unstartable_release = FIX
        await cloud.apply(FIX, canary_hosts=("host-0",))
        if FIX in kernels:
            await cloud.wait_until(lambda: not canary.is_powered)
            canary.installed_release = "fallback"  # Its `verify` then fails.
        await cloud.wait_for_state("paused")
        await asyncio.sleep(120)
        assert cloud.list_changed_hosts("2") == cloud.hosts, cloud.get_status().blockers
        assert cloud.list_records(records.MaintenanceEnded)[-1].result == "restored"

        await cloud.apply(SECOND_FIX, finalize=True)
        await cloud.wait_for_state("finalized")
        assert cloud.list_changed_hosts(SECOND_FIX) == cloud.hosts


@on_virtual_loop
async def test_hosts_left_in_maintenance_wait_for_the_canary_and_are_not_drained_again():
    async with create_cloud([2], max_hosts_in_maintenance=3) as cloud:
        maintenances = cloud.orchestrator.state.maintenances
        await cloud.apply(wave_ratios=())
        await cloud.wait_until(
            lambda: len(maintenances.keys() & cloud.hosts) == 3, interval_s=0.001
        )
        await pause_upgrade(cloud)
        await asyncio.sleep(60)
        held_hosts = set(maintenances)
        assert len(held_hosts) >= 2

        await cloud.apply(FIX, soak_s=100, finalize=True)
        await cloud.wait_until(lambda: cloud.list_changed_hosts(FIX), interval_s=1)
        assert set(cloud.list_changed_hosts(FIX)) < held_hosts
        await cloud.wait_for_state("finalized")
        starts = collections.Counter(s.node for s in cloud.list_records(records.MaintenanceStarted))
        assert {starts[host] for host in held_hosts} == {1}
        assert count_reboots(cloud) == {1: 8}


@on_virtual_loop
async def test_unsuitable_releases_are_refused_without_an_effect():
    async with create_cloud([2]) as cloud:
        await cloud.apply()
        with pytest.raises(RefusedError, match="run `hitless pause`"):
            await cloud.apply(FIX)
        status = await cloud.wait_for_state("ready_to_finalize")
        bundle = cloud.world.bundles[FIX]
        for changes, expected_message in [
            ({"upgrades_from": ("2",)}, "lacks the rollback target, 1"),
            ({"cloud_format_version": 3}, "cloud_format_version 3, but release 2 has 2"),
            ({"reboot": None}, "reboot.nodes lacks 8 nodes"),
            ({"schema_steps": ()}, "omits the schema step expand_servers"),
            ({"files": {"migrate_servers": b"SELECT"}}, "changes the schema step migrate_servers"),
        ]:
            cloud.world.bundles[FIX] = change_bundle(bundle, **changes)
            with pytest.raises(RefusedError, match=expected_message):
                await cloud.apply(FIX)
        with pytest.raises(RefusedError, match="run `hitless rollback`"):
            await cloud.apply("1")
        assert cloud.get_status().sequence == status.sequence

        cloud.world.bundles[FIX] = change_bundle(bundle, {"contract_servers": b"SELECT"})
        await cloud.apply(FIX, finalize=True)
        await cloud.wait_for_state("finalized")


@on_virtual_loop
async def test_platform_depends_only_on_the_files_that_its_commands_name():
    bundle = create_world(fleet=FLEET).bundles["2"]
    reboot = replace(bundle.manifest.reboot, install=("sh", "-c", "dpkg -i {bundle}/kernel/*.deb"))

    def build_bundle(kernel, code):
        return change_bundle(bundle, {"kernel/a.deb": kernel, "code.zip": code}, reboot=reboot)

    assert has_same_platform(build_bundle(b"1", b"1"), build_bundle(b"1", b"2"))
    assert not has_same_platform(build_bundle(b"1", b"1"), build_bundle(b"2", b"1"))


async def run_with_crash(cloud, generator):
    for _ in range(2):
        await asyncio.sleep(generator.uniform(0, generator.choice((0.1, 2, 5, 30, 100))))
        if generator.random() < 0.4:
            cloud.leaders.kill()


@pytest.mark.parametrize("seed", range(40))
@on_virtual_loop
async def test_replacements_at_random_times_converge_across_crashes(seed):
    generator = random.Random(seed)
    kernels = generator.choice(([], [2], [2], [2, FIX], [FIX], [2, SECOND_FIX]))
    async with create_cloud(kernels, max_hosts_in_maintenance=generator.choice((1, 3))) as cloud:
        await cloud.apply()
        releases = (FIX, SECOND_FIX)[: generator.choice((1, 2))]
        for release in releases:
            await run_with_crash(cloud, generator)
            await pause_upgrade(cloud)
            if generator.random() < 0.3:
                asyncio.get_running_loop().call_later(
                    generator.uniform(0, 0.03), cloud.leaders.kill
                )
            await cloud.apply(release)
            assert cloud.list_records(records.OperationStarted)[-1].plan.target_release == release
        await run_with_crash(cloud, generator)
        if generator.random() < 0.5:
            await cloud.roll_back()
            await cloud.wait_for_state("rolled_back")
            cloud.assert_settled("1")
            return
        await cloud.wait_for_state("ready_to_finalize")
        await cloud.finalize()
        assert (await cloud.wait_for_state("finalized")).pending_reboots == ()
        assert {node.release for node in cloud.world.nodes.values()} == {releases[-1]}
        assert max(count_reboots(cloud)) <= len(kernels)
        kernel = cloud.world.scenario.upgrade.get_kernel(releases[-1])
        assert {cloud.world.nodes[host].booted_release for host in cloud.hosts} == {kernel}
