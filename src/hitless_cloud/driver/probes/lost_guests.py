"""Counts the guests that should run on a host, and that its hypervisor has ceased to know.

A guest that its tenant stops stays known as exited, so no tenant can cause this.
"""

import asyncio
import contextlib

import msgspec

from hitless.protocol.node_api import NodeRefusedError
from hitless_cloud.driver.probes.context import ProbeContext
from hitless_cloud.driver.probes.measurements import LOST_GUESTS
from hitless_cloud.services.checks import GUESTS_QUERY, STOPPED_GUEST, CheckReply, find_stopped_ids

_INTERVAL_S = 1.0


async def count_lost_guests(context: ProbeContext, host: str) -> None:
    counted_ids: set[str] | None = None  # Begins with those that were lost before the observation.
    previous_ids: set[str] = set()
    while True:
        with contextlib.suppress(ConnectionError, NodeRefusedError):
            reply = await context.nodes.query(host, "compute_agent", GUESTS_QUERY)
            problems = msgspec.msgpack.decode(reply, type=CheckReply).problems
            absent_ids = find_stopped_ids(problems, "absent")
            if counted_ids is not None:
                # A guest whose deletion overlaps a query is absent in that reply only.
                lost_ids = (absent_ids & previous_ids) - counted_ids
                context.measurements.record_counts(host, LOST_GUESTS, 1, len(lost_ids))
                counted_ids |= lost_ids
            elif all(
                map(STOPPED_GUEST.fullmatch, problems)
            ):  # An agent without a state lists no guests.
                counted_ids = set(absent_ids)
            previous_ids = absent_ids
        await asyncio.sleep(_INTERVAL_S)
