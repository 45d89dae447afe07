"""Every interleaving of the failover protocol on three members, within bounds.

It calls the decisions of `failover.rules`, and models the agent and PostgreSQL around them.
Any member may act at any time, which covers lag, pauses, partitions and wrong failure detection.
A log is the tuple of its records' epochs.

Usage: python -m tests.failover.model ELECTIONS RESTARTS WRITES [REMOVED_RULE]
"""

import collections
import functools
import itertools
import sys
from typing import NamedTuple

from hitless_cloud.failover import rules
from hitless_cloud.failover.status import EMPTY, Position, PrimaryLog, Status

NAMES = ("a", "b", "c")
RULES = {
    "fixed_quorum": "A commit needs a standby",
    "start_as_standby": "A restarted primary does not resume",
    "restarted_cannot_vote": "Without two voters, an election needs all three members",
    "hear_both": "A restarted member follows only after both others have answered",
    "hear_before_voting": "It takes part in an election only after that, too",
    "catch_up": "It votes only once it has the primary's log",
    "durable_promise": "A promise is on disk",
    "stop_before_voting": "A vote ends the acknowledgements of older epochs",
    "unique_epoch": "Each epoch has one owner",
    "compare_timelines": "Logs compare by timeline first",
    "commit_in_own_epoch": "A primary answers only after a commit in its own epoch",
    "check_prefix": "A member streams only onto a prefix of the primary's log",
    "clone_beside": "A member keeps its data until its clone is complete",
}


class Member(NamedTuple):
    epoch: int
    log: tuple
    role: str = "waiting"
    is_voter: bool = False
    unheard: frozenset = frozenset()
    votes: frozenset = frozenset()  # Statuses that a candidate has received, however long ago.
    upstream: int = 0  # The epoch whose primary it streams from.
    target: int = 0  # The length of that primary's log at the first probe.


class State(NamedTuple):
    members: tuple
    led_logs: frozenset  # The latest log of each primary so far, with its epoch.
    committed: tuple
    stale_index: int | None  # Has an old or empty disk, and has not caught up.
    election_count: int
    restart_count: int
    write_count: int


class ViolationError(Exception):
    pass


def is_prefix(short, long):
    return long[: len(short)] == short


class Model:
    def __init__(self, removed_rule=None):
        self.has = {rule: rule != removed_rule for rule in RULES}

    def check(self, election_count, restart_count, write_count, first_actions=()):
        """Return the number of states, or raise ViolationError with a shortest trace."""
        standby = Member(1, (1,), "standby", True, upstream=1)
        members = (standby, Member(1, (1,), "primary", True), standby)
        bounds = (election_count, restart_count, write_count)
        first = State(members, frozenset({(1, (1,))}), (1,), None, *bounds)
        for action in first_actions:
            first = next(state for step, state in self._list_steps(first) if step == action)
        parents, queue = {first: None}, collections.deque([first])
        while queue:
            state = queue.popleft()
            try:
                for action, successor in self._list_steps(state):
                    if successor not in parents:
                        parents[successor] = (state, action)
                        queue.append(successor)
            except ViolationError as error:
                trace = [str(error)]
                while parents[state]:
                    state, action = parents[state]
                    trace.append(" ".join(map(str, action)))
                raise ViolationError("; ".join(reversed(trace))) from None
        return len(parents)

    @functools.cache  # noqa: B019
    def _describe(self, index, epoch, log, role, is_voter, unheard):
        position = primary_log = None
        if role == "primary":
            ends = {timeline: length for length, timeline in enumerate(log, 1) if timeline != epoch}
            primary_log = PrimaryLog(tuple(itertools.starmap(Position, ends.items())), 0)
        elif role != "standby":
            position = Position(log[-1], len(log)) if log else EMPTY
        is_voter |= not (self.has["restarted_cannot_vote"] or unheard)
        return Status(
            NAMES[index], NAMES, epoch, role, is_voter, not unheard, position, primary_log
        )

    def _get_status(self, index, member):
        return self._describe(index, *member[:5])

    def _get_vote(self, index, member):
        log = member.log if self.has["compare_timelines"] else (1,) * len(member.log)
        unheard = member.unheard if self.has["hear_before_voting"] else ()
        return self._describe(index, member.epoch, log, member.role, member.is_voter, unheard)

    def _list_steps(self, state):
        if not any(is_prefix(state.committed, member.log) for member in state.members):
            raise ViolationError(f"no disk has the committed log {state.committed}")
        for index, member in enumerate(state.members):
            steps = itertools.chain(
                self._restart(state, index, member),
                self._hear(state, index, member),
                self._elect(state, index, member),
                self._replicate(state, index, member),
            )
            for action, changed, changes in steps:
                members = (*state.members[:index], changed, *state.members[index + 1 :])
                if changed.is_voter and state.stale_index == index:
                    changes = {"stale_index": None} | changes
                yield (NAMES[index], *action), state._replace(members=members, **changes)

    def _stop(self, member, **changes):
        upstream = 0 if self.has["stop_before_voting"] else member.upstream
        stopped = member._replace(role="waiting", votes=frozenset(), upstream=upstream, target=0)
        return stopped._replace(**changes)

    def _restart(self, state, index, member):
        if member.role != "waiting":
            yield ("stops its log",), self._stop(member), {}
        if not state.restart_count:
            return
        unheard = frozenset(NAMES) - {NAMES[index]}
        changes = {"restart_count": state.restart_count - 1}
        epoch = member.epoch if self.has["durable_promise"] else max(member.log, default=0)
        yield ("restarts",), Member(epoch, member.log, unheard=unheard), changes
        if state.stale_index not in (None, index):
            return
        # Includes every disk that it has had, since a clone can have replaced a divergent log.
        logs = {log[:length] for _, log in state.led_logs for length in range(len(log) + 1)}
        for log in sorted(logs):
            if max(log, default=0) <= member.epoch:
                for epoch in {max(log, default=0), member.epoch}:
                    old = Member(epoch, log, unheard=unheard)
                    was_primary = member.role == "primary" and member.epoch in log
                    if was_primary and not self.has["start_as_standby"]:
                        old = old._replace(role="primary")
                    yield ("restarts with", epoch, log), old, changes | {"stale_index": index}

    def _hear(self, state, index, member):
        for other_index, other in enumerate(state.members):
            if other_index == index:
                continue
            heard = member._replace(unheard=member.unheard - {NAMES[other_index]})
            if other.epoch > member.epoch:
                heard = self._stop(heard, epoch=other.epoch)
            elif member.role == "candidate" and other.epoch == member.epoch:
                vote = self._get_vote(other_index, other)
                can_count = vote.position is not None and (vote.is_voter or vote.is_informed)
                if can_count and all(item.name != vote.name for item in member.votes):
                    heard = heard._replace(votes=member.votes | {vote})
            if heard != member:
                yield ("hears", NAMES[other_index]), heard, {}

    def _elect(self, state, index, member):
        own = self._get_vote(index, member)
        # The agent stands only with a quorum in sight, so a restarted member has heard both.
        if member.role == "waiting" and state.election_count and not member.unheard:
            epoch = rules.get_next_epoch(own, member.epoch)
            epoch = epoch if self.has["unique_epoch"] else member.epoch + 1
            changes = {"election_count": state.election_count - 1}
            yield ("stands in", epoch), member._replace(role="candidate", epoch=epoch), changes
        if rules.has_won(own, member.votes):
            if any(epoch == member.epoch for epoch, _ in state.led_logs):
                raise ViolationError(f"{own.name} is the second primary of epoch {member.epoch}")
            if member.epoch > state.committed[-1] and not is_prefix(state.committed, member.log):
                raise ViolationError(f"{own.name} wins without the commits {state.committed}")
            log = (*member.log, member.epoch)
            changes = {"led_logs": state.led_logs | {(member.epoch, log)}}
            yield ("is promoted",), Member(member.epoch, log, "primary", True), changes
        if member.role == "primary" and state.write_count:
            log = (*member.log, member.epoch)
            led_logs = state.led_logs - {(member.epoch, member.log)} | {(member.epoch, log)}
            changes = {"led_logs": led_logs, "write_count": state.write_count - 1}
            if not self.has["fixed_quorum"]:
                changes |= self._commit(state, log)
            yield ("writes",), member._replace(log=log), changes

    def _replicate(self, state, index, member):
        own = self._get_status(
            index, member if self.has["hear_both"] else member._replace(unheard=())
        )
        for other_index, other in enumerate(state.members):
            if other.role != "primary":
                continue
            if member.upstream == other.epoch:
                yield from self._stream(state, member, other)
            status = self._get_status(other_index, other)
            if member.role != "waiting" or not rules.find_primary(own, [status]):
                continue
            if rules.is_prefix(own.position, own.epoch, status.log) or not self.has["check_prefix"]:
                following = member._replace(
                    role="standby", upstream=other.epoch, unheard=frozenset()
                )
                is_voter = member.is_voter or not self.has["catch_up"]
                target = 0 if is_voter else len(other.log)
                yield ("follows",), following._replace(is_voter=is_voter, target=target), {}
            else:
                yield ("clones",), member._replace(log=other.log), {}
                if not self.has["clone_beside"]:
                    yield ("deletes its data",), member._replace(log=()), {}

    def _stream(self, state, member, primary):
        """The replication slot confines this to the primary's life in that epoch."""
        length = len(member.log)
        if length < len(primary.log):
            yield ("receives",), member._replace(log=(*member.log, primary.log[length])), {}
        acknowledged = primary.log[:length]
        if primary.epoch >= state.committed[-1] and not is_prefix(state.committed, primary.log):
            raise ViolationError(f"a primary answers without the commits {state.committed}")
        if primary.epoch in acknowledged or not self.has["commit_in_own_epoch"]:
            yield ("acknowledges",), member, self._commit(state, acknowledged)
        if member.target and length >= member.target:
            yield ("catches up",), member._replace(is_voter=True, target=0), {}

    def _commit(self, state, log):
        if is_prefix(log, state.committed):
            return {}
        if not is_prefix(state.committed, log):
            raise ViolationError(f"the commit of {log} contradicts {state.committed}")
        return {"committed": log}


if __name__ == "__main__":
    print(Model(*sys.argv[4:]).check(*map(int, sys.argv[1:4])), "states, no violation")
