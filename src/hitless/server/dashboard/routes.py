"""The dashboard's page, data and commands. Any server answers, by forwarding to the leader."""

import asyncio
import functools
import time
from pathlib import Path
from typing import Any

from starlette.requests import Request
from starlette.responses import FileResponse, Response
from starlette.routing import BaseRoute, Mount, Route
from starlette.staticfiles import StaticFiles

from hitless.orchestrator.model.errors import NotFoundError
from hitless.orchestrator.model.plan import Plan
from hitless.orchestrator.model.report import Report, ReportSelector
from hitless.orchestrator.model.selectors import SelectorText
from hitless.orchestrator.model.status import ReleaseStatus
from hitless.protocol.configuration import Strict
from hitless.protocol.logs import LogReply
from hitless.server.api.fleet_routes import read_node_log
from hitless.server.api.messages import ApplyRequest
from hitless.server.api.release_routes import list_releases
from hitless.server.api.routing import Call, Endpoint
from hitless.server.api.upgrade_routes import (
    confirm_status,
    find_version,
    load_reports,
    plan_upgrade,
)
from hitless.server.config import Role
from hitless.server.dashboard import commands
from hitless.server.dashboard.snapshot import (
    NodeDetail,
    Snapshot,
    TimingReply,
    list_cap_holders,
    list_running_migrations,
    summarize_analysis,
    summarize_nodes,
)
from hitless.server.monitoring.monitor import Monitor

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_MAX_HOLDER_COUNT = 5
_MAX_ATTEMPT_COUNT = 20
_MAX_WAIT_S = 0.15  # For an observation of the fleet, and again for the journal's tail.


class SlowRead(Strict, frozen=True):
    """An empty body. With one, the page and a forwarding server allow a command's timeout."""


def create_page_routes() -> list[BaseRoute]:
    """The page holds no data, so it needs no token."""

    async def get_page(_request: Request) -> Response:
        return FileResponse(_STATIC_DIRECTORY / "index.html")

    return [Route("/", get_page), Mount("/static", StaticFiles(directory=_STATIC_DIRECTORY))]


def create_endpoints(monitor: Monitor) -> list[Endpoint]:
    async def get_snapshot(call: Call) -> Snapshot:
        """All that the dashboard shows."""
        return await _build_snapshot(monitor, call)

    async def get_node_detail(call: Call) -> NodeDetail:
        """The node's members and its latest journal entries, also after its removal."""
        node = call.get_path_parameter("node")
        fleet = await monitor.fleet.get_fleet(call.term, 0)
        history = await monitor.journal.read_node_lines(node)
        custom_labels = call.term.orchestrator.state.labels.get(node, {})
        labels = next((host.labels for host in fleet.hosts if host.name == node), custom_labels)
        return NodeDetail(fleet.members_by_node.get(node, []), history, labels)

    async def select_host_names(call: Call) -> list[str]:
        """The hosts that match `selector`."""
        selector = call.get_query_parameter("selector", SelectorText, "")
        return [host.name for host in await call.term.manual.select_hosts(selector)]

    async def get_node_log(call: Call) -> LogReply:
        """The end of the node's log."""
        return await read_node_log(call)

    async def get_attempt_report(call: Call) -> Report:
        """The report of one operation."""
        operation_id = call.get_path_parameter("operation_id")
        for report in await load_reports(call.leadership, ReportSelector(selects_all=True)):
            if str(report.operation_id) == operation_id:
                return report
        raise NotFoundError(f"the journal has no operation_id={operation_id!r}")

    async def list_page_releases(call: Call) -> list[ReleaseStatus]:
        """The leader's bundles."""
        return await list_releases(call)

    async def plan_page_upgrade(call: Call) -> Plan:
        """Plan an upgrade, and change nothing."""
        return await plan_upgrade(call)

    async def get_timing(_call: Call) -> TimingReply:
        """Where the latest operation's time went."""
        timer = monitor.journal.upgrade.timer
        return TimingReply(timer.summarize(time.time()) if timer else None)

    create = functools.partial(Endpoint, follower_handler=monitor.peers.forward_request)
    handlers: dict[str, tuple[Role, Any, Any]] = {
        "apply": ("operator", commands.apply_confirmed_plan, commands.ConfirmedApply),
        "limits": ("operator", commands.change_confirmed_limits, commands.ConfirmedLimits),
        "labels": ("operator", commands.label_confirmed_hosts, commands.ConfirmedLabels),
        "rollback-hosts": (
            "operator",
            commands.roll_back_confirmed_hosts,
            commands.ConfirmedHostRollback,
        ),
        "upgrade-hosts": (
            "operator",
            commands.upgrade_confirmed_hosts,
            commands.ConfirmedHostRollback,
        ),
        "pause": ("oncall", commands.pause_confirmed_operation, commands.ConfirmedPause),
        "resume": ("oncall", commands.resume_confirmed_operation, commands.ConfirmedResume),
        "rollback": (
            "operator",
            commands.roll_back_confirmed_operation,
            commands.ConfirmedRollback,
        ),
    }
    return [
        create("GET", "/v1/dashboard", "viewer", get_snapshot, Snapshot, is_compressed=True),
        create("GET", "/v1/dashboard/nodes/{node}", "viewer", get_node_detail, NodeDetail),
        create(
            "POST", "/v1/dashboard/nodes/{node}/logs", "oncall", get_node_log, LogReply, SlowRead
        ),
        create(
            "POST",
            "/v1/dashboard/reports/{operation_id}",
            "viewer",
            get_attempt_report,
            Report,
            SlowRead,
        ),
        create("GET", "/v1/dashboard/hosts", "viewer", select_host_names, list[str]),
        create("GET", "/v1/dashboard/releases", "viewer", list_page_releases, list[ReleaseStatus]),
        create("POST", "/v1/dashboard/plan", "viewer", plan_page_upgrade, Plan, ApplyRequest),
        create("GET", "/v1/dashboard/timing", "viewer", get_timing, TimingReply),
        *(
            create("POST", f"/v1/dashboard/{name}", role, handler, dict, request_type)
            for name, (role, handler, request_type) in handlers.items()
        ),
    ]


async def _build_snapshot(monitor: Monitor, call: Call) -> Snapshot:
    orchestrator, config, user = call.term.orchestrator, call.leadership.config, call.get_user()
    version, fleet = await asyncio.gather(
        find_version(call), monitor.fleet.get_fleet(call.term, _MAX_WAIT_S)
    )
    # No await separates these, so all panels count the same state.
    status = orchestrator.get_status(version)
    hosts, other_nodes = summarize_nodes(orchestrator.state, fleet)
    migrations = list_running_migrations(orchestrator.state, fleet)
    pause_digest = commands.compute_pause_digest(orchestrator.state.operation)
    status = await confirm_status(call, status)
    await monitor.journal.wait_for_sequence(status.sequence, _MAX_WAIT_S)
    holders, upgrade = list_cap_holders(status, fleet, hosts + other_nodes), monitor.journal.upgrade
    return Snapshot(
        status=status,
        pause_digest=pause_digest,
        user=call.actor,
        role=user.role,
        token_expires_at=user.get_expiry_time(),
        leader=config.name,
        servers=monitor.peers.origins,
        hosts=hosts,
        other_nodes=other_nodes,
        fleet_observed_at=fleet.observed_at,
        fleet_error=fleet.error,
        cap_holders=holders[:_MAX_HOLDER_COUNT],
        cap_holder_count=len(holders),
        migrations=migrations,
        migration_counts=dict(upgrade.migration_counts),
        operation_starts=upgrade.starts,
        previous_finished_at=upgrade.previous_finished_at,
        handoff_pauses=upgrade.handoff_pauses,
        migration_pauses=upgrade.migration_pauses,
        api_samples=await monitor.prober.list_samples(call.term),
        api_state=monitor.prober.state,
        recorded_analysis=summarize_analysis(upgrade.analysis),
        journal=monitor.journal.list_latest_lines(),
        attempts=monitor.journal.attempts[-_MAX_ATTEMPT_COUNT:],
        attempt_count=len(monitor.journal.attempts),
    )
