"""The protocol's decisions, without I/O. docs/database.md has the argument for their safety.

    standbys    see no commit; set needs_primary; once a quorum has, stop receiving WAL and
                publish their positions
    the best    promises the next epoch that it owns
    the others  see that epoch, and promise it
    the best    sees a quorum's votes, and is promoted onto the timeline with the epoch's number
    the others  follow it, or clone it if their log is not a prefix of its log

`peers` may be stale, but was sent after this member's start. tests/failover/model.py checks every
interleaving of the functions above `select_candidate`; those below affect only speed.
"""

from collections.abc import Collection, Sequence

from hitless_cloud.failover.status import EMPTY, Position, PrimaryLog, Status


def get_majority(members: Collection[str]) -> int:
    return len(members) // 2 + 1


def get_owner(epoch: int, members: Sequence[str]) -> str:
    """Only its owner leads an epoch, so two primaries never write the same timeline."""
    return members[epoch % len(members)]


def get_next_epoch(own: Status, greatest_epoch: int) -> int:
    offset = (own.members.index(own.name) - greatest_epoch - 1) % len(own.members)
    return greatest_epoch + 1 + offset


def is_quorum(statuses: Collection[Status], own: Status, excluded: Collection[str] = ()) -> bool:
    """Return whether each commit is on the disk of one of `statuses`.

    A member that has restarted may have an old disk. If all members take part, one of a commit's
    two copies is present whichever disk is old. It takes part only once it is informed: its vote
    for a superseded epoch could be delayed until it has caught up and another disk is old.
    `excluded` are the members that an operator gave up.
    """
    if sum(status.is_voter for status in statuses) >= get_majority(own.members):
        return True
    names = {status.name for status in statuses if status.is_voter or status.is_informed}
    return names >= set(own.members) - set(excluded)


def has_won(own: Status, peers: Collection[Status], excluded: Collection[str] = ()) -> bool:
    if own.role != "candidate" or own.position is None:
        return False
    votes = [
        status
        for status in (own, *peers)
        if status.epoch == own.epoch
        and status.position is not None
        and status.position <= own.position
    ]
    return is_quorum(votes, own, excluded)


def find_primary(own: Status, peers: Collection[Status]) -> Status | None:
    """Return the primary whose WAL this member may receive and acknowledge.

    A restarted member may have forgotten a promise, which only one other member remembers.
    """
    if not (own.is_voter or own.is_informed):
        return None
    return next((peer for peer in peers if peer.log and peer.epoch == own.epoch), None)


def is_prefix(position: Position, epoch: int, log: PrimaryLog) -> bool:
    """Return whether streaming can extend the log at `position` to that of `epoch`'s primary."""
    if position == EMPTY or position.lsn < log.oldest_lsn:
        return False
    return position.timeline == epoch or any(
        position.timeline == end.timeline and position.lsn <= end.lsn for end in log.ancestors
    )


def select_candidate(
    own: Status, peers: Collection[Status], excluded: Collection[str] = ()
) -> str | None:
    """Return who should stand among the members that need a primary and have stopped their log."""
    ready = [item for item in (own, *peers) if item.needs_primary and item.position is not None]
    preferred = [item for item in ready if not (item.is_deposed or item.is_disk_full)]
    if not is_quorum(ready, own, excluded) or (describe_data_loss(ready) and not excluded):
        return None
    electors = sorted(preferred if is_quorum(preferred, own) else ready, key=lambda item: item.name)
    return max(electors, key=lambda item: (item.position, item in preferred)).name


def describe_data_loss(statuses: Collection[Status]) -> str:
    """Detect more empty disks than the protocol tolerates. A new cluster is on timeline 1."""
    empty_names = sorted(status.name for status in statuses if status.position == EMPTY)
    if len(empty_names) < 2 or all((item.position or EMPTY).timeline <= 1 for item in statuses):
        return ""
    return f"{' and '.join(empty_names)} have no data, so commits may be lost"


def describe_wait(own: Status, peers: Collection[Status]) -> str:
    """Name the members that the next commit waits for. Empty if a quorum is replicating.

    Tenants read it, so it has no path, address or error text.
    """
    statuses = {status.name: status for status in (own, *peers)}
    active = [
        status
        for status in statuses.values()
        if status.role in ("primary", "standby") and not status.needs_primary
    ]
    if len(active) >= get_majority(own.members):
        return ""
    causes = []
    for name in own.members:
        if (status := statuses.get(name)) is None:
            causes.append(f"{name} (unreachable)")
        elif status.problem or status.is_disk_full:
            causes.append(f"{name} (failing)")
        elif status.role in ("starting", "cloning"):
            activity = "replaying WAL" if status.role == "starting" else "cloning the primary"
            causes.append(f"{name} ({activity})")
    if not causes:
        return describe_data_loss(statuses.values()) or "electing a primary"
    reason = f"waiting for {', '.join(causes)}"
    if restarted := sorted(name for name, status in statuses.items() if not status.is_voter):
        reason += f"; restarted and not caught up: {', '.join(restarted)}"
    return reason
