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


async def test_copy_that_waits_for_its_client_is_not_terminated(database_config):
    database = Database(database_config)
    await database.execute("CREATE TABLE items (key integer)")

    async def generate_rows():
        yield b"1\n"
        for _ in range(3):
            with pytest.raises(LockTimeoutError):
                await lock_in_statement(database)
        yield b"2\n"

    async with database.transaction(60) as connection:
        await connection.execute(LOCK_SQL)
        await connection.copy_to_table("items", source=generate_rows())
    assert len(await database.fetch("TABLE items")) == 2
    await database.close()
