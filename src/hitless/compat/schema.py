"""Expand, migrate and contract. Each function runs inside the caller's transaction.

A step and its row in `schema_progress` commit together, so the step is applied once. A migrate file
is two statements around `BATCH_SEPARATOR`: the first returns the largest key, and the second
converts the keys from $1 up to, and not including, $2. Triggers convert the rows written later.
"""

import time
from typing import NamedTuple

from hitless.database.client import Connection
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import SchemaStep

BATCH_SEPARATOR = "\n-- batch\n"
DOWNGRADE_PATH = "schema/downgrade.sql"
# Every query on a table queues behind a DDL statement that waits for its lock.
LOCK_TIMEOUT_MS = 30


class SchemaOrderError(Exception):
    pass


class BackfillPosition(NamedTuple):
    done: bool
    next_key: int
    last_key: int


async def apply_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    """Run an expand or contract step. It gives up on a busy table after `LOCK_TIMEOUT_MS`."""
    release = int(bundle.manifest.release)
    if (await _lock_progress(connection, release, step.name)).done:
        return
    if step.phase == "expand":
        await _declare_release(connection, bundle)
    elif await connection.fetchval("SELECT contracted FROM version_state") < release:
        raise SchemaOrderError(f"{step.name} needs the contract commit of release {release}")
    await _run_file(connection, bundle, step.file)
    sql = "UPDATE schema_progress SET done = true WHERE release = $1 AND step = $2"
    await connection.execute(sql, release, step.name)


async def undo_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    release = int(bundle.manifest.release)
    position = await _lock_progress(connection, release, step.name)
    if await connection.fetchval("SELECT floor FROM version_state") >= release:
        raise SchemaOrderError(f"{step.name} cannot be undone while release {release} is active")
    if position.done and step.undo_file:
        await _run_file(connection, bundle, step.undo_file)
    elif position.done and step.phase == "expand":
        return  # The expansion stays, so a later upgrade must not repeat it.
    await connection.execute(
        "UPDATE schema_progress SET done = false, next_key = 0, last_key = 0"
        " WHERE release = $1 AND step = $2",
        release,
        step.name,
    )


async def migrate_batch(
    connection: Connection, bundle: Bundle, step: SchemaStep, key_count: int
) -> tuple[BackfillPosition, float]:
    """Return the new position, and the seconds that the server took to convert the rows."""
    release = int(bundle.manifest.release)
    started_at = time.monotonic()
    position = await _lock_progress(connection, release, step.name)
    round_trip_s = time.monotonic() - started_at
    if position.done:
        return position, 0
    last_key_sql, batch_sql = bundle.files[step.file].decode().split(BATCH_SEPARATOR)
    last_key = position.last_key or await connection.fetchval(last_key_sql) or 0
    next_key = position.next_key + key_count
    started_at = time.monotonic()
    await connection.execute(batch_sql, position.next_key, next_key)
    conversion_s = max(time.monotonic() - started_at - round_trip_s, 0)
    position = BackfillPosition(next_key > last_key, min(next_key, last_key), last_key)
    await connection.execute(
        "UPDATE schema_progress SET done = $3, next_key = $4, last_key = $5"
        " WHERE release = $1 AND step = $2",
        release,
        step.name,
        *position,
    )
    return position, conversion_s


async def _declare_release(connection: Connection, bundle: Bundle) -> None:
    """Record what the contract commit must wait for, and what a rollback must convert."""
    release = int(bundle.manifest.release)
    await connection.execute(
        "INSERT INTO schema_progress (release, step) SELECT $1, unnest($2::text[])"
        " ON CONFLICT DO NOTHING",
        release,
        [step.name for step in bundle.manifest.schema_steps if step.phase != "contract"],
    )
    await connection.execute(
        "INSERT INTO downgrades VALUES ($1, $2)"
        " ON CONFLICT (release) DO UPDATE SET statements = excluded.statements",
        release,
        bundle.files.get(DOWNGRADE_PATH, b"").decode(),
    )


async def _lock_progress(connection: Connection, release: int, step: str) -> BackfillPosition:
    [row] = await connection.fetch(
        "INSERT INTO schema_progress (release, step) VALUES ($1, $2) ON CONFLICT (release, step)"
        " DO UPDATE SET step = excluded.step RETURNING done, next_key, last_key",
        release,
        step,
    )
    return BackfillPosition(*row)


async def _run_file(connection: Connection, bundle: Bundle, path: str) -> None:
    await connection.execute(f"SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS}")
    await connection.execute(bundle.files[path].decode())
