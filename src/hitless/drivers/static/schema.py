"""The static driver's part of schema steps: where one runs, and when a backfill is outdated."""

import contextlib
from collections.abc import Collection

from hitless.drivers.discovery import DriverContext
from hitless.drivers.schema_commands import SchemaCommands
from hitless.drivers.static.state import StateStore
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.planning.service_order import order_service_steps
from hitless.protocol.headers import SchemaRun
from hitless.protocol.manifest import Manifest, SchemaStep
from hitless.protocol.node_api import NodeUnreachableError
from hitless.protocol.stored_attempts import convert_attempts


class StaticSchema(SchemaCommands):
    def __init__(self, store: StateStore, context: DriverContext) -> None:
        super().__init__(
            context.get_schema_table,
            context.nodes,
            lambda: store.state.version.contracted,
            self._find_reachable_node,
            lambda node: node in store.state.nodes,
        )
        self._store = store
        self._context = context

    async def import_attempts(self) -> None:
        """Move the attempts of hitless 0.2.1 from the driver's state into the journal."""
        state, table = self._store.state, self._get_table()
        if not (state.schema_attempts and table.is_writable):
            return
        if table.list_runs() is None:  # Otherwise the state is a backup's.
            digests = {}
            for release in state.schema_attempts:
                with contextlib.suppress(RefusedError):
                    digests[release] = self._context.get_bundle(release).digest
            current = (state.version.contracted, *self._context.list_operation_releases())
            await table.save_runs(tuple(convert_attempts(state.schema_attempts, digests, current)))
            await self.outdate_runs(run for run, _, _ in self._list_migrate_runs())
        async with self._store.edit() as state:
            state.schema_attempts = {}

    async def outdate_migrate_steps(self, role: str, components: Collection[str]) -> None:
        """`components` of a node of `role` may have written old rows behind the backfill."""
        if self._get_table().is_writable:  # An import or a recovery outdates all of them.
            await self.outdate_runs(
                run
                for run, manifest, step in self._list_migrate_runs()
                if set(components) - _list_later_components(manifest, step, role)
            )

    def _list_migrate_runs(self) -> list[tuple[SchemaRun, Manifest, SchemaStep]]:
        found = []
        for run in self.list_runs():
            if run.is_undo or run.is_retained or run.release == self._get_contracted():
                continue
            with contextlib.suppress(RefusedError):  # A server has every bundle of its upgrade.
                manifest = self._context.get_bundle(run.release).manifest
                steps = (step for step in manifest.schema_steps if step.phase == "migrate")
                found += [(run, manifest, step) for step in steps if step.name == run.step]
        return found

    async def _find_reachable_node(self, step: SchemaStep) -> str:
        for name, record in sorted(self._store.state.nodes.items()):
            if record.node.role == step.role:
                with contextlib.suppress(NodeUnreachableError):
                    return (await self._nodes.get_status(name)).name
        detail = f"no node of role {step.role} is reachable"
        raise BlockedError(Blocker("step_failed", step.name, detail))


def _list_later_components(manifest: Manifest, step: SchemaStep, role: str) -> set[str]:
    """Return those that `services` switch after `step`, and so declare not to write its rows."""
    if not manifest.services:
        return set()
    names = [item.name for item in order_service_steps(manifest)]
    later = names[names.index(f"{step.phase}:{step.name}") :]
    parts = manifest.build_component_parts(role)
    return {component for component, part in parts.items() if f"role:{part}" in later}
