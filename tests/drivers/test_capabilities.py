"""Drivers that lack capabilities, under the real orchestrator and node agents."""

import pytest
from msgspec.structs import replace

from hitless.cli.plan_view import format_plan
from hitless.drivers import conformance
from hitless.drivers.adapter import DriverAdapter
from hitless.drivers.capabilities import find_capability_problems
from hitless.drivers.discovery import load_driver_factory
from hitless.orchestrator.driver import CloudVersion, Guarantees, Node
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.planning.planner import build_upgrade_steps
from hitless.placement.model import Guest, Host
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.manifest import Manifest, Reboot, Role, SchemaStep
from tests.drivers.static_fleet import NAMES, REBOOT
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(120)
CORE_ONLY = {"roles": [{"name": "host"}], "schema_steps": []}


class CoreOnlyDriver:
    guarantees = Guarantees(rollback_after_activation=True)
    version = CloudVersion("1", "1", "1")

    async def fence(self, epoch):
        pass

    async def list_nodes(self):
        return [Node(name, "host", "") for name in NAMES]

    async def get_version(self):
        return self.version

    async def set_cap(self, release):
        self.version = replace(self.version, cap=release, floor=release)

    async def commit_contract(self, bundle):
        self.version = replace(self.version, contracted=bundle.manifest.release)

    async def check_node(self, node, baseline):
        return []


@pytest.fixture
def first_manifest_keys():
    return CORE_ONLY


async def test_core_is_enough_to_upgrade_roll_back_and_finalize(fleet, start_orchestrator):
    fleet.add_bundle("2", upgrades_from=["1"], **CORE_ONLY)
    orchestrator = await start_orchestrator(driver := CoreOnlyDriver())

    await orchestrator.apply("2", Policy(soak_s=0), actor="test")
    await wait_until(lambda: orchestrator.get_status().state == "ready_to_finalize")
    assert await fleet.list_releases() == ["2", "2"]
    await orchestrator.roll_back(Policy(soak_s=0), actor="test")
    await wait_until(lambda: orchestrator.get_status().state == "rolled_back")
    assert await fleet.list_releases() == ["1", "1"]
    await orchestrator.apply("2", Policy(soak_s=0, finalize=True), actor="test")
    await wait_until(lambda: orchestrator.get_status().state == "finalized")
    assert (await fleet.list_releases(), driver.version.contracted) == (["2", "2"], "2")


async def test_release_that_needs_a_missing_capability_is_refused(fleet, start_orchestrator):
    fleet.add_bundle("2", upgrades_from=["1"], reboot=REBOOT)
    orchestrator = await start_orchestrator(CoreOnlyDriver())
    with pytest.raises(RefusedError) as error:
        await orchestrator.create_plan("2", Policy())
    assert "its schema step expand needs the capability 'schema'" in str(error.value)
    assert "its [reboot] table needs the capability 'cordon'" in str(error.value)
    assert "runs_guests of its role host needs the capability 'hosts'" in str(error.value)


async def test_guarantee_moves_the_end_of_rollback_in_the_plan(fleet, start_orchestrator):
    class IrreversibleDriver(CoreOnlyDriver):
        guarantees = Guarantees(rollback_after_activation=False)

    fleet.add_bundle("2", upgrades_from=["1"], **CORE_ONLY)
    orchestrator = await start_orchestrator(IrreversibleDriver())
    lines = format_plan(await orchestrator.create_plan("2", Policy()), details=False)
    [index] = (index for index, line in enumerate(lines) if "rollback is possible" in line)
    assert lines[index + 1].split()[1] == "activate"


@pytest.mark.parametrize(("only_first_roles", "last_role"), [(True, "api"), (False, "host")])
def test_guarantee_moves_the_backfill_in_the_plan(only_first_roles, last_role):
    roles = (Role("api"), Role("host", runs_guests=True, after=("api",)))
    manifest = Manifest(1, "2", roles, (), schema_steps=(SchemaStep("fill", "migrate", "file"),))
    steps = build_upgrade_steps(manifest, Guarantees(True, only_first_roles))
    assert [step.after[-1] for step in steps if step.kind == "migrate"] == [f"role:{last_role}"]


@pytest.mark.parametrize(
    ("guests", "reboot_nodes", "needs_migration"),
    [
        ((), ("a",), False),
        ((Guest("guest", 1),), ("b",), False),
        ((Guest("guest", 1),), ("a",), True),
        ((Guest("guest", 1, handoff=False),), ("b",), True),
    ],
)
def test_only_a_drain_with_guests_needs_migration(guests, reboot_nodes, needs_migration):
    manifest = Manifest(1, "2", (), (), reboot=Reboot(**REBOOT | {"nodes": reboot_nodes}))
    hosts = [Host("a", "", "", 1, 1, guests=guests)]
    problem = "the drain of a needs the capability 'migration', which the driver lacks"
    assert find_capability_problems(manifest, {"cordon"}, hosts) == [problem] * needs_migration


@pytest.mark.parametrize(
    ("methods", "expected_message"),
    [
        (["advance_schema_step"], "capability 'schema', and lacks undo_schema_step"),
        (["list_hosts", "get_host"], "capability 'cordon', and lacks cordon, uncordon, prepare"),
    ],
)
def test_part_of_a_capability_is_an_error(methods, expected_message):
    driver_type = type("Partial", (CoreOnlyDriver,), dict.fromkeys(methods, print))
    with pytest.raises(ConfigurationError, match=expected_message):
        DriverAdapter(driver_type())


def test_core_only_driver_gets_only_the_core_checks():
    assert {name.partition(".")[0] for name in conformance.list_checks(CoreOnlyDriver)} == {"core"}


def test_driver_of_another_distribution_is_found(tmp_path, monkeypatch):
    with pytest.raises(ConfigurationError, match=r"kind='acme' is not one of .*'static'"):
        load_driver_factory({"kind": "acme"})
    (metadata := tmp_path / "acme-1.dist-info").mkdir()
    (metadata / "METADATA").write_text("Name: acme\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text("[hitless.drivers]\nacme = acme:create_factory\n")
    (tmp_path / "acme.py").write_text("def create_factory(table): return table['value']")
    monkeypatch.syspath_prepend(tmp_path)
    assert load_driver_factory({"kind": "acme", "value": print}) is print
