"""Asks one scheduler for a placement that anti-affinity forbids."""

import asyncio
import random

from hitless_cloud.driver.probes.api import ApiProber
from hitless_cloud.driver.probes.conductors import supports_probes
from hitless_cloud.driver.probes.context import ProbeContext
from hitless_cloud.driver.probes.measurements import PLACEMENT_VIOLATIONS
from hitless_cloud.services.store import probes

_INTERVAL_S = 1.0
_IS_PLACED_SQL = "SELECT host IS NOT NULL FROM guests WHERE id = $1"


async def probe_anti_affinity(context: ProbeContext, api: ApiProber, scheduler: str) -> None:
    """A guest of a resident's group requests that resident's host, and must stay pending."""
    residents = [item for item in context.residents.items() if item[1].group_id]
    if not (residents and await supports_probes(context.nodes, scheduler, "scheduler")):
        return
    host, resident = random.choice(residents)
    if not (guest := await api.create_server(memory_mib=1, group_id=resident.group_id)):
        return
    try:
        async with context.open_change() as connection:
            await probes.request_placement(connection, guest.id, host, scheduler)
        is_placed = False
        while not is_placed:
            await asyncio.sleep(_INTERVAL_S)
            is_placed = await context.database.fetch_value(_IS_PLACED_SQL, guest.id)
            if is_placed is None or context.residents.get(host) is not resident:
                return
            context.measurements.record_outcome(
                scheduler, PLACEMENT_VIOLATIONS, has_failed=is_placed
            )
    finally:
        api.server_ids.discard(guest.id)
