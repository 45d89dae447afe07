"""The journal and the leader's lease, in PostgreSQL."""

from collections.abc import Sequence
from typing import NamedTuple

import asyncpg
import msgspec

from hitless.database.client import BARRIER_CALL, Database
from hitless.database.timeline import FORCED_TIMELINE_STEP, TIMELINE_SQL
from hitless.orchestrator.model.formats import (
    JOURNAL_FORMAT_VERSION,
    downgrade_record,
    get_format_version,
)
from hitless.orchestrator.model.records import (
    DriverStateRestored,
    Entry,
    JournalRestored,
    Record,
    ReplacedJournalNoted,
)
from hitless.orchestrator.model.state import JournalError
from hitless.protocol.node_api import StaleEpochError
from hitless.server.storage.driver_documents import RESTORED_EPOCH, fetch_documents

LEASE_S = 3.0
PAGE_SIZE = 2000
NO_EPOCH = -1  # Of a standby. No lease has it, so every append is refused.
_SCHEMA_SQL = f"""
SELECT pg_advisory_xact_lock(hashtext('hitless journal schema'));
CREATE TABLE IF NOT EXISTS leader_lease (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    -- Unique, so that FOR KEY SHARE excludes a takeover but not a renewal.
    epoch bigint NOT NULL UNIQUE,
    name text NOT NULL,
    renewal_count bigint NOT NULL
) WITH (fillfactor = 10);
INSERT INTO leader_lease VALUES (true, 0, '', 0) ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS journal (
    sequence bigint PRIMARY KEY,
    format_version integer NOT NULL,
    entry text NOT NULL
);
-- A cache. It is valid only while the journal has `entry` at `sequence`, which a restore can end.
CREATE TABLE IF NOT EXISTS journal_snapshot (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    format text NOT NULL,
    sequence bigint NOT NULL,
    entry text NOT NULL,
    content bytea NOT NULL
);
CREATE TABLE IF NOT EXISTS server_urls (name text PRIMARY KEY, url text NOT NULL);
CREATE TABLE IF NOT EXISTS server_formats (name text PRIMARY KEY, format_version integer NOT NULL);
CREATE TABLE IF NOT EXISTS webhook_cursors (name text PRIMARY KEY, sequence bigint NOT NULL);
CREATE TABLE IF NOT EXISTS uploaded_bundles (
    release text PRIMARY KEY,
    digest text NOT NULL,
    content bytea NOT NULL
);
CREATE TABLE IF NOT EXISTS bundles (
    release text PRIMARY KEY,
    digest text NOT NULL,
    content bytea NOT NULL,
    save_order bigserial
);
CREATE TABLE IF NOT EXISTS bundle_chunks (
    digest text, number integer, content bytea NOT NULL, PRIMARY KEY (digest, number)
);
CREATE TABLE IF NOT EXISTS api_samples (number bigint PRIMARY KEY, sample text NOT NULL);
-- A restore writes the row in another transaction, so its xmin then differs from transaction_id.
CREATE TABLE IF NOT EXISTS restore_marker (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    transaction_id xid NOT NULL DEFAULT pg_current_xact_id()::xid
);
INSERT INTO restore_marker DEFAULT VALUES ON CONFLICT DO NOTHING;
-- From a restore until a leader has journaled it: the record ReplacedJournalNoted.
CREATE TABLE IF NOT EXISTS replaced_journal (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    record text NOT NULL
);
-- The timeline of the lease's latest renewal.
CREATE TABLE IF NOT EXISTS journal_timeline (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    timeline bigint NOT NULL DEFAULT {TIMELINE_SQL}
);
INSERT INTO journal_timeline DEFAULT VALUES ON CONFLICT DO NOTHING;
"""
# It can lose the latest entries, as the restore of a dump does.
_IS_FORCED_ELECTION = f"""
EXISTS (SELECT FROM journal_timeline WHERE {TIMELINE_SQL} >= timeline + {FORCED_TIMELINE_STEP})"""
_IS_RESTORED_SQL = (
    f"SELECT xmin <> transaction_id OR {_IS_FORCED_ELECTION} AS is_restored FROM restore_marker"
)
# A restore lowers the epoch. The Unix time exceeds each one that a lost leader may still hold.
_TAKE_LEASE_SQL = f"""
UPDATE leader_lease SET name = $1, epoch = greatest(
    epoch + $4, CASE WHEN ({_IS_RESTORED_SQL}) THEN extract(epoch FROM now())::bigint END
)
WHERE epoch = $2 AND renewal_count = $3 RETURNING epoch, {BARRIER_CALL}"""
# A restore ends the running term, so that the next one records it before any later entry.
_RENEW_LEASE_SQL = f"""
WITH saved AS (
    UPDATE journal_timeline SET timeline = DEFAULT
    WHERE timeline <> {TIMELINE_SQL} AND NOT {_IS_FORCED_ELECTION}
)
UPDATE leader_lease SET renewal_count = renewal_count + 1
WHERE epoch = $1 AND NOT ({_IS_RESTORED_SQL}) RETURNING {BARRIER_CALL}"""
# `hitless journal restore` writes 0, and a dump has the ID of a real transaction.
_IS_DUMP_SQL = f"SELECT transaction_id <> '0' OR {_IS_FORCED_ELECTION} FROM restore_marker"
_APPEND_SQL = f"""
WITH lease AS (
    SELECT FROM leader_lease
    WHERE epoch = $1 AND ($2::bigint[])[1] <= (SELECT coalesce(max(sequence), 0) + 1 FROM journal)
    AND NOT ({_IS_RESTORED_SQL})
    FOR KEY SHARE
),
inserted AS (
    INSERT INTO journal (sequence, format_version, entry)
    SELECT new.* FROM lease, unnest($2::bigint[], $3::integer[], $4::text[]) AS new
    -- A repeated entry changes nothing. Another one violates NOT NULL, which stores none of them.
    ON CONFLICT (sequence) DO UPDATE SET entry = NULL WHERE journal.entry <> excluded.entry
)
SELECT {BARRIER_CALL} FROM lease
"""
_SAVE_SNAPSHOT_SQL = """
INSERT INTO journal_snapshot (format, sequence, entry, content)
SELECT $2, sequence, entry, $4 FROM journal, leader_lease WHERE sequence = $3 AND epoch = $1
ON CONFLICT (singleton) DO UPDATE
SET (format, sequence, entry, content) = ($2, $3, excluded.entry, $4)"""
_LOAD_SNAPSHOT_SQL = """
SELECT sequence, entry, content FROM journal_snapshot JOIN journal USING (sequence, entry)
WHERE format = $1"""


class Lease(NamedTuple):
    epoch: int
    name: str
    renewal_count: int


def check_format_version(sequence: int, format_version: int) -> None:
    if not 1 <= format_version <= JOURNAL_FORMAT_VERSION:
        raise JournalError(
            f"entry {sequence} has format version {format_version},"
            f" and this server reads versions 1 to {JOURNAL_FORMAT_VERSION}"
        )


def decode_entry(sequence: int, text: str) -> Entry:
    try:
        return msgspec.json.decode(text, type=Entry)
    except (ValueError, RecursionError) as error:
        raise JournalError(f"entry {sequence} is unreadable: {error}") from None


class JournalStore:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def create_tables(self) -> None:
        async with self._database.transaction() as connection:
            await connection.execute(_SCHEMA_SQL)

    async def get_lease(self) -> Lease:
        rows = await self._database.fetch("SELECT epoch, name, renewal_count FROM leader_lease")
        return Lease(*rows[0].values())

    async def take_lease(self, observed: Lease, name: str, increment: int = 1) -> int | None:
        """Return the new epoch, or None if the lease has changed since it was `observed`."""
        rows = await self._database.execute_with_barrier(
            _TAKE_LEASE_SQL, name, observed.epoch, observed.renewal_count, increment
        )
        return int(rows[0]["epoch"]) if rows else None

    async def renew_lease(self, epoch: int) -> None:
        """Takes one commit. With a separate barrier, a slow disk would let the lease expire."""
        if not await self._database.execute_with_barrier(_RENEW_LEASE_SQL, epoch):
            raise StaleEpochError(f"epoch {epoch} no longer holds the lease")

    async def read_page(self, after_sequence: int) -> list[Entry]:
        rows = await self._database.fetch(
            "SELECT sequence, format_version, entry FROM journal"
            " WHERE sequence > $1 ORDER BY sequence LIMIT $2",
            after_sequence,
            PAGE_SIZE,
        )
        for row in rows:
            check_format_version(row["sequence"], row["format_version"])
        return [decode_entry(row["sequence"], row["entry"]) for row in rows]

    async def read_entries(self, sequences: Sequence[int]) -> list[Entry]:
        """`read_page` must have returned `sequences`, and so have checked their format."""
        rows = await self._database.fetch(
            "SELECT sequence, entry FROM journal WHERE sequence = ANY($1) ORDER BY sequence",
            sequences,
        )
        return [decode_entry(row["sequence"], row["entry"]) for row in rows]

    async def append(self, epoch: int, entries: Sequence[Entry]) -> None:
        try:
            rows = await self._database.execute_with_barrier(
                _APPEND_SQL, epoch, *_to_columns(entries)
            )
        except asyncpg.NotNullViolationError:
            raise StaleEpochError(f"another leader of epoch {epoch} has written an entry") from None
        if not rows:
            raise StaleEpochError(
                f"epoch {epoch} no longer holds the lease, or a restore has removed its entries"
            )

    async def load_snapshot(self, snapshot_format: str) -> tuple[Entry, bytes] | None:
        """Return the snapshot's last entry and its content."""
        for sequence, text, content in await self._database.fetch(
            _LOAD_SNAPSHOT_SQL, snapshot_format
        ):
            return decode_entry(sequence, text), content
        return None

    async def save_snapshot(
        self, epoch: int, snapshot_format: str, sequence: int, content: bytes
    ) -> None:
        await self._database.execute(_SAVE_SNAPSHOT_SQL, epoch, snapshot_format, sequence, content)

    async def is_restore_pending(self) -> bool:
        """Whether the database is restored, and no leader has journaled that yet."""
        return bool(await self._database.fetch_value(_IS_RESTORED_SQL))

    async def record_restore(self, epoch: int, time: float) -> None:
        """Append JournalRestored, once, after a restore of the database or a forced election."""
        if not await self.is_restore_pending():
            return
        async with self._database.transaction() as connection:
            is_dump = await connection.fetchval(_IS_DUMP_SQL)
            await connection.execute("UPDATE restore_marker SET transaction_id = DEFAULT")
            await connection.execute("UPDATE journal_timeline SET timeline = DEFAULT")
            records: list[Record] = [JournalRestored()]
            records += (
                DriverStateRestored(table)
                for table, document_epoch, _ in await fetch_documents(connection)
                if is_dump or document_epoch == RESTORED_EPOCH
            )
            start = await connection.fetchval("SELECT coalesce(max(sequence), 0) + 1 FROM journal")
            # The restore may interrupt an upgrade of hitless, whose limit only a replay shows.
            stored = list(filter(None, (downgrade_record(item, 2) for item in records)))
            if text := await connection.fetchval("DELETE FROM replaced_journal RETURNING record"):
                stored.append(msgspec.json.decode(text, type=ReplacedJournalNoted))
            entries = [Entry(n, time, epoch, record) for n, record in enumerate(stored, start)]
            if not await connection.fetch(_APPEND_SQL, epoch, *_to_columns(entries)):
                raise StaleEpochError(f"epoch {epoch} no longer holds the lease")


def _to_columns(entries: Sequence[Entry]) -> tuple[list[int], list[int], list[str]]:
    return (
        [entry.sequence for entry in entries],
        [get_format_version(entry.record) for entry in entries],
        [msgspec.json.encode(entry).decode() for entry in entries],
    )


class PostgresJournal:
    def __init__(self, store: JournalStore, epoch: int = NO_EPOCH) -> None:
        self.epoch = epoch
        self._store = store
        self._last_entry: Entry | None = None

    async def read(self, after_sequence: int = 0) -> list[Entry]:
        """Raises StaleEpochError if the previous read's last entry is gone, as after a restore."""
        previous = self._last_entry
        if previous is None or previous.sequence != after_sequence:
            entries = await self._read_pages(after_sequence)
        else:
            entries = await self._read_pages(after_sequence - 1)
            if not entries or entries.pop(0) != previous:
                raise StaleEpochError(f"the journal has lost entry {after_sequence}")
        self._last_entry = entries[-1] if entries else previous
        return entries

    async def _read_pages(self, after_sequence: int) -> list[Entry]:
        entries: list[Entry] = []
        while True:
            entries += (page := await self._store.read_page(after_sequence))
            if len(page) < PAGE_SIZE:
                return entries
            after_sequence = page[-1].sequence

    async def append(self, entries: Sequence[Entry]) -> None:
        await self._store.append(self.epoch, entries)

    async def load_snapshot(self, snapshot_format: str) -> bytes | None:
        if (snapshot := await self._store.load_snapshot(snapshot_format)) is None:
            return None
        self._last_entry, content = snapshot
        return content

    async def save_snapshot(self, snapshot_format: str, sequence: int, content: bytes) -> None:
        await self._store.save_snapshot(self.epoch, snapshot_format, sequence, content)

    async def confirm_epoch(self) -> int:
        """Reads pass the quorum barrier, so this proves leadership at some time during the call."""
        if (lease := await self._store.get_lease()).epoch != self.epoch:
            raise StaleEpochError(f"epoch {self.epoch} is superseded by {lease.epoch}")
        return self.epoch
