"""An open-loop, skewed load of counters, and the check of its history."""

import asyncio
import bisect
import contextlib
import itertools
import random
import time
from collections import defaultdict
from typing import NamedTuple

from hitless.database.client import Database
from hitless.database.config import DatabaseUnavailableError, OutcomeUnknownError
from tests.support.waiting import wait_until

_KEY_COUNT = 200
_ZIPF_WEIGHTS = list(itertools.accumulate(1 / (rank + 4) for rank in range(_KEY_COUNT)))
_MAX_DURATION_S = 2400
_SCHEMA = (
    "CREATE TABLE counters (key int PRIMARY KEY, value int NOT NULL)",
    "CREATE TABLE writes (id int PRIMARY KEY, key int, value int, padding text)",
    f"INSERT INTO counters SELECT key, 0 FROM generate_series(0, {_KEY_COUNT}) key",
)
_WRITE_SQL = """
WITH counter AS (UPDATE counters SET value = value + 1 WHERE key = $2 RETURNING value)
INSERT INTO writes SELECT $1, $2, value, repeat('x', 1000) FROM counter RETURNING value"""


class Operation(NamedTuple):
    id: int
    is_write: bool
    key: int
    started_at: float
    ended_at: float
    outcome: str  # "ok", "refused" or "unknown".
    value: int | None
    error: str


class Load:
    """Half of the operations increment a counter, and half read one. Three clients share them."""

    def __init__(self, config, seed, rate_per_s):
        self.history = []
        self.clients = [Database(config) for _ in range(3)]
        self._random = random.Random(seed)
        self._rate_per_s = rate_per_s
        self._tasks = set()

    async def start(self):
        await self._wait_for_connection()
        for sql in _SCHEMA:
            await self.clients[0].execute(sql, timeout_s=60)
        self._generator = asyncio.create_task(self._generate())

    def is_running(self):
        return not self._generator.done()

    async def finish(self):
        """Return the violations. Call it once the database is available."""
        self._generator.cancel()
        await asyncio.gather(*self._tasks)
        await self._wait_for_connection()
        rows = await self.clients[0].fetch("SELECT id, key, value FROM writes", timeout_s=60)
        for client in self.clients:
            await client.close()
        return check_history(self.history, {row[0]: tuple(row)[1:] for row in rows})

    def list_commit_times(self, max_latency_s=10):
        return sorted(
            item.ended_at
            for item in self.history
            if item.is_write
            and item.outcome == "ok"
            and item.ended_at - item.started_at < max_latency_s
        )

    async def _wait_for_connection(self):
        """A client refuses its callers after 1.5 s, while its handshakes go on."""

        async def is_connected():
            with contextlib.suppress(DatabaseUnavailableError):
                return await self.clients[0].fetch_value("SELECT true")

        await wait_until(is_connected)

    async def _generate(self):
        started_at = time.monotonic()
        for index in range(_MAX_DURATION_S * self._rate_per_s):
            await asyncio.sleep(started_at + index / self._rate_per_s - time.monotonic())
            [key] = self._random.choices(range(_KEY_COUNT), cum_weights=_ZIPF_WEIGHTS)
            operation = self._send(self._random.choice(self.clients), index, key)
            self._tasks.add(task := asyncio.create_task(operation))
            task.add_done_callback(self._tasks.discard)

    async def _send(self, client, index, key):
        is_write, started_at, value, outcome, cause = index % 2, time.monotonic(), None, "ok", ""
        try:
            if is_write:
                [(value,)] = await client.execute(_WRITE_SQL, index, key)
            else:
                value = await client.fetch_value("SELECT value FROM counters WHERE key = $1", key)
        except DatabaseUnavailableError as error:
            outcome, cause = "refused", str(error)
        except OutcomeUnknownError as error:
            outcome, cause = "unknown", str(error)
        except Exception as error:
            outcome, cause = "error", repr(error)
        times = (started_at, time.monotonic())
        self.history.append(Operation(index, is_write, key, *times, outcome, value, cause))


def check_history(history, stored):
    """`stored` maps the ID of each write in the final database to its key and value."""
    violations = []
    completed = defaultdict(list)
    for item in history:
        if item.outcome == "error":
            violations.append(f"undocumented error: {item}")
        elif item.outcome == "refused" and item.id in stored:
            violations.append(f"refused write took effect: {item}")
        elif item.outcome == "ok":
            completed[item.key].append(item)
            if item.is_write and stored.get(item.id) != (item.key, item.value):
                violations.append(f"lost write: {item}")
    stored_values = set(stored.values())
    for key, items in completed.items():
        items.sort(key=lambda item: item.ended_at)
        end_times = [item.ended_at for item in items]
        greatest_values = [0, *itertools.accumulate((item.value for item in items), max)]
        for item in items:
            if (
                item.value - item.is_write
                < greatest_values[bisect.bisect(end_times, item.started_at)]
            ):
                violations.append(f"stale value: {item}")
            if item.value and (key, item.value) not in stored_values:
                violations.append(f"read of a write that was lost: {item}")
    return violations
