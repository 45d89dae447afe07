"""Observes the cloud in the background, so that a slow cloud does not delay the dashboard."""

import asyncio
import collections
import dataclasses
import functools
import time

from hitless.orchestrator.driver import Member, Node
from hitless.orchestrator.model.status import HostStatus
from hitless.rpc.tasks import TaskSet
from hitless.server.leadership.leader import Term

_MIN_INTERVAL_S = 0.5
_MAX_INTERVAL_S = 10.0
_TIME_SHARE = 0.05  # Of the leader's time, however many dashboards are open.


@dataclasses.dataclass(frozen=True)
class Fleet:
    observed_at: float | None = None  # The start of the observation.
    nodes: list[Node] = dataclasses.field(default_factory=list)
    hosts: list[HostStatus] = dataclasses.field(default_factory=list)
    members: list[Member] = dataclasses.field(default_factory=list)
    copied_mib: dict[str, float] = dataclasses.field(default_factory=dict)  # By migration ID.
    maintained_nodes: frozenset[str] = frozenset()  # They were in maintenance meanwhile.
    error: str = ""  # Why a later observation has failed.

    @functools.cached_property
    def members_by_node(self) -> dict[str, list[Member]]:
        members = collections.defaultdict(list)
        for member in self.members:
            members[member.node].append(member)
        return dict(members)


class FleetObserver:
    def __init__(self) -> None:
        self._fleet = Fleet()
        self._tasks = TaskSet()
        self._refresh: asyncio.Task[None] | None = None
        self._expires_at = 0.0

    async def get_fleet(self, term: Term, timeout_s: float) -> Fleet:
        """Return the previous observation if a due one fails, or takes over `timeout_s`."""
        if (not self._refresh or self._refresh.done()) and time.monotonic() >= self._expires_at:
            self._refresh = self._tasks.spawn(self._refresh_fleet(term))
        if self._refresh and not self._refresh.done():
            await asyncio.wait([self._refresh], timeout=timeout_s)
        return self._fleet

    async def _refresh_fleet(self, term: Term) -> None:
        started_at = time.process_time()
        try:
            self._fleet = await term.run_command(_observe_fleet(term))
        except Exception as error:  # The page shows it, whatever a driver raises.
            self._fleet = dataclasses.replace(self._fleet, error=str(error) or repr(error))
        interval_s = min((time.process_time() - started_at) / _TIME_SHARE, _MAX_INTERVAL_S)
        self._expires_at = time.monotonic() + max(interval_s, _MIN_INTERVAL_S)


async def _observe_fleet(term: Term) -> Fleet:
    state, observed_at = term.orchestrator.state, time.time()
    maintained_nodes, completed = set(state.maintenances), dict(state.completed_releases)
    nodes, members = await term.driver.list_nodes(), await term.driver.list_members()
    hosts = await term.manual.list_hosts(members)
    migrations = await term.driver.list_migrations() if state.migrations else []
    maintained_nodes.update(state.maintenances)
    maintained_nodes.update(
        key[0] for key, _ in state.completed_releases.items() - completed.items()
    )
    copied_mib = {item.move.migration_id: item.copied_mib for item in migrations}
    return Fleet(observed_at, nodes, hosts, members, copied_mib, frozenset(maintained_nodes))
