"""Migrations and creates for `benchmarks.scale`. Each run verifies the ledger at its end."""

import asyncio
import collections
import contextlib
import json
import random
import time
import uuid
from pathlib import Path

from msgspec.structs import replace

from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.orchestrator.driver import Move
from hitless.placement import rules
from hitless.rpc.tls import ORCHESTRATOR_ROLE, create_anonymous_context
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.driver.driver import BuiltinDriver
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE
from hitless_lab.load.http_client import HttpClient

DURATION_S = 8
COUNT_PER_SOURCE = 4
CREATE_COUNT = 1000
TIMEOUT_S = 60
VIOLATIONS_SQL = """
SELECT 'overbooked ' || name FROM nodes
JOIN (SELECT unnest(ARRAY[host, spare_host]), memory_mib FROM guests) claims (name) USING (name)
GROUP BY name, nodes.memory_mib HAVING sum(claims.memory_mib) > nodes.memory_mib
UNION ALL
SELECT 'broken group ' || group_id FROM guests g JOIN groups ON groups.id = group_id
JOIN nodes n ON n.name = host
GROUP BY group_id, CASE scope WHEN 'rack' THEN rack ELSE n.name END HAVING count(*) > 1
UNION ALL
SELECT 'wrong route ' || address FROM guests g FULL JOIN routes r USING (address)
WHERE g.host IS DISTINCT FROM r.host LIMIT 5"""
HOSTS_SQL = "SELECT id::text, host FROM guests WHERE id = ANY ($1)"
RUNNING_SQL = "SELECT id::text FROM guests WHERE id = ANY ($1) AND state = 'running'"


def format_quantiles(durations_s):
    values = sorted(durations_s)
    indexes = (len(values) // 2, len(values) * 99 // 100, -1)
    return "/".join(f"{values[index] * 1000:.0f}" for index in indexes) if values else ""


async def verify_ledger(database):
    if rows := await database.fetch(VIOLATIONS_SQL, timeout_s=TIMEOUT_S):
        raise RuntimeError(f"the ledger is inconsistent: {[row[0] for row in rows]}")


def plan_moves(hosts, source_count):
    """Return the moves of each source. Like a planner, it takes the best fit of a few hosts."""
    random.shuffle(hosts)
    # Creates take the tightest fit, and would invalidate a plan that fills a host.
    free_mib = {host.name: rules.get_free_mib(host) - 4 for host in hosts}
    destinations, group_ids, plans = hosts[source_count:], set(), []
    for source in hosts[:source_count]:
        plans.append(moves := [])
        for guest in source.guests:
            occupied = rules.find_occupied_domains(guest, hosts)
            names = [
                host.name
                for host in random.sample(destinations, 10)
                if not rules.find_refusal(guest, host, free_mib[host.name], occupied)
            ]
            if names and guest.group_id not in group_ids:  # So any order of the moves is valid.
                destination = min(names, key=free_mib.get)
                free_mib[destination] -= guest.memory_mib
                moves.append(Move(str(uuid.uuid4()), guest.guest_id, source.name, destination))
                group_ids.update(filter(None, [guest.group_id]))
    return plans


class MigrationLoad:
    """Empties each source host, fills it again, and repeats that until the deadline."""

    def __init__(self, driver, exchanges_reservations):
        self.counts, self.durations_s, self.expected_hosts = collections.Counter(), [], {}
        self.deadline = time.monotonic() + DURATION_S
        self._driver, self._exchanges_reservations = driver, exchanges_reservations
        self._waiters, self._next_poll_time = {}, 0

    async def follow_migrations(self):
        while True:
            changed_ids = await self._driver.wait_for_change(1)
            if changed_ids is None or time.monotonic() > self._next_poll_time:
                changed_ids, self._next_poll_time = list(self._waiters), time.monotonic() + 1
            ids = list(self._waiters.keys() & changed_ids)
            for item in await self._retry_call(self._driver.get_migrations, ids) if ids else ():
                if item.state == "aborted":
                    raise RuntimeError(f"a migration was aborted: {item}")
                if item.state == "completed":
                    self._waiters.pop(item.move.migration_id).set()

    async def move_guests(self, moves):
        while moves and time.monotonic() < self.deadline:
            if not await self._retry_call(self._driver.reserve, moves, cordon=None, owner=""):
                self.counts["refusal_count"] += 1  # A create has taken a destination's memory.
                moves = [replace(move, migration_id=str(uuid.uuid4())) for move in moves[1:]]
                continue
            remaining = iter(moves)
            await asyncio.gather(*(self._run_moves(remaining) for _ in range(COUNT_PER_SOURCE)))
            moves = [Move(str(uuid.uuid4()), m.guest_id, m.destination, m.source) for m in moves]

    async def _run_moves(self, moves):
        driver = self._driver
        for move in moves:
            migration_id, started_at = move.migration_id, time.monotonic()
            if started_at > self.deadline:
                await self._retry_call(driver.cancel_migration, migration_id)
                continue
            if self._exchanges_reservations:
                new_move = replace(move, migration_id=str(uuid.uuid4()))
                if not await self._retry_call(
                    driver.exchange_reservations, [migration_id], [new_move]
                ):
                    raise RuntimeError(f"the exchange of {move} for its own claim was refused")
                migration_id = new_move.migration_id
            self._waiters[migration_id] = finished = asyncio.Event()
            await self._retry_call(driver.start_migration, migration_id, 100, 0)
            await finished.wait()
            self.expected_hosts[move.guest_id] = move.destination
            self.durations_s.append(time.monotonic() - started_at)
            self.counts["completed_count"] += time.monotonic() < self.deadline

    async def _retry_call(self, function, *arguments, **keywords):
        while True:
            try:
                return await function(*arguments, **keywords)
            except ConnectionError:
                self.counts["retry_count"] += 1
                await asyncio.sleep(0.05)


async def run_migrations(lab, database, concurrency=100, exchanges_reservations=False):
    directory = Path(lab.directory)
    authority = load_credentials(directory / CREDENTIALS_FILE).authority
    credential = issue_certificate(authority, "benchmark", ORCHESTRATOR_ROLE, [])
    tls = write_credential(directory / "benchmark", "driver", credential, authority.certificate)
    driver = BuiltinDriver(BuiltinConfig("builtin", lab.database, lab.api_url), None, tls)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TIMEOUT_S):
        stack.push_async_callback(driver.close)
        await driver.fence(await database.fetch_value("SELECT epoch FROM leader_fence"))
        hosts = list((await driver.list_hosts({})).values())
        source_count = min(concurrency // COUNT_PER_SOURCE, len(hosts) // 10)
        plans = await asyncio.to_thread(plan_moves, hosts, source_count)
        load = MigrationLoad(driver, exchanges_reservations)
        async with asyncio.TaskGroup() as tasks:
            follower = tasks.create_task(load.follow_migrations())
            await asyncio.gather(*map(load.move_guests, plans))
            follower.cancel()
    if dict(await database.fetch(HOSTS_SQL, list(load.expected_hosts))) != load.expected_hosts:
        raise RuntimeError("a migrated guest is not at its destination")
    await verify_ledger(database)
    rate = round(load.counts.pop("completed_count", 0) / DURATION_S, 1)
    return {
        "migrations_per_s": rate,
        "migration_ms": format_quantiles(load.durations_s),
        **load.counts,
    }


async def run_many_migrations(lab, database):
    return await run_migrations(lab, database, concurrency=400)


async def run_exchanged_migrations(lab, database):
    return await run_migrations(lab, database, concurrency=400, exchanges_reservations=True)


async def run_creates(lab, database):
    """Create CREATE_COUNT servers within a second, for tenants with Zipf weights."""
    client = HttpClient(lab.api_url, create_anonymous_context(lab.authority))
    await client.open_connections(100)
    weights = [1 / (rank + 1) for rank in range(len(lab.tenants))]
    due_times, durations_s, counts = {}, [], collections.Counter()

    async def create_server(due_at):
        await asyncio.sleep(due_at - time.monotonic())
        [tenant] = random.choices(lab.tenants, weights)
        headers = f"Authorization: Bearer {tenant.token}\r\nIdempotency-Key: {uuid.uuid4()}\r\n"
        body = json.dumps({"memory_mib": random.choice([1, 1, 2])}).encode()
        while (
            response := await client.send_request("POST", "/v1/servers", headers, body, 10)
        ).retry_after_s:
            counts["retry_count"] += 1
            await asyncio.sleep(response.retry_after_s)
        if response.status != 202:
            raise RuntimeError(f"a create failed: {response.status} {response.body}")
        due_times[json.loads(response.body)["id"]] = due_at

    started_at = time.monotonic()
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
        for index in range(CREATE_COUNT):
            tasks.create_task(create_server(started_at + index / CREATE_COUNT))
        while len(durations_s) < CREATE_COUNT:
            await asyncio.sleep(0.05)
            for (server_id,) in await database.fetch(RUNNING_SQL, list(due_times), timeout_s=10):
                durations_s.append(time.monotonic() - due_times.pop(server_id))
    last_running_s = round(time.monotonic() - started_at, 2)
    client.close()
    await verify_ledger(database)
    return {"last_running_s": last_running_s, "create_ms": format_quantiles(durations_s), **counts}
