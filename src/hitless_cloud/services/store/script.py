"""A change of the ledger that takes the lock, runs and commits in one round trip.

A transaction that sends its statements one by one holds the lock for each of their round trips.
An anonymous block needs no function in the schema, so it serves every release (journal/scale.md).
"""

import re

import asyncpg

from hitless.database.client import BARRIER_CALL, Connection
from hitless_cloud.services.store.ledger import LEDGER_LOCK_KEY

_PARAMETER = re.compile(r"\$(\d+)::(\w+(?:\[\])?)")
_BLOCK_SQL = f"""DO $$
DECLARE
    all_notified text[]; all_changed text[]; row_notified text[]; row_changed text[];
BEGIN
    PERFORM pg_advisory_xact_lock({LEDGER_LOCK_KEY});
    {{}}
    PERFORM advance_revisions(all_notified, all_changed), {BARRIER_CALL};
END $$"""
_STATEMENT_SQL = """FOR row_notified, row_changed IN {} LOOP
    all_notified := all_notified || row_notified; all_changed := all_changed || row_changed;
END LOOP;"""
_CONFLICT_SQL = """IF EXISTS ({}) THEN
    RAISE serialization_failure USING MESSAGE = 'a concurrent change of the ledger came first';
END IF;"""


class LedgerScript:
    """Collects statements for `commit`. Each use of a parameter needs a cast: `$1::uuid[]`."""

    def __init__(self) -> None:
        self._statements: list[str] = []
        self._arguments: list[object] = []
        self._types: dict[int, str] = {}  # By the number of the argument.

    async def run_statement(self, sql: str, *arguments: object) -> None:
        self._statements.append(_STATEMENT_SQL.format(self._bind_arguments(sql, arguments)))

    def abort_if_exists(self, sql: str, *arguments: object) -> None:
        """Have `commit` change nothing and raise SerializationError if `sql` selects a row."""
        self._statements.append(_CONFLICT_SQL.format(self._bind_arguments(sql, arguments)))

    async def commit(self, connection: Connection) -> list[asyncpg.Record]:
        """Return a row if the script has committed with a barrier, and none if it is empty."""
        if not self._statements:
            return []
        # A block takes no parameters. Session settings keep the values out of its text.
        settings = ", ".join(
            f"set_config('hitless.argument_{number}', ${number}::{type_name}::text, false) IS NULL"
            for number, type_name in sorted(self._types.items())
        )
        rows = await connection.fetch(f"SELECT {settings}", *self._arguments)
        await connection.execute(_BLOCK_SQL.format("\n".join(self._statements)))
        return rows

    def _bind_arguments(self, sql: str, arguments: tuple[object, ...]) -> str:
        def replace_parameter(match: re.Match[str]) -> str:
            number = len(self._arguments) + int(match[1])
            self._types[number] = match[2]
            return f"current_setting('hitless.argument_{number}')::{match[2]}"

        sql = _PARAMETER.sub(replace_parameter, sql)
        self._arguments += arguments
        return sql
