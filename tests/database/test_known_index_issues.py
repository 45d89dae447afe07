"""An open bug of the online index build, on a real PostgreSQL."""

import asyncio
import contextlib

from hitless.database.client import Database
from hitless_cloud.compat import schema, table_locks
from hitless_cloud.driver.index_builder import IndexBuild
from tests.support.database_timeouts import long_database_timeouts  # noqa: F401
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

INDEX = schema.OnlineIndex("items_id", "CREATE INDEX CONCURRENTLY items_id ON items (id)", False)


@mark_known_issue("index-build-behind-a-hung-leader")
async def test_build_names_the_transaction_that_its_predecessor_waits_for(database_config):
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((database := Database(database_config)).close)
        await database.execute("CREATE TABLE items (id int)")
        reader = await stack.enter_async_context(database.open_session(120))
        predecessor = await stack.enter_async_context(database.open_session(120))
        for session in (reader, predecessor):
            await session.execute(
                "SET search_path TO DEFAULT; SET lock_timeout = 0; SET statement_timeout = 0;"
                " SET idle_in_transaction_session_timeout = 0"
            )
        await reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        await predecessor.execute("SELECT pg_advisory_lock($1)", schema.INDEX_LOCK_KEY)
        statement = asyncio.create_task(predecessor.execute(INDEX.sql))
        pid = predecessor.get_server_pid()
        await wait_until(lambda: table_locks.list_blockers(database, pid), timeout_s=60)
        build = IndexBuild(database, None, None, INDEX)
        await wait_until(lambda: build._session_pid, timeout_s=60)
        blockers = await build.list_long_blockers(0)
        await build.cancel()
        await reader.execute("COMMIT")
        await statement
        with expect_known_issue():
            assert any(f"PID {reader.get_server_pid()}," in item for item in blockers)
