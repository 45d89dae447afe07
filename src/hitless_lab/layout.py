"""The seeded, pure expansion of a scenario into hosts, racks and placed guests."""

import dataclasses
import itertools
import random
from collections import defaultdict
from collections.abc import Sequence
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from hitless_lab.scenario import AntiAffinityGroups, Scenario, ScenarioError
from hitless_lab.scenario_faults import AddedHost
from hitless_lab.scenario_traffic import Traffic

T = TypeVar("T")


class PlannedHost(msgspec.Struct, frozen=True):
    name: str
    rack: str
    pool: str
    memory_mib: int
    migration_mib_per_s: float
    reboot_duration_s: float
    reboot_required: bool


class PlannedGuest(msgspec.Struct, frozen=True):
    name: str  # Unique: "guest-7", or "cache-0" for a named guest.
    memory_mib: int
    pool: str
    dirty_mib_per_s: float
    working_set_ratio: float
    connection_count: int
    disk_writes_per_s: float
    host: str = ""
    named_guest: str = ""  # The `name` of its `named_guests` entry. Churn never deletes these.
    migratable: bool = True
    handoff: bool = True
    busy_s: float = 0
    idle_s: float = 0
    idle_mib_per_s: float = 0
    tenant_index: int = 0
    group: str = ""
    group_scope: Literal["host", "rack"] = "host"
    volume_size_gb: int = 1
    flow_rule_count: int = 5
    traffic: Traffic | None = None
    coarse_probes: bool = False
    resident_ratio: float = 1
    writes_randomly: bool = False
    changed_word_count: int = 512


class Layout(msgspec.Struct, frozen=True):
    hosts: tuple[PlannedHost, ...]
    guests: tuple[PlannedGuest, ...]


def expand_scenario(scenario: Scenario) -> Layout:
    """The same scenario gives the same layout. Raises ScenarioError if the guests do not fit."""
    generator = random.Random(f"layout-{scenario.seed}")
    hosts = _expand_hosts(scenario)
    guests = _expand_named_guests(scenario, hosts) + _expand_sizes(scenario, generator)
    guests = _assign_attributes(scenario, guests, generator)
    _assign_groups(scenario, hosts, guests, generator)
    placement = _Placement(hosts, guests, generator)
    for pool in sorted({guest.pool for guest in guests}):
        placement.place_pool(pool, scenario.fleet.host_fill_ratio_range)
    return Layout(tuple(hosts), tuple(guests))


def plan_added_host(scenario: Scenario, index: int, host: AddedHost) -> PlannedHost:
    return PlannedHost(
        name=f"host-{index}",
        rack=f"rack-{host.rack}",
        pool=host.pool,
        memory_mib=host.memory_mib,
        migration_mib_per_s=scenario.migration.host_mib_per_s,
        reboot_duration_s=scenario.fleet.reboot_duration_s,
        reboot_required=False,
    )


def _expand_hosts(scenario: Scenario) -> list[PlannedHost]:
    fleet = scenario.fleet
    rack_sizes = [rack.host_count for rack in fleet.racks for _ in range(rack.count)]
    racks = [i for i, size in enumerate(rack_sizes or [fleet.host_count]) for _ in range(size)]
    classes = [item for item in fleet.host_classes for _ in range(item.count)]
    return [
        PlannedHost(
            name=f"host-{index}",
            rack=f"rack-{rack}",
            pool=item.pool,
            memory_mib=item.memory_mib,
            migration_mib_per_s=item.migration_mib_per_s or scenario.migration.host_mib_per_s,
            reboot_duration_s=_get_override(item.reboot_duration_s, fleet.reboot_duration_s),
            reboot_required=any(low <= index <= high for low, high in fleet.reboot_required_ranges),
        )
        for index, (rack, item) in enumerate(zip(racks, classes, strict=True))
    ]


def _get_override(value: T | None, default: T) -> T:
    return default if value is None else value


def _expand_named_guests(scenario: Scenario, hosts: list[PlannedHost]) -> list[PlannedGuest]:
    defaults = scenario.guests
    guests = []
    for item in defaults.named_guests:
        for number, index in enumerate(index for index in item.hosts for _ in range(item.count)):
            if index >= len(hosts):
                raise ScenarioError(f"named guest {item.name}: host {index} does not exist")
            host = hosts[index]
            if item.pool not in (None, host.pool):
                raise ScenarioError(
                    f"named guest {item.name} has pool={item.pool!r}, "
                    f"but {host.name} is in pool {host.pool!r}"
                )
            guest = PlannedGuest(
                name=f"{item.name}-{number}",
                memory_mib=item.memory_mib,
                pool=host.pool,
                dirty_mib_per_s=item.dirty_mib_per_s,
                working_set_ratio=item.working_set_ratio,
                connection_count=_get_override(item.connection_count, defaults.connection_count),
                disk_writes_per_s=_get_override(item.disk_writes_per_s, defaults.disk_writes_per_s),
                host=host.name,
                named_guest=item.name,
                group=f"named-{item.group}" if item.group else "",
                group_scope=item.group_scope,
                migratable=item.migratable,
                handoff=item.handoff,
                busy_s=item.busy_s,
                idle_s=item.idle_s,
                idle_mib_per_s=item.idle_mib_per_s,
                traffic=item.traffic,
                coarse_probes=item.coarse_probes,
                resident_ratio=item.resident_ratio,
                writes_randomly=item.writes_randomly,
                changed_word_count=item.changed_word_count,
            )
            guests.append(guest)
    return guests


def _expand_sizes(scenario: Scenario, generator: random.Random) -> list[PlannedGuest]:
    defaults = scenario.guests
    sizes = [size for size in defaults.sizes for _ in range(size.count)]
    rates = _apportion([(rate, rate.share) for rate in defaults.dirty_rates], len(sizes), generator)
    first_number = defaults.guest_count - len(sizes)
    return [
        PlannedGuest(
            name=f"guest-{number}",
            memory_mib=size.memory_mib,
            pool=size.pool,
            dirty_mib_per_s=rate.mib_per_s,
            working_set_ratio=rate.working_set_ratio,
            connection_count=defaults.connection_count,
            disk_writes_per_s=defaults.disk_writes_per_s,
            migratable=size.migratable,
            handoff=size.handoff,
        )
        for number, (size, rate) in enumerate(zip(sizes, rates, strict=True), first_number)
    ]


def _apportion(weights: Sequence[tuple[T, float]], count: int, generator: random.Random) -> list[T]:
    """Return `count` values in random order, each as often as its weight says."""
    total = sum(weight for _, weight in weights)
    values: list[T] = []
    bounds = itertools.accumulate(weight for _, weight in weights)
    for (value, _), bound in zip(weights, bounds, strict=True):
        values += [value] * (round(count * bound / total) - len(values))
    generator.shuffle(values)
    return values


def _assign_attributes(
    scenario: Scenario, guests: list[PlannedGuest], generator: random.Random
) -> list[PlannedGuest]:
    volume_weights = [(item.size_gb, item.count) for item in scenario.guests.volume_sizes]
    rule_weights = [(item.count, item.share) for item in scenario.guests.flow_rules_per_guest]
    tenant_weights = [(index, 1) for index in range(scenario.api.tenant_count)]
    volumes, rules, tenants = (
        _apportion(weights, len(guests), generator)
        for weights in (volume_weights, rule_weights, tenant_weights)
    )
    named_counts = {item.name: item.flow_rule_count for item in scenario.guests.named_guests}
    return [
        replace(
            guest,
            volume_size_gb=size_gb,
            flow_rule_count=_get_override(named_counts.get(guest.named_guest), rule_count),
            tenant_index=tenant,
        )
        for guest, size_gb, rule_count, tenant in zip(guests, volumes, rules, tenants, strict=True)
    ]


def _get_domain(host: PlannedHost, scope: str) -> str:
    return host.rack if scope == "rack" else host.name


def _assign_groups(
    scenario: Scenario,
    hosts: list[PlannedHost],
    guests: list[PlannedGuest],
    generator: random.Random,
) -> None:
    ungrouped: dict[str, list[int]] = defaultdict(list)
    for index in generator.sample(range(len(guests)), len(guests)):
        if not guests[index].named_guest:
            ungrouped[guests[index].pool].append(index)
    tenants = {guest.group: guest.tenant_index for guest in guests if guest.group}
    guests[:] = [replace(g, tenant_index=tenants[g.group]) if g.group else g for g in guests]
    numbers = itertools.count()
    for item in scenario.guests.anti_affinity_groups:
        if item.named_guest:
            groups = [[i for i, g in enumerate(guests) if g.named_guest == item.named_guest]]
        else:
            groups = _draw_groups(item, hosts, ungrouped, generator)
        for members in groups:
            name, tenant_index = f"group-{next(numbers)}", guests[members[0]].tenant_index
            for index in members:
                if guests[index].group:
                    raise ScenarioError(f"guest {guests[index].name} is in two groups")
                guests[index] = replace(
                    guests[index], group=name, group_scope=item.scope, tenant_index=tenant_index
                )


def _draw_groups(
    item: AntiAffinityGroups,
    hosts: list[PlannedHost],
    ungrouped: dict[str, list[int]],
    generator: random.Random,
) -> list[list[int]]:
    size = item.member_count or 1
    domain_counts = {
        pool: len({_get_domain(host, item.scope) for host in hosts if host.pool == pool})
        for pool in ungrouped
    }
    groups = []
    for _ in range(item.group_count):
        pools = [p for p in ungrouped if min(domain_counts[p], len(ungrouped[p])) >= size]
        if not pools:
            raise ScenarioError(
                f"anti-affinity group with member_count={size}: no pool has that many "
                f"{item.scope}s and ungrouped guests"
            )
        # A group that spans a whole pool could never be drained.
        pools = [pool for pool in pools if domain_counts[pool] > size] or pools
        (pool,) = generator.choices(pools, [len(ungrouped[pool]) for pool in pools])
        groups.append([ungrouped[pool].pop() for _ in range(size)])
    return groups


@dataclasses.dataclass
class _HostUsage:
    host: PlannedHost
    used_mib: int = 0
    target_mib: float = 0


class _Placement:
    """Sets `host` on each of `guests`, in place."""

    def __init__(
        self, hosts: list[PlannedHost], guests: list[PlannedGuest], generator: random.Random
    ) -> None:
        self._usages = {host.name: _HostUsage(host) for host in hosts}
        self._guests = guests
        self._generator = generator
        self._occupied_domains: set[tuple[str, str]] = set()

    def place_pool(self, pool: str, fill_range: tuple[float, float] | None) -> None:
        usages = [usage for usage in self._usages.values() if usage.host.pool == pool]
        indexes = [index for index, guest in enumerate(self._guests) if guest.pool == pool]
        demand_mib = sum(self._guests[index].memory_mib for index in indexes)
        capacity_mib = sum(usage.host.memory_mib for usage in usages)
        if demand_mib > capacity_mib:
            raise ScenarioError(
                f"the guests of pool {pool!r} need {demand_mib} MiB, "
                f"but its {len(usages)} hosts have {capacity_mib} MiB"
            )
        self._draw_targets(usages, demand_mib, fill_range or (0, 0))

        def get_priority(index: int) -> tuple[bool, int, bool]:
            guest = self._guests[index]
            return not guest.host, -guest.memory_mib, not guest.group

        for _, batch in itertools.groupby(sorted(indexes, key=get_priority), get_priority):
            candidates = list(usages)
            for index in batch:
                guest = self._guests[index]
                usage = self._usages.get(guest.host) or self._draw_host(guest, candidates)
                self._assign_host(index, usage or self._find_emptiest_host(guest, usages))

    def _draw_targets(
        self, usages: list[_HostUsage], demand_mib: int, fill_range: tuple[float, float]
    ) -> None:
        """Draw a fill ratio for each host, then move all toward a bound until the mean is right."""
        ratios = [self._generator.uniform(*fill_range) for _ in usages]
        capacity_mib = sum(usage.host.memory_mib for usage in usages)
        mean = demand_mib / capacity_mib
        drawn_mib = sum(r * usage.host.memory_mib for r, usage in zip(ratios, usages, strict=True))
        drawn_mean = drawn_mib / capacity_mib
        bound = max(fill_range[1], mean) if mean > drawn_mean else min(fill_range[0], mean)
        weight = (mean - drawn_mean) / (bound - drawn_mean) if bound != drawn_mean else 0
        for ratio, usage in zip(ratios, usages, strict=True):
            usage.target_mib = (ratio + weight * (bound - ratio)) * usage.host.memory_mib

    def _draw_host(self, guest: PlannedGuest, candidates: list[_HostUsage]) -> _HostUsage | None:
        """Return the roomier of two random hosts below their targets. Prunes `candidates`."""
        drawn: list[_HostUsage] = []
        while candidates and len(drawn) < 2:
            index = self._generator.randrange(len(candidates))
            if candidates[index].used_mib + guest.memory_mib <= candidates[index].target_mib:
                drawn.append(candidates[index])
            else:
                candidates[index] = candidates[-1]
                candidates.pop()
        allowed = [usage for usage in drawn if self._can_place(guest, usage)]
        return max(allowed, key=lambda usage: usage.target_mib - usage.used_mib, default=None)

    def _find_emptiest_host(self, guest: PlannedGuest, usages: list[_HostUsage]) -> _HostUsage:
        sample = self._generator.sample(usages, min(len(usages), 64))
        for group in (sample, usages):
            if allowed := [usage for usage in group if self._can_place(guest, usage)]:
                return max(allowed, key=lambda usage: usage.target_mib - usage.used_mib)
        raise ScenarioError(f"{_describe_guest(guest)} fits on no host of pool {guest.pool!r}")

    def _can_place(self, guest: PlannedGuest, usage: _HostUsage) -> bool:
        return (
            usage.used_mib + guest.memory_mib <= usage.host.memory_mib
            and (guest.group, _get_domain(usage.host, guest.group_scope))
            not in self._occupied_domains
        )

    def _assign_host(self, index: int, usage: _HostUsage) -> None:
        guest, host = self._guests[index], usage.host
        if not self._can_place(guest, usage):
            raise ScenarioError(
                f"{_describe_guest(guest)} cannot run on {host.name}, "
                f"which has {host.memory_mib - usage.used_mib} MiB free"
            )
        usage.used_mib += guest.memory_mib
        if guest.group:
            self._occupied_domains.add((guest.group, _get_domain(host, guest.group_scope)))
        self._guests[index] = replace(guest, host=host.name)


def _describe_guest(guest: PlannedGuest) -> str:
    constraint = f" and {guest.group_scope} anti-affinity" if guest.group else ""
    return f"guest {guest.name} with memory_mib={guest.memory_mib}{constraint}"
