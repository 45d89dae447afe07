"""From a cloud whose daemons, bundles and schema are those of a predecessor, under load."""

import asyncio
import contextlib
import importlib.metadata
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from hitless.database.client import Database
from hitless.node.certificates.issuance import create_release_keys
from hitless.orchestrator.model.records import ActionFinished, MigrationFinished, SoakStarted
from hitless.protocol.bundle import open_bundle
from hitless_cloud.releases.build import CODE_ARCHIVE, collect_bundle_files
from hitless_lab.description import LabError
from hitless_lab.faults.database_roles import DatabaseRoles
from hitless_lab.faults.targets import ProcessHandles
from hitless_lab.launcher import database, installations, lifecycle
from hitless_lab.launcher.commands import run_program
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.released import build_released_bundles
from hitless_lab.launcher.units import count_cpus
from hitless_lab.processes import list_node_processes
from hitless_lab.scenario import load_scenario
from tests.support.lab import write_scenario
from tests.support.observed_lab import list_daemon_versions, observe_lab
from tests.support.waiting import wait_until
from tests.support.wheels import build_wheel
from tests.upgrade import released

VERSION = importlib.metadata.version("hitless")
KEYS = create_release_keys()
EACH_PREDECESSOR = pytest.mark.parametrize(
    "predecessor", released.PREDECESSORS, ids=lambda x: x.version
)
# A leader of this version journals them, and a predecessor must read that after the rollback.
COMMANDS_BEFORE_ROLLBACK = ("host drain host-3", "host uncordon host-3", "set --window=4h")
SCHEMA_SCRIPT = """import sys
from hitless_cloud.releases.build import get_initial_schema
sys.stdout.write(get_initial_schema(int(sys.argv[1]), *sys.argv[2:]))"""


def test_released_bundles_hold_the_code_of_their_commit():
    bundles = build_released_bundles(released.COMMIT, {4: None, 5: None}, KEYS.private)
    assert list(bundles) == [4]
    files = open_bundle(bundles[4], KEYS.public).files
    assert files[CODE_ARCHIVE] != collect_bundle_files(4)[CODE_ARCHIVE]


def test_missing_commit_is_named():
    with pytest.raises(LabError, match="released_commit='0000000' needs a Git clone"):
        build_released_bundles("0000000", {3: None}, KEYS.private)


@contextlib.asynccontextmanager
async def observe_released_lab(directory, predecessor, upgrade, **expected):
    """The CLI is the released one too, until the test clears `python_path`."""
    source = released.extract_commit(directory / "released", predecessor.commit) / "src"
    install_version = installations.install_version

    def get_initial_schema(*arguments):
        command = [sys.executable, "-Pc", SCHEMA_SCRIPT, *map(str, arguments)]
        environment = os.environ | {"PYTHONPATH": str(source)}
        return subprocess.check_output(command, env=environment, text=True)

    def install_released_version(node, _version):
        install_version(node, predecessor.version, source)

    path = write_scenario(
        directory,
        "released-upgrade",
        upgrade=upgrade,
        fleet={"own_installations": True},
        guests={"sizes": [{"memory_mib": 4, "count": 24}]},  # More than two hosts hold.
        probes={"fast_interval_ms": 10 if count_cpus() >= 4 else 20},
        expected=expected,
        faults=[],
    )
    async with contextlib.AsyncExitStack() as stack:
        with (
            mock.patch.object(database, "get_initial_schema", get_initial_schema),
            mock.patch.object(installations, "install_version", install_released_version),
        ):
            options = lifecycle.LaunchOptions(directory / "lab")
            cloud = await stack.enter_async_context(
                lifecycle.open_lab(load_scenario(path), options)
            )
        lab = await stack.enter_async_context(observe_lab(cloud))
        assert get_versions(lab) == {predecessor.version}
        lab.python_path = source
        yield lab


def get_versions(lab):
    return set(list_daemon_versions(lab.description).values())


async def upload_this_version(lab, predecessor):
    directory = Path(lab.description.directory)
    keys = load_credentials(directory / lifecycle.CREDENTIALS_FILE).release_keys
    (directory / "release.key").write_bytes(keys.private)
    wheel = await asyncio.to_thread(build_wheel, directory, VERSION)
    options = (f"--upgrades-from={predecessor.version}", "--key=release.key")
    name = await lab.run_command("self", "pack", wheel, *options)
    await lab.run_command("release", "upload", name.strip())


async def pause_after_record(lab, release, soak, record_type):
    await lab.run_command("apply", f"--to={release}", f"--soak={soak}", "--yes", "--detach")

    async def has_record():
        entries = await lab.client.get_history()
        return any(isinstance(entry.record, record_type) for entry in entries)

    await wait_until(has_record, 60)
    await lab.run_command("pause")


async def resume_until_ready(lab):
    assert [item.reason for item in (await lab.client.get_status()).blockers] == ["operator_hold"]
    await lab.run_command("resume", "--soak=0s")
    await lab.run_command("wait", "--state=ready_to_finalize", "--timeout=2m")


async def assert_handoff_and_migration(lab, operation):
    """Await `operation`, which must hand off guests and also migrate some."""
    sequence = (await lab.client.get_status()).sequence
    await operation
    records = [entry.record for entry in await lab.client.get_history(sequence)]
    assert any(isinstance(r, MigrationFinished) and r.state == "completed" for r in records)
    assert any(isinstance(r, ActionFinished) and r.handoff_pause_ms for r in records)


async def wait_for_cloud_version(lab):
    """A new leader's status has none until it has read the database."""

    async def get_version():
        return (await lab.client.get_status()).version

    return await wait_until(get_version, 30)


async def kill_database_primary(lab):
    """Return once the database commits again, and the leader reads it."""
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := Database(lab.description.database)).close)
        roles = DatabaseRoles(lab.description, client)
        node = await roles.find_primary()
        processes = [item for item in list_node_processes(node) if item.component == "postgres"]
        assert processes
        with (
            lab.declare_fault([node], "database"),
            contextlib.closing(ProcessHandles(node, processes)) as handles,
        ):
            handles.send_signal(signal.SIGKILL)
        await roles.find_primary()
    await wait_for_cloud_version(lab)


async def replace_daemons_by_hand(lab, node, version=VERSION):
    """Run `hitless self replace` of `version` on `node`. No service may restart."""
    cap = (await wait_for_cloud_version(lab)).cap  # Idle successors may end.
    services = {item for item in list_node_processes(node) if item.release == cap}
    namespaces = (
        f"--{option}={node.init_directory}/ns/{name}"
        for option, name in (("mount", "mnt"), ("pid", "pid"), ("net", "net"))
    )
    program = installations.MOUNTED_ROOT / version / "bin/hitless"
    async with asyncio.timeout(120):
        await run_program(
            "nsenter", *namespaces, "env", "-i", "PATH=/usr/bin", program, "self", "replace"
        )
    assert services <= set(list_node_processes(node))


@pytest.mark.lab
@EACH_PREDECESSOR
async def test_daemons_and_then_the_cloud_are_upgraded_rolled_back_and_finalized(
    tmp_path, predecessor
):
    """Follows the changelog's steps. The first upgrade of hitless pauses with mixed daemons."""
    async with observe_released_lab(tmp_path, predecessor, predecessor.upgrade_table) as lab:
        await upload_this_version(lab, predecessor)
        await pause_after_record(lab, f"hitless-{VERSION}", "1h", SoakStarted)
        assert get_versions(lab) == {predecessor.version, VERSION}
        await resume_until_ready(lab)
        assert get_versions(lab) == {VERSION}
        for command in COMMANDS_BEFORE_ROLLBACK:
            await lab.run_command(*command.split())
        await lab.run_command("rollback", "--yes")
        assert get_versions(lab) == {predecessor.version}
        assert "host drain" in await lab.run_command("history")
        await lab.run_command("apply", f"--to=hitless-{VERSION}", "--soak=0s", "--yes")
        lab.python_path = ""
        await lab.run_command("finalize", "--yes")
        assert get_versions(lab) == {VERSION}

        await assert_handoff_and_migration(lab, lab.upgrade_cloud(predecessor.release + 1))
        lab.observation.record_operation("rollback", predecessor.release)
        await assert_handoff_and_migration(lab, lab.run_command("rollback", "--yes"))
        await lab.upgrade_cloud(predecessor.release + 1)
        await lab.run_command("finalize", "--yes")
        await lab.finish()


@pytest.mark.lab
@EACH_PREDECESSOR
async def test_operation_that_the_released_daemons_paused_is_taken_over(tmp_path, predecessor):
    upgrade = predecessor.upgrade_table | {
        "releases": [predecessor.release - 1, predecessor.release]
    }
    pauses = [{"reason": "operator_hold"}]
    # As in scenarios/database. Outside the database's outage, the checker requires 99%.
    expected = {"required_pauses": pauses, "min_first_attempt_success_ratio": 0.5}
    async with observe_released_lab(tmp_path, predecessor, upgrade, **expected) as lab:
        lab.observation.record_operation("upgrade", predecessor.release)
        await pause_after_record(lab, predecessor.release, "0s", MigrationFinished)
        lab.python_path = ""
        control_nodes = lab.description.get_nodes("control")
        others = (*lab.description.get_nodes("network"), *lab.description.get_nodes("host"))
        for node in (*control_nodes, *others):
            await asyncio.to_thread(installations.install_version, node, VERSION)
        for version in (VERSION, predecessor.version, VERSION):  # Each leads the paused operation.
            for node in control_nodes:
                await replace_daemons_by_hand(lab, node, version)
            assert (await lab.client.get_status()).state == "paused"
        # The services and the other daemons are the released ones.
        await kill_database_primary(lab)
        await asyncio.gather(*(replace_daemons_by_hand(lab, node) for node in others))
        assert get_versions(lab) == {VERSION}
        await resume_until_ready(lab)
        await lab.run_command("finalize", "--yes")
        report = await lab.finish()
    assert report.handoff_pause_ms.count and report.migration_pause_ms.count
