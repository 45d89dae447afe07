"""Everything that outlives an orchestrator: the cloud, its nodes and the stored journal."""

import functools
import importlib.resources
import itertools
import math
import tomllib
from collections.abc import Callable

import msgspec

from hitless.orchestrator.driver import CloudVersion, Member
from hitless.orchestrator.model import records
from hitless.orchestrator.model.records import Entry, Event
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest
from hitless.rpc.tasks import Signal
from hitless_lab.defects.model import resolve_defect
from hitless_lab.layout import Layout, PlannedHost
from hitless_lab.scenario import Scenario
from hitless_lab.simulator import timings
from hitless_lab.simulator.checker import CapacityChecker, Findings, OrderChecker
from hitless_lab.simulator.defects import SimulatedDefect
from hitless_lab.simulator.ledger import Ledger
from hitless_lab.simulator.loop import START_UNIX_TIME, VirtualClock, get_time
from hitless_lab.simulator.migrator import Migrator
from hitless_lab.simulator.network import Network
from hitless_lab.simulator.node import SimulatedNode

_SCHEMA_STEPS = (
    "expand_servers",
    "expand_volumes",
    "migrate_servers",
    "contract_servers",
    "contract_volumes",
)
_MAX_SLOT_RELEASE_DELAY_S = 60.0  # A takeover can delay the record until the host is back.


class World:
    def __init__(self, scenario: Scenario, layout: Layout) -> None:
        self.scenario, self.layout = scenario, layout
        self.get_rank = functools.cache(scenario.upgrade.get_rank)
        apply_time = scenario.calendar.apply_time
        start_time = apply_time.timestamp() - scenario.warmup_s if apply_time else START_UNIX_TIME
        self.clock = VirtualClock(start_time - START_UNIX_TIME)
        self.findings = Findings()
        self.capacity_checker = CapacityChecker(scenario, self.findings)
        self.order_checker = OrderChecker(scenario, self.findings, self.capacity_checker)
        # Each receives every committed entry once, and the notices of every leader.
        self.event_listeners: list[Callable[[Event], None]] = [
            self._follow_soaks,
            self._follow_host_failures,
        ]
        self._retried_hosts: set[str] = set()  # Until they are restored.
        self._outage_end_times: dict[str, float] = {}  # By node. Infinity while it lasts.
        self._soaks: set[str | int] = set()
        self._soak_started = Signal()
        self.network = Network(timings.MIGRATION_STALL_TIMEOUT_S)
        self.ledger = Ledger(self.capacity_checker, scenario.migration.rack_uplink_mib_per_s)
        self.migrator = Migrator(self.ledger, self.network, self.capacity_checker, scenario.seed)
        self.nodes: dict[str, SimulatedNode] = {}
        self.removed_nodes: dict[str, int] = {}  # To the start count, which a return raises.
        self.reboot_nodes = {host.name for host in layout.hosts if host.reboot_required}
        first = str(scenario.upgrade.releases[0])
        self.version = CloudVersion(first, first, first)
        self.converted_row_counts: dict[tuple[str, str], int] = {}  # By release and schema step.
        self.journal: list[Entry] = []
        self.leader_epoch = self.fenced_epoch = 0
        self.database_outage_count = self.schema_lock_count = 0
        self._racks: set[str] = set()
        self._members: dict[str, list[Member]] = {}
        self._unreachable_members: dict[str, list[Member]] = {}
        defect = resolve_defect(scenario.upgrade.defect)
        self.defect = (
            SimulatedDefect(defect, scenario) if defect and defect.simulated_loss_ratio else None
        )
        self._build_cloud(first)

    def publish_event(self, event: Event) -> None:
        for listener in self.event_listeners:
            listener(event)

    async def wait_for_informative_evidence(self) -> None:
        """Lengthen an interval of evidence in a drain, unless a soak or a defect needs it.

        Without a defect all samples are equal, and a sample a second was half of a run's cost.
        """
        is_draining = self.migrator.unfinished or any(not n.is_powered for n in self.nodes.values())
        if is_draining and not (
            self._soaks or self.defect or any(n.loss_ratios for n in self.nodes.values())
        ):
            await self._soak_started.wait(timings.QUIET_EVIDENCE_INTERVAL_S)

    def _follow_soaks(self, event: Event) -> None:
        match event:
            case Entry(record=records.SoakStarted(soak) | records.StepSoakStarted(soak)):
                self._soaks.add(soak)
                self._soak_started.notify()
            case Entry(record=records.SoakFinished(soak) | records.StepSoakFinished(soak)):
                self._soaks.discard(soak)
            case Entry(record=records.Paused(needs_resume=True)) if self.defect:
                self.defect.observe_pause()

    def _follow_host_failures(self, event: Event) -> None:
        match event:
            case Entry(record=records.SlotReleased(node)):
                end_time = self._outage_end_times.get(node, -math.inf)
                was_down = end_time > get_time() - _MAX_SLOT_RELEASE_DELAY_S
                self.order_checker.observe_slot_release(node, was_down=was_down)
            case Entry(record=records.SlotAcquired(node)):
                self.order_checker.observe_readmission(node)
            case Entry(record=records.RetryScheduled(node)):
                self._retried_hosts.add(node)
            case Entry(record=records.MaintenanceEnded(node)) if node in self._retried_hosts:
                self._retried_hosts.remove(node)
                self.order_checker.allow_repetition(node)

    def add_host(self, plan: PlannedHost, release: str) -> None:
        self.ledger.add_host(plan)
        self.network.set_capacity(plan.name, plan.migration_mib_per_s)
        if plan.rack not in self._racks:
            self._racks.add(plan.rack)
            uplink_mib_per_s = self.scenario.migration.rack_uplink_mib_per_s
            self.network.set_capacity(plan.rack, uplink_mib_per_s or math.inf)
        node = self._add_node(plan.name, "host", release)
        node.rack, node.reboot_duration_s = plan.rack, plan.reboot_duration_s
        defect, new_release = self.scenario.upgrade.defect, str(self.scenario.upgrade.releases[1])
        node.unstartable_release = new_release if defect == "fails_to_start" else ""
        node.defect = self.defect
        node.defective_release = new_release if defect == "drops_packets" else ""

    def list_members(self, unreachable_only: bool = False) -> list[Member]:
        by_node = self._unreachable_members if unreachable_only else self._members
        return list(itertools.chain.from_iterable(by_node.values()))

    def list_unacknowledged_members(self) -> list[Member]:
        return [item for item in self.list_members(unreachable_only=True) if not item.acknowledged]

    def change_cap(self, version: CloudVersion) -> None:
        self.version = version
        for node in [self.nodes[name] for name in self._unreachable_members]:
            node.unacknowledged_components = set(node.components)
            self.update_members(node)

    def remove_node(self, name: str) -> None:
        self.removed_nodes[name] = self.nodes[name].start_count
        self._members.pop(name, None)
        self._unreachable_members.pop(name, None)
        self.migrator.set_silent(name, False)
        self.order_checker.remove_node(name)

    def update_members(self, node: SimulatedNode) -> None:
        if self.removed_nodes.get(node.name) == node.start_count:
            return  # Its processes are fenced.
        self.removed_nodes.pop(node.name, None)
        if node.stopped_components or not node.is_powered:
            self._outage_end_times[node.name] = math.inf
        elif self._outage_end_times.get(node.name) == math.inf:
            self._outage_end_times[node.name] = get_time()
        self.migrator.set_silent(node.name, not node.is_member_reachable("compute_agent"))
        members = self._members[node.name] = node.update_members()
        self._unreachable_members[node.name] = [item for item in members if not item.reachable]
        if not self._unreachable_members[node.name]:
            del self._unreachable_members[node.name]

    def _build_cloud(self, release: str) -> None:
        fleet = self.scenario.fleet
        counts = {"control": fleet.control_node_count, "network": fleet.network_node_count}
        roles = {f"{role}-{i}": role for role, count in counts.items() for i in range(count)}
        self.reboot_nodes |= {name for name in roles if roles[name] in fleet.reboot_required_roles}
        self.bundles = {
            name: self._create_bundle(name) for name in map(str, self.scenario.upgrade.releases)
        }
        for name, role in roles.items():
            self._add_node(name, role, release).reboot_duration_s = fleet.reboot_duration_s
        for host in self.layout.hosts:
            self.add_host(host, release)
        for guest in self.layout.guests:
            self.ledger.add_guest(guest, running=True)

    def _add_node(self, name: str, role: str, release: str) -> SimulatedNode:
        manifest = self.bundles[release].manifest
        node = SimulatedNode(
            name, role, manifest, self.scenario.upgrade, self.order_checker, self.update_members
        )
        self.nodes[name] = node
        self.update_members(node)
        return node

    def _create_bundle(self, release: str) -> Bundle:
        """The built-in cloud's roles and components, with commands that are never run."""
        components = importlib.resources.files("hitless_cloud.releases") / "components.toml"
        document = tomllib.loads(components.read_text())
        upgrade = self.scenario.upgrade
        version = upgrade.get_format_version(release)
        document |= {"release": release, "cloud_format_version": version}
        for component in document["components"]:
            component["command"] = ["true"]
        if release != str(upgrade.releases[0]):
            previous = upgrade.get_source(release)
            document["upgrades_from"] = [str(previous)]
            document["schema_steps"] = [
                {"name": name, "phase": name.split("_")[0], "file": name, "undo_file": name}
                for name in _SCHEMA_STEPS
            ]
            if version > upgrade.get_format_version(previous):
                for name in _SCHEMA_STEPS:
                    self.order_checker.add_schema_step(release, name.split("_")[0], name)
            if self.reboot_nodes and upgrade.get_kernel(release) != upgrade.get_kernel(previous):
                document["reboot"] = self._describe_reboot(upgrade.get_kernel(release))
        return Bundle(msgspec.convert(document, Manifest), f"digest-{release}")

    def _describe_reboot(self, kernel: str) -> dict[str, object]:
        durations_s = [host.reboot_duration_s for host in self.layout.hosts if host.reboot_required]
        durations_s = durations_s or [self.scenario.fleet.reboot_duration_s]
        # A pattern for each name would cost the square of the fleet's size to match.
        is_every_host = all(host.reboot_required for host in self.layout.hosts)
        has_added_host = any(fault.action == "add_host" for fault in self.scenario.faults)
        patterns = {
            "host-*" if is_every_host and not has_added_host and name.startswith("host-") else name
            for name in self.reboot_nodes
        }
        commands = dict.fromkeys(
            ("install", "reboot", "verify", "undo", "verify_undo"), ("true", kernel)
        )
        return commands | {
            "nodes": sorted(patterns),
            "expected_duration_s": sum(durations_s) / len(durations_s) + timings.SERVICE_START_S,
            "timeout_s": self.scenario.fleet.reboot_timeout_s
            or min(3 * max(durations_s) + 60, 86400),
        }
