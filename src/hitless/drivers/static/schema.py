"""Runs each schema step once, on one node of its role, and undoes it with STEP.undo.

The node and the step ID are saved before the command is sent, so a new leader joins the same run.
"""

from msgspec.structs import replace

from hitless.drivers.static.commands import (
    create_step_id,
    describe_failure,
    get_undo_name,
    has_command,
)
from hitless.drivers.static.fleet import Fleet
from hitless.drivers.static.state import SchemaAttempt, StateStore
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep
from hitless.protocol.node_api import NodeApi, NodeUnreachableError


class SchemaRunner:
    def __init__(self, store: StateStore, fleet: Fleet, nodes: NodeApi) -> None:
        self._store = store
        self._fleet = fleet
        self._nodes = nodes

    async def apply_step(self, bundle: Bundle, step: SchemaStep) -> None:
        await self._run_once(bundle, step, step.name)

    async def undo_step(self, bundle: Bundle, step: SchemaStep) -> None:
        """Without STEP.undo the change stays, and the next upgrade runs `step` again."""
        if (attempt := await self._get_attempt(bundle, step)) is None:
            return
        if has_command(bundle.manifest, name := get_undo_name(step.name)):
            await self._run_once(bundle, step, name)
        else:
            await self._cancel(attempt)
        async with self._store.edit() as state:
            del state.schema_attempts[bundle.manifest.release][step.name]

    async def _run_once(self, bundle: Bundle, step: SchemaStep, name: str) -> None:
        """Join the saved attempt of the command `name`, unless it has failed; or start one."""
        release = bundle.manifest.release
        attempt = await self._get_attempt(bundle, step)
        if attempt and (attempt.command, attempt.state) == (name, "succeeded"):
            return
        if not (attempt and attempt.command == name and self._is_pending(attempt)):
            if attempt:
                await self._cancel(attempt)
            attempt = SchemaAttempt(name, await self._choose_node(step), create_step_id(), "sent")
            await self._save_attempt(bundle, step, attempt)
        await self._nodes.stage(attempt.node, bundle)
        outcome = await self._nodes.run_command(attempt.node, attempt.step_id, release, name)
        if outcome.state != "succeeded":
            await self._save_attempt(bundle, step, replace(attempt, state="failed"))
            raise BlockedError(describe_failure(attempt.node, name, release, outcome))
        await self._save_attempt(bundle, step, replace(attempt, state="succeeded"))

    def _is_pending(self, attempt: SchemaAttempt) -> bool:
        return attempt.state == "sent" and attempt.node in self._store.state.nodes

    async def _cancel(self, attempt: SchemaAttempt) -> None:
        if self._is_pending(attempt):
            await self._nodes.cancel(attempt.node, attempt.step_id)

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
        state = await self._store.get_confirmed_state()
        return state.schema_attempts.get(bundle.manifest.release, {}).get(step.name)

    async def _save_attempt(self, bundle: Bundle, step: SchemaStep, attempt: SchemaAttempt) -> None:
        async with self._store.edit() as state:
            state.schema_attempts.setdefault(bundle.manifest.release, {})[step.name] = attempt
