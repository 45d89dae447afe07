"""Keeps the members that one conductor process hears reachable, with one row for all of them.

A member is reachable while any live session lists it. The process times each member's heartbeats
itself, and writes only the members that have arrived or fallen silent. So the database's work
follows the changes and not the fleet, and a long snapshot retains one row version a second.

A session outlives its process by `SESSION_TIMEOUT_S`, since the loss of a conductor says nothing
about its members, which need time to reconnect (journal/design/host-connections.md).
"""

import asyncio
import contextlib
import dataclasses
import time
import uuid
from collections.abc import Callable, Mapping

import asyncpg

from hitless.database.client import Database
from hitless_cloud.compat.membership import MEMBER_TIMEOUT_S, Heartbeat

SESSION_TIMEOUT_S = 15.0
RECHECK_INTERVAL_S = 10.0  # Of a member's registration, unless a change is notified.
_RENEWAL_INTERVAL_S = 0.9
_MAX_CLOCK_STEP_S = 1.0
_TICK_INTERVAL_S = 0.5

# Not before the expansion or after its undo. The restore of an earlier dump leaves the tables, but
# brings back a view that ignores them.
_IS_EFFECTIVE_SQL = """EXISTS (
    SELECT FROM pg_depend JOIN pg_rewrite rule ON (classid, objid) = (rule.tableoid, rule.oid)
    WHERE refclassid = 'pg_class'::regclass AND refobjid = to_regclass('session_members')
    AND ev_class = to_regclass('member_status'))"""
_OPEN_SQL = """
WITH opened AS (INSERT INTO heartbeat_sessions VALUES ($1, 0, now(), make_interval(secs => $2)))
INSERT INTO session_members SELECT unnest($3::text[]), $1"""
# Any other sequence number shows a restored table, or that this statement was overtaken.
_UPDATE_SQL = f"""
WITH renewed AS (
    UPDATE heartbeat_sessions
    SET sequence_number = $4, renewed_at = now(), timeout = make_interval(secs => $2)
    WHERE id = $1 AND sequence_number >= $3 AND sequence_number < $4 AND {_IS_EFFECTIVE_SQL}
    RETURNING id
), added AS (
    INSERT INTO session_members SELECT unnest($5::text[]), id FROM renewed ON CONFLICT DO NOTHING
), removed AS (
    DELETE FROM session_members WHERE incarnation = ANY ($6) AND session_id = (TABLE renewed)
), expired AS (
    DELETE FROM heartbeat_sessions WHERE id IN (
        SELECT id FROM heartbeat_sessions
        WHERE id <> $1 AND id NOT IN (TABLE live_heartbeat_sessions) FOR UPDATE SKIP LOCKED)
) TABLE renewed"""


@dataclasses.dataclass(slots=True)
class _Member:
    deadline_s: float = 0  # On the session's clock, like `recheck_at_s`.
    recheck_at_s: float = 0
    real_deadline: float = 0  # On the monotonic clock, which runs during a stall.
    checked_epoch: int = -1  # The acknowledgement that the registry has stored.


class HeartbeatSession:
    def __init__(self, database: Database) -> None:
        self.is_effective = False  # Whether the schema had sessions at the last `save`.
        self._database = database
        self._id: uuid.UUID | None = None
        self._members: dict[str, _Member] = {}
        self._unsaved: set[str] = set()  # Those whose presence in the table may be wrong.
        self._sent_number = self._confirmed_number = 0
        self._clock_s, self._ticked_at = 0.0, time.monotonic()
        self._renewed_at = 0.0

    def __contains__(self, incarnation: str) -> bool:
        return incarnation in self._members

    def record_heartbeat(self, heartbeat: Heartbeat, timeout_s: float) -> bool:
        """Keep the sender reachable for `timeout_s`. Return whether its entry needs a check."""
        if (member := self._members.get(heartbeat.incarnation)) is None:
            member = self._members[heartbeat.incarnation] = _Member()
            self._unsaved.add(heartbeat.incarnation)
        now_s = self._read_clock_s()
        member.deadline_s = now_s + timeout_s
        member.real_deadline = time.monotonic() + timeout_s
        return now_s >= member.recheck_at_s or heartbeat.acknowledged_epoch > member.checked_epoch

    def mark_checked(self, acknowledged_epochs: Mapping[str, int]) -> None:
        """The registry has these members, with at least these acknowledgements."""
        recheck_at_s = self._read_clock_s() + RECHECK_INTERVAL_S
        for incarnation, epoch in acknowledged_epochs.items():
            if member := self._members.get(incarnation):
                member.checked_epoch, member.recheck_at_s = epoch, recheck_at_s

    def request_check(self, incarnation: str | None = None) -> None:
        """Have the next heartbeat of `incarnation` checked. None means every member's."""
        for key in self._members if incarnation is None else self._members.keys() & {incarnation}:
            self._members[key].recheck_at_s = 0

    async def run_clock(self) -> None:
        """The process also hears its members while it cannot reach the database."""
        while True:
            await asyncio.sleep(_TICK_INTERVAL_S)
            self._advance_clock()

    async def save(self) -> None:
        """Renew the session, and store its changes. Call it about twice a second."""
        self._advance_clock()
        self._remove_members(lambda member: member.deadline_s <= self._clock_s)
        age_s = time.monotonic() - self._renewed_at
        if age_s >= SESSION_TIMEOUT_S:
            self._id = None
        if self._id and (self._unsaved or age_s >= _RENEWAL_INTERVAL_S):
            await self._update(SESSION_TIMEOUT_S)
        if self._id is None:
            await self._open()

    async def close(self) -> None:
        """Leave the members only the usual timeout, since they know of a stop and have moved."""
        if self._id:
            await self._update(MEMBER_TIMEOUT_S)

    async def _open(self) -> None:
        """The members are unreachable now, so none returns that has been silent during a stall."""
        self.is_effective = await self._database.fetch_value(f"SELECT {_IS_EFFECTIVE_SQL}")
        now = time.monotonic()
        self._remove_members(lambda member: member.real_deadline <= now)
        session_id, self._unsaved = uuid.uuid4(), set()
        if self.is_effective:
            with contextlib.suppress(asyncpg.UndefinedTableError):  # An undo has just dropped it.
                await self._database.execute(
                    _OPEN_SQL, session_id, SESSION_TIMEOUT_S, list(self._members)
                )
                self._id, self._sent_number, self._confirmed_number = session_id, 0, 0
                self._renewed_at = now

    def _remove_members(self, is_expired: Callable[[_Member], bool]) -> None:
        for key in [key for key, member in self._members.items() if is_expired(member)]:
            del self._members[key]
            self._unsaved.add(key)

    def _advance_clock(self) -> None:
        self._clock_s, self._ticked_at = self._read_clock_s(), time.monotonic()

    def _read_clock_s(self) -> float:
        """This clock nearly stands still while the process does, and so cannot hear its members."""
        return self._clock_s + min(time.monotonic() - self._ticked_at, _MAX_CLOCK_STEP_S)

    async def _update(self, timeout_s: float) -> None:
        changed, self._unsaved = self._unsaved, set()
        self._sent_number += 1
        sent_at = time.monotonic()
        try:
            rows = await self._database.execute(
                _UPDATE_SQL,
                *(self._id, timeout_s, self._confirmed_number, self._sent_number),
                *(list(changed & self._members.keys()), list(changed - self._members.keys())),
            )
        except asyncpg.UndefinedTableError:
            rows = []
        except BaseException:
            self._unsaved |= changed
            raise
        self._confirmed_number, self._renewed_at = self._sent_number, sent_at
        if not rows:  # A failover has emptied the table, or the session or its schema is gone.
            self._id = None
