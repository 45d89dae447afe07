import asyncio
import contextlib
import socket

import pytest

from hitless.database.client import Database
from hitless.orchestrator.model.records import Entry, JournalRestored, ManualCommand
from hitless.orchestrator.model.state import JournalError
from hitless.protocol.node_api import StaleEpochError
from hitless.server.leadership import election
from hitless.server.storage.directory import publish_url
from hitless.server.storage.store import JournalStore, PostgresJournal
from tests.support.postgres import run_server
from tests.support.waiting import wait_until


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


async def win_election(store, name):
    return await election.Candidate(store._database, name).win_election()


def create_entries(*sequences, epoch=1):
    return [Entry(item, 0.5, epoch, ManualCommand("host cordon", "a\0'b")) for item in sequences]


async def test_repeated_append_stores_each_entry_once(store):
    journal = PostgresJournal(store, await win_election(store, "a"))
    await journal.append(create_entries(1, 2))
    await journal.append(create_entries(1, 2, 3))
    assert await journal.read() == create_entries(1, 2, 3)
    assert await journal.read(2) == create_entries(3)


async def test_no_append_of_the_old_leader_lands_after_a_takeover(store):
    old = PostgresJournal(store, await win_election(store, "a"))

    async def append_until_superseded():
        for sequence in range(1, 100_000):
            await old.append(create_entries(sequence))

    appending = asyncio.create_task(append_until_superseded())
    await wait_until(lambda: store.read_page(10))
    new = PostgresJournal(store, await store.take_lease(await store.get_lease(), "b"))
    seen = await new.read()
    with pytest.raises(StaleEpochError):
        await appending
    with pytest.raises(StaleEpochError):
        await old.confirm_epoch()
    assert await new.read() == seen != []


async def test_lease_is_taken_only_after_renewals_stop(store):
    epoch = await win_election(store, "a")
    renewing = asyncio.create_task(election.LeaseKeeper(store, epoch).run())
    candidates = [asyncio.create_task(win_election(store, name)) for name in "bc"]
    assert not (await asyncio.wait(candidates, timeout=election.LEASE_S + 1))[0]
    renewing.cancel()
    [winner], [loser] = await asyncio.wait(candidates, return_when=asyncio.FIRST_COMPLETED)
    loser.cancel()
    assert winner.result() == epoch + 1
    with pytest.raises(StaleEpochError):
        await store.renew_lease(epoch)


@contextlib.asynccontextmanager
async def open_store(config):
    database = Database(config)
    try:
        await (store := JournalStore(database)).create_tables()
        yield store
    finally:
        await database.close()


async def test_leader_keeps_a_current_lease_while_each_commit_takes_a_second():
    with run_server() as primary, run_server(primary) as standby:
        config = primary.create_database()
        async with open_store(config) as store, open_store(config) as follower_store:
            standby.change_settings(recovery_min_apply_delay="1s")
            primary.change_settings(
                synchronous_standby_names="*", synchronous_commit="remote_apply"
            )
            keeper = election.LeaseKeeper(store, await win_election(store, "a"))
            renewing = asyncio.create_task(keeper.run())
            candidate = asyncio.create_task(win_election(follower_store, "b"))
            for _ in range(60):
                await asyncio.sleep(0.1)
                assert keeper.is_current
            assert not candidate.done()
            renewing.cancel()
            candidate.cancel()


async def test_leader_and_follower_name_the_database_failure():
    with run_server() as server:
        async with open_store(server.create_database()) as store:
            keeper = election.LeaseKeeper(store, await win_election(store, "a"))
            candidate = election.Candidate(store._database, "b")
            tasks = [
                asyncio.create_task(keeper.run()),
                asyncio.create_task(candidate.win_election()),
            ]
            await wait_until(lambda: candidate.reason == "a holds the lease of epoch 1")
            server.stop()
            await wait_until(lambda: not keeper.is_current)
            assert server.address in keeper.describe_expiry()
            assert server.address in candidate.reason
            for task in tasks:
                task.cancel()


async def test_unknown_format_version_is_refused(store, database):
    await database.execute("INSERT INTO journal VALUES (1, 99, '{}')")
    with pytest.raises(JournalError, match="format version 99"):
        await store.read_page(0)


async def test_read_returns_every_page(store, monkeypatch):
    monkeypatch.setattr("hitless.server.storage.store.PAGE_SIZE", 2)
    journal = PostgresJournal(store, await win_election(store, "a"))
    await journal.append(create_entries(1, 2, 3, 4))
    assert await journal.read() == create_entries(1, 2, 3, 4)
    assert await journal.read(4) == []
    await journal.append(create_entries(5, 6, 7))
    assert await journal.read(4) == create_entries(5, 6, 7)


async def test_standby_cannot_append_even_before_the_first_election(store):
    with pytest.raises(StaleEpochError):
        await PostgresJournal(store).append(create_entries(1))
    assert await store.read_page(0) == []


@pytest.fixture
async def leader_socket(store, database, monkeypatch):
    """The port of "a", which holds a lease that is too long to expire. It refuses connections."""
    monkeypatch.setattr(election, "LEASE_S", 600)
    await win_election(store, "a")
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        await publish_url(database, "a", f"https://127.0.0.1:{bound.getsockname()[1]}")
        yield bound


async def assert_lease_is_kept(candidate):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(candidate.win_election(), 2)


async def test_starting_server_does_not_wait_for_the_lease_of_a_dead_leader(store, leader_socket):
    assert await asyncio.wait_for(win_election(store, "b"), 20) == 2


async def test_starting_server_waits_for_a_silent_leader_whose_port_is_open(
    database, leader_socket
):
    leader_socket.listen()
    await assert_lease_is_kept(election.Candidate(database, "b"))


async def test_starting_server_waits_for_a_renewing_leader_whose_port_is_closed(
    store, database, leader_socket
):
    renewing = asyncio.create_task(election.LeaseKeeper(store, 1).run())
    await assert_lease_is_kept(election.Candidate(database, "b"))
    renewing.cancel()


async def test_server_that_saw_the_last_renewal_waits_for_the_lease(store, database, leader_socket):
    candidate = election.Candidate(database, "b")
    await candidate.observe_lease()
    await store.renew_lease(1)
    await assert_lease_is_kept(candidate)


async def test_server_that_saw_an_outage_waits_for_the_lease(database, leader_socket):
    candidate = election.Candidate(database, "b")
    candidate.record_outage(ConnectionError("no primary"))
    await assert_lease_is_kept(candidate)


async def test_leader_cannot_leave_a_gap_after_a_restore(store, database):
    journal = PostgresJournal(store, await win_election(store, "a"))
    await journal.append(create_entries(1, 2))
    await database.execute("DELETE FROM journal WHERE sequence = 2")
    with pytest.raises(StaleEpochError, match="restore"):
        await journal.append(create_entries(3))


async def test_entry_of_a_second_leader_with_the_same_epoch_is_refused(store):
    journal = PostgresJournal(store, await win_election(store, "a"))
    await journal.append(create_entries(1))
    with pytest.raises(StaleEpochError, match="another leader"):
        await journal.append([Entry(1, 0.6, 1, ManualCommand("other", "")), *create_entries(2)])
    assert await journal.read() == create_entries(1)


async def test_restored_dump_ends_the_term_and_repeats_no_epoch(store, database):
    epoch = await win_election(store, "a")
    await database.execute("UPDATE restore_marker SET singleton = true")  # As pg_restore does.
    with pytest.raises(StaleEpochError):
        await store.renew_lease(epoch)
    with pytest.raises(StaleEpochError):
        await store.append(epoch, create_entries(1))
    successor = await win_election(store, "a")
    assert successor > epoch + 1_000_000  # The dump may lack that many takeovers.
    await store.record_restore(successor, 0)
    await store.renew_lease(successor)
    assert await win_election(store, "a") == successor + 1


async def skip_timelines(database, count):
    await database.execute("UPDATE journal_timeline SET timeline = timeline - $1", count)


async def test_forced_election_counts_as_a_restore(store, database):
    epoch = await win_election(store, "a")
    await skip_timelines(database, 100)
    with pytest.raises(StaleEpochError):
        await store.renew_lease(epoch)
    with pytest.raises(StaleEpochError):
        await store.append(epoch, create_entries(1))
    successor = await win_election(store, "a")
    for _ in range(2):
        await store.record_restore(successor, 0)
    await store.renew_lease(successor)
    assert [entry.record for entry in await store.read_page(0)] == [JournalRestored()]


async def test_ordinary_elections_never_add_up_to_a_restore(store, database):
    epoch = await win_election(store, "a")
    for _ in range(3):
        await skip_timelines(database, 99)
        await store.renew_lease(epoch)
    assert not await store.is_restore_pending()
