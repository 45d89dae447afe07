"""Applies each action on a node once: intent, effect under a step ID, outcome."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hitless.orchestrator.control.failure_budget import may_defer_early
from hitless.orchestrator.control.node.effects import ApplyAction
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import list_unswitched_components
from hitless.orchestrator.model.state import Maintenance
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.preflight import check_nodes
from hitless.protocol.node_api import NodeRefusedError, StepOutcome

T = TypeVar("T")
_CALENDAR_INTERVAL_S = 5.0
_PREPARE_REBOOT_TIMEOUT_S = 25.0  # Covers a database standby that is catching up.


class NodeActions:
    def __init__(
        self, environment: Environment, transition: Transition, maintenance: Maintenance
    ) -> None:
        self._nodes = environment.nodes
        self._driver = environment.driver
        self._clock = environment.clock
        self._recorder = environment.recorder
        self._server_checks = environment.server_checks
        self._transition = transition
        self._node = maintenance.start.node
        self._maintenance = maintenance
        self._intent_sequence = self._recorder.state.sequence  # The pending one is not later.
        self.excluded_components = list_unswitched_components(transition, maintenance.start)
        # False for an adopted node with an intent, which an earlier attempt may have sent.
        self.is_unsent = not maintenance.has_actions

    async def _call(self, function: Callable[[], Awaitable[T]]) -> T:
        return await call_with_retry(function, self._node)

    def submit_intent(
        self, action: records.NodeAction, release: str, boot_id: str = ""
    ) -> records.ActionStarted:
        # Sequences repeat if the journal is created anew or restored.
        recorder, started_at = self._recorder, int(self._maintenance.started_at)
        step_id = f"{started_at}-{recorder.epoch}-{recorder.state.sequence + 1}"
        intent = records.ActionStarted(self._node, action, step_id, release, boot_id)
        recorder.submit(intent)
        self._intent_sequence = recorder.state.sequence
        return intent

    async def apply_action(self, effect: ApplyAction) -> StepOutcome:
        if (intent := self._maintenance.pending) is None:
            boot_id = ""
            if effect.action == "reboot":
                boot_id = (await self._call(lambda: self._nodes.get_status(self._node))).boot_id
            intent = self.submit_intent(effect.action, effect.release, boot_id)
        await self._recorder.commit(self._intent_sequence)
        self.is_unsent = False
        return self._submit_outcome(intent, await self._send_staged(intent, effect))

    async def cancel_pending(self) -> None:
        """Make sure that the journaled action has either ended or will never start."""
        if (intent := self._maintenance.pending) is None:
            return
        await self._recorder.commit()
        if self.is_unsent:
            outcome = StepOutcome("cancelled", detail="never sent")
        elif intent.action == "reboot":
            outcome = await self._wait_for_boot(intent, self._nodes.cancel)
        else:
            outcome = await self._call(lambda: self._nodes.cancel(self._node, intent.step_id))
        self._submit_outcome(intent, outcome)

    def _submit_outcome(self, intent: records.ActionStarted, outcome: StepOutcome) -> StepOutcome:
        self._recorder.publish(records.ActionObserved(self._node, intent.action))
        self._recorder.submit(
            records.ActionFinished(
                self._node,
                intent.action,
                intent.step_id,
                outcome.state,
                outcome.detail,
                outcome.handoff_pause_ms,
            )
        )
        return outcome

    async def _send_staged(self, intent: records.ActionStarted, effect: ApplyAction) -> StepOutcome:
        """A node that returns with an old or empty disk refuses until it has the bundle again."""
        try:
            return await self._send(intent, effect)
        except BlockedError as error:
            if any(blocker.reason != "step_failed" for blocker in error.blockers):
                raise
            nodes, transition = self._nodes, self._transition
            staged = (await self._call(lambda: nodes.get_status(self._node))).staged
            bundles = transition.list_bundles()
            # Also if none is missing now, since a concurrent stage may have ended meanwhile.
            missing = [item for item in bundles if item.manifest.release not in staged]
        for bundle in missing:
            await self._call(functools.partial(nodes.stage, self._node, bundle))
        return await self._send(intent, effect)

    async def _send(self, intent: records.ActionStarted, effect: ApplyAction) -> StepOutcome:
        nodes, node, action = self._nodes, self._node, intent.action
        new_release = effect.command_release
        if effect.replaces_bundle:
            bundle = self._transition.old  # A job's target.
            return await self._call(lambda: nodes.replace_bundle(node, intent.step_id, bundle))
        if action == "switch" or action == "restore":
            return await self._call(
                lambda: nodes.switch(node, intent.step_id, intent.release, self.excluded_components)
            )
        if action == "rejoin":
            return await self._call(
                lambda: nodes.run_command(node, intent.step_id, intent.release, action)
            )
        if action != "reboot":
            return await self._call(
                lambda: nodes.run_reboot_action(node, intent.step_id, new_release, action)
            )
        manifests = (bundle.manifest for bundle in self._transition.list_bundles())
        reboot = next(item.reboot for item in manifests if item.release == new_release)
        if reboot and not reboot.reboot:
            return StepOutcome("succeeded", detail="the release has no reboot command")
        while (outcome := await self._wait_for_boot(intent, nodes.observe)).state == "unknown":
            if self._is_reboot_barred():
                await asyncio.sleep(_CALENDAR_INTERVAL_S)
                continue
            await self.prepare_reboot()
            try:
                await nodes.reboot(
                    node, intent.step_id, new_release, intent.boot_id, intent.release
                )
            except NodeRefusedError as error:
                raise BlockedError(Blocker("step_failed", node, str(error))) from None
            except ConnectionError:
                await asyncio.sleep(0.1)  # The reboot itself may have closed the connection.
        return outcome

    def _is_reboot_barred(self) -> bool:
        """The node may have been unreachable since its install, which it now keeps unbooted."""
        if (operation := self._recorder.state.operation) is None:
            return False
        return self._maintenance.follows_calendar(operation) and bool(
            operation.find_calendar_obstacle([self._node], self._clock.get_time())
        )

    async def prepare_reboot(self) -> None:
        # Hours may have passed since the preflight, and a node cannot rejoin without these.
        if blockers := await check_nodes(self._nodes, [self._node]):
            raise BlockedError(*blockers)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _PREPARE_REBOOT_TIMEOUT_S
        while True:
            try:
                await self._require_other_servers()
                return await self._call(lambda: self._driver.prepare_reboot(self._node))
            except BlockedError:
                if loop.time() >= deadline:
                    raise
            await asyncio.sleep(0.5)

    async def _require_other_servers(self) -> None:
        if self._server_checks is None:
            return
        checks, nodes = self._server_checks, await self._call(self._driver.list_nodes)
        if blockers := await self._call(lambda: checks.check_replacements(self._node, nodes)):
            raise BlockedError(*blockers)

    async def _wait_for_boot(
        self, intent: records.ActionStarted, observe: Callable[[str, str], Awaitable[StepOutcome]]
    ) -> StepOutcome:
        """Return once the boot ID has changed, or `observe` shows that no reboot is under way."""
        node = self._node
        reboot = self._transition.new.manifest.reboot
        timeout_s = reboot.timeout_s if reboot else 0
        loop = asyncio.get_running_loop()
        started_at = loop.time()  # A new attempt grants the full timeout again.
        while True:
            try:
                if (await self._nodes.get_status(node)).boot_id != intent.boot_id:
                    return StepOutcome("succeeded")
                if (outcome := await observe(node, intent.step_id)).state != "running":
                    return outcome
                blocker = Blocker("step_failed", node, f"did not reboot within {timeout_s:g} s")
            except ConnectionError as error:
                detail = f"did not return within {timeout_s:g} s of its reboot: {error}"
                blocker = Blocker("member_unreachable", node, detail)
                reboot_s, state = loop.time() - started_at, self._recorder.state
                if not self._maintenance.job and may_defer_early(state, node, reboot_s):
                    detail = f"did not return within {reboot_s:.0f} s, so its reboot is overdue"
                    raise BlockedError(Blocker("member_unreachable", node, detail)) from None
            elapsed_s = loop.time() - started_at
            if elapsed_s > timeout_s:
                # The action stays pending and the node cordoned, since it may still reboot.
                raise BlockedError(blocker)
            await asyncio.sleep(min(max(elapsed_s / 100, 0.05), 2))
