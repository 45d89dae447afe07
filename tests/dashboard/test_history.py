"""A running server follows the journal through a restore."""

import asyncio
import types

from prometheus_client import CollectorRegistry

from hitless.database.client import Database
from hitless.orchestrator.model import records
from hitless.server.monitoring.history import JournalFollower
from hitless.server.storage.store import JournalStore
from tests.support.waiting import wait_until


async def test_history_follows_a_restored_journal_and_counts_nothing_twice(database_config):
    await (store := JournalStore(database := Database(database_config))).create_tables()
    leadership = types.SimpleNamespace(
        store=store, has_tables=asyncio.Event(), get_term=lambda: None
    )
    leadership.has_tables.set()
    follower = JournalFollower(leadership, registry := CollectorRegistry())
    task = asyncio.create_task(follower.run())
    handoff = records.ActionFinished("host-0", "switch", "step", "succeeded", handoff_pause_ms=2.0)
    journal = [handoff, records.HostDeferred("host-0", True), records.HostDeferred("host-0", False)]
    await store.append(0, [records.Entry(n, n, 0, item) for n, item in enumerate(journal, 1)])
    await wait_until(lambda: follower.sequence == 3)
    await database.execute("DELETE FROM journal WHERE sequence > 1")
    await store.append(0, [records.Entry(2, 9, 0, records.JournalRestored())])
    await wait_until(lambda: follower.sequence == 2)
    assert [line.sequence for line in await follower.read_node_lines("host-0")] == [1]
    assert registry.get_sample_value("hitless_handoff_pause_seconds_count") == 1
    task.cancel()
    await database.close()
