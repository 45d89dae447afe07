"""Checks every effect in the simulated cloud against the promises.

It keeps its own books and shares no rule with the planner, the executor or `hitless.placement`.
"""

import collections
import functools
from collections.abc import Iterable

from hitless_lab.layout import PlannedGuest, PlannedHost
from hitless_lab.report import Violation
from hitless_lab.scenario import Scenario
from hitless_lab.simulator.loop import get_time

MAX_VIOLATION_COUNT = 50
_MAINTENANCE_OWNERS = frozenset(("upgrade", "job"))  # Of cordons.


class Findings:
    def __init__(self) -> None:
        self.violations: list[Violation] = []

    def require(self, condition: object, promise: str, detail: str) -> None:
        if not condition and len(self.violations) < MAX_VIOLATION_COUNT:
            self.violations.append(Violation(promise, f"at {get_time():.3f} s: {detail}"))


class CapacityChecker:
    """Memory, pools, anti-affinity, cordons and bandwidth."""

    def __init__(self, scenario: Scenario, findings: Findings) -> None:
        self._scenario = scenario
        self._require = findings.require
        self._hosts: dict[str, PlannedHost] = {}
        self._claimed_mib: collections.Counter[str] = collections.Counter()
        self._group_members: dict[str, list[tuple[str, PlannedHost]]] = {}
        self._admitted_rates: dict[tuple[str, str], float] = collections.defaultdict(float)
        self._admissions: dict[str, tuple[list[tuple[str, str]], float]] = {}
        self._ahead_guests: set[str] = set()  # Copied ahead, with no permission to switch over.
        self._claim_counts: collections.Counter[str] = collections.Counter()
        self._emptied_hosts: set[str] = set()
        self._early_hosts: dict[str, str] = {}  # By pool, the last that lacked destinations.
        self.claims: dict[str, dict[str, PlannedGuest]] = collections.defaultdict(dict)
        self.cordons: dict[str, set[str]] = collections.defaultdict(set)

    def add_host(self, host: PlannedHost) -> None:
        self._hosts[host.name] = host

    def observe_claim(self, guest: PlannedGuest, name: str) -> None:
        host = self._hosts[name]
        self._require(guest.name not in self.claims[name], "O5", f"{guest.name} is twice on {name}")
        self.claims[name][guest.name] = guest
        self._claimed_mib[name] += guest.memory_mib
        self._claim_counts[guest.name] += 1
        waiting_host = self._early_hosts.get(host.pool)
        if waiting_host and not self._list_unreserved(waiting_host):
            del self._early_hosts[host.pool]  # A later delete or abort does not make it wait again.
        self._require(self._claim_counts[guest.name] <= 2, "G1", f"{guest.name} has three hosts")
        self._require(self._claimed_mib[name] <= host.memory_mib, "O5", f"{name} is overcommitted")
        self._require(not self.cordons[name], "O5", f"{guest.name} was placed on cordoned {name}")
        self._require(guest.pool == host.pool, "O5", f"{guest.name} left its pool for {name}")
        if guest.group:
            members = self._group_members.setdefault(guest.group, [])
            for other, other_host in members:
                shares = other_host.rack == host.rack and (
                    guest.group_scope == "rack" or other_host.name == name
                )
                detail = f"{guest.name} and {other} of {guest.group} share a {guest.group_scope}"
                self._require(other == guest.name or not shares, "O5", detail)
            members.append((guest.name, host))

    def observe_release(self, guest: PlannedGuest, name: str) -> None:
        del self.claims[name][guest.name]
        self._claimed_mib[name] -= guest.memory_mib
        self._claim_counts[guest.name] -= 1
        if guest.group:
            self._group_members[guest.group].remove((guest.name, self._hosts[name]))

    def observe_drain_start(self, name: str, is_reboot: bool) -> None:
        """Guests without a destination must fit on a host that is sure to come back empty."""
        guests = [item for item in self._list_unreserved(name) if is_reboot or not item.handoff]
        self._emptied_hosts = {other for other in self._emptied_hosts if self.cordons[other]}
        if guests:
            pool = self._hosts[name].pool
            others = [self._hosts[n] for n in self._emptied_hosts - {name}]
            others = [other for other in others if other.pool == pool]
            needed_mib = sum(guest.memory_mib for guest in guests)
            has_destination = is_reboot and any(
                other.memory_mib >= needed_mib and not self._list_unreserved(other.name)
                for other in others
            )
            has_destination |= is_reboot and any(  # It has returned since the planner's read.
                other.pool == pool
                and other.memory_mib >= needed_mib
                and not (self.claims[other.name] or self.cordons[other.name])
                for other in self._hosts.values()
            )
            detail = f"the drain of {name} began without a destination for {guests[0].name}"
            self._require(has_destination, "O5", detail)
            rival = self._early_hosts.get(pool, name)
            is_waiting = rival in self._emptied_hosts - {name} and self._list_unreserved(rival)
            self._require(not is_waiting, "O5", f"{name} and {rival} wait for the same memory")
            self._early_hosts[pool] = name
        if is_reboot:
            self._emptied_hosts.add(name)

    def _list_unreserved(self, name: str) -> list[PlannedGuest]:
        return [item for item in self.claims[name].values() if self._claim_counts[item.name] != 2]

    def observe_copy_ahead(
        self, guest: PlannedGuest, source: str, destination: str, rate: float
    ) -> None:
        self.observe_migration_start(guest, source, destination, rate, throttle=0)
        self._ahead_guests.add(guest.name)

    def observe_switchover(self, guest: PlannedGuest) -> None:
        detail = f"{guest.name} was copied ahead, and switched over without a start"
        self._require(guest.name not in self._ahead_guests, "O2", detail)

    def observe_migration_start(
        self, guest: PlannedGuest, source: str, destination: str, rate: float, throttle: float
    ) -> None:
        if guest.name in self._ahead_guests:
            detail = f"{guest.name} was copied ahead, and leaves {source} out of maintenance"
            self._require(self.cordons[source], "O2", detail)
            self.observe_migration_end(guest)
        hosts = self._hosts[source], self._hosts[destination]
        limits = {
            (source, "out"): hosts[0].migration_mib_per_s,
            (destination, "in"): hosts[1].migration_mib_per_s,
        }
        uplink = self._scenario.migration.rack_uplink_mib_per_s
        if uplink and hosts[0].rack != hosts[1].rack:
            limits |= {(hosts[0].rack, "out"): uplink, (hosts[1].rack, "in"): uplink}
        self._admissions[guest.name] = list(limits), rate
        for link, limit in limits.items():
            self._admitted_rates[link] += rate
            detail = f"{self._admitted_rates[link]:.0f} MiB/s are admitted on {link} of {limit:.0f}"
            self._require(self._admitted_rates[link] <= limit * 1.001, "O5", detail)
        allowed = self._scenario.upgrade.max_throttle_ratios.get(guest.pool, 0)
        self._require(throttle <= allowed, "G7", f"{guest.name} may be throttled by {throttle}")
        self._require(guest.migratable, "O4", f"{guest.name} is not migratable")

    def observe_migration_end(self, guest: PlannedGuest) -> None:
        self._ahead_guests.discard(guest.name)
        self.observe_idle_copy(guest)

    def observe_idle_copy(self, guest: PlannedGuest) -> None:
        links, rate = self._admissions.pop(guest.name, ([], 0))
        for link in links:
            self._admitted_rates[link] -= rate

    def check_end(self) -> None:
        for name, count in self._claim_counts.items():
            self._require(count <= 1, "O5", f"{name} still holds a reservation")
        for name, owners in self.cordons.items():
            self._require(not owners & _MAINTENANCE_OWNERS, "O1", f"{name} is still in maintenance")


class OrderChecker:
    """Maintenance limits, the order of the steps, and that each is applied once."""

    def __init__(self, scenario: Scenario, findings: Findings, capacity: CapacityChecker) -> None:
        self._upgrade = scenario.upgrade
        self._require = findings.require
        self._capacity = capacity
        self._in_maintenance: dict[str, tuple[str, str]] = {}  # Node to (role, rack).
        self._hosts_without_slot: set[str] = set()
        self._changing_nodes: dict[str, str] = {}  # By role; hosts have their own limit.
        self._roles: dict[str, str] = {}
        self._releases: dict[str, str] = {}
        self._release_counts: collections.Counter[tuple[str, str]] = collections.Counter()
        self._removed_releases: dict[str, str] = {}
        self._effects: set[tuple[str, str, str]] = set()
        self._pending_schema_steps: dict[tuple[str, str], set[str]] = {}
        self._cap = self._contracted = str(scenario.upgrade.releases[0])
        self._get_rank = functools.cache(scenario.upgrade.get_rank)
        self.peak_host_count = 0

    def add_node(self, name: str, role: str, release: str) -> None:
        self._roles[name], self._releases[name] = role, release
        self._release_counts[role, release] += 1

    def remove_node(self, name: str) -> None:
        """It does not hold the cap until it starts a release again. It waits for no slot."""
        self._hosts_without_slot.discard(name)
        if name in self._releases:
            release = self._removed_releases[name] = self._releases.pop(name)
            self._release_counts[self._roles[name], release] -= 1

    def add_schema_step(self, release: str, phase: str, name: str) -> None:
        self._pending_schema_steps.setdefault((release, phase), set()).add(name)

    def allow_repetition(self, node: str | None = None) -> None:
        """A new operation began, or a fault made `node` fail, so its effects may occur again."""
        self._effects = {item for item in self._effects if node not in (None, item[0])}

    def observe_cordon(self, node: str, rack: str, owner: str) -> None:
        self._capacity.cordons[node].add(owner)
        if owner not in _MAINTENANCE_OWNERS:
            return
        role = self._roles[node]
        self._require(
            node not in self._hosts_without_slot, "O2", f"{node} continues without a slot"
        )
        self._in_maintenance[node] = role, rack
        racks = [item[1] for item in self._in_maintenance.values() if item[0] == role]
        limit = self._upgrade.max_hosts_in_maintenance if role == "host" else 1
        self._require(len(racks) <= limit, "O2", f"{len(racks)} {role} nodes are in maintenance")
        if role == "host":
            self.peak_host_count = max(self.peak_host_count, len(racks))
            rack_limit = self._upgrade.max_hosts_in_maintenance_per_rack or limit
            self._require(racks.count(rack) <= rack_limit, "O2", f"{rack} exceeds its host limit")

    def observe_slot_release(self, node: str, *, was_down: bool) -> None:
        """Until its readmission, an effect on `node` is one out of maintenance."""
        self._require(was_down, "O2", f"{node} gave up its slot without an outage")
        self._in_maintenance.pop(node, None)
        self._hosts_without_slot.add(node)

    def observe_readmission(self, node: str) -> None:
        """It counts again from the repetition of its cordon, which precedes its effects."""
        self._hosts_without_slot.discard(node)

    def observe_uncordon(self, node: str, owner: str) -> None:
        self._capacity.cordons[node].discard(owner)
        if owner in _MAINTENANCE_OWNERS:
            self._in_maintenance.pop(node, None)

    def observe_node_effect(self, node: str, effect: str, release: str) -> None:
        """`effect` is "switch", "reboot", "install" or "undo", at its start."""
        self._require(
            (node, effect, release) not in self._effects, "O1", f"second {effect}: {node}"
        )
        self._effects.add((node, effect, release))
        role = self._roles[node]
        if role == "host" or effect != "switch":
            detail = f"{effect} of {node} out of maintenance"
            self._require(node in self._in_maintenance, "O2", detail)
        if role != "host" and effect in ("switch", "reboot"):
            other = self._changing_nodes.setdefault(role, node)
            self._require(other == node, "O2", f"{node} and {other} change at the same time")
        guests = self._capacity.claims[node].values()
        for guest in (item for item in guests if effect != "switch" or not item.handoff):
            self._require(False, "G1", f"{guest.name} is on {node} during its {effect}")

    def observe_release(self, node: str, release: str) -> None:
        if node in self._removed_releases:
            self.add_node(node, self._roles[node], self._removed_releases.pop(node))
        role, previous = self._roles[node], self._releases[node]
        self._changing_nodes.pop(role, None)
        self._require(
            not self._is_older(release, self._cap),
            "V1",
            f"{node} runs {release} at cap {self._cap}",
        )
        if self._is_older(previous, release):
            self._require_schema(release, "expand", f"{node} runs release {release}")
            has_old_control = role != "control" and self._release_counts["control", previous]
            self._require(not has_old_control, "O2", f"{node} is newer than a control node")
        elif self._is_older(release, previous) and role == "control":
            count = sum(self._release_counts[other, previous] for other in ("host", "network"))
            self._require(not count, "O2", f"{node} is older than {count} other nodes")
        self._release_counts[role, previous] -= 1
        self.add_node(node, role, release)

    def observe_schema_step(self, release: str, phase: str, name: str) -> None:
        if phase == "migrate":
            self._require_schema(release, "expand", f"{name} ran")
        if phase == "contract":
            self._require(
                not self._is_older(self._contracted, release), "V2", f"{name} ran before the commit"
            )
        self._pending_schema_steps[release, phase].discard(name)

    def observe_schema_undo(self, release: str, phase: str, name: str) -> None:
        self._require(release not in self._releases.values(), "V2", f"{name} was undone too early")
        self.add_schema_step(release, phase, name)

    def observe_cap(self, release: str) -> None:
        oldest = min(self._releases.values(), key=self._get_rank)
        self._require(not self._is_older(oldest, release), "V3", "the cap rose too early")
        has_fallen = self._is_older(release, self._contracted)
        self._require(not has_fallen, "O3", "the cap fell after the contract")
        if self._is_older(self._cap, release):
            self._require_schema(release, "migrate", "the cap rose")
        self._cap = release

    def observe_contract(self, release: str) -> None:
        self._require(self._cap == release, "V2", f"contract committed at cap {self._cap}")
        self._contracted = release

    def check_end(self, release: str, unbooted_nodes: Iterable[str], is_final: bool) -> None:
        """`unbooted_nodes` require a reboot, and do not run the system software of `release`."""
        for node, running in self._releases.items():
            self._require(running == release, "S1", f"{node} runs {running}, expected {release}")
        for node in unbooted_nodes:
            self._require(False, "S1", f"{node} has not booted release {release}")
        self._require(self._cap == release, "V3", f"the cap is {self._cap}, expected {release}")
        if is_final:
            self._require_schema(release, "contract", "the operation ended")

    def _is_older(self, release: str, other: str) -> bool:
        return self._get_rank(release) < self._get_rank(other)

    def _require_schema(self, release: str, phase: str, event: str) -> None:
        pending = sorted(self._pending_schema_steps.get((release, phase), ()))
        self._require(not pending, "V2", f"{event} before {pending}")
