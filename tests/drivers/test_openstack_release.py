"""`hitless openstack generate` with the example site file, on a mock of Nova."""

import itertools
import json
import shlex
import subprocess
import tomllib
from pathlib import Path

import pytest
from click.testing import CliRunner

from benchmarks.openstack.forecast import forecast_upgrade
from hitless.orchestrator.planning.planner import build_upgrade_steps
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.plugin import create_factory
from hitless_openstack.release.cli import openstack
from tests.drivers.nova_mock import NovaMock

pytestmark = pytest.mark.filterwarnings("ignore:::openstack.*")
SITE = (Path(__file__).parents[2] / "deploy/openstack/site.toml").read_text()


@pytest.fixture
def nova():
    mock = NovaMock(["compute-0", "compute-1"])
    mock.agents += ({"host": h, "binary": "ovn-controller", "alive": True} for h in mock.services)
    for host in ("control-0", "control-1"):
        for binary in ("nova-conductor", "nova-scheduler"):
            service = mock.services["compute-0"] | {"host": host, "binary": binary}
            mock.services[f"{host}/{binary}"] = service
    return mock


def generate_files(nova, directory, site=SITE):
    with nova.serve() as cloud:
        (directory / "clouds.yaml").write_text(json.dumps({"clouds": {"production": cloud}}))
        (directory / "site.toml").write_text(site.replace("/etc/hitless/server", str(directory)))
        options = ["--from", "2025.2", "--to", "2026.1", "--output", str(directory)]
        arguments = ["generate", str(directory / "site.toml"), *options]
        return CliRunner().invoke(openstack, arguments, catch_exceptions=False)


@pytest.fixture
def manifest(nova, tmp_path):
    result = generate_files(nova, tmp_path)
    assert result.exit_code == 0, result.output
    return load_toml(tmp_path / "2026.1/manifest.toml", Manifest)


def test_inventory_is_a_driver_configuration(manifest, tmp_path):
    table = tomllib.loads((tmp_path / "driver.toml").read_text())["server"]["driver"]
    create_factory(table)
    assert table["proxy_sockets"] == tomllib.loads(SITE)["proxy_sockets"]
    assert table["max_restart_s"] == 3 * (2 * 600 + 180)  # libvirtd, OVN and Nova.
    assert [(node["role"], node["agent_address"]) for node in table["nodes"]] == [
        ("compute", "10.1.2.10:7000"),
        ("compute", "compute-1:7000"),
        ("control", "control-0:7000"),
        ("control", "control-1:7000"),
    ]


def test_only_nova_the_hosts_and_ovn_follow_the_hold(manifest):
    names = [step.name for step in build_upgrade_steps(manifest, OpenStackDriver.guarantees)]
    assert names[names.index("hold") + 1 : names.index("activate")] == [
        "last_node:control/conductor-and-cinder-api",
        "role:control/nova-scheduler",
        "role:control/nova-api",
        "role:compute",
        "expand:ovn_convert_sb",
        "expand:ovn_convert_nb",
        "role:control/ovn-central",
        "role:control",
    ]


def test_independent_services_share_steps_in_the_order_of_their_guides(manifest):
    names = [step.name for step in build_upgrade_steps(manifest, OpenStackDriver.guarantees)]
    parts = manifest.build_component_parts("control")
    indexes = {name: names.index(f"role:{part}") for name, part in parts.items()}
    assert len({indexes[name] for name in ("keystone", "placement-api", "neutron-api")}) == 1
    for chain in (
        ("placement-api", "nova-conductor", "nova-scheduler", "nova-api"),
        ("neutron-api", "neutron-ovn-maintenance-worker"),
    ):
        assert all(indexes[first] < indexes[second] for first, second in itertools.pairwise(chain))


@pytest.mark.parametrize("node", ["storage-0", "compute-0"])
def test_cinder_api_is_last_and_joins_the_conductor_unless_hosts_run_cinder(nova, tmp_path, node):
    del nova.services["compute-1"], nova.agents[1]
    names = ["cinder-scheduler", "cinder-volume", "cinder-backup"]
    components = names if node == "storage-0" else ["nova-compute", "cinder-backup"]
    site = SITE.replace("[nodes.compute-0]", f"[nodes.{node}]\ncomponents = {components}")
    result = generate_files(nova, tmp_path, site)
    assert result.exit_code == 0, result.output
    manifest = load_toml(tmp_path / "2026.1/manifest.toml", Manifest)
    steps = [step.name for step in build_upgrade_steps(manifest, OpenStackDriver.guarantees)]
    parts = manifest.build_component_parts("control")
    backup_part = manifest.build_component_parts(node.removesuffix("-0"))["cinder-backup"]
    api_index = steps.index(f"role:{parts['cinder-api']}")
    assert steps.index(f"role:{backup_part}") < api_index
    is_joined = parts["cinder-api"] == parts["nova-conductor"]
    assert (is_joined, api_index < steps.index("hold")) == (node == "storage-0",) * 2


@pytest.mark.parametrize(("unpinned", "expected"), [("", "6.4"), ("2025.2", "6.4"), ("2026.1", "")])
def test_nova_is_pinned_until_its_own_release_is_unpinned(manifest, unpinned, expected):
    [component] = (item for item in manifest.components if item.name == "nova-conductor")
    prefix = shlex.split(component.environment["HITLESS_RUN"])
    command = [*prefix, "sh", "-c", "echo $OS_UPGRADE_LEVELS__COMPUTE"]
    output = subprocess.check_output(command, env={"HITLESS_UNPINNED": unpinned}, text=True)
    assert output.strip() == expected


def test_reboots_of_400_hosts_are_forecast_within_8_hours():
    forecast = forecast_upgrade("drains and reboots")
    assert forecast.blockers == ()
    assert forecast.duration_s <= 8 * 3600


def test_group_takes_as_long_as_its_slowest_component(nova, tmp_path):
    site = f"{SITE}\n[components.keystone]\nexpected_duration_s = 40\n"
    assert generate_files(nova, tmp_path, site).exit_code == 0
    durations_s = load_toml(tmp_path / "2026.1/manifest.toml", Manifest).expected_durations_s
    assert durations_s["role:control/base-services"] == 40


def test_hosts_follow_the_oldest_service_and_migrate_concurrently(manifest, tmp_path):
    table = tomllib.loads((tmp_path / "driver.toml").read_text())["server"]["driver"]
    assert table["max_concurrent_live_migrations"] == 4
    for item in (manifest, load_toml(tmp_path / "2025.2/manifest.toml", Manifest)):
        [environment] = (c.environment for c in item.components if c.name == "nova-compute")
        assert environment["OS_UPGRADE_LEVELS__COMPUTE"] == "auto"
        assert environment["OS_DEFAULT__MAX_CONCURRENT_LIVE_MIGRATIONS"] == "4"
        assert "6.4" not in environment["HITLESS_RUN"]


@pytest.mark.parametrize(
    ("old", "new", "can_reload"),
    [
        ("", "", True),
        ("nova = { path", 'nova = { image = "kolla/{component}", path', False),
        (
            'rack = "a"',
            'components = ["nova-compute", "cinder-volume"]\n[nodes.compute-1]\n'
            'components = ["nova-compute", "cinder-volume"]',
            False,
        ),
    ],
)
def test_containers_and_hosts_with_cinder_have_no_reload(nova, tmp_path, old, new, can_reload):
    assert generate_files(nova, tmp_path, SITE.replace(old, new)).exit_code == 0
    commands = load_toml(tmp_path / "2026.1/manifest.toml", Manifest).commands
    assert ("reload" in {command.name for command in commands}) == can_reload


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ('compute_rpc_pin = "6.4"', "", "needs compute_rpc_pin"),
        ('nodes = ["compute-*"]', "", "needs nodes to drain"),
        ('"compute-*"', '"*"', "matches control-0, which is no compute"),
        ('qemu = "', 'kernel = "', "changes the kernel, so it needs reboot"),
        ("libvirt = {}", "", "has ['libvirt']"),
        ("components.nova-api", "components.nova-apx", "['nova-apx'] are not among"),
        ('rack = "a"', 'components = ["nova-compute"]', "compute-1 differs"),
        ('"2026.1"', '"2026.2"', "--to 2026.1 must follow"),
        ('cloud = "production"', 'cloud = "staging"', "staging"),
    ],
)
def test_bad_site_file_names_the_cause(nova, tmp_path, old, new, expected_message):
    result = generate_files(nova, tmp_path, SITE.replace(old, new))
    assert result.exit_code == 1
    assert expected_message in result.output


def test_services_finish_their_tasks_before_they_stop(nova, tmp_path):
    names = ["cinder-volume", "cinder-backup", "cinder-scheduler"]
    site = f"{SITE}\n[nodes.storage-0]\ncomponents = {names}\n"
    assert generate_files(nova, tmp_path, site).exit_code == 0
    manifest = load_toml(tmp_path / "2025.2/manifest.toml", Manifest)
    components = {item.name: item for item in manifest.components}
    functions = [components[name].pre_stop_command[3] for name in ("glance-api", *names)]
    assert functions == ["drain_image_api", "wait_for_volume_tasks", *["hold_backups"] * 2]
    assert [components[name].readiness_command[3] for name in names[1:]] == ["release_backups"] * 2
    for name in ("nova-conductor", "nova-compute", *names):
        assert components[name].environment["OS_DEFAULT__GRACEFUL_SHUTDOWN_TIMEOUT"] == "600"


def test_each_cell_gets_the_online_data_migrations(nova, tmp_path):
    site = f'cell_config_files = [["/etc/nova/cell2.conf"]]\n{SITE}'
    assert generate_files(nova, tmp_path, site).exit_code == 0
    steps = load_toml(tmp_path / "2026.1/manifest.toml", Manifest).schema_steps
    expected = ("--config-file=/etc/nova/cell2.conf", "db", "online_data_migrations")
    assert [step.phase for step in steps if step.command[-3:] == expected] == ["contract"]


@pytest.mark.parametrize(
    ("output", "exit_code", "is_passed"),
    [
        ("| Result: Success |", 0, True),
        ("| Result: Warning |", 1, True),
        ("| Result: Warning | Result: Failure |", 2, False),
        ("| Result: Warning |", 137, False),
        ("ImportError: no module named nova", 1, False),
    ],
)
def test_upgrade_check_tolerates_only_a_warning(manifest, output, exit_code, is_passed):
    [command] = (step.command for step in manifest.schema_steps if step.name == "nova_check")
    wrapper = command[command.index("sh") : command.index("nova-status")]
    program = ("sh", "-c", f'echo "$0"; exit {exit_code}', output)
    result = subprocess.run([*wrapper, *program], capture_output=True, text=True)
    assert (result.returncode == 0, result.stdout) == (is_passed, f"{output}\n")
