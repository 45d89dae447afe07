"""Performs the effects that a node's state machine requests. It decides nothing."""

from collections.abc import Awaitable, Callable
from typing import Any, Protocol, TypeVar

from hitless.orchestrator.control.node import effects
from hitless.orchestrator.control.observations import Failure
from hitless.orchestrator.driver import BlockedError, require_listing
from hitless.orchestrator.model import cordons, records
from hitless.orchestrator.model.drain_protocol import DrainScope
from hitless.orchestrator.model.state import Maintenance
from hitless.orchestrator.model.transition import Transition
from hitless.orchestrator.runtime import gates
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.cordon_exchange import CordonExchange
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.jobs.drain import empty_host
from hitless.orchestrator.runtime.node_actions import NodeActions
from hitless.orchestrator.runtime.survey import list_guests

T = TypeVar("T")


class Reporter(Protocol):
    """Receives what a decision needs to know before the maintenance returns."""

    def report_failure(self, failure: Failure) -> None: ...


class NodeEffects:
    def __init__(
        self,
        environment: Environment,
        transition: Transition,
        maintenance: Maintenance,
        drains: DrainSupport | None,
        reporter: Reporter | None,
        cordon_exchange: CordonExchange | None,
    ) -> None:
        self._environment = environment
        self._recorder = environment.recorder
        self._bundles = {item.manifest.release: item for item in transition.list_bundles()}
        self._maintenance = maintenance
        self._node = maintenance.start.node
        self._actions = NodeActions(environment, transition, maintenance)
        self._drains = drains
        self._reporter = reporter
        self._cordons = cordon_exchange if maintenance.start.runs_guests else None

    @property
    def is_unsent(self) -> bool:
        return self._actions.is_unsent

    async def settle_drain(self) -> None:
        """Return once no request of a cancelled drain can take effect."""
        if self._drains:
            await self._drains.wait_for_requests()

    async def perform(self, effect: effects.Effect[Any]) -> object:
        """Return the value of `effect`, or raise BlockedError."""
        environment, recorder, node = self._environment, self._recorder, self._node
        driver, nodes, call = environment.driver, environment.nodes, self._call
        match effect:
            case effects.Commit():
                await recorder.commit()
            case effects.Submit(record):
                recorder.submit(record)
            case effects.SubmitIntent(action, release):
                self._actions.submit_intent(action, release)
            case effects.Cordon(cordons.UPGRADE_OWNER) if exchange := self._cordons:
                return await call(lambda: exchange.cordon_host(node))
            case effects.ReleaseCordon(preferred) if self._cordons:
                self._cordons.release_host(node, preferred)
            case effects.Cordon(owner):
                return await call(lambda: driver.cordon(node, owner))
            case effects.Uncordon(owner, preferred):
                await call(lambda: driver.uncordon(node, owner, preferred=preferred))
            case effects.GetStatus():
                return await call(lambda: nodes.get_status(node))
            case effects.PrepareSwitch():
                await call(lambda: driver.prepare_switch(node))
            case effects.ApplyAction():
                return await self._actions.apply_action(effect)
            case effects.FinishSwitch():
                await call(lambda: driver.finish_switch(node))
            case effects.RunGate(release):
                manifest = self._bundles[release].manifest
                excluded = self._actions.excluded_components
                return await gates.run_node_gate(
                    environment, self._maintenance, effect, manifest, excluded
                )
            case effects.End(result, blockers):
                recorder.submit(records.MaintenanceEnded(node, result))
                if self._maintenance.job:
                    await recorder.commit()
                if blockers:
                    raise BlockedError(*blockers)
            case effects.GetHost("guests"):  # Only hooks and notices get these.
                return await call(lambda: driver.get_host(node))
            case effects.GetHost():
                return require_listing(await call(lambda: driver.get_host(node)))
            case effects.ListGuests():
                return await list_guests(environment, node)
            case effects.GetFloor():
                return (await call(driver.get_version)).floor
            case effects.CheckRegistered():
                return any(item.name == node for item in await call(driver.list_nodes))
            case effects.CheckUnknownHost():
                return await gates.check_unknown_host(environment, node)
            case effects.ObserveAction(step_id):
                return await call(lambda: nodes.observe(node, step_id))
            case effects.CancelAction():
                await self._actions.cancel_pending()
            case effects.Stage(release):
                await call(lambda: nodes.stage(node, self._bundles[release]))
            case effects.PrepareReboot():
                await self._actions.prepare_reboot()
            case effects.RunHook(kind, release):
                return tuple(await environment.run_hooks(kind, node, release))
            case effects.RecordBaseline(_, blockers):
                baseline = await call(lambda: driver.record_baseline(node))
                recorder.submit(records.BaselineRecorded(node, baseline, blockers))
            case effects.RenewBaseline():
                await gates.renew_baseline(environment, node)
            case effects.WaitForExits(_, timeout_s):
                await gates.wait_for_exits(environment, node, timeout_s)
            case effects.Drain(scope):
                return await self._drain_host(scope)
            case effects.WaitUntilRunning():
                if self._drains:
                    await self._drains.wait_until_running()
            case _:
                return await self._perform_for_operation(effect)
        return None

    async def _perform_for_operation(self, effect: effects.Effect[Any]) -> object:
        drains, reporter, recorder, node = self._drains, self._reporter, self._recorder, self._node
        operation = recorder.state.operation
        if not (drains and reporter and operation):
            raise TypeError(f"{effect} is no effect of a job")
        match effect:
            case effects.Reserve(scope):
                if self._cordons:
                    await self._call(self._cordons.flush_releases)
                return await self._call(lambda: drains.planner.reserve(node, scope))
            case effects.ReleaseReservations():
                await self._call(lambda: drains.planner.release(node))
            case effects.FindCalendarObstacle():
                environment = self._environment
                guests = (
                    await list_guests(environment, node)
                    if self._maintenance.start.runs_guests
                    else ()
                )
                subjects = (node, *(guest.guest_id for guest in guests))
                return operation.find_calendar_obstacle(subjects, environment.clock.get_time())
            case effects.WaitForAdmission():
                await recorder.wait_until(lambda: not self._maintenance.is_early)
            case effects.WaitForDeactivation():
                await recorder.wait_until(lambda: "deactivate" in operation.finished_steps)
            case effects.Report(blockers, needs_operator):
                reporter.report_failure(Failure(blockers, needs_operator))
            case effects.FailLocally(blockers):
                recorder.submit(records.NodeFailed(node, blockers))
                recorder.submit(records.RetryScheduled(node))
            case effects.Fail(blockers, is_restorable):
                if is_restorable:
                    recorder.submit(records.NodeFailed(node, blockers))
                reporter.report_failure(Failure(blockers, needs_operator=True))
                await recorder.commit()
                await self._call(lambda: self._environment.driver.set_preferred(()))
            case _:
                raise TypeError(f"{effect} is no effect on a node")
        return None

    async def _call(self, function: Callable[[], Awaitable[T]]) -> T:
        return await call_with_retry(function, self._node)

    async def _drain_host(self, scope: DrainScope) -> bool:
        if drains := self._drains:
            return await self._call(lambda: drains.planner.drain(self._node, scope))
        await empty_host(self._environment, self._node, cordons.JOB_OWNER)
        return True
