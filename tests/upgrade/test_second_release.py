"""From a cloud that hitless 0.2.0 runs entirely, by the upgrade steps of the changelog."""

import asyncio
import contextlib
import importlib.metadata
import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from hitless_lab.launcher import database, installations, lifecycle
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.observed_lab import list_daemon_versions, observe_lab
from tests.support.wheels import build_wheel
from tests.upgrade.released_lab import SECOND_COMMIT, extract_released_commit

VERSION = importlib.metadata.version("hitless")
SCHEMA_SCRIPT = """import sys
from hitless_cloud.releases.build import get_initial_schema
sys.stdout.write(get_initial_schema(int(sys.argv[1]), *sys.argv[2:]))"""


@contextlib.asynccontextmanager
async def open_second_release(directory, source):
    """The daemons, the numbered bundles and the schema are those of `source`."""
    install_version = installations.install_version

    def get_initial_schema(*arguments):
        command = [sys.executable, "-Pc", SCHEMA_SCRIPT, *map(str, arguments)]
        environment = os.environ | {"PYTHONPATH": str(source)}
        return subprocess.check_output(command, env=environment, text=True)

    upgrade = {"releases": [4, "4.0.1"], "format_versions": {"4.0.1": 4}}
    upgrade["released_commit"] = SECOND_COMMIT
    fleet = {"own_installations": True, "reboot_required_ranges": [[0, 0]]}
    path = write_scenario(directory, "released-upgrade", fleet=fleet, upgrade=upgrade, faults=[])
    with (
        mock.patch.object(database, "get_initial_schema", get_initial_schema),
        mock.patch.object(
            installations, "install_version", lambda node, _: install_version(node, "0.2.0", source)
        ),
    ):
        options = lifecycle.LaunchOptions(directory / "lab")
        async with lifecycle.open_lab(load_scenario(path), options) as description:
            yield description


async def upload_this_version(lab):
    directory = Path(lab.description.directory)
    keys = load_credentials(directory / lifecycle.CREDENTIALS_FILE).release_keys
    (directory / "release.key").write_bytes(keys.private)
    wheel = await asyncio.to_thread(build_wheel, directory, VERSION)
    name = await lab.run_command(
        "self", "pack", wheel, "--upgrades-from=0.2.0", "--key=release.key"
    )
    await lab.run_command("release", "upload", name.strip())


@pytest.mark.lab
async def test_daemons_and_then_the_cloud_are_upgraded_rolled_back_and_finalized(tmp_path):
    source = extract_released_commit(tmp_path / "released", SECOND_COMMIT) / "src"
    async with open_second_release(tmp_path, source) as cloud, observe_lab(cloud) as lab:
        apply_arguments = ("apply", f"--to=hitless-{VERSION}", "--soak=1s", "--yes")
        await upload_this_version(lab)
        await lab.run_command(*apply_arguments)
        assert set(list_daemon_versions(cloud).values()) == {VERSION}
        await lab.run_command("rollback", "--yes")
        assert set(list_daemon_versions(cloud).values()) == {"0.2.0"}
        await lab.run_command(*apply_arguments)
        await lab.run_command("finalize", "--yes")

        await lab.upgrade_cloud("4.0.1")
        lab.observation.record_operation("rollback", 4)
        await lab.run_command("rollback", "--yes")
        await lab.upgrade_cloud("4.0.1")
        await lab.run_command("finalize", "--yes")
        report = await lab.finish()
    assert report.handoff_pause_ms.count and report.migration_pause_ms.count
