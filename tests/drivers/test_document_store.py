"""A save that its caller has given up must not overwrite a later one."""

import asyncio

import msgspec

from hitless.database.client import Database
from hitless.drivers.state import DocumentStore
from tests.support.waiting import wait_until

# It holds the first save before that has locked the row, as a slow link or backend does.
DELAY_SQL = """
CREATE SEQUENCE save_number;
CREATE TABLE release_marker ();
CREATE FUNCTION delay_first_save() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF nextval('save_number') = 1 THEN
        WHILE NOT EXISTS (SELECT FROM release_marker) LOOP
            PERFORM pg_sleep(0.01);
        END LOOP;
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER delay BEFORE UPDATE ON documents EXECUTE FUNCTION delay_first_save()"""
DELAYED_SQL = """
SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'"""


class Document(msgspec.Struct):
    value: str


async def test_abandoned_save_does_not_overwrite_a_later_one(database_config):
    database = Database(database_config)
    store = DocumentStore(database, "documents", Document("initial"))

    async def save_value(value):
        async with store.edit() as document:
            document.value = value

    async def has_exited():
        return not await database.fetch("SELECT FROM pg_stat_activity WHERE pid = $1", pid)

    try:
        await store.fence(1)
        async with database.transaction() as connection:
            await connection.execute(DELAY_SQL)
        abandoned = asyncio.create_task(save_value("abandoned"))
        pid = await wait_until(lambda: database.fetch_value(DELAYED_SQL))
        abandoned.cancel()
        await save_value("confirmed")
        await database.execute("INSERT INTO release_marker DEFAULT VALUES")
        await wait_until(has_exited)
        await store.fence(2)
        assert store.state == Document("confirmed")
    finally:
        await database.close()
