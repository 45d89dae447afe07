"""The ledger's rules under concurrent claims."""

import asyncio
import collections
import itertools
import random

import pytest

from hitless.database.connection import Connection
from hitless.orchestrator.driver import Move
from hitless_cloud.services.store import reservations, scheduling, transactions
from hitless_cloud.services.store.transactions import SHARED_LOCK_SQL, change_ledger
from tests.control.test_releases import run_schema_file
from tests.support.control_plane import cordon_node, get_guests, report_guest
from tests.support.waiting import wait_until

RELEASED_LOCK_SQL = "SELECT pg_advisory_xact_lock(119182731994482)"  # As hitless 0.2.1 takes it.
RELEASED_CORDON_SQL = "SELECT set_cordon(119182731994482, $1, 'released', $2, NULL)"
WAITERS_SQL = """
SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"""
VIOLATIONS_SQL = """
SELECT 'overbooked', name FROM nodes
WHERE memory_mib < (SELECT sum(memory_mib) FROM guests WHERE name IN (host, spare_host))
UNION ALL
SELECT 'shared by a group', rack FROM guests JOIN nodes ON name IN (host, spare_host)
WHERE group_id IS NOT NULL GROUP BY group_id, rack HAVING count(DISTINCT id) > 1
UNION ALL
SELECT 'claim without a migration', coalesce(m.id, g.migration_id)
FROM guests g FULL JOIN (SELECT * FROM migrations WHERE NOT finished) m ON m.guest_id = g.id
WHERE (g.migration_id, g.spare_host) IS DISTINCT FROM (m.id, m.destination)"""
# Decides from one snapshot and writes later, so only the lock keeps it correct.
RELEASED_CHECK_SQL = """
SELECT g.host FROM guests g, nodes n JOIN node_state USING (name)
WHERE g.id = $1 AND n.name = $2 AND g.host <> $2 AND g.migration_id IS NULL AND g.group_id IS NULL
AND cordons = '{}' AND n.memory_mib >= g.memory_mib + (
    SELECT coalesce(sum(memory_mib), 0) FROM guests WHERE $2 IN (host, spare_host))"""
RELEASED_INSERT_SQL = """
WITH claim AS (UPDATE guests SET spare_host = $4, migration_id = $1 WHERE id = $2)
INSERT INTO migrations (id, guest_id, source, destination) VALUES ($1, $2, $3, $4)"""
UNPLACE_SQL = """
UPDATE guests SET host = NULL, state = 'pending', unrouted_since = NULL
WHERE id = $1 AND state = 'starting' RETURNING 1"""
DESTINATIONS = [f"destination-{index}" for index in range(4)]
ROUND_COUNT = 40


class Contenders:
    """Twelve guests, half of them in two groups, compete for eight claims in three racks."""

    def __init__(self, cloud, driver, seed):
        self.cloud, self.driver, self.generator = cloud, driver, random.Random(seed)
        self.migration_ids = map(str, itertools.count())
        self.counts = collections.Counter()
        self.running_ids, self.pending_ids = [], []

    async def add_guests(self):
        cloud = self.cloud
        for index, name in enumerate(DESTINATIONS):
            await cloud.add_node(name, rack=f"rack-{index % 3}", memory_mib=20)
        groups = [await cloud.client.post("/v1/groups", json={"scope": "rack"}) for _ in range(2)]
        group_ids = [response.json()["id"] for response in groups]
        for index, group_id in enumerate([*group_ids, None, None] * 2):
            name = f"source-{index}"
            link = await cloud.add_node(name, rack=name, memory_mib=10)
            self.running_ids.append(await cloud.run_server(link, group_id=group_id))
        for group_id in [*group_ids, None, None]:
            self.pending_ids.append((await cloud.create_server(group_id=group_id))["id"])

    def create_move(self, index):
        destination = self.generator.choice(DESTINATIONS)
        return Move(
            next(self.migration_ids), self.running_ids[index], f"source-{index}", destination
        )

    async def check_ledger(self, action, has_succeeded):
        self.counts[action, bool(has_succeeded)] += 1
        await asyncio.sleep(self.generator.uniform(0, 0.01))
        assert await self.cloud.database.fetch(VIOLATIONS_SQL) == []

    async def drain_guests(self):
        indexes = self.generator.sample(range(8), self.generator.choice([1, 1, 2]))
        moves = list(map(self.create_move, indexes))
        is_reserved = await self.driver.reserve(moves, cordon=None, owner="")
        await self.check_ledger("reserve", is_reserved)
        if is_reserved:
            new_moves = list(map(self.create_move, indexes))
            ids = [move.migration_id for move in moves]
            is_exchanged = await self.driver.exchange_reservations(ids, new_moves)
            await self.check_ledger("exchange", is_exchanged)
            for move in new_moves if is_exchanged else moves:
                await self.driver.cancel_migration(move.migration_id)

    async def schedule_guests(self):
        await self.cloud.schedule_guests()
        await self.check_ledger("schedule", True)
        guest_id = self.generator.choice(self.pending_ids)
        await self.check_ledger("place", await self.cloud.database.execute(UNPLACE_SQL, guest_id))

    async def cordon_host(self):
        name, owner = self.generator.choice(DESTINATIONS), next(self.migration_ids)
        cordoned = await self.driver.cordon(name, owner)
        await self.check_ledger("cordon", True)
        later = await self.driver.get_host(name)
        claims = [
            {guest.guest_id for guest in (*host.guests, *host.incoming)}
            for host in (cordoned, later)
        ]
        assert claims[1] <= claims[0]
        await self.driver.uncordon(name, owner)
        await asyncio.sleep(0.02)

    async def reserve_as_released_driver(self):
        move = self.create_move(self.generator.choice([2, 3, 6, 7]))
        async with self.cloud.database.transaction(10) as connection:
            await connection.execute(RELEASED_LOCK_SQL)
            if await connection.fetch(RELEASED_CHECK_SQL, move.guest_id, move.destination):
                fields = (move.migration_id, move.guest_id, move.source, move.destination)
                await connection.fetch(RELEASED_INSERT_SQL, *fields)
        await self.check_ledger("released", await self.driver.list_migrations([move.migration_id]))
        await self.driver.cancel_migration(move.migration_id)
        await asyncio.sleep(0.03)


@pytest.mark.parametrize(("is_expanded", "seed"), [(False, 1), (True, 2)])
@pytest.mark.usefixtures("long_lock_timeout")
async def test_concurrent_claims_keep_every_rule(
    cloud, create_driver, monkeypatch, is_expanded, seed
):
    if is_expanded:
        await run_schema_file(cloud, 5, "expand_revisions")
    contenders = Contenders(cloud, await create_driver(1), seed)
    await contenders.add_guests()
    fetch = Connection.fetch

    async def fetch_slowly(*arguments):  # Lengthens the time between a check and its write.
        rows = await fetch(*arguments)
        await asyncio.sleep(contenders.generator.uniform(0, 0.002))
        return rows

    async def repeat_action(action):
        while contenders.counts["exchange", True] < ROUND_COUNT:
            await action()

    monkeypatch.setattr(Connection, "fetch", fetch_slowly)
    actions = [contenders.drain_guests] * 5 + [contenders.schedule_guests] * 2
    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        for action in [*actions, contenders.cordon_host, contenders.reserve_as_released_driver]:
            tasks.create_task(repeat_action(action))

    assert all(
        contenders.counts[key] for key in [("reserve", False), ("exchange", False), ("place", True)]
    )
    sql = "SELECT deadlocks FROM pg_stat_database WHERE datname = current_database()"
    assert await cloud.database.fetch_value(sql) == 0


@pytest.fixture
async def moves(cloud):
    """Two guests of 60 MiB, and a move of each to its own empty host of 100 MiB."""
    moves = []
    for name in "ab":
        guest_id = await cloud.run_server(await cloud.add_node(f"{name}-source"), memory_mib=60)
        await cloud.add_node(name)
        moves.append(Move(name, guest_id, f"{name}-source", name))
    return moves


def reserve_moves(connection, *moves):
    return reservations.reserve(connection, moves, cordon=None, owner="")


async def test_claims_on_other_hosts_do_not_wait(cloud, moves):
    async with cloud.database.transaction() as connection:
        assert await reserve_moves(connection, moves[0])
        await cloud.run_operation(cordon_node, "b-source", "test")
        assert await cloud.run_operation(reserve_moves, moves[1])


@pytest.mark.usefixtures("long_lock_timeout")
async def test_released_process_waits_for_a_claim(cloud, moves):
    async with cloud.database.transaction() as connection:
        assert await reserve_moves(connection, moves[0])
        cordon = asyncio.create_task(cloud.database.execute(RELEASED_CORDON_SQL, "a", True))
        await wait_until(lambda: cloud.database.fetch(WAITERS_SQL))
    await cordon


@pytest.mark.usefixtures("long_lock_timeout")
async def test_claim_waits_for_a_released_process(cloud, moves):
    async with cloud.database.transaction() as connection:
        await connection.execute(RELEASED_CORDON_SQL, "a", True)
        claim = asyncio.create_task(cloud.run_operation(reserve_moves, moves[0]))
        await wait_until(lambda: cloud.database.fetch(WAITERS_SQL))
    assert not await claim


@pytest.mark.usefixtures("long_lock_timeout")
async def test_placement_waits_for_a_claim_on_its_host(cloud, moves):
    await cloud.create_server(60)
    [pending] = await cloud.run_operation(scheduling.list_pending_guests, 0, "")
    async with cloud.database.transaction() as connection:
        assert await reserve_moves(connection, moves[0])
        placement = cloud.run_operation(scheduling.place_guests, {pending.guest: "a"})
        placement = asyncio.create_task(placement)
        await wait_until(lambda: cloud.database.fetch(WAITERS_SQL))
    assert not await placement


def redirect_move(move, migration_id, destination):
    return Move(migration_id, move.guest_id, move.source, destination)


async def list_destinations(driver):
    return {
        item.move.migration_id: item.move.destination for item in await driver.list_migrations()
    }


async def test_exchange_swaps_two_full_destinations_once(moves, create_driver):
    driver = await create_driver(1)
    assert await driver.reserve(moves, cordon=None, owner="")
    swapped = [redirect_move(moves[0], "c", "b"), redirect_move(moves[1], "d", "a")]

    assert not await driver.exchange_reservations(["a"], swapped[:1])
    assert await list_destinations(driver) == {"a": "a", "b": "b"}
    for _ in range(2):
        assert await driver.exchange_reservations(["a", "b"], swapped)
        assert await list_destinations(driver) == {"c": "b", "d": "a"}
    assert [host.claimed_mib for host in (await driver.list_hosts({})).values()] == [60] * 4


async def test_delayed_exchange_does_not_undo_a_later_one(cloud, moves, create_driver):
    driver = await create_driver(1)
    assert await driver.reserve(moves[:1], cordon=None, owner="")
    exchanges = [
        (["a"], [redirect_move(moves[0], "c", "b")]),
        (["c"], [redirect_move(moves[0], "d", "a")]),
    ]

    assert all(await asyncio.gather(*(driver.exchange_reservations(*item) for item in exchanges)))
    assert await driver.exchange_reservations(*exchanges[0])

    assert await list_destinations(driver) == {"d": "a"}
    assert await cloud.database.fetch(VIOLATIONS_SQL) == []


async def test_exchange_refuses_a_started_migration(moves, create_driver):
    driver = await create_driver(1)
    assert await driver.reserve(moves[:1], cordon=None, owner="")
    await driver.start_migration("a", 100, 0)

    assert not await driver.exchange_reservations(["a"], [redirect_move(moves[0], "c", "b")])

    assert await list_destinations(driver) == {"a": "a"}


async def test_names_with_quotes_stay_text(cloud, moves, create_driver):
    driver, owner = await create_driver(1), """o'wner\\'); --"{,}"""
    move = redirect_move(moves[0], owner, "a")
    links = {link.registration.node.name: link for link in cloud._links}

    assert await driver.reserve([move], cordon=move.source, owner=owner)
    await driver.start_migration(owner, 100, 0)
    await report_guest(links["a"], move.guest_id, "incoming", owner, "listening")
    await report_guest(links[move.source], move.guest_id, "departed", owner, "switched")

    assert (await driver.get_host(move.source)).cordons == (owner,)
    assert (await get_guests(links["a"]))[move.guest_id].migration.phase == "completed"
    sql = "SELECT route_revision = revision FROM migrations, route_clock"
    assert await cloud.database.fetch_value(sql)


@pytest.mark.parametrize(("is_suppressed", "expected_payloads"), [(True, ["host"]), (False, [""])])
async def test_only_a_released_writer_notifies_in_its_transaction(
    cloud, is_suppressed, expected_payloads
):
    payloads = []
    await run_schema_file(cloud, 5, "expand_revisions")
    await cloud.add_node("host")
    cloud.database.listen(transactions.DESIRED_STATE_CHANNEL, payloads.append)
    await wait_until(lambda: payloads)
    payloads.clear()

    async with (
        cloud.database.transaction() as connection,
        change_ledger(connection, SHARED_LOCK_SQL) as change,
    ):
        if is_suppressed:
            change.notified_hosts.add("host")
        else:
            await connection.execute("SELECT advance_revisions('{host}', NULL)")

    assert await wait_until(lambda: payloads) == expected_payloads


async def test_driver_learns_which_migration_has_ended(cloud, moves, create_driver):
    await run_schema_file(cloud, 5, "expand_revisions")
    driver = await create_driver(1)
    assert await driver.wait_for_change(10) is None  # It may have missed any before it listened.
    assert await driver.reserve(moves, cordon=None, owner="")
    assert await driver.wait_for_change(10) == set()

    await driver.cancel_migration("a")

    assert await driver.wait_for_change(10) == {"a"}
    assert [item.state for item in await driver.get_migrations(["a", "unknown"])] == ["aborted"]
