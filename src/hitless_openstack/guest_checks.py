"""Finds the guests that ran before a host's maintenance, and have stopped with no request to.

A server's status follows its guest only at a libvirt event or every 10 minutes, and stays ACTIVE if
the domain has vanished. So the host's hypervisor is asked as well.
"""

import asyncio
from collections.abc import Collection

from hitless.orchestrator.driver import Blocker
from hitless_openstack.nova import RUNNING_POWER_STATE, Nova, Server
from hitless_openstack.occupancy import Occupancies

# Concurrent probes. Each occupies a worker of Nova's API for 0.5 s, and larger clouds have more.
_MIN_PROBE_COUNT, _MAX_PROBE_COUNT = 2, 8
_HOSTS_PER_PROBE = 25


class GuestChecks:
    def __init__(self, nova: Nova, occupancies: Occupancies, node_count: int) -> None:
        self._nova = nova
        self._occupancies = occupancies
        probe_count = min(max(node_count // _HOSTS_PER_PROBE, _MIN_PROBE_COUNT), _MAX_PROBE_COUNT)
        self._probe_slots = asyncio.Semaphore(probe_count)

    async def list_running_ids(self, host: str, *, is_up: bool) -> list[str]:
        """A host whose service is down answers no probe, so without `is_up` none is sent."""
        resident = (await self._occupancies.load_occupancy(host)).resident
        servers = [server for server in resident if server.status == "ACTIVE"]
        failures = await asyncio.gather(*(self._find_failure(item, is_up) for item in servers))
        return [server.id for server, failure in zip(servers, failures, strict=True) if not failure]

    async def check_guests(
        self, host: str, server_ids: Collection[str], *, is_up: bool
    ) -> list[Blocker]:
        listed = {server.id: server for server in await self._nova.list_servers(host=host)}

        async def find_failure(server_id: str) -> str:
            server = listed.get(server_id) or await self._nova.find_server(server_id)
            return await self._find_failure(server, is_up and server.host == host) if server else ""

        failures = await asyncio.gather(*map(find_failure, server_ids))
        return [
            Blocker("guest_probe_failed", server_id, f"was running on {host}, and {failure}")
            for server_id, failure in zip(server_ids, failures, strict=True)
            if failure
        ]

    async def _find_failure(self, server: Server, can_probe: bool) -> str:
        if server.is_deleted:
            return ""
        if server.status == "ERROR":
            return "is now ERROR"
        if server.status == "SHUTOFF" or server.task_state == "powering-off":
            # Nova itself stops, in no user's name, a server whose guest it finds dead.
            action = await self._nova.find_last_action(server.id, "stop")
            return "" if action and action.user_id else "has stopped with no user's request"
        if not _should_run(server):
            return ""
        if server.power_state != RUNNING_POWER_STATE:
            return f"now has the power state {server.power_state}"
        if not can_probe:
            return ""
        async with self._probe_slots:
            if await self._nova.is_guest_running(server.id):
                return ""
        current = await self._nova.find_server(server.id)  # Its tenant may have just acted on it.
        if current == server:
            return "its hypervisor no longer runs it"
        return await self._find_failure(current, current.host == server.host) if current else ""


def _should_run(server: Server) -> bool:
    return server.status == "ACTIVE" and server.task_state is None
