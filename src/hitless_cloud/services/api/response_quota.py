"""Limits the bytes that each tenant adds to `idempotency_keys`, with a leaky bucket.

Each process adds its counts to the tenant's row once a second, so no write waits for that row.
What a tenant stores in that second beyond its quota is counted, and lengthens the refusal.
"""

import asyncio
import collections
import contextlib
import logging

import asyncpg

from hitless.database.client import Database

BURST_BYTES = 4 << 30
BYTES_PER_S = 128 << 10  # In 24 hours, a tenant stores 14.5 GiB at most.
ROW_OVERHEAD_BYTES = 300  # The hash, a UUID as the key, the row's header and two index entries.
_SYNCHRONIZATION_INTERVAL_S = 1.0
_TABLE_LOCK_KEY = 0x71756F7461  # "quota"
_log = logging.getLogger(__name__)

_CREATE_TABLE_SQL = f"""
SELECT pg_advisory_xact_lock({_TABLE_LOCK_KEY});
CREATE TABLE IF NOT EXISTS response_usage (
    tenant text PRIMARY KEY,
    byte_count float8 NOT NULL,
    updated_at timestamptz NOT NULL
)"""
_LEVEL = (
    "greatest(0, u.byte_count - $1::float8 * greatest(0, extract(epoch FROM now() - u.updated_at)))"
)
_ADD_USAGE_SQL = f"""
INSERT INTO response_usage AS u
SELECT *, now() FROM unnest($2::text[], $3::float8[]) ORDER BY 1
ON CONFLICT (tenant) DO UPDATE
SET byte_count = {_LEVEL} + excluded.byte_count, updated_at = now()"""
# After a step back of the clock, a bucket drains again once its time has been written anew.
_EXHAUSTED_SQL = f"SELECT tenant, updated_at > now() FROM response_usage u WHERE {_LEVEL} >= $2"


class ResponseQuota:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._byte_counts = collections.Counter[str]()  # Not in the database yet.
        self._exhausted_tenants: set[str] = set()

    def is_exhausted(self, tenant: str) -> bool:
        return tenant in self._exhausted_tenants

    def record_response(self, tenant: str, body: str) -> None:
        self._byte_counts[tenant] += len(body.encode()) + ROW_OVERHEAD_BYTES

    async def create_table(self) -> None:
        """The schemas of the releases are frozen, and this table belongs to none of them."""
        async with self._database.transaction() as connection:
            await connection.execute(_CREATE_TABLE_SQL)

    async def follow_usage(self) -> None:
        while True:
            await asyncio.sleep(_SYNCHRONIZATION_INTERVAL_S)
            try:
                with contextlib.suppress(ConnectionError):
                    await self.synchronize_usage()
            except Exception:
                _log.exception("counting the tenants' stored responses failed")

    async def synchronize_usage(self) -> None:
        """After an unknown outcome, the counts are added again."""
        try:
            if counts := self._byte_counts.copy():
                arguments = list(counts), list(counts.values())
                await self._database.execute(_ADD_USAGE_SQL, BYTES_PER_S, *arguments)
                self._byte_counts -= counts
            rows = await self._database.fetch(_EXHAUSTED_SQL, BYTES_PER_S, BURST_BYTES)
        except asyncpg.UndefinedTableError:  # After the restore of an older dump.
            await self.create_table()
            return
        self._exhausted_tenants = {tenant for tenant, _ in rows}
        self._byte_counts.update({tenant: 0 for tenant, is_ahead in rows if is_ahead})
