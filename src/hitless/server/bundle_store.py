"""The bundles of recent upgrades, in the journal's database, so that every server has them."""

import logging
from collections.abc import Sequence
from pathlib import Path

from hitless.database.client import Database
from hitless.protocol.bundle import Bundle, open_bundle
from hitless.protocol.installation import RELEASE_PREFIX
from hitless.protocol.node_api import StaleEpochError

RETAINED_BUNDLE_COUNT = 6  # A returning node may need the reboot commands of an earlier release.
_TRANSFER_TIMEOUT_S = 30.0
_SAVE_SQL = """
INSERT INTO bundles (release, digest, content) VALUES ($1, $2, $3)
ON CONFLICT (release) DO UPDATE SET digest = $2, content = $3, save_order = DEFAULT
"""
_PRUNE_SQL = """
DELETE FROM bundles
WHERE release IN (
    SELECT release FROM bundles WHERE starts_with(release, $2) = starts_with($3, $2)
    ORDER BY save_order DESC OFFSET $1
)
"""
_log = logging.getLogger(__name__)


class PostgresBundleStore:
    def __init__(self, database: Database, release_key: str) -> None:
        self.bundles: dict[str, Bundle] = {}
        self._database = database
        self._release_key = Path(release_key)
        self._invalid_digests: set[str] = set()

    async def refresh(self) -> None:
        """Transfer only the bundles that have changed."""
        known = {bundle.digest: bundle for bundle in self.bundles.values()}
        rows = await self._database.fetch(
            "SELECT release, digest, CASE WHEN digest <> ALL($1) THEN content END FROM bundles",
            [*known, *self._invalid_digests],
            timeout_s=_TRANSFER_TIMEOUT_S,
        )
        for release, digest, content in rows:
            if content is None:
                continue
            try:
                known[digest] = open_bundle(content, self._release_key.read_bytes())
            except (ValueError, OSError) as error:  # For example, the release key was replaced.
                _log.warning("ignoring the stored bundle of release %s: %s", release, error)
                self._invalid_digests.add(digest)
        self.bundles = {release: known[digest] for release, digest, _ in rows if digest in known}

    async def save(self, bundles: Sequence[Bundle], epoch: int) -> None:
        async with self._database.transaction(_TRANSFER_TIMEOUT_S) as connection:
            sql = "SELECT FROM leader_lease WHERE epoch = $1 FOR KEY SHARE"
            if not await connection.fetch(sql, epoch):
                raise StaleEpochError(f"epoch {epoch} no longer holds the lease")
            rows = [(bundle.manifest.release, bundle.digest, bundle.content) for bundle in bundles]
            await connection.executemany(_SAVE_SQL, rows)
            # The cloud's releases and those of hitless are counted separately.
            await connection.execute(_PRUNE_SQL, RETAINED_BUNDLE_COUNT, RELEASE_PREFIX, rows[0][0])
        self.bundles |= {bundle.manifest.release: bundle for bundle in bundles}
