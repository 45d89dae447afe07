"""Cordons, which keep new guests off a host and move the traffic of any other node away."""

from collections.abc import Sequence
from typing import NamedTuple

from hitless.database.client import Connection
from hitless_cloud.services.store import transactions
from hitless_cloud.services.store.transactions import HOST_LOCK_KEY_SQL, SUPPRESS_NOTIFY_CALL

# `set_cordon` locks its first argument, which here is the node's claim lock. The calls for one node
# keep their order.
_SET_CORDONS_SQL = f"""
SELECT set_cordon({HOST_LOCK_KEY_SQL}, name, owner, is_cordoned, is_preferred) FROM (
    SELECT * FROM unnest($1::text[], $2::text[], $3::boolean[], $4::boolean[])
    WITH ORDINALITY _ (name, owner, is_cordoned, is_preferred, ordinal)
    WHERE {SUPPRESS_NOTIFY_CALL} = 'on' ORDER BY name, ordinal
) changes"""


class CordonChange(NamedTuple):
    node: str
    owner: str
    is_cordoned: bool
    is_preferred: bool | None = None  # None keeps the host's preference.


def format_cordon_locks(changes: Sequence[CordonChange], *, are_hosts: bool) -> str:
    """The drain of another node changes which routes are confirmed, so it locks the ledger."""
    if are_hosts:
        return transactions.format_claim_locks(change.node for change in changes)
    return transactions.EXCLUSIVE_LOCK_SQL


async def set_cordons(
    connection: Connection, changes: Sequence[CordonChange], *, are_hosts: bool
) -> None:
    """The transaction must hold `format_cordon_locks`, and can lock nothing afterwards."""
    await connection.execute(_SET_CORDONS_SQL, *map(list, zip(*changes, strict=True)))
    connection.commit_notifications.append((transactions.LEDGER_CHANNEL, [transactions.HOSTS_KEY]))
    if not are_hosts:
        keys = [transactions.ROUTES_KEY, *(change.node for change in changes)]
        connection.commit_notifications.append((transactions.DESIRED_STATE_CHANNEL, keys))
