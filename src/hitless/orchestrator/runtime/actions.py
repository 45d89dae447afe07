"""Applies each action on a node once: intent, effect under a step ID, outcome."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import list_excluded_components
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.rules import runs_other_bundle
from hitless.orchestrator.runtime.preflight import check_nodes
from hitless.protocol.bundle import Bundle
from hitless.protocol.node_api import NodeRefusedError, StepOutcome

T = TypeVar("T")
_MAX_ATTEMPT_COUNT = 3  # Of an action that restarts of the node agent interrupt.
_PREPARE_REBOOT_TIMEOUT_S = 25.0  # Covers a database standby that is catching up.


class NodeActions:
    def __init__(self, environment: Environment, transition: Transition, node: str) -> None:
        self._nodes = environment.nodes
        self._driver = environment.driver
        self._recorder = environment.recorder
        self._server_checks = environment.server_checks
        self._transition = transition
        self._node = node
        self._maintenance = environment.recorder.state.maintenances[node]
        # A job is outside the plan, and switches the whole node.
        self.excluded_components = (
            ()
            if self._maintenance.job
            else list_excluded_components(transition, self._maintenance.start.role)
        )
        # False for an adopted node with an intent, which an earlier pass may have sent.
        self.is_first_action_unsent = not self._maintenance.has_actions

    async def call(self, function: Callable[[], Awaitable[T]]) -> T:
        return await call_with_retry(function, self._node)

    def submit_intent(
        self, action: records.NodeAction, release: str, boot_id: str = ""
    ) -> records.ActionStarted:
        # Sequences repeat if the journal is created anew or restored.
        recorder, started_at = self._recorder, int(self._maintenance.started_at)
        step_id = f"{started_at}-{recorder.epoch}-{recorder.state.sequence + 1}"
        intent = records.ActionStarted(self._node, action, step_id, release, boot_id)
        self._recorder.submit(intent)
        return intent

    async def apply(
        self, action: records.NodeAction, release: str, *, is_repeated: bool = False
    ) -> StepOutcome:
        """Adopt the journaled attempt if there is one; otherwise start another.

        With `is_repeated`, the node has lost the effect of an attempt that has succeeded.
        """
        if (action, release) in self._maintenance.succeeded and not is_repeated:
            return StepOutcome("succeeded")
        if action not in ("switch", "restore") or not self._maintenance.start.runs_guests:
            return await self._run_attempts(action, release)
        await self.call(lambda: self._driver.prepare_switch(self._node))
        outcome = await self._run_attempts(action, release)
        await self.call(lambda: self._driver.finish_switch(self._node))
        return outcome

    async def _run_attempts(self, action: records.NodeAction, release: str) -> StepOutcome:
        for _ in range(_MAX_ATTEMPT_COUNT):
            intent = self._maintenance.pending
            if intent is None or (intent.action, intent.release) != (action, release):
                await self.cancel_pending()
                boot_id = ""
                if action == "reboot":
                    status = await self.call(lambda: self._nodes.get_status(self._node))
                    boot_id = status.boot_id
                intent = self.submit_intent(action, release, boot_id)
            await self._recorder.commit()
            self.is_first_action_unsent = False
            outcome = self._submit_outcome(intent, await self._send_staged(intent))
            if outcome.state not in ("interrupted", "cancelled"):
                break
        return outcome

    async def find_replacing_bundle(self) -> Bundle | None:
        """Return the target of an update if the node runs a rejected bundle of the same name."""
        job, state = self._maintenance.job, self._recorder.state
        if not (job and job.kind == "update" and job.release in state.reused_releases):
            return None
        status = await self.call(lambda: self._nodes.get_status(self._node))
        bundle = self._transition.old  # A job's `new` is the bundle with its reboot commands.
        is_expected = bundle.digest == state.bundle_digests.get(job.release)
        return bundle if is_expected and runs_other_bundle(status, bundle) else None

    async def has_any_started(self) -> bool:
        """An intent alone does not show that the node received it."""
        intent = self._maintenance.pending
        if self.is_first_action_unsent or self._maintenance.succeeded or intent is None:
            return bool(self._maintenance.succeeded)
        outcome = await self.call(lambda: self._nodes.observe(self._node, intent.step_id))
        return outcome.state != "unknown"

    async def cancel_pending(self) -> None:
        """Make sure that the journaled action has either ended or will never start."""
        if (intent := self._maintenance.pending) is None:
            return
        await self._recorder.commit()
        if self.is_first_action_unsent:
            outcome = StepOutcome("cancelled", detail="never sent")
        elif intent.action == "reboot":
            outcome = await self._wait_for_boot(intent, self._nodes.cancel)
        else:
            outcome = await self.call(lambda: self._nodes.cancel(self._node, intent.step_id))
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

    async def _send_staged(self, intent: records.ActionStarted) -> StepOutcome:
        """A node that returns with an old or empty disk refuses until it has the bundle again."""
        try:
            return await self._send(intent)
        except BlockedError as error:
            if any(blocker.reason != "step_failed" for blocker in error.blockers):
                raise
            nodes, transition = self._nodes, self._transition
            staged = (await self.call(lambda: nodes.get_status(self._node))).staged
            bundles = transition.list_bundles()
            if not (missing := [item for item in bundles if item.manifest.release not in staged]):
                raise
        for bundle in missing:
            await self.call(functools.partial(nodes.stage, self._node, bundle))
        return await self._send(intent)

    async def _send(self, intent: records.ActionStarted) -> StepOutcome:
        nodes, node, action = self._nodes, self._node, intent.action
        new_release = self._transition.new.manifest.release
        replaced = [bundle.manifest for bundle in self._transition.replaced]
        if any(item.release == intent.release and item.requires_reboot(node) for item in replaced):
            new_release = intent.release  # Only its own commands install and undo its platform.
        if action == "switch" and (bundle := await self.find_replacing_bundle()):
            return await self.call(lambda: nodes.replace_bundle(node, intent.step_id, bundle))
        if action == "switch" or action == "restore":
            return await self.call(
                lambda: nodes.switch(node, intent.step_id, intent.release, self.excluded_components)
            )
        if action == "rejoin":
            return await self.call(
                lambda: nodes.run_command(node, intent.step_id, intent.release, action)
            )
        if action != "reboot":
            return await self.call(
                lambda: nodes.run_reboot_action(node, intent.step_id, new_release, action)
            )
        manifests = (bundle.manifest for bundle in self._transition.list_bundles())
        reboot = next(item.reboot for item in manifests if item.release == new_release)
        if reboot and not reboot.reboot:
            return StepOutcome("succeeded", detail="the release has no reboot command")
        while (outcome := await self._wait_for_boot(intent, nodes.observe)).state == "unknown":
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

    async def prepare_reboot(self) -> None:
        # Hours may have passed since the preflight, and a node cannot rejoin without these.
        if blockers := await check_nodes(self._nodes, [self._node]):
            raise BlockedError(*blockers)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _PREPARE_REBOOT_TIMEOUT_S
        while True:
            try:
                await self._require_other_servers()
                return await self.call(lambda: self._driver.prepare_reboot(self._node))
            except BlockedError:
                if loop.time() >= deadline:
                    raise
            await asyncio.sleep(0.5)

    async def _require_other_servers(self) -> None:
        if self._server_checks is None:
            return
        checks, nodes = self._server_checks, await self.call(self._driver.list_nodes)
        if blockers := await self.call(lambda: checks.check_replacements(self._node, nodes)):
            raise BlockedError(*blockers)

    async def _wait_for_boot(
        self, intent: records.ActionStarted, observe: Callable[[str, str], Awaitable[StepOutcome]]
    ) -> StepOutcome:
        """Return once the boot ID has changed, or `observe` shows that no reboot is under way."""
        node = self._node
        reboot = self._transition.new.manifest.reboot
        timeout_s = reboot.timeout_s if reboot else 0
        loop = asyncio.get_running_loop()
        started_at = loop.time()  # A new pass grants the full timeout again.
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
            elapsed_s = loop.time() - started_at
            if elapsed_s > timeout_s:
                # The action stays pending and the node cordoned, since it may still reboot.
                raise BlockedError(blocker)
            await asyncio.sleep(min(max(elapsed_s / 100, 0.05), 2))
