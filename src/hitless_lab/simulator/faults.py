"""The scenario's faults, as the orchestrator would perceive them."""

import asyncio
import math
import random
from collections.abc import Callable

from hitless.orchestrator.driver import Move
from hitless_lab.faults.catalog import list_faults
from hitless_lab.faults.events import DATABASE, ORCHESTRATOR, EventTranslator, LabEvent
from hitless_lab.faults.schedule import FaultSchedule, Injection
from hitless_lab.layout import plan_added_host
from hitless_lab.scenario_faults import Fault, Target
from hitless_lab.scenario_values import Release
from hitless_lab.simulator import timings
from hitless_lab.simulator.leaders import Leaders
from hitless_lab.simulator.node import SimulatedNode
from hitless_lab.simulator.operator import Operator
from hitless_lab.simulator.tenants import Tenants
from hitless_lab.simulator.world import World

# These change only what the simulator leaves out: packets, API requests and disks.
_WITHOUT_EFFECT = (
    *("reset_connections", "set_api_rate", "skew_clock", "save_disk"),
    *("cut_replication", "slow_replication", "slow_link", "slow_disk"),
)
_PROGRESS_STEP_COUNT = 10


class Faults:
    def __init__(
        self, world: World, leaders: Leaders, operator: Operator, tenants: Tenants
    ) -> None:
        self._world = world
        self._leaders = leaders
        self._operator = operator
        self._tenants = tenants
        self._random = random.Random(f"targets-{world.scenario.seed}")
        self._translator = EventTranslator()
        self.schedule = FaultSchedule(list_faults(world.scenario), self._translator, self._inject)
        world.event_listeners.append(self.schedule.handle_feed_event)
        if self.schedule.is_waiting_for("migration_copied_ratio"):
            world.migrator.follow_progress(self._report_progress, _PROGRESS_STEP_COUNT)

    def _report_progress(self, move: Move, ratio: float) -> None:
        self.schedule.publish_event(
            LabEvent(
                "migration_copied_ratio", move.source, "hypervisor", ratio, guest_id=move.guest_id
            )
        )

    async def _inject(self, fault: Fault, event: LabEvent) -> Injection | None:
        """Raises NotImplementedError, which makes the run invalid, for an unmodelled fault."""
        match fault.action:
            case action if action in _WITHOUT_EFFECT:
                return Injection()
            case "request_rollback" | "start_upgrade":
                self._operator.request(fault.action)
                return Injection()
            case "sigkill" | "sigstop" | "partition_control_network" | "power_loss":
                return self._disable(fault, event)
            case "partition_network" if fault.network == "management":
                return self._disable(fault, event)
            case "partition_network" | "set_rack_uplink" | "extend_reboot":
                return self._inject_slowdown(fault, event)
            case "fail_reboot" | "slow_host" | "fail_migrations":
                return self._degrade_hosts(fault, event)
            case "create_guests" | "delete_guest" | "set_dirty_rate":
                return await self._change_guests(fault, event)
            case "add_host" if fault.host:
                plan = plan_added_host(
                    self._world.scenario, len(self._world.ledger.hosts), fault.host
                )
                self._world.add_host(plan, self._get_release(fault.host.release))
                return Injection(plan.name)
            case "hold_read_transaction":
                self._world.schema_lock_count += 1
                return _create_injection("", self._release_schema_lock, fault.duration_s)
        raise NotImplementedError(f"the simulator does not model action={fault.action!r}")

    def _release_schema_lock(self) -> None:
        self._world.schema_lock_count -= 1

    def _get_release(self, release: Release) -> str:
        return str(self._world.scenario.upgrade.resolve_release(release, self._translator.plan))

    def _find_node(self, target: Target, event: LabEvent, component: str) -> SimulatedNode | None:
        """Prefer the event's own node among those that match."""
        indexes = {
            "host": target.host,
            "network": target.network_node,
            "control": target.control_node,
        }
        names = [f"{role}-{index}" for role, index in indexes.items() if index is not None]
        guests = self._world.ledger.guests.values() if target.guest else ()
        names += sorted({guest.host for guest in guests if guest.plan.named_guest == target.guest})
        release = self._get_release(target.release) if target.release else None
        nodes = [
            node
            for node in map(self._world.nodes.get, names or self._world.nodes)
            if node
            and (component in node.components or component in ("", "node", "node_agent"))
            and release in (None, node.release)
            and (target.rack is None or node.rack == f"rack-{target.rack}")
        ]
        own = [node for node in nodes if node.name == event.node and "_done_" not in event.name]
        return self._random.choice(own or nodes) if nodes else None

    def _disable(self, fault: Fault, event: LabEvent) -> Injection | None:
        world, target = self._world, fault.target or Target()
        component = event.component if target == Target() else target.component or ""
        if target.database_role:
            component = DATABASE
        is_kill = fault.action == "sigkill"
        duration_s = fault.duration_s
        if is_kill:
            duration_s = (fault.restart_after_s or 0) + timings.SERVICE_START_S
        if component in (ORCHESTRATOR, DATABASE):
            return self._disable_control_service(component, is_kill, duration_s)
        if component in ("haproxy", "nbdkit", "storage"):
            return Injection()
        if (node := self._find_node(target, event, component)) is None:
            return None
        if fault.action == "power_loss" and node.role == "host":
            raise NotImplementedError("the simulator does not model the loss of a host's guests")
        stopped = [*node.components, "node_agent"]
        if fault.action in ("sigkill", "sigstop") and component != "node":
            stopped = [component or self._random.choice(node.components)]
            if stopped == ["hypervisor"]:
                world.migrator.fail_migrations(node.name)

        def heal() -> None:
            for name in stopped:
                node.stopped_components.remove(name)
            world.update_members(node)

        node.stopped_components += stopped
        world.update_members(node)
        return _create_injection(node.name, heal, duration_s)

    def _disable_control_service(
        self, component: str, is_kill: bool, duration_s: float | None
    ) -> Injection:
        def end_outage() -> None:
            self._world.database_outage_count -= 1

        if component == DATABASE:
            self._world.database_outage_count += 1
            outage_s = min(duration_s or math.inf, timings.DATABASE_FAILOVER_S)
            return _create_injection("", end_outage, outage_s)
        if is_kill:
            self._leaders.kill()
        else:
            self._leaders.suspend(duration_s or self._world.scenario.deadline_s)
        return Injection(component=ORCHESTRATOR, duration_s=duration_s)

    def _inject_slowdown(self, fault: Fault, event: LabEvent) -> Injection | None:
        world = self._world
        if fault.action == "partition_network" and fault.network != "migration":
            return Injection()
        if (node := self._find_node(fault.target or Target(), event, "hypervisor")) is None:
            return None
        if fault.action == "extend_reboot":
            node.reboot_duration_s += fault.duration_s or 0
            return Injection(node.name)
        name, normal_mib_per_s = node.name, world.ledger.plans[node.name].migration_mib_per_s
        if fault.action == "set_rack_uplink":
            name = node.rack
            normal_mib_per_s = world.scenario.migration.rack_uplink_mib_per_s or math.inf
        world.network.set_capacity(name, fault.mib_per_s or 0)
        return _create_injection(
            node.name, lambda: world.network.set_capacity(name, normal_mib_per_s), fault.duration_s
        )

    def _degrade_hosts(self, fault: Fault, event: LabEvent) -> Injection | None:
        """A rack stands for all of its hosts. Without a target, migrations fail everywhere."""
        world, target = self._world, fault.target or Target()
        if target.rack is not None and target.host is None:
            nodes = [node for node in world.nodes.values() if node.rack == f"rack-{target.rack}"]
        else:
            nodes = list(filter(None, [self._find_node(target, event, "hypervisor")]))
        if not nodes:
            return None
        names = frozenset(node.name for node in nodes) if fault.target else None

        def set_active(is_active: bool) -> None:
            if fault.action == "fail_migrations":
                rules = world.migrator.failure_rules
                (rules.append if is_active else rules.remove)((names, fault.ratio or 0))
            for node in nodes:
                if fault.action == "fail_reboot":
                    (node.can_boot.clear if is_active else node.can_boot.set)()
                elif fault.speed_ratio:
                    node.speed_ratio = fault.speed_ratio if is_active else 1
                    mib_per_s = world.ledger.plans[node.name].migration_mib_per_s
                    world.network.set_capacity(node.name, mib_per_s * node.speed_ratio)

        set_active(True)
        return _create_injection(nodes[0].name, lambda: set_active(False), fault.duration_s)

    async def _change_guests(self, fault: Fault, event: LabEvent) -> Injection | None:
        if burst := fault.guests:
            for _ in range(burst.count):
                self._tenants.create_guest(burst.memory_mib, burst.pool, burst.lifetime_s)
                await asyncio.sleep(burst.within_s / burst.count)
            return Injection()
        name = fault.target.guest if fault.target else None
        guests = [
            guest
            for guest in self._world.ledger.guests.values()
            if (guest.plan.named_guest == name if name else guest.plan.name == event.guest_id)
        ]

        def restore_rates() -> None:
            for guest in guests:
                self._tenants.set_dirty_rate(guest, guest.plan.dirty_mib_per_s)

        for guest in guests:
            if fault.action == "delete_guest":
                await self._tenants.delete_guest(guest.plan.name)
            else:
                self._tenants.set_dirty_rate(guest, fault.mib_per_s or 0)
        if guests and fault.action == "set_dirty_rate":
            return _create_injection("", restore_rates, fault.duration_s)
        return Injection() if guests else None


def _create_injection(node: str, heal: Callable[[], None], duration_s: float | None) -> Injection:
    async def heal_fault() -> None:
        heal()

    return Injection(node, heal=heal_fault, duration_s=duration_s)
