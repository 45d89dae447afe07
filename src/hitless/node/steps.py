"""Applies each step once, and remembers its outcome."""

import asyncio
import concurrent.futures
import logging
from collections.abc import Awaitable, Callable

import msgspec

from hitless.node.state import NodeState, Selection, StepRecord
from hitless.protocol.node_api import NodeRefusedError, StepOutcome

MAX_STEP_ID_LENGTH = 256
RUNNING = StepOutcome("running")
Effect = Callable[[], Awaitable[StepOutcome]]
_log = logging.getLogger(__name__)


class StepRunner:
    def __init__(self, state: NodeState, get_selection: Callable[[], dict[str, str]]) -> None:
        self.lock = asyncio.Lock()  # One change to the node's services at a time.
        self._state = state
        self._get_selection = get_selection
        self._tasks: dict[str, asyncio.Task[StepOutcome]] = {}
        # Writes in order, off the event loop, so that a slow sync delays no ping and no recovery.
        self._writer = concurrent.futures.ThreadPoolExecutor(max_workers=1)

    def observe(self, step_id: str) -> StepOutcome:
        if step_id in self._tasks:
            return RUNNING
        record = self._state.steps.get(step_id)
        return StepOutcome("unknown") if record is None else record.outcome

    async def cancel(self, step_id: str) -> StepOutcome:
        return await self._run_once(StepRecord(step_id, StepOutcome("cancelled")), None)

    async def run(self, intent: StepRecord, apply_effect: Effect) -> StepOutcome:
        """Record `intent`, then apply the effect; or return what a previous call achieved."""
        if not 0 < len(intent.step_id) <= MAX_STEP_ID_LENGTH:
            raise NodeRefusedError(f"step_id must have 1 to {MAX_STEP_ID_LENGTH} characters")
        return await self._run_once(intent, apply_effect)

    async def append_records(self, *records: Selection | StepRecord) -> None:
        """Make `records` durable. Raises OSError."""
        await asyncio.wrap_future(self._writer.submit(self._state.append, *records))

    async def record_outcome(self, intent: StepRecord, outcome: StepOutcome) -> None:
        records = Selection(self._get_selection()), msgspec.structs.replace(intent, outcome=outcome)
        try:
            await self.append_records(*records)
        except OSError as error:
            # The effect remains. After a restart the step is "interrupted", and is observed again.
            _log.error("cannot record the outcome of step %s: %s", intent.step_id, error)
            self._state.apply(*records)

    async def _run_once(self, intent: StepRecord, apply_effect: Effect | None) -> StepOutcome:
        step_id = intent.step_id
        if step_id not in self._tasks and step_id not in self._state.steps:
            self._tasks[step_id] = asyncio.create_task(self._apply(intent, apply_effect))
        if step_id in self._tasks:
            return await asyncio.shield(self._tasks[step_id])
        return self.observe(step_id)

    async def _apply(self, intent: StepRecord, apply_effect: Effect | None) -> StepOutcome:
        try:
            await self.append_records(intent)
            if apply_effect is None:
                return intent.outcome
            async with self.lock:
                try:
                    outcome = await apply_effect()
                except Exception as error:
                    _log.exception("step %s failed", intent.step_id)
                    outcome = StepOutcome("failed", detail=f"{type(error).__name__}: {error}")
                await self.record_outcome(intent, outcome)
                return outcome
        finally:
            del self._tasks[intent.step_id]
