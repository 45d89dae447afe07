"""Bundles in the journal's database, so that every server has them."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Collection, Sequence
from pathlib import Path

from hitless.database.client import Connection, Database
from hitless.database.standbys import StandbyMonitor
from hitless.linux.files import Buffer
from hitless.orchestrator.model.errors import RefusedError
from hitless.protocol.bundle import Bundle, compute_digest, open_bundle
from hitless.protocol.installation import RELEASE_PREFIX
from hitless.protocol.node_api import StaleEpochError
from hitless.server.storage import bundle_chunks

RETAINED_BUNDLE_COUNT = 6  # A returning node may need the reboot commands of an earlier release.
MAX_UPLOAD_COUNT = 16  # Every server keeps a copy of each.
_TRANSFER_TIMEOUT_S = 30.0
_STANDBY_POLL_INTERVAL_S = 0.02
_SAVE_SQL = """
INSERT INTO bundles (release, digest, content) VALUES ($1, $2, $3)
ON CONFLICT (release) DO UPDATE SET digest = $2, content = $3, save_order = DEFAULT
"""
_PRUNE_SQL = """
DELETE FROM bundles
WHERE release <> ALL($4) AND release IN (
    SELECT release FROM bundles WHERE starts_with(release, $2) = starts_with($3, $2)
    ORDER BY save_order DESC OFFSET $1
)
"""
_UPLOAD_SQL = """
INSERT INTO uploaded_bundles VALUES ($1, $2, $3)
ON CONFLICT (release) DO UPDATE SET digest = $2, content = $3
"""
_log = logging.getLogger(__name__)


def _build_row(bundle: Bundle) -> tuple[str, str, bytes]:
    return bundle.manifest.release, bundle.digest, bundle_chunks.get_row_content(bundle.content)


class _BundleTable:
    def __init__(
        self, database: Database, release_key: str, table: str, order: str, write_lock: asyncio.Lock
    ) -> None:
        self.bundles: dict[str, Bundle] = {}
        self._database = database
        self._release_key = Path(release_key)
        self._table = table
        self._order = order
        self._invalid_digests: set[str] = set()
        self._write_lock = write_lock  # Of both tables, which share their chunks.
        self._lock = asyncio.Lock()  # A slow refresh must not undo a later write in `bundles`.

    def open_bundle(self, content: Buffer) -> Bundle:
        return open_bundle(content, self._release_key.read_bytes())

    async def refresh(self) -> None:
        """Transfer only the bundles that have changed."""
        async with self._lock:
            await self._load_changes()

    async def _load_changes(self) -> None:
        known = {bundle.digest: bundle for bundle in self.bundles.values()}
        rows = await self._database.fetch(
            "SELECT release, digest, CASE WHEN digest <> ALL($1) THEN content END"
            f" FROM {self._table} ORDER BY {self._order}",
            [*known, *self._invalid_digests],
            timeout_s=_TRANSFER_TIMEOUT_S,
        )
        for release, digest, row_content in rows:
            if row_content is None:
                continue
            content = row_content or await bundle_chunks.fetch_content(self._database, digest)
            try:
                known[digest] = await asyncio.to_thread(self.open_bundle, content)
            except (ValueError, OSError) as error:  # For example, the release key was replaced.
                _log.warning("ignoring the stored bundle of release %s: %s", release, error)
                # The leader may have deleted chunks meanwhile, and may store them again.
                if row_content or await asyncio.to_thread(compute_digest, content) == digest:
                    self._invalid_digests.add(digest)
        self.bundles = {release: known[digest] for release, digest, _ in rows if digest in known}

    @contextlib.asynccontextmanager
    async def _lock_for_writing(self, epoch: int) -> AsyncIterator[None]:
        """After the block, delete the chunks to which no row refers."""
        async with self._write_lock:
            yield
            with contextlib.suppress(ConnectionError):  # The next write repeats it.
                while await self._database.execute(bundle_chunks.DELETE_UNUSED_SQL, epoch):
                    pass

    async def _save_chunks(self, bundle: Bundle, epoch: int) -> None:
        """Commit those that are missing, so that a repeated upload resumes."""
        if not (chunks := list(bundle_chunks.split_content(bundle.digest, bundle.content))):
            return
        rows = await self._database.fetch(bundle_chunks.LIST_NUMBERS_SQL, bundle.digest)
        standbys = StandbyMonitor()
        for number in sorted(set(range(len(chunks))) - {row[0] for row in rows}):
            while await standbys.has_lagging_standby(self._database):
                await asyncio.sleep(_STANDBY_POLL_INTERVAL_S)
            async with self._begin_as_leader(epoch) as connection:
                await connection.execute(bundle_chunks.INSERT_SQL, *chunks[number])

    @contextlib.asynccontextmanager
    async def _begin_as_leader(self, epoch: int) -> AsyncIterator[Connection]:
        async with self._database.transaction(_TRANSFER_TIMEOUT_S) as connection:
            sql = "SELECT FROM leader_lease WHERE epoch = $1 FOR KEY SHARE"
            if not await connection.fetch(sql, epoch):
                raise StaleEpochError(f"epoch {epoch} no longer holds the lease")
            yield connection


class UploadStore(_BundleTable):
    """The bundles of `hitless release upload`. They count as files of every server."""

    def __init__(self, database: Database, release_key: str, write_lock: asyncio.Lock) -> None:
        super().__init__(database, release_key, "uploaded_bundles", "release", write_lock)

    async def save_bundle(self, bundle: Bundle, epoch: int, *, replace: bool) -> None:
        """Raises RefusedError, StaleEpochError or ConnectionError."""
        release = bundle.manifest.release
        async with self._lock_for_writing(epoch):
            rows = await self._database.fetch("SELECT release, digest FROM uploaded_bundles")
            digests = {row["release"]: row["digest"] for row in rows}
            if digests.get(release, bundle.digest) != bundle.digest and not replace:
                raise RefusedError(
                    f"release {release} is uploaded with digest {digests[release][:12]},"
                    f" and this bundle has {bundle.digest[:12]}; pass --replace"
                )
            if release not in digests and len(digests) >= MAX_UPLOAD_COUNT:
                raise RefusedError(
                    f"{len(digests)} bundles are uploaded, and the limit is {MAX_UPLOAD_COUNT};"
                    " delete one with `hitless release remove`"
                )
            await self._save_chunks(bundle, epoch)
            async with self._lock:
                async with self._begin_as_leader(epoch) as connection:
                    await connection.execute(_UPLOAD_SQL, *_build_row(bundle))
                self.bundles[release] = bundle

    async def remove_bundle(self, release: str, epoch: int) -> bool:
        """Return whether `release` was uploaded."""
        sql = "DELETE FROM uploaded_bundles WHERE release = $1 RETURNING release"
        async with self._lock_for_writing(epoch), self._lock:
            async with self._begin_as_leader(epoch) as connection:
                rows = await connection.fetch(sql, release)
            self.bundles.pop(release, None)
        return bool(rows)


class PostgresBundleStore(_BundleTable):
    """The bundles of recent upgrades."""

    def __init__(self, database: Database, release_key: str) -> None:
        super().__init__(database, release_key, "bundles", "save_order", asyncio.Lock())
        self.uploads = UploadStore(database, release_key, self._write_lock)

    async def refresh(self) -> None:
        await super().refresh()  # In sequence, so that a takeover needs no further connection.
        await self.uploads.refresh()

    async def save(
        self, bundles: Sequence[Bundle], epoch: int, retained_releases: Collection[str] = ()
    ) -> None:
        rows = list(map(_build_row, bundles))
        retained = [*retained_releases, *(row[0] for row in rows)]
        async with self._lock_for_writing(epoch):
            for bundle in bundles:
                await self._save_chunks(bundle, epoch)
            async with self._lock:
                async with self._begin_as_leader(epoch) as connection:
                    await connection.executemany(_SAVE_SQL, rows)
                    # The cloud's releases and those of hitless are counted separately.
                    await connection.execute(
                        _PRUNE_SQL, RETAINED_BUNDLE_COUNT, RELEASE_PREFIX, rows[0][0], retained
                    )
                self.bundles |= {bundle.manifest.release: bundle for bundle in bundles}
