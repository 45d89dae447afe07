"""The built-in driver's schema steps, against what else happens in an operator's database."""

import asyncio
import contextlib

import asyncpg
import msgspec
import pytest

from hitless.orchestrator.driver import BlockedError, CloudVersion
from hitless_cloud.driver import schema_runner
from tests.control.test_releases import retire_old_release, start_client
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.releases import create_bundle
from tests.support.waiting import wait_until

BUNDLE = create_bundle(2)
EXPAND, MIGRATE, CONTRACT = BUNDLE.manifest.schema_steps


@pytest.fixture
async def driver(cloud, create_driver):
    await cloud.create_server(label="a=b")
    return await create_driver(1)


@pytest.fixture
async def session(database_config):
    """An operator's own connection, without the timeouts of the cloud's."""
    host, _, port = database_config.addresses[0].partition(":")
    connection = await asyncpg.connect(
        host=host,
        port=port,
        user=database_config.user,
        database=database_config.name,
        server_settings={"application_name": "nightly-report"},
    )
    yield connection
    await connection.close()


async def activate_release(cloud, driver, bundle=BUNDLE):
    """Return a client of the new release's API."""
    for step in bundle.manifest.schema_steps:
        while (
            step.phase != "contract" and not (await driver.advance_schema_step(bundle, step)).done
        ):
            pass
    _, client = await start_client(cloud, 2)
    await retire_old_release(cloud)
    await driver.set_cap("2")
    return client


async def assert_rollback_works(cloud, driver, bundle=BUNDLE):
    await driver.set_cap("1")
    for step in reversed(bundle.manifest.schema_steps):
        if step.phase != "contract":
            await driver.undo_schema_step(bundle, step)
    assert await driver.get_version() == CloudVersion("1", "1", "1")
    [row] = await cloud.database.fetch("SELECT * FROM servers")
    assert row["label"] == "a=b" and "label_key" not in dict(row)


async def test_expansion_runs_again_beside_the_functions_that_a_restore_has_left(cloud, driver):
    await driver.advance_schema_step(BUNDLE, EXPAND)
    await driver.undo_schema_step(BUNDLE, EXPAND)
    await cloud.database.execute(
        "CREATE FUNCTION split_label() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"
    )
    await activate_release(cloud, driver)
    assert await cloud.database.fetch_value("SELECT label_key FROM servers") == "a"


async def test_view_on_a_dropped_column_stops_the_commit(cloud, driver, session):
    await activate_release(cloud, driver)
    await session.execute("CREATE VIEW billing AS SELECT label FROM servers")

    with pytest.raises(BlockedError, match="view billing depends on column label"):
        await driver.commit_contract(BUNDLE)

    await assert_rollback_works(cloud, driver)


async def create_trigger(session, table, expression):
    await session.execute(
        f"""CREATE FUNCTION log_label() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN RAISE LOG '%', {expression}; RETURN NEW; END$$;
            CREATE TRIGGER audit AFTER UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION log_label()
        """
    )


@pytest.mark.parametrize(
    ("table", "expression"),
    [("servers", "NEW.LABEL"), ("guests", "(SELECT max(label) FROM servers)")],
)
async def test_trigger_that_reads_a_dropped_column_stops_the_commit(
    cloud, driver, session, table, expression
):
    await activate_release(cloud, driver)
    await create_trigger(session, table, expression)

    with pytest.raises(BlockedError, match=f"trigger audit on {table} names column label of"):
        await driver.commit_contract(BUNDLE)

    await assert_rollback_works(cloud, driver)


@pytest.mark.parametrize(
    "hook_sql",
    [
        """CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql
           AS $$BEGIN RAISE LOG '%', describe(NEW); RETURN NULL; END$$;
           CREATE TRIGGER audit AFTER INSERT ON servers
           FOR EACH ROW EXECUTE FUNCTION write_audit()""",
        "ALTER TABLE servers ADD CONSTRAINT audit CHECK (describe(servers) IS NOT NULL)",
    ],
    ids=["trigger", "constraint"],
)
async def test_indirect_use_of_a_dropped_column_stops_the_commit(cloud, driver, session, hook_sql):
    await activate_release(cloud, driver)
    await session.execute(
        f"""CREATE FUNCTION read_text(item servers) RETURNS text LANGUAGE plpgsql
            AS $$BEGIN RETURN item.label; END$$;
            CREATE FUNCTION describe(item servers) RETURNS text LANGUAGE plpgsql
            AS $$BEGIN RETURN read_text(item); END$$; {hook_sql}"""
    )

    with pytest.raises(BlockedError, match=r"read_text of \w+ audit on servers names column label"):
        await driver.commit_contract(BUNDLE)

    await assert_rollback_works(cloud, driver)


@pytest.mark.parametrize(
    ("values", "is_positional"),
    [
        ("SELECT NEW.*", True),
        ("VALUES (NEW.*)", True),
        ("SELECT (to_jsonb(NEW.*) ->> 'id')::uuid", False),
    ],
)
async def test_trigger_that_copies_rows_by_position_stops_the_commit(
    cloud, driver, session, values, is_positional
):
    await activate_release(cloud, driver)
    await session.execute(
        f"""CREATE TABLE history (LIKE servers);
            CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN INSERT INTO history {values}; RETURN NULL; END$$;
            CREATE TRIGGER audit AFTER INSERT ON servers FOR EACH ROW EXECUTE FUNCTION copy_row()"""
    )

    if is_positional:
        with pytest.raises(BlockedError, match="copies the rows of servers into history"):
            await driver.commit_contract(BUNDLE)
    else:
        await driver.commit_contract(BUNDLE)

    assert (await driver.get_version()).contracted == ("1" if is_positional else "2")


@mark_known_issue("indirect-trigger-column")
async def test_trigger_that_builds_a_dropped_column_name_stops_the_commit(cloud, driver, session):
    await activate_release(cloud, driver)
    await session.execute(
        """CREATE FUNCTION read_column() RETURNS trigger LANGUAGE plpgsql
           AS $$BEGIN EXECUTE 'SELECT ($1).lab' || 'el' USING NEW; RETURN NULL; END$$;
           CREATE TRIGGER audit AFTER INSERT ON servers
           FOR EACH ROW EXECUTE FUNCTION read_column()"""
    )

    with contextlib.suppress(BlockedError):
        await driver.commit_contract(BUNDLE)

    with expect_known_issue():
        assert (await driver.get_version()).contracted == "1"


async def test_trigger_may_read_a_view_that_keeps_the_old_name(cloud, driver, session):
    await activate_release(cloud, driver)
    await session.execute("CREATE VIEW labels AS SELECT label_key AS label FROM servers")
    await create_trigger(session, "guests", "(SELECT max(label) FROM labels)")

    await driver.commit_contract(BUNDLE)

    assert (await driver.get_version()).contracted == "2"


@pytest.mark.parametrize(("table", "column"), [("guests", "exited"), ("nodes", "public")])
async def test_column_named_like_a_word_of_a_definition_is_dropped(driver, table, column):
    files = {
        EXPAND.file: f"ALTER TABLE {table} ADD {column} date".encode(),
        EXPAND.undo_file: f"ALTER TABLE {table} DROP {column}".encode(),
    }
    bundle = create_bundle(2, files)
    await driver.advance_schema_step(bundle, EXPAND)

    await driver.undo_schema_step(bundle, EXPAND)

    sql = "SELECT FROM information_schema.columns WHERE table_name = $1 AND column_name = $2"
    assert not await driver._database.fetch(sql, table, column)


async def test_trigger_that_names_a_dropped_column_in_an_argument_stops_the_commit(
    cloud, driver, session
):
    await activate_release(cloud, driver)
    await session.execute(
        """CREATE FUNCTION log_field() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER audit AFTER UPDATE ON servers
        FOR EACH ROW EXECUTE FUNCTION log_field('name', 'label')"""
    )

    with pytest.raises(BlockedError, match="an argument of trigger audit on servers names column"):
        await driver.commit_contract(BUNDLE)


async def test_trigger_that_reads_a_new_column_stops_only_the_undo(cloud, driver, session):
    await driver.advance_schema_step(BUNDLE, EXPAND)
    await create_trigger(session, "servers", "NEW.label_key")

    with pytest.raises(BlockedError, match="names column label_key"):
        await driver.undo_schema_step(BUNDLE, EXPAND)

    await activate_release(cloud, driver)
    await driver.commit_contract(BUNDLE)


async def test_commit_drops_the_column_and_the_step_validates_the_constraint(
    cloud, driver, session
):
    await activate_release(cloud, driver)
    await session.execute("ALTER TABLE servers ADD CONSTRAINT own CHECK (name = 'x') NOT VALID")

    for _ in range(2):
        await driver.commit_contract(BUNDLE)
    with pytest.raises(asyncpg.UndefinedColumnError):  # Nothing can depend on it in between.
        await session.execute("CREATE VIEW billing AS SELECT label FROM servers")
    await driver.advance_schema_step(BUNDLE, CONTRACT)

    rows = await session.fetch("SELECT conname FROM pg_constraint WHERE NOT convalidated")
    assert [row["conname"] for row in rows] == ["own"]


@pytest.mark.parametrize("assignment", ["label_value = 'other'", "label_key = NULL"])
@pytest.mark.parametrize("removed_paths", [(), ("schema/verify.sql",)])
async def test_unconverted_row_stops_the_commit(cloud, driver, session, assignment, removed_paths):
    bundle = create_bundle(2, files=dict.fromkeys(removed_paths))
    await activate_release(cloud, driver)
    await session.execute(  # As logical replication and `pg_restore --disable-triggers` write.
        f"SET session_replication_role = replica; UPDATE servers SET {assignment}"
    )

    with pytest.raises(BlockedError, match=r"differ in the rows with the keys \[1\]"):
        await driver.commit_contract(bundle)

    assert (await driver.get_version()).contracted == "1"
    await cloud.database.execute("UPDATE servers SET label = label")
    await driver.commit_contract(bundle)
    assert await session.fetchval("SELECT label_key || '=' || label_value FROM servers") == "a=b"


async def test_lock_timeout_names_the_holder_of_a_table_that_the_file_does_not_name(
    driver, session
):
    await session.execute(
        "CREATE FUNCTION change_table() RETURNS void LANGUAGE sql AS 'ALTER TABLE groups ADD a int'"
    )
    bundle = create_bundle(2, {EXPAND.file: b"SELECT change_table()"})
    await session.execute("BEGIN; SELECT FROM groups")

    with pytest.raises(BlockedError, match=f"groups is locked by PID {session.get_server_pid()}"):
        await driver.advance_schema_step(bundle, EXPAND)


async def test_settings_of_a_schema_file_end_with_its_step(driver):
    bundle = create_bundle(2, {EXPAND.file: b"SET lock_timeout = 0"})

    await driver.advance_schema_step(bundle, EXPAND)

    for connection in driver._database._finder.primary.idle:
        assert await connection.fetchval("SHOW lock_timeout") == "1s"
        assert (await connection.fetchval("SHOW search_path")).count("driver_v1") == 1


async def test_lock_timeout_names_the_holder_and_leaves_rollback_possible(
    cloud, driver, session, monkeypatch
):
    monkeypatch.setattr(schema_runner, "LOCK_RETRY_DURATION_S", 5)
    await activate_release(cloud, driver)

    async with session.transaction():
        await session.execute("SELECT count(*) FROM servers")
        with pytest.raises(BlockedError) as error:
            await driver.commit_contract(BUNDLE)

    [blocker] = error.value.blockers
    assert blocker.reason == "schema_lock_timeout"
    holder = f"PID {session.get_server_pid()}, user postgres, application nightly-report"
    assert f"servers is locked by {holder}" in blocker.detail
    assert "SELECT count(*) FROM servers" in blocker.detail
    await assert_rollback_works(cloud, driver)


async def test_backfill_names_the_holder_of_a_row(driver, session, monkeypatch):
    monkeypatch.setattr(schema_runner, "LOCK_RETRY_DURATION_S", 5)
    await driver.advance_schema_step(BUNDLE, EXPAND)

    async with session.transaction():
        await session.execute("SELECT FROM servers FOR UPDATE")
        with pytest.raises(BlockedError, match=f"locked by PID {session.get_server_pid()},"):
            await driver.advance_schema_step(BUNDLE, MIGRATE)

    assert (await driver.advance_schema_step(BUNDLE, MIGRATE)).done


@contextlib.asynccontextmanager
async def run_slow_autovacuum(postgres_server, session):
    """The worker sleeps for 100 ms or more after each of over 1,000 pages.

    It yields after `deadlock_timeout`, which leaves a test 3 s for its writes.
    """
    await session.execute(
        """ALTER TABLE servers SET (autovacuum_vacuum_cost_delay = 100, fillfactor = 10,
            autovacuum_vacuum_cost_limit = 1);
        INSERT INTO servers (id, tenant, name, label, priority, deleted_at)
        SELECT gen_random_uuid(), 'former', '', '', '1', now() FROM generate_series(1, 10000);
        SELECT pg_stat_force_next_flush()"""
    )
    sql = "SELECT pid FROM pg_stat_progress_vacuum WHERE relid = 'servers'::regclass"
    await asyncio.to_thread(
        postgres_server.change_settings, autovacuum_naptime=1, deadlock_timeout="3s"
    )
    try:
        await wait_until(lambda: session.fetchval(sql), timeout_s=120)
        yield
    finally:
        await asyncio.to_thread(
            postgres_server.change_settings, autovacuum_naptime=60, deadlock_timeout="1s"
        )


async def test_autovacuum_yields_to_a_step_without_stalling_writes(
    cloud, driver, session, postgres_server
):
    path = f"/v1/servers/{(await cloud.create_server())['id']}"
    async with run_slow_autovacuum(postgres_server, session):
        step = asyncio.create_task(driver.advance_schema_step(BUNDLE, EXPAND))
        waiting_sql = "SELECT true FROM pg_locks WHERE NOT granted AND mode ^@ 'ShareUpdate'"
        await wait_until(lambda: step.done() or session.fetchval(waiting_sql))
        assert (await cloud.client.patch(path, json={"priority": 3})).is_success
        assert not step.done()
        assert (await step).done


async def test_autovacuum_yields_to_the_commit(cloud, driver, session, postgres_server):
    await activate_release(cloud, driver)
    async with run_slow_autovacuum(postgres_server, session):
        await driver.commit_contract(BUNDLE)
    assert (await driver.get_version()).contracted == "2"


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE missing ADD COLUMN a text",
        "ALTER TABLE servers ADD COLUMN label_key text; COMMIT; SELECT 1 / 0",
        "ALTER TABLE servers ADD COLUMN label_key text; SELECT pg_sleep(60)",
    ],
)
async def test_failed_expand_rolls_back_and_a_corrected_release_commits(
    cloud, driver, sql, monkeypatch
):
    step = msgspec.structs.replace(EXPAND, name="expand_broken")
    broken = create_bundle(2, files={step.file: sql.encode()}, schema_steps=[step, MIGRATE])
    with monkeypatch.context() as patch, pytest.raises(BlockedError) as error:
        patch.setattr(schema_runner.schema, "STATEMENT_TIMEOUT_S", 0.5)
        await driver.advance_schema_step(broken, step)
    assert [item.reason for item in error.value.blockers] == ["step_failed"]

    await assert_rollback_works(cloud, driver, broken)

    await activate_release(cloud, driver)
    await driver.commit_contract(BUNDLE)
    assert await driver.get_version() == CloudVersion("2", "2", "2")


@pytest.mark.parametrize(("number", "name"), [(1, "2.0.1"), (2, "2.0.1"), (2, "3")])
async def test_rollback_of_a_renamed_version_1_manifest_finishes(
    create_cloud, create_driver, number, name
):
    """hitless 0.1.0 started such upgrades, and its journal may still hold their rollback."""
    cloud = await create_cloud(number)
    driver = await create_driver(1)
    bundle = create_bundle(2, format_version=1, cloud_format_version=None, release=name)
    with pytest.raises(BlockedError):
        await driver.advance_schema_step(bundle, EXPAND)

    await driver.set_cap(str(number))
    for step in (MIGRATE, EXPAND):
        await driver.undo_schema_step(bundle, step)

    assert (await cloud.create_server(label="a=b"))["label"] == "a=b"
