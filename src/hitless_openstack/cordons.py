"""Cordons, as disabled compute services that have finished their work."""

import asyncio
import collections
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.cordons import (
    FAILURE_OWNER,
    OPERATOR_OWNER,
)
from hitless.protocol.node_api import StaleEpochError
from hitless_openstack.nova import Nova, Server, Service
from hitless_openstack.occupancy import Occupancies
from hitless_openstack.server_holds import ServerHolds
from hitless_openstack.state import StateStore

DISABLED_REASON = "cordoned by hitless"
SETTLE_TIMEOUT_S = 300.0
# A build that has had no host for this long is not between the scheduler's choice and its claim.
SCHEDULING_TIMEOUT_S = 60.0
WATCH_INTERVAL_S = 5.0
_POLL_INTERVAL_S = 0.5
_MANUAL_OWNERS = {OPERATOR_OWNER, FAILURE_OWNER}  # `host uncordon` removes them.


def _describe_task(server: Server) -> str:
    return f"server {server.id} is still {server.task_state or server.status}"


def _has_task(server: Server) -> bool:
    """A build has no task state just after its claim, nor a delete in its last seconds."""
    is_idle = server.task_state in (None, "migrating")
    return not is_idle or server.is_deleted or server.status == "BUILD"


def _can_receive_servers(service: Service) -> bool:
    """Nova itself enables a service that it has disabled, once libvirtd answers again."""
    return service.status == "enabled" or (service.disabled_reason or "").startswith("AUTO: ")


class Cordons:
    def __init__(
        self, nova: Nova, store: StateStore, occupancies: Occupancies, holds: ServerHolds
    ) -> None:
        self._nova = nova
        self._store = store
        self._occupancies = occupancies
        self._holds = holds
        self._host_mutexes: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._scheduling_deadlines: dict[str, float] = {}  # By the ID of a build with no host.

    async def cordon(self, host: str, owner: str) -> None:
        """Disable the service, and wait for the work that nova-compute would lose in a restart."""
        async with self._host_mutexes[host]:
            async with self._store.edit() as state:
                state.cordons[host] = sorted({*state.cordons.get(host, ()), owner})
            has_service = await self._disable_service(host)
        if has_service:
            await self._wait_for_tasks(host)

    async def enforce_cordons(self, services: Iterable[Service]) -> None:
        """Disable those of the compute `services` that were enabled despite their cordon."""
        for service in services:
            if service.host in self._store.state.cordons and _can_receive_servers(service):
                async with self._host_mutexes[service.host]:
                    async with self._store.edit() as state:  # A superseded leader fails here.
                        is_cordoned = service.host in state.cordons
                    if is_cordoned:
                        await self._disable_service(service.host)

    async def watch_cordons(self) -> None:
        """An idle leader loads no host. Returns once it is superseded."""
        with contextlib.suppress(StaleEpochError):
            while True:
                await asyncio.sleep(WATCH_INTERVAL_S)
                if self._store.state.cordons:
                    with contextlib.suppress(ConnectionError, BlockedError):
                        await self.enforce_cordons(await self._nova.list_compute_services(""))

    async def _disable_service(self, host: str) -> bool:
        """Return whether `host` has a compute service."""
        services = await self._nova.list_compute_services(host)
        for service in filter(_can_receive_servers, services):
            fields = {"status": "disabled", "disabled_reason": DISABLED_REASON}
            await self._nova.update_service(service, fields)
        return bool(services)

    async def uncordon(self, host: str, owner: str) -> None:
        """A service that was disabled for another reason stays disabled."""
        async with self._host_mutexes[host]:
            async with self._store.edit() as state:
                if owners := [item for item in state.cordons.pop(host, ()) if item != owner]:
                    state.cordons[host] = owners
            for service in await self._nova.list_compute_services(host):
                if not owners and service.disabled_reason == DISABLED_REASON:
                    await self._nova.update_service(service, {"status": "enabled"})
        # A leader can crash before `finish_restart`. An operator can uncordon during a switch.
        if owner not in _MANUAL_OWNERS and _MANUAL_OWNERS.issuperset(owners):
            await self.finish_restart(host)

    async def prepare_restart(self, host: str) -> None:
        """Delay new actions on the servers of `host`, and wait for every task and migration."""
        held_ids: set[str] = set()
        may_be_restarting = await self._holds.has_holds(host)  # After a takeover or a resume.

        async def list_tasks() -> list[str]:
            occupancy = await self._occupancies.load_occupancy(host)
            while server_ids := {server.id for server in occupancy.resident} - held_ids:
                held_ids.update(server_ids)
                await self._holds.hold_servers(host, server_ids)
                await self._wait_for_forwarded_requests(host)
                occupancy = await self._occupancies.load_occupancy(host)
            if not any(s.state == "up" for s in await self._nova.list_compute_services(host)):
                return []  # Only the restart can end the tasks of a service that is down.
            busy = [s for s in occupancy.resident if s.task_state or _has_task(s)]
            return [
                *map(_describe_task, busy + occupancy.arriving),
                *(f"server {key} is still migrating" for key in occupancy.departing_ids),
            ]

        try:
            await _wait_until_empty(host, list_tasks)
        except BlockedError:
            await self.finish_restart(host)
            raise
        except ConnectionError:
            if not may_be_restarting:
                await self.finish_restart(host)
            raise

    async def finish_restart(self, host: str) -> None:
        await self._holds.release_servers(host)

    async def _wait_for_forwarded_requests(self, host: str) -> None:
        """A request that has preceded the hold may not have set its server's task state yet."""
        requests = await self._holds.list_forwarded_requests()

        async def list_requests() -> list[str]:
            requests.intersection_update(await self._holds.list_forwarded_requests())
            return [f"nova-api has not answered {len(requests)} earlier requests"] * bool(requests)

        await _wait_until_empty(host, list_requests)

    async def _wait_for_tasks(self, host: str) -> None:
        # The scheduler may have chosen this host for a build that has no allocation yet.
        build_ids = {server.id for server in await self._nova.list_servers(status="BUILD")}

        async def list_tasks() -> list[str]:
            unplaced = await self._list_unplaced_builds() if build_ids else []
            occupancy = await self._occupancies.load_occupancy(host)
            own_ids = {move.guest_id for move in self._store.state.list_moves()}
            servers = [
                *filter(_has_task, occupancy.resident),
                *(server for server in occupancy.arriving if server.id not in own_ids),
                *(server for server in unplaced if server.id in build_ids),
            ]
            return [_describe_task(server) for server in servers]

        await _wait_until_empty(host, list_tasks)

    async def _list_unplaced_builds(self) -> list[Server]:
        builds = [s for s in await self._nova.list_servers(status="BUILD") if s.host is None]
        now = time.monotonic()
        self._scheduling_deadlines = {
            server.id: self._scheduling_deadlines.get(server.id, now + SCHEDULING_TIMEOUT_S)
            for server in builds
        }
        return [server for server in builds if now < self._scheduling_deadlines[server.id]]


async def _wait_until_empty(host: str, list_tasks: Callable[[], Awaitable[list[str]]]) -> None:
    deadline = time.monotonic() + SETTLE_TIMEOUT_S
    while tasks := await list_tasks():
        if time.monotonic() > deadline:
            raise BlockedError(Blocker("step_failed", host, tasks[0]))
        await asyncio.sleep(_POLL_INTERVAL_S)
