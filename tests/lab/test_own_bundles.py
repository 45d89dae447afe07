"""`hitless lab run --bundle`, as docs/lab.md describes it."""

import json

import msgspec
import pytest
from click.testing import CliRunner

from hitless.cli.main import main
from hitless.protocol.bundle import MANIFEST_PATH, load_bundle
from hitless_lab.description import load_description
from hitless_lab.own_bundles import use_own_bundles
from hitless_lab.scenario import load_scenario
from tests.support.lab import SCENARIO_DIRECTORY, run_lab_command, write_scenario

KEY_OPTION = ("--release-key", "authority/release.pub")


def run_hitless(*arguments, expected_code=0):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == expected_code, result.output
    return result.output


def build_release(number, name, *options):
    options += ("--key", "authority/release.key", "--name", name)
    run_hitless("release", "build", number, *options)


@pytest.fixture(autouse=True)
def create_authority(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_hitless("certificate", "init")


@pytest.mark.lab
@pytest.mark.timed
def test_edited_bundle_runs_without_its_own_reboot_commands(tmp_path):
    command = ["touch", str(tmp_path / "site-command")]
    reboot = dict.fromkeys(("install", "reboot", "verify", "undo"), command)
    (tmp_path / "reboot.toml").write_bytes(msgspec.toml.encode(reboot | {"nodes": ["site-*"]}))
    build_release(1, "1.0.1")
    build_release(2, "2.0.1", "--upgrades-from", "1.0.1", "--reboot", "reboot.toml")
    run_hitless("release", "unpack", "2.0.1.bundle", "edited", *KEY_OPTION)
    manifest = msgspec.toml.decode((path := tmp_path / "edited" / MANIFEST_PATH).read_bytes())
    manifest["components"][0]["start_timeout_s"] = 47
    path.write_bytes(msgspec.toml.encode(manifest))
    run_hitless(
        "release", "pack", "edited", "--key", "authority/release.key", "--output", "edited.bundle"
    )

    fleet = {"reboot_required_ranges": [[0, 0]], "reboot_duration_s": 1}
    options = ("--bundle", "1.0.1.bundle", "--bundle", "edited.bundle", *KEY_OPTION)
    options += ("--directory", "lab", "--report", "report.json")
    run_lab_command("run", write_scenario(tmp_path, "smoke", fleet=fleet), *options)

    assert json.loads((tmp_path / "report.json").read_text())["result"] == "pass"
    description = load_description(tmp_path / "lab")
    staged_path = description.get_node("host-0").state_directory / "releases/2.0.1.bundle"
    staged = load_bundle(staged_path, description.release_key).manifest
    assert (staged.components[0].start_timeout_s, staged.reboot.nodes) == (47, ("host-0",))
    assert not (tmp_path / "site-command").exists()


def test_single_bundle_starts_from_the_latest_release_that_the_lab_builds(tmp_path):
    build_release(2, "2.0.1")
    scenario = load_scenario(SCENARIO_DIRECTORY / "smoke.toml")
    key = tmp_path / KEY_OPTION[1]
    assert use_own_bundles(scenario, [tmp_path / "2.0.1.bundle"], key).upgrade.releases == (
        2,
        "2.0.1",
    )


def test_unusable_bundles_are_refused_before_the_lab_starts():
    build_release(2, "patch", "--upgrades-from", "2.0.1")
    build_release(1, "1")
    run_hitless("certificate", "init", "--directory", "other")
    for options, message in {
        KEY_OPTION: "pass that release's bundle as the first --bundle",
        ("--bundle", "1.bundle", *KEY_OPTION): "release 1 upgrades from [], not from patch",
        ("--release-key", "other/release.pub"): "signature does not match",
    }.items():
        arguments = ("lab", "demo", "--bundle", "patch.bundle", *options)
        assert message in run_hitless(*arguments, expected_code=1)
