"""Copies the journal, its bundles and the driver's state between their database and a file.

The file is `MAGIC`, a SHA-256 digest, and the `Backup` that it covers, as compressed MessagePack.
"""

import asyncio
import contextlib
import hashlib
import itertools
import time
import zlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from hitless.database.client import Database
from hitless.linux.files import write_file
from hitless.orchestrator.model.formats import upgrade_record
from hitless.orchestrator.model.headers import build_fleet_header
from hitless.orchestrator.model.records import (
    DriverStateRestored,
    JournalRestored,
    Record,
    ReplacedJournalNoted,
)
from hitless.orchestrator.model.replay import apply_entry
from hitless.orchestrator.model.state import JournalError, JournalState
from hitless.protocol.headers import Position
from hitless.server.storage import driver_documents
from hitless.server.storage.bundle_chunks import BundleRow, join_rows, split_rows
from hitless.server.storage.directory import list_older_servers
from hitless.server.storage.driver_documents import RESTORED_EPOCH, DocumentRow
from hitless.server.storage.store import (
    LEASE_S,
    JournalStore,
    Lease,
    check_format_version,
    decode_entry,
)

MAGIC = b"hitless-journal-backup-1\n"
_CONTENT_OFFSET = len(MAGIC) + 32
_TRANSFER_TIMEOUT_S = 600.0
_POLL_INTERVAL_S = 0.25
EntryRow = tuple[int, int, str]  # Sequence, format version and JSON, as they are stored.
_TAKE_LEASE_SQL = """
UPDATE leader_lease SET epoch = greatest(epoch, $3) + 1, name = ''
WHERE epoch = $1 AND renewal_count = $2 RETURNING epoch"""
# The database's own bundles are more recent, and the cloud may run them.
_RESTORE_BUNDLE_SQL = "INSERT INTO bundles VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING"
_RESTORE_UPLOAD_SQL = """
INSERT INTO uploaded_bundles SELECT $1, $2, $3
WHERE NOT EXISTS (SELECT FROM bundles WHERE release = $1 AND digest <> $2) ON CONFLICT DO NOTHING"""
_NEXT_UNSENT_SQL = """
SELECT name, journal.sequence, format_version, entry
FROM webhook_cursors JOIN journal ON journal.sequence = webhook_cursors.sequence + 1"""
_RESET_CURSORS_SQL = """
UPDATE webhook_cursors SET sequence = (SELECT coalesce(max(sequence), 0) FROM journal)
WHERE name <> ALL($1::text[])"""
_NOTE_REPLACED_SQL = """
INSERT INTO replaced_journal (record) VALUES ($1)
ON CONFLICT (singleton) DO UPDATE SET record = excluded.record"""
_FINISH_RESTORE_SQL = "UPDATE restore_marker SET transaction_id = '0'"


class BackupError(Exception):
    pass


class Backup(msgspec.Struct, frozen=True):
    time: float
    epoch: int
    entries: list[EntryRow]
    bundles: list[BundleRow]  # Oldest first.
    uploads: list[BundleRow]
    documents: list[DocumentRow] | None = None  # None in a file that predates this field.

    def verify_entries(self) -> JournalState:
        """Replay them as a server would. Raises JournalError."""
        state = JournalState()
        for sequence, format_version, text in self.entries:
            check_format_version(sequence, format_version)
            apply_entry(state, decode_entry(sequence, text))
        return state

    def build_replaced_header(self, current: "Backup") -> ReplacedJournalNoted | None:
        """Return what a restore keeps of the journal `current`, in case no node has a header.

        It has to be intact and to continue this backup, and no older server may be reading it.
        """
        if current.count_missing_entries(self) or not self.count_missing_entries(current):
            return None
        try:
            state = current.verify_entries()
        except JournalError:
            return None
        if not state.recovery.fleet_id or state.is_format_limited():
            return None
        if state.is_restored:
            return state.recovery.replaced
        position = Position(state.recovery.epoch, state.sequence)
        return ReplacedJournalNoted(build_fleet_header(state), position)

    def count_missing_entries(self, other: "Backup") -> int:
        """Return how many entries of `other` this backup lacks."""
        return len(set(other.entries).difference(self.entries))

    def select_documents(
        self, current: "Backup", driver_table: Mapping[str, Any], *, is_restore_pending: bool
    ) -> list[DocumentRow]:
        """Return the documents that may be outdated after a restore into the database `current`.

        The database's own are current unless it was lost, or replaced by an older copy. With
        `is_restore_pending`, no leader has journaled its previous restore yet.
        """
        documents = self.documents
        if documents is None:
            documents = driver_documents.derive_documents(self.verify_entries(), driver_table)
        own = {row[0]: row for row in current.documents or ()}
        shared_count = len(set(self.entries).intersection(current.entries))
        later = [_decode_record(row) for row in current.entries[shared_count:]]
        was_outdated = any(epoch == RESTORED_EPOCH for _, epoch, _ in own.values()) or any(
            isinstance(item, DriverStateRestored) for item in later
        )
        if shared_count < len(self.entries):  # Only a restore removes entries and keeps documents.
            was_restored = later[0] == JournalRestored() if later else is_restore_pending
            if was_outdated or not was_restored:
                return documents
        missing = [row for row in documents if row[0] not in own]
        return [*missing, *own.values()] if was_outdated else missing


def _decode_record(row: EntryRow) -> Record | None:
    """A restore also replaces a damaged journal."""
    with contextlib.suppress(JournalError):
        return upgrade_record(decode_entry(row[0], row[2]).record)
    return None


def write_backup(path: Path, backup: Backup) -> None:
    content = zlib.compress(msgspec.msgpack.encode(backup))
    write_file(path.absolute(), MAGIC + hashlib.sha256(content).digest() + content)


def read_backup(path: Path) -> Backup:
    """Return only a backup that a server can load."""
    with open(path, "rb") as file:
        header = file.read(_CONTENT_OFFSET)
        if not header.startswith(MAGIC):
            raise BackupError(f"{path} is not a journal backup: expected the header {MAGIC!r}")
        content = file.read()
    if header != MAGIC + hashlib.sha256(content).digest():
        raise BackupError(f"{path} is incomplete or damaged: its SHA-256 does not match")
    try:
        backup = msgspec.msgpack.decode(zlib.decompress(content), type=Backup)
        backup.verify_entries()
    except (zlib.error, msgspec.DecodeError, JournalError) as error:
        raise BackupError(f"{path}: {error}") from None
    return backup


async def fetch_backup(database: Database) -> Backup:
    """Return one consistent state that a quorum has confirmed. The servers may be running."""
    async with database.transaction(_TRANSFER_TIMEOUT_S) as connection:
        await connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        await connection.execute("SET LOCAL idle_in_transaction_session_timeout = '1min'")
        tables = [
            await connection.fetch(sql)
            for sql in (
                "SELECT sequence, format_version, entry FROM journal ORDER BY sequence",
                "SELECT release, digest, content FROM bundles ORDER BY save_order",
                "SELECT release, digest, content FROM uploaded_bundles ORDER BY release",
            )
        ]
        entries = [(sequence, version, entry) for sequence, version, entry in tables[0]]
        bundles, uploads = [await join_rows(connection, rows) for rows in tables[1:]]
        epoch = await connection.fetchval("SELECT epoch FROM leader_lease")
        documents = await driver_documents.fetch_documents(connection)
    return Backup(time.time(), epoch, entries, bundles, uploads, documents)


async def wait_for_idle_lease(store: JournalStore) -> Lease:
    """Return the lease once it has expired. Raises BackupError if a server renews or takes it."""
    lease = await store.get_lease()
    for _ in range(round(LEASE_S / _POLL_INTERVAL_S)):
        await asyncio.sleep(_POLL_INTERVAL_S)
        if (latest := await store.get_lease()) != lease:
            raise BackupError(f"{latest.name} is the leader; stop every server before a restore")
    return lease


async def restore_backup(
    database: Database,
    backup: Backup,
    lease: Lease,
    documents: Iterable[DocumentRow] = (),
    replaced: ReplacedJournalNoted | None = None,
) -> None:
    """Replace the journal in one transaction, unless `lease` has changed.

    The new epoch fences a leader that was only paused or partitioned. The next leader finds the
    changed `restore_marker`, and then compares the cloud with the journal.
    """
    if replaced and await list_older_servers(database):
        replaced = None  # They could not read its record.
    async with database.transaction(_TRANSFER_TIMEOUT_S) as connection:
        await connection.execute("SET LOCAL idle_in_transaction_session_timeout = '1min'")
        arguments = (lease.epoch, lease.renewal_count, backup.epoch)
        if not await connection.fetch(_TAKE_LEASE_SQL, *arguments):
            raise BackupError("a server has become the leader; stop every server before a restore")
        # The cursor of a webhook stays if the backup has the entry that it has yet to read.
        unsent = await connection.fetch(_NEXT_UNSENT_SQL)
        pending_webhooks = [name for name, *row in unsent if tuple(row) in backup.entries]
        await connection.execute("DELETE FROM journal")
        await connection.copy_records_to_table("journal", records=backup.entries)
        save_orders = itertools.count(-len(backup.bundles))
        rows = [(*row, next(save_orders)) for row in await split_rows(connection, backup.bundles)]
        # The uploads go first, so that only the database's own bundles supersede one.
        await connection.executemany(
            _RESTORE_UPLOAD_SQL, await split_rows(connection, backup.uploads)
        )
        await connection.executemany(_RESTORE_BUNDLE_SQL, rows)
        for table, _, document in documents:
            await driver_documents.restore_document(connection, table, document)
        await connection.execute(_RESET_CURSORS_SQL, pending_webhooks)
        if replaced:
            await connection.execute(_NOTE_REPLACED_SQL, msgspec.json.encode(replaced).decode())
        await connection.execute(_FINISH_RESTORE_SQL)
