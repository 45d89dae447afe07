"""A step of the database's clock is the same as a step of its stored times the other way."""

import pytest

from hitless_cloud.services.scheduler import Scheduler
from hitless_cloud.services.store import expiry
from tests.support.waiting import wait_until

COUNT_KEYS_SQL = "SELECT count(*) FROM idempotency_keys"
# No transaction that began before them is still running.
SETTLED_KEYS_SQL = """
SELECT FROM idempotency_keys WHERE age(xmin) > age(pg_snapshot_xmin(pg_current_snapshot())::xid)"""


async def test_key_is_pruned_by_elapsed_time_alone(cloud):
    pruner = expiry.KeyPruner(cloud.database)
    await pruner.prune_keys()
    await cloud.database.execute("UPDATE idempotency_keys SET created_at = '2000-01-01'")
    await wait_until(lambda: cloud.database.fetch(SETTLED_KEYS_SQL))
    await pruner.prune_keys()
    assert await cloud.database.fetch_value(COUNT_KEYS_SQL) == 1
    await cloud.database.execute(
        "INSERT INTO idempotency_keys VALUES ('alice', 'recent', '', '', '2000-01-01')"
    )

    pruner._checkpoints = type(pruner._checkpoints)(
        item._replace(monotonic_time=item.monotonic_time - expiry.KEY_RETENTION_S)
        for item in pruner._checkpoints
    )
    await pruner.prune_keys()

    rows = await cloud.database.fetch("SELECT key FROM idempotency_keys")
    assert [row["key"] for row in rows] == ["recent"]


@pytest.mark.parametrize("offset_s", [-300, 300])
async def test_dead_member_does_not_become_reachable(cloud, offset_s):
    await cloud.start_service("scheduler", 1, lambda context: Scheduler(context, 1))

    async def is_heartbeat_harmless():
        """Whether it has expired, or will within 5 s, whatever the clock does."""
        sql = "SELECT FROM heartbeats WHERE incarnation = 'dead' AND received_at NOT BETWEEN"
        return not await cloud.database.fetch(f"{sql} now() - interval '10 s' AND now()")

    sql = "INSERT INTO heartbeats VALUES ('dead', now() + make_interval(secs => $1))"
    await cloud.database.execute(sql, offset_s)

    await wait_until(is_heartbeat_harmless)
