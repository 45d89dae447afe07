"""Version 1 of the database interface between the driver and the cloud's releases.

The driver's sessions resolve each name in the PostgreSQL schema `driver_v1` first, and then among
the cloud's tables. Releases 1 to 3 have no such schema: their tables are the interface. A release
that changes one of them provides the interface's columns as a view of that name in `driver_v1`.

This version is frozen. A driver that needs more puts a `driver_v2` before it in the search path.
"""

import contextlib
from collections.abc import AsyncIterator

import msgspec

from hitless.database.client import Connection
from hitless_cloud.compat.schema import SchemaStepError

SCHEMA_NAME = "driver_v1"
USE_INTERFACE_SQL = (
    f"SELECT set_config('search_path', '{SCHEMA_NAME}, ' || current_setting('search_path'), false)"
)
# For the SQL of a release and for the registry's tables, until the transaction ends.
USE_TABLES_SQL = "SET LOCAL search_path TO DEFAULT"

# The columns that the driver only reads, and those that it also writes, by relation.
READ_COLUMNS = {
    "guests": "id uuid, key bigint, memory_mib integer, tenant text, migratable boolean,"
    " handoff boolean, group_id uuid, volume_id uuid, address inet, floating_address inet,"
    " rules jsonb, rules_revision bigint, dirty_mib_per_s float8,"
    " working_set_mib float8",
    "groups": "id uuid, scope text, tenant text",
    "volumes": "id uuid, tenant text",
    "servers": "id uuid, tenant text",  # It deletes its probe tenant's rows, here and below.
    "idempotency_keys": "tenant text",
    "node_state": "name text, cordons text[], ledger_revision bigint,"
    " applied_route_revision bigint, drain_route_revision bigint",
    "nodes": "name text, role text, agent_address text, rack text, pool text, memory_mib bigint,"
    " migration_mib_per_s float8, rack_uplink_mib_per_s float8",
}
WRITTEN_COLUMNS = {
    "guests": "state text, host text, spare_host text, requested_host text, migration_id text,"
    " applied_rules_revision bigint, spare_applied_rules_revision bigint, pool text,"
    " deleted boolean",
    "servers": "deleted_at timestamptz",
    "tenants": "name text, token_hash bytea",
    "volumes": "server_id uuid, delete_with_server boolean, deleted boolean",
    "node_state": "preferred boolean",
    "nodes": "removed boolean",
    "migrations": "id text, guest_id uuid, source text, destination text, phase text,"
    " link_mib_per_s float8, max_throttle_ratio float8, copied_mib float8, reason text,"
    " detail text, route_revision bigint, source_finished boolean, destination_finished boolean,"
    " finished boolean",
    "routes": "address inet, floating_address inet, host text, revision bigint",
    "route_clock": "revision bigint",
}
_FUNCTIONS = [
    "set_cordon(bigint, text, text, boolean, boolean)",
    "advance_revisions(text[], text[])",
]

# One statement, because the step's exclusive locks are held meanwhile. A function that the driver
# calls or triggers inherits the session's search path, and would read the view for its table.
_PROBLEMS_SQL = rf"""
SELECT format('%s has no %s column %s of type %s', relation,
              CASE WHEN is_written THEN 'writable' ELSE 'readable' END, name, type)
FROM unnest($1::text[], $2::text[], $3::text[], $4::boolean[]) _ (relation, name, type, is_written)
WHERE NOT EXISTS (
    SELECT FROM pg_attribute
    WHERE attrelid = coalesce(to_regclass('{SCHEMA_NAME}.' || relation), to_regclass(relation))
      AND attname = name::name AND atttypid = type::regtype
      AND (NOT is_written OR pg_column_is_updatable(attrelid, attnum, false)
           OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid)))
UNION ALL
SELECT format('function %s is missing', signature) FROM unnest($5::text[]) signature
WHERE coalesce(to_regprocedure('{SCHEMA_NAME}.' || signature), to_regprocedure(signature)) IS NULL
UNION ALL
SELECT format('function %s uses %s and needs SET search_path FROM CURRENT', proname, relname)
FROM pg_class, pg_proc
WHERE relnamespace = to_regnamespace('{SCHEMA_NAME}') AND relkind = 'v'
  AND pronamespace = to_regnamespace(quote_ident(current_schema())) AND proowner = relowner
  AND prosrc ~* ('\m' || relname || '\M') AND coalesce(proconfig::text, '') !~ 'search_path='"""


# By relation, its key and the columns that no service changes while a guest or a node runs.
CONSTANT_COLUMNS = {
    "guests": ("id", "memory_mib, tenant, group_id, volume_id, address, floating_address"),
    "nodes": ("name", "role, memory_mib, migration_mib_per_s, rack_uplink_mib_per_s"),
}
_SAMPLE_ROW_COUNT = 100  # The step's exclusive locks are held during the second read.
_RELATIONS_SQL = f"""
SELECT coalesce(to_regclass('{SCHEMA_NAME}.' || name), to_regclass(name))::text
FROM unnest($1::text[]) WITH ORDINALITY _ (name, ordinal) ORDER BY ordinal"""


def list_columns() -> list[tuple[str, str, str, bool]]:
    """Return each column's relation, name and type, and whether the driver writes it."""
    return [
        (relation, name, type_name, is_written)
        for relations, is_written in ((READ_COLUMNS, False), (WRITTEN_COLUMNS, True))
        for relation, columns in relations.items()
        for name, type_name in map(str.split, columns.split(","))
    ]


async def verify_interface(connection: Connection) -> None:
    """Raise SchemaStepError if the DDL of the current transaction has broken the interface."""
    if rows := await connection.fetch(
        _PROBLEMS_SQL, *zip(*list_columns(), strict=True), _FUNCTIONS
    ):
        problems = "; ".join(row[0] for row in rows[:5])
        raise SchemaStepError(f"the step would break the interface {SCHEMA_NAME}: {problems}")


@contextlib.asynccontextmanager
async def preserve_interface(connection: Connection) -> AsyncIterator[None]:
    """Like `verify_interface` after the block, which must also keep the values' meaning."""
    previous = await _sample_values(connection)
    yield
    await verify_interface(connection)
    for row_name, row in (await _sample_values(connection)).items():
        for column, value in previous.get(row_name, {}).items():
            if row[column] != value:
                raise SchemaStepError(
                    f"the step would break the interface {SCHEMA_NAME}: {column} of {row_name}"
                    f" would change from {value!r} to {row[column]!r}"
                )


async def _sample_values(connection: Connection) -> dict[str, dict[str, object]]:
    relations = await connection.fetch(_RELATIONS_SQL, list(CONSTANT_COLUMNS))
    sql = " UNION ALL ".join(
        f"SELECT '{name} ' || {key}, to_json(sample)::text FROM (SELECT {key}, {columns}"
        f" FROM {relation} ORDER BY {key} LIMIT {_SAMPLE_ROW_COUNT}) sample"
        for (name, (key, columns)), (relation,) in zip(
            CONSTANT_COLUMNS.items(), relations, strict=True
        )
    )
    return {name: msgspec.json.decode(row) for name, row in await connection.fetch(sql)}
