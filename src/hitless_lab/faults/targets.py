"""Finds the nodes and processes that a fault's target names."""

import asyncio
import contextlib
import os
import random
import signal
from collections.abc import Iterable
from typing import NamedTuple

from hitless.cli.client import OperatorClient
from hitless.database.client import Database
from hitless_lab.database_processes import read_program_name
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.faults.database_roles import DatabaseRoles
from hitless_lab.faults.events import (
    DATABASE,
    DATABASE_AGENT,
    ORCHESTRATOR,
    EventTranslator,
    LabEvent,
)
from hitless_lab.processes import LabProcess, list_node_processes
from hitless_lab.scenario_faults import Fault, Target
from hitless_lab.scenario_values import Release

WHOLE_NODE = "node"  # As a component: every process of the node but its guests.
_COMPONENT_ROLES = {
    **dict.fromkeys(("compute_agent", "storage_agent", "hypervisor"), ("host",)),
    **dict.fromkeys(("storage", "nbdkit"), ("storage",)),
    "network_agent": ("network", "host"),
    "node_agent": ("control", "network", "host"),
    WHOLE_NODE: ("control", "network", "host", "storage"),
}
_HOST_ACTIONS = ("slow_host", "fail_migrations")
_PROCESS_NAMES = {ORCHESTRATOR: "server", DATABASE: "postgres", "storage": "nbdkit"}


class Victim(NamedTuple):
    node: LabNode
    component: str
    processes: list[LabProcess]  # PIDs are those of the node's own namespace.


class ProcessHandles:
    """Signals reach these very processes, even after their PIDs are reused."""

    def __init__(self, node: LabNode, processes: Iterable[LabProcess]) -> None:
        self._descriptors = []
        for process in processes:
            with contextlib.suppress(FileNotFoundError):
                path = node.proc_directory / str(process.pid)
                self._descriptors.append(os.open(path, os.O_RDONLY))

    def send_signal(self, number: int) -> bool:
        """Return whether any of the processes still existed."""
        is_delivered = False
        for descriptor in self._descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, number)
                is_delivered = True
        return is_delivered

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())


class TargetResolver:
    def __init__(
        self,
        description: LabDescription,
        translator: EventTranslator,
        operator: OperatorClient,
        database: Database,
    ) -> None:
        self.description = description
        self._translator = translator
        self._operator = operator
        self.database_roles = DatabaseRoles(description, database)
        self._leader_lock = asyncio.Lock()
        self._generator = random.Random(f"targets-{description.scenario.seed}")

    def get_release(self, release: Release) -> Release:
        return self.description.scenario.upgrade.resolve_release(release, self._translator.plan)

    async def find_nodes(self, fault: Fault, event: LabEvent) -> list[LabNode]:
        """Return at most one node, unless the target is the standbys, or names only a rack."""
        target = fault.target or Target()
        if target.release and (victim := await self.find_victim(fault, event)):
            return [victim.node]
        nodes = [] if target.release else await self._list_candidates(fault, event)
        is_whole_rack = target.rack is not None and target == Target(rack=target.rack)
        return nodes if is_whole_rack or target.database_role == "standbys" else nodes[:1]

    async def find_victim(self, fault: Fault, event: LabEvent) -> Victim | None:
        target = fault.target or Target()
        release = str(self.get_release(target.release)) if target.release else None
        component = _get_component(target, event)
        for node in await self._list_candidates(fault, event):
            processes = [item for item in list_node_processes(node) if item.component != "guest"]
            if component == WHOLE_NODE:
                return Victim(node, "", processes)
            name = _PROCESS_NAMES.get(component, component)
            matches = [
                process
                for process in processes
                if process.component
                and name in ("", process.component)
                and release in (None, process.release)
            ]
            if matches:
                return self._choose_process(node, matches, processes)
        return None

    def _choose_process(
        self, node: LabNode, matches: list[LabProcess], processes: list[LabProcess]
    ) -> Victim:
        name = self._generator.choice(sorted({process.component for process in matches}))
        matches = [process for process in matches if process.component == name]
        if name == "postgres":
            servers = [item for item in processes if read_program_name(node, item.pid) == name]
            return Victim(node, DATABASE, servers)
        if name == "nbdkit":
            return Victim(node, "storage", [self._generator.choice(matches)])
        # Of a process and its successor, the older one serves.
        chosen = min(matches, key=lambda process: process.start_ticks)
        if name == "hypervisor" and any(
            item.component == name and item.start_ticks < chosen.start_ticks for item in processes
        ):
            name = "successor"
        return Victim(node, ORCHESTRATOR if name == "server" else name, [chosen])

    async def _list_candidates(self, fault: Fault, event: LabEvent) -> list[LabNode]:
        """Return the matching nodes in the order in which to try them."""
        target = fault.target or Target()
        component = _get_component(target, event)
        nodes = [node for node in self.description.nodes if node.role != "client"]
        if fault.action in _HOST_ACTIONS:
            nodes = [node for node in nodes if node.host]
        if component:
            roles = _COMPONENT_ROLES.get(component, ("control",))
            nodes = [node for node in nodes if node.role in roles]
        for role, index in (
            ("host", target.host),
            ("network", target.network_node),
            ("control", target.control_node),
            ("storage", target.storage_node),
        ):
            nodes = [node for node in nodes if index is None or node.name == f"{role}-{index}"]
        if target.rack is not None:
            nodes = [
                node for node in nodes if node.host and node.host.rack == f"rack-{target.rack}"
            ]
        if target.guest:
            hosts = self._find_guest_hosts(target.guest)
            nodes = [node for node in nodes if node.name in hosts]
        if target.database_role:
            holders = await self.database_roles.find_nodes(fault, target.database_role)
            nodes = [node for node in nodes if node in holders]
        elif component == ORCHESTRATOR and target.control_node is None:
            leader_name = await self._find_leader()
            nodes = [node for node in nodes if node.name == leader_name]
        elif component in (DATABASE, DATABASE_AGENT) and target.control_node is None:
            primary = await self.database_roles.find_primary()
            nodes = [node for node in nodes if node == primary]
        self._generator.shuffle(nodes)
        completed, is_rollback = self._translator.completed_nodes, self._is_rollback()
        expects_completed = (target.release == "new") != is_rollback

        def get_rank(node: LabNode) -> tuple[bool, bool]:
            is_unlikely = bool(target.release) and (node.name in completed) != expects_completed
            # The subject of a *_done_ratio is already done, so a target does not prefer it.
            is_subject = node.name == event.node and (
                target == Target() or "_done_" not in event.name
            )
            return not is_subject, is_unlikely

        return sorted(nodes, key=get_rank)

    def _is_rollback(self) -> bool:
        return self._translator.operation == "rollback"

    async def _find_leader(self) -> str:
        # Concurrent faults would get the same answer, and the first would kill the other's target.
        async with self._leader_lock:
            return (await self._operator.get_leader()).name

    def _find_guest_hosts(self, name: str) -> set[str]:
        guest_ids = {
            item.guest_id for item in self.description.guests if item.plan.named_guest == name
        }
        return {
            process.node
            for node in self.description.get_local_nodes("host")
            for process in list_node_processes(node)
            if process.guest_id in guest_ids
        }


def _get_component(target: Target, event: LabEvent) -> str:
    component = event.component if target == Target() else target.component or ""
    return DATABASE_AGENT if component == "patroni" else component  # Its former name.
