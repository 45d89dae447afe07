"""Selects the guests that the orchestrator's driver pings before and after a maintenance."""

from collections.abc import Sequence
from typing import NamedTuple

from hitless.database.client import Database

_RUNNING_GUESTS_SQL = """
SELECT id::text, host(floating_address), rules_revision FROM guests
WHERE state = 'running' AND NOT deleted"""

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
