"""The simulated cloud's hosts, guests and memory claims, under the scheduler's own rules."""

import bisect
import collections
import dataclasses
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from hitless.orchestrator.driver import Move
from hitless.placement.model import Guest, Host
from hitless.placement.rules import (
    find_occupied_domains,
    find_refusal,
    get_failure_domain,
    get_free_mib,
    rank_destination,
)
from hitless_lab.layout import PlannedGuest, PlannedHost
from hitless_lab.simulator.checker import CapacityChecker
from hitless_lab.simulator.loop import get_time


@dataclasses.dataclass
class SimulatedGuest:
    plan: PlannedGuest
    view: Guest  # What the cloud reports. The dirty rate in it lags the true one.
    host: str
    dirty_mib_per_s: float
    migration_id: str = ""
    _dirtied_mib: float = 0
    _rate_change_time: float = 0

    def get_dirtied_mib(self) -> float:
        """Return the total that the guest has written."""
        return self._dirtied_mib + self.dirty_mib_per_s * (get_time() - self._rate_change_time)

    def set_dirty_rate(self, mib_per_s: float) -> None:
        self._dirtied_mib, self._rate_change_time = self.get_dirtied_mib(), get_time()
        self.dirty_mib_per_s = mib_per_s


class Ledger:
    def __init__(self, checker: CapacityChecker, rack_uplink_mib_per_s: float) -> None:
        self._checker = checker
        self._rack_uplink_mib_per_s = rack_uplink_mib_per_s
        self._revisions: dict[str, int] = {}
        self._ranks: dict[str, list[tuple[bool, int, str]]] = collections.defaultdict(list)
        self._group_hosts: dict[str, list[str]] = collections.defaultdict(list)
        self.plans: dict[str, PlannedHost] = {}
        self.hosts: dict[str, Host] = {}
        self.guests: dict[str, SimulatedGuest] = {}

    def add_host(self, plan: PlannedHost) -> None:
        self._checker.add_host(plan)
        self.plans[plan.name] = plan
        host = Host(plan.name, plan.rack, plan.pool, plan.memory_mib, claimed_mib=0)
        self.hosts[plan.name] = host
        bisect.insort(self._ranks[host.pool], _get_rank(host))
        self.update_host(
            plan.name,
            migration_mib_per_s=plan.migration_mib_per_s,
            rack_uplink_mib_per_s=self._rack_uplink_mib_per_s,
        )

    def update_host(self, name: str, **changes: object) -> None:
        previous, ranks = self.hosts[name], self._ranks[self.hosts[name].pool]
        host = self.hosts[name] = replace(previous, revision=previous.revision + 1, **changes)
        self._revisions[name] = host.revision
        del ranks[bisect.bisect_left(ranks, _get_rank(previous))]
        bisect.insort(ranks, _get_rank(host))

    def list_changed_hosts(self, known_revisions: Mapping[str, int]) -> dict[str, Host | None]:
        changed = self._revisions.items() - known_revisions.items()
        removed = dict.fromkeys(known_revisions.keys() - self._revisions.keys())
        return removed | {name: self.hosts[name] for name, _ in sorted(changed)}

    def add_guest(self, plan: PlannedGuest, *, running: bool) -> SimulatedGuest | None:
        """Place a guest without a host as the scheduler does. Return None if it fits nowhere."""
        view = Guest(
            guest_id=plan.name,
            memory_mib=plan.memory_mib,
            pool=plan.pool,
            group_id=plan.group,
            group_scope=plan.group_scope,
            migratable=plan.migratable,
            handoff=plan.handoff,
            running=running,
            dirty_mib_per_s=plan.dirty_mib_per_s,
            working_set_mib=plan.memory_mib * plan.working_set_ratio,
        )
        if not (host := plan.host or self._schedule(view)):
            return None
        guest = self.guests[plan.name] = SimulatedGuest(plan, view, host, plan.dirty_mib_per_s)
        self.claim(guest, host, "guests")
        return guest

    def update_guest(self, guest: SimulatedGuest, **changes: object) -> None:
        guest.view = view = replace(guest.view, **changes)
        guests = self.hosts[guest.host].guests
        updated = tuple(view if item.guest_id == view.guest_id else item for item in guests)
        self.update_host(guest.host, guests=updated)

    def remove_guest(self, guest: SimulatedGuest) -> None:
        self.release(guest, guest.host)
        del self.guests[guest.plan.name]

    def claim(self, guest: SimulatedGuest, name: str, field: str) -> None:
        """Add `guest` to the host's `guests` or `incoming`."""
        self._checker.observe_claim(guest.plan, name)
        host = self.hosts[name]
        claimed_mib = host.claimed_mib + guest.plan.memory_mib
        self.update_host(
            name, claimed_mib=claimed_mib, **{field: (*getattr(host, field), guest.view)}
        )
        if guest.plan.group:
            self._group_hosts[guest.plan.group].append(name)

    def release(self, guest: SimulatedGuest, name: str) -> None:
        self._checker.observe_release(guest.plan, name)
        host = self.hosts[name]
        self.update_host(
            name,
            claimed_mib=host.claimed_mib - guest.plan.memory_mib,
            guests=_exclude_guest(host.guests, guest),
            incoming=_exclude_guest(host.incoming, guest),
        )
        if guest.plan.group:
            self._group_hosts[guest.plan.group].remove(name)

    def complete_move(self, guest: SimulatedGuest, destination: str) -> None:
        self.release(guest, guest.host)
        host, guest.host = self.hosts[destination], destination
        incoming = _exclude_guest(host.incoming, guest)
        self.update_host(destination, guests=(*host.guests, guest.view), incoming=incoming)

    def can_reserve(
        self, moves: Sequence[Move], cordon: str | None, released_ids: Collection[str] = ()
    ) -> bool:
        if cordon and self.hosts[cordon].incoming:
            return False
        claimed_mib: collections.Counter[str] = collections.Counter()
        planned_domains: dict[str, set[str]] = collections.defaultdict(set)
        for move in moves:
            guest, host = self.guests.get(move.guest_id), self.hosts[move.destination]
            if (
                not guest
                or guest.host != move.source
                or guest.migration_id not in ("", *released_ids)
            ):
                return False
            if not guest.view.running or move.destination in (cordon, move.source):
                return False
            domains = self._find_occupied_domains(guest.view) | planned_domains[guest.plan.group]
            if find_refusal(guest.view, host, get_free_mib(host) - claimed_mib[host.name], domains):
                return False
            claimed_mib[host.name] += guest.plan.memory_mib
            planned_domains[guest.plan.group].add(get_failure_domain(guest.view, host))
        return True

    def _find_occupied_domains(self, guest: Guest) -> set[str]:
        names = self._group_hosts.get(guest.group_id, ())
        return find_occupied_domains(guest, (self.hosts[name] for name in names))

    def _schedule(self, guest: Guest) -> str:
        ranks, domains = self._ranks[guest.pool], self._find_occupied_domains(guest)
        for tier in (False, True):
            for index in range(bisect.bisect_left(ranks, (tier, guest.memory_mib, "")), len(ranks)):
                host = self.hosts[ranks[index][2]]
                if not find_refusal(guest, host, get_free_mib(host), domains):
                    return host.name
        return ""


def _get_rank(host: Host) -> tuple[bool, int, str]:
    return rank_destination(host, get_free_mib(host))


def _exclude_guest(guests: Iterable[Guest], guest: SimulatedGuest) -> tuple[Guest, ...]:
    return tuple(item for item in guests if item.guest_id != guest.plan.name)
