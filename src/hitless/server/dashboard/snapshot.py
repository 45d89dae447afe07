"""All that the page shows. An open page outlives a server's upgrade, so fields are only added."""

from collections.abc import Iterator

import msgspec

from hitless.orchestrator.driver import Member, Migration
from hitless.orchestrator.model import records
from hitless.orchestrator.model.analysis import Comparison
from hitless.orchestrator.model.state import JournalState
from hitless.orchestrator.model.status import HostState, HostStatus, Status
from hitless.orchestrator.model.timing import Timing
from hitless.protocol.installation import is_hitless_release
from hitless.server.config import Role
from hitless.server.monitoring.api_probes import ApiState
from hitless.server.monitoring.api_series import ApiSample
from hitless.server.monitoring.fleet import Fleet
from hitless.server.monitoring.history import Attempt, JournalLine, OperationStart, Pause

_MAX_COMPARISON_COUNT = 20
_MAX_MIGRATION_COUNT = 100


class NodeSummary(HostStatus, frozen=True, kw_only=True):
    """A node of any role. In an operation, the state "idle" means that it needs no change."""

    role: str
    unreachable_components: tuple[str, ...]
    # It was observed in maintenance, where a cordon or an unreachable member is expected.
    is_maintained: bool
    is_completed: bool  # Also if it is deferred.


class RecordedAnalysis(msgspec.Struct):
    time: float
    soak: str
    comparisons: list[Comparison]
    comparison_count: int


class Snapshot(msgspec.Struct, kw_only=True):
    status: Status
    pause_digest: str
    user: str
    role: Role
    token_expires_at: float | None
    leader: str
    servers: dict[str, str]  # Origins by name.
    hosts: list[NodeSummary]
    other_nodes: list[NodeSummary]
    fleet_observed_at: float | None
    fleet_error: str
    cap_holders: list[Member]  # The first few; unreachable ones first.
    cap_holder_count: int
    migrations: list[Migration]  # The first few that are running.
    migration_counts: dict[str, int]  # Finished ones, by result.
    operation_starts: list[OperationStart]  # The latest upgrade, and its successors.
    previous_finished_at: float | None  # Of the upgrade before that one.
    handoff_pauses: list[Pause]
    migration_pauses: list[Pause]
    api_state: ApiState
    api_samples: list[ApiSample]
    recorded_analysis: RecordedAnalysis | None
    journal: list[JournalLine]
    attempts: list[Attempt]  # The latest few operations, oldest first.
    attempt_count: int


class NodeDetail(msgspec.Struct):
    members: list[Member]
    history: list[JournalLine]
    labels: dict[str, str]


class TimingReply(msgspec.Struct):
    timing: Timing | None


def summarize_nodes(
    state: JournalState, fleet: Fleet
) -> tuple[list[NodeSummary], list[NodeSummary]]:
    """Return the hosts and the other nodes. Their states are those of `state`, not of `fleet`."""
    hosts_by_name = {host.name: host for host in fleet.hosts}
    hosts, other_nodes = list[NodeSummary](), list[NodeSummary]()
    operation = state.get_unfinished_operation()
    completed_hosts = operation.completed_hosts if operation else set()
    blockers = operation.pause.blockers if operation and operation.pause else ()
    lost_nodes = {b.subject.partition("/")[0] for b in blockers if b.reason == "member_unreachable"}
    for node, node_state in zip(fleet.nodes, _list_node_states(state, fleet), strict=True):
        members, host = fleet.members_by_node.get(node.name, ()), hosts_by_name.get(node.name)
        unreachable = tuple(sorted({item.component for item in members if not item.reachable}))
        reboot = state.pending_reboots.get(node.name)
        summary = NodeSummary(
            name=node.name,
            rack=host.rack if host else node.rack,
            pool=host.pool if host else "",
            state=node_state,
            releases=host.releases if host else tuple(sorted({item.release for item in members})),
            reachable=not unreachable,
            cordons=host.cordons if host else (),
            guest_count=host.guest_count if host else 0,
            memory_mib=host.memory_mib if host else 0,
            claimed_mib=host.claimed_mib if host else 0,
            pending_reboot=reboot.release if reboot else "",
            role=node.role,
            unreachable_components=unreachable,
            is_maintained=node.name not in lost_nodes
            and (node.name in fleet.maintained_nodes or node.name in state.maintenances),
            is_completed=node_state == "completed"
            or (node_state == "deferred" and node.name in completed_hosts),
        )
        (hosts if host else other_nodes).append(summary)
    return hosts, other_nodes


def _list_node_states(state: JournalState, fleet: Fleet) -> Iterator[HostState]:
    operation = state.get_unfinished_operation()
    planned_roles = {node.name: node.role for node in operation.plan.nodes} if operation else {}
    for node in fleet.nodes:
        if node.name in state.deferred_hosts:
            yield "deferred"
        elif node.name in state.maintenances:
            yield "in_maintenance"
        elif operation is None:
            yield "idle"
        else:
            target, role = operation.plan.target_release, planned_roles.get(node.name, "")
            members = fleet.members_by_node.get(node.name, ())
            is_outdated = not is_hitless_release(target) and any(
                member.release != target for member in members
            )
            if (
                node.name in operation.completed_hosts
                or state.completed_releases.get((node.name, role)) == target
                # A node that an operator has switched has no maintenance in the operation.
                or (f"role:{role}" in operation.finished_steps and not is_outdated)
            ):
                yield "completed"
            else:  # An unplanned node needs no change, unless it has joined with another release.
                yield "pending" if role or is_outdated else "idle"


def list_cap_holders(status: Status, fleet: Fleet, nodes: list[NodeSummary]) -> list[Member]:
    """Return the members that do not run the upgrade's release, unreachable ones first."""
    target = status.target_release
    if status.direction != "upgrade" or status.finished_at or is_hitless_release(target):
        return []
    completed = {node.name for node in nodes if node.state == "completed"}
    holders = (m for m in fleet.members if m.release != target and m.node not in completed)
    return sorted(holders, key=lambda member: member.reachable)


def list_running_migrations(state: JournalState, fleet: Fleet) -> list[Migration]:
    return [
        Migration(start.move, "running", fleet.copied_mib.get(migration_id, 0))
        for migration_id, start in list(state.migrations.items())[:_MAX_MIGRATION_COUNT]
    ]


def summarize_analysis(entry: records.Entry | None) -> RecordedAnalysis | None:
    if entry is None or not isinstance(record := entry.record, records.EvidenceRecorded):
        return None
    tested = [item for item in record.comparisons if item.block_count]
    return RecordedAnalysis(entry.time, record.soak, tested[:_MAX_COMPARISON_COUNT], len(tested))
