"""The documents that drivers keep in the journal's database (`hitless.drivers.state`).

A document that came from a backup has the epoch 0 until the next leader has journaled that fact.
"""

from collections.abc import Mapping
from typing import Any

import msgspec

from hitless.database.client import Connection
from hitless.drivers.state import CREATE_TABLE_SQL
from hitless.drivers.state import RESTORED_EPOCH as RESTORED_EPOCH
from hitless.orchestrator.model.state import JournalState

DocumentRow = tuple[str, int, str]  # Table, epoch and JSON.
_TABLES_SQL = """
SELECT relname::text FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
WHERE relkind = 'r' AND relnamespace = current_schema()::regnamespace
AND attname IN ('singleton', 'epoch', 'document')
GROUP BY relname HAVING count(*) = 3 ORDER BY relname"""
_REPLACE_SQL = """
INSERT INTO {table} VALUES (true, $1, $2)
ON CONFLICT (singleton) DO UPDATE SET epoch = $1, document = $2"""
# By `kind`: the drivers whose documents the first backups omitted.
_OMITTED_TABLES = {"static": "static_driver_state", "openstack": "openstack_state"}


async def fetch_documents(connection: Connection) -> list[DocumentRow]:
    return [
        (table, epoch, document)
        for (table,) in await connection.fetch(_TABLES_SQL)
        for epoch, document in await connection.fetch(
            f"SELECT epoch, document FROM {_quote_identifier(table)}"
        )
    ]


async def restore_document(connection: Connection, table: str, document: str) -> None:
    table = _quote_identifier(table)
    await connection.execute(CREATE_TABLE_SQL.format(table=table))
    await connection.execute(_REPLACE_SQL.format(table=table), RESTORED_EPOCH, document)


def derive_documents(state: JournalState, driver_table: Mapping[str, Any]) -> list[DocumentRow]:
    """Rebuild from the journal the document that a backup without any has omitted."""
    if (table := _OMITTED_TABLES.get(driver_table.get("kind", ""))) is None:
        return []
    contracted = cap = state.cloud_release or driver_table["initial_release"]
    fields: dict[str, object] = {}
    operation = state.get_unfinished_operation()
    if operation and contracted in operation.plan.list_releases():
        release, finished = operation.newer_release, operation.finished_steps
        cap = release if operation.is_activated else cap
        contracted = release if "commit_contract" in finished else contracted
        if table == _OMITTED_TABLES["static"]:
            attempts = {
                step.subject: {"command": step.subject, "node": "", "step_id": ""}
                | {"state": "succeeded" if step.name in finished else "failed"}
                for step in operation.plan.steps
                if step.kind in ("expand", "migrate", "contract")
                and step.name in operation.started_steps
            }
            fields["schema_attempts"] = {release: attempts}
    version = {"cap": cap, "floor": cap, "contracted": contracted}
    document = msgspec.json.encode({"format_version": 1, "version": version} | fields)
    return [(table, RESTORED_EPOCH, document.decode())]


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
