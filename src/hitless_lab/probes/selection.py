"""Decides which guests get fast probes.

A host is in maintenance for only tens of milliseconds, so its guests are probed from the time when
the orchestrator announces it as upcoming. An announcement is only a hint: the checker marks the
run invalid if a handoff that it finds in the process table was not covered.
"""

import itertools
import random
import time
from collections import defaultdict, deque
from collections.abc import Mapping

from hitless.orchestrator.model import records
from hitless.orchestrator.model.plan import Plan
from hitless_lab.checker.history import Fault
from hitless_lab.checker.limits import NETWORK_SAMPLE_SIZE, SAMPLING_INTERVAL_S
from hitless_lab.checker.timeline import get_fault_end
from hitless_lab.probes.shard import ProbeSetting

# Beyond the hosts that can enter maintenance next, so many are probed just often enough that a
# late announcement leaves no gap in the evidence.
LOOKAHEAD_HOST_COUNT = 4
LOOKAHEAD_INTERVAL_S = 0.05
# From an announcement until a guest samples its clock and has a prober. While maintenances are
# shorter, these begin earlier, on as many lookahead hosts as can end in that time.
LOCAL_SETUP_S, REMOTE_SETUP_S = 0.03, 0.25
_RECENT_MAINTENANCE_COUNT = 8
# They also begin on as many lookahead hosts as have this many guests, in case an observer is late.
MAX_EARLY_GUEST_COUNT = 20
# Guests of one host that are pinged more often than every 10 ms. All of them at 1 ms would saturate
# the hypervisor's relay, and measure its queue instead of the handoff (journal/design/checker.md).
FINE_SAMPLE_SIZE = 4
# A new leader acts before the feed has reconnected, so the network sample is probed from a fault of
# a control node until the first event that arrives this long after its end.
FEED_RECOVERY_S = 5.0
SPARE_SAMPLE_SIZE = 15  # For guests of the network sample that are being deleted, or under a fault.
LINGER_S = 0.1  # Covers the end of a migration or of a network node's maintenance.


class ProbeSelector:
    def __init__(
        self,
        fast_interval_s: float,
        seed: int,
        waiting_interval_ms: float | None = None,
        setup_s: float = LOCAL_SETUP_S,
    ) -> None:
        self.hosts_by_guest: dict[str, dict[str, list[str]]] = {}  # And then by machine.
        self.manual_nodes: dict[str, list[str]] = {}  # That the lab switches or drains, by fault.
        self.feed_faults: dict[str, Fault] = {}  # That may delay the announcements, by ID.
        self.coarse_ids: set[str] = set()  # Of the guests with `coarse_probes`.
        self._guests_by_host: dict[str, set[str]] = defaultdict(set)
        self._random = random.Random(f"aim-{seed}")
        self._imminent_setting = ProbeSetting(fast_interval_s, from_peer=True, disk_reads=True)
        self._slow_interval_s = max(fast_interval_s, SAMPLING_INTERVAL_S)
        self._waiting_setting = ProbeSetting(self._slow_interval_s, from_peer=True)
        if waiting_interval_ms:
            self._waiting_setting = ProbeSetting(waiting_interval_ms / 1000)
        self._lookahead_setting = ProbeSetting(
            max(fast_interval_s, LOOKAHEAD_INTERVAL_S), is_coarse=True
        )
        self._setup_s = setup_s
        self._start_times: dict[str, float] = {}  # Of the hosts in maintenance.
        self._durations_s = deque[float](maxlen=_RECENT_MAINTENANCE_COUNT)
        self._plan: Plan | None = None
        self._started_steps: set[str] = set()
        self._finished_steps: set[str] = set()
        self._upcoming_hosts: list[str] = []
        self._starting_hosts: list[str] = []  # No longer upcoming, and not yet in maintenance.
        self._returned_hosts: set[str] = set()  # Unchanged. A retry can start with no announcement.
        self._roles_in_maintenance: dict[str, str] = {}
        self._rebooting_nodes: set[str] = set()
        self._copied_hosts: set[str] = set()  # Ahead. A dropped copy outlasts its record.
        self._migrating_guests: dict[str, str] = {}  # By migration ID.
        self._network_sample: list[str] = []
        self._recent_settings: dict[str, tuple[ProbeSetting, float]] = {}
        self._waiting_nodes: dict[str, set[str]] = defaultdict(set)  # By the name of their step.
        self._holding = False
        # Nodes that a fault put on an earlier release, whose second upgrade no step announces.
        self.reverted_network_nodes: set[str] = set()
        self.reverted_hosts: set[str] = set()

    def update_guests(self, changes: Mapping[str, list[str]], machine: str = "") -> None:
        """`changes` has all the hosts of `machine` on which each of its guests has a process."""
        for guest_id, hosts in changes.items():
            hosts_by_machine = self.hosts_by_guest.setdefault(guest_id, {})
            for host in hosts_by_machine.pop(machine, ()):
                self._guests_by_host[host].discard(guest_id)
            for host in hosts:
                self._guests_by_host[host].add(guest_id)
            if hosts:
                hosts_by_machine[machine] = hosts
            elif not hosts_by_machine:
                del self.hosts_by_guest[guest_id]

    def apply_event(self, event: records.Event) -> None:
        self.feed_faults = {
            fault_id: fault
            for fault_id, fault in self.feed_faults.items()
            if time.time() < get_fault_end(fault) + FEED_RECOVERY_S
        }
        if isinstance(event, records.Entry):
            self._time_maintenance(event)
        match event.record if isinstance(event, records.Entry) else event:
            case records.OperationStarted(plan=plan):
                self._plan, self._holding = plan, False
                self._started_steps, self._finished_steps = set(), set()
                self._waiting_nodes.clear()
                self._starting_hosts, self._returned_hosts = [], set()
                for item in plan.nodes:
                    self._waiting_nodes[f"role:{item.role}"].add(item.name)
                self._rebooting_nodes = {n.name for n in plan.nodes if n.strategy == "reboot"}
                self._upcoming_hosts = [node.name for node in plan.nodes if node.runs_guests]
            case records.RebootPending(node=node):  # It is switched in place.
                self._rebooting_nodes.discard(node)
            case records.StepStarted(step=step):
                self._started_steps.add(step)
            case records.StepFinished(step=step):
                self._finished_steps.add(step)
            case records.UpcomingNodes(role="host", nodes=nodes):
                limit = self._get_host_limit()
                removed = [host for host in self._list_waiting_hosts()[:limit] if host not in nodes]
                self._starting_hosts = [*self._starting_hosts, *removed][-limit:]
                self._upcoming_hosts = list(nodes)
            case records.MaintenanceStarted(node=node, role=role):
                self._roles_in_maintenance[node] = role
                self._starting_hosts = [host for host in self._starting_hosts if host != node]
                self._waiting_nodes[f"role:{role}"].discard(node)
            case records.MaintenanceEnded(node=node, result=result):
                self._roles_in_maintenance.pop(node, None)
                self._copied_hosts.discard(node)
                if result == "completed":
                    self.reverted_network_nodes.discard(node)
                    self.reverted_hosts.discard(node)
                self._upcoming_hosts = [host for host in self._upcoming_hosts if host != node]
                for guest_id in self._guests_by_host.get(node, ()):
                    self._recent_settings.pop(guest_id, None)
                if result == "completed" or node in self._rebooting_nodes:
                    self._returned_hosts.discard(node)
                else:
                    self._returned_hosts.add(node)
            case records.CopyAheadStarted(node=node):
                self._copied_hosts.add(node)
            case records.MigrationStarted(move=move):
                self._migrating_guests[move.migration_id] = move.guest_id
            case records.MigrationFinished(move=move):
                self._migrating_guests.pop(move.migration_id, None)
            case records.ReadyToFinalize() | records.OperationFinished():
                self._holding = True

    def compute_settings(self, now: float) -> dict[str, ProbeSetting]:
        """Return the setting for each guest that needs fast probes at the monotonic time `now`."""
        settings: dict[str, ProbeSetting] = {}
        steady_setting = ProbeSetting(self._slow_interval_s, from_peer=True)
        if self.feed_faults and self._plan is not None and not self._holding:
            settings |= dict.fromkeys(
                self._get_network_sample(), ProbeSetting(self._slow_interval_s)
            )
        next_hosts: list[str] = []
        if self._is_role_near("host"):
            waiting, limit = self._list_waiting_hosts(), self._get_host_limit()
            lookahead_hosts = waiting[limit : limit + LOOKAHEAD_HOST_COUNT]
            next_hosts = [*self._starting_hosts, *self._returned_hosts, *waiting[:limit]]
            if self.feed_faults:
                next_hosts += lookahead_hosts
            for host in lookahead_hosts:
                guests = self._guests_by_host[host]
                settings = dict.fromkeys(guests, self._lookahead_setting) | settings
            setup_host_count = int(self._setup_s / max(min(self._durations_s, default=1), 1e-3))
            guest_count = 0
            for index, host in enumerate(lookahead_hosts):
                guests = self._guests_by_host[host] - self.coarse_ids
                guest_count += len(guests)
                if index < setup_host_count or guest_count <= MAX_EARLY_GUEST_COUNT:
                    settings |= dict.fromkeys(guests, steady_setting)
        if (
            self._is_role_near("network")
            or "network" in self._roles_in_maintenance.values()
            or self.reverted_network_nodes
        ):
            sample_setting = steady_setting._replace(has_local_peer=True)
            settings |= dict.fromkeys(self._get_network_sample(), sample_setting)
        manual_nodes = itertools.chain(self.reverted_hosts, *self.manual_nodes.values())
        for host in (*next_hosts, *self._roles_in_maintenance, *self._copied_hosts, *manual_nodes):
            guest_ids = sorted(self._guests_by_host.get(host, ()))
            if host in self._rebooting_nodes:
                waiting_setting = self._waiting_setting
                for guest_id in guest_ids:  # The network sample keeps its faster probes.
                    if (
                        settings.get(guest_id, waiting_setting).interval_s
                        >= waiting_setting.interval_s
                    ):
                        settings[guest_id] = waiting_setting
            else:
                coarse_ids = self.coarse_ids.intersection(guest_ids)
                settings = dict.fromkeys(coarse_ids, self._lookahead_setting) | settings
                guest_ids = [item for item in guest_ids if item not in coarse_ids]
                settings |= dict.fromkeys(guest_ids, steady_setting._replace(disk_reads=True))
                settings |= dict.fromkeys(guest_ids[:FINE_SAMPLE_SIZE], self._imminent_setting)
        settings |= dict.fromkeys(self._migrating_guests.values(), self._imminent_setting)
        recent = {key: item for key, item in self._recent_settings.items() if item[1] > now}
        self._recent_settings = recent | {
            key: (setting, now + LINGER_S) for key, setting in settings.items()
        }
        return {key: setting for key, (setting, _) in self._recent_settings.items()}

    def stop(self) -> None:
        """Select no upcoming node any more, even if the operation is unfinished."""
        self._holding = True
        self.reverted_network_nodes.clear()
        self.reverted_hosts.clear()

    def get_next_guests(self) -> list[str]:
        """Return the guests of the hosts that are in maintenance or next."""
        hosts = (*self._roles_in_maintenance, *self._upcoming_hosts[:1])
        return sorted(guest for host in hosts for guest in self._guests_by_host.get(host, ()))

    def _time_maintenance(self, entry: records.Entry) -> None:
        match entry.record:
            case records.MaintenanceStarted(node=node, role="host"):
                self._start_times[node] = entry.time
            case records.MaintenanceEnded(node=node) if node in self._start_times:
                self._durations_s.append(entry.time - self._start_times.pop(node))

    def _get_host_limit(self) -> int:
        return self._plan.policy.max_hosts_in_maintenance if self._plan else 1

    def _list_waiting_hosts(self) -> list[str]:
        """A drain needs no lookahead: each migration is announced before it is prepared."""
        return [
            host
            for host in self._upcoming_hosts
            if host not in self._roles_in_maintenance and host not in self._rebooting_nodes
        ]

    def _is_role_near(self, role: str) -> bool:
        """Whether the role's step runs, or waits only for steps that are at their last node."""
        name = f"role:{role}"
        if self._plan is None or self._holding or name in self._finished_steps:
            return False
        return name in self._started_steps or any(
            step.name == name
            and all(
                item in self._started_steps and not self._waiting_nodes[item] for item in step.after
            )
            for step in self._plan.steps
        )

    def _get_network_sample(self) -> list[str]:
        size = NETWORK_SAMPLE_SIZE + SPARE_SAMPLE_SIZE
        if len(self.hosts_by_guest) <= size:
            return list(self.hosts_by_guest)
        sample = self._network_sample = [
            x for x in self._network_sample if x in self.hosts_by_guest
        ]
        if len(sample) < size:
            # Whole hosts: a network node treats all guests alike, and guests that probe each other
            # keep half as many processes busy (journal/design/lab.md).
            hosts = sorted(self._guests_by_host)
            self._random.shuffle(hosts)
            guest_ids = (item for host in hosts for item in sorted(self._guests_by_host[host]))
            sample += itertools.islice(
                (x for x in guest_ids if x not in sample), size - len(sample)
            )
        return sample
