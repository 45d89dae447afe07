"""Decides when each fault is injected and healed. It uses only the event loop's clock."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from hitless.orchestrator.model.records import Event
from hitless.rpc.tasks import Signal, TaskSet
from hitless_lab.faults.events import EventTranslator, LabEvent, match_trigger
from hitless_lab.report import FaultOutcome
from hitless_lab.scenario_faults import EventName, Fault

# A fault with repeat_count waits for the next of these. After any other event it repeats at once.
_RECURRING_EVENTS = frozenset[EventName](
    (
        *("rows_migrated_ratio", "component_done_ratio", "hosts_done_ratio"),
        *("step_effect_observed", "handoff_started", "flow_programming_started"),
        *("copy_ahead_started", "drain_started", "migration_copied_ratio", "reboot_started"),
    )
)
_TARGET_POLL_INTERVAL_S = 0.2


class Injection(NamedTuple):
    node: str = ""  # With `component`, the subject of fault_started and fault_ended.
    component: str = ""
    heal: Callable[[], Awaitable[None]] | None = None
    duration_s: float | None = None  # Until `heal`. None: until `heal_remaining_faults`.

    other_nodes: Sequence[str] = ()  # That the fault hits too.


# Returns None if nothing matches the fault's target; the fault then waits for its next event.
InjectFault = Callable[[Fault, LabEvent], Awaitable[Injection | None]]


@dataclasses.dataclass
class _FaultState:
    fault: Fault
    event_count: int = 0
    injection_count: int = 0
    is_injecting: bool = False  # From its event until it is in effect.
    is_active: bool = False  # From its event until it is healed, or left in effect.

    @property
    def is_armed(self) -> bool:
        return not self.is_active and self.injection_count < self.fault.repeat_count


class FaultSchedule:
    def __init__(
        self, faults: Sequence[Fault], translator: EventTranslator, inject_fault: InjectFault
    ) -> None:
        self.changed = Signal()
        self.errors: list[str] = []
        self.change_count = 0  # Of injections and heals.
        self.unhealed_nodes: set[str] = set()  # Of the faults that last until the run ends.
        self._translator = translator
        self._inject_fault = inject_fault
        self._states = {fault.id: _FaultState(fault) for fault in faults}
        self._remaining_heals: list[Callable[[], Awaitable[None]]] = []
        self._tasks = TaskSet()

    def handle_feed_event(self, event: Event) -> None:
        for translated in self._translator.translate_event(event):
            self.publish_event(translated)

    def publish_event(self, event: LabEvent) -> None:
        for state in self._states.values():
            trigger = state.fault.when
            if state.is_armed and match_trigger(trigger, event, self._translator.operation):
                state.event_count += 1
                if state.event_count >= trigger.ordinal:
                    state.is_injecting = state.is_active = True
                    self._tasks.spawn(self._run_fault(state, event))

    def start_fault(self, fault: Fault) -> None:
        """Inject a fault that the scenario does not list, now."""
        state = self._states[fault.id] = _FaultState(fault, is_injecting=True, is_active=True)
        self._tasks.spawn(self._run_fault(state, LabEvent(fault.when.event)))

    def is_waiting_for(self, name: EventName) -> bool:
        return any(
            item.is_armed and item.fault.when.event == name for item in self._states.values()
        )

    @property
    def is_settled(self) -> bool:
        """No fault will be injected before the orchestrator's next event."""
        states = self._states
        followers = [item for item in states.values() if item.is_armed and item.fault.when.fault]
        return not (
            any(state.is_injecting for state in states.values())
            or any(states[item.fault.when.fault or ""].is_active for item in followers)
        )

    @property
    def is_idle(self) -> bool:
        return not any(state.is_active for state in self._states.values())

    def list_outcomes(self) -> list[FaultOutcome]:
        """A fault counts as fired once it was injected `repeat_count` times."""
        return [
            FaultOutcome(name, state.injection_count >= state.fault.repeat_count)
            for name, state in self._states.items()
        ]

    def list_unfired_required_ids(self) -> list[str]:
        unfired_ids = [outcome.id for outcome in self.list_outcomes() if not outcome.fired]
        return [name for name in unfired_ids if not self._states[name].fault.optional]

    async def heal_remaining_faults(self) -> None:
        while self._remaining_heals:
            await self._remaining_heals.pop()()

    async def close(self) -> None:
        await self._tasks.cancel()

    async def _run_fault(self, state: _FaultState, event: LabEvent) -> None:
        fault = state.fault
        try:
            while await self._inject_once(state, event):
                if event.name in _RECURRING_EVENTS or state.injection_count >= fault.repeat_count:
                    break
        except Exception as error:
            self.errors.append(f"fault {fault.id} failed: {type(error).__name__}: {error}")
        finally:
            state.is_injecting = state.is_active = False
            self.changed.notify()

    async def _inject_once(self, state: _FaultState, event: LabEvent) -> bool:
        fault = state.fault
        state.is_injecting = True
        if fault.when.delay_s:
            await asyncio.sleep(fault.when.delay_s)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + fault.target_timeout_s
        while (injection := await self._inject_fault(fault, event)) is None:
            if loop.time() >= deadline:
                return False
            await asyncio.sleep(_TARGET_POLL_INTERVAL_S)
        state.injection_count += 1
        state.is_injecting = False
        self._publish_event("fault_started", fault, injection)
        if injection.heal and injection.duration_s is None:
            self._remaining_heals.append(injection.heal)
            self.unhealed_nodes.update((injection.node, *injection.other_nodes))
            return True
        await asyncio.sleep(injection.duration_s or 0)
        if injection.heal:
            await injection.heal()
        self._publish_event("fault_ended", fault, injection)
        return True

    def _publish_event(self, name: EventName, fault: Fault, injection: Injection) -> None:
        self.change_count += 1
        self.publish_event(LabEvent(name, injection.node, injection.component, fault=fault.id))
        self.changed.notify()
