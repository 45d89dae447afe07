"""`lab run`: up, load, upgrade, faults, check, down."""

import asyncio
import contextlib
import os
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec

from hitless.cli.client import ApiError
from hitless.database.client import Database
from hitless.orchestrator.model import records
from hitless.orchestrator.model.status import Status
from hitless.rpc.tasks import TaskSet
from hitless_lab.clients import create_operator_client
from hitless_lab.description import LabDescription, LabError, load_description
from hitless_lab.faults import sensors
from hitless_lab.faults.actions import FaultInjector
from hitless_lab.faults.catalog import list_faults
from hitless_lab.faults.events import EventTranslator
from hitless_lab.faults.external import ExternalFaults, check_declarable, follow_declared_faults
from hitless_lab.faults.node_faults import save_disks
from hitless_lab.faults.schedule import FaultSchedule
from hitless_lab.faults.targets import TargetResolver
from hitless_lab.launcher import readiness
from hitless_lab.launcher.lifecycle import LaunchOptions, open_lab
from hitless_lab.launcher.logs import summarize_logs
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE, count_cpus
from hitless_lab.load.busy_loops import run_busy_loops
from hitless_lab.observation import Counters, Observation
from hitless_lab.operator import ScenarioOperator
from hitless_lab.report import Report, Violation, decide_result
from hitless_lab.scenario import Scenario

ShowStatus = Callable[[Status | None, Counters], None]
_DISPLAY_INTERVAL_S = 0.2
_RECOVERY_TIMEOUT_S = 60


async def run_scenario(
    scenario: Scenario, options: LaunchOptions, show_status: ShowStatus | None = None
) -> Report:
    """Raises LabError if the lab or its load cannot be started."""
    if options.machines:
        check_declarable(list_faults(scenario))
    if options.machine:
        raise LabError(f"machine={options.machine} takes `lab up`; `lab run` is for machine 0")
    async with open_lab(scenario, options) as description:
        os.setpriority(
            os.PRIO_PROCESS, 0, HIGHEST_PRIORITY_NICE
        )  # The load and the probes inherit it.
        async with contextlib.aclosing(_ScenarioRun(description, options.report_progress)) as run:
            report = await run.execute(show_status)
        if report.result != "pass":  # Now, because stopping the lab adds errors to its logs.
            options.report_progress(summarize_logs(options.directory))
        options.report_progress("Stopping the lab")
    return report


class _ScenarioRun:
    def __init__(self, description: LabDescription, report_progress: Callable[[str], None]) -> None:
        self._description = description
        self._report_progress = report_progress
        self._faults = list_faults(description.scenario)
        self._observation = Observation(description)
        self._client = create_operator_client(description)
        self._database = Database(description.database)
        self._operator = ScenarioOperator(
            description.scenario,
            self._client,
            self._observation,
            report_progress,
            is_one_machine=not description.machines,
        )
        translator = EventTranslator()
        self._targets = TargetResolver(description, translator, self._client, self._database)
        self._injector = FaultInjector(
            self._targets, self._operator, self._observation, report_progress
        )
        self._external_faults = ExternalFaults(self._faults if description.machines else ())
        injected = [fault for fault in self._faults if fault not in self._external_faults.pending]
        self._schedule = FaultSchedule(injected, translator, self._injector.inject_fault)
        self._sensors: dict[str, asyncio.Task[Any]] = {}  # By step or migration ID.
        self._tasks = TaskSet(
            lambda error: self._schedule.errors.append(f"a task failed: {error!r}")
        )

    async def aclose(self) -> None:
        await self._tasks.cancel()
        await self._schedule.close()
        await asyncio.gather(
            self._observation.close(), self._client.close(), self._database.close()
        )

    async def execute(self, show_status: ShowStatus | None) -> Report:
        description, schedule = self._description, self._schedule
        if any(fault.disk == "old" for fault in self._faults):
            await save_disks(description, description.get_local_nodes())
        self._report_progress("Starting the load and the probes")
        await self._observation.start()
        self._tasks.spawn(self._follow_feed())
        self._tasks.spawn(self._follow_declared_faults())
        if show_status:
            self._tasks.spawn_isolated(self._update_display(show_status))
        scenario = description.scenario
        loop_count = scenario.fleet.busy_loops_per_cpu * count_cpus()
        with run_busy_loops(loop_count, scenario.warmup_s + scenario.deadline_s):
            await asyncio.sleep(scenario.warmup_s)
            violations = await self._operate()
        final_state = self._operator.status.state if self._operator.status else "idle"
        await schedule.close()
        if schedule.change_count and not violations and final_state != "paused":
            await self._recover_from_faults()
        self._report_progress("Checking the promises")
        unfired_ids = schedule.list_unfired_required_ids()
        unfired_ids += [fault.id for fault in self._external_faults.pending if not fault.optional]
        report = await self._observation.finish(final_state, schedule.list_outcomes(), unfired_ids)
        report = _add_violations(report, violations)
        violations = report.violations
        invalid_reasons = schedule.errors + report.invalid_reasons
        result = (
            decide_result(violations, invalid_reasons) if report.result != "invalid" else "invalid"
        )
        return msgspec.structs.replace(report, result=result, invalid_reasons=invalid_reasons)

    async def _operate(self) -> list[Violation]:
        deadline_s = self._description.scenario.deadline_s
        try:
            async with asyncio.timeout(deadline_s):
                await self._operator.run_scenario(self._schedule)
            return []
        except ApiError as error:
            return [Violation("expected", f"the orchestrator refused a command: {error}")]
        except TimeoutError:
            blockers = self._operator.status.blockers if self._operator.status else ()
            causes = [f"{item.reason} of {item.subject}: {item.detail}" for item in blockers]
            cause = "; ".join(causes[:3]) or self._operator.last_refusal or "no blocker is reported"
            return [Violation("S2", f"not done after deadline_s={deadline_s:g}: {cause}")]

    async def _recover_from_faults(self) -> None:
        """The final evidence needs every node. The checker reports one that does not return."""
        await self._schedule.heal_remaining_faults()
        try:
            description = load_description(self._description.directory)
            await readiness.wait_for_services(description, _RECOVERY_TIMEOUT_S)
        except LabError as error:
            self._schedule.errors.append(f"after the last fault, {error}")

    async def _update_display(self, show_status: ShowStatus) -> None:
        while True:
            show_status(self._operator.status, self._observation.get_counters())
            await asyncio.sleep(_DISPLAY_INTERVAL_S)

    async def _follow_declared_faults(self) -> None:
        async for declared in follow_declared_faults(self._description):
            fault = self._external_faults.match_declaration(declared)
            self._injector.declared_nodes[fault.id] = list(
                map(self._description.get_node, declared.nodes)
            )
            self._schedule.start_fault(fault)

    async def _follow_feed(self) -> None:
        while True:
            with contextlib.suppress(ConnectionError):
                async for event in self._client.follow_events(self._operator.feed_sequence):
                    self._handle_event(event)

    def _handle_event(self, event: records.Event) -> None:
        if not (isinstance(event, records.ActionObserved) and event.action == "switch"):
            self._schedule.handle_feed_event(event)
        if isinstance(event, records.Entry):
            self._operator.feed_sequence = event.sequence
            self._update_sensors(event.record)
            if message := _describe_milestone(event.record):
                self._report_progress(message)
                self._schedule.changed.notify()

    def _update_sensors(self, record: records.Record) -> None:
        schedule, get_node = self._schedule, self._targets.description.get_node
        match record:
            case records.ActionStarted(node, "switch", step_id, release):
                if schedule.is_waiting_for("step_effect_observed"):
                    sensor = sensors.watch_switch(schedule, get_node(node), release)
                    self._sensors[step_id] = self._tasks.spawn_isolated(sensor)
            case records.MigrationStarted(move) if move.migration_id not in self._sensors:
                if schedule.is_waiting_for("migration_copied_ratio"):
                    source, destination = get_node(move.source), get_node(move.destination)
                    sensor = sensors.watch_migration(schedule, record, source, destination)
                    self._sensors[move.migration_id] = self._tasks.spawn_isolated(sensor)
            case records.ActionFinished(step_id=key) if key in self._sensors:
                self._sensors.pop(key).cancel()
            case records.MigrationFinished(move) if move.migration_id in self._sensors:
                self._sensors.pop(move.migration_id).cancel()


def _add_violations(report: Report, violations: list[Violation]) -> Report:
    """Insert the operator's own, which have the kind "operation", after those about data."""
    index, counts = report.violation_counts.get("data", 0), Counter(report.violation_counts)
    counts.update(item.kind for item in violations)
    return msgspec.structs.replace(
        report,
        violations=report.violations[:index] + violations + report.violations[index:],
        violation_counts=dict(counts),
        unshared_violation_count=counts.total() - counts["shared_timing"],
    )


def _describe_milestone(record: records.Record) -> str:
    match record:
        case records.OperationStarted(plan):
            return f"Started the {plan.direction} to release {plan.target_release}"
        case records.Paused(blockers):
            causes = [f"{item.reason} of {item.subject} ({item.detail})" for item in blockers]
            return f"Paused: {'; '.join(causes[:3])}"
        case records.Resumed():
            return "Resumed"
        case records.HostDeferred(host, deferred, detail):
            return f"Deferred {host}: {detail}" if deferred else f"Readmitted {host}"
        case records.NodeFailed(node, blockers) if blockers:
            return f"{node} failed: {blockers[0].detail}"
        case records.LossFound(host, blockers):
            return f"{host} repeats its gate: {blockers[0].detail}"
        case records.NoiseFound(host):
            return f"{host} loses packets on the previous release too"
        case records.ReadyToFinalize():
            return "Ready to finalize"
        case records.OperationFinished(state):
            return state.replace("_", " ").capitalize()
    return ""
