"""Runs each schema step's command once, on one node of its role, and undoes it with STEP.undo.

The journal's schema table has one row for each bundle digest and step. The bundles of one upgrade
share a run, so a corrected release neither repeats a step nor omits its undo. The node and the step
ID are journaled before the command is sent, so a new leader joins the same run.
"""

import itertools
import time
import uuid
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import Protocol

from msgspec.structs import replace

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.planning.service_order import order_reversible_steps
from hitless.protocol.bundle import Bundle
from hitless.protocol.configuration import ConfigurationError
from hitless.protocol.headers import SchemaRun
from hitless.protocol.manifest import Manifest, SchemaStep
from hitless.protocol.node_api import NodeApi, StepOutcome

_FAILURE_SAVE_DELAY_S = 1.0
_MAX_DETAIL_LENGTH = 500


class SchemaTable(Protocol):
    @property
    def is_writable(self) -> bool:
        """False during a recovery, and while hitless can return to a version without the table."""

    def list_runs(self) -> tuple[SchemaRun, ...] | None:
        """Return None before the first save."""

    async def save_runs(self, runs: tuple[SchemaRun, ...]) -> None:
        """Replace the rows at once, and return when the journal has them."""

    async def publish_runs(self) -> None:
        """Return when the rows would outlive the journal's database. Raises BlockedError."""


def refuse_schema_table() -> SchemaTable:
    """The default for a driver that is created without a leader, and runs no schema step."""
    raise ConfigurationError("the driver was created without get_schema_table")


def has_command(manifest: Manifest, name: str) -> bool:
    return any(command.name == name for command in manifest.commands)


def get_undo_name(step_name: str) -> str:
    return f"{step_name}.undo"


def describe_failure(node: str, name: str, release: str, outcome: StepOutcome) -> Blocker:
    detail = f"{name} of release {release} {outcome.state}: {outcome.detail[-_MAX_DETAIL_LENGTH:]}"
    return Blocker("step_failed", node, detail)


class SchemaCommands:
    def __init__(
        self,
        get_table: Callable[[], SchemaTable],
        nodes: NodeApi,
        get_contracted: Callable[[], str],
        choose_node: Callable[[SchemaStep], Awaitable[str]],
        is_registered: Callable[[str], bool],
    ) -> None:
        self._get_table = get_table
        self._nodes = nodes
        self._get_contracted = get_contracted
        self._choose_node = choose_node
        self._is_registered = is_registered
        self._failure_times: dict[str, float] = {}  # By step ID: reported, and not saved yet.

    def list_runs(self) -> tuple[SchemaRun, ...]:
        return self._get_table().list_runs() or ()

    def find_run(self, bundle: Bundle, step: SchemaStep) -> SchemaRun | None:
        return next(iter(self._list_shared_runs(bundle, step)), None)

    async def apply_step(self, bundle: Bundle, step: SchemaStep) -> bool:
        """Return False if a node's old release has outdated the migrate `step` while it ran."""
        if step.phase == "expand" and not self.find_run(bundle, step):
            for run in self.list_runs():
                if (run.bundle_digest, run.step) == (bundle.digest, step.name) and run.is_retained:
                    await self._save_runs([_assign_run(replace(run, is_retained=False), bundle)])
        return await self._run_once(bundle, step, is_undo=False)

    async def undo_step(self, bundle: Bundle, step: SchemaStep, *, retains: bool = True) -> None:
        """Without STEP.undo an expansion stays. If it `retains` that, its bundles skip the step."""
        if (run := self.find_run(bundle, step)) is None:
            return
        is_retained = False
        if has_command(bundle.manifest, get_undo_name(step.name)):
            # An undo may remove the effect of any other step, except its bundle's earlier ones.
            earlier = itertools.takewhile(step.name.__ne__, order_reversible_steps(bundle.manifest))
            kept = {(bundle.digest, name) for name in earlier}
            lost = [r for r in self.list_runs() if r.is_retained and _get_key(r) not in kept]
            await self._save_runs([], lost)
            await self._run_once(bundle, step, is_undo=True)
        else:
            has_succeeded = await self._cancel(run)
            is_retained = retains and has_succeeded and step.phase == "expand" and not run.is_undo
        shared = self._list_shared_runs(bundle, step)
        retained = [*shared, _assign_run(run, bundle)] if is_retained else []
        await self._save_runs(
            [replace(item, state="succeeded", is_retained=True) for item in retained], shared
        )

    async def discard_other_runs(self, bundle: Bundle, *, is_patch: bool) -> None:
        """Call it before the contract of `bundle` commits. A later step may reuse any name."""
        found = (self.find_run(bundle, step) for step in bundle.manifest.schema_steps)
        # A patch has run no step, so the retained effects are intact.
        kept = [run for run in self.list_runs() if is_patch and run.is_retained]
        kept += (_assign_run(run, bundle) for run in found if run)
        await self._save_runs(kept, self.list_runs())

    async def outdate_runs(self, runs: Iterable[SchemaRun]) -> None:
        await self._save_runs([replace(run, is_outdated=True) for run in runs])

    async def save_failures(self) -> None:
        """Call it periodically. A saved failure lets the next leader repeat the command.

        It must therefore follow the journal's pause. Until then that leader reports it again.
        """
        now, times = time.monotonic(), self._failure_times
        if step_ids := {key for key in times if now - times[key] >= _FAILURE_SAVE_DELAY_S}:
            failed = (run for run in self.list_runs() if run.step_id in step_ids)
            await self._save_runs([replace(run, state="failed") for run in failed])
            for step_id in step_ids:
                times.pop(step_id, None)

    async def _run_once(self, bundle: Bundle, step: SchemaStep, *, is_undo: bool) -> bool:
        """Join the journaled run, unless it has failed or is outdated; or start another."""
        run, release = self.find_run(bundle, step), bundle.manifest.release
        is_current = run is not None and run.is_undo == is_undo and not run.is_outdated
        if not (run and is_current and (run.state == "succeeded" or self._is_pending(run))):
            if run:
                await self._cancel(run)
            node, step_id = await self._choose_node(step), f"schema-{uuid.uuid4().hex}"
            run = SchemaRun(bundle.digest, step.name, release, node, step_id, is_undo=is_undo)
            await self._save_runs([run], self._list_shared_runs(bundle, step))
        if run.state != "succeeded":
            name = get_undo_name(step.name) if is_undo else step.name
            await self._nodes.stage(run.node, bundle)
            await self._get_table().publish_runs()
            outcome = await self._nodes.run_command(run.node, run.step_id, release, name)
            if outcome.state != "succeeded":
                self._failure_times[run.step_id] = time.monotonic()
                raise BlockedError(describe_failure(run.node, name, release, outcome))
        shared = self._list_shared_runs(bundle, step)
        shared += (_assign_run(item, bundle) for item in shared[:1])
        await self._save_runs([replace(item, state="succeeded") for item in shared])
        return not any(item.is_outdated for item in shared)

    def _list_shared_runs(self, bundle: Bundle, step: SchemaStep) -> list[SchemaRun]:
        """The contracted release has the runs of the upgrade that led to it."""
        contracted = self._get_contracted()
        return [
            run
            for run in self.list_runs()
            if run.step == step.name
            and not run.is_retained
            and (run.release == contracted) == (bundle.manifest.release == contracted)
        ]

    async def _save_runs(
        self, changed: Iterable[SchemaRun], deleted: Collection[SchemaRun] = ()
    ) -> None:
        rows = {_get_key(run): run for run in self.list_runs() if run not in deleted}
        rows |= {_get_key(run): run for run in changed}
        if (runs := tuple(rows.values())) != self.list_runs():
            await self._get_table().save_runs(runs)

    def _is_pending(self, run: SchemaRun) -> bool:
        has_failed = run.step_id in self._failure_times
        return run.state == "started" and not has_failed and self._is_registered(run.node)

    async def _cancel(self, run: SchemaRun) -> bool:
        """Wait for a pending `run`, and return whether it has succeeded."""
        if self._is_pending(run):
            return (await self._nodes.cancel(run.node, run.step_id)).state == "succeeded"
        return run.state == "succeeded"


def _get_key(run: SchemaRun) -> tuple[str, str]:
    """The same command can do something else in another bundle, through files or programs."""
    return run.bundle_digest, run.step


def _assign_run(run: SchemaRun, bundle: Bundle) -> SchemaRun:
    return replace(run, bundle_digest=bundle.digest, release=bundle.manifest.release)
