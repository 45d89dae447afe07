"""Pure functions that choose, among the journal and the headers, which one describes the fleet."""

import collections
import dataclasses
from collections.abc import Collection, Mapping

from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.cordons import CORDON_COMMANDS
from hitless.orchestrator.model.headers import build_fleet_header
from hitless.orchestrator.model.state import JournalState
from hitless.protocol.headers import (
    HEADER_FILE_NAME,
    FleetHeader,
    Header,
    OperationHeader,
    Position,
)
from hitless.protocol.installation import is_hitless_release

_MAX_WITNESS_COUNT = 5
_NAMED_NODE_COUNT = 3


@dataclasses.dataclass(frozen=True)
class Finding:
    fleet: FleetHeader  # Its ID is empty for a new fleet.
    headers: dict[str, Header]  # Of this fleet, by node.
    lost_position: Position | None  # Of the header that `fleet` is from; None for the journal.
    unread_nodes: tuple[str, ...]
    has_quorum: bool  # No effect can be known to the unread nodes alone.


class DisagreementError(BlockedError):
    """Only the operator can tell which source is right."""

    def __init__(self, detail: str) -> None:
        super().__init__(Blocker("journal_restored", "journal", detail))


def count_witnesses(node_count: int) -> int:
    """Return how many nodes store a header before its effect. Fewer may be unread in a recovery."""
    return min(_MAX_WITNESS_COUNT, (node_count + 1) // 2)


def is_unrecovered(state: JournalState, node: str, header: Header) -> bool:
    """Whether `header` reflects lost entries, with an effect that no recovery has adopted."""
    recovery = state.recovery
    if not recovery.lacks_position(header.position):
        return False
    if (recovered := recovery.recovered) is None:
        return True
    return header.position > recovered.position and not (
        node in recovery.unread_nodes
        and _list_effects(header.fleet) == _list_effects(recovered.fleet)
    )


def _list_effects(fleet: FleetHeader) -> tuple[object, ...]:
    item = fleet.operation
    operation = item and (item.new_release, item.is_rollback, item.is_irreversible)
    return fleet.cloud_release, operation, {run.step_id for run in fleet.schema_runs or ()}


def compare_headers(
    state: JournalState,
    replies: Mapping[str, Header | None],
    failures: Mapping[str, tuple[Blocker, ...]],
) -> Finding:
    """Raises BlockedError, for nodes that have to answer first or for a disagreement."""
    headers = {
        node: header
        for node, header in replies.items()
        if header and not (header.is_converted and _is_replica_superseded(state, node, header))
    }
    node_count, waited_for = len(replies) + len(failures), failures.keys() - state.deferred_hosts
    limit = count_witnesses(node_count)
    if not (headers or state.is_restored):  # A used fleet has headers on nearly all of its nodes.
        limit = (node_count + 1) // 2
    if len(waited_for) >= max(limit, 1):
        raise BlockedError(*(item for node in sorted(waited_for) for item in failures[node]))

    fleet_id = _choose_fleet_id(state, headers, replies.keys() - state.deferred_hosts)
    headers = {node: item for node, item in headers.items() if item.fleet.fleet_id == fleet_id}
    fleet, lost_position = build_fleet_header(state), None
    if lost := [node for node, item in headers.items() if is_unrecovered(state, node, item)]:
        latest = headers[node := max(lost, key=lambda name: headers[name].position)]
        if later := [name for name, item in headers.items() if item.position > latest.position]:
            raise DisagreementError(
                f"has lost entries that {node} knows, and has since changed {_join_names(later)};"
                f" delete {HEADER_FILE_NAME} on the nodes whose history is to be discarded"
            )
        fleet, lost_position = latest.fleet, latest.position
    elif not headers and (replaced := state.recovery.replaced) and state.is_restored:
        is_same_fleet = fleet_id in ("", replaced.fleet.fleet_id)
        if is_same_fleet and state.recovery.lacks_position(replaced.position):
            fleet, lost_position = replaced.fleet, replaced.position
    has_quorum = len(failures) < count_witnesses(node_count)
    return Finding(fleet, headers, lost_position, tuple(sorted(failures)), has_quorum)


def _is_replica_superseded(state: JournalState, node: str, header: Header) -> bool:
    """No server has updated a replica since the fleet's registration, or an upgrade of hitless."""
    backup = state.discarded_operation
    if state.recovery.fleet_id or (backup and is_hitless_release(backup.newer_release)):
        return True
    has_command = any((command, node) in state.command_sequences for command in CORDON_COMMANDS)
    is_known_cordon = has_command and not header.fleet.cloud_release
    has_history = bool(state.cloud_release or state.operation or is_known_cordon)
    return has_history and not state.has_stale_driver_state


def _choose_fleet_id(
    state: JournalState, headers: Mapping[str, Header], voters: Collection[str]
) -> str:
    """A journal takes another ID only from all `voters`, since any of them may have been moved."""
    groups = collections.defaultdict[str, list[str]](list)
    for node in sorted(voters):
        groups[headers[node].fleet.fleet_id if node in headers else ""].append(node)
    own_id = state.recovery.fleet_id
    if groups.keys() <= {""} or (own_id and own_id in groups):
        return own_id
    if len(groups) == 1:
        return next(iter(groups))
    parts = (
        f"{f'fleet {key}' if key else 'no fleet'} on {_join_names(nodes)}"
        for key, nodes in sorted(groups.items())
    )
    raise DisagreementError(
        f"cannot tell its fleet: the headers name {'; '.join(parts)}. Defer the hosts that do not"
        f" belong to the fleet which you intend, or restore its backup. For a new fleet, you can"
        f" also delete {HEADER_FILE_NAME} and replica-* in the state_directory of the others"
    )


def check_releases(
    state: JournalState,
    finding: Finding,
    operation: OperationHeader | None,
    contracted: str,
    running: Collection[str],
) -> None:
    """Raise DisagreementError unless `operation` explains the releases that the members run."""
    expected = {contracted, *(operation.list_new_releases() if operation else ())}
    is_unexplained = state.is_restored and not finding.headers
    unknown = set(running) - expected - finding.fleet.releases.keys()
    if (running and expected.isdisjoint(running)) or (is_unexplained and unknown):
        raise DisagreementError(
            f"expects the releases {sorted(expected)}, but the nodes run {sorted(running)}, and no"
            " header shows which schema steps have run; restore a later backup, or start on an"
            " empty database with the `initial_release` that the nodes run"
        )


def _join_names(names: Collection[str]) -> str:
    rest_count = len(names) - _NAMED_NODE_COUNT
    text = ", ".join(sorted(names)[:_NAMED_NODE_COUNT])
    return f"{text} and {rest_count} more" if rest_count > 0 else text
