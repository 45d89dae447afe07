"""Maps each action of an operation to the coroutine that performs it."""

import asyncio
import functools
from typing import Any

from hitless.orchestrator.control import actions, canaries, copy_ahead, limits
from hitless.orchestrator.control.fleet import FleetCache
from hitless.orchestrator.control.observations import JobObservations
from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model import records
from hitless.orchestrator.model.cordons import UPGRADE_OWNER
from hitless.orchestrator.runtime.calls import call_with_retry
from hitless.orchestrator.runtime.cordon_exchange import CordonExchange
from hitless.orchestrator.runtime.drain_support import DrainSupport
from hitless.orchestrator.runtime.effects import preparation, soaks
from hitless.orchestrator.runtime.effects.controls import probe_restored_host
from hitless.orchestrator.runtime.effects.evidence import EvidenceCollector
from hitless.orchestrator.runtime.effects.fleet_reports import FleetReporter
from hitless.orchestrator.runtime.effects.health import check_health, find_returned_hosts
from hitless.orchestrator.runtime.effects.notices import issue_notices
from hitless.orchestrator.runtime.effects.signals import check_signals
from hitless.orchestrator.runtime.effects.steps import StepEffects
from hitless.orchestrator.runtime.environment import Environment
from hitless.orchestrator.runtime.node_effects import Reporter
from hitless.orchestrator.runtime.node_runner import NodeRunner
from hitless.orchestrator.runtime.postponements import postpone_blocked_reboots
from hitless.orchestrator.runtime.preflight import (
    require_responsive_services,
    verify_platforms,
)
from hitless.orchestrator.runtime.survey import list_hosts

_RETRY_DELAY_S = 0.1  # Of a maintenance that has ended without its change.


class OperationEffects:
    """Lasts for one run, as its drain planner does."""

    def __init__(
        self,
        environment: Environment,
        fleet: FleetCache,
        reporter: Reporter,
        jobs: JobObservations,
        evidence: EvidenceCollector,
    ) -> None:
        self._evidence = evidence
        self._environment = environment
        self._fleet = fleet
        operation = self._operation = fleet.operation
        self._reporter = reporter
        self._jobs = jobs
        self._steps = StepEffects(environment, fleet)
        self._soak_checks = soaks.SoakChecks(
            environment, operation, evidence, reporter.report_failure
        )
        self._checked_canaries: set[tuple[str, int]] = set()
        get_waiting_hosts = functools.partial(
            copy_ahead.get_waiting_hosts, environment.recorder.state, fleet, jobs
        )
        self.drains = DrainSupport(
            environment, operation, UPGRADE_OWNER, self._is_halted, get_waiting_hosts
        )
        self.cordons = CordonExchange(environment)

    async def perform(self, action: actions.Action[Any]) -> object:
        """Return the value of `action`, or raise BlockedError."""
        environment, operation, steps = self._environment, self._operation, self._steps
        match action:
            case actions.CheckHealth():
                return await check_health(environment, operation, self._jobs)
            case actions.FindReturnedHosts():
                return await find_returned_hosts(environment)
            case actions.PrestartSuccessors(node):
                await preparation.prestart_successors(environment, operation, node)
            case actions.RecordBaseline(node, part):
                is_host = self._fleet.backlogs[part].role.runs_guests
                return await preparation.record_baseline(
                    environment, operation, node, is_host=is_host
                )
            case actions.MaintainNode(node, plan):
                return await self._maintain_node(node, is_adopted=plan is None)
            case actions.SelectDrain():
                return await self._select_drain(action)
            case actions.IssueNotices(is_selected=is_selected):
                await issue_notices(environment, self._fleet, is_selected)
            case actions.FollowMigrations():
                await self.drains.planner.run()
            case actions.CheckSignals(gate=gate):
                return await check_signals(
                    environment, operation, gate, self._reporter.report_failure
                )
            case actions.CommitStart():
                await environment.recorder.commit()
            case actions.SurveyNodes(part=part):
                await call_with_retry(self.cordons.flush_releases)  # Before a step can end.
                may_stage = action != actions.SURVEY_FLEET
                report = await self._create_reporter().survey_nodes(part, may_stage=may_stage)
                is_restored = self._fleet.state.recovery.restore_sequence > 0
                if is_restored and action == actions.ConfirmFleet("verify"):
                    await self._create_reporter().require_current_members(report)
                return report
            case actions.ListHosts():
                return await list_hosts(environment)
            case actions.ListMembers():
                return await self._create_reporter().list_members()
            case actions.ObserveNodes(nodes=nodes):
                return await self._create_reporter().observe_nodes(nodes)
            case actions.CheckRelease():
                await steps.check_release()
            case actions.CheckPreconditions():
                return await steps.check_preconditions()
            case actions.StageRole(role=role):
                await steps.stage_role(role.name)
            case actions.PreferChangedHosts():
                await steps.prefer_changed_hosts()
            case actions.ClearPreferredHosts():
                await call_with_retry(lambda: environment.driver.set_preferred(()))
            case actions.VerifyPlatforms():
                await verify_platforms(environment, steps.transition)
                await require_responsive_services(environment)
            case actions.AdvanceStep(step=step):
                return await steps.advance_step(step)
            case actions.ProbeRestoredHost():
                await probe_restored_host(environment, operation, action)
            case actions.WaitForGuest(timeout_s=timeout_s):
                return await soaks.wait_for_guest(environment, operation, timeout_s)
            case actions.RecordWaveBaselines():
                await soaks.record_wave_baselines(environment, operation)
            case actions.CheckWave():
                return await self._soak_checks.check_wave()
            case actions.CheckPatchMigration(part):
                return await self._soak_checks.check_patch_migration(part)
            case actions.CheckMigration(host, attempt_index, peers, waits):
                if not await self._soak_checks.check_migration(host, peers, waits):
                    return False
                self._checked_canaries.add((host, attempt_index))
                environment.recorder.notify_change()
            case actions.RecheckHosts():
                return await self._soak_checks.recheck_hosts()
            case actions.CheckChangedNodes(name):
                return await self._soak_checks.check_step(name)
            case actions.FindCordonedHosts():
                hosts = await list_hosts(environment)
                return frozenset(name for name, host in hosts.items() if host.cordons)
            case actions.CollectEvidence():
                return await self._evidence.collect_interval(action, self._reporter.report_failure)
            case actions.RecordEvidence(soak):
                self._evidence.record_evidence(soak)
            case actions.StopEvidence():
                await self._evidence.stop_collection()
            case actions.UndoStep(name):
                return await steps.undo_step(name)
            case _:
                raise TypeError(f"{action} is no action of an operation")
        return True

    def _is_halted(self) -> bool:
        is_stopped = limits.is_halted(self._fleet.state, self._operation, self._jobs)
        return is_stopped or canaries.awaits_migration_check(self._fleet, self._checked_canaries)

    def _create_reporter(self) -> FleetReporter:
        return FleetReporter(self._environment, self._fleet, self._steps.transition)

    async def _maintain_node(self, node: str, *, is_adopted: bool) -> records.MaintenanceResult:
        transition = self._steps.transition
        runner = NodeRunner(
            self._environment, transition, node, self.drains, self._reporter, self.cordons
        )
        result = await runner.run(is_adopted=is_adopted)
        if result != "completed":
            await asyncio.sleep(_RETRY_DELAY_S)
        return result

    async def _select_drain(self, action: actions.SelectDrain) -> actions.DrainChoice:
        planner, candidates = self.drains.planner, dict(action.candidates)  # It can change.
        blocked_hosts = action.blocked_hosts.intersection(candidates)
        if blocked_hosts and len(blocked_hosts) == len(candidates):
            return actions.DrainChoice()
        for name in blocked_hosts:
            del candidates[name]
        try:
            if not action.is_optional:  # A pending uncordon would look like a lack of capacity.
                await call_with_retry(self.cordons.flush_releases)
            host = await call_with_retry(lambda: planner.select_host(candidates, action.full_racks))
        except BlockedError as error:
            environment, operation = self._environment, self._operation
            if await postpone_blocked_reboots(environment, operation, candidates, error.blockers):
                return actions.DrainChoice()
            return actions.DrainChoice(blockers=() if blocked_hosts else error.blockers)
        if host is None:
            return actions.DrainChoice()
        return actions.DrainChoice(host, planner.estimate_drain_s(host, candidates[host]))
