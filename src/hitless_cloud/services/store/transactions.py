"""How transactions change the ledger concurrently (journal/design/ledger-locks.md).

Locks are taken in this order:

1. The ledger's lock. `change_ledger` takes it exclusively, for rare changes of many rows, and needs
   no lock of step 2. So does every transaction of hitless 0.2.1. All others share it.
2. The claim lock of each host that gains a claim or a cordon, and of each anti-affinity group that
   gains a host, in one statement. Releasing a claim breaks no rule, and needs neither.
3. Rows of `servers`, then of `guests` in ID order and in one statement. A guest's lock covers its
   migration and its route.
4. Rows of `volumes`.
5. `route_clock`, then rows of `node_state` in name order. Many transactions need the same ones, so
   these writes are sent together with COMMIT, which releases them before the wait for a quorum.

The API takes only the locks from step 3 on, for one guest.
"""

import contextlib
import dataclasses
from collections.abc import AsyncIterator, Iterable

from hitless.database.client import Connection
from hitless.database.connection import quote_array

# Its keys are the migrations that have switched or finished, and HOSTS_KEY for any other change.
LEDGER_CHANNEL = "ledger_changed"
HOSTS_KEY = "*hosts"
DESIRED_STATE_CHANNEL = "desired_state_changed"  # Its keys are node names, and ROUTES_KEY.
ROUTES_KEY = "*routes"
GUESTS_KEY_SUFFIX = "/guests"  # After a host's name: its ports are as they were.
LEDGER_LOCK_KEY = 0x6C6564676572  # "ledger"

EXCLUSIVE_LOCK_SQL = f"SELECT pg_advisory_xact_lock({LEDGER_LOCK_KEY})"
SHARED_LOCK_SQL = f"SELECT pg_advisory_xact_lock_shared({LEDGER_LOCK_KEY})"
# From schema 5 on, `advance_revisions` then sends no NOTIFY, and its caller does after the commit.
SUPPRESS_NOTIFY_CALL = "set_config('hitless.suppresses_notify', 'on', true)"

# A guest's group never changes, so it can be read before the locks.
_LOCK_CLAIMS_SQL = """
SELECT pg_advisory_xact_lock(key) FROM (
    SELECT {host_key} FROM unnest({hosts}) name
    UNION SELECT hashtextextended('group:' || group_id, 0) FROM guests
    WHERE id = ANY ({guest_ids}) AND group_id IS NOT NULL
    ORDER BY 1
) keys (key)"""
HOST_LOCK_KEY_SQL = "hashtextextended('host:' || name, 0)"

# The subqueries hide the lengths of the arrays, for which PostgreSQL would plan each call again.
_WRITE_ROUTES_SQL = """
WITH clock AS (UPDATE route_clock SET revision = revision + 1 RETURNING revision),
written AS (
    INSERT INTO routes (address, floating_address, host, revision)
    SELECT * FROM (
        SELECT address, floating_address, host FROM guests
        WHERE id = ANY ((SELECT $1::uuid[])::uuid[])
        UNION ALL SELECT *, NULL FROM unnest((SELECT $2::inet[]), (SELECT $3::inet[]))
    ) changed, clock
    ON CONFLICT (address) DO UPDATE
    SET floating_address = excluded.floating_address, host = excluded.host,
        revision = excluded.revision
)
UPDATE migrations SET route_revision = revision FROM clock
WHERE id = ANY ((SELECT $4::text[])::text[])"""


@dataclasses.dataclass
class LedgerChange:
    """A transaction that holds the ledger's lock, and the writes that are sent with its COMMIT."""

    connection: Connection
    notified_hosts: set[str | None] = dataclasses.field(default_factory=set)  # Desired state.
    # Like `notified_hosts`, but their network agents need not load the new revision at once.
    guest_notified_hosts: set[str] = dataclasses.field(default_factory=set)
    changed_hosts: set[str | None] = dataclasses.field(default_factory=set)  # Only the ledger.
    # Each of these locked guests is routed to the host that it has at the commit, or nowhere.
    routed_guest_ids: set[object] = dataclasses.field(default_factory=set)
    # The floating address of each deleted guest, by its private address.
    withdrawn_addresses: dict[object, object] = dataclasses.field(default_factory=dict)
    # These get the revision of those routes as their `route_revision`.
    routed_migration_ids: set[str] = dataclasses.field(default_factory=set)


def format_claim_locks(hosts: Iterable[str], guest_ids: Iterable[object] = ()) -> str:
    """Return SQL that shares the ledger's lock, and locks `hosts` and the groups of `guest_ids`."""
    claim_locks = _LOCK_CLAIMS_SQL.format(
        host_key=HOST_LOCK_KEY_SQL,
        hosts=quote_array(hosts),
        guest_ids=quote_array(guest_ids, "uuid"),
    )
    return f"{SHARED_LOCK_SQL}; {claim_locks}"


@contextlib.asynccontextmanager
async def change_ledger(
    connection: Connection, lock_sql: str = EXCLUSIVE_LOCK_SQL
) -> AsyncIterator[LedgerChange]:
    """Lock the whole ledger, or only as `lock_sql` does, until the caller's transaction ends.

    `lock_sql` is empty if the transaction began with its locks. Routes and revisions change at the
    commit, so no statement of the transaction sees them.
    """
    if lock_sql:
        await connection.execute(lock_sql)
    connection.commits_before_barrier = True
    change = LedgerChange(connection)
    yield change
    _write_routes_at_commit(change)
    _advance_revisions_at_commit(change)


def _write_routes_at_commit(change: LedgerChange) -> None:
    if change.routed_guest_ids or change.withdrawn_addresses:
        sql = change.connection.format_call(
            _WRITE_ROUTES_SQL,
            quote_array(change.routed_guest_ids, "uuid"),
            quote_array(change.withdrawn_addresses, "inet"),
            quote_array(change.withdrawn_addresses.values(), "inet"),
            quote_array(change.routed_migration_ids),
        )
        change.connection.commit_statements.append(sql)
        change.connection.commit_notifications.append((DESIRED_STATE_CHANNEL, [ROUTES_KEY]))


def _advance_revisions_at_commit(change: LedgerChange) -> None:
    connection = change.connection
    notified = [name for name in change.notified_hosts | change.guest_notified_hosts if name]
    if notified or any(change.changed_hosts):
        arguments = f"{quote_array(notified)}, {quote_array(change.changed_hosts)}"
        connection.commit_statements.append(
            f"SELECT advance_revisions({arguments}) FROM {SUPPRESS_NOTIFY_CALL}"
        )
        connection.commit_notifications.append((LEDGER_CHANNEL, [HOSTS_KEY]))
    if notified:
        keys = [name + GUESTS_KEY_SUFFIX * (name not in change.notified_hosts) for name in notified]
        connection.commit_notifications.append((DESIRED_STATE_CHANNEL, keys))
