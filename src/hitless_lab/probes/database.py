"""Reads the cloud's database directly: its columns, its rows in both formats, and its cordons."""

import asyncio
import contextlib
import time

import asyncpg
import msgspec
from msgspec.structs import replace

from hitless.database.client import Database
from hitless.database.config import DatabaseConfig
from hitless_lab.checker.history import (
    ArchiveChecksum,
    History,
    RowComparison,
    SchemaSample,
    save_history,
)
from hitless_lab.checker.limits import COLUMNS, MAX_RETRY_DURATION_S
from hitless_lab.probes.worker import ObserverTasks

POLL_INTERVAL_S = 0.1
COMPARED_ROW_COUNT = 1000  # In each poll; a longer scan would hold up the schema steps' locks.
_SAMPLE_SQL = """
SELECT cap, contracted,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = 'servers'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY 1),
       (SELECT coalesce(json_object_agg(name, ARRAY(
                   SELECT id FROM guests WHERE host = name OR spare_host = name ORDER BY 1)), '{}')
        FROM node_state WHERE cordons <> '{}'),
       (SELECT count(*) FROM guests WHERE spare_host IS NOT NULL),
       (SELECT coalesce(min(release), 0) FROM members WHERE NOT exited)
FROM version_state"""
_PROBE_GUESTS_SQL = """
SELECT id::text, host(address), host(floating_address) FROM guests
WHERE tenant = 'hitless:probe' AND EXISTS (SELECT FROM tenants WHERE name = 'hitless:probe')"""
_JOINED_LABEL = "CASE label_key WHEN '' THEN label_value ELSE label_key || '=' || label_value END"
# A row's value as each release stores it; NULL in the columns that were not filled yet.
_ROW_VALUES = {
    1: "label || ' ' || priority",
    2: f"{_JOINED_LABEL} || ' ' || priority",
    3: f"{_JOINED_LABEL} || ' ' || priority_number",
}


class DatabaseObserver:
    def __init__(self, directory: str, config: DatabaseConfig) -> None:
        self._directory = directory
        self._database = Database(config)
        self._history = History()
        self._tasks = ObserverTasks(self._history)
        self._last_archived_key = 0
        self._next_key = 0
        self._probe_addresses: dict[str, float] = {}
        self._probe_guest_ids: set[str] = set()

    async def start(self) -> None:
        # By key, because a later delete can get an earlier time from a skewed clock.
        sql = "SELECT coalesce(max(key), 0) FROM servers WHERE deleted_at IS NOT NULL"
        ((self._last_archived_key,),) = await self._database.fetch(sql)
        await self._record_archive()
        self._tasks.spawn(self._keep_polling())

    async def finish(self) -> None:
        await self._tasks.cancel()
        deadline = time.monotonic() + MAX_RETRY_DURATION_S
        while True:
            try:
                await self._record_archive()
                break
            except ConnectionError as error:
                if time.monotonic() > deadline:
                    self._history.observer_errors.append(f"no final database sample: {error}")
                    break
                await asyncio.sleep(POLL_INTERVAL_S)
        self._history.probe_addresses = list(self._probe_addresses.items())
        self._history.probe_guest_ids = sorted(self._probe_guest_ids)
        save_history(self._history, self._directory, "database")

    async def _keep_polling(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            # A failover, or a contract between the two statements.
            with contextlib.suppress(ConnectionError, asyncpg.UndefinedColumnError):
                rows = await self._database.fetch(_PROBE_GUESTS_SQL)
                self._probe_guest_ids.update(row[0] for row in rows)
                self._probe_addresses |= {item: time.time() for row in rows for item in row[1:]}
                if len(releases := await self._sample_schema()) > 1:
                    await self._compare_rows(*releases[-2:])

    async def _sample_schema(self) -> list[int]:
        """Return the releases whose columns exist; of those with equal columns, the first."""
        started = time.time()
        ((cap, contracted, columns, cordons, *counts),) = await self._database.fetch(_SAMPLE_SQL)
        cordoned_guests = msgspec.json.decode(cordons)
        sample = SchemaSample(
            time.time(), started, cap, contracted, columns, cordoned_guests, *counts
        )
        samples = self._history.schema_samples
        if (
            samples
            and replace(samples[-1], first_seen=sample.first_seen, last_seen=started) == sample
        ):
            samples[-1].last_seen = started
        else:
            samples.append(sample)
        return [release for release in _ROW_VALUES if COLUMNS[release] <= set(columns)]

    async def _compare_rows(self, old_release: int, new_release: int) -> None:
        """Compare the next range of rows, and the live rows that follow it, which tenants write."""
        old_value, new_value = _ROW_VALUES[old_release], _ROW_VALUES[new_release]
        ((row_count, mismatch_count, last_key),) = await self._database.fetch(
            f"""SELECT count({new_value}), count(*) FILTER (WHERE {old_value} <> {new_value}),
                       max(key) FILTER (WHERE in_range)
                FROM ((SELECT *, true AS in_range FROM servers WHERE key > $1 ORDER BY key LIMIT $2)
                      UNION ALL
                      (SELECT *, false FROM servers WHERE deleted_at IS NULL
                       AND (tenant, id) > (SELECT tenant, gen_random_uuid() FROM guests LIMIT 1)
                       ORDER BY tenant, id LIMIT $2 / 5)) AS sample""",
            self._next_key,
            COMPARED_ROW_COUNT,
        )
        self._next_key = last_key or 0
        self._history.row_comparisons.append(RowComparison(time.time(), row_count, mismatch_count))

    async def _record_archive(self) -> None:
        for release in await self._sample_schema():
            value = _ROW_VALUES[release]
            ((row_count, checksum),) = await self._database.fetch(
                f"SELECT count({value}), coalesce(sum(hashtext(key || ' ' || {value})), 0)"
                " FROM servers WHERE key <= $1 AND deleted_at IS NOT NULL",
                self._last_archived_key,
                timeout_s=120,
            )
            entry = ArchiveChecksum(time.time(), release, row_count, checksum)
            self._history.archive_checksums.append(entry)
