"""The `NodeApi` of one simulated leader."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from hitless.protocol.bundle import Bundle
from hitless.protocol.headers import Header
from hitless.protocol.node_api import (
    NodeRefusedError,
    NodeStatus,
    NodeUnreachableError,
    RebootAction,
    StaleEpochError,
    StepOutcome,
)
from hitless.protocol.readiness import ReadinessReport, ReadinessRequest
from hitless.protocol.usage import NODE_AGENT, PING_QUERY
from hitless_lab.simulator import timings
from hitless_lab.simulator.journal import SimulatedJournal
from hitless_lab.simulator.loop import get_time
from hitless_lab.simulator.node import SimulatedNode
from hitless_lab.simulator.session import Session

T = TypeVar("T")


class SimulatedNodeApi:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._confirmed_boot_ids: dict[str, str] = {}

    async def get_status(self, node: str) -> NodeStatus:
        await self._wait_for_connection(node)
        return await self._session.read(
            lambda: self._connect_node(node).get_status(), timings.NODE_CALL_S
        )

    async def check_readiness(self, node: str, request: ReadinessRequest) -> ReadinessReport:
        """A simulated node has no certificate and no disk."""
        await self.get_status(node)
        return ReadinessReport()

    async def stage(self, node: str, bundle: Bundle) -> None:
        release = bundle.manifest.release
        await self._command(node, "stage", lambda target: target.stage(release, bundle.digest))

    async def prepare(self, node: str, release: str) -> None:
        await self._command(node, "prepare", lambda target: target.prepare(release))

    async def discard_successors(self, node: str) -> None:
        await self._command(node, "discard_successors", SimulatedNode.discard_successors)

    async def switch(
        self, node: str, step_id: str, release: str, excluded: tuple[str, ...] = ()
    ) -> StepOutcome:
        if excluded:
            raise NodeRefusedError(f"a simulated node cannot switch without {list(excluded)}")
        return await self._command(node, "switch", lambda target: target.switch(step_id, release))

    async def replace_bundle(self, node: str, step_id: str, bundle: Bundle) -> StepOutcome:
        return await self._command(
            node, "replace_bundle", lambda target: target.replace_bundle(step_id, bundle.digest)
        )

    async def run_reboot_action(
        self, node: str, step_id: str, release: str, action: RebootAction
    ) -> StepOutcome:
        return await self._command(
            node, action, lambda target: target.run_action(step_id, release, action)
        )

    async def reboot(
        self, node: str, step_id: str, release: str, boot_id: str, boot_release: str
    ) -> StepOutcome:
        return await self._command(
            node, "reboot", lambda target: target.reboot(step_id, boot_id, boot_release)
        )

    async def run_command(self, node: str, step_id: str, release: str, name: str) -> StepOutcome:
        if name != "rejoin":
            raise NodeRefusedError(f"release {release} declares no command {name!r} here")
        return await self._command(node, name, lambda target: target.restart_services(step_id))

    async def observe(self, node: str, step_id: str) -> StepOutcome:
        return await self._command(node, "observe", lambda target: target.observe(step_id))

    async def cancel(self, node: str, step_id: str) -> StepOutcome:
        return await self._command(node, "cancel", lambda target: target.cancel(step_id))

    async def save_header(self, node: str, header: Header) -> None:
        await self._command(node, "save_header", lambda target: target.save_header(header))

    async def load_header(self, node: str) -> Header | None:
        return await self._command(node, "load_header", SimulatedNode.load_header)

    async def query(self, node: str, component: str, name: str, argument: bytes = b"") -> bytes:
        if (component, name) == (NODE_AGENT, PING_QUERY):
            await self.get_status(node)
            stopped = self._session.world.nodes[node].stopped_components
            return msgspec.msgpack.encode(dict.fromkeys(stopped, "it does not answer"))
        raise NodeRefusedError(f"the simulated {component} answers no query")

    async def _command(
        self, name: str, method: str, apply_effect: Callable[[SimulatedNode], Awaitable[T]]
    ) -> T:
        session = self._session
        boot_id = (await self._wait_for_connection(name)).boot_id
        # A restarted node agent has forgotten the epoch, so the leader proves its own first.
        if self._confirmed_boot_ids.get(name) != boot_id:
            await session.read(SimulatedJournal(session).confirm_epoch, timings.DATABASE_CALL_S)
            self._confirmed_boot_ids[name] = boot_id

        async def deliver() -> T:
            node = self._connect_node(name)
            if node.boot_id != boot_id:
                raise NodeUnreachableError(f"the node agent of {name} has restarted")
            if session.epoch < node.epoch:
                raise StaleEpochError(f"epoch {session.epoch} is older than {node.epoch} on {name}")
            node.epoch = session.epoch
            return await apply_effect(node)

        label = f"node {method} {name}"
        return await session.write(label, deliver, timings.NODE_CALL_S, NodeUnreachableError)

    async def _wait_for_connection(self, name: str) -> SimulatedNode:
        """An unresponsive node costs a timeout. One whose boot is about to end refuses at once."""
        node = self._session.world.nodes[name]
        if not node.is_powered and node.boot_time - get_time() > 2 * timings.REPLY_TIMEOUT_S:
            await asyncio.sleep(timings.REPLY_TIMEOUT_S)
        for _ in range(int(timings.REPLY_TIMEOUT_S * 2)):
            if node.is_reachable or not node.is_powered:
                break
            await asyncio.sleep(0.5)
        if not node.is_reachable:
            await self._session.read(lambda: None, timings.NODE_CALL_S)
        return self._connect_node(name)

    def _connect_node(self, name: str) -> SimulatedNode:
        if not (node := self._session.world.nodes[name]).is_reachable:
            raise NodeUnreachableError(f"the node agent of {name} does not answer")
        return node
