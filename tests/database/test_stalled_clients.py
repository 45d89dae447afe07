"""A client that stops in the middle of a statement loses its locks."""

import contextlib

import pytest

from hitless.database.client import Database
from hitless.database.config import LockTimeoutError

LOCK_SQL = "SELECT pg_advisory_xact_lock(1)"


async def lock_in_transaction(database):
    async with database.transaction(30) as connection:
        await connection.execute(LOCK_SQL)


async def lock_in_statement(database):
    await database.execute(LOCK_SQL, timeout_s=30)


@pytest.mark.parametrize("acquire_lock", [lock_in_transaction, lock_in_statement])
async def test_client_stalled_between_parse_and_bind_is_terminated(database_config, acquire_lock):
    database, is_acquired = Database(database_config), False
    with contextlib.suppress(ConnectionError):
        async with database.transaction(60) as stalled:
            await stalled.execute(LOCK_SQL)
            await stalled.prepare("SELECT 1")
            for _ in range(5):
                with contextlib.suppress(LockTimeoutError):
                    await acquire_lock(database)
                    is_acquired = True
                    break
    await database.close()
    assert is_acquired
