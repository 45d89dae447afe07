"""Migrates a probe guest to a changed host and back, before a tenant's guest has to."""

import asyncio
import contextlib
import itertools
import time
import uuid
from collections.abc import Sequence
from typing import NamedTuple

from hitless.orchestrator.driver import Blocker
from hitless_cloud.driver.probes.context import ProbeContext, ProbeGuest
from hitless_cloud.driver.probes.guest_protocol import (
    CHECK_MEMORY,
    READ_BLOCK,
    REPLY_VALUES,
    REQUEST,
    SERVICE_PORT,
    WRITE_BLOCK,
    WRITE_PAGE,
)
from hitless_cloud.driver.probes.guests import GuestProber
from hitless_cloud.driver.probes.traffic import ECHO_PORT, build_rules
from hitless_cloud.services.store import ledger, operations, probes

_METRIC_NAME = "guest.migration"
_ROUND_TRIP_COUNT = 2
_MAX_ABORT_COUNT = 1  # An abort leaves the guest intact, and a busy machine can cause one.
_MIGRATION_TIMEOUT_S = 120.0
_ANSWER_TIMEOUT_S = 15.0
_POLL_INTERVAL_S = 0.05
_PEERS_SQL = """
SELECT name FROM nodes JOIN node_state USING (name) WHERE name = ANY ($2) AND cordons = '{}'
ORDER BY pool = (SELECT pool FROM nodes WHERE name = $1) DESC, array_position($2, name) LIMIT 2"""


class _NoEvidenceError(Exception):
    """The probe could not start."""


class _MigrationError(Exception):
    pass


class _Connection(NamedTuple):
    """To the guest's program. It stays open during the migrations."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def send_request(self, operation: int, first: int = 0, second: int = 0) -> object:
        """Return the reply's error, nonce, values and payload."""
        self.writer.write(REQUEST.pack(operation, 0, first, second))
        try:
            async with asyncio.timeout(_ANSWER_TIMEOUT_S):
                header = await self.reader.readexactly(REPLY_VALUES.size)
                code, payload_size, *values = REPLY_VALUES.unpack(header)
                return code, values, await self.reader.readexactly(payload_size)
        except (OSError, EOFError) as error:
            raise _MigrationError(f"broke the guest's TCP connection: {error!r}") from None

    async def write_state(self, sequence: int) -> None:
        await self.send_request(WRITE_PAGE, 0, sequence)
        await self.send_request(WRITE_BLOCK, 0, sequence)

    async def read_state(self) -> dict[str, object]:
        return {
            "memory": await self.send_request(CHECK_MEMORY),
            "volume": await self.send_request(READ_BLOCK),
        }


class MigrationProber:
    def __init__(self, context: ProbeContext, guests: GuestProber) -> None:
        self._context = context
        self._guests = guests

    async def check_host(self, host: str, candidates: Sequence[str]) -> list[Blocker]:
        """A failure implicates `host` only if a guest can migrate between two of `candidates`."""
        database, subject = self._context.database, f"{host}/{_METRIC_NAME}"
        async with database.transaction() as connection:
            responsive = set(await ledger.list_responsive_hosts(connection, candidates))
        rows = await database.fetch(_PEERS_SQL, host, [n for n in candidates if n in responsive])
        try:
            if not (peers := [row[0] for row in rows]):
                raise _NoEvidenceError("every unchanged host is cordoned or unreachable")
            if not (failure := await self._find_failure(peers[0], host)):
                return []
            if len(peers) > 1 and (other := await self._find_failure(*peers)):
                raise _NoEvidenceError(f"unchanged hosts fail too: {other}")
        except _NoEvidenceError as error:
            detail = f"migration is untested: {error}; `hitless set --soak 0s` skips all soaks"
            return [Blocker("precondition_failed", subject, detail)]
        return [Blocker("guest_probe_failed", subject, failure)]

    async def _find_failure(self, first: str, second: str) -> str:
        """Return what went wrong on the round trips of a guest from `first`, or ""."""
        try:
            async with asyncio.timeout(_MIGRATION_TIMEOUT_S):
                memory_mib = await self._guests.wait_for_memory_size()
        except TimeoutError:
            raise _NoEvidenceError("no probe guest boots on any host") from None
        async with self._guests.boot_guest(
            first, memory_mib, rules=build_rules(), migratable=True
        ) as guest:
            if guest is None:
                raise _NoEvidenceError(f"no probe guest boots on {first}")
            with contextlib.ExitStack() as stack:
                if connection := await _connect(guest):
                    stack.callback(connection.writer.close)
                return await self._run_round_trips(guest, connection, first, second)

    async def _run_round_trips(
        self, guest: ProbeGuest, connection: _Connection | None, source: str, destination: str
    ) -> str:
        abort_count = 0
        for number in itertools.count(1):
            try:
                if connection:
                    await connection.write_state(number)
                state = await connection.read_state() if connection else {}
                cause = await self._migrate_guest(guest, destination)
                if (abort_count := abort_count + bool(cause)) > _MAX_ABORT_COUNT:
                    raise _MigrationError(f"was aborted: {cause}")
                await self._verify_guest(guest, source if cause else destination, connection, state)
            except _MigrationError as error:
                return f"the migration of a probe guest from {source} to {destination} {error}"
            if not cause:
                source, destination = destination, source
            if number - abort_count == 2 * _ROUND_TRIP_COUNT:
                break
        return ""

    async def _migrate_guest(self, guest: ProbeGuest, destination: str) -> str:
        """Return why the migration was aborted, or ""."""
        context, migration_id = self._context, str(uuid.uuid4())
        async with context.open_change() as connection:
            if not await probes.start_migration(connection, migration_id, guest.id, destination):
                raise _NoEvidenceError(f"{destination} is cordoned, or the probe guest has gone")
        deadline = time.monotonic() + _MIGRATION_TIMEOUT_S
        while True:
            [row] = await operations.get_migrations(context.database, [migration_id])
            if row.finished:
                return "" if row.phase == "completed" else row.detail or row.reason or row.phase
            if time.monotonic() > deadline:
                raise _MigrationError(f"is still {row.phase} after {_MIGRATION_TIMEOUT_S:g} s")
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _verify_guest(
        self, guest: ProbeGuest, host: str, connection: _Connection | None, state: dict[str, object]
    ) -> None:
        if not await self._guests.wait_for_answer(host, guest, ECHO_PORT, _ANSWER_TIMEOUT_S):
            raise _MigrationError("left the guest unreachable")
        current = await connection.read_state() if connection else {}
        if changed := [name for name in state if current[name] != state[name]]:
            raise _MigrationError(f"changed the guest's {' and '.join(changed)}")


async def _connect(guest: ProbeGuest) -> _Connection | None:
    """Return None if the guest's program has no such service."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_ANSWER_TIMEOUT_S):
            return _Connection(*await asyncio.open_connection(guest.floating_address, SERVICE_PORT))
    return None
