"""The routes that plan, run and report an upgrade."""

import asyncio
import contextlib

from hitless.orchestrator.driver import CloudVersion
from hitless.orchestrator.model.analysis import Recording
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.policy import Policy
from hitless.orchestrator.model.records import Entry, Event
from hitless.orchestrator.model.report import Report, ReportSelector, build_reports, select_reports
from hitless.orchestrator.model.status import Status
from hitless.server.api.events import stream_events
from hitless.server.api.messages import (
    ApplyRequest,
    CheckReply,
    CheckRequest,
    LeaderReply,
    PauseRequest,
    PolicyChange,
    ReleaseRequest,
    RollbackRequest,
)
from hitless.server.api.routing import Call, Endpoint
from hitless.server.leadership.leader import Leadership

_VERSION_TIMEOUT_S = 0.5
_COMMIT_TIMEOUT_S = 5.0


async def get_leader(call: Call) -> LeaderReply:
    """Succeeds only on the leader."""
    return LeaderReply(call.leadership.config.name, call.leadership.config.url, call.term.epoch)


async def get_status(call: Call) -> Status:
    """The state of the latest operation. `version` is null while the cloud is unreachable."""
    return await confirm_status(call, call.term.orchestrator.get_status(await find_version(call)))


async def find_version(call: Call) -> CloudVersion | None:
    with contextlib.suppress(ConnectionError, TimeoutError):
        async with asyncio.timeout(_VERSION_TIMEOUT_S):
            return await call.term.driver.get_version()
    return None


async def confirm_status(call: Call, status: Status) -> Status:
    """Wait until the journal has what `status` reports, and add the forecast."""
    recorder = call.term.orchestrator.environment.recorder
    try:
        async with asyncio.timeout(_COMMIT_TIMEOUT_S):
            await recorder.commit()  # Report only what is durable.
    except TimeoutError:
        cause = recorder.outage_cause or "the commit is in progress"
        raise ConnectionError(f"the journal is not writable: {cause}") from None
    return await call.term.forecaster.add_to_status(status)


async def get_history(call: Call) -> list[Entry]:
    """One page of the journal, after the sequence `after`."""
    return await call.leadership.store.read_page(call.get_after_sequence())


async def get_report(call: Call) -> list[Report]:
    """The latest upgrade and its rollback, or every attempt that the parameters select."""
    query = call.request.query_params
    selector = ReportSelector(query.get("to"), query.get("ticket"), call.get_flag("all"))
    return await load_reports(call.leadership, selector)


async def load_reports(leadership: Leadership, selector: ReportSelector) -> list[Report]:
    entries: list[Entry] = []
    while page := await leadership.store.read_page(entries[-1].sequence if entries else 0):
        entries += page
    return select_reports(await asyncio.to_thread(build_reports, entries), selector)


async def get_recording(call: Call) -> Recording:
    """The samples that this leader has analyzed in the last hour of the latest operation."""
    evidence = call.term.orchestrator.executor.evidence
    return await evidence.export_recording() if evidence else Recording([], [])


async def check_release(call: Call) -> CheckReply:
    """Run the preflight."""
    if call.body.release is None:
        return CheckReply(tuple(await call.term.orchestrator.check_fleet()))
    plan = await call.term.orchestrator.create_plan(call.body.release, Policy())
    return CheckReply(plan.blockers)


async def stage_release(call: Call) -> None:
    """Copy the bundle to every node."""
    await call.term.orchestrator.stage(call.body.release, actor=call.actor)


async def plan_upgrade(call: Call) -> Plan:
    """Plan an upgrade, and change nothing."""
    plan = await call.term.orchestrator.create_plan(call.body.release, call.body.policy)
    return await call.term.forecaster.add_to_plan(plan)


async def plan_rollback(call: Call) -> Plan:
    """Plan a rollback, and change nothing."""
    plan = await call.term.orchestrator.create_rollback_plan(call.body.policy)
    return await call.term.forecaster.add_to_plan(plan)


async def apply_upgrade(call: Call) -> Status:
    """Start an upgrade."""
    body: ApplyRequest = call.body
    await call.term.orchestrator.apply(
        body.release,
        body.policy,
        actor=call.actor,
        fingerprint=body.fingerprint,
        ticket=body.ticket or "",
        comment=body.comment or "",
        observed=call.get_observed(),
    )
    return await get_status(call)


async def roll_back(call: Call) -> Status:
    """Start a rollback."""
    body: RollbackRequest = call.body
    await call.term.orchestrator.roll_back(
        body.policy,
        actor=call.actor,
        fingerprint=body.fingerprint,
        ticket=body.ticket or "",
        comment=body.comment or "",
        observed=call.get_observed(),
    )
    return await get_status(call)


async def pause_operation(call: Call) -> Status:
    """Start nothing new until a resume."""
    await call.term.orchestrator.pause(actor=call.actor, comment=call.body.comment)
    return await get_status(call)


async def resume_operation(call: Call) -> Status:
    """End the pause. A window that the operator has chosen keeps its end."""
    if changes := call.body.get_changes():
        call.require_operator(f"a change of {', '.join(changes)}")
    await call.term.orchestrator.resume(
        actor=call.actor, changes=changes, observed=call.get_observed()
    )
    return await get_status(call)


async def change_policy(call: Call) -> Status:
    """Change the limits of the running operation."""
    await call.term.orchestrator.change_policy(
        call.body.get_changes(), actor=call.actor, observed=call.get_observed()
    )
    return await get_status(call)


async def finalize_upgrade(call: Call) -> Status:
    """Repeat the preflight and commit the contract, which ends the ability to roll back."""
    await call.term.orchestrator.finalize(actor=call.actor, observed=call.get_observed())
    return await get_status(call)


ENDPOINTS = (
    Endpoint("GET", "/v1/leader", "viewer", get_leader, LeaderReply),
    Endpoint("GET", "/v1/status", "viewer", get_status, Status),
    Endpoint("GET", "/v1/history", "viewer", get_history, list[Entry]),
    Endpoint("GET", "/v1/report", "viewer", get_report, list[Report]),
    Endpoint("GET", "/v1/recording", "viewer", get_recording, Recording),
    Endpoint("GET", "/v1/events", "viewer", stream_events, Event),
    Endpoint("POST", "/v1/check", "viewer", check_release, CheckReply, CheckRequest),
    Endpoint("POST", "/v1/plan", "viewer", plan_upgrade, Plan, ApplyRequest),
    Endpoint("POST", "/v1/rollback/plan", "viewer", plan_rollback, Plan, RollbackRequest),
    Endpoint("POST", "/v1/stage", "operator", stage_release, dict, ReleaseRequest),
    Endpoint("POST", "/v1/apply", "operator", apply_upgrade, Status, ApplyRequest),
    Endpoint("POST", "/v1/rollback", "operator", roll_back, Status, RollbackRequest),
    Endpoint("POST", "/v1/pause", "oncall", pause_operation, Status, PauseRequest),
    Endpoint("POST", "/v1/resume", "oncall", resume_operation, Status, PolicyChange),
    Endpoint("PATCH", "/v1/policy", "operator", change_policy, Status, PolicyChange),
    Endpoint("POST", "/v1/finalize", "operator", finalize_upgrade, Status),
)
