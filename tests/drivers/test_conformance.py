"""Every driver of this distribution passes the conformance suite, and defective ones fail it."""

import pytest
import uvloop

from hitless.drivers import conformance
from hitless.drivers.static.driver import StaticDriver
from hitless.orchestrator.driver import Guarantees, SchemaProgress
from hitless_cloud.driver import driver as builtin
from hitless_lab.simulator.driver import SimulatedDriver
from hitless_lab.simulator.loop import run_virtual
from hitless_openstack import driver as openstack
from tests.drivers.harnesses import (
    HOSTS,
    BuiltinHarness,
    OpenStackHarness,
    SimulatorHarness,
    change_manifest,
)
from tests.drivers.hypervisor_mock import Hypervisor
from tests.drivers.nova_mock import NovaMock
from tests.support.control_plane import ControlPlane

pytestmark = [pytest.mark.timeout(120), pytest.mark.filterwarnings("ignore:::openstack.*")]


@pytest.mark.parametrize("name", conformance.list_checks(builtin.BuiltinDriver))
def test_builtin_driver(name, database_config, tmp_path, monkeypatch):
    monkeypatch.setattr(builtin, "DRAIN_TIMEOUT_S", 0.2)  # Only a refusal waits for it.

    async def run_check():
        cloud = ControlPlane(database_config, tmp_path)
        harness = BuiltinHarness(cloud, database_config)
        try:
            await harness.start(6 if name.startswith("copy_ahead.") else 1)
            await conformance.run_check(name, harness)
        finally:
            await cloud.close()

    uvloop.run(run_check())


@pytest.mark.parametrize("name", conformance.list_checks(openstack.OpenStackDriver))
async def test_openstack_driver(name, database_config, tmp_path, monkeypatch):
    monkeypatch.setattr(openstack, "_HEARTBEAT_TIMEOUT_S", 0)  # The mock has no heartbeats.
    nova = NovaMock(HOSTS)
    with nova.serve() as entry:
        await conformance.run_check(name, OpenStackHarness(nova, entry, tmp_path, database_config))


@pytest.mark.parametrize("name", conformance.list_checks(StaticDriver))
async def test_static_driver(name, fleet):
    fleet.bundle = fleet.add_bundle("2", has_migrate=True, upgrades_from=["1"])
    if name.partition(".")[0] in ("hosts", "migration"):
        hypervisor = Hypervisor(fleet)
        fleet.create_move, fleet.finish_migration = hypervisor.create_move, hypervisor.finish_move
    await conformance.run_check(name, fleet)


def run_simulated_check(name):
    async def run_check():
        await conformance.run_check(name, SimulatorHarness())

    run_virtual(run_check())


@pytest.mark.parametrize("name", conformance.list_checks(SimulatedDriver))
def test_simulated_driver(name):
    run_simulated_check(name)


def test_checks_follow_the_capabilities():
    groups = {name.partition(".")[0] for name in conformance.list_checks(StaticDriver)}
    assert groups == {"core", "members", "schema", "cordon", "hosts", "migration"}


def return_constant(value):
    """Return a defect that replaces a method with one that has no effect."""

    async def call(original, driver, *arguments, **keywords):
        return value

    return call


async def ignore_epoch(original, driver, *arguments):
    driver._session.epoch = driver._world.fenced_epoch
    return await original(driver, *arguments)


async def fence_as_standby(original, driver):
    await driver.fence(driver._session.epoch)


async def hide_unreachable_members(original, driver, **keywords):
    return [member for member in await original(driver, **keywords) if member.reachable]


async def activate_without_unreachable_members(original, driver, release):
    for member in driver._world.list_members(unreachable_only=True):
        driver._world.remove_node(member.node)
    await original(driver, release)


async def activate_with_contract(original, driver, bundle):
    await driver.set_cap(bundle.manifest.release)
    await original(driver, bundle)


async def remember_done_steps(original, driver, bundle, step):
    done_names = vars(driver._world).setdefault("done_names", set())
    if step.name not in done_names:
        done_names.add(step.name)
        await original(driver, bundle, step)
    return SchemaProgress(done=True)


async def key_by_release(original, driver, bundle, step):
    cloud_format = len(bundle.manifest.release) + 1  # 2 only for the release "2".
    return await original(driver, change_manifest(bundle, cloud_format_version=cloud_format), step)


async def forget_retained_step(original, driver, bundle, step):
    counts = driver._world.converted_row_counts
    if ("2", step.name) in counts:
        counts["forgotten", step.name] = counts.pop(("2", step.name))


async def skip_backfill(original, driver, bundle, step):
    return SchemaProgress(True) if step.phase == "migrate" else await original(driver, bundle, step)


async def apply_instead_of_undo(original, driver, bundle, step):
    await driver.advance_schema_step(bundle, step)


async def remove_every_cordon(original, driver, node, owner):
    for item in (owner, "operator"):
        await original(driver, node, item)


async def list_all_hosts(original, driver, known_revisions):
    return await original(driver, {})


async def keep_first_host(original, driver, name):
    return vars(driver).setdefault("first_host", await original(driver, name))


async def reserve_one_by_one(original, driver, moves, **keywords):
    return all([await original(driver, [move], **keywords) for move in moves])


async def reserve_without_cordon(original, driver, moves, *, cordon, owner):
    return await original(driver, moves, cordon=None, owner=owner)


async def cancel_instead_of_start(original, driver, migration_id, *limits):
    await driver.cancel_migration(migration_id)


async def start_instead_of_copy(original, driver, migration_id, link_mib_per_s):
    await driver.start_migration(migration_id, link_mib_per_s, 0)


DEFECTS = {
    "core.healthy_cloud": ("list_nodes", return_constant([])),
    "core.stopped_node_fails_its_check": ("check_node", return_constant([])),
    "core.fence": ("fence", return_constant(None)),
    "core.standby_has_no_effect": ("warm_up", fence_as_standby),
    "core.deposed_leader_cannot_change_version": ("commit_contract", ignore_epoch),
    "core.activation_is_durable_and_idempotent": ("set_cap", return_constant(None)),
    "core.rollback_matches_guarantees": ("guarantees", Guarantees(False)),
    "core.contract_needs_activation": ("commit_contract", activate_with_contract),
    "core.contract_ends_rollback": ("commit_contract", return_constant(None)),
    "members.members_report_their_release": ("list_members", return_constant([])),
    "members.stopped_member_stays_registered": ("list_members", hide_unreachable_members),
    "members.old_member_blocks_activation": ("set_cap", return_constant(None)),
    "members.stopped_old_member_blocks_activation": (
        "set_cap",
        activate_without_unreachable_members,
    ),
    "schema.step_is_applied_once": ("advance_schema_step", return_constant(SchemaProgress(True))),
    "schema.undo_accepts_step_that_never_ran": ("undo_schema_step", apply_instead_of_undo),
    "schema.undone_step_is_applied_again": ("advance_schema_step", remember_done_steps),
    "schema.corrected_release_does_not_repeat_step": ("advance_schema_step", key_by_release),
    "schema.corrected_release_undoes_step": ("undo_schema_step", key_by_release),
    "schema.step_is_applied_after_undone_correction": ("advance_schema_step", remember_done_steps),
    "schema.step_without_undo_is_not_repeated": ("undo_schema_step", forget_retained_step),
    "schema.migrate_follows_last_old_writer": ("advance_schema_step", skip_backfill),
    "cordon.cordon_is_idempotent": ("uncordon", return_constant(None)),
    "cordon.each_owner_keeps_its_cordon": ("uncordon", remove_every_cordon),
    "cordon.deposed_leader_cannot_cordon": ("cordon", ignore_epoch),
    "hosts.list_has_only_changes": ("list_hosts", list_all_hosts),
    "hosts.cordon_raises_revision": ("get_host", keep_first_host),
    "hosts.exchange_matches_guarantees": ("exchange_cordons", return_constant({})),
    "migration.reservation_is_durable_and_idempotent": ("reserve", reserve_without_cordon),
    "migration.refused_reservation_changes_nothing": ("reserve", reserve_one_by_one),
    "migration.cancel_releases_reservation": ("cancel_migration", return_constant(None)),
    "migration.host_with_guest_cannot_reboot": ("prepare_reboot", return_constant(None)),
    "migration.migration_moves_guest": ("start_migration", cancel_instead_of_start),
    "copy_ahead.guest_moves_only_after_start": ("copy_ahead", start_instead_of_copy),
    "copy_ahead.start_may_precede_first_round": ("start_migration", return_constant(None)),
    "copy_ahead.cancel_drops_copy": ("cancel_migration", return_constant(None)),
}


@pytest.mark.parametrize("name", conformance.list_checks(SimulatedDriver))
def test_each_check_fails_on_a_defective_driver(name, monkeypatch):
    attribute, defect = DEFECTS[name]
    original = getattr(SimulatedDriver, attribute, None)

    def call_defect(*arguments, **keywords):
        return defect(original, *arguments, **keywords)

    replacement = call_defect if callable(defect) else defect
    monkeypatch.setattr(SimulatedDriver, attribute, replacement, raising=False)
    with pytest.raises(conformance.ConformanceError):
        run_simulated_check(name)
