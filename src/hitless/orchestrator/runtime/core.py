"""One leader's orchestrator: the operator's commands, and the executor that carries them out."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable, Iterable, Mapping

import msgspec

from hitless.orchestrator.control.deferrals import list_hosts_to_defer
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
from hitless.orchestrator.model.formats import JOURNAL_FORMAT_VERSION
from hitless.orchestrator.model.hooks import Hooks
from hitless.orchestrator.model.journal import Journal, SnapshotStore
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.reboot_state import carry_platforms, carry_reboots
from hitless.orchestrator.model.signals import MIXED_FLEET_GATES, Signals
from hitless.orchestrator.model.state import Operation
from hitless.orchestrator.model.status import Status
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.planning.manifest_checks import find_component_blockers
from hitless.orchestrator.planning.planner import build_plan
from hitless.orchestrator.planning.replacement import find_replacement_problems, has_same_platform
from hitless.orchestrator.planning.survey import find_remaining_nodes, find_survey_blockers
from hitless.orchestrator.runtime.bundles import BundleCatalog, BundleStore
from hitless.orchestrator.runtime.calls import flatten_blockers
from hitless.orchestrator.runtime.command_guards import (
    Observed,
    get_successor,
    is_pause_observed,
    require_operation,
)
from hitless.orchestrator.runtime.environment import Environment, ServerChecks
from hitless.orchestrator.runtime.executor import Executor
from hitless.orchestrator.runtime.gates import describe_unreachable
from hitless.orchestrator.runtime.preflight import find_fleet_blockers, find_unmet_preconditions
from hitless.orchestrator.runtime.recorder import Recorder, Subscriber
from hitless.orchestrator.runtime.recovery.supervisor import Recovery
from hitless.orchestrator.runtime.survey import (
    add_hardware_classes,
    list_hosts,
    stage_bundle,
    survey_nodes,
)
from hitless.protocol.bundle import Bundle
from hitless.protocol.installation import is_hitless_release
from hitless.protocol.node_api import NodeApi, StaleEpochError
from hitless.rpc.tasks import run_concurrently

# Runs once no earlier command is in progress, and may raise RefusedError.
Precondition = Callable[[], object] | None


class _IrreversibleError(RefusedError):
    pass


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
        )
        return self.recovery.add_to_status(status)

    async def create_plan(self, release: str, policy: Policy) -> Plan:
        """Run the preflight and change nothing. During that upgrade, plan what remains of it."""
        return await self._build_plan(await self._get_upgrade(release), policy)

    async def check_fleet(self) -> list[Blocker]:
        """Run the part of the preflight that needs no release."""
        return await find_fleet_blockers(self.environment)

    async def create_rollback_plan(self, policy: Policy) -> Plan:
        operation = self._get_operation("roll back")
        environment = self.environment.select_for_release(operation.newer_release)
        transition = environment.get_transition(operation.plan)
        if not operation.is_rollback:
            await self._check_reversible(operation)
        return await self._build_plan(dataclasses.replace(transition, direction="rollback"), policy)

    async def stage(self, release: str, *, actor: str) -> None:
        bundle = (await self._get_upgrade(release)).new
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
        observed: Observed | None = None,
    ) -> None:
        async with self._run_command():
            started = get_successor(self.state, observed)
            if started and (started.plan.target_release, started.plan.policy) == (release, policy):
                return
            require_operation(self.state, observed)
            await self.recovery.require_recovery_complete()
            operation = self.state.get_unfinished_operation()
            if operation and not operation.is_rollback and operation.newer_release == release:
                await self._get_upgrade(release)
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
                return
            if operation:
                await self._get_upgrade(release)  # A refusal must not interrupt the operation.
                if operation.state == "running":
                    raise RefusedError(
                        f"the upgrade to release {operation.newer_release} is running;"
                        f" run `hitless pause` before release {release} replaces it"
                    )
            async with self.executor.suspend_runs():
                transition = await self._get_upgrade(release)
                plan = await self._build_plan(transition, policy)
                if plan.blockers:
                    raise BlockedError(*plan.blockers)
                self._check_current(plan, fingerprint)
                await self._bundles.save_transition(transition)
                self._start_operation(plan, actor)

    async def roll_back(
        self,
        policy: Policy,
        *,
        actor: str,
        fingerprint: str = "",
        precondition: Precondition = None,
        observed: Observed | None = None,
    ) -> None:
        async with self._run_command(precondition):
            latest = self.state.operation
            if not (latest and latest.is_rollback and get_successor(self.state, observed)):
                require_operation(self.state, observed)
            if latest and latest.is_rollback:
                known = (Policy(soak_s=0), latest.plan.policy, latest.policy)
                if not (latest.result or any(map(policy.has_same_limits, known))):
                    raise RefusedError(
                        f"the rollback to release {latest.older_release} is {latest.state} with"
                        " another policy; run `hitless set` to change its limits"
                    )
                return
            operation = self._get_operation("roll back")
            self._check_boundary(operation)
            # Journaled first: if this command or this leader fails, the upgrade stays stopped.
            self._recorder.submit(records.ManualCommand("rollback", actor))
            # While suspended, the contract cannot commit between the check and the record.
            async with self.executor.suspend_runs():
                await self._recorder.commit()
                try:
                    plan = await self.create_rollback_plan(policy)
                except _IrreversibleError:
                    self._recorder.submit(records.ManualCommand("rollback refused", actor))
                    raise
                self._check_current(plan, fingerprint)
                self._start_operation(plan, actor)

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
    ) -> None:
        """End the pause. `changes` replaces fields of the policy.

        A window that the operator has chosen keeps its end; the default one starts again.
        """
        async with self._run_command(precondition):
            require_operation(self.state, observed)
            latest = self.state.operation
            is_repeated = latest is not None and not is_pause_observed(latest, observed)
            if is_repeated and not self.state.get_unfinished_operation():
                return
            operation = self._get_operation("resume")
            ends_pause = bool(operation.pause and not is_repeated)
            has_new_window = "window_s" in (changes or ())
            now = self.environment.clock.get_time()
            if ends_pause and not has_new_window and operation.needs_new_window(now):
                raise RefusedError(
                    f"the window ended {now - operation.window_end:.0f} s ago;"
                    " run `hitless resume --window DURATION`"
                )
            if changes:
                self._submit_policy(operation, changes, actor)
            if ends_pause:
                is_kept = has_new_window or operation.has_explicit_window
                window_end = operation.window_end if is_kept else self._get_default_window_end()
                self._recorder.submit(records.Resumed(window_end), actor)

    async def change_policy(
        self, changes: Mapping[str, object], *, actor: str, observed: Observed | None = None
    ) -> None:
        async with self._run_command():
            require_operation(self.state, observed)
            self._submit_policy(self._get_operation("change"), changes, actor)

    async def finalize(self, *, actor: str, observed: Observed | None = None) -> None:
        async with self._run_command():
            require_operation(self.state, observed)
            if self.state.operation and self.state.operation.result == "finalized":
                return
            operation = self._get_operation("finalize")
            if operation.is_finalize_requested:
                return
            if not operation.is_ready:
                raise RefusedError(f"cannot finalize in the state {operation.state}")
            self._recorder.submit(records.FinalizeRequested(self._get_default_window_end()), actor)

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
        if self.state.operation and self.state.operation.result == "finalized":
            release = self.state.operation.plan.target_release
            raise RefusedError(f"cannot {verb}: the upgrade to release {release} is finalized")
        raise RefusedError(f"cannot {verb}: no upgrade is in progress")

    def _get_default_window_end(self) -> float:
        return Policy().get_window_end(self.environment.clock.get_time())

    def _submit_policy(
        self, operation: Operation, changes: Mapping[str, object], actor: str
    ) -> None:
        policy = msgspec.structs.replace(operation.policy, **changes)
        window_end = operation.window_end
        if "window_s" in changes:
            window_end = self.environment.clock.get_time() + policy.window_s
        self._recorder.submit(records.PolicyChanged(policy, window_end), actor)

    def _check_current(self, plan: Plan, fingerprint: str) -> None:
        if fingerprint not in ("", plan.fingerprint):
            raise RefusedError(
                "the plan is stale: the bundle, the policy or the set of nodes has changed;"
                " run `hitless plan` again"
            )
        now = self.environment.clock.get_time()
        if (window_end := plan.policy.get_window_end(now)) < now:
            raise RefusedError(f"the plan's window ended {now - window_end:.0f} s ago")

    def _start_operation(self, plan: Plan, actor: str) -> None:
        window_end = plan.policy.get_window_end(self.environment.clock.get_time())
        if is_hitless_release(plan.target_release) and not self.state.get_unfinished_operation():
            self._recorder.submit(records.FormatLimited(JOURNAL_FORMAT_VERSION), actor)
        reboots = self._list_postponed_reboots(plan.target_release, (n.name for n in plan.nodes))
        self._recorder.submit(records.OperationStarted(plan, window_end), actor)
        for reboot in reboots.values():
            self._recorder.submit(reboot, actor)

    def _list_postponed_reboots(
        self, release: str, nodes: Iterable[str]
    ) -> dict[str, records.RebootPending]:
        """Return those that the operator has postponed ahead of the upgrade to `release`."""
        if self.state.get_unfinished_operation() or is_hitless_release(release):
            return {}
        manifest = self.environment.get_bundle(release).manifest
        hosts = filter(
            manifest.requires_reboot, sorted(self.state.postponed_hosts.intersection(nodes))
        )
        return {host: records.RebootPending(host, release) for host in hosts}

    async def _get_upgrade(self, release: str) -> Transition:
        environment = self.environment.select_for_release(release)
        new = environment.get_bundle(release)
        if operation := self.state.get_unfinished_operation():
            plan = operation.plan
            if not operation.is_rollback and operation.newer_release != release:
                return await self._get_replacement(operation, new)
            # A rollback that cannot go on gives way to the upgrade that it replaced.
            if operation.newer_release != release or operation.state == "rolling_back":
                raise RefusedError(
                    f"the {plan.direction} from release {plan.source_release} to"
                    f" {plan.target_release} is {operation.state}, and must finish first"
                )
            return dataclasses.replace(environment.get_transition(plan), direction="upgrade")
        current = (await environment.driver.get_version()).contracted
        subject = "hitless" if is_hitless_release(release) else "the cloud"
        if current == release:
            raise RefusedError(f"{subject} is already on release {release}")
        if current not in new.manifest.upgrades_from:
            raise RefusedError(
                f"release {release} upgrades from {list(new.manifest.upgrades_from)},"
                f" but {subject} is on release {current}"
            )
        if problems := await environment.driver.find_release_problems(new):
            raise RefusedError(f"release {release} cannot be applied: {'; '.join(problems)}")
        return Transition("upgrade", environment.get_bundle(current), new)

    async def _get_replacement(self, operation: Operation, new: Bundle) -> Transition:
        """Return the upgrade from the source of `operation` to the corrected release `new`."""
        plan, release = operation.plan, new.manifest.release
        prefix = f"release {release} cannot replace the upgrade to {plan.target_release}"
        if is_hitless_release(release) or is_hitless_release(plan.target_release):
            raise RefusedError(f"{prefix}, which is {operation.state}, and must finish first")
        if release in plan.list_releases():
            raise RefusedError(f"{prefix}, which supersedes it; run `hitless rollback`")
        try:
            await self._check_reversible(operation)
        except _IrreversibleError:
            raise RefusedError(
                f"{prefix}, which cannot be rolled back, and must finish first"
            ) from None
        current = self.environment.get_transition(plan)
        transition = Transition("upgrade", current.old, new, (*current.replaced, current.new))
        problems = list(find_replacement_problems(self.state, transition))
        if problems := problems or await self.environment.driver.find_release_problems(new):
            raise RefusedError(
                f"{prefix}: {'; '.join(problems)}. Correct the release; otherwise"
                " `hitless finalize` or `hitless rollback` must finish first"
            )
        return transition

    def _check_boundary(self, operation: Operation) -> None:
        if step := operation.find_rollback_boundary():
            if step not in operation.started_steps:
                raise _IrreversibleError(
                    f"cannot roll back: the step {step} may have run unrecorded"
                )
            raise _IrreversibleError(f"cannot roll back: the step {step} has ended that ability")

    async def _check_reversible(self, operation: Operation) -> None:
        """The cloud decides: a step can have committed without its record."""
        self._check_boundary(operation)
        release = operation.plan.target_release
        driver = self.environment.select_for_release(release).driver
        version = await driver.get_version()
        if version.contracted == release:
            raise _IrreversibleError(
                f"cannot roll back: the contract of release {release} has committed"
            )
        if version.cap == release and not driver.guarantees.rollback_after_activation:
            raise _IrreversibleError(f"cannot roll back: release {release} is activated")

    async def _build_plan(self, transition: Transition, policy: Policy) -> Plan:
        environment = self.environment.select_for_release(transition.new.manifest.release)
        state = self.state
        survey = await survey_nodes(environment, node_retry_s=0)
        new, operation = transition.new.manifest, state.get_unfinished_operation()
        replaced = [bundle.manifest.release for bundle in transition.replaced]
        platforms: dict[str, records.Platform] = dict.fromkeys(survey.nodes, "old")
        reboots, reboot_nodes = state.pending_reboots, tuple[str, ...]()
        if operation and operation.newer_release == new.release:
            platforms = state.platforms
        elif operation:
            keeps_platform = has_same_platform(transition.new, transition.replaced[-1])
            platforms |= carry_platforms(state, keeps_platform=keeps_platform)
            reboots = carry_reboots(state, operation.newer_release, new.release)
            reboot_nodes = tuple(filter(new.requires_reboot, sorted(platforms)))
        hosts = await list_hosts(environment)
        postponed = self._list_postponed_reboots(new.release, survey.nodes)
        nodes = find_remaining_nodes(transition, survey, platforms, hosts, reboots | postponed)
        skipped = state.deferred_hosts | state.maintenances.keys()
        blockers = [
            *find_survey_blockers(transition, survey),
            *find_component_blockers(
                transition.old.manifest,
                new,
                [survey.nodes[host] for host in postponed],
                is_in_place=True,
            ),
            *describe_unreachable(
                member
                for node, members in survey.members.items()
                if node not in skipped
                for member in members
                if member.release not in replaced  # Their failure is what the release corrects.
            ),
            *await environment.driver.check_cloud(),
        ]
        if transition.direction == "upgrade":
            window_end = policy.get_window_end(environment.clock.get_time())
            blockers += await find_unmet_preconditions(environment, transition, survey, window_end)
        excused_signals = operation.plan.excused_signals if operation else ()
        if transition.direction == "upgrade":
            if operation and operation.newer_release != new.release:
                checks = (environment.check_signals(g, new.release) for g in MIXED_FLEET_GATES)
                results = await run_concurrently(*checks)
                excused_signals = tuple(sorted({b.subject for items in results for b in items}))
            else:
                failures = await environment.check_signals("preflight", new.release)
                blockers += (item for item in failures if item.subject not in excused_signals)
            if policy.soak_s and not is_hitless_release(new.release):
                nodes = await add_hardware_classes(environment, survey, nodes)
        if transition.direction == "upgrade" and list_hosts_to_defer(
            state, policy, nodes, blockers
        ):
            blockers = []
        changed_hosts: set[str] = set()
        if operation and operation.plan.target_release == transition.target.manifest.release:
            changed_hosts = hosts.keys() - {node.name for node in nodes}
        guarantees = environment.driver.guarantees
        plan = build_plan(transition, nodes, policy, guarantees, blockers, changed_hosts)
        return msgspec.structs.replace(
            plan, reboot_nodes=reboot_nodes, excused_signals=excused_signals
        )
