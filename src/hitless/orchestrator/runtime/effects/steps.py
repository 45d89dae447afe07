"""The work of the plan's steps, apart from the maintenance of nodes."""

import functools

from hitless.orchestrator.control.actions import Inventory, PartSurvey, StepResult
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.parts import get_role_name
from hitless.orchestrator.model.plan import NodePlan, PlanStep
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.survey import (
    Survey,
    find_remaining_nodes,
    find_survey_blockers,
    select_part,
)
from hitless.orchestrator.runtime.calls import call_with_retry, flatten_blockers
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.survey import list_hosts, stage_bundle, survey_nodes
from hitless.protocol.installation import LOCAL_DIGEST
from hitless.protocol.manifest import Role


class StepEffects:
    def __init__(self, environment: Environment, operation: Operation) -> None:
        self._environment = environment
        self._driver = environment.driver
        self._state = environment.recorder.state
        self._operation = operation

    @functools.cached_property
    def transition(self) -> Transition:
        return self._environment.get_transition(self._operation.plan)

    async def find_remaining_nodes(self, role: str | None = None) -> tuple[Survey, list[NodePlan]]:
        transition, state = self.transition, self._state
        survey = await survey_nodes(self._environment, role)
        if self._operation.rules.requires_whole_fleet and (
            blockers := find_survey_blockers(transition, survey)
        ):
            raise BlockedError(*blockers)
        platforms, reboots = state.platforms, state.pending_reboots
        remaining = find_remaining_nodes(transition, survey, platforms, {}, reboots)
        if any(node.runs_guests for node in remaining):
            hosts = await list_hosts(self._environment)
            remaining = find_remaining_nodes(transition, survey, platforms, hosts, reboots)
        return survey, remaining

    async def run_preflight(self) -> Inventory:
        bundle = self.transition.new
        # An upgrade that an older server has started passed no such check.
        if self._operation.rules.requires_whole_fleet and (
            problems := await call_with_retry(lambda: self._driver.find_release_problems(bundle))
        ):
            detail = f"release {bundle.manifest.release} cannot be applied: {'; '.join(problems)}"
            raise BlockedError(Blocker("step_failed", "preflight", detail))
        survey, remaining = await self.find_remaining_nodes()
        return Inventory(bundle.manifest.roles, survey, {node.name: node for node in remaining})

    async def stage_role(
        self, role: Role, inventory: Inventory, *, keeps_last_node: bool
    ) -> PartSurvey:
        await self._stage_target(inventory.survey, role.name)
        if self.transition.new.manifest.services:  # Each part's step begins with a survey.
            return PartSurvey(())
        nodes = [node for node in inventory.remaining.values() if node.role == role.name]
        return PartSurvey(_select_ready(inventory.survey, nodes, keeps_last_node))

    async def prefer_changed_hosts(self, inventory: Inventory) -> None:
        guest_roles = {role.name for role in inventory.roles if role.runs_guests}
        hosts = {name for name, node in inventory.survey.nodes.items() if node.role in guest_roles}
        changed = hosts - inventory.remaining.keys() - self._state.maintenances.keys()
        # With every host changed, a preference would only outlive its purpose.
        preferred = sorted(changed) if changed != hosts else []
        await call_with_retry(lambda: self._driver.set_preferred(preferred))

    async def save_restored_bundle(self) -> None:
        """After a restore, the bundle that was saved last shows whether an upgrade has started."""
        save_bundles, bundle = self._environment.save_bundles, self.transition.old
        if save_bundles and bundle.digest != LOCAL_DIGEST:
            await call_with_retry(lambda: save_bundles([bundle]))

    async def survey_part(self, part: str, *, keeps_last_node: bool) -> PartSurvey:
        state, role = self._state, get_role_name(part)
        survey, remaining = await self.find_remaining_nodes(role)
        remaining = select_part(self.transition, survey, remaining, part)
        await self._stage_target(survey, role)
        if ready_nodes := _select_ready(survey, remaining, keeps_last_node):
            return PartSurvey(ready_nodes)
        names = {node.name for node in remaining} | (survey.nodes.keys() & state.maintenances)
        if unreachable := {n: survey.unreachable[n] for n in names & survey.unreachable.keys()}:
            raise BlockedError(*flatten_blockers(unreachable))
        if self._operation.rules.requires_whole_fleet:
            names = set(survey.nodes)  # Nothing confirms what a deferred host runs.
        detail = f"is deferred, so release {self._operation.plan.target_release} is unconfirmed"
        deferred = sorted(names & state.deferred_hosts)
        return PartSurvey(
            (), tuple(Blocker("member_version_mismatch", n, detail) for n in deferred)
        )

    async def advance_step(self, step: PlanStep) -> StepResult:
        try:
            return StepResult(await call_with_retry(lambda: self._advance_step(step)))
        except BlockedError as error:
            if any(item.reason != "schema_lock_timeout" for item in error.blockers):
                raise
            return StepResult(False, error.blockers)

    async def undo_step(self, name: str) -> bool:
        kind, _, subject = name.partition(":")
        step = PlanStep("deactivate" if kind == "activate" else "undo_schema", subject)
        return (await self.advance_step(step)).is_done

    async def _advance_step(self, step: PlanStep) -> bool:
        """Return whether `step` is done."""
        driver, bundle = self._driver, self.transition.new
        if step.kind in ("activate", "deactivate"):
            capped = bundle if step.kind == "activate" else self.transition.old
            return await driver.set_cap(capped.manifest.release) is not False
        if step.kind == "commit_contract":
            await driver.commit_contract(bundle)
            return True
        schema_step = next(s for s in bundle.manifest.schema_steps if s.name == step.subject)
        if step.kind == "undo_schema":
            await driver.undo_schema_step(bundle, schema_step)
            return True
        progress = await driver.advance_schema_step(bundle, schema_step)
        self._environment.recorder.publish(
            records.StepProgress(step.name, progress.completed_row_count, progress.total_row_count)
        )
        return progress.done

    async def _stage_target(self, survey: Survey, role: str) -> None:
        statuses = [
            item for name, item in survey.statuses.items() if survey.nodes[name].role == role
        ]
        if blockers := await stage_bundle(self._environment, self.transition.target, statuses):
            raise BlockedError(*blockers)


def _select_ready(
    survey: Survey, remaining: list[NodePlan], keeps_last_node: bool
) -> tuple[NodePlan, ...]:
    ready = tuple(node for node in remaining if node.name in survey.statuses)
    return ready[:-1] if keeps_last_node else ready
