"""Schema steps whose cost follows the rows: index builds, and backfills beside a slow standby."""

import asyncio
import contextlib

import pytest

from hitless.database import standbys
from hitless.orchestrator.driver import BlockedError
from hitless_cloud.compat import schema
from hitless_cloud.driver import schema_runner
from tests.control.test_contract import (
    BUNDLE,
    CONTRACT,
    EXPAND,
    MIGRATE,
    activate_release,
    driver,
    session,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.postgres import run_server
from tests.support.releases import create_bundle
from tests.support.waiting import wait_until

__all__ = ["driver", "session"]
INDEX_SQL = "-- For searches.\ncreate index concurrently search ON servers (slow_lower(name));"
INDEXES_SQL = "SELECT indisvalid FROM pg_index WHERE indexrelid::regclass::text ^@ 'search'"
BUILDERS_SQL = "SELECT pid FROM pg_stat_progress_create_index WHERE datname = current_database()"
INSERT_SQL = """
INSERT INTO servers (id, tenant, name, label, priority, deleted_at)
SELECT gen_random_uuid(), 'former', 'old', 'a=b', '1', now() FROM generate_series(1, $1)"""
SLOT_NAME = f"{standbys.SLOT_PREFIX}slow"
LAG_SQL = f"""
SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots
WHERE slot_name = '{SLOT_NAME}' AND active"""


def create_index_bundle(sql=INDEX_SQL):
    undo_sql = b"DROP INDEX CONCURRENTLY search"
    return create_bundle(2, {EXPAND.file: sql.encode(), EXPAND.undo_file: undo_sql})


async def finish_step(driver, bundle, step=EXPAND):
    async with asyncio.timeout(60):
        while not (await driver.advance_schema_step(bundle, step)).done:
            pass


@pytest.fixture
async def unblock_build(cloud, session):
    """The scan of the index's table waits at a deleted row, until the result is awaited."""
    await session.execute(INSERT_SQL, 1)
    await session.execute(
        """CREATE SEQUENCE unblocked;
        CREATE FUNCTION slow_lower(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            WHILE name = 'old' AND NOT (SELECT is_called FROM public.unblocked) LOOP
                PERFORM pg_sleep(0.02);
            END LOOP;
            RETURN lower(name);
        END$$"""
    )
    return lambda: session.execute("SELECT nextval('unblocked')")


async def start_build(driver, session, bundle):
    assert not (await driver.advance_schema_step(bundle, EXPAND)).done
    await wait_until(lambda: session.fetch(INDEXES_SQL))


async def test_tenants_write_while_an_index_is_built(cloud, driver, session, unblock_build):
    bundle = create_index_bundle()
    await start_build(driver, session, bundle)

    await cloud.create_server(name="new")
    await unblock_build()
    await finish_step(driver, bundle)

    assert await session.fetch(INDEXES_SQL) == [(True,)]
    await driver.undo_schema_step(bundle, EXPAND)
    assert await session.fetch(INDEXES_SQL) == []


@pytest.mark.parametrize("has_crashed", [False, True])
async def test_next_leader_finishes_an_index(
    driver, create_driver, session, unblock_build, has_crashed
):
    bundle = create_index_bundle()
    await start_build(driver, session, bundle)
    if has_crashed:
        await session.execute(f"SELECT pg_terminate_backend(pid) FROM ({BUILDERS_SQL}) _")
    leader = await create_driver(2)
    assert not (await leader.advance_schema_step(bundle, EXPAND)).done

    await unblock_build()
    await finish_step(leader, bundle)

    assert await session.fetch(INDEXES_SQL) == [(True,)]


async def test_rollback_stops_the_build_of_another_leader(
    driver, create_driver, session, unblock_build
):
    bundle = create_index_bundle()
    await start_build(driver, session, bundle)

    await (await create_driver(2)).undo_schema_step(bundle, EXPAND)

    assert await session.fetch(INDEXES_SQL) == await session.fetch(BUILDERS_SQL) == []


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("CREATE UNIQUE INDEX CONCURRENTLY search ON servers (priority)", "is duplicated"),
        ("CREATE INDEX CONCURRENTLY ON servers (name)", "must name its index"),
        ("CREATE INDEX CONCURRENTLY servers_live ON servers (name)", "servers_live already exists"),
        ("CREATE INDEX CONCURRENTLY search ON servers (name); SELECT 1", "a transaction block"),
        ("CREATE INDEX search ON servers (slow_lower(name))", "only CREATE INDEX CONCURRENTLY"),
    ],
)
async def test_failed_build_leaves_no_index(driver, session, unblock_build, sql, expected_message):
    await session.execute(INSERT_SQL, 1)
    bundle = create_index_bundle(sql)

    with pytest.raises(BlockedError, match=expected_message):
        await finish_step(driver, bundle)

    assert await session.fetch(INDEXES_SQL) == []
    await driver.undo_schema_step(bundle, EXPAND)
    assert await session.fetchval(schema.IS_INDEX_VALID_SQL, "servers_live")


async def test_build_names_the_snapshot_that_it_waits_for(driver, session, monkeypatch):
    monkeypatch.setattr(schema_runner, "LOCK_RETRY_DURATION_S", 0.5)
    bundle = create_index_bundle("CREATE INDEX CONCURRENTLY search ON servers (name)")

    async with session.transaction(isolation="repeatable_read"):
        await session.execute("SELECT FROM groups")
        with pytest.raises(BlockedError, match=f"for PID {session.get_server_pid()}, .*nightly"):
            await finish_step(driver, bundle)

    await wait_until(lambda: session.fetchval(INDEXES_SQL))
    await finish_step(driver, bundle)


async def test_contract_files_share_one_timeout(cloud, driver, monkeypatch):
    second = schema.SchemaStep("contract_second", "contract", "schema/contract_second.sql")
    sql = b"SELECT pg_sleep(0.7);"
    files = {CONTRACT.file: BUNDLE.files[CONTRACT.file] + sql, second.file: sql}
    bundle = create_bundle(2, files, schema_steps=[EXPAND, MIGRATE, CONTRACT, second])
    await activate_release(cloud, driver, bundle)
    monkeypatch.setattr(schema, "STATEMENT_TIMEOUT_S", 1.2)

    with pytest.raises(BlockedError, match=r"may lock its table for 1\.2 s"):
        await driver.commit_contract(bundle)


class SlowLink:
    """Forwards TCP to `port`, and returns the replies at `bytes_per_s`. 0 stops them."""

    def __init__(self, port):
        self.bytes_per_s, self._port = 1e9, port

    async def serve_client(self, reader, writer):
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", self._port)
        with contextlib.suppress(OSError):
            await asyncio.gather(
                self._copy(reader, upstream_writer), self._copy(upstream_reader, writer)
            )

    async def _copy(self, reader, writer):
        with contextlib.closing(writer):  # A standby that stops with unread data resets the link.
            while data := await reader.read(65536):
                await wait_until(lambda: self.bytes_per_s)
                await asyncio.sleep(len(data) / self.bytes_per_s)
                writer.write(data)


@pytest.fixture
async def slow_link(postgres_server, session):
    link = SlowLink(postgres_server.port)
    await session.execute(INSERT_SQL, 60_000)  # Their backfill writes over 10 MiB.
    await session.execute("SELECT pg_create_physical_replication_slot($1)", SLOT_NAME)
    async with await asyncio.start_server(link.serve_client, "127.0.0.1") as proxy:
        with run_server(postgres_server) as standby:
            source = f"host=127.0.0.1 port={proxy.sockets[0].getsockname()[1]}"
            standby.change_settings(primary_conninfo=source, primary_slot_name=SLOT_NAME)
            await wait_until(lambda: session.fetch(f"{LAG_SQL} AND restart_lsn IS NOT NULL"))
            yield link
        link.bytes_per_s = 1e9
        await wait_until(lambda: session.fetch(f"SELECT WHERE NOT EXISTS ({LAG_SQL})"))
    await session.execute("SELECT pg_drop_replication_slot($1)", SLOT_NAME)


async def test_backfill_waits_for_a_slow_standby_and_not_for_a_stalled_one(
    driver, session, slow_link, monkeypatch
):
    """soundcloud/lhm#23: a migration left a replica minutes behind."""
    monkeypatch.setattr(schema_runner, "_MAX_BATCH_SIZE", 2000)
    await finish_step(driver, BUNDLE)
    slow_link.bytes_per_s, lags = 4 << 20, []

    while (await driver.advance_schema_step(BUNDLE, MIGRATE)).completed_row_count < 35_000:
        lags.append(await session.fetchval(LAG_SQL))

    assert 0 < max(lags) < 2.5 * standbys.MAX_LAG_BYTES
    monkeypatch.setattr(standbys, "STALL_TIMEOUT_S", 0.5)
    slow_link.bytes_per_s = 0
    await finish_step(driver, BUNDLE, MIGRATE)
    assert await session.fetchval(LAG_SQL) > 2.5 * standbys.MAX_LAG_BYTES


@mark_known_issue("vacuum-outruns-standby", strict=False)
async def test_vacuum_after_a_backfill_waits_for_a_slow_standby(
    driver, session, slow_link, postgres_server
):
    await session.execute("ALTER TABLE servers SET (autovacuum_enabled = off)")
    for step in (EXPAND, MIGRATE):
        await finish_step(driver, BUNDLE, step)
    await session.execute("CHECKPOINT; ALTER TABLE servers RESET (autovacuum_enabled)")
    slow_link.bytes_per_s = 1 << 20
    sql = "SELECT autovacuum_count FROM pg_stat_user_tables WHERE relname = 'servers'"

    await asyncio.to_thread(postgres_server.change_settings, autovacuum_naptime=1)
    try:
        await wait_until(lambda: session.fetchval(sql), timeout_s=120)
        lag_bytes = await session.fetchval(LAG_SQL)
    finally:
        slow_link.bytes_per_s = 1e9
        await asyncio.to_thread(postgres_server.change_settings, autovacuum_naptime=60)

    with expect_known_issue():
        assert lag_bytes < 2.5 * standbys.MAX_LAG_BYTES
