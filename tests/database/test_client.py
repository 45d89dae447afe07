import asyncio
import socket

import asyncpg
import msgspec
import pytest

from hitless.database import primary
from hitless.database.client import BARRIER_CALL, Database
from hitless.database.config import (
    DatabaseConfig,
    DatabaseUnavailableError,
    LockTimeoutError,
    OutcomeUnknownError,
)
from hitless.database.primary import DISCOVERY_TIMEOUT_S
from tests.support.postgres import find_free_port, run_server
from tests.support.waiting import wait_until


@pytest.fixture
def server():
    with run_server() as server, run_server(server):
        server.change_settings(synchronous_standby_names="*")
        yield server


@pytest.fixture
async def database(server):
    config = server.create_database()
    addresses = (f"127.0.0.1:{find_free_port()}", *config.addresses)
    database = Database(msgspec.structs.replace(config, addresses=addresses))
    await database.execute("CREATE TABLE items (key integer PRIMARY KEY)")
    yield database
    await database.close()


async def remove_quorum(server):
    """Require a standby that does not exist, as for a deposed primary."""
    server.change_settings(synchronous_standby_names="absent")


async def test_read_without_a_quorum_is_refused(server, database):
    await remove_quorum(server)
    with pytest.raises(DatabaseUnavailableError):
        await database.fetch("TABLE items")


@pytest.mark.parametrize(("standby_names", "server_count"), [("", 2), ("ANY 1 (*)", 4)])
async def test_commit_on_less_than_a_majority_is_refused(server, standby_names, server_count):
    config = server.create_database()
    others = [f"127.0.0.1:{find_free_port()}" for _ in range(server_count - 1)]
    database = Database(msgspec.structs.replace(config, addresses=(*config.addresses, *others)))
    server.change_settings(synchronous_standby_names=standby_names)
    with pytest.raises(DatabaseUnavailableError, match=r"synchronous_standby_names=.* majority"):
        await database.execute("CREATE TABLE items ()")
    await database.close()


async def test_role_cannot_make_commits_asynchronous(server):
    server.run_sql("ALTER ROLE postgres SET synchronous_commit = off")
    database = Database(server.create_database())
    assert await database.fetch_value("SELECT current_setting('synchronous_commit')") == "on"
    await database.close()


@pytest.mark.parametrize("key", [1, 2])
async def test_single_value_needs_a_quorum_with_its_own_or_a_shared_barrier(server, database, key):
    await database.execute("INSERT INTO items VALUES (1)")

    def read_concurrently():
        sql = "SELECT key FROM items WHERE key = $1"
        reads = (database.fetch_value(sql, key) for _ in range(8))
        return asyncio.gather(*reads, return_exceptions=True)

    await database.warm_up(8)
    assert await read_concurrently() == [1 if key == 1 else None] * 8
    await remove_quorum(server)
    assert all(isinstance(item, DatabaseUnavailableError) for item in await read_concurrently())


async def test_warm_up_prepares_a_statement_on_every_connection(database):
    await database.warm_up(6)
    await database.warm_up_statement("SELECT key FROM items WHERE key = $1", 0)
    await database.warm_up_statement("SELECT absent_column FROM items")
    sql = "SELECT pg_backend_pid(), count(*) FROM pg_prepared_statements WHERE statement LIKE $1"
    results = await asyncio.gather(*(database.fetch(sql, "SELECT key %") for _ in range(6)))
    assert list(dict(tuple(row) for [row] in results).values()) == [1] * 6


async def test_callers_do_not_wait_for_each_discovery_of_an_outage(server, database):
    await remove_quorum(server)
    for _ in range(2):  # The first call loses the primary, and the second finds no other.
        with pytest.raises(DatabaseUnavailableError):
            await database.fetch("TABLE items")
    with pytest.raises(DatabaseUnavailableError):
        await asyncio.wait_for(database.fetch("TABLE items"), DISCOVERY_TIMEOUT_S - 0.1)


async def test_write_that_changes_no_row_still_needs_a_quorum(server, database):
    await database.execute("INSERT INTO items VALUES (1)")
    await remove_quorum(server)
    with pytest.raises(OutcomeUnknownError):
        await database.execute("INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING")


async def test_error_derived_from_an_unconfirmed_read_is_withheld(server, database):
    await remove_quorum(server)
    with pytest.raises(DatabaseUnavailableError):
        async with database.transaction() as connection:
            raise LookupError(await connection.fetch("TABLE items"))


async def test_cancelled_commit_wait_is_not_a_success(server, database):
    await remove_quorum(server)

    async def insert():
        async with database.transaction(timeout_s=60) as connection:
            await connection.execute("INSERT INTO items VALUES (1)")

    commit = asyncio.create_task(insert())
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    await wait_until(lambda: server.run_sql(cancel) or commit.done())
    with pytest.raises(OutcomeUnknownError):
        await commit


async def test_commit_before_the_barrier_frees_its_locks_but_confirms_nothing(server, database):
    payloads = []
    database.listen("changes", payloads.append)
    await wait_until(lambda: payloads)

    async def insert():
        async with database.transaction() as connection:
            await connection.execute("LOCK items; INSERT INTO items VALUES (1)")
            connection.commits_before_barrier = True
            connection.commit_notifications.append(("changes", ["1"]))

    await remove_quorum(server)
    commit = asyncio.create_task(insert())

    await wait_until(lambda: "1" in payloads)
    async with database.open_session(timeout_s=1) as session:
        await session.execute("BEGIN; LOCK items NOWAIT")
    assert not commit.done()
    with pytest.raises(DatabaseUnavailableError):
        await database.fetch("TABLE items")
    with pytest.raises(OutcomeUnknownError):
        await commit


async def test_listener_replaces_its_own_connection(server, database):
    payloads = []
    database.listen("changes", payloads.append)
    await wait_until(lambda: payloads == [""])

    server.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query ~ '^LISTEN'")

    await wait_until(lambda: payloads == ["", ""])
    await database.execute("NOTIFY changes, 'payload'")
    await wait_until(lambda: payloads == ["", "", "payload"])


async def test_late_transaction_has_no_effect(database):
    with pytest.raises(DatabaseUnavailableError):
        async with database.transaction(timeout_s=0.2) as connection:
            await connection.execute("INSERT INTO items VALUES (1); SELECT pg_sleep(5)")
    assert await database.fetch("TABLE items") == []


async def test_write_behind_a_lock_is_refused_with_a_known_outcome(database):
    async with database.transaction(timeout_s=30) as connection:
        await connection.execute("LOCK items")
        with pytest.raises(DatabaseUnavailableError, match="lock timeout"):
            await database.execute("INSERT INTO items VALUES (1)")
    assert await database.fetch("TABLE items") == []


def test_remote_server_without_tls_is_refused():
    addresses = ("localhost:5432", "192.0.2.1:5432")
    assert DatabaseConfig(addresses, "name", "user", "password", "authority.crt")
    with pytest.raises(ValueError, match=r"192\.0\.2\.1:5432.*set authority"):
        DatabaseConfig(addresses, "name", "user", "password")


async def test_silent_server_is_reported_with_a_cause(database_config):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        database = Database(msgspec.structs.replace(database_config, addresses=(address,)))
        with pytest.raises(DatabaseUnavailableError, match=f"{address} did not qualify within"):
            await database.fetch("SELECT 1")
        await database.close()


async def test_server_with_slow_handshakes_is_reached_and_callers_are_refused_meanwhile(server):
    config = msgspec.structs.replace(server.create_database(), pool_size=2)
    server.change_settings(pre_auth_delay=2)
    database, refusals = Database(config), []

    async def count_connections():
        try:
            return await database.fetch_value(
                "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()"
            )
        except DatabaseUnavailableError as error:
            refusals.append(str(error))

    assert await wait_until(count_connections) >= 2  # The barrier's, and one of the pool.
    assert "did not qualify" in refusals[0] and "connection timeout" in refusals[-1]
    await database.close()


async def test_statement_error_reaches_the_caller(database):
    await database.execute("INSERT INTO items VALUES (1)")
    with pytest.raises(asyncpg.UniqueViolationError):
        await database.execute("INSERT INTO items VALUES (1)")
    assert len(await database.fetch("TABLE items")) == 1


async def test_listener_is_told_of_a_reconnect(server, database):
    payloads = []
    database.listen("changes", payloads.append)
    await wait_until(lambda: payloads == [""])
    server.stop()
    server.start()
    await wait_until(lambda: payloads == ["", ""])

    await database.execute("NOTIFY changes, 'payload'")
    await wait_until(lambda: payloads == ["", "", "payload"])


@pytest.mark.parametrize("condition", ["true", "false"])
async def test_statement_with_its_own_barrier_needs_a_quorum(server, database, condition):
    sql = f"SELECT {BARRIER_CALL} WHERE {condition}"
    assert len(await database.execute_with_barrier(sql)) == (condition == "true")
    await remove_quorum(server)
    with pytest.raises(OutcomeUnknownError):
        await database.execute_with_barrier(sql)


async def test_cancelled_wait_of_a_statement_with_a_barrier_is_not_a_success(server, database):
    await remove_quorum(server)
    commit = asyncio.create_task(database.execute_with_barrier(f"SELECT {BARRIER_CALL}"))
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    await wait_until(lambda: commit.done() or server.run_sql(cancel))
    with pytest.raises(OutcomeUnknownError):
        await commit


async def test_discovery_notices_a_promotion_while_another_server_is_silent(server, monkeypatch):
    monkeypatch.setattr(primary, "DISCOVERY_TIMEOUT_S", 60)
    config = server.create_database()
    server.stop()
    (server.data_directory / "standby.signal").touch()
    server.start()
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        addresses = (f"127.0.0.1:{silent_server.getsockname()[1]}", *config.addresses)
        database = Database(msgspec.structs.replace(config, addresses=addresses))
        read = asyncio.create_task(database.fetch_value("SELECT 1"))
        await asyncio.sleep(1)
        assert not read.done()
        await asyncio.to_thread(server.run_sql, "SELECT pg_promote()")
        assert await read == 1
    await database.close()


@pytest.mark.parametrize("scope", ["role", "transaction", "earlier_transaction"])
async def test_cancelled_commit_wait_is_noticed_although_warnings_are_disabled(server, scope):
    disable_warnings = "SET client_min_messages = error"
    if scope == "role":
        server.run_sql(f"ALTER ROLE postgres {disable_warnings}")
    database = Database(msgspec.structs.replace(server.create_database(), pool_size=1))
    async with database.transaction() as connection:
        await connection.execute(disable_warnings if scope == "earlier_transaction" else "SELECT")
    await remove_quorum(server)

    async def commit():
        if scope != "transaction":
            await database.execute_with_barrier(f"SELECT {BARRIER_CALL} AS marker")
            return
        async with database.transaction(timeout_s=60) as connection:
            await connection.execute(disable_warnings)

    task = asyncio.create_task(commit())
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    await wait_until(lambda: task.done() or server.run_sql(cancel))
    with pytest.raises(OutcomeUnknownError):
        await task
    await database.close()


async def test_statement_cannot_make_its_commit_asynchronous(server, database):
    await remove_quorum(server)
    with pytest.raises(OutcomeUnknownError):
        async with database.transaction() as connection:
            await connection.execute("INSERT INTO items VALUES (1); SET synchronous_commit = off")


async def test_lock_timeout_at_the_commit_can_be_retried(database):
    await database.execute("CREATE TABLE names (name text UNIQUE INITIALLY DEFERRED)")
    async with database.transaction(timeout_s=30) as holder:
        await holder.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        await holder.execute("INSERT INTO names VALUES ('a')")
        with pytest.raises(LockTimeoutError):
            async with database.transaction(timeout_s=30) as connection:
                await connection.execute("SET LOCAL lock_timeout = 30")
                await connection.execute("INSERT INTO names VALUES ('a')")


async def test_statement_that_fails_at_the_commit_has_no_effect_and_notifies_nobody(database):
    payloads = []
    database.listen("changes", payloads.append)
    await wait_until(lambda: payloads)

    async def insert_item(key):
        async with database.transaction() as connection:
            await connection.execute("INSERT INTO items VALUES ($1)", key)
            connection.commit_statements.append("LOCK items IN EXCLUSIVE MODE NOWAIT")
            connection.commit_notifications.append(("changes", [str(key)]))

    async with database.transaction() as holder:
        await holder.execute("LOCK items IN ROW SHARE MODE")
        with pytest.raises(LockTimeoutError):
            await insert_item(1)
    await insert_item(2)

    assert await wait_until(lambda: payloads[1:]) == ["2"]
    assert await database.fetch("TABLE items") == [(2,)]


async def test_connection_that_is_closed_during_a_notifying_commit_has_an_unknown_outcome(database):
    with pytest.raises(OutcomeUnknownError):
        async with database.transaction() as connection:
            connection.commit_statements.append("SELECT pg_sleep(60)")
            connection.commit_notifications.append(("changes", ["1"]))
            asyncio.get_running_loop().call_later(0.1, connection.terminate)
