import asyncio

import pytest

from hitless.database.client import Database
from hitless.orchestrator.records import Entry, ManualCommand
from hitless.orchestrator.state import JournalError
from hitless.protocol.node_api import StaleEpochError
from hitless.server import election
from hitless.server.store import JournalStore, PostgresJournal


@pytest.fixture
async def database(database_config):
    database = Database(database_config)
    yield database
    await database.close()


@pytest.fixture
async def store(database):
    store = JournalStore(database)
    await asyncio.gather(store.create_tables(), store.create_tables())
    return store


def create_entries(*sequences, epoch=1):
    return [Entry(item, 0.5, epoch, ManualCommand("host cordon", "a\0'b")) for item in sequences]


async def test_repeated_append_stores_each_entry_once(store):
    journal = PostgresJournal(store, await election.win_election(store, "a"))
    await journal.append(create_entries(1, 2))
    await journal.append(create_entries(1, 2, 3))
    assert await journal.read() == create_entries(1, 2, 3)
    assert await journal.read(2) == create_entries(3)


async def test_no_append_of_the_old_leader_lands_after_a_takeover(store):
    old = PostgresJournal(store, await election.win_election(store, "a"))

    async def append_until_superseded():
        for sequence in range(1, 100_000):
            await old.append(create_entries(sequence))

    appending = asyncio.create_task(append_until_superseded())
    await asyncio.sleep(0.1)
    new = PostgresJournal(store, await store.take_lease(await store.get_lease(), "b"))
    seen = await new.read()
    with pytest.raises(StaleEpochError):
        await appending
    with pytest.raises(StaleEpochError):
        await old.confirm_epoch()
    assert await new.read() == seen != []


async def test_lease_is_taken_only_after_renewals_stop(store):
    epoch = await election.win_election(store, "a")
    renewing = asyncio.create_task(election.LeaseKeeper(store, epoch).run())
    candidates = [asyncio.create_task(election.win_election(store, name)) for name in "bc"]
    assert not (await asyncio.wait(candidates, timeout=election.LEASE_S + 1))[0]
    renewing.cancel()
    [winner], [loser] = await asyncio.wait(candidates, return_when=asyncio.FIRST_COMPLETED)
    loser.cancel()
    assert winner.result() == epoch + 1
    with pytest.raises(StaleEpochError):
        await store.renew_lease(epoch)


async def test_unknown_format_version_is_refused(store, database):
    await database.execute("INSERT INTO journal VALUES (1, 2, '{}')")
    with pytest.raises(JournalError, match="format version 2"):
        await store.read_page(0)
