"""The locks on the tables that a schema file names."""

from hitless.database.client import Connection, Database

# In these two, $1 is the text of the file.
IDENTIFIERS_SQL = r"regexp_split_to_array(lower($1), '\W+')"
NAMED_TABLES_SQL = f"""
SELECT oid FROM pg_class
WHERE relkind IN ('r', 'p') AND pg_table_is_visible(oid) AND pg_has_role(relowner, 'USAGE')
  AND relnamespace <> 'pg_catalog'::regnamespace
  AND relname::text = ANY({IDENTIFIERS_SQL})"""
# PostgreSQL hides the state and the query of another role's session, and shows the rest.
_SESSION_SQL = """CASE
    WHEN locks.pid IS NULL THEN 'a prepared transaction (see pg_prepared_xacts)'
    WHEN usename IS NULL THEN format('PID %s, an autovacuum worker that does not yield', locks.pid)
    ELSE concat_ws(', ', 'PID ' || locks.pid, 'user ' || usename,
        'application ' || nullif(application_name, ''), 'client ' || host(client_addr),
        state || ' for ' || round(extract(epoch FROM now() - xact_start)) || ' s',
        CASE WHEN state IS NOT NULL THEN 'query: ' || left(query, 100) END) END"""
_BLOCKERS_SQL = f"""
SELECT virtualtransaction, {_SESSION_SQL} FROM pg_locks locks LEFT JOIN pg_stat_activity USING (pid)
WHERE granted AND coalesce(locks.pid, 0) = ANY (pg_blocking_pids($1))"""
_HOLDERS_SQL = f"""
SELECT virtualtransaction || relation,
    format('%s is locked by %s', relation::regclass, {_SESSION_SQL})
FROM pg_locks locks LEFT JOIN pg_stat_activity USING (pid)
WHERE granted AND relation IN ({NAMED_TABLES_SQL}) AND locks.pid IS DISTINCT FROM pg_backend_pid()
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"""
_VACUUM_LOCK_TIMEOUT_SQL = """
SELECT set_config('lock_timeout', least(setting::integer + 1000, 5000)::text, true)
FROM pg_settings WHERE name = 'deadlock_timeout'"""


async def stop_vacuums(connection: Connection, sql: str) -> None:
    """Keep vacuums off the tables of `sql` until the transaction ends.

    PostgreSQL cancels an autovacuum only for a request that has waited for `deadlock_timeout`. A
    request for this mode can wait that long, because no read or write queues behind it.
    """
    rows = await connection.fetch(f"SELECT oid::regclass::text FROM ({NAMED_TABLES_SQL}) _", sql)
    if tables := ", ".join(sorted(row[0] for row in rows)):
        await connection.execute(
            f"{_VACUUM_LOCK_TIMEOUT_SQL}; LOCK TABLE {tables} IN SHARE UPDATE EXCLUSIVE MODE"
        )


async def list_lock_holders(connection: Connection, sql: str) -> dict[str, str]:
    """Describe each lock on a table of `sql`, under a key that lasts as long as its transaction."""
    return {row[0]: row[1] for row in await connection.fetch(_HOLDERS_SQL, sql)}


async def list_blockers(database: Database, pid: int) -> dict[str, str]:
    """Describe each transaction that the session `pid` is waiting for, by its virtual ID."""
    return {row[0]: row[1] for row in await database.fetch(_BLOCKERS_SQL, pid)}


async def list_awaited_tables(connection: Connection, pid: int) -> list[str]:
    """Return the table whose lock the session `pid` is waiting for, if any."""
    sql = "SELECT relname::text FROM pg_locks JOIN pg_class ON oid = relation"
    return [row[0] for row in await connection.fetch(f"{sql} WHERE pid = $1 AND NOT granted", pid)]
