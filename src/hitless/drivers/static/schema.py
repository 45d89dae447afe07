"""Runs each schema step once, on one node of its role, and undoes it with STEP.undo.

The node and the step ID are saved before the command is sent, so a new leader joins the same run.
"""

import time

from msgspec.structs import replace

from hitless.drivers.static import attempts
from hitless.drivers.static.commands import describe_failure, get_undo_name, has_command
from hitless.drivers.static.fleet import Fleet
from hitless.drivers.static.replicas import Replicas
from hitless.drivers.static.state import SchemaAttempt, StateStore
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.protocol.node_api import NodeApi, NodeUnreachableError

_FAILURE_SAVE_DELAY_S = 1.0


class SchemaRunner:
    def __init__(self, store: StateStore, fleet: Fleet, nodes: NodeApi, replicas: Replicas) -> None:
        self._replicas = replicas
        self._store = store
        self._fleet = fleet
        self._nodes = nodes
        self._failure_times: dict[str, float] = {}  # By step ID: reported, and not saved yet.

    async def apply_step(self, bundle: Bundle, step: SchemaStep) -> bool:
        """Return False if a node's old release has outdated the migrate `step` while it ran."""
        if step.phase == "expand" and not await self._get_attempt(bundle, step):
            async with self._store.edit() as state:
                if attempt := attempts.pop_retained_attempt(state, bundle, step):
                    attempts.set_attempt(state, bundle, step, attempt)
        is_done = await self._run_once(bundle, step, step.name)
        await self._replicas.save_schema()
        return is_done

    async def undo_step(self, bundle: Bundle, step: SchemaStep) -> None:
        """Without STEP.undo an expansion stays, and the same bundle does not repeat it."""
        if not attempts.list_attempts(await self._store.get_confirmed_state(), bundle, step):
            return
        retained = None
        if has_command(bundle.manifest, name := get_undo_name(step.name)):
            async with self._store.edit() as state:
                attempts.discard_retained_attempts(state, bundle, step)
            await self._run_once(bundle, step, name)
        elif attempt := await self._get_attempt(bundle, step):
            has_succeeded = await self._cancel(attempt)
            if has_succeeded and (step.phase, attempt.command) == ("expand", step.name):
                retained = replace(attempt, state="succeeded")
        async with self._store.edit() as state:
            attempts.set_attempt(state, bundle, step, None)
            if retained:
                attempts.retain_attempt(state, bundle, step, retained)
        await self._replicas.save_schema()

    async def save_failures(self) -> None:
        """Call it periodically. A saved failure lets the next leader repeat the command.

        It must therefore follow the journal's pause. Until then that leader reports it again.
        """
        now = time.monotonic()
        times = self._failure_times
        if step_ids := {key for key in times if now - times[key] >= _FAILURE_SAVE_DELAY_S}:
            async with self._store.edit() as state:
                for group in state.schema_attempts.values():
                    group |= {
                        name: replace(attempt, state="failed")
                        for name, attempt in group.items()
                        if attempt.step_id in step_ids
                    }
            for step_id in step_ids:
                times.pop(step_id, None)

    async def _run_once(self, bundle: Bundle, step: SchemaStep, name: str) -> bool:
        """Join the saved attempt of the command `name`, unless it has failed; or start one."""
        release = bundle.manifest.release
        attempt = await self._get_attempt(bundle, step)
        if attempt and (attempt.command, attempt.state) == (name, "succeeded"):
            return await self._save_success(bundle, step, attempt)
        if not (attempt and attempt.command == name and self._is_pending(attempt)):
            if attempt:
                await self._cancel(attempt)
            attempt = attempts.create_attempt(name, await self._choose_node(step), bundle)
            async with self._store.edit() as state:
                attempts.set_attempt(state, bundle, step, attempt)
        await self._nodes.stage(attempt.node, bundle)
        await self._replicas.save_schema(required_node=attempt.node)
        outcome = await self._nodes.run_command(attempt.node, attempt.step_id, release, name)
        if outcome.state != "succeeded":
            self._failure_times[attempt.step_id] = time.monotonic()
            raise BlockedError(describe_failure(attempt.node, name, release, outcome))
        return await self._save_success(bundle, step, attempt)

    async def _save_success(self, bundle: Bundle, step: SchemaStep, attempt: SchemaAttempt) -> bool:
        """Return whether `attempt` is still the saved one, and so is not outdated."""
        async with self._store.edit() as state:
            if is_current := attempts.find_attempt(state, bundle, step) == attempt:
                attempts.set_attempt(state, bundle, step, attempts.mark_succeeded(attempt, bundle))
        return is_current

    def _is_pending(self, attempt: SchemaAttempt) -> bool:
        has_failed = attempt.step_id in self._failure_times
        return (
            attempt.state == "sent" and not has_failed and attempt.node in self._store.state.nodes
        )

    async def _cancel(self, attempt: SchemaAttempt) -> bool:
        """Wait for a running `attempt`, and return whether it has succeeded."""
        if self._is_pending(attempt):
            return (await self._nodes.cancel(attempt.node, attempt.step_id)).state == "succeeded"
        return attempt.state == "succeeded"

    async def _choose_node(self, step: SchemaStep) -> str:
        for node in await self._fleet.list_nodes():
            if node.role == step.role:
                try:
                    return (await self._fleet.get_status(node.name)).name
                except NodeUnreachableError:
                    continue
        detail = f"no node of role {step.role} is reachable"
        raise BlockedError(Blocker("step_failed", step.name, detail))

    async def _get_attempt(self, bundle: Bundle, step: SchemaStep) -> SchemaAttempt | None:
        return attempts.find_attempt(await self._store.get_confirmed_state(), bundle, step)
