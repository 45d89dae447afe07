"""The one function that decides what the orchestrator does next."""

import dataclasses

from hitless.orchestrator.control import jobs, pauses, soaks, waits
from hitless.orchestrator.control.budgets import enforce_budgets, require_placement
from hitless.orchestrator.control.builder import Decision, DecisionBuilder
from hitless.orchestrator.control.deferrals import manage_deferred_hosts
from hitless.orchestrator.control.limits import is_halted
from hitless.orchestrator.control.maintenances import adopt_maintenances
from hitless.orchestrator.control.observations import Instant, Observations
from hitless.orchestrator.control.preparation import prestart_successors
from hitless.orchestrator.control.retries import run_controls
from hitless.orchestrator.control.steps import advance_steps
from hitless.orchestrator.control.surveys import observe_fleet
from hitless.orchestrator.control.tenants import protect_tenants
from hitless.orchestrator.control.windows import follow_schedule
from hitless.orchestrator.control.withdrawals import withdraw_unselected_hosts
from hitless.orchestrator.model.state import JournalState


def decide(state: JournalState, observed: Observations, now: Instant) -> Decision:
    """Return the next actions, or the blockers. The policy is part of `state`.

    The result depends only on the arguments, which stay unchanged. It has at most one record, so
    every admission has seen all earlier ones. Its cost depends on the steps, the maintenances and
    the host limit, and not on the size of the fleet.
    """
    operation_decision = _decide_operation(state, observed, now)
    if operation_decision.record or operation_decision.run_change:
        return operation_decision
    job_decision = jobs.decide_jobs(state, observed.jobs, now)
    if job_decision.record:
        return job_decision
    return dataclasses.replace(
        operation_decision,
        started=operation_decision.started + job_decision.started,
        refusal=job_decision.refusal,
        wake_s=min(operation_decision.wake_s, job_decision.wake_s),
    )


def _decide_operation(state: JournalState, observed: Observations, now: Instant) -> Decision:
    operation, current = state.get_unfinished_operation(), observed.current_run
    if current is None:
        return Decision(run_change="start" if operation and not observed.is_suspended else None)
    if current.operation is not operation:
        return Decision(run_change="end")
    if observed.is_suspended or current.needs_restart:
        return Decision(pauses.merge_failures(operation, current.failures), run_change="end")
    is_stopped = operation.pause or current.failures or is_halted(state, operation, observed.jobs)
    builder = DecisionBuilder(
        state, current, now, may_start=pauses.is_healthy(current) and not is_stopped
    )
    follow_schedule(builder)
    pauses.monitor_health(builder)
    observe_fleet(builder)
    is_listed = require_placement(builder)
    builder.may_start &= is_listed
    enforce_budgets(builder)
    withdraw_unselected_hosts(builder, is_listed=is_listed)
    protect_tenants(builder, is_listed=is_listed)
    manage_deferred_hosts(builder)
    soaks.monitor_evidence(builder)
    is_suspected = run_controls(builder)
    if soaks.revert_regression(builder) or is_suspected:
        builder.may_start = False
    adopt_maintenances(builder)
    if is_listed and not operation.awaits_window:
        advance_steps(builder)
    prestart_successors(builder)
    waits.schedule_review(builder)
    # A change of the pause overrides everything else, so no action starts beside a new blocker.
    if record := pauses.decide_pause(builder, observed.jobs):
        return Decision(record, blockers=tuple(builder.blockers))
    return Decision(run_change="end") if builder.ends_run else builder.build_decision()
