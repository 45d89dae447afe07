"""Selects the guests that the orchestrator's driver pings before and after a maintenance."""

from collections.abc import Sequence
from typing import NamedTuple

from hitless.database.client import Database

STOPPED_REVISION = -1  # Marks a baseline's guest that may have exited before the maintenance.
_RUNNING_GUESTS_SQL = """
SELECT id::text, host(floating_address), rules_revision FROM guests
WHERE state = 'running' AND NOT deleted"""

# A host whose compute agent is unresponsive has not reported which of its guests have exited.
_STOPPED_GUESTS_SQL = f"""
SELECT id::text, host(floating_address), {STOPPED_REVISION} FROM guests
WHERE host = $1 AND (state = 'exited' OR NOT EXISTS (
    SELECT FROM member_status WHERE node = $1 AND component = 'compute_agent' AND reachable))"""

_PINGABLE_GUESTS_SQL = """
SELECT id::text FROM guests JOIN unnest($1::uuid[], $2::bigint[]) probed (id, revision) USING (id)
WHERE NOT deleted AND (
    rules_revision = revision OR rules @> '[{"protocol": "icmp", "source_network": "0.0.0.0/0"}]')
"""


class ProbedGuest(NamedTuple):
    guest_id: str
    address: str  # Floating.
    rules_revision: int


async def list_guests(database: Database, host: str) -> list[ProbedGuest]:
    rows = await database.fetch(f"{_RUNNING_GUESTS_SQL} AND host = $1", host)
    return [ProbedGuest(*row) for row in rows]


async def list_stopped_guests(database: Database, host: str) -> list[ProbedGuest]:
    """Return the guests of `host` that have exited, or may have, with STOPPED_REVISION."""
    return [ProbedGuest(*row) for row in await database.fetch(_STOPPED_GUESTS_SQL, host)]


async def filter_exited(database: Database, guest_ids: Sequence[str]) -> set[str]:
    if not guest_ids:
        return set()
    sql = "SELECT id::text FROM guests WHERE id = ANY ($1::uuid[]) AND state = 'exited'"
    return {row[0] for row in await database.fetch(sql, guest_ids)}


async def sample_guests(database: Database, count: int) -> list[ProbedGuest]:
    rows = await database.fetch(f"{_RUNNING_GUESTS_SQL} ORDER BY random() LIMIT $1", count)
    return [ProbedGuest(*row) for row in rows]


async def filter_pingable(database: Database, guests: Sequence[ProbedGuest]) -> list[ProbedGuest]:
    """Return those of `guests` that their tenants have neither deleted nor closed to ICMP."""
    if not guests:
        return []
    rows = await database.fetch(
        _PINGABLE_GUESTS_SQL,
        [guest.guest_id for guest in guests],
        [guest.rules_revision for guest in guests],
    )
    guest_ids = {row[0] for row in rows}
    return [guest for guest in guests if guest.guest_id in guest_ids]
