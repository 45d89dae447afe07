"""Expand, migrate and contract. Each function runs inside the caller's transaction.

A step and its row in `schema_progress` commit together, so the step is applied once. A migrate file
is two statements around `BATCH_SEPARATOR`: the first returns the largest key, and the second
converts the keys from $1 up to, and not including, $2. Triggers convert the rows written later.
"""

import re
import time
from typing import NamedTuple

import asyncpg

from hitless.database.client import Connection
from hitless.protocol.bundle import Bundle
from hitless.protocol.manifest import Manifest, SchemaStep
from hitless_cloud.compat.table_locks import IDENTIFIERS_SQL, NAMED_TABLES_SQL, stop_vacuums

BATCH_SEPARATOR = "\n-- batch\n"
DOWNGRADE_PATH = "schema/downgrade.sql"
# Like a migrate file. Its batch returns the keys of the rows whose old and new columns differ.
VERIFICATION_PATH = "schema/verify.sql"
# Every query on a table queues behind a DDL statement that waits for its lock.
LOCK_TIMEOUT_MS = 30
STATEMENT_TIMEOUT_S = 10.0
_VALIDATIONS_SQL = f"""
SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname)
FROM pg_constraint WHERE NOT convalidated AND conrelid IN ({NAMED_TABLES_SQL})
AND conname::text = ANY({IDENTIFIERS_SQL})"""


class SchemaStepError(Exception):
    pass


class BackfillPosition(NamedTuple):
    done: bool
    next_key: int
    last_key: int


def get_format_version(manifest: Manifest) -> int | None:
    """Return None for a manifest without `cloud_format_version` whose name is not a number."""
    cloud_format = manifest.get_cloud_format()
    return int(cloud_format) if re.fullmatch(r"[0-9]{1,9}", cloud_format) else None


async def apply_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    """Run an expand or contract step. It gives up on a busy table after `LOCK_TIMEOUT_MS`."""
    version = _require_format_version(bundle)
    position = await _lock_progress(connection, version, step.name)
    is_committed = await connection.fetchval("SELECT contracted FROM version_state") >= version
    if step.phase == "expand" and not (position.done and is_committed):
        await _declare_release(connection, bundle)  # A replaced release may have applied the step.
    if position.done:
        return
    if step.phase != "expand" and not is_committed:
        raise SchemaStepError(f"{step.name} needs the contract commit of format {version}")
    await _run_file(connection, bundle, step.file)
    sql = "UPDATE schema_progress SET done = true WHERE release = $1 AND step = $2"
    await connection.execute(sql, version, step.name)


async def undo_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    version = get_format_version(bundle.manifest)
    [state] = await connection.fetch("SELECT floor, contracted FROM version_state")
    if version is None or version <= state["contracted"]:
        return  # This upgrade cannot have applied the step.
    position = await _lock_progress(connection, version, step.name)
    if state["floor"] >= version:
        raise SchemaStepError(f"{step.name} cannot be undone while format {version} is active")
    if position.done and step.undo_file:
        await _run_file(connection, bundle, step.undo_file)
    elif position.done and step.phase == "expand":
        return  # The expansion stays, so a later upgrade must not repeat it.
    # A corrected release may lack the step, and its contract waits for every unfinished row.
    sql = "DELETE FROM schema_progress WHERE release = $1 AND step = $2"
    await connection.execute(sql, version, step.name)


async def migrate_batch(
    connection: Connection, bundle: Bundle, step: SchemaStep, key_count: int
) -> tuple[BackfillPosition, float]:
    """Return the new position, and the seconds that the server took to convert the rows."""
    version = _require_format_version(bundle)
    started_at = time.monotonic()
    position = await _lock_progress(connection, version, step.name)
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
        version,
        step.name,
        *position,
    )
    return position, conversion_s


async def validate_constraints(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    """Validate the NOT VALID constraints that `step` names. The scan blocks no read or write."""
    sql = bundle.files[step.file].decode()
    if rows := await connection.fetch(_VALIDATIONS_SQL, sql):
        await stop_vacuums(connection, sql)
        await connection.execute(";".join(row[0] for row in rows))


async def _declare_release(connection: Connection, bundle: Bundle) -> None:
    """Record what the contract commit must wait for, and what a rollback must convert."""
    version = _require_format_version(bundle)
    names = [step.name for step in bundle.manifest.schema_steps if step.phase != "contract"]
    await connection.execute(  # The unstarted steps that only a replaced release has.
        "DELETE FROM schema_progress"
        " WHERE release = $1 AND step <> ALL ($2::text[]) AND NOT done AND next_key = 0",
        version,
        names,
    )
    await connection.execute(
        "INSERT INTO schema_progress (release, step) SELECT $1, unnest($2::text[])"
        " ON CONFLICT DO NOTHING",
        version,
        names,
    )
    await connection.execute(
        "INSERT INTO downgrades VALUES ($1, $2)"
        " ON CONFLICT (release) DO UPDATE SET statements = excluded.statements",
        version,
        bundle.files.get(DOWNGRADE_PATH, b"").decode(),
    )


async def _lock_progress(connection: Connection, version: int, step: str) -> BackfillPosition:
    [row] = await connection.fetch(
        "INSERT INTO schema_progress (release, step) VALUES ($1, $2) ON CONFLICT (release, step)"
        " DO UPDATE SET step = excluded.step RETURNING done, next_key, last_key",
        version,
        step,
    )
    return BackfillPosition(*row)


def _require_format_version(bundle: Bundle) -> int:
    if (version := get_format_version(bundle.manifest)) is None:
        raise SchemaStepError(f"release {bundle.manifest.release} has no cloud_format_version")
    return version


async def _run_file(connection: Connection, bundle: Bundle, path: str) -> None:
    sql = bundle.files[path].decode()
    await stop_vacuums(connection, sql)
    await connection.execute(
        f"SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS};"
        f" SET LOCAL statement_timeout = '{STATEMENT_TIMEOUT_S:g}s'"
    )
    await connection.execute("SELECT set_config('hitless.statements', $1, true)", sql)
    try:
        # EXECUTE refuses a COMMIT in the file, which would leave a part of the step unrecorded.
        await connection.execute("DO $$BEGIN EXECUTE current_setting('hitless.statements'); END$$")
    except asyncpg.QueryCanceledError as error:
        message = f"{path} may lock its table for {STATEMENT_TIMEOUT_S:g} s: {error}"
        raise SchemaStepError(message) from None
