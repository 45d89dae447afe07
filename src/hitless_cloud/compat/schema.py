"""Expand, migrate and contract. Each function runs inside the caller's transaction.

A step and its row in `schema_progress` commit together, so the step is applied once. A migrate file
is two statements around `BATCH_SEPARATOR`: the first returns the largest key, and the second
converts the keys from $1 up to, and not including, $2. Triggers convert the rows written later.

An expand file that is one CREATE INDEX CONCURRENTLY cannot run in a transaction. Its row records
first that the build has started, and then that the index is valid (`driver/index_builder.py`).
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
# For all files of a transaction. With a client's retry, a write outage stays below 5 s.
STATEMENT_TIMEOUT_S = 3.0
INDEX_LOCK_KEY = 0x69_6E64_6578  # "index". The session that builds an index holds it.
_COMMENTS = r"(?:\s|--[^\n]*\n|/\*.*?\*/)*+"
_ONLINE_INDEX = re.compile(
    rf"{_COMMENTS}CREATE\s+(?:UNIQUE\s+)?INDEX\s+CONCURRENTLY\s+(IF\s+NOT\s+EXISTS\s+)?"
    r'(?:(\w+|"[^"]+")\s+)?ON\s',
    re.IGNORECASE | re.DOTALL,
)
# Dropping an index takes its lock only briefly, so it can share its step's transaction.
_ONLINE_DROP = re.compile(r"(?<=\bDROP INDEX) CONCURRENTLY\b", re.IGNORECASE)
IS_INDEX_VALID_SQL = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass($1)"
_STOP_INDEX_BUILD_SQL = f"""
SELECT pg_terminate_backend(pid) FROM pg_locks
WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = {INDEX_LOCK_KEY}
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
SELECT pg_advisory_xact_lock({INDEX_LOCK_KEY})"""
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


class OnlineIndex(NamedTuple):
    name: str  # As in SQL.
    sql: str
    may_exist: bool  # The statement has IF NOT EXISTS.


def parse_online_index(bundle: Bundle, step: SchemaStep) -> OnlineIndex | None:
    """Return None unless `step` is an expand file that starts with CREATE INDEX CONCURRENTLY."""
    sql = bundle.files.get(step.file, b"").decode(errors="replace")
    if step.phase != "expand" or not (match := _ONLINE_INDEX.match(sql)):
        return None
    return OnlineIndex(match[2] or "", sql, bool(match[1]))


def get_format_version(manifest: Manifest) -> int | None:
    """Return None for a manifest without `cloud_format_version` whose name is not a number."""
    cloud_format = manifest.get_cloud_format()
    return int(cloud_format) if re.fullmatch(r"[0-9]{1,9}", cloud_format) else None


async def apply_step(
    connection: Connection, bundle: Bundle, step: SchemaStep, deadline: float | None = None
) -> None:
    """Run an expand or contract step. It gives up on a busy table after `LOCK_TIMEOUT_MS`.

    Steps that share a transaction hold their locks together, and so share a monotonic `deadline`.
    """
    if not (await _begin_step(connection, bundle, step)).done:
        await _run_file(connection, bundle, step.file, deadline)
        await _save_progress(connection, bundle, step, BackfillPosition(True, 0, 0))


async def advance_index_step(
    connection: Connection, bundle: Bundle, step: SchemaStep, index: OnlineIndex
) -> bool:
    """Return whether the step is done. Otherwise it is recorded as started, and owns the index."""
    position = await _begin_step(connection, bundle, step)
    if position.done:
        return True
    if not index.name:
        raise SchemaStepError(f"{step.file} must name its index, so that a build can be resumed")
    is_valid = await connection.fetchval(IS_INDEX_VALID_SQL, index.name)
    if is_valid is not None and not (position.next_key or (is_valid and index.may_exist)):
        raise SchemaStepError(f"{step.file}: the index {index.name} already exists")
    await _save_progress(connection, bundle, step, BackfillPosition(bool(is_valid), 1, 1))
    return bool(is_valid)


async def is_index_step_running(connection: Connection, bundle: Bundle, step: SchemaStep) -> bool:
    sql = (
        "SELECT FROM schema_progress WHERE release = $1 AND step = $2 AND NOT done AND next_key > 0"
    )
    return bool(await connection.fetch(sql, _require_format_version(bundle), step.name))


async def abandon_index_step(
    connection: Connection, bundle: Bundle, step: SchemaStep, index: OnlineIndex
) -> None:
    """Stop an unfinished build, whichever leader runs it, and drop what it has left."""
    await _lock_progress(connection, _require_format_version(bundle), step.name)
    if await is_index_step_running(connection, bundle, step):
        await connection.execute(_STOP_INDEX_BUILD_SQL)
        await stop_vacuums(connection, index.sql)
        await connection.execute(
            f"SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS}; DROP INDEX IF EXISTS {index.name}"
        )
        await _save_progress(connection, bundle, step, BackfillPosition(False, 0, 0))


async def undo_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    version = get_format_version(bundle.manifest)
    [state] = await connection.fetch("SELECT floor, contracted FROM version_state")
    if version is None or version <= state["contracted"]:
        return  # This upgrade cannot have applied the step.
    position = await _lock_progress(connection, version, step.name)
    if state["floor"] >= version:
        raise SchemaStepError(f"{step.name} cannot be undone while format {version} is active")
    if index := parse_online_index(bundle, step):
        await abandon_index_step(connection, bundle, step, index)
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
    """Return the new position, and the seconds that the server took to convert the rows.

    With a `key_count` of 0 it converts nothing.
    """
    version = _require_format_version(bundle)
    started_at = time.monotonic()
    position = await _lock_progress(connection, version, step.name)
    round_trip_s = time.monotonic() - started_at
    if position.done or not key_count:
        return position, 0
    last_key_sql, batch_sql = bundle.files[step.file].decode().split(BATCH_SEPARATOR)
    last_key = position.last_key or await connection.fetchval(last_key_sql) or 0
    next_key = position.next_key + key_count
    started_at = time.monotonic()
    await connection.execute(batch_sql, position.next_key, next_key)
    conversion_s = max(time.monotonic() - started_at - round_trip_s, 0)
    position = BackfillPosition(next_key > last_key, min(next_key, last_key), last_key)
    await _save_progress(connection, bundle, step, position)
    return position, conversion_s


async def validate_constraints(connection: Connection, bundle: Bundle, step: SchemaStep) -> None:
    """Validate the NOT VALID constraints that `step` names. The scan blocks no read or write."""
    sql = bundle.files[step.file].decode()
    if rows := await connection.fetch(_VALIDATIONS_SQL, sql):
        await stop_vacuums(connection, sql)
        await connection.execute(";".join(row[0] for row in rows))


async def _begin_step(connection: Connection, bundle: Bundle, step: SchemaStep) -> BackfillPosition:
    version = _require_format_version(bundle)
    position = await _lock_progress(connection, version, step.name)
    is_committed = await connection.fetchval("SELECT contracted FROM version_state") >= version
    if step.phase == "expand" and not (position.done and is_committed):
        await _declare_release(connection, bundle)  # A replaced release may have applied the step.
    if step.phase != "expand" and not (position.done or is_committed):
        raise SchemaStepError(f"{step.name} needs the contract commit of format {version}")
    return position


async def _save_progress(
    connection: Connection, bundle: Bundle, step: SchemaStep, position: BackfillPosition
) -> None:
    await connection.execute(
        "UPDATE schema_progress SET done = $3, next_key = $4, last_key = $5"
        " WHERE release = $1 AND step = $2",
        _require_format_version(bundle),
        step.name,
        *position,
    )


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


async def _run_file(
    connection: Connection, bundle: Bundle, path: str, deadline: float | None = None
) -> None:
    sql = _ONLINE_DROP.sub("", bundle.files[path].decode())
    await stop_vacuums(connection, sql)
    timeout_s = STATEMENT_TIMEOUT_S if deadline is None else deadline - time.monotonic()
    await connection.execute(
        f"SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS};"
        f" SET LOCAL statement_timeout = {max(round(timeout_s * 1000), 1)}"
    )
    await connection.execute("SELECT set_config('hitless.statements', $1, true)", sql)
    try:
        # EXECUTE refuses a COMMIT in the file, which would leave a part of the step unrecorded.
        await connection.execute("DO $$BEGIN EXECUTE current_setting('hitless.statements'); END$$")
    except asyncpg.QueryCanceledError as error:
        raise SchemaStepError(
            f"{path} may lock its table for {STATEMENT_TIMEOUT_S:g} s: {error}; use a migrate file,"
            " NOT VALID, or an expand file with only CREATE INDEX CONCURRENTLY"
        ) from None
    await connection.execute("SET LOCAL statement_timeout TO DEFAULT")
