"""Which routes the network nodes have confirmed."""

from hitless_cloud.services.store.transactions import LedgerChange

# By then a network node that learns no routes has lost its health addresses, and its traffic.
FIRST_ROUTE_TIMEOUT_S = 8

# A host starts a guest only once it is routed. Otherwise some of its connections would work, and
# others would stall in a network node that lacks the route.
AWAITS_ROUTE_SQL = "(g.state = 'starting' AND g.unrouted_since IS NOT NULL AND NOT g.deleted)"


# `OFFSET 0` makes it a lookup for each. A join would scan the rows of all hosts.
_NETWORK_NODES = """nodes n, LATERAL (SELECT * FROM node_state WHERE name = n.name OFFSET 0) state
    WHERE role = 'network' AND NOT removed"""


def build_confirmed_revision_sql(exemption_sql: str = "false") -> str:
    """Return an expression for the newest route revision that all forwarding nodes have applied.

    A node that has applied its drain forwards nothing, and applies the current routes before it
    forwards again. Any other one, unresponsive or not, may still use an old route.
    """
    return f"""(
        SELECT coalesce(min(applied_route_revision), {(1 << 63) - 1})
        FROM {_NETWORK_NODES}
        AND (applied_route_revision >= drain_route_revision) IS NOT TRUE AND NOT {exemption_sql})"""


CONFIRMED_REVISION_SQL = build_confirmed_revision_sql()

# An unresponsive node for which a started guest's wait timed out has lost its traffic, if another
# node has that guest's route. It gets none until it has caught up, so no other guest waits for it.
# Scalar subqueries use the indexes, where EXISTS would scan all members and all guests.
_IS_WITHDRAWN_SQL = """(
    (SELECT bool_or(reachable) FROM member_status WHERE node = n.name) IS NOT TRUE
    AND (SELECT revision FROM routes missed WHERE revision > applied_route_revision AND (
            SELECT host IS NOT NULL AND unrouted_since IS NULL AND migration_id IS NULL
            FROM guests WHERE address = missed.address)
        ORDER BY revision LIMIT 1) IS NOT NULL)"""

# With an uncordoned node that has the route, the withdrawn nodes do not count.
_ROUTED_REVISION_SQL = f"""least({build_confirmed_revision_sql(_IS_WITHDRAWN_SQL)}, (
    SELECT coalesce(max(applied_route_revision), -1)
    FROM {_NETWORK_NODES} AND cordons = '{{}}'))"""

NEWLY_ROUTED_SQL = f"""unrouted_since IS NOT NULL AND (
    unrouted_since < now() - interval '{FIRST_ROUTE_TIMEOUT_S} seconds'
    OR (SELECT revision FROM routes WHERE address = guests.address)
        <= greatest({CONFIRMED_REVISION_SQL}, {_ROUTED_REVISION_SQL}))"""

_MARK_ROUTED_SQL = f"""
UPDATE guests SET unrouted_since = NULL WHERE id = ANY (ARRAY(
    SELECT id FROM guests WHERE {NEWLY_ROUTED_SQL} ORDER BY id FOR NO KEY UPDATE))
RETURNING host"""


async def mark_routed_guests(change: LedgerChange) -> None:
    """It locks these guests, so the transaction must have locked no other."""
    rows = await change.connection.fetch(_MARK_ROUTED_SQL)
    change.notified_hosts.update(row["host"] for row in rows)
