"""Which routes the network nodes have confirmed."""

from hitless_cloud.services.store.ledger import LedgerChange

# By then a network node that learns no routes has lost its health addresses, and its traffic.
FIRST_ROUTE_TIMEOUT_S = 8

# A host starts a guest only once it is routed. Otherwise some of its connections would work, and
# others would stall in a network node that lacks the route.
AWAITS_ROUTE_SQL = "(g.state = 'starting' AND g.unrouted_since IS NOT NULL AND NOT g.deleted)"


def build_confirmation_sql(revision_sql: str, exemption_sql: str = "false") -> str:
    """Return the condition that no network node forwards with routes older than `revision_sql`.

    A node that has applied its drain forwards nothing, and applies the current routes before it
    forwards again. Any other one, unresponsive or not, may still use an old route.
    """
    return f"""NOT EXISTS (
        SELECT FROM nodes JOIN node_state USING (name) WHERE role = 'network' AND NOT removed
        AND applied_route_revision < least({revision_sql}, drain_route_revision)
        AND NOT {exemption_sql})"""


# An unresponsive node for which a started guest's wait timed out has lost its traffic, if another
# node has that guest's route. It gets none until it has caught up, so no other guest waits for it.
_IS_WITHDRAWN_SQL = """(
    NOT EXISTS (SELECT FROM member_status WHERE node = name AND reachable)
    AND EXISTS (
        SELECT FROM routes missed JOIN guests started USING (address)
        WHERE missed.revision > applied_route_revision AND started.host IS NOT NULL
        AND started.unrouted_since IS NULL AND started.migration_id IS NULL))"""

_IS_ROUTED_SQL = f"""EXISTS (
    SELECT FROM nodes JOIN node_state USING (name) WHERE role = 'network' AND NOT removed
    AND applied_route_revision >= routes.revision AND cordons = '{{}}'
) AND {build_confirmation_sql("routes.revision", _IS_WITHDRAWN_SQL)}"""

NEWLY_ROUTED_SQL = f"""unrouted_since IS NOT NULL AND (
    unrouted_since < now() - interval '{FIRST_ROUTE_TIMEOUT_S} seconds'
    OR EXISTS (
        SELECT FROM routes WHERE address = guests.address
        AND ({build_confirmation_sql("routes.revision")} OR {_IS_ROUTED_SQL})))"""


async def mark_routed_guests(change: LedgerChange) -> None:
    rows = await change.connection.fetch(
        f"UPDATE guests SET unrouted_since = NULL WHERE {NEWLY_ROUTED_SQL} RETURNING host"
    )
    change.notified_hosts.update(row["host"] for row in rows)
