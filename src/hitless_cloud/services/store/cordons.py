"""Cordons, which keep new guests off a host and move the traffic of any other node away."""

from collections.abc import Sequence
from typing import NamedTuple

from hitless.database.client import Connection
from hitless.database.connection import quote_literal
from hitless_cloud.services.store import transactions
from hitless_cloud.services.store.transactions import HOST_LOCK_KEY_SQL, SUPPRESS_NOTIFY_CALL

# `set_cordon` locks its first argument, which here is the node's claim lock. The calls for one node
# keep their order.
_SET_CORDONS_SQL = f"""
SELECT set_cordon({HOST_LOCK_KEY_SQL}, name, owner, is_cordoned, is_preferred) FROM (
    SELECT * FROM (VALUES {{rows}}) _ (name, owner, is_cordoned, is_preferred, ordinal)
    WHERE {SUPPRESS_NOTIFY_CALL} = 'on' ORDER BY name, ordinal
) changes"""


class CordonChange(NamedTuple):
    node: str
    owner: str
    is_cordoned: bool
    is_preferred: bool | None = None  # None keeps the host's preference.


def format_cordon_changes(changes: Sequence[CordonChange], *, are_hosts: bool) -> str:
    """Return a transaction's `first_sql`. It can lock nothing afterwards.

    The drain of another node changes which routes are confirmed, so it locks the ledger.
    """
    lock_sql = transactions.EXCLUSIVE_LOCK_SQL
    if are_hosts:
        lock_sql = transactions.format_claim_locks(change.node for change in changes)
    rows = (
        f"({quote_literal(node)}, {quote_literal(owner)}, {is_cordoned},"
        f" {'NULL::boolean' if is_preferred is None else is_preferred}, {ordinal})"
        for ordinal, (node, owner, is_cordoned, is_preferred) in enumerate(changes)
    )
    return f"{lock_sql}; {_SET_CORDONS_SQL.format(rows=', '.join(rows))}"


def notify_at_commit(
    connection: Connection, changes: Sequence[CordonChange], *, are_hosts: bool
) -> None:
    connection.commit_notifications.append((transactions.LEDGER_CHANNEL, [transactions.HOSTS_KEY]))
    if not are_hosts:
        keys = [transactions.ROUTES_KEY, *(change.node for change in changes)]
        connection.commit_notifications.append((transactions.DESIRED_STATE_CHANNEL, keys))
