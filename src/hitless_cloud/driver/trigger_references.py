"""Finds the triggers that a schema step would break.

PostgreSQL records no dependency of a function's body on a column. It drops the column, and every
write that fires the trigger fails from then on.
"""

import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from hitless.database.client import Connection
from hitless_cloud.compat.schema import SchemaStepError

_COLUMNS_SQL = """
SELECT relname::text, attname::text FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND attnum > 0 AND NOT attisdropped"""
_TRIGGERS_SQL = """
SELECT tgname::text, relname::text, proname::text, prosrc FROM pg_trigger
JOIN pg_class ON pg_class.oid = tgrelid JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE NOT tgisinternal AND tgenabled <> 'D' ORDER BY 1, 2"""


@asynccontextmanager
async def verify_triggers(connection: Connection) -> AsyncIterator[None]:
    """Raise SchemaStepError if a trigger still names a column that the block has removed."""
    previous_columns = await _list_columns(connection)
    yield
    removed_columns = sorted(previous_columns - await _list_columns(connection))
    if not removed_columns:
        return
    for trigger, trigger_table, function, source in await connection.fetch(_TRIGGERS_SQL):
        identifiers = set(re.findall(r"\w+", source.lower()))
        for table, column in removed_columns:
            if column in identifiers and (table == trigger_table or table in identifiers):
                raise SchemaStepError(
                    f"function {function} of trigger {trigger} on {trigger_table} names column"
                    f" {column} of table {table}, which this step removes; change the function"
                    " or drop the trigger"
                )


async def _list_columns(connection: Connection) -> set[tuple[str, str]]:
    return {(table, column) for table, column in await connection.fetch(_COLUMNS_SQL)}
