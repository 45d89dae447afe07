"""The released code and this checkout's, side by side in one cloud."""

import pytest

from hitless.node.certificates import create_release_keys
from hitless.protocol.bundle import open_bundle
from hitless_cloud.releases.build import CODE_ARCHIVE, collect_bundle_files
from hitless_lab.description import LabError
from hitless_lab.launcher.released import build_released_bundles
from hitless_lab.launcher.units import count_cpus
from hitless_lab.scenario import load_scenario
from tests.support.lab import SCENARIO_DIRECTORY, run_scenario_file, write_scenario

COMMIT = load_scenario(SCENARIO_DIRECTORY / "released-upgrade.toml").upgrade.released_commit
KEYS = create_release_keys()


def test_released_bundles_hold_the_code_of_their_commit():
    bundles = build_released_bundles(COMMIT, {3: None, 4: None}, KEYS.private)
    assert list(bundles) == [3]
    bundle = open_bundle(bundles[3], KEYS.public)
    assert bundle.manifest.format_version == 1
    assert bundle.files[CODE_ARCHIVE] != collect_bundle_files(3)[CODE_ARCHIVE]


def test_missing_commit_is_named():
    with pytest.raises(LabError, match="released_commit='0000000' needs a Git clone"):
        build_released_bundles("0000000", {3: None}, KEYS.private)


@pytest.mark.lab
def test_released_cloud_is_upgraded_rolled_back_and_finalized(tmp_path):
    probes = {"fast_interval_ms": 10 if count_cpus() >= 4 else 20}
    report = run_scenario_file(
        write_scenario(tmp_path, "released-upgrade", probes=probes), tmp_path
    )
    operations = [(item["kind"], item["release"]) for item in report["operations"]]
    assert operations == [("upgrade", 3), ("upgrade", 4), ("rollback", 3), ("upgrade", 4)]
    assert report["handoff_pause_ms"]["count"] and report["migration_pause_ms"]["count"]
    assert (report["final_state"], report["violations"]) == ("finalized", [])
