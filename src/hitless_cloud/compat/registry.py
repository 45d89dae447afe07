"""The member registry in the database.

Registration takes `REGISTRY_LOCK` shared and a cap change takes it exclusively; each then reads in
a separate statement, under READ COMMITTED. So either the cap change sees the new member, or the
member sees the new floor. The lock is advisory because shared row locks overtake a waiting writer.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import asyncpg
import msgspec

from hitless.database.client import BARRIER_CALL, Connection, Database
from hitless.rpc.batcher import Batcher
from hitless.rpc.tasks import TaskSet, wait_for_event
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.compat.membership import (
    HEARTBEAT_INTERVAL_S,
    Heartbeat,
    HeartbeatReply,
    MemberStatus,
    Registration,
    RegistrationRefusedError,
    Retirement,
    VersionState,
)
from hitless_cloud.compat.validation import check_registration

REGISTRY_LOCK = 0x6869_746C
VERSION_CHANNEL = "version_state"
STATE_SQL = "SELECT epoch, cap, floor, contracted FROM version_state"
_FLUSH_INTERVAL_S = 0.5
_MIN_FLUSH_INTERVAL_S = 0.02
_MAX_STATE_AGE_S = 3.0
_MAX_UNREGISTERED_COUNT = 100_000
_REPLY_SLOT_S = 0.02  # Heartbeats that are due in one slot share a timer and a wake-up.

_REGISTER_SQL = f"""
SELECT *, {BARRIER_CALL} FROM register_member({REGISTRY_LOCK}, $1, $2::text::jsonb, $3, $4, $5)"""
# A removed node takes no guest and holds no cap, but the orchestrator can find it and update it.
_RECORD_REFUSED_NODE_SQL = f"""
WITH recorded AS (
    INSERT INTO nodes
    SELECT * FROM jsonb_populate_record(NULL::nodes, $1::text::jsonb || '{{"removed": true}}')
    ON CONFLICT (name) DO UPDATE SET agent_address = excluded.agent_address
    WHERE nodes.agent_address <> excluded.agent_address
) SELECT {BARRIER_CALL}"""
_MEMBER_NODES_SQL = """
SELECT ARRAY(
    SELECT (SELECT node FROM members WHERE incarnation = requested)
    FROM unnest((SELECT $1::text[])) WITH ORDINALITY _ (requested, ordinal) ORDER BY ordinal)"""
_RETIRE_SQL = f"SELECT retire_member($1, $2), {BARRIER_CALL}"
# SKIP LOCKED: a batch never waits for a registration, and the next batch repeats what it skipped.
# $3 are the members whose own row in `heartbeats` keeps them reachable.
_FLUSH_SQL = """
WITH received AS (SELECT * FROM unnest($1::text[], $2::bigint[]) AS received(incarnation, epoch)),
acknowledged AS (
    UPDATE members SET acknowledged_epoch = received.epoch FROM received
    WHERE members.incarnation = received.incarnation AND members.incarnation IN (
        SELECT incarnation FROM members JOIN received USING (incarnation)
        WHERE acknowledged_epoch < epoch FOR NO KEY UPDATE OF members SKIP LOCKED)
), refreshed AS (
    UPDATE heartbeats SET received_at = now() WHERE incarnation IN (
        SELECT incarnation FROM heartbeats WHERE incarnation = ANY($3) FOR UPDATE SKIP LOCKED)
), restored AS (
    INSERT INTO heartbeats SELECT incarnation, now() FROM members
    WHERE incarnation = ANY($3)
    AND NOT EXISTS (SELECT FROM heartbeats WHERE heartbeats.incarnation = members.incarnation)
    ORDER BY incarnation ON CONFLICT DO NOTHING
)
SELECT epoch, cap, floor, contracted,
    ARRAY(SELECT incarnation FROM received WHERE NOT EXISTS (
        SELECT FROM members WHERE members.incarnation = received.incarnation)),
    ARRAY(SELECT incarnation FROM fenced_incarnations WHERE incarnation = ANY($1)),
    ARRAY(SELECT incarnation FROM members JOIN received USING (incarnation)
          WHERE acknowledged_epoch < received.epoch)
FROM version_state
"""


class RegistryIsolatedError(ConnectionError):
    """This process has not reached the database lately, so its version state may be stale."""


async def register_member(connection: Connection, registration: Registration) -> VersionState:
    """Insert the member inside the caller's transaction. Raises RegistrationRefusedError."""
    return await _run_registration(connection.fetch, registration)


async def _run_registration(
    fetch: Callable[..., Awaitable[list[asyncpg.Record]]], registration: Registration
) -> VersionState:
    [(*fields, refusal, _)] = await fetch(
        _REGISTER_SQL,
        registration.incarnation,
        msgspec.json.encode(registration.node).decode(),
        registration.component,
        registration.release,
        registration.sole,
    )
    if refusal:
        raise RegistrationRefusedError(refusal)
    return VersionState(*fields)


class Registry:
    """Serves members, and writes their heartbeats to the database in batches."""

    def __init__(self, database: Database, session: HeartbeatSession | None = None) -> None:
        self._database = database
        self._registration_checks = Batcher(self._check_registrations, concurrency=2)
        self._session = session
        self._state: VersionState | None = None
        self._refreshed_at = time.monotonic()
        self._reply_slots: dict[int, list[Callable[[], None]]] = {}
        self._received: dict[str, int] = {}  # The acknowledged epochs of the members to check.
        self._unrefreshed: set[str] = set()  # Those of them whose row in `heartbeats` is due.
        self._unregistered: set[str] = set()
        self._fenced: set[str] = set()
        self._flush_requested = asyncio.Event()
        self._acknowledged_epochs: dict[str, int] = {}
        self._tasks = TaskSet()
        self._tasks.spawn(self._flush_heartbeats())
        if session is not None:
            self._tasks.spawn(session.run_clock())
        database.listen(VERSION_CHANNEL, self._handle_notification)

    async def close(self) -> None:
        await self._tasks.cancel()
        if self._session is not None:
            with contextlib.suppress(ConnectionError):
                await self._session.close()

    async def register(self, registration: Registration) -> VersionState:
        check_registration(registration)
        try:
            state = await _run_registration(self._database.execute_with_barrier, registration)
        except RegistrationRefusedError:
            node = msgspec.json.encode(registration.node).decode()
            await self._database.execute_with_barrier(_RECORD_REFUSED_NODE_SQL, node)
            raise
        self._unregistered.discard(registration.incarnation)
        return state

    async def retire(self, retirement: Retirement) -> None:
        await self._database.execute_with_barrier(
            _RETIRE_SQL, retirement.node, retirement.incarnation
        )

    async def is_registered(self, node: str, incarnation: str) -> bool:
        # A NUL would fail the other checks of the batch.
        is_registered = "\0" not in incarnation and await self._registration_checks.submit(
            None, (node, incarnation)
        )
        if not is_registered and self._session is not None:
            self._session.request_check(incarnation)
        return is_registered

    async def _check_registrations(self, _: None, members: list[tuple[str, str]]) -> list[bool]:
        nodes = await self._database.fetch_value(
            _MEMBER_NODES_SQL, [item[1] for item in members], is_urgent=True
        )
        return [node == stored for (node, _incarnation), stored in zip(members, nodes, strict=True)]

    def get_known_epoch(self) -> int:
        return self._state.epoch if self._state else 0

    def is_fenced(self, incarnation: str) -> bool:
        return incarnation in self._fenced

    async def send_heartbeat(
        self, heartbeat: Heartbeat, session_timeout_s: float | None = None
    ) -> HeartbeatReply:
        reply_due = asyncio.Event()
        self.record_heartbeat(heartbeat, session_timeout_s)
        self.schedule_reply(heartbeat.known_epoch, reply_due.set, HEARTBEAT_INTERVAL_S)
        await reply_due.wait()
        return HeartbeatReply(self.get_state(), self.take_status(heartbeat.incarnation))

    def record_heartbeat(self, heartbeat: Heartbeat, session_timeout_s: float | None) -> None:
        """With `session_timeout_s`, this process's session keeps the member reachable that long."""
        incarnation, epoch = heartbeat.incarnation, heartbeat.acknowledged_epoch
        session = None if session_timeout_s is None else self._session
        if session is None or incarnation not in session or not session.is_effective:
            self._unrefreshed.add(incarnation)
        is_check_due = session and session.record_heartbeat(heartbeat, session_timeout_s or 0)
        if is_check_due or incarnation in self._unrefreshed:
            self._received[incarnation] = epoch
            if self._acknowledged_epochs.setdefault(incarnation, epoch) < epoch:
                self._acknowledged_epochs[incarnation] = epoch
                self._flush_requested.set()

    def schedule_reply(
        self, known_epoch: int, on_reply_due: Callable[[], None], interval_s: float
    ) -> None:
        """Call `on_reply_due` within `interval_s`, or once the epoch exceeds `known_epoch`."""
        if self._state is None or self._state.epoch <= known_epoch or self._is_isolated():
            self._get_reply_slot(interval_s).append(on_reply_due)
        else:
            on_reply_due()

    def get_state(self) -> VersionState:
        if self._state is None or self._is_isolated():
            raise RegistryIsolatedError(f"no database access for {_MAX_STATE_AGE_S:g} s")
        return self._state

    def take_status(self, incarnation: str) -> MemberStatus:
        """Return "unregistered" once for each check that has found it."""
        if incarnation in self._fenced:
            return "fenced"
        if incarnation in self._unregistered:
            self._unregistered.discard(incarnation)
            return "unregistered"
        return "registered"

    def _handle_notification(self, _payload: str) -> None:
        self._flush_requested.set()
        if self._session is not None:
            self._session.request_check()

    def _is_isolated(self) -> bool:
        return time.monotonic() - self._refreshed_at > _MAX_STATE_AGE_S

    def _get_reply_slot(self, interval_s: float) -> list[Callable[[], None]]:
        now = time.monotonic()
        index = int((now + interval_s) / _REPLY_SLOT_S)
        if index not in self._reply_slots:
            self._reply_slots[index] = []
            delay_s = index * _REPLY_SLOT_S - now
            asyncio.get_running_loop().call_later(delay_s, self._release_slot, index)
        return self._reply_slots[index]

    def _release_slot(self, index: int) -> None:
        for on_reply_due in self._reply_slots.pop(index, ()):
            on_reply_due()

    async def _flush_heartbeats(self) -> None:
        while True:
            self._flush_requested.clear()
            received, self._received = self._received, {}
            unrefreshed, self._unrefreshed = self._unrefreshed, set()
            with contextlib.suppress(ConnectionError):
                await self._flush(received, unrefreshed)
                if self._session is not None:
                    await self._session.save()
            await asyncio.sleep(_MIN_FLUSH_INTERVAL_S)
            await wait_for_event(self._flush_requested, _FLUSH_INTERVAL_S)

    async def _flush(self, received: dict[str, int], unrefreshed: set[str]) -> None:
        [(*fields, unregistered, fenced, unacknowledged)] = await self._database.execute(
            _FLUSH_SQL, list(received), list(received.values()), list(unrefreshed)
        )
        self._refreshed_at = time.monotonic()
        self._unregistered.difference_update(received)
        if len(self._unregistered) > _MAX_UNREGISTERED_COUNT:  # A live one is found again.
            self._unregistered.clear()
        self._unregistered.update(unregistered)
        for incarnation in unregistered:
            self._acknowledged_epochs.pop(incarnation, None)
        self._fenced.update(fenced)
        if self._session is not None:  # The next heartbeat shows that an acknowledgement is stored.
            unsettled = {*unregistered, *unacknowledged}
            self._session.mark_checked({key: received[key] for key in received.keys() - unsettled})
        if (state := VersionState(*fields)) != self._state:
            self._state = state
            for index in list(self._reply_slots):
                self._release_slot(index)
