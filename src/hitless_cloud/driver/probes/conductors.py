"""Has one conductor serve an agent's requests about a probe guest.

Agents choose their conductor, and leave one that restarts, so a canary may have none of its own.
"""

import asyncio
import itertools
import time

import msgspec

from hitless.protocol.node_api import NodeApi, NodeRefusedError
from hitless_cloud.driver.probes.context import ProbeContext, ProbeGuest, ProbeRule
from hitless_cloud.driver.probes.measurements import CONDUCTOR_ERRORS, CONDUCTOR_LATENCY
from hitless_cloud.services.checks import PROBE_QUERY, ConductorProbe

_INTERVAL_S = 0.1  # Each probe is four requests.
_SUPPORT_INTERVAL_S = 0.5
_TIMEOUT_S = 3.0
_WRITING_PROBE_PERIOD = 5  # A write takes locks in the ledger.


class _Volume(msgspec.Struct):
    size_gb: int


class _GuestSpec(msgspec.Struct):
    """Like `_Port`, the fields that every release has."""

    memory_mib: int
    address: str
    volume: _Volume


class _Port(msgspec.Struct):
    address: str
    rules: frozenset[ProbeRule]


def matches_guest(reply: bytes, guest: ProbeGuest) -> bool:
    """Whether the desired state in a conductor's `reply` is what was requested of the API."""
    spec = _GuestSpec(guest.memory_mib, guest.address, _Volume(guest.volume_size_gb))
    try:
        state = msgspec.msgpack.decode(reply, type=tuple[_GuestSpec, _Port])
    except msgspec.DecodeError:
        return False
    return state == (spec, _Port(guest.address, guest.rules))


async def supports_probes(nodes: NodeApi, node: str, component: str) -> bool:
    """The schedulers and conductors of hitless 0.1.0 do not."""
    try:
        await nodes.query(node, component, PROBE_QUERY)
    except (ConnectionError, NodeRefusedError):
        return False
    return True


async def probe_conductor(context: ProbeContext, node: str) -> None:
    measurements = context.measurements
    for number in itertools.count():
        if not (residents := list(context.residents.items())):
            await asyncio.sleep(_INTERVAL_S)
            continue
        host, guest = residents[number % len(residents)]
        probe = ConductorProbe(host, guest.id, is_writing=number % _WRITING_PROBE_PERIOD == 0)
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                reply = await context.nodes.query(
                    node, "conductor", PROBE_QUERY, msgspec.msgpack.encode(probe)
                )
        except (TimeoutError, NodeRefusedError):
            if await supports_probes(context.nodes, node, "conductor"):
                measurements.record_outcome(node, CONDUCTOR_ERRORS, has_failed=True)
            else:
                await asyncio.sleep(_SUPPORT_INTERVAL_S)
        else:
            measurements.record_outcome(
                node, CONDUCTOR_ERRORS, has_failed=not matches_guest(reply, guest)
            )
            if not probe.is_writing:  # The wait for the lock is no property of this node.
                measurements.record_latency(node, CONDUCTOR_LATENCY, time.monotonic() - started_at)
        await asyncio.sleep(started_at + _INTERVAL_S - time.monotonic())
