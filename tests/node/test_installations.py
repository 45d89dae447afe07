"""What a node installs and selects, in a directory that stands for /opt/hitless."""

import subprocess
import sys

import pytest
from click.testing import CliRunner

from hitless.cli.installation import installation
from hitless.node.certificates.issuance import create_release_keys
from hitless.node.self_upgrade.installations import PACKAGES_PATH, InstallationError, Installations
from hitless.node.self_upgrade.replacement import Replacement
from hitless.protocol.bundle import BundleError, open_bundle, pack_archive, pack_bundle
from hitless.protocol.installation import collect_bundle_files
from hitless.protocol.node_api import NodeRefusedError

KEYS = create_release_keys()


def build_bundle(version, source=b"", keys=KEYS):
    wheel = pack_archive({"hitless/__init__.py": source, f"hitless-{version}.dist-info/A": b""}, 0)
    _, files = collect_bundle_files({f"hitless-{version}-py3-none-any.whl": wheel}, ["1"])
    return open_bundle(pack_bundle(files, keys.private), keys.public)


@pytest.fixture
def installations(tmp_path):
    for name in ("hitless/removed.py", "hitless-1.dist-info/A", "dependency/__init__.py"):
        (path := tmp_path / "1" / PACKAGES_PATH / name).parent.mkdir(parents=True)
        path.touch()
    for version in ("1", "unsigned"):
        (path := tmp_path / version / "bin/hitless").parent.mkdir(parents=True)
        path.write_text(f"#!/bin/sh\necho {version}\n")
        path.chmod(0o755)
    (tmp_path / "current").symlink_to("1")
    return Installations(tmp_path, "1")


def test_bundle_replaces_its_packages_and_keeps_the_dependencies(installations, tmp_path):
    installations.install_bundle(build_bundle("2", b"DEFECT = 1"))
    installations.install_bundle(bundle := build_bundle("2", b"CORRECTED = 1"))
    packages = tmp_path / "2" / PACKAGES_PATH
    assert {p.name for p in packages.iterdir()} == {"hitless", "hitless-2.dist-info", "dependency"}
    assert [path.read_text() for path in packages.glob("hitless/*.py")] == ["CORRECTED = 1"]
    assert installations.list_digests() == {"1": "local", "2": bundle.digest}
    assert (tmp_path / "1" / PACKAGES_PATH / "hitless/removed.py").exists()


@pytest.mark.parametrize(
    ("version", "message"),
    [("1", "is in use"), ("current", "not a release"), ("..", "not a release")],
)
def test_bundle_cannot_replace_what_runs(installations, version, message):
    with pytest.raises(BundleError, match=message):
        installations.install_bundle(build_bundle(version))


def test_trial_ends_with_the_holder_of_the_lock(installations, tmp_path):
    def run_current():
        return subprocess.check_output([tmp_path / "current/bin/hitless"], text=True).strip()

    with Replacement(installations).acquire_lock() as lock:
        installations.start_trial("unsigned", tmp_path / lock.name)
        assert (run_current(), installations.get_selected_version()) == ("unsigned", "1")
        with pytest.raises(InstallationError, match="another replacement"):
            Replacement(installations).acquire_lock()
    assert run_current() == "1"


@pytest.mark.parametrize(
    ("wheels", "message"),
    [({"click-8.whl": b""}, "expected one wheel"), ({"hitless-2-a.whl": b"x"}, "is not a wheel")],
)
def test_invalid_wheels_are_named(wheels, message):
    with pytest.raises(BundleError, match=message):
        collect_bundle_files(wheels, ["1"])


async def test_node_agent_refuses_what_it_must_not_run(node):
    client, signed = node.client, build_bundle("2", keys=node.keys)
    with pytest.raises(NodeRefusedError, match="signature does not match"):
        await client.stage_installation(node.name, build_bundle("2"))
    with pytest.raises(NodeRefusedError, match="a release of hitless, not of the cloud"):
        await client.stage(node.name, signed)
    with pytest.raises(NodeRefusedError, match="is not beside a link named 'current'"):
        await client.stage_installation(node.name, signed)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_unsupported_predecessor_is_refused(tmp_path, monkeypatch, version):
    (tmp_path / "current").symlink_to(version)
    (path := tmp_path / "hitless-0.3.0-py3-none-any.whl").touch()
    monkeypatch.setattr(sys, "prefix", str(tmp_path / "0.3.0"))
    for arguments in (["replace"], ["pack", path, f"--upgrades-from={version}", f"--key={path}"]):
        result = CliRunner().invoke(installation, list(map(str, arguments)))
        assert (result.exit_code, "upgrade to 0.2.1 first" in result.output) == (1, True)
