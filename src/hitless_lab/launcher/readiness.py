"""Waits for the parts of a starting cloud, from the client's network namespace."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Iterable

import httpx

from hitless.cli.client import ApiError
from hitless.database.client import Database
from hitless.protocol.bundle import load_bundle
from hitless_lab.clients import create_api_client, create_operator_client
from hitless_lab.description import LabDescription, LabError, LabNode
from hitless_lab.guests import find_unresponsive_addresses
from hitless_lab.launcher.bundles import get_bundle_path

# A poll's interval is this share of the wait so far, within these bounds.
_POLL_INTERVAL_RATIO, _MIN_POLL_INTERVAL_S, _MAX_POLL_INTERVAL_S = 0.03, 0.03, 0.5
# A heartbeat session stores no time for a member, but drops one that was silent for 5 s.
_RECENT_MEMBERS_SQL = """
SELECT node, component FROM member_status LEFT JOIN heartbeats USING (incarnation)
WHERE (NOT exited AND received_at > now() - make_interval(secs => $1)) OR (reachable AND $1 > 6)"""


async def wait_until_resolved(get_problem: Callable[[], Awaitable[str]], timeout_s: float) -> None:
    """Return once `get_problem` returns "". Raises LabError with the last problem."""
    started_at = time.monotonic()
    while True:
        try:
            problem = await get_problem()
        except (OSError, httpx.HTTPError, ApiError) as error:
            problem = f"{get_problem.__name__} failed with {type(error).__name__}: {error}"
        if not problem:
            return
        if (elapsed_s := time.monotonic() - started_at) >= timeout_s:
            raise LabError(f"the lab is not ready after {timeout_s:.0f} s: {problem}")
        interval_s = max(_POLL_INTERVAL_RATIO * elapsed_s, _MIN_POLL_INTERVAL_S)
        await asyncio.sleep(min(interval_s, _MAX_POLL_INTERVAL_S))


def _format_subjects(subjects: Collection[str], statement: str) -> str:
    return f"{len(subjects)} {statement}: {', '.join(sorted(subjects)[:8])}" if subjects else ""


async def wait_for_members(
    description: LabDescription, nodes: Iterable[LabNode], timeout_s: float
) -> None:
    """Wait until each component of `nodes` has sent a heartbeat since this call began."""
    bundle_path = get_bundle_path(description, description.scenario.upgrade.releases[0])
    manifest = load_bundle(bundle_path, description.release_key).manifest
    missing = {f"{n.name}/{item.name}" for n in nodes for item in manifest.get_components(n.role)}
    started_at = time.monotonic()

    async def check_members() -> str:
        rows = await database.fetch(_RECENT_MEMBERS_SQL, time.monotonic() - started_at)
        missing.difference_update(f"{row['node']}/{row['component']}" for row in rows)
        return _format_subjects(missing, "members send no heartbeat")

    database = Database(description.database)
    try:
        await wait_until_resolved(check_members, timeout_s)
    finally:
        await database.close()


async def wait_for_services(description: LabDescription, timeout_s: float) -> None:
    """Wait until each replica streams, the members are registered, and each proxy answers.

    Only machine 0 waits for the members of other machines.
    """
    control_nodes = description.get_nodes("control")

    async def check_database() -> str:
        rows = await database.fetch("SELECT application_name FROM pg_stat_replication")
        missing_count = len(control_nodes) - 1 - len(rows)
        return f"{missing_count} database replicas do not stream" if missing_count > 0 else ""

    async def check_api() -> str:
        for url in (*(f"https://{n.addresses['public']}" for n in control_nodes), ""):
            (await api.get(f"{url}/health/database")).raise_for_status()
        return ""

    database = Database(description.database)
    try:
        await wait_until_resolved(check_database, timeout_s)
    finally:
        await database.close()
    nodes = description.get_local_nodes() if description.machine else description.nodes
    await wait_for_members(description, nodes, timeout_s)
    async with create_api_client(description) as api:
        await wait_until_resolved(check_api, timeout_s)


async def wait_for_guests(description: LabDescription, timeout_s: float) -> None:
    unresponsive = {guest.floating_address for guest in description.guests}

    async def check_guests() -> str:
        unresponsive.intersection_update(await find_unresponsive_addresses(unresponsive))
        return _format_subjects(unresponsive, "guests do not answer")

    await wait_until_resolved(check_guests, timeout_s)


async def wait_for_orchestrator(description: LabDescription, timeout_s: float) -> None:
    async with create_operator_client(description, retry_timeout_s=1) as client:

        async def check_orchestrator() -> str:
            await client.get_status()
            return ""

        await wait_until_resolved(check_orchestrator, timeout_s)
