"""Injects each kind of fault into a running lab."""

import asyncio
import contextlib
import functools
import signal
import uuid
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, Literal

from hitless_cloud.deployment.ports import POSTGRES_PORT
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.faults import node_faults
from hitless_lab.faults.events import LabEvent
from hitless_lab.faults.schedule import Injection
from hitless_lab.faults.targets import WHOLE_NODE, ProcessHandles, TargetResolver
from hitless_lab.launcher import readiness
from hitless_lab.launcher.control import ControlRequest, LinkCut, send_request
from hitless_lab.launcher.lifecycle import add_host
from hitless_lab.launcher.remote_control import send_node_request
from hitless_lab.layout import PlannedGuest
from hitless_lab.observation import Observation
from hitless_lab.operator import ScenarioOperator
from hitless_lab.scenario_faults import REPLICATION_ACTIONS, Fault, Target
from hitless_lab.scenario_values import Network

Heal = Callable[[], Awaitable[None]]
_RECOVERY_TIMEOUT_S = 120
_DIRECTIONS: dict[str, Literal["both", "inbound", "outbound"]] = {
    "both": "both",
    "inbound": "inbound",
    "outbound": "outbound",
    "control_to_host": "inbound",
    "host_to_control": "outbound",
}


class FaultInjector:
    """Each action has a method `_inject_ACTION`."""

    def __init__(
        self,
        targets: TargetResolver,
        operator: ScenarioOperator,
        observation: Observation,
        report_progress: Callable[[str], None],
    ) -> None:
        self.declared_nodes: dict[str, list[LabNode]] = {}  # By the ID of a declared fault.
        self._targets = targets
        self._operator = operator
        self._observation = observation
        self._report_progress = report_progress

    @property
    def _description(self) -> LabDescription:
        return self._targets.description

    async def inject_fault(self, fault: Fault, event: LabEvent) -> Injection | None:
        if nodes := self.declared_nodes.get(fault.id):
            # A machine that is cut off loses every network, the guests' included.
            networks = {network for node in nodes for network in node.addresses}
            component = (fault.target or Target()).component or ""
            for network in sorted(networks) if fault.network else ("",):
                self._record_start(
                    fault, nodes, "" if component == WHOLE_NODE else component, network
                )
            return self._finish_later(fault, lambda: asyncio.sleep(0), nodes)
        injection: Injection | None = await getattr(self, f"_inject_{fault.action}")(fault, event)
        return injection

    def _record_start(
        self,
        fault: Fault,
        nodes: Sequence[LabNode] = (),
        component: str = "",
        network: str = "",
        peer: str = "",
    ) -> None:
        names = [node.name for node in nodes]
        self._observation.record_fault_start(
            fault.id, fault.action, names, component, network, fault.disk, peer
        )
        words = filter(None, (fault.action, component, network, *names, peer and f"from {peer}"))
        self._report_progress(f"Fault {fault.id}: {' '.join(words)}")

    def _finish_later(
        self, fault: Fault, heal: Heal, nodes: Sequence[LabNode] = (), component: str = ""
    ) -> Injection:
        async def heal_and_record() -> None:
            await heal()
            self._observation.record_fault_end(fault.id)
            self._report_progress(f"Fault {fault.id} ended")

        duration_s = fault.restart_after_s if fault.duration_s is None else fault.duration_s
        name, *other_names = [node.name for node in nodes] or [""]
        return Injection(name, component, heal_and_record, duration_s, other_names)

    def _finish_now(
        self, fault: Fault, nodes: Sequence[LabNode] = (), component: str = ""
    ) -> Injection:
        self._observation.record_fault_end(fault.id)
        return Injection(nodes[0].name if nodes else "", component)

    async def _send_request(self, command: Any, nodes: Sequence[LabNode], **fields: Any) -> None:
        await send_node_request(self._description, nodes, ControlRequest(command, **fields))

    async def _inject_sigstop(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (victim := await self._targets.find_victim(fault, event)):
            return None
        handles = ProcessHandles(victim.node, victim.processes)
        handles.send_signal(signal.SIGSTOP)
        self._record_start(fault, [victim.node], victim.component)

        async def continue_processes() -> None:
            with contextlib.closing(handles):
                handles.send_signal(signal.SIGCONT)

        return self._finish_later(fault, continue_processes, [victim.node], victim.component)

    async def _inject_sigkill(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (victim := await self._targets.find_victim(fault, event)):
            return None
        nodes, delays_restart = [victim.node], bool(fault.restart_after_s or fault.duration_s)
        self._record_start(fault, nodes, victim.component)
        with contextlib.ExitStack() as stack:
            if delays_restart or fault.disk != "intact":
                stack.enter_context(node_faults.prevent_restart(victim))
            with contextlib.closing(ProcessHandles(victim.node, victim.processes)) as handles:
                handles.send_signal(signal.SIGKILL)
            if fault.disk != "intact":
                await self._send_request("replace_disk", nodes, disk=fault.disk)
            if not delays_restart:
                return self._finish_now(fault, nodes, victim.component)
            restart = stack.pop_all()

        async def allow_restart() -> None:
            restart.close()

        return self._finish_later(fault, allow_restart, nodes, victim.component)

    async def _inject_reset_connections(self, fault: Fault, event: LabEvent) -> Injection | None:
        is_whole_node = not (fault.target or Target(event.component or None)).component
        victim = None if is_whole_node else await self._targets.find_victim(fault, event)
        nodes = [victim.node] if victim else []
        if is_whole_node:
            nodes = await self._targets.find_nodes(fault, event)
        if not nodes:
            return None
        component = victim.component if victim else ""
        self._record_start(fault, nodes, component, "management")
        for node in nodes:
            await node_faults.reset_connections(node, victim.processes if victim else None)
        return self._finish_now(fault, nodes, component)

    async def _inject_partition_control_network(
        self, fault: Fault, event: LabEvent
    ) -> Injection | None:
        return await self._cut_links(fault, event, "management")

    async def _inject_partition_network(self, fault: Fault, event: LabEvent) -> Injection | None:
        return await self._cut_links(fault, event, fault.network or "management")

    _inject_slow_link = _inject_partition_network
    _inject_cut_replication = _inject_slow_replication = _inject_partition_control_network

    async def _cut_links(self, fault: Fault, event: LabEvent, network: Network) -> Injection | None:
        nodes = [n for n in await self._targets.find_nodes(fault, event) if network in n.addresses]
        if not nodes:
            return None
        direction = _DIRECTIONS[fault.direction]
        if "_to_" in fault.direction and nodes[0].role == "control":
            direction = "outbound" if direction == "inbound" else "inbound"
        peer, server = "", None
        if fault.action in REPLICATION_ACTIONS:
            primary = self._targets.database_roles.get_primary(fault)
            peer, server = primary.name, (primary.addresses[network], POSTGRES_PORT)
        cut = LinkCut(
            uuid.uuid4().hex, network, direction, server, fault.mib_per_s or 0, fault.reset
        )
        self._record_start(fault, nodes, network=network, peer=peer)
        await self._send_request("cut_link", nodes, cut=cut)
        return self._finish_later(
            fault, lambda: self._send_request("restore_link", nodes, cut=cut), nodes
        )

    async def _inject_power_loss(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("power_off", nodes)

        async def restore_power() -> None:
            await self._send_request("replace_disk", nodes, disk=fault.disk)
            await self._send_request("power_on", nodes)

        return self._finish_later(fault, restore_power, nodes)

    async def _inject_reboot(self, fault: Fault, event: LabEvent) -> Injection | None:
        """As an operator would: a host is drained first, and uncordoned afterwards."""
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        for node in nodes:
            if node.host:
                await self._operator.client.run_host_action(node.name, "drain")
            await self._send_request("reboot", [node])
            await readiness.wait_for_members(self._description, [node], _RECOVERY_TIMEOUT_S)
            if node.host:
                await self._operator.client.run_host_action(node.name, "uncordon")
        return self._finish_now(fault, nodes)

    async def _inject_drain_host(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := [n for n in await self._targets.find_nodes(fault, event) if n.host]):
            return None
        self._record_start(fault, nodes)
        for node in nodes:
            await self._operator.client.run_host_action(node.name, "drain")

        async def uncordon_hosts() -> None:
            for node in nodes:
                await self._operator.client.run_host_action(node.name, "uncordon")

        return self._finish_later(fault, uncordon_hosts, nodes)

    async def _inject_extend_reboot(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("extend_reboot", nodes, value=fault.duration_s)
        return self._finish_later(fault, lambda: asyncio.sleep(0), nodes)

    async def _inject_fail_reboot(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("block_boot", nodes)
        return self._finish_later(fault, lambda: self._send_request("allow_boot", nodes), nodes)

    async def _inject_slow_host(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        set_ratio = functools.partial(
            self._send_request, "set_speed_ratio", nodes, fault_id=uuid.uuid4().hex
        )
        self._record_start(fault, nodes)
        await set_ratio(value=fault.speed_ratio)
        return self._finish_later(fault, lambda: set_ratio(value=1), nodes)

    async def _inject_fail_migrations(self, fault: Fault, event: LabEvent) -> Injection | None:
        """Every machine with hosts gets the rules, since a copy is reset at its source's switch."""
        hosts = self._description.get_nodes("host")
        if not (nodes := await self._targets.find_nodes(fault, event) if fault.target else hosts):
            return None
        send = functools.partial(self._send_request, nodes=hosts, fault_id=uuid.uuid4().hex)
        addresses = tuple(node.addresses["migration"] for node in nodes)
        self._record_start(fault, nodes, network="migration")
        await send("fail_migrations", value=fault.ratio, addresses=addresses)
        return self._finish_later(fault, lambda: send("restore_migrations"), nodes)

    async def _inject_fill_disk(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("fill_disk", nodes)
        return self._finish_later(fault, lambda: self._send_request("free_disk", nodes), nodes)

    async def _inject_slow_disk(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("set_sync_rate", nodes, value=fault.syncs_per_s)
        return self._finish_later(fault, lambda: self._send_request("set_sync_rate", nodes), nodes)

    async def _inject_save_disk(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await node_faults.save_disks(self._description, nodes)
        return self._finish_now(fault, nodes)

    async def _inject_skew_clock(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (nodes := await self._targets.find_nodes(fault, event)):
            return None
        self._record_start(fault, nodes)
        await self._send_request("set_clock_offset", nodes, value=fault.offset_s)
        return self._finish_later(
            fault, lambda: self._send_request("set_clock_offset", nodes), nodes
        )

    async def _inject_restart_with_release(self, fault: Fault, event: LabEvent) -> Injection | None:
        nodes = await self._targets.find_nodes(fault, event)
        if not nodes or fault.release is None:
            return None
        self._record_start(fault, nodes)
        epoch = (await self._operator.client.get_leader()).epoch
        release = self._targets.get_release(fault.release)
        previous = await node_faults.switch_release(self._description, nodes[0], release, epoch)

        async def restore_release() -> None:
            epoch = (await self._operator.client.get_leader()).epoch
            await node_faults.switch_release(self._description, nodes[0], previous, epoch)

        if fault.duration_s is None:
            return self._finish_now(fault, nodes)
        return self._finish_later(fault, restore_release, nodes)

    async def _inject_add_host(self, fault: Fault, event: LabEvent) -> Injection | None:
        if fault.host is None:
            return None
        release = self._targets.get_release(fault.host.release)
        self._targets.description = await add_host(
            Path(self._description.directory), fault.host, release
        )
        nodes = self._description.nodes[-1:]
        self._record_start(fault, nodes)
        # A host below the floor is refused, and registers once the leader has updated it.
        await readiness.wait_for_members(self._description, nodes, _RECOVERY_TIMEOUT_S)
        return self._finish_now(fault, nodes)

    async def _inject_set_rack_uplink(self, fault: Fault, event: LabEvent) -> Injection | None:
        nodes = await self._targets.find_nodes(fault, event)
        if not (racks := tuple({node.host.rack for node in nodes if node.host})):
            return None

        async def set_rate(mib_per_s: float) -> None:
            request = ControlRequest("set_rack_uplink", racks, mib_per_s)
            await send_request(self._description.directory, request)

        self._record_start(fault, nodes, network="migration")
        # To the shaper, 0 means unlimited; to a fault it means that almost nothing passes.
        await set_rate(fault.mib_per_s or 0.001)
        original = self._description.scenario.migration.rack_uplink_mib_per_s
        return self._finish_later(fault, lambda: set_rate(original), nodes)

    async def _inject_hold_read_transaction(self, fault: Fault, event: LabEvent) -> Injection:
        self._record_start(fault)
        primary = await self._targets.database_roles.find_primary()
        stack = contextlib.AsyncExitStack()
        lock = node_faults.hold_table_lock(self._description.database, primary)
        await stack.enter_async_context(lock)
        return self._finish_later(fault, stack.aclose)

    async def _inject_create_guests(self, fault: Fault, event: LabEvent) -> Injection:
        self._record_start(fault)
        if burst := fault.guests:
            await self._observation.create_guests(
                burst.count, burst.memory_mib, burst.within_s, burst.lifetime_s, burst.pool
            )
        return self._finish_now(fault)

    def _list_guest_plans(self, fault: Fault, event: LabEvent) -> list[PlannedGuest]:
        name = (fault.target or Target()).guest
        return [
            guest.plan
            for guest in self._description.guests
            if (guest.plan.named_guest == name if name else guest.guest_id in event.guest_id)
        ]

    async def _inject_delete_guest(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (plans := self._list_guest_plans(fault, event)):
            return None
        self._record_start(fault)
        await asyncio.gather(*(self._observation.delete_guest(plan.name) for plan in plans))
        return self._finish_now(fault)

    async def _inject_set_dirty_rate(self, fault: Fault, event: LabEvent) -> Injection | None:
        if not (plans := self._list_guest_plans(fault, event)):
            return None
        self._record_start(fault)
        for plan in plans:
            await self._observation.set_dirty_rate(plan.name, fault.mib_per_s or 0)

        async def restore_rates() -> None:
            for plan in plans:
                await self._observation.set_dirty_rate(plan.name, plan.dirty_mib_per_s)

        if fault.duration_s is None:
            return self._finish_now(fault)
        return self._finish_later(fault, restore_rates)

    async def _inject_set_api_rate(self, fault: Fault, event: LabEvent) -> Injection:
        self._record_start(fault)
        self._observation.set_api_rate(fault.requests_per_s or 0)

        async def restore_rate() -> None:
            self._observation.set_api_rate(self._description.scenario.api.requests_per_s)

        return self._finish_later(fault, restore_rate)

    async def _inject_request_rollback(self, fault: Fault, event: LabEvent) -> Injection:
        self._record_start(fault)
        await self._operator.request_rollback()
        return self._finish_now(fault)

    async def _inject_start_upgrade(self, fault: Fault, event: LabEvent) -> Injection:
        self._record_start(fault)
        release = fault.release and self._targets.get_release(fault.release)
        await self._operator.start_upgrade(release)
        return self._finish_now(fault)
