"""The waits that protect tenants: blackouts, a hook's "later", and the lead time of notices."""

import itertools

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.builder import DecisionBuilder
from hitless.orchestrator.control.observations import RunObservations
from hitless.orchestrator.control.windows import withdraw_if_late
from hitless.orchestrator.model.blackouts import Blackout, find_next_blackout
from hitless.orchestrator.model.periods import format_utc
from hitless.orchestrator.model.plan import NodePlan
from hitless.orchestrator.model.waits import Wait

_NOTICE_INTERVAL_S = 5.0
_MISSING_NOTICE_RETRY_S = 600.0  # A notice for the host ends its wait sooner.


def find_blackout_wait(
    observed: RunObservations, node: NodePlan, unix_s: float, duration_s: float
) -> Wait | None:
    blackout = _find_blackout(observed, node.name, unix_s)
    end_time = unix_s + duration_s + observed.operation.plan.margin_s
    if blackout and blackout.interval.start < end_time:
        return Wait("blackout", blackout.describe(), blackout.interval.end)
    return None


def find_hook_wait(
    observed: RunObservations, node: NodePlan, unix_s: float, duration_s: float
) -> Wait | None:
    withdrawal = observed.operation.withdrawals.get(node.name)
    if withdrawal and withdrawal.retry_time and unix_s < withdrawal.retry_time:
        return Wait("hook", withdrawal.detail, withdrawal.retry_time)
    return None


def find_notice_wait(
    observed: RunObservations, node: NodePlan, unix_s: float, duration_s: float
) -> Wait | None:
    """The window decides whether `duration_s` fits. A repair in the hold has none to announce."""
    operation = observed.operation
    if not (operation.policy.notice_s and node.runs_guests) or operation.awaits_finalize:
        return None
    windows = operation.notices.get(node.name, ())
    start = min((item.start for item in windows if unix_s < item.end), default=None)
    if start is None:
        detail = "no window is announced for it yet"
        return Wait("notice", detail, unix_s + _MISSING_NOTICE_RETRY_S)
    return (
        Wait("notice", f"it is announced for {format_utc(start)}", start)
        if unix_s < start
        else None
    )


def protect_tenants(builder: DecisionBuilder, *, is_listed: bool) -> None:
    """Issue the notices, and withdraw the nodes whose change would reach into a blackout."""
    observed, operation = builder.observed, builder.operation
    is_stopped = operation.awaits_finalize or (operation.pause and operation.pause.needs_resume)
    if operation.policy.notice_s and is_listed and not is_stopped and observed.fleet.remaining:
        action = actions.IssueNotices("notices", observed.constraints.is_selected)
        builder.repeat(action, _NOTICE_INTERVAL_S)
    for node, maintenance in (
        builder.state.maintenances.items() if operation.policy.blackouts else ()
    ):
        if blackout := _find_blackout(observed, node, builder.now.unix_s):
            deadline = blackout.interval.start - operation.plan.margin_s / 2
            withdraw_if_late(builder, maintenance, deadline, blackout.describe())


def _find_blackout(observed: RunObservations, node: str, unix_s: float) -> Blackout | None:
    guest_ids = (guest.guest_id for guest in observed.placement.get_guests(node))
    return find_next_blackout(observed.operation.policy, itertools.chain([node], guest_ids), unix_s)
