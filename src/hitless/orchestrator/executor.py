"""Runs the steps of the plan in dependency order, for one pass."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hitless.orchestrator import records
from hitless.orchestrator.calls import call_with_retry, flatten_blockers
from hitless.orchestrator.context import PassContext
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.health import CHECK_INTERVAL_S, HealthMonitor
from hitless.orchestrator.maintenance import NodeMaintenance
from hitless.orchestrator.parts import get_role_name
from hitless.orchestrator.plan import NodePlan, PlanStep
from hitless.orchestrator.preflight import verify_platforms, wait_for_preconditions
from hitless.orchestrator.roles import RoleRunner
from hitless.orchestrator.survey import (
    Survey,
    find_remaining_nodes,
    find_survey_blockers,
    list_hosts,
    select_part,
    stage_bundle,
    survey_nodes,
)
from hitless.orchestrator.waves import Waves

T = TypeVar("T")
# Every pass repeats these steps: they compare the fleet with the target, and change what differs.
_CONVERGING_KINDS = ("preflight", "stage", "role", "last_node")
_SCHEMA_KINDS = ("expand", "migrate", "contract", "undo_schema")
_ROLLBACK_RETRY_TIMEOUT_S = 20.0  # For the operator's client, which repeats a failed command.


class Executor:
    def __init__(self, context: PassContext) -> None:
        self.health = HealthMonitor(context, self._handle_reverted_node)
        self._context = context
        self._operation = context.operation
        self._steps = context.operation.plan.steps
        self._finished = {step.name: asyncio.Event() for step in self._steps}
        self._waves = Waves(context)
        self._runners: dict[str, RoleRunner] = {}
        self._survey: Survey | None = None
        self._remaining: list[NodePlan] | None = None  # As of the preflight.
        self._deferred: dict[str, list[Blocker]] = {}  # By the step that they keep unfinished.

    def start(self) -> None:
        context = self._context
        context.spawn("rollback request", self._report_failed_rollback_command)
        context.spawn("health monitor", self.health.run)
        for node, maintenance in list(context.state.maintenances.items()):
            if maintenance.job is None:
                context.spawn(node, functools.partial(self._adopt_maintenance, node))
        for step in self._steps:
            context.spawn(step.name, functools.partial(self._run_step, step))
        context.spawn("operation", self._finish_operation)

    async def _report_failed_rollback_command(self) -> None:
        """`roll_back` excludes passes while it runs, so the command has failed, or its leader."""
        if (actor := self._operation.rollback_requested_by) is not None:
            await asyncio.sleep(_ROLLBACK_RETRY_TIMEOUT_S)  # Nothing starts meanwhile.
            detail = "requested a rollback, which did not start; repeat `hitless rollback`"
            raise BlockedError(Blocker("operator_hold", actor, detail))

    def _handle_reverted_node(self, node: str) -> None:
        if self._remaining is not None and all(item.name != node for item in self._remaining):
            self._context.end()

    async def _adopt_maintenance(self, node: str) -> None:
        context = self._context
        role = get_role_name(context.state.maintenances[node].start.role)
        if any(item.name == role and item.after for item in context.transition.new.manifest.roles):
            await self.health.wait_for_dependencies()
        while True:
            try:
                await NodeMaintenance(context, node).run(is_adopted=True)
                context.live_blockers.pop("deferred maintenance", None)
                return
            except BlockedError:
                if node not in context.state.deferred_hosts:
                    raise
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _finish_operation(self) -> None:
        context = self._context
        for finished in self._finished.values():
            await finished.wait()
        await self._wait_for_dependencies(tuple(self._finished))
        await call_with_retry(lambda: context.driver.set_preferred(()))
        is_rollback = self._operation.is_rollback
        context.recorder.submit(
            records.OperationFinished("rolled_back" if is_rollback else "finalized")
        )
        context.end()

    async def _wait_for_dependencies(self, names: tuple[str, ...]) -> None:
        for name in names:
            await self._finished[name].wait()
        if blockers := tuple(item for name in names for item in self._deferred.get(name, ())):
            self._context.report_live_blockers("deferred hosts", blockers)
            raise BlockedError(*blockers)

    async def _run_step(self, step: PlanStep) -> None:
        context, operation = self._context, self._operation
        await self._wait_for_dependencies(step.after)
        is_recorded = step.name in operation.finished_steps
        is_contracted = "commit_contract" in operation.finished_steps
        if not is_recorded or (step.kind in _CONVERGING_KINDS and not is_contracted):
            await context.wait_until(lambda: context.may_start)
            if not is_recorded and step.kind != "hold":
                context.check_window(step.name)
            if step.ends_rollback or step.kind in ("activate", "commit_contract", "verify"):
                await self._require_convergence(step)
            if step.name not in operation.started_steps:
                context.recorder.submit(records.StepStarted(step.name))
            await context.recorder.commit()
            await self._apply_step(step)
            if not is_recorded and not self._deferred.get(step.name):
                context.recorder.submit(records.StepFinished(step.name))
        self._finished[step.name].set()

    async def _apply_step(self, step: PlanStep) -> None:
        driver, release = self._context.driver, self._operation.plan.target_release
        if step.kind == "preflight":
            await self._run_preflight()
        elif step.kind == "stage":
            await self._stage()
        elif step.kind in ("role", "last_node"):
            await self._change_role(step)
        elif step.kind in _SCHEMA_KINDS:
            await self._run_schema_step(step)
        elif step.kind in ("activate", "deactivate"):
            await call_with_retry(lambda: driver.set_cap(release))
        elif step.kind == "commit_contract":
            await self._retry_while_locked(
                step, lambda: driver.commit_contract(self._context.transition.new)
            )
        elif step.kind == "hold" and not self._operation.may_finalize:
            await self._hold()

    async def _observe(self, role: str | None = None) -> tuple[Survey, list[NodePlan]]:
        context = self._context
        survey = await survey_nodes(context.environment, role)
        # In a rollback, an unreachable node blocks only if it has to change, and only in its turn.
        if not self._operation.is_rollback and (
            blockers := find_survey_blockers(context.transition, survey)
        ):
            raise BlockedError(*blockers)
        platforms, reboots = context.state.platforms, context.state.pending_reboots
        remaining = find_remaining_nodes(context.transition, survey, platforms, {}, reboots)
        if any(node.runs_guests for node in remaining):
            hosts = await list_hosts(context.environment)
            remaining = find_remaining_nodes(context.transition, survey, platforms, hosts, reboots)
        return survey, remaining

    async def _run_preflight(self) -> None:
        driver, bundle = self._context.driver, self._context.transition.new
        # An upgrade that an older server has started passed no such check.
        if not self._operation.is_rollback and (
            problems := await call_with_retry(lambda: driver.find_release_problems(bundle))
        ):
            detail = f"release {bundle.manifest.release} cannot be applied: {'; '.join(problems)}"
            raise BlockedError(Blocker("step_failed", "preflight", detail))
        self._survey, self._remaining = await self._observe()
        await wait_for_preconditions(self._context, self._survey)

    async def _stage_target(self, survey: Survey, role: str) -> None:
        context = self._context
        statuses = [
            item for name, item in survey.statuses.items() if survey.nodes[name].role == role
        ]
        if blockers := await stage_bundle(context.environment, context.transition.target, statuses):
            raise BlockedError(*blockers)

    async def _stage(self) -> None:
        context = self._context
        assert self._survey is not None and self._remaining is not None
        roles = context.transition.new.manifest.roles
        for role in roles:  # The first roles warm up while the later ones are staged.
            await self._stage_target(self._survey, role.name)
            for part in role.list_parts():
                self._runners[part] = RoleRunner(context, role, part, self._waves)
            if not role.switch_first:  # Otherwise each part's step begins with a survey.
                nodes = [node for node in self._remaining if node.role == role.name]
                self._runners[role.name].set_nodes(
                    self._select_ready(role.name, self._survey, nodes)
                )
                self._runners[role.name].prepare_ahead()
        guest_roles = {role.name for role in roles if role.runs_guests}
        hosts = {name for name, node in self._survey.nodes.items() if node.role in guest_roles}
        changed = (
            hosts - {node.name for node in self._remaining} - context.state.maintenances.keys()
        )
        # With every host changed, a preference would only outlive its purpose.
        preferred = sorted(changed) if changed != hosts else []
        await call_with_retry(lambda: context.driver.set_preferred(preferred))

    def _select_ready(self, part: str, survey: Survey, remaining: list[NodePlan]) -> list[NodePlan]:
        ready = [node for node in remaining if node.name in survey.statuses]
        return ready[:-1] if self._keeps_last_node(part) else ready

    def _keeps_last_node(self, part: str) -> bool:
        name = f"last_node:{part}"
        return name in self._finished and name not in self._operation.started_steps

    async def _change_role(self, step: PlanStep) -> None:
        """Repeat until a survey finds nothing to do: hosts can be added or reverted meanwhile."""
        state, part = self._context.state, step.subject
        role, runner = get_role_name(part), self._runners[part]
        while True:
            await runner.run()
            survey, remaining = await self._observe(role)
            remaining = select_part(self._context.transition, survey, remaining, part)
            await self._stage_target(survey, role)
            if ready := self._select_ready(part, survey, remaining):
                runner.set_nodes(ready)
                continue
            names = {node.name for node in remaining} | (survey.nodes.keys() & state.maintenances)
            if unreachable := {n: survey.unreachable[n] for n in names & survey.unreachable.keys()}:
                raise BlockedError(*flatten_blockers(unreachable))
            if not self._operation.is_rollback:
                names = set(survey.nodes)  # Nothing confirms what a deferred host runs.
            detail = f"is deferred, so release {self._operation.plan.target_release} is unconfirmed"
            self._deferred[step.name] = [
                Blocker("member_version_mismatch", name, detail)
                for name in sorted(names & state.deferred_hosts)
            ]
            return

    async def _require_convergence(self, step: PlanStep) -> None:
        """Check the whole fleet afresh; if a node has changed since its step, start a new pass."""
        context = self._context
        await self.health.wait_for_fresh_check()
        if step.ends_rollback:
            await verify_platforms(context)
        if step.kind == "last_node":
            return
        _, remaining = await self._observe()
        if remaining or context.state.maintenances:
            context.end()
        await context.wait_until(lambda: context.may_start)

    async def _hold(self) -> None:
        self._remaining = []
        if not self._operation.is_ready:
            self._context.recorder.submit(records.ReadyToFinalize())
        await asyncio.Event().wait()  # `finalize` starts a new pass, which repeats the preflight.

    async def _run_schema_step(self, step: PlanStep) -> None:
        context, bundle = self._context, self._context.transition.new
        schema_step = next(s for s in bundle.manifest.schema_steps if s.name == step.subject)

        async def advance() -> bool:
            if step.kind == "undo_schema":
                await context.driver.undo_schema_step(bundle, schema_step)
                return True
            progress = await context.driver.advance_schema_step(bundle, schema_step)
            context.recorder.publish(
                records.StepProgress(
                    step.name, progress.completed_row_count, progress.total_row_count
                )
            )
            return progress.done

        while not await self._retry_while_locked(step, advance):
            await context.wait_until(lambda: context.may_start)
            context.check_window(step.name)

    async def _retry_while_locked(self, step: PlanStep, advance: Callable[[], Awaitable[T]]) -> T:
        """Only another attempt can show that a lock is free, so attempts go on during the pause."""
        context = self._context
        with contextlib.ExitStack() as stack:
            stack.callback(context.live_blockers.pop, step.name, None)
            while True:
                try:
                    return await call_with_retry(advance)
                except BlockedError as error:
                    if any(item.reason != "schema_lock_timeout" for item in error.blockers):
                        raise
                    context.report_live_blockers(step.name, error.blockers)
                await asyncio.sleep(CHECK_INTERVAL_S)
                await context.wait_until(self._is_paused_only_by_locks)

    def _is_paused_only_by_locks(self) -> bool:
        blockers = self._operation.pause.blockers if self._operation.pause else ()
        return all(blocker.reason == "schema_lock_timeout" for blocker in blockers)
