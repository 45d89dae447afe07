"""From a cloud that the released commit runs entirely, to this checkout and its release 4."""

import asyncio
import contextlib

import pytest

from hitless.node.certificates.issuance import create_release_keys
from hitless.orchestrator.model.records import ActionFinished, MigrationFinished, SoakStarted
from hitless.protocol.bundle import open_bundle
from hitless_cloud.releases.build import CODE_ARCHIVE, collect_bundle_files
from hitless_lab.checker.limits import MAX_FAILOVER_OUTAGE_S
from hitless_lab.description import LabError
from hitless_lab.launcher.installations import MOUNTED_ROOT, install_version
from hitless_lab.launcher.released import build_released_bundles
from hitless_lab.launcher.units import count_cpus
from hitless_lab.processes import list_node_processes
from tests.deployment.machines import REPOSITORY
from tests.support.lab import write_scenario
from tests.support.observed_lab import list_daemon_versions, observe_lab
from tests.support.waiting import wait_until
from tests.upgrade.released_lab import (
    COMMIT,
    list_blocks,
    open_released_lab,
    run_script,
    write_database_config,
)

QUORUM_SQL = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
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


@contextlib.asynccontextmanager
async def observe_released_lab(directory, releases, **expected):
    probes = {"fast_interval_ms": 10 if count_cpus() >= 4 else 20}
    tables = {"probes": probes, "upgrade": {"releases": releases}, "faults": []}
    tables["guests"] = {"sizes": [{"memory_mib": 4, "count": 24}]}  # More than two hosts hold.
    # As in scenarios/database. Outside the database outages, the checker requires 99%.
    tables["expected"] = {"min_first_attempt_success_ratio": 0.5, **expected}
    path = write_scenario(directory, "released-upgrade", **tables)
    async with open_released_lab(path, directory) as description, observe_lab(description) as lab:
        assert set(list_daemon_versions(description).values()) == {"0.1.0"}
        lab.python_path = directory / "released/src"
        yield lab


async def find_primary(lab):
    """Return the node that has both standbys, under Patroni or under the database agents."""

    async def find_node():
        for node in lab.description.get_nodes("control"):
            with contextlib.suppress(LabError):
                query = f'runuser -u postgres -- psql -XAtc "{QUORUM_SQL}"'
                await run_script(node, f"cd /; [ $({query}) = 2 ]")
                return node
        await asyncio.sleep(0.2)
        return None

    return await wait_until(find_node, 90)


async def kill_primary(lab):
    primary = await find_primary(lab)
    with lab.declare_fault([primary], "database"):
        await run_script(primary, "kill -KILL $(pgrep -x postgres) || true")
    await find_primary(lab)
    await asyncio.sleep(2)  # So that the load commits between two outages.


async def leave_patroni(lab, after_step):
    configure, switch, clean_up = list_blocks(REPOSITORY / "docs/leaving-patroni.md")
    nodes = lab.description.get_nodes("control")
    for node in nodes:
        write_database_config(lab.description, node)
        await run_script(node, configure)
    await after_step(lab)
    for node in nodes[:-1]:
        await run_script(node, switch)
        log = node.log_directory / "hitless-leave-patroni.log"
        await wait_until(lambda log=log: log.exists() and "waiting" in log.read_text())
        await after_step(lab)
        await run_script(node, "systemctl is-active patroni")
    # The checker allows this planned outage the time of one failover.
    with lab.declare_fault([await find_primary(lab)], "database"):
        await run_script(nodes[-1], switch)
        for node in nodes:
            await run_script(node, "until systemctl is-active hitless-database; do sleep 0.1; done")
    await find_primary(lab)
    await asyncio.sleep(2)
    await after_step(lab)
    for node in nodes:
        await run_script(node, clean_up)
    await after_step(lab)


async def move_to_this_checkout(lab, after_database_step):
    nodes = [n for role in ("control", "network", "host") for n in lab.description.get_nodes(role)]
    for node in nodes:
        await asyncio.to_thread(install_version, node, "0.2.1")
    lab.python_path = ""
    assert "agent unknown" in await lab.run_command("node", "status", "host-3")
    await leave_patroni(lab, after_database_step)
    await asyncio.sleep(MAX_FAILOVER_OUTAGE_S)  # From here on, no fault suspends a limit.
    for node in nodes:
        cap = (await lab.client.get_status()).version.cap  # Idle successors may end.
        services = {item for item in list_node_processes(node) if item.release == cap}
        await run_script(node, f"{MOUNTED_ROOT}/0.2.1/bin/hitless self replace")
        assert services <= set(list_node_processes(node))
    assert "agent 0.2.1" in await lab.run_command("node", "status", "host-3")
    versions = list_daemon_versions(lab.description)
    assert set(versions.values()) == {"0.2.1"} and len(versions) == len(nodes) + 6


@pytest.mark.lab
async def test_released_cloud_moves_to_this_checkout_and_to_release_4(tmp_path):
    async with observe_released_lab(tmp_path, [1, 2, 3, 4]) as lab:
        for release in (2, 3):
            await lab.upgrade_cloud(release)
            await lab.run_command("finalize", "--yes")
        await move_to_this_checkout(lab, kill_primary)
        sequence = (await lab.client.get_status()).sequence
        await lab.upgrade_cloud(4)
        lab.observation.record_operation("rollback", 3)
        await lab.run_command("rollback", "--yes")
        await lab.upgrade_cloud(4)
        await lab.run_command("finalize", "--yes")
        entries = await lab.client.get_history(sequence)
        report = await lab.finish()
    records = [entry.record for entry in entries]
    assert any(isinstance(r, MigrationFinished) and r.state == "completed" for r in records)
    assert any(isinstance(r, ActionFinished) and r.handoff_pause_ms for r in records)
    operations = [(item.kind, item.release) for item in report.operations]
    assert operations[1:] == [("upgrade", 3), ("upgrade", 4), ("rollback", 3), ("upgrade", 4)]


@pytest.mark.lab
async def test_operation_that_the_released_commit_paused_is_taken_over(tmp_path):
    pauses = [{"reason": "operator_hold"}]
    async with observe_released_lab(tmp_path, [1, 2], required_pauses=pauses) as lab:
        lab.observation.record_operation("upgrade", 2)
        await lab.run_command("apply", "--to=2", "--soak=1h", "--yes", "--detach")

        async def is_soaking():
            entries = await lab.client.get_history()
            return any(isinstance(entry.record, SoakStarted) for entry in entries)

        await wait_until(is_soaking, 60)
        await lab.run_command("pause")
        await move_to_this_checkout(lab, find_primary)
        status = await lab.client.get_status()
        assert [item.reason for item in status.blockers] == ["operator_hold"]
        await lab.run_command("resume", "--soak=0s")
        await lab.run_command("wait", "--state=ready_to_finalize", "--timeout=2m")
        await lab.run_command("finalize", "--yes")
        report = await lab.finish()
    assert report.handoff_pause_ms.count and report.migration_pause_ms.count
