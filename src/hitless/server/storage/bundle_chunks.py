"""The content of large bundles, which the database holds in chunks.

A row of `bundles` or `uploaded_bundles` with an empty `content` refers to the chunks of its digest.
Each chunk is a commit of its own, because one large commit would delay every other on the cluster,
the tenants' and the lease's too.
"""

import itertools
import tempfile
from collections.abc import Iterable, Iterator, Sequence

import asyncpg

from hitless.database.client import Connection, Database
from hitless.linux.files import Buffer, map_file
from hitless.protocol.bundle import MAX_INLINE_BYTES

BundleRow = tuple[str, str, bytes]  # Release, digest and content.
CHUNK_BYTES = 1 << 20
INSERT_SQL = "INSERT INTO bundle_chunks VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"
LIST_NUMBERS_SQL = "SELECT number FROM bundle_chunks WHERE digest = $1"
DELETE_UNUSED_SQL = """
DELETE FROM bundle_chunks WHERE (digest, number) IN (
    SELECT digest, number FROM bundle_chunks
    WHERE digest NOT IN (SELECT digest FROM bundles UNION SELECT digest FROM uploaded_bundles)
    AND EXISTS (SELECT FROM leader_lease WHERE epoch = $1 FOR KEY SHARE)
    LIMIT 32
) RETURNING number"""
_SELECT_SQL = "SELECT content FROM bundle_chunks WHERE digest = $1 AND number = $2"


def get_row_content(content: Buffer) -> bytes:
    """A small bundle stays in its row, where a server of hitless 0.2.1 reads it."""
    return b"" if len(content) > MAX_INLINE_BYTES else bytes(content)


def split_content(digest: str, content: Buffer) -> Iterator[tuple[str, int, memoryview]]:
    """Yield the arguments of INSERT_SQL."""
    if len(content) > MAX_INLINE_BYTES:
        for number, start in enumerate(range(0, len(content), CHUNK_BYTES)):
            yield digest, number, memoryview(content)[start : start + CHUNK_BYTES]


async def fetch_content(source: Database | Connection, digest: str) -> Buffer:
    """Return the chunks of `digest` up to the first missing one, in a temporary file."""
    with tempfile.TemporaryFile() as file:
        for number in itertools.count():
            if not (rows := await source.fetch(_SELECT_SQL, digest, number)):
                break
            file.write(rows[0][0])
        return map_file(file)


async def join_rows(connection: Connection, rows: Iterable[asyncpg.Record]) -> list[BundleRow]:
    """Return `rows` with the whole content of each, for a backup."""
    return [
        (release, digest, content or bytes(await fetch_content(connection, digest)))
        for release, digest, content in rows
    ]


async def split_rows(connection: Connection, rows: Sequence[BundleRow]) -> list[BundleRow]:
    """Insert the chunks of a backup's `rows`, and return the rows to insert."""
    for _, digest, content in rows:
        await connection.executemany(INSERT_SQL, split_content(digest, content))
    return [(release, digest, get_row_content(content)) for release, digest, content in rows]
