"""Claims a migration's destination in Placement, or tells the drain planner why it cannot."""

import collections
from collections.abc import Mapping, Sequence
from http import HTTPStatus

from hitless.orchestrator.driver import (
    BlockedError,
    Blocker,
    DestinationRefusal,
    Migration,
    Move,
    ReservationRefusedError,
)
from hitless_openstack.client import RequestRefusedError
from hitless_openstack.hosts import Hosts
from hitless_openstack.nova import Nova, Resources, ServerGroup
from hitless_openstack.occupancy import get_reservation_id
from hitless_openstack.providers import Providers
from hitless_openstack.state import StateStore


class Reservations:
    def __init__(self, nova: Nova, store: StateStore, hosts: Hosts, providers: Providers) -> None:
        self._nova = nova
        self._store = store
        self._hosts = hosts
        self._providers = providers
        # By guest ID, until its next reservation: the hosts that a soft policy has refused.
        self._avoided_hosts: dict[str, frozenset[str]] = {}

    async def reserve(self, moves: Sequence[Move]) -> bool:
        """Return False after a race that a new plan avoids."""
        demands = {}
        for move in moves:
            if (resources := await self._find_resources(move)) is None:
                return False
            demands[move] = resources
        refusals = self._check_host_limits(moves) or await self._check_traits(demands)
        if refusals := refusals or await self._check_soft_anti_affinity(demands):
            raise ReservationRefusedError(*refusals)
        claims = {
            get_reservation_id(move): await self._build_claim(move, resources)
            for move, resources in demands.items()
        }
        # Recorded first, so that a claim is never left without a record that releases it.
        async with self._store.edit() as state:
            for move in moves:
                state.migrations.setdefault(move.migration_id, Migration(move, "reserved"))
        try:
            if claims:
                await self._nova.set_allocations(claims)
        except RequestRefusedError as error:
            async with self._store.edit() as state:
                for move in moves:
                    del state.migrations[move.migration_id]
            if error.status_code != HTTPStatus.CONFLICT:
                raise
            if refusals := await self._check_capacity(demands):
                raise ReservationRefusedError(*refusals) from None
            return False
        for move in moves:
            self._avoided_hosts.pop(move.guest_id, None)
        return True

    async def _find_resources(self, move: Move) -> Resources | None:
        """Return what the guest uses on its source, or None if it is leaving or has left."""
        allocations = (await self._nova.get_allocations(move.guest_id))["allocations"]
        if source := allocations.get(await self._providers.get_id(move.source)):
            return dict(source["resources"])
        server = await self._nova.find_server(move.guest_id)
        if server and server.host == move.source and not (server.task_state or server.is_deleted):
            detail = (
                f"has no allocation on its host {move.source}:"
                " run `nova-manage placement heal_allocations`"
            )
            raise BlockedError(Blocker("step_failed", move.guest_id, detail))
        return None

    async def _build_claim(self, move: Move, resources: Resources) -> dict[str, object]:
        destination_id = await self._providers.get_id(move.destination)
        previous = await self._nova.get_allocations(get_reservation_id(move))
        return {
            "allocations": {destination_id: {"resources": resources}},
            # Not the tenant's project, whose quota it would count against.
            "project_id": "hitless",
            "user_id": "hitless",
            "consumer_generation": previous.get("consumer_generation"),
        }

    async def _find_unsuitable_hosts(self, move: Move, resources: Resources) -> frozenset[str]:
        traits = self._hosts.latest_traits.get(move.guest_id, ())
        return self._providers.find_other_hosts(await self._nova.list_candidates(resources, traits))

    async def _check_traits(self, demands: Mapping[Move, Resources]) -> list[DestinationRefusal]:
        """Placement checks only the amounts of a claim."""
        refusals = []
        for move, resources in demands.items():
            if traits := self._hosts.latest_traits.get(move.guest_id):
                hosts = await self._find_unsuitable_hosts(move, resources)
                if move.destination in hosts:
                    detail = f"{move.destination} is no allocation candidate for {','.join(traits)}"
                    refusals.append(DestinationRefusal(move.guest_id, hosts, detail))
        return refusals

    async def _check_capacity(self, demands: Mapping[Move, Resources]) -> list[DestinationRefusal]:
        """Placement refuses all claims together, so find those that do not fit."""
        refusals = []
        free: dict[str, collections.Counter[str]] = {}  # By destination.
        full_hosts = {
            move: await self._find_unsuitable_hosts(move, item) for move, item in demands.items()
        }
        # The guests with the fewest other hosts keep their destination.
        for move in sorted(demands, key=lambda item: -len(full_hosts[item])):
            host, resources = move.destination, demands[move]
            if host not in free:
                provider_id = await self._providers.get_id(host)
                free[host] = collections.Counter(await self._nova.get_capacities(provider_id))
                free[host].subtract(await self._nova.get_usages(provider_id))
            missing = {name: count for name, count in resources.items() if count > free[host][name]}
            if missing or host in full_hosts[move]:  # The latter also covers `max_unit`.
                amounts = ", ".join(f"{k}={v}" for k, v in (missing or resources).items())
                detail = f"Placement has no capacity for {amounts} on {host}"
                refusals.append(
                    DestinationRefusal(move.guest_id, full_hosts[move] | {host}, detail)
                )
            else:
                free[host].subtract(resources)
        return refusals

    def _count_members(self, group: ServerGroup) -> collections.Counter[str]:
        """Return the number of members on each host, with those that are moving there."""
        member_ids = set(group.members)
        return collections.Counter(
            name
            for name, host in self._hosts.latest.items()
            for guest in host.guests + host.incoming
            if guest.guest_id in member_ids
        )

    def _check_host_limits(self, moves: Sequence[Move]) -> list[DestinationRefusal]:
        refusals = []
        counts: dict[str, collections.Counter[str]] = {}  # By group ID.
        for move in moves:
            group = self._hosts.latest_groups.get(move.guest_id)
            is_repeated = move.migration_id in self._store.state.migrations
            if group is None or is_repeated or (limit := group.host_limit or 1) == 1:
                continue
            if group.id not in counts:
                counts[group.id] = self._count_members(group)
            if counts[group.id][move.destination] < limit:
                counts[group.id][move.destination] += 1
            else:
                full_hosts = frozenset(h for h, count in counts[group.id].items() if count >= limit)
                detail = f"group {group.id} has max_server_per_host={limit} on {move.destination}"
                refusals.append(DestinationRefusal(move.guest_id, full_hosts, detail))
        return refusals

    async def _check_soft_anti_affinity(
        self, demands: Mapping[Move, Resources]
    ) -> list[DestinationRefusal]:
        """Refuse a host that has a member of the guest's group, if one without any has capacity.

        Nova applies a soft policy as a weight, which has no effect on a requested host.
        """
        hosts = self._hosts.latest
        occupied: dict[str, set[str]] = {}  # Hosts, by group ID.
        conflicts = []
        for move in demands:
            group = self._hosts.latest_groups.get(move.guest_id)
            if group is None or group.policy != "soft-anti-affinity":
                continue
            if group.id not in occupied:
                occupied[group.id] = set(self._count_members(group))
            # The planner repeats a refused destination only if it can use no other.
            if move.destination in occupied[group.id] - self._avoided_hosts.get(
                move.guest_id, set()
            ):
                conflicts.append((move, group.id))
            occupied[group.id].add(move.destination)
        refusals = []
        promised: set[str] = set()  # Each alternative justifies one refusal.
        open_hosts = {n for n, host in hosts.items() if self._hosts.is_host(n) and not host.cordons}
        for move, group_id in conflicts:
            full_hosts = await self._find_unsuitable_hosts(move, demands[move])
            usable_hosts = {n for n in open_hosts if hosts[n].pool == hosts[move.source].pool}
            usable_hosts -= full_hosts | self._list_failed_destinations(move.guest_id)
            if alternatives := usable_hosts - occupied[group_id] - promised:
                promised.add(min(alternatives))
                detail = f"{move.destination} has a member of soft-anti-affinity group {group_id}"
                refused_hosts = full_hosts | occupied[group_id]
                refused_hosts |= self._avoided_hosts.get(move.guest_id, set())
                self._avoided_hosts[move.guest_id] = refused_hosts
                refusals.append(
                    DestinationRefusal(move.guest_id, refused_hosts, detail, is_preference=True)
                )
        return refusals

    def _list_failed_destinations(self, guest_id: str) -> set[str]:
        return {
            item.move.destination
            for item in self._store.state.migrations.values()
            if (item.move.guest_id, item.reason) == (guest_id, "failed")
        }
