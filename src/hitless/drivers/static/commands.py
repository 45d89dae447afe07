"""The entries of a manifest's `commands` that the static driver runs, by their names."""

import uuid
from collections.abc import Callable, Iterator
from typing import Literal, get_args

from hitless.drivers.schema_commands import describe_failure, get_undo_name, has_command
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.errors import RefusedError
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest
from hitless.protocol.node_api import NodeApi, NodeStatus

RoleAction = Literal["cordon", "drain", "uncordon", "check"]  # Named ROLE.ACTION.


def create_step_id() -> str:
    return f"static-{uuid.uuid4().hex}"


def find_command_problems(manifest: Manifest) -> Iterator[str]:
    """A misspelled or misplaced command would never run, and a node would restart in service."""
    actions = get_args(RoleAction)
    known_names = {f"{role.name}.{action}" for role in manifest.roles for action in actions}
    known_names |= {get_undo_name(s.name) for s in manifest.schema_steps if s.phase != "contract"}
    for command in manifest.commands:
        if command.name not in known_names:
            yield (
                f"its command {command.name} would never run: expected ROLE.ACTION with an action"
                f" in {list(actions)}, or STEP.undo for an expand or migrate step"
            )
    for role in manifest.roles:
        declared = {action for action in actions if has_command(manifest, f"{role.name}.{action}")}
        if not declared - {"check"}:
            continue
        for action in sorted({"cordon", "uncordon"} - declared):
            yield f"its role {role.name} also needs the command {role.name}.{action}"
        if not role.runs_guests:
            yield f"its role {role.name} needs runs_guests = true to be cordoned for a switch"
    for step in manifest.schema_steps:
        if step.file:
            yield f"its schema step {step.name} has a file, and the static driver runs commands"


class RoleCommands:
    """Runs ROLE.ACTION on a node. Each call runs it again, so it has to be idempotent."""

    def __init__(self, nodes: NodeApi, get_bundle: Callable[[str], Bundle]) -> None:
        self._nodes = nodes
        self._get_bundle = get_bundle
        self._unanswered_step_ids: dict[str, str] = {}  # By node.

    def list_releases(self, status: NodeStatus, action: RoleAction) -> list[str]:
        """Return the staged releases that declare `action`, those that the node runs first."""
        running = set(status.selected.values())
        releases, unknown = [], ""
        for release in sorted(status.staged, key=lambda name: (name not in running, name)):
            try:
                if self.declares(status, release, action):
                    releases.append(release)
            except RefusedError as error:
                unknown = str(error) if release in running else unknown
        if unknown and not releases:
            detail = f"its {action} command is unknown: {unknown}"
            raise BlockedError(Blocker("precondition_failed", status.name, detail))
        return releases

    def declares(self, status: NodeStatus, release: str, action: RoleAction) -> bool:
        """Raises RefusedError if this server has no bundle of `release`."""
        return has_command(self._get_bundle(release).manifest, f"{status.role}.{action}")

    async def change_traffic(self, status: NodeStatus, release: str, action: RoleAction) -> None:
        """Calls for the same node must not overlap. Raises BlockedError."""
        node = status.name
        # A request that timed out must not arrive after this one. The epoch covers other leaders.
        if step_id := self._unanswered_step_ids.get(node):
            await self._nodes.cancel(node, step_id)
        step_id = self._unanswered_step_ids[node] = create_step_id()
        blockers = await self._run(status, release, action, step_id)
        del self._unanswered_step_ids[node]
        if blockers:
            raise BlockedError(*blockers)

    async def run_checks(self, status: NodeStatus) -> list[Blocker]:
        """Run the check of each release that the node runs."""
        blockers = []
        for release in sorted(set(status.selected.values())):
            try:
                has_check = self.declares(status, release, "check")
            except RefusedError as error:
                return [Blocker("step_failed", status.name, f"its check is unknown: {error}")]
            if has_check:
                blockers += await self._run(status, release, "check", create_step_id())
        return blockers

    async def _run(
        self, status: NodeStatus, release: str, action: RoleAction, step_id: str
    ) -> list[Blocker]:
        name = f"{status.role}.{action}"
        outcome = await self._nodes.run_command(status.name, step_id, release, name)
        if outcome.state == "succeeded":
            return []
        return [describe_failure(status.name, name, release, outcome)]
