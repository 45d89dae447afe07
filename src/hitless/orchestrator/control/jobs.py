"""Decides when the work outside the plan runs: manual commands and returning nodes.

One job runs at a time, since two drain planners would compete for the same bandwidth.
"""

import math

from hitless.orchestrator.control import actions
from hitless.orchestrator.control.actions import DrainTarget, JobRequest
from hitless.orchestrator.control.builder import Decision
from hitless.orchestrator.control.limits import get_occupancy
from hitless.orchestrator.control.observations import Instant, JobObservations
from hitless.orchestrator.model import records
from hitless.orchestrator.model.state import JournalState

SCAN_INTERVAL_S = 5.0
_SCAN = actions.ScanNodes("scan for outdated nodes")


def decide_jobs(state: JournalState, jobs: JobObservations, now: Instant) -> Decision:
    wake_s = math.inf
    if _SCAN not in jobs.running and all(request.is_manual for request in jobs.requests):
        wake_s = jobs.last_scan_s + SCAN_INTERVAL_S
        if now.monotonic_s >= wake_s:
            return Decision(started=(_SCAN,), wake_s=now.monotonic_s)
    if jobs.running - {_SCAN}:
        return Decision(wake_s=wake_s)
    for node, maintenance in state.maintenances.items():
        if maintenance.job and not (jobs.requests and node in jobs.stalled):
            retry_s = jobs.stalled_since_s.get(node, -math.inf) + SCAN_INTERVAL_S
            if now.monotonic_s >= retry_s:
                return Decision(started=(actions.RunJob(node),), wake_s=wake_s)
            wake_s = min(wake_s, retry_s)
    return (
        _serve_request(state, jobs, jobs.requests[0]) if jobs.requests else Decision(wake_s=wake_s)
    )


def _serve_request(state: JournalState, jobs: JobObservations, request: JobRequest) -> Decision:
    node, proposal = request.node, jobs.proposal
    if request.kind == "rebalance":
        return _serve_rebalance(state, request)
    if proposal is None:
        maintenance = state.maintenances.get(node)
        if maintenance and maintenance.job and request.kind != "drain":
            return Decision(started=(actions.RunJob(node, request),))
        return Decision(started=(actions.PlanJob(node, request),))
    if refusal := _find_refusal(state, request, proposal):
        return Decision(refusal=(request, refusal))
    if isinstance(proposal, DrainTarget):
        command = records.ManualCommand("host drain", node)
        return Decision(command, request.actor, started=(actions.DrainHost(node, request),))
    run = actions.RunJob(node, request, completes_request=True)
    return Decision(proposal, request.actor, started=(run,))


def _serve_rebalance(state: JournalState, request: JobRequest) -> Decision:
    if operation := state.get_unfinished_operation():
        reason = f"cannot rebalance while {operation.state}; finalize or roll back first"
        return Decision(refusal=(request, reason))
    command = records.ManualCommand("host rebalance", request.node)
    return Decision(command, request.actor, started=(actions.RebalanceHosts("rebalance", request),))


def _find_refusal(
    state: JournalState, request: JobRequest, proposal: records.JobStarted | DrainTarget
) -> str | None:
    node, operation = request.node, state.operation
    if request.kind != "update" and operation and operation.state in ("running", "rolling_back"):
        return f"cannot {request.kind} {node} while {operation.state}; run `hitless pause` first"
    if request.kind != "drain" and node in state.maintenances:
        return f"{node} is in maintenance, which `hitless resume` continues"
    runs_guests = isinstance(proposal, DrainTarget) or proposal.runs_guests
    occupancy = get_occupancy(state, proposal.role, runs_guests=runs_guests, excluded_node=node)
    if occupancy.is_full or proposal.rack in occupancy.full_racks:
        neighbors = [m.node for m in occupancy.occupants if m.rack == proposal.rack]
        occupants = (not occupancy.is_full and neighbors) or [m.node for m in occupancy.occupants]
        return (
            f"{node} has to wait for the maintenance of {', '.join(occupants)}, which uses"
            " up the limit; let it finish, remove the node, or raise it with `hitless set`"
        )
    return None
