"""One leader's orchestrator: the operator's commands, and the executor that carries them out."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable, Mapping

import msgspec

from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.control.pauses import list_findings, merge_failures
from hitless.orchestrator.control.status_builder import (
    LiveProgress,
    build_status,
)
from hitless.orchestrator.driver import BlockedError, Blocker, CloudVersion, Driver
from hitless.orchestrator.model import records
from hitless.orchestrator.model.clock import Clock
from hitless.orchestrator.model.drain_protocol import DrainPlannerFactory
from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.formats import get_readable_version
from hitless.orchestrator.model.hooks import Hooks
from hitless.orchestrator.model.journal import Journal, SnapshotStore
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.signals import Signals
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.status import Status
from hitless.orchestrator.model.window_changes import (
    apply_policy_changes,
    inherit_protections,
)
from hitless.orchestrator.runtime.bundles import BundleCatalog, BundleStore
from hitless.orchestrator.runtime.calls import flatten_blockers
from hitless.orchestrator.runtime.command_guards import (
    Observed,
    get_successor,
    has_pause_changed,
    is_pause_observed,
    require_applied_changes,
    require_finalizable,
    require_operation,
    require_same_pause,
    require_same_ticket,
)
from hitless.orchestrator.runtime.environment import Environment, ServerChecks
from hitless.orchestrator.runtime.executor import Executor
from hitless.orchestrator.runtime.plans import IrreversibleError, PlanBuilder
from hitless.orchestrator.runtime.preflight import find_fleet_blockers
from hitless.orchestrator.runtime.recorder import Recorder, Subscriber
from hitless.orchestrator.runtime.recovery.supervisor import Recovery
from hitless.orchestrator.runtime.selection import check_selection
from hitless.orchestrator.runtime.survey import (
    stage_bundle,
    survey_nodes,
)
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.node_api import NodeApi, StaleEpochError

# Runs once no earlier command is in progress, and may raise RefusedError.
Precondition = Callable[[], object] | None


class Orchestrator:
    """Commands are idempotent. They raise RefusedError, BlockedError or ConnectionError."""

    def __init__(
        self,
        *,
        clock: Clock,
        journal: Journal,
        driver: Driver,
        nodes: NodeApi,
        bundles: Mapping[str, Bundle],
        create_drain_planner: DrainPlannerFactory,
        hooks: Hooks | None = None,
        signals: Signals | None = None,
        snapshots: SnapshotStore | None = None,
        bundle_store: BundleStore | None = None,
        server_checks: ServerChecks | None = None,
        create_self_environment: Callable[[Environment], Environment] | None = None,
    ) -> None:
        self._recorder = Recorder(journal, clock, snapshots)
        self._bundles = BundleCatalog(bundles, bundle_store, self._recorder)
        self.recovery = Recovery(self._recorder, driver, nodes, self._bundles)
        self.environment = Environment(
            clock,
            self._recorder,
            self.recovery.guard_driver(),
            self.recovery.guard_nodes(nodes),
            self._bundles,
            create_drain_planner,
            hooks,
            server_checks,
            signals=signals,
        )
        if create_self_environment:
            own = create_self_environment(self.environment)
            own = dataclasses.replace(own, nodes=self.recovery.guard_nodes(own.nodes))
            self.environment = dataclasses.replace(self.environment, self_environment=own)
        self.state = self._recorder.state
        self.executor = Executor(self.environment)
        self._progress = LiveProgress()
        self._recorder.subscribe(self._progress.apply_event)
        self._is_ready = asyncio.Event()
        self._command_lock = asyncio.Lock()

    @property
    def _plans(self) -> PlanBuilder:
        return PlanBuilder(self.environment)

    def get_bundle_in_use(self, release: str) -> Bundle | None:
        return self._bundles.get_in_use(release)

    async def run(self) -> None:
        """Lead until cancelled. Raises StaleEpochError once a newer leader exists."""
        try:
            await self._recorder.load()
            await self.executor.fence_driver()
            await self._recorder.retry_call(self._bundles.load)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._recorder.run())
                tasks.create_task(self._recorder.save_snapshots())
                tasks.create_task(self.recovery.run(self.environment))
                await self.recovery.wait_for_first_attempt()
                self._is_ready.set()
                await self.executor.run()
        except BaseExceptionGroup as group:
            if group.subgroup(StaleEpochError):
                raise StaleEpochError(f"epoch {self._recorder.epoch} is superseded") from None
            raise

    async def wait_until_ready(self) -> None:
        await self._is_ready.wait()

    def subscribe(self, subscriber: Subscriber) -> Callable[[], None]:
        return self._recorder.subscribe(subscriber)

    def list_current_notices(self) -> list[records.Notice]:
        """What a new subscriber has missed."""
        upcoming = self._progress.upcoming.items()
        return [
            *(records.UpcomingNodes(*item) for item in upcoming),
            *self._progress.steps.values(),
        ]

    def get_status(self, version: CloudVersion | None = None) -> Status:
        observed = self.executor.observed
        status = build_status(
            self.state,
            self._progress,
            sequence=self.state.sequence,
            epoch=self._recorder.epoch,
            now=self.environment.clock.get_time(),
            version=version,
            findings=list_findings(observed.current_run) if observed.current_run else (),
            job_blockers=self.executor.jobs.list_blockers(),
            comparisons=self.executor.evidence.list_comparisons() if self.executor.evidence else (),
            removed_nodes=observed.jobs.removed_nodes,
            backlogs=observed.current_run.backlogs.values() if observed.current_run else (),
        )
        return self.recovery.add_to_status(status)

    async def create_plan(self, release: str, policy: Policy) -> Plan:
        """Run the preflight and change nothing. During that upgrade, plan what remains of it."""
        return await self._plans.build_plan(await self._plans.get_upgrade(release), policy)

    async def check_fleet(self) -> list[Blocker]:
        """Run the part of the preflight that needs no release."""
        return await find_fleet_blockers(self.environment)

    async def create_rollback_plan(self, policy: Policy) -> Plan:
        operation = self._get_operation("roll back")
        environment = self.environment.select_for_release(operation.newer_release)
        transition = environment.get_transition(operation.plan)
        if not operation.is_rollback:
            await self._plans.check_reversible(operation)
        return await self._plans.build_plan(
            dataclasses.replace(transition, direction="rollback"), policy
        )

    async def stage(self, release: str, *, actor: str) -> None:
        bundle = (await self._plans.get_upgrade(release)).new
        await self._recorder.record(records.ManualCommand("stage", release), actor)
        environment = self.environment.select_for_release(release)
        survey = await survey_nodes(environment, node_retry_s=0)
        blockers = await stage_bundle(environment, bundle, survey.statuses.values())
        if blockers := flatten_blockers(survey.unreachable) + blockers:
            raise BlockedError(*blockers)

    async def apply(
        self,
        release: str,
        policy: Policy,
        *,
        actor: str,
        fingerprint: str = "",
        ticket: str = "",
        comment: str = "",
        observed: Observed | None = None,
    ) -> None:
        await self.recovery.require_recovery_complete()
        async with self._run_command():
            policy = inherit_protections(policy, self.state.get_unfinished_operation())
            started = get_successor(self.state, observed)
            if started and (started.plan.target_release, started.plan.policy) == (release, policy):
                require_same_ticket(started, ticket)
                return
            require_operation(self.state, observed)
            operation = self.state.get_unfinished_operation()
            if operation and not operation.is_rollback and operation.newer_release == release:
                await self._plans.get_upgrade(release)
                if operation.state == "ready_to_finalize":
                    raise RefusedError(
                        f"the upgrade to release {release} is ready_to_finalize;"
                        " run `hitless finalize` or `hitless rollback`"
                    )
                if not policy.has_same_limits(operation.plan.policy):
                    raise RefusedError(
                        f"the upgrade to release {release} is {operation.state} with another"
                        " policy; run `hitless set` or `hitless resume` to change its limits"
                    )
                require_same_ticket(operation, ticket)
                return
            if operation:
                await self._plans.get_upgrade(release)  # A refusal must not interrupt it.
                await self._plans.check_new_policy(release, policy)
                require_same_pause(operation, observed)
                if operation.state == "running":
                    raise RefusedError(
                        f"the upgrade to release {operation.newer_release} is running;"
                        f" run `hitless pause` before release {release} replaces it"
                    )
            async with self.executor.suspend_runs():
                transition = await self._plans.get_upgrade(release)
                plan = await self._plans.build_plan(transition, policy)
                if plan.blockers:
                    raise BlockedError(*plan.blockers)
                self._check_current(plan, fingerprint)
                await self._bundles.save_transition(transition)
                self._start_operation(plan, actor, ticket, comment)

    async def roll_back(
        self,
        policy: Policy,
        *,
        actor: str,
        fingerprint: str = "",
        ticket: str = "",
        comment: str = "",
        precondition: Precondition = None,
        observed: Observed | None = None,
    ) -> None:
        async with self._run_command(precondition):
            latest = self.state.operation
            policy = inherit_protections(policy, self.state.get_unfinished_operation())
            if not (latest and latest.is_rollback and get_successor(self.state, observed)):
                require_operation(self.state, observed)
            if latest and latest.is_rollback:
                known = (Policy(soak_s=0), latest.plan.policy, latest.policy)
                if not (latest.result or any(map(policy.has_same_limits, known))):
                    raise RefusedError(
                        f"the rollback to release {latest.older_release} is {latest.state} with"
                        " another policy; run `hitless set` to change its limits"
                    )
                require_same_ticket(latest, ticket)
                return
            release = self._get_operation("roll back").newer_release
            await self._plans.check_new_policy(release, policy)  # A refusal stops nothing.
            operation = self._get_operation("roll back")
            self._plans.check_boundary(operation)
            if operation.rollback_requested_by != actor:  # Its failed attempt causes a pause.
                require_same_pause(operation, observed)
            # Journaled first: if this command or this leader fails, the upgrade stays stopped.
            self._recorder.submit(records.ManualCommand("rollback", actor))
            # While suspended, the contract cannot commit between the check and the record.
            async with self.executor.suspend_runs():
                await self._recorder.commit()
                try:
                    plan = await self.create_rollback_plan(policy)
                except IrreversibleError:
                    self._recorder.submit(records.ManualCommand("rollback refused", actor))
                    raise
                self._check_current(plan, fingerprint)
                self._start_operation(plan, actor, ticket, comment)

    async def pause(
        self, *, actor: str, comment: str = "", precondition: Precondition = None
    ) -> None:
        async with self._run_command(precondition):
            blocker = Blocker("operator_hold", actor, comment or "paused by the operator")
            if pause := merge_failures(self._get_operation("pause"), [Failure((blocker,))]):
                self._recorder.submit(pause, actor)
            await self.executor.interrupt_schema_steps()

    async def resume(
        self,
        *,
        actor: str,
        changes: Mapping[str, object] | None = None,
        precondition: Precondition = None,
        observed: Observed | None = None,
        keeps_window: bool = False,
    ) -> None:
        """End the pause. `changes` replaces fields of the policy.

        A window that the operator has chosen keeps its end. The default one starts again, unless
        `keeps_window` is set.
        """
        async with self._run_command(precondition):
            await self._plans.check_blackout_subjects((changes or {}).get("blackouts"))
            await self._check_changes(changes or {})
            require_operation(self.state, observed)
            latest = self.state.operation
            is_repeated = latest is not None and not is_pause_observed(latest, observed)
            if is_repeated and not self.state.get_unfinished_operation():
                return
            operation = self._get_operation("resume")
            ends_pause = bool(operation.pause and not is_repeated)
            has_new_window = not {"window_s", "start_time", "schedule"}.isdisjoint(changes or ())
            now = self.environment.clock.get_time()
            if ends_pause and not has_new_window and operation.needs_new_window(now):
                raise RefusedError(
                    f"the window ended {now - operation.window_end:.0f} s ago;"
                    " run `hitless resume --window DURATION`"
                )
            if changes and is_repeated:
                require_applied_changes(operation, changes, now)
            elif changes:
                self._recorder.submit(apply_policy_changes(operation, changes, now), actor)
            if ends_pause:
                is_kept = keeps_window or has_new_window or operation.has_explicit_window
                window_end = operation.window_end if is_kept else self._get_default_window_end()
                self._recorder.submit(records.Resumed(window_end), actor)

    async def change_policy(
        self, changes: Mapping[str, object], *, actor: str, observed: Observed | None = None
    ) -> None:
        async with self._run_command():
            await self._plans.check_blackout_subjects(changes.get("blackouts"))
            await self._check_changes(changes)
            require_operation(self.state, observed)
            operation, now = self._get_operation("change"), self.environment.clock.get_time()
            if has_pause_changed(operation, observed):
                require_applied_changes(operation, changes, now)
                return
            is_waiting = operation.window_end <= now and operation.find_next_window(now)
            if is_waiting and "window_s" in changes and "start_time" not in changes:
                raise RefusedError(
                    "no window is open; `hitless resume --window DURATION` opens one now, and"
                    " `hitless set` with --start-at or --schedule changes the next one"
                )
            self._recorder.submit(apply_policy_changes(operation, changes, now), actor)

    async def finalize(self, *, actor: str, observed: Observed | None = None) -> None:
        async with self._run_command():
            require_operation(self.state, observed)
            if self.state.operation and self.state.operation.result == "finalized":
                return
            operation = self._get_operation("finalize")
            if operation.is_finalize_requested:
                return
            require_finalizable(operation, observed)
            has_schedule = operation.find_next_window(self.environment.clock.get_time())
            window_end = operation.window_end if has_schedule else self._get_default_window_end()
            self._recorder.submit(records.FinalizeRequested(window_end), actor)

    @contextlib.asynccontextmanager
    async def _run_command(self, precondition: Precondition = None) -> AsyncIterator[None]:
        """Also a command that changes nothing waits until the state that it saw is durable."""
        async with self._command_lock:
            if precondition:
                precondition()
            yield
            await self._recorder.commit()

    def _get_operation(self, verb: str) -> Operation:
        if operation := self.state.get_unfinished_operation():
            return operation
        if blocker := self.recovery.get_blocker():
            raise RefusedError(f"cannot {verb}: the journal {blocker.detail}")
        if self.state.operation and self.state.operation.result == "finalized":
            release = self.state.operation.plan.target_release
            raise RefusedError(f"cannot {verb}: the upgrade to release {release} is finalized")
        raise RefusedError(f"cannot {verb}: no upgrade is in progress")

    def _get_default_window_end(self) -> float:
        return Policy().get_window_end(self.environment.clock.get_time())

    async def _check_changes(self, changes: Mapping[str, object]) -> None:
        """Call it before the command reads the operation, which can change meanwhile."""
        if operation := self.state.get_unfinished_operation():
            policy = msgspec.structs.replace(operation.policy, **changes)
            await check_selection(self.environment, operation.newer_release, policy)

    def _check_current(self, plan: Plan, fingerprint: str) -> None:
        if fingerprint not in ("", plan.fingerprint):
            raise RefusedError(
                "the plan is stale: the bundle, the policy or the set of nodes has changed;"
                " run `hitless plan` again"
            )
        now = self.environment.clock.get_time()
        if (window_end := plan.policy.get_window_end(now)) < now:
            raise RefusedError(f"the plan's window ended {now - window_end:.0f} s ago")

    def _start_operation(self, plan: Plan, actor: str, ticket: str, comment: str) -> None:
        window_end = plan.policy.get_window_end(self.environment.clock.get_time())
        has_operation = self.state.get_unfinished_operation() is not None
        if has_operation and not self._plans.get_continued_operation(plan.target_release):
            self._recorder.submit(records.OperationFinished("finalized"), actor)
        if is_hitless_release(plan.target_release) and not self.state.get_unfinished_operation():
            version = get_readable_version(plan.source_release)
            self._recorder.submit(records.FormatLimited(version), actor)
        reboots = self._plans.list_postponed_reboots(
            plan.target_release, (n.name for n in plan.nodes)
        )
        if replaced := self.state.get_unfinished_operation():
            ticket = ticket or replaced.ticket
        self._recorder.submit(records.OperationStarted(plan, window_end, ticket, comment), actor)
        for reboot in reboots.values():
            self._recorder.submit(reboot, actor)
