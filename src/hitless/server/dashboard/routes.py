"""The dashboard's page, data and commands. Any server answers, by forwarding to the leader."""

import asyncio
import functools
import time
from pathlib import Path

from starlette.requests import Request
from starlette.responses import FileResponse, Response
from starlette.routing import BaseRoute, Mount, Route
from starlette.staticfiles import StaticFiles

from hitless.server.api.routing import Call, Endpoint, authenticate
from hitless.server.api.upgrade_routes import confirm_status, find_version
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
_MAX_WAIT_S = 0.15  # For an observation of the fleet, and again for the journal's tail.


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
        return NodeDetail(fleet.members_by_node.get(node, []), history)

    async def get_timing(_call: Call) -> TimingReply:
        """Where the latest operation's time went."""
        timer = monitor.journal.upgrade.timer
        return TimingReply(timer.summarize(time.time()) if timer else None)

    create = functools.partial(Endpoint, follower_handler=monitor.peers.forward_request)
    handlers = {
        "pause": (commands.pause_confirmed_operation, commands.ConfirmedPause),
        "resume": (commands.resume_confirmed_operation, commands.ConfirmedResume),
        "rollback": (commands.roll_back_confirmed_operation, commands.ConfirmedRollback),
    }
    return [
        create("GET", "/v1/dashboard", "viewer", get_snapshot, Snapshot, is_compressed=True),
        create("GET", "/v1/dashboard/nodes/{node}", "viewer", get_node_detail, NodeDetail),
        create("GET", "/v1/dashboard/timing", "viewer", get_timing, TimingReply),
        *(
            create("POST", f"/v1/dashboard/{name}", "operator", handler, dict, request_type)
            for name, (handler, request_type) in handlers.items()
        ),
    ]


async def _build_snapshot(monitor: Monitor, call: Call) -> Snapshot:
    orchestrator, config = call.term.orchestrator, call.leadership.config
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
        role=authenticate(call.request, config.users).role,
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
    )
