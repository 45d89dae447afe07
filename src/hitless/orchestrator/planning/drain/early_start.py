"""Starts a drain before all of it can be reserved, if a host that is returning can take the rest.

That host needs no further memory, so it ends its maintenance empty. Only one drain of a pool waits
at a time, and no other starts meanwhile. So only tenants' creates can take that memory first.
"""

from collections.abc import Collection, Iterator, Mapping

from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.model.drain_protocol import DrainContext
from hitless.orchestrator.planning.drain.destinations import DrainPlan, plan_drain
from hitless.orchestrator.planning.drain.fleet import CLAIM_OWNER, Fleet
from hitless.orchestrator.planning.drain.guests import is_path_too_slow
from hitless.orchestrator.planning.drain.links import Link
from hitless.placement.model import Guest, Host
from hitless.placement.rules import get_failure_domain


class EarlyStarts:
    def __init__(self, context: DrainContext, fleet: Fleet) -> None:
        self._context = context
        self._fleet = fleet
        self._emptied_hosts: dict[str, None] = {}  # In maintenance; an ordered set.
        self.waiting_hosts: set[str] = set()  # Some of their guests have no reservation yet.

    def mark_started(self, name: str) -> None:
        self._emptied_hosts[name] = None

    def mark_ended(self, name: str) -> None:
        self._emptied_hosts.pop(name, None)
        self.waiting_hosts.discard(name)

    def list_waiting_pools(self) -> Collection[str]:
        hosts = self._fleet.hosts
        return {hosts[name].pool for name in self.waiting_hosts if name in hosts}

    def iterate_returning_hosts(self, pool: str) -> Iterator[Host]:
        for host in filter(None, map(self._fleet.hosts.get, self._emptied_hosts)):
            if host.name in self.waiting_hosts or host.name in self._context.deferred_hosts:
                continue
            if host.pool == pool and host.cordons in ((UPGRADE_OWNER,), (CLAIM_OWNER,)):
                yield host

    def compute_max_memory_mib(self, pool: str) -> int:
        """Return the size above which no host can start early. It costs no placement."""
        sizes_mib = [host.memory_mib for host in self.iterate_returning_hosts(pool)]
        spare_mib = self._fleet.pools[pool].free_mib - self._fleet.get_reserve_mib(pool)
        return spare_mib + max(sizes_mib) if sizes_mib and spare_mib > 0 else 0

    def plan_start(self, source: Host, backlog_mib: Mapping[Link, float]) -> DrainPlan | None:
        """Return the moves that fit now, or None unless the drain is sure to finish."""
        returning = list(self.iterate_returning_hosts(source.pool))
        if not returning or source.pool in self.list_waiting_pools():
            return None
        plan = plan_drain(self._fleet, source, source.guests, backlog_mib, keeps_reserve=True)
        if not plan.moves or plan.missing_reserve_mib:
            return None
        can_finish = any(self._can_take(host, source, plan.unplaced) for host in returning)
        return plan if can_finish else None

    def _can_take(self, host: Host, source: Host, guests: Collection[Guest]) -> bool:
        return sum(guest.memory_mib for guest in guests) <= host.memory_mib and not any(
            get_failure_domain(guest, host) in self._fleet.find_occupied_domains(guest)
            or self._fleet.refusals.excludes(guest, host)
            or is_path_too_slow(guest, source, host)
            for guest in guests
        )
