"""Runs the state machine of one node: it calls `decide_node`, and performs what that returns."""

import asyncio
from typing import Any

from hitless.orchestrator.control.node.attempt import Attempt, Result
from hitless.orchestrator.control.node.effects import Conclude, Effect, End, Fail, get_phase
from hitless.orchestrator.control.node.goal import derive_goal
from hitless.orchestrator.control.node.machine import decide_node
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime.cordon_exchange import CordonExchange
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.node_effects import NodeEffects, Reporter
from hitless.rpc.tasks import run_concurrently

# These records can change the goal of every node. Any other concerns the node that it names.
_FLEET_RECORDS = (records.HarmFound, records.Paused, records.Resumed)


class NodeRunner:
    """A job has no `drains`, `reporter` or `cordons`."""

    def __init__(
        self,
        environment: Environment,
        transition: Transition,
        node: str,
        drains: DrainSupport | None = None,
        reporter: Reporter | None = None,
        cordons: CordonExchange | None = None,
    ) -> None:
        self._recorder = environment.recorder
        self._state = environment.recorder.state
        self._maintenance = self._state.maintenances[node]
        self._transition = transition
        self._has_hooks = environment.hooks is not None
        cordons = cordons if cordons and cordons.is_enabled else None
        self._has_cordon_exchange = cordons is not None
        self._effects = NodeEffects(
            environment, transition, self._maintenance, drains, reporter, cordons
        )
        self._goal = derive_goal(self._state, self._maintenance)
        self._cancel_scope: asyncio.Timeout | None = None  # Of an interruptible effect.

    async def run(self, *, is_adopted: bool) -> records.MaintenanceResult:
        """Raises BlockedError if the node stays in maintenance, or if its job has failed."""
        with self._recorder.watch_records(self._check_goal):
            attempt = self._create_attempt(is_adopted=is_adopted)
            while True:
                attempt.is_unsent = self._effects.is_unsent
                effects, blockers = decide_node(
                    self._goal, attempt, self._state, self._maintenance, self._transition
                )
                if not effects:
                    raise BlockedError(*blockers)
                if isinstance(effect := effects[0], End):
                    await self._effects.perform(effect)
                    return effect.result
                if isinstance(effect, Conclude):
                    attempt.conclusion = effect
                    continue
                has_ended = await self._run_effects(effects, attempt)
                previous, self._goal = self._goal, derive_goal(self._state, self._maintenance)
                is_outdated = self._goal != previous and not isinstance(effect, Fail)
                if (is_outdated or not has_ended) and not attempt.conclusion:
                    await self._effects.settle_drain()
                    self._goal = derive_goal(self._state, self._maintenance)
                    attempt = self._create_attempt(is_adopted=True)

    def _create_attempt(self, *, is_adopted: bool) -> Attempt:
        is_unsent = self._effects.is_unsent
        return Attempt(is_adopted, is_unsent, self._has_hooks, self._has_cordon_exchange)

    def _check_goal(self, record: records.Record) -> None:
        scope, node = self._cancel_scope, self._maintenance.start.node
        is_concerned = isinstance(record, _FLEET_RECORDS) or records.get_node(record) == node
        if scope and is_concerned and derive_goal(self._state, self._maintenance) != self._goal:
            self._cancel_scope = None
            scope.reschedule(asyncio.get_running_loop().time())

    async def _run_effects(self, effects: tuple[Effect[Any], ...], attempt: Attempt) -> bool:
        """Return False if a change of the goal has cancelled them."""
        if (phase := get_phase(effects[0])) and phase != self._maintenance.phase:
            self._recorder.submit(records.PhaseStarted(self._maintenance.start.node, phase))
        if len(effects) > 1:
            await run_concurrently(*(self._run_effect(effect, attempt) for effect in effects))
            return True
        try:
            async with asyncio.timeout(None) as scope:
                if effects[0].is_interruptible and not attempt.conclusion:
                    self._cancel_scope = scope
                await self._run_effect(effects[0], attempt)
        except TimeoutError:
            if not scope.expired():
                raise
        finally:
            self._cancel_scope = None
        return not scope.expired()

    async def _run_effect(self, effect: Effect[Any], attempt: Attempt) -> None:
        value, blockers = None, None
        try:
            value = await self._effects.perform(effect)
        except BlockedError as error:
            blockers = error.blockers
        attempt.results[effect] = Result(value, blockers, asyncio.get_running_loop().time())
