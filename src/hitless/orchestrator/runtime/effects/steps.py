"""The work of the plan's steps, apart from the maintenance of nodes."""

import functools

from hitless.orchestrator.control.actions import StepResult
from hitless.orchestrator.control.fleet import FleetCache
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model import records
from hitless.orchestrator.model.blockers import get_subject_node
from hitless.orchestrator.model.plan import PlanStep
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.survey import (
    Survey,
)
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.preflight import check_nodes, find_unmet_preconditions
from hitless.orchestrator.runtime.survey import stage_bundle

_READINESS_HORIZON_S = 7 * 86400.0


class StepEffects:
    def __init__(self, environment: Environment, fleet: FleetCache) -> None:
        self._environment = environment
        self._driver = environment.driver
        self._state = environment.recorder.state
        self._operation = fleet.operation
        self._fleet = fleet
        self._ready_until: dict[str, float] = {}  # By node, a Unix time.

    @functools.cached_property
    def transition(self) -> Transition:
        return self._environment.get_transition(self._operation.plan)

    async def check_release(self) -> None:
        bundle = self.transition.new
        # An upgrade that an older server has started passed no such check.
        if self._operation.rules.requires_whole_fleet and (
            problems := await call_with_retry(lambda: self._driver.find_release_problems(bundle))
        ):
            detail = f"release {bundle.manifest.release} cannot be applied: {'; '.join(problems)}"
            raise BlockedError(Blocker("step_failed", "preflight", detail))

    async def check_preconditions(self) -> tuple[Blocker, ...]:
        """Ask for a long validity first, so that a later window needs no request to most nodes."""
        environment, transition, fleet = self._environment, self.transition, self._fleet
        now, window_end = environment.clock.get_time(), self._operation.window_end
        statuses = {name: item for name, item in fleet.statuses.items() if fleet.is_available(name)}
        names = {name for name in statuses if self._ready_until.get(name, 0) < window_end}
        horizon_s, bundles = (
            max(_READINESS_HORIZON_S, window_end - now),
            (transition.old, transition.new),
        )
        blockers = await check_nodes(environment.nodes, names, bundles, horizon_s)
        failed_nodes = set(map(get_subject_node, blockers))
        self._ready_until |= dict.fromkeys(names - failed_nodes, now + horizon_s)
        survey = Survey(dict(fleet.nodes), {}, statuses, {})
        return tuple(
            await find_unmet_preconditions(
                environment, transition, survey, window_end, failed_nodes
            )
        )

    async def stage_role(self, role: str) -> None:
        fleet = self._fleet
        statuses = [
            status
            for name, status in fleet.statuses.items()
            if fleet.nodes[name].role == role and fleet.is_available(name)
        ]
        if blockers := await stage_bundle(self._environment, self.transition.target, statuses):
            raise BlockedError(*blockers)

    async def prefer_changed_hosts(self) -> None:
        guest_roles = {role.name for role in self.transition.new.manifest.roles if role.runs_guests}
        hosts = {name for name, node in self._fleet.nodes.items() if node.role in guest_roles}
        changed = hosts - self._fleet.remaining.keys() - self._state.maintenances.keys()
        # With every host changed, a preference would only outlive its purpose.
        preferred = sorted(changed) if changed != hosts else []
        await call_with_retry(lambda: self._driver.set_preferred(preferred))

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
