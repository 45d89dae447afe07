"""Plays the operator of `lab run`, through the orchestrator's HTTP API only."""

import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from hitless.cli.client import ApiError, OperatorClient
from hitless.orchestrator.model.policy import DEFAULT_WINDOW_S
from hitless.orchestrator.model.status import Status
from hitless.server.api.messages import ApplyRequest, PolicyChange, RollbackRequest
from hitless_lab.faults.schedule import FaultSchedule
from hitless_lab.launcher.units import count_cpus
from hitless_lab.observation import Observation
from hitless_lab.scenario import Scenario, get_rollback_policy
from hitless_lab.scenario_values import Release

_POLL_INTERVAL_S = 0.25


class ScenarioOperator:
    def __init__(
        self,
        scenario: Scenario,
        client: OperatorClient,
        observation: Observation,
        report_progress: Callable[[str], None],
        *,
        is_one_machine: bool,
    ) -> None:
        self.client = client
        self.status: Status | None = None
        self.last_refusal = ""
        self.feed_sequence = 0  # Of the last journal entry that the fault schedule has seen.
        self._scenario = scenario
        self._observation = observation
        self._report_progress = report_progress
        self._policy = scenario.upgrade.create_policy()
        if is_one_machine:  # Every node starts its successors on the same CPUs.
            count = min(self._policy.prepare_concurrency, max(1, count_cpus() * 3 // 4))
            self._policy = replace(self._policy, prepare_concurrency=count)
        self._release = scenario.upgrade.releases[0]  # Of the last upgrade that was requested.
        self._resumed_change_count = 0

    async def start_upgrade(self, release: Release | None = None) -> None:
        """By default, repeat the upgrade that was rolled back, or start the next one."""
        status = await self.client.get_status()
        if release is None and status.state in ("idle", "finalized"):
            release = self._scenario.upgrade.get_neighbor(self._release, 1)
        release = release or self._release
        if not self.last_refusal:
            self._observation.record_operation("upgrade", release)
        start, calendar = self._observation.start_calendar(), self._scenario.calendar
        self._policy = calendar.add_to_policy(self._policy, start.time, start.list_guest_ids())
        await self.client.apply(ApplyRequest(str(release), self._policy))
        self._release = release

    async def request_rollback(self) -> None:
        """A refusal is an outcome, not an error: after the contract commit it is the right one."""
        release = self._scenario.upgrade.get_source(self._release)
        self._observation.record_operation("rollback", release)
        try:
            await self.client.roll_back(RollbackRequest(get_rollback_policy(self._policy)))
        except ApiError as error:
            self._report_progress(f"The rollback was refused: {error}")

    async def run_scenario(self, schedule: FaultSchedule) -> None:
        """Return once the scenario has reached a state that nothing more would change."""
        while True:
            change_count = schedule.change_count
            try:
                with contextlib.suppress(ConnectionError):  # No leader; the deadline bounds this.
                    status = self.status = await self.client.get_status()
                    # Act only on a state whose events have triggered their faults.
                    if (
                        status.sequence <= self.feed_sequence
                        and change_count == schedule.change_count
                        and schedule.is_settled
                        and await self._advance(status, schedule)
                    ):
                        return
                    self.last_refusal = ""
            except ApiError as error:
                if error.code != "blocked":
                    raise
                if str(error) != self.last_refusal:
                    self._report_progress(f"Refused, and repeated until accepted: {error}")
                self.last_refusal = str(error)
            await schedule.changed.wait(_POLL_INTERVAL_S)

    async def _advance(self, status: Status, schedule: FaultSchedule) -> bool:
        """Give the command that `status` calls for. Return True if there will be no other."""
        expected_state = self._scenario.expected.final_state
        is_last_release = self._release == self._scenario.upgrade.releases[-1]
        upgrade = self._scenario.upgrade
        match status.state:
            case "paused" | "ready_to_finalize" if upgrade.is_replaced(self._release):
                await self.start_upgrade(upgrade.get_neighbor(self._release, 1))
            case "idle" | "finalized" if not is_last_release:
                await self.start_upgrade()
            case "ready_to_finalize" if not is_last_release or expected_state != status.state:
                await self.client.finalize()
            case "paused":
                return await self._handle_pause(status, schedule)
            case "finalized" | "ready_to_finalize" | "rolled_back":
                return schedule.is_idle
        return False

    async def _handle_pause(self, status: Status, schedule: FaultSchedule) -> bool:
        """Resume once after the faults have ended; without a fault, a failed step is final."""
        if not schedule.is_idle or status.awaits_window:
            return False
        if self._scenario.expected.final_state == "paused":
            if self._policy.max_deferred_hosts and not status.needs_resume:
                lost = schedule.unhealed_nodes.intersection(status.deferred_hosts)
                # Any other pause ends by itself.
                return all(item.subject.partition("/")[0] in lost for item in status.blockers)
            return not schedule.list_unfired_required_ids() or status.needs_resume
        if not status.needs_resume:
            return False
        is_window_closed = all(item.reason == "window_closing" for item in status.blockers)
        if schedule.change_count == self._resumed_change_count and not is_window_closed:
            return True
        is_over = is_window_closed or (status.window_end or 0) <= status.time
        await self.client.resume(PolicyChange(window_s=DEFAULT_WINDOW_S) if is_over else None)
        self._resumed_change_count = schedule.change_count
        return False
