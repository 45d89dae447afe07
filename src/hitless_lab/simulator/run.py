"""`hitless lab simulate`: one scenario from its first apply to its report."""

import asyncio
import multiprocessing
from collections.abc import Callable

from hitless.orchestrator.driver import BlockedError
from hitless.orchestrator.model.drain_protocol import DrainPlannerFactory
from hitless.orchestrator.model.plan import Forecast
from hitless.orchestrator.model.records import Entry, Event, MaintenanceEnded
from hitless.orchestrator.model.report import build_reports
from hitless.orchestrator.model.timing import Timing
from hitless.orchestrator.planning.drain.planner import create_planner
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast
from hitless_lab.checker.calendar import check_journal
from hitless_lab.checker.history import CalendarStart
from hitless_lab.layout import Layout, expand_scenario
from hitless_lab.report import Report, decide_result, summarize_values
from hitless_lab.scenario import Scenario
from hitless_lab.simulator.bound import compute_drained_mib, compute_lower_bound_s
from hitless_lab.simulator.expectations import Delays, check_expectations, measure_delays
from hitless_lab.simulator.faults import Faults
from hitless_lab.simulator.leaders import Leaders
from hitless_lab.simulator.loop import get_time, run_virtual
from hitless_lab.simulator.operator import Operator
from hitless_lab.simulator.session import Interceptor
from hitless_lab.simulator.tenants import Tenants
from hitless_lab.simulator.world import World

_SETTLE_S = 60.0  # After the last state, for delayed requests and stale leaders to show.
_MIN_PROCESS_GUEST_COUNT = 2000  # A smaller fleet's forecast takes about a second.


def simulate_scenario(
    scenario: Scenario,
    create_drain_planner: DrainPlannerFactory = create_planner,
    report_progress: Callable[[float, int], None] | None = None,
) -> Report:
    """Raises ScenarioError if the scenario's guests do not fit its hosts.

    `report_progress` receives the simulated seconds and the count of completed hosts.
    """
    layout = expand_scenario(scenario)

    async def simulate() -> Report:
        simulation = Simulation(scenario, layout, create_drain_planner)
        if report_progress:
            simulation.follow_progress(report_progress)
        return await simulation.run()

    return run_virtual(simulate())


class Simulation:
    """Create it on a virtual loop."""

    def __init__(
        self,
        scenario: Scenario,
        layout: Layout,
        create_drain_planner: DrainPlannerFactory = create_planner,
        intercept: Interceptor | None = None,
    ) -> None:
        self.scenario = scenario
        self.world = World(scenario, layout)
        self.leaders = Leaders(self.world, create_drain_planner, intercept)
        named_guests = {guest.name: guest for guest in layout.guests if guest.named_guest}
        start = CalendarStart(self.world.clock.get_time() + scenario.warmup_s, named_guests)
        self.calendar_start = start
        self.policy = scenario.calendar.add_to_policy(
            scenario.upgrade.create_policy(finalize=False), start.time, {}
        )
        self.operator = Operator(self.world, self.leaders, self.policy)
        self.tenants = Tenants(self.world)
        self.faults = Faults(self.world, self.leaders, self.operator, self.tenants).schedule

    def follow_progress(self, report_progress: Callable[[float, int], None]) -> None:
        def handle_event(event: Event) -> None:
            operation = self.leaders.current.orchestrator.state.operation
            if operation and isinstance(event, Entry) and type(event.record) is MaintenanceEnded:
                report_progress(get_time(), len(operation.completed_hosts))

        self.world.event_listeners.append(handle_event)

    def summarize_timing(self) -> Timing | None:
        """Return where the first upgrade's time went."""
        upgrades = build_reports(self.world.journal)
        return upgrades[0][0].timing if upgrades else None

    async def run(self) -> Report:
        self.tenants.start()
        await asyncio.sleep(self.scenario.warmup_s)
        get_forecast = await self._start_forecast()
        start_time = get_time()
        try:
            async with asyncio.timeout(self.scenario.deadline_s):
                await self.operator.run(self.faults)
        except TimeoutError:
            status = self.leaders.current.orchestrator.get_status()
            detail = f"not done after deadline_s={self.scenario.deadline_s:g}: {status.blockers}"
            self.world.findings.require(False, "S2", detail)
        makespan_s = get_time() - start_time
        delays = measure_delays(self.world.journal, self.world.clock.get_time())
        final_state = self.operator.get_state()
        await self.faults.close()
        await self.tenants.tasks.cancel()
        await asyncio.sleep(_SETTLE_S)
        await self.leaders.stop()
        self._check_end(final_state)
        for item in check_journal(self.scenario, self.calendar_start, self.world.journal):
            self.world.findings.require(False, item.promise, item.detail)
        return self._build_report(final_state, makespan_s, delays, get_forecast())

    async def _start_forecast(self) -> Callable[[], Forecast | None]:
        """A large fleet's is computed in another process meanwhile. The result waits for it."""
        release, ledger = str(self.scenario.upgrade.releases[1]), self.world.ledger
        try:
            plan = await self.leaders.call(lambda leader: leader.create_plan(release, self.policy))
        except BlockedError:
            return lambda: None
        unix_s = self.world.clock.get_time()
        inputs = ForecastInputs(plan, dict(ledger.hosts), needs_smallest_limit=False, unix_s=unix_s)
        if len(ledger.guests) < _MIN_PROCESS_GUEST_COUNT:
            return lambda: compute_forecast(inputs)
        context = multiprocessing.get_context("fork")
        receiver, sender = context.Pipe(duplex=False)
        with sender:
            process = context.Process(target=lambda: sender.send(compute_forecast(inputs)))
            process.daemon = True
            process.start()
        return receiver.recv

    def _check_end(self, state: str) -> None:
        world = self.world
        if state not in ("finalized", "rolled_back", "ready_to_finalize"):
            return
        release = str(self.operator.operations[-1].release)
        kernel = self.scenario.upgrade.get_kernel(release)
        unbooted_nodes = [
            node.name
            for node in map(world.nodes.__getitem__, sorted(world.reboot_nodes))
            if (node.booted_release, node.installed_release) != (kernel, kernel)
        ]
        world.capacity_checker.check_end()
        world.order_checker.check_end(release, unbooted_nodes, state == "finalized")
        journaled = self.operator.state
        unfinished = [*journaled.maintenances, *journaled.migrations, *journaled.copies_ahead]
        world.findings.require(not unfinished, "O1", f"the journal leaves {unfinished} unfinished")

    def _build_report(
        self, final_state: str, makespan_s: float, delays: Delays, forecast: Forecast | None
    ) -> Report:
        world, migrator = self.world, self.world.migrator
        drained_mib = sum(compute_drained_mib(world.layout).values())
        extra: dict[str, float] = {
            "migration_count": len(migrator.pauses_ms),
            "aborted_migration_count": len(migrator.finished) - len(migrator.pauses_ms),
            "sent_mib": round(sum(item.copied_mib for item in migrator.finished.values())),
            "peak_reserved_mib": migrator.peak_reserved_mib,
            "peak_hosts_in_maintenance": world.order_checker.peak_host_count,
            "create_count": self.tenants.create_count,
            "refused_create_count": self.tenants.refused_count,
            "leader_count": world.leader_epoch,
        }
        if world.defect:
            extra |= world.defect.summarize_figures()
        if forecast:
            extra["forecast_s"] = round(forecast.duration_s, 1)
        if forecast and forecast.finish_time:
            extra["forecast_s"] = round(forecast.finish_time - self.calendar_start.time, 1)
        unfired_ids = self.faults.list_unfired_required_ids()
        report = Report(
            result="invalid",
            final_state=final_state,
            host_count=len(world.layout.hosts),
            guest_count=len(world.layout.guests),
            makespan_s=round(makespan_s, 3),
            soak_s=delays.soak_s,
            paused_s=delays.paused_s,
            lower_bound_s=compute_lower_bound_s(self.scenario, world.layout),
            invalid_reasons=self.faults.errors
            + [f"fault {name} never fired" for name in unfired_ids],
            pauses=delays.pauses,
            faults=self.faults.list_outcomes(),
            operations=self.operator.operations,
            migration_pause_ms=summarize_values(migrator.pauses_ms),
            migrated_to_drained_memory_ratio=(
                round(migrator.migrated_mib / drained_mib, 4) if drained_mib else None
            ),
            extra=extra,
            scenario=self.scenario.name,
            seed=self.scenario.seed,
            simulated=True,
        )
        if timing := self.summarize_timing():
            report.eligible_hosts_done_s = timing.hosts_done_s
            ratios = timing.slot_time_ratios
            report.slot_time_ratios = {use: ratios[use] for use in ratios} if ratios else None
        expected = self.scenario.expected
        report.violations = [*world.findings.violations, *check_expectations(expected, report)]
        report.result = decide_result(report.violations, report.invalid_reasons)
        return report
