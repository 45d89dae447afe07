"""A standby server with the built-in driver, on a real database."""

import asyncio
import contextlib
import time

import asyncpg
import pytest

from hitless.database.client import Database
from hitless.node.certificates.issuance import create_authority, issue_certificate, write_credential
from hitless.orchestrator.model.records import Entry, HostDeferred, JournalRestored
from hitless.protocol.node_api import StaleEpochError
from hitless.server.config import ServerConfig
from hitless.server.leadership.election import Candidate, LeaseKeeper
from hitless.server.leadership.leader import Leadership
from hitless.server.storage.store import JournalStore
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver
from hitless_cloud.releases.build import get_initial_schema
from tests.support.postgres import find_free_port
from tests.support.waiting import wait_until


class Predecessor:
    """The leader of epoch 1."""

    def __init__(self, database):
        self.database = database
        self.store = JournalStore(database)

    async def start(self):
        await self.store.create_tables()
        epoch = await Candidate(self.database, "predecessor").win_election()
        self.renewal = asyncio.create_task(LeaseKeeper(self.store, epoch).run())

    async def defer_host(self, sequence, host):
        await self.store.append(1, [Entry(sequence, 0.5, 1, HostDeferred(host, True))])


@pytest.fixture
async def predecessor(database_config):
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((database := Database(database_config)).close)
        await (predecessor := Predecessor(database)).start()
        stack.callback(predecessor.renewal.cancel)
        yield predecessor


@pytest.fixture
async def cloud_config(postgres_server):
    config = postgres_server.create_database()
    database = Database(config)
    async with database.transaction(timeout_s=30) as connection:
        await connection.execute(get_initial_schema(1))
        await connection.execute("UPDATE leader_fence SET epoch = 1")  # As the predecessor has.
    await database.close()
    return config


@pytest.fixture
async def standby(predecessor, database_config, cloud_config, tmp_path):
    authority = create_authority()
    credential = issue_certificate(authority, "standby", "orchestrator", ["127.0.0.1"])
    tls = write_credential(tmp_path, "standby", credential, authority.certificate)
    url = f"https://127.0.0.1:{find_free_port()}"
    config = ServerConfig("standby", "", url, tls, database_config, "", str(tmp_path), (), {})

    def create_driver(context):
        leadership.refusals_at_preparation.append(leadership.describe_refusal())
        return BuiltinDriver(BuiltinConfig("builtin", cloud_config, url), context.nodes, tls)

    leadership = Leadership(config, Database(database_config), create_driver)
    leadership.refusals_at_preparation = []
    task = asyncio.create_task(leadership.run())
    yield leadership
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    await leadership.database.close()


async def wait_for_replay(standby, sequence):
    await wait_until(
        lambda: standby._term and standby._term.orchestrator.state.sequence == sequence
    )


async def test_takeover_needs_no_new_connection_and_no_old_entry(
    predecessor, standby, postgres_server, database_config, cloud_config
):
    await predecessor.defer_host(1, "a")
    await predecessor.defer_host(2, "b")
    await wait_for_replay(standby, 2)
    count_sql = "SELECT count(*) >= 5 FROM pg_stat_activity WHERE datname = $1"
    await wait_until(lambda: predecessor.database.fetch_value(count_sql, cloud_config.name))
    await predecessor.database.warm_up()  # The UPDATE below can overlap with a renewal.
    for config in (database_config, cloud_config):
        postgres_server.run_sql(f"ALTER DATABASE {config.name} ALLOW_CONNECTIONS false")
    await predecessor.database.execute("UPDATE journal SET entry = 'invalid' WHERE sequence = 1")
    predecessor.renewal.cancel()

    term = await wait_until(standby.get_term)
    assert term.epoch > 1
    assert term.orchestrator.state.deferred_hosts == {"a", "b"}


async def test_successor_has_every_entry_that_its_predecessor_committed(predecessor, standby):
    predecessor.renewal.cancel()
    committed_count = 0
    with pytest.raises(StaleEpochError):
        for sequence in range(1, 10_000):
            await predecessor.defer_host(sequence, f"host-{sequence}")
            committed_count = sequence
            await asyncio.sleep(0.005)

    term = await wait_until(standby.get_term)
    assert len(term.orchestrator.state.deferred_hosts) == committed_count > 0


async def test_standby_neither_answers_nor_fences(predecessor, standby, cloud_config):
    await predecessor.defer_host(1, "a")
    await wait_for_replay(standby, 1)
    cloud = Database(cloud_config)
    try:
        assert standby.get_term() is None
        assert await cloud.fetch_value("SELECT epoch FROM leader_fence") == 1
        with pytest.raises(StaleEpochError):
            await standby._term.driver.remove_member("host-0", "hypervisor")

        predecessor.renewal.cancel()
        await wait_until(standby.get_term)
        assert await cloud.fetch_value("SELECT epoch FROM leader_fence") == standby.get_term().epoch
    finally:
        await cloud.close()


@pytest.mark.parametrize("replacement", [set(), {"c"}])
async def test_standby_forgets_entries_that_a_restore_removed(predecessor, standby, replacement):
    await predecessor.defer_host(1, "a")
    await predecessor.defer_host(2, "b")
    await wait_for_replay(standby, 2)
    await predecessor.database.execute("DELETE FROM journal WHERE sequence = 2")
    for host in replacement:
        await predecessor.defer_host(2, host)
    predecessor.renewal.cancel()

    term = await wait_until(standby.get_term)
    assert term.orchestrator.state.deferred_hosts == {"a"} | replacement


async def test_standby_takes_over_after_a_failed_warm_up(predecessor, standby, caplog):
    def load_bundles():
        raise PermissionError("bundle_directory")

    standby.bundles.load_bundles = load_bundles
    await wait_until(lambda: "load_bundles failed: PermissionError" in caplog.text)
    predecessor.renewal.cancel()
    await wait_until(standby.get_term)


async def test_starting_server_observes_the_lease_before_it_prepares_its_term(standby):
    [refusal] = await wait_until(lambda: standby.refusals_at_preparation)
    assert refusal == "standby is not the leader: predecessor holds the lease of epoch 1"


async def test_lease_from_a_backup_soon_passes_the_epoch_of_the_cloud(
    predecessor, standby, cloud_config
):
    epoch = int(time.time()) + 100_000  # As from a leader whose clock was ahead.
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((cloud := Database(cloud_config)).close)
        await cloud.execute("UPDATE leader_fence SET epoch = $1", epoch)
    predecessor.renewal.cancel()
    assert (await wait_until(standby.get_term)).epoch >= epoch


async def test_refusal_names_the_holder_of_the_lock_that_delays_a_takeover(
    predecessor, standby, cloud_config
):
    host, port = cloud_config.addresses[0].split(":")
    holder = await asyncpg.connect(
        host=host, port=port, user="postgres", database=cloud_config.name
    )
    await holder.execute("BEGIN; LOCK TABLE leader_fence")
    predecessor.renewal.cancel()
    expected = f"lock timeout; locks are held by PID {holder.get_server_pid()} (user postgres"
    await wait_until(lambda: expected in standby.describe_refusal())
    await holder.close()
    await wait_until(standby.get_term)


async def test_leader_records_a_restore_that_happens_during_its_term(predecessor, standby):
    predecessor.renewal.cancel()
    await wait_until(standby.get_term)
    await predecessor.database.execute("UPDATE restore_marker SET singleton = true")
    [entry, *_] = await wait_until(lambda: predecessor.store.read_page(0))
    assert entry.record == JournalRestored()
    await wait_until(lambda: (term := standby.get_term()) and term.epoch >= entry.epoch)


async def test_epoch_exceeds_any_that_a_lost_database_has_given_out(predecessor, standby):
    started_at = int(time.time())
    predecessor.renewal.cancel()
    assert (await wait_until(standby.get_term)).epoch >= started_at


async def test_command_that_meets_a_later_epoch_ends_the_term(predecessor, standby):
    async def call_moved_node():
        raise StaleEpochError("epoch 2 is older than 3 on web-9")

    predecessor.renewal.cancel()
    term = await wait_until(standby.get_term)
    with pytest.raises(StaleEpochError, match="web-9"):
        await term.run_command(call_moved_node())
    await wait_until(lambda: (current := standby.get_term()) and current.epoch > term.epoch)
