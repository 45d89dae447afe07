"""The simulated operator: applies, resumes, rolls back and finalizes as the scenario says."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.policy import DEFAULT_WINDOW_S, Policy
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.runtime.core import Orchestrator
from hitless.rpc.tasks import Signal
from hitless_lab.faults.schedule import FaultSchedule
from hitless_lab.report import Operation
from hitless_lab.scenario import get_rollback_policy
from hitless_lab.simulator.leaders import Leaders
from hitless_lab.simulator.loop import get_time
from hitless_lab.simulator.world import World

_ACTOR = "simulator"
_REACTION_S = 5.0
_MAX_RESUME_COUNT = 10


class Operator:
    def __init__(self, world: World, leaders: Leaders, policy: Policy) -> None:
        self._world = world
        self._leaders = leaders
        self._policy = policy
        self._changed = Signal()
        self._requests: list[str] = []
        self._start_time = 0.0
        self.state = JournalState()  # Replayed from the stored journal, as a new leader would.
        self.operations: list[Operation] = []
        world.event_listeners.append(self._follow_journal)

    def get_state(self) -> str:
        return self.state.operation.state if self.state.operation else "idle"

    def request(self, action: str) -> None:
        """`action` is "request_rollback" or "start_upgrade"."""
        self._requests.append(action)
        self._changed.notify()

    async def run(self, faults: FaultSchedule) -> None:
        """Return in the last state that the scenario leads to."""
        scenario, resume_count = self._world.scenario, 0
        await self._apply()
        while True:
            await asyncio.sleep(0)  # Faults that the last event triggered come first.
            operation, state = self.state.operation, self.get_state()
            needs_resume = bool(operation and operation.pause and operation.pause.needs_resume)
            is_last = self._world.version.contracted == str(scenario.upgrade.releases[-1])
            if self._requests:
                is_rollback = self._requests.pop(0) == "request_rollback"
                await (self._roll_back() if is_rollback else self._apply())
            elif state in ("running", "rolling_back") or self._awaits_window():
                await self._changed.wait(60)
            elif not faults.is_settled or (needs_resume and not faults.is_idle):
                await self._changed.wait(0.1)
            elif (state == "finalized" and not is_last) or self._get_replaced_release():
                await self._apply()
            elif state == "ready_to_finalize" and self._should_finalize():
                await self._send(lambda leader: leader.finalize(actor=_ACTOR))
            elif state == "paused" and not needs_resume and self._may_recover(faults):
                await self._changed.wait(_REACTION_S)
            elif state != "paused" or scenario.expected.final_state == "paused":
                return
            elif not needs_resume:
                await self._changed.wait(60)
            elif resume_count == _MAX_RESUME_COUNT:
                return
            elif not await self._changed.wait(_REACTION_S):
                resume_count += 1
                await self._send(self._resume)

    def _awaits_window(self) -> bool:
        operation = self.state.operation
        pause = operation.pause if operation else None
        return bool(
            pause
            and not pause.needs_resume
            and any(item.reason == "window_closing" for item in pause.blockers)
        )

    def _may_recover(self, faults: FaultSchedule) -> bool:
        """Whether the cloud or a host may yet return, which ends the pause."""
        if not self._policy.max_deferred_hosts:
            return False
        operation, nodes = self.state.operation, self._world.nodes
        assert operation and operation.pause
        if any(item.reason == "api_unhealthy" for item in operation.pause.blockers):
            return True
        blockers = (item for item in operation.pause.blockers if item.reason != "host_waiting")
        names = {item.subject.partition("/")[0] for item in blockers} & nodes.keys()
        return any(
            not faults.is_idle or (node.can_boot.is_set() and not node.stopped_components)
            for node in (nodes[name] for name in names | self.state.lost_hosts.keys())
        )

    async def _resume(self, leader: Orchestrator) -> None:
        needs_window = "--window" in leader.get_status().next_command
        changes = {"window_s": DEFAULT_WINDOW_S} if needs_window else None
        await leader.resume(actor=_ACTOR, changes=changes)

    def _should_finalize(self) -> bool:
        scenario = self._world.scenario
        is_last = self._world.version.cap == str(scenario.upgrade.releases[-1])
        return not is_last or scenario.expected.final_state != "ready_to_finalize"

    def _get_replaced_release(self) -> str | None:
        """Return the target of the unfinished upgrade, if the scenario replaces it."""
        operation = self.state.get_unfinished_operation()
        release = operation.plan.target_release if operation else ""
        return release if self._world.scenario.upgrade.is_replaced(release) else None

    async def _apply(self) -> None:
        current = self._get_replaced_release() or self._world.version.contracted
        release = str(self._world.scenario.upgrade.get_neighbor(current, 1))
        previous = self.state.operation
        while self.state.operation is previous:  # An answer can be lost with its leader.
            try:
                await self._send(lambda leader: leader.apply(release, self._policy, actor=_ACTOR))
                return
            except BlockedError:
                await asyncio.sleep(_REACTION_S)

    async def _roll_back(self) -> None:
        was_contracted = self._world.version.contracted
        try:
            policy = get_rollback_policy(self._policy)
            await self._leaders.call(lambda leader: leader.roll_back(policy, actor=_ACTOR))
        except RefusedError as error:
            # The commit step's intent may be durable, so a refusal is right if the commit follows.
            await asyncio.sleep(30)
            version = self._world.version
            is_over = (
                self.get_state() in ("finalized", "idle") or version.contracted != was_contracted
            )
            self._world.findings.require(is_over, "O3", f"rollback was refused: {error}")

    async def _send(self, command: Callable[[Orchestrator], Coroutine[Any, Any, None]]) -> None:
        previous = self.state.sequence
        try:
            await self._leaders.call(command)
        except RefusedError as error:
            is_repeated = self.state.sequence != previous
            self._world.findings.require(is_repeated, "O1", f"a command was refused: {error}")
            await asyncio.sleep(_REACTION_S)

    def _follow_journal(self, event: records.Event) -> None:
        if isinstance(event, records.Entry):
            previous_state = self.get_state()
            apply_entry(self.state, event)
            self._observe_record(event.record)
            if self.get_state() != previous_state or isinstance(event.record, records.Paused):
                self._changed.notify()

    def _observe_record(self, record: records.Record) -> None:
        if isinstance(record, records.OperationStarted):
            self._start_time = get_time()
            release = self._world.scenario.upgrade.get_release(record.plan.target_release)
            self.operations.append(Operation(record.plan.direction, release, 0))
            self._world.order_checker.allow_repetition()
        elif isinstance(record, records.NodeFailed):
            self._world.order_checker.allow_repetition(record.node)
        if self.operations:
            last = self.operations[-1]
            self.operations[-1] = Operation(last.kind, last.release, get_time() - self._start_time)
