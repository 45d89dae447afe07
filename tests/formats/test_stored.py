"""Files in `stored/` hold each version of each stored format. Never edit one; add a new version."""

import shutil
from pathlib import Path

from hitless.database.client import Database
from hitless.node.state import NodeState, Selection
from hitless.orchestrator.model import records
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import StepOutcome
from hitless.server.storage.store import JournalStore, decode_entry

STORED_DIRECTORY = Path(__file__).with_name("stored")


async def test_journal_of_version_1_is_replayed(database_config):
    lines = (STORED_DIRECTORY / "journal-1.jsonl").read_text().splitlines()
    database = Database(database_config)
    store = JournalStore(database)
    await store.create_tables()
    await database.execute(
        "INSERT INTO journal (sequence, format_version, entry)"
        " SELECT sequence, 1, entry FROM unnest($1::text[]) WITH ORDINALITY AS _(entry, sequence)",
        lines,
    )
    entries = await store.read_page(0)
    await database.close()

    state = JournalState()
    for entry in entries:
        apply_entry(state, entry)
    assert len({type(entry.record) for entry in entries}) == 21
    operation = state.operation
    assert (state.sequence, operation.result) == (len(lines), "finalized")
    assert (operation.plan.target_release, operation.policy.max_hosts_in_maintenance) == ("2", 3)
    assert (operation.completed_hosts, operation.migrated_mib) == ({"host-0"}, 512)
    assert (state.platforms, state.removed_nodes) == ({"host-0": "new"}, {"host-1"})


async def test_journal_of_version_2_is_replayed_and_stored_under_the_oldest_versions(
    database_config,
):
    lines = (STORED_DIRECTORY / "journal-2.jsonl").read_text().splitlines()
    database = Database(database_config)
    store = JournalStore(database)
    await store.create_tables()
    await store.append(0, [decode_entry(0, line) for line in lines])
    rows = await database.fetch("SELECT format_version FROM journal ORDER BY sequence")
    entries = await store.read_page(0)
    await database.close()

    state = JournalState()
    for entry in entries:
        apply_entry(state, entry)
    assert {type(e.record) for e, row in zip(entries, rows, strict=True) if row[0] == 2} == {
        records.JobStarted,
        records.JournalRestored,
        records.PlatformObserved,
        records.RebootPending,
        records.StepsReordered,
    }
    assert state.is_restored
    assert state.pending_reboots == {"host-0": records.RebootPending("host-0", "2", is_undo=True)}
    assert [blocker.detail for blocker in state.job_failures["host-1"]] == ["no space"]


def test_node_state_of_version_1_is_read_and_rewritten(tmp_path):
    path = Path(shutil.copy(STORED_DIRECTORY / "node-state-1.jsonl", tmp_path))
    state = NodeState(path)
    assert state.selected == {"agent": "2"}
    assert state.steps["switch"].outcome == StepOutcome("succeeded", handoff_pause_ms=1.5)
    assert state.steps["install"].outcome == StepOutcome("failed", "agent", "no space", None, 1)
    reboot = state.steps["reboot"]
    assert (reboot.outcome.state, reboot.boot_id, reboot.boot_release) == ("running", "boot-1", "2")
    state.append(Selection({"agent": "3"}))
    assert NodeState(path).steps == state.steps


def test_manifest_of_version_1_is_read():
    manifest = load_toml(STORED_DIRECTORY / "manifest-1.toml", Manifest)
    components = manifest.get_components("host")
    assert [item.switch for item in components] == ["handoff", "systemd"]
    assert components[0].requires.min_kernel == (6, 9)
    assert [step.phase for step in manifest.schema_steps] == ["expand", "migrate"]
    assert manifest.requires_reboot("host-0") and not manifest.requires_reboot("control-0")
    assert (manifest.commands[0].restart, manifest.rollback_ends_at) == (True, "role:host")
