"""Limits the bytes that each tenant adds to `idempotency_keys`, with a leaky bucket.

Each process adds its counts to the tenant's row once a second, so no write waits for that row.
What a tenant stores in that second beyond its quota is counted, and lengthens the refusal.
"""

import asyncio
import collections
import contextlib
import logging

from hitless.database.client import Database

BURST_BYTES = 4 << 30
BYTES_PER_S = 128 << 10  # In 24 hours, a tenant stores 14.5 GiB at most.
ROW_OVERHEAD_BYTES = 300  # The hash, a UUID as the key, the row's header and two index entries.
_SYNCHRONIZATION_INTERVAL_S = 1.0
_log = logging.getLogger(__name__)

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
        if counts := self._byte_counts.copy():
            arguments = list(counts), list(counts.values())
            await self._database.execute(_ADD_USAGE_SQL, BYTES_PER_S, *arguments)
            self._byte_counts -= counts
        rows = await self._database.fetch(_EXHAUSTED_SQL, BYTES_PER_S, BURST_BYTES)
        self._exhausted_tenants = {tenant for tenant, _ in rows}
        self._byte_counts.update({tenant: 0 for tenant, is_ahead in rows if is_ahead})
