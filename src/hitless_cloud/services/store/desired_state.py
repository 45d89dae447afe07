"""What agents watch. Each state is read from one snapshot, so its content matches its revision."""

import asyncio
from collections.abc import Collection, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from hitless.database.client import Database
from hitless.rpc.batcher import Batcher
from hitless_cloud.compat.gateway import REQUEST_QUEUE_TIMEOUT_S
from hitless_cloud.compat.validation import is_unicast_address
from hitless_cloud.services.messages import (
    HostState,
    Port,
    PortState,
    Route,
    RouteState,
    SecurityRule,
)
from hitless_cloud.services.store.history import IS_RECOVERING_SQL
from hitless_cloud.services.store.migration_state import AHEAD_PHASES
from hitless_cloud.services.store.migrations import AHEAD_PHASES_SQL
from hitless_cloud.services.store.routes import AWAITS_ROUTE_SQL
from hitless_cloud.services.store.transactions import ROUTES_KEY
from hitless_cloud.services.store.unverified_volumes import build_unverified_sql

_Rules = tuple[SecurityRule, ...]
_host_state_decoder = msgspec.json.Decoder(HostState)
_port_state_decoder = msgspec.json.Decoder(tuple[PortState, list[str]])


def _bind_request(sql: str) -> str:
    return sql.replace("$1", "request.host").replace("$2", "request.revisions")


_VOLUME_JSON = """json_build_object(
    'volume_id', v.id, 'size_gb', v.size_gb, 'server_address', v.server_address,
    'export_name', v.id)"""

# Agents do not see a reservation.
_HOST_GUESTS = """
guests g LEFT JOIN LATERAL (
    SELECT * FROM migrations WHERE g.migration_id IS NOT NULL AND id = g.migration_id
    AND phase <> 'reserved' OFFSET 0) m ON true
WHERE (g.host = $1 OR g.spare_host = $1) AND (g.host = $1 OR m.id IS NOT NULL)"""

# An exited guest claims nothing, so a host may have any number. They must not fill its replies.
_IS_IDLE = "(g.state = 'exited' AND g.migration_id IS NULL)"

_MAY_RUN_ELSEWHERE = f"({IS_RECOVERING_SQL} OR {build_unverified_sql('g.volume_id')})"

_AGENT_PHASE = "CASE m.phase {} ELSE m.phase END".format(
    " ".join(f"WHEN '{stored}' THEN '{visible}'" for stored, visible in AHEAD_PHASES.items())
)

_HOST_STATE_SQL = f"""
SELECT json_build_object(
    'revision', desired_revision,
    'guests', ARRAY(
        SELECT json_build_object(
            'guest_id', g.id, 'memory_mib', g.memory_mib, 'address', host(g.address),
            'volume', (SELECT {_VOLUME_JSON} FROM volumes v WHERE v.id = g.volume_id),
            'user_data', CASE WHEN {_IS_IDLE} THEN '' ELSE g.user_data END,
            'state', CASE WHEN g.deleted THEN 'deleted'
                          WHEN g.state = 'starting' THEN 'starting' ELSE 'running' END,
            'migration', CASE WHEN m.id IS NOT NULL THEN json_build_object(
                'migration_id', m.id,
                'phase', CASE WHEN g.deleted AND {_AGENT_PHASE} IN ('preparing', 'copying')
                              THEN 'aborting' ELSE {_AGENT_PHASE} END,
                'source', m.source, 'destination', m.destination,
                'destination_address',
                    (SELECT migration_address FROM nodes WHERE name = m.destination),
                'link_mib_per_s', m.link_mib_per_s,
                'max_throttle_ratio', m.max_throttle_ratio) END)
        FROM {_HOST_GUESTS} AND NOT {AWAITS_ROUTE_SQL}
        AND NOT (g.state = 'starting' AND {_MAY_RUN_ELSEWHERE}) ORDER BY g.key),
    'erased_volumes', ARRAY(
        SELECT {_VOLUME_JSON} FROM volumes v WHERE deleted AND erasing_host = $1),
    'ahead_migration_ids', ARRAY(
        SELECT m.id FROM guests g, LATERAL (
            SELECT id FROM migrations WHERE id = g.migration_id AND phase = ANY ({AHEAD_PHASES_SQL})
            OFFSET 0) m
        WHERE g.host = $1 AND g.migration_id IS NOT NULL))
FROM node_state WHERE name = $1"""

_GATEWAYS_JSON = """ARRAY(
    SELECT json_build_object(
        'node', name, 'tunnel_address', tunnel_address, 'health_address', health_address)
    FROM nodes WHERE role = 'network' AND NOT removed ORDER BY name)"""

# Leaves out the rules of which $2 has the revision, and long lists, and also returns those guests.
# All rules of a full host would exceed a statement's timeout, and block the conductor.
MAX_INLINE_RULE_COUNT = 100
_RULE_PAGE_SIZE = 10  # In guests.
_PAGING_TIMEOUT_S = 25.0  # Below the agents' timeout.
_IS_CLOSED = f"(g.deleted OR {_IS_IDLE})"
_OMITS_RULES = f"""CASE WHEN ($2::jsonb -> g.id::text)::bigint = g.rules_revision THEN true
    ELSE jsonb_array_length(g.rules) > {MAX_INLINE_RULE_COUNT} END"""
_PORT_STATE_SQL = f"""
SELECT json_build_array(json_build_object(
    'revision', desired_revision,
    'ports', ARRAY(
        SELECT json_build_object(
            'guest_id', g.id, 'address', host(g.address),
            'rules', CASE WHEN {_IS_CLOSED} OR {_OMITS_RULES} THEN '[]' ELSE g.rules END,
            'rules_revision', g.rules_revision,
            'deleted', g.deleted OR (g.host <> $1 AND m.phase IN ('completed', 'aborted')),
            'incoming', (m.destination = $1 AND m.phase NOT IN ('completed', 'aborted')) IS TRUE)
        FROM {_HOST_GUESTS} ORDER BY g.key),
    'gateways', {_GATEWAYS_JSON}),
    ARRAY(SELECT g.id::text FROM {_HOST_GUESTS} AND NOT {_IS_CLOSED} AND {_OMITS_RULES}))
FROM node_state WHERE name = $1"""
# The subqueries hide the arrays' lengths. PostgreSQL plans a call again for each known host name or
# length, which costs three times its execution. A request without known revisions is for guests.
_STATES_SQL = f"""
SELECT ARRAY(
    SELECT CASE WHEN request.revisions IS NULL THEN ({_bind_request(_HOST_STATE_SQL)})
        ELSE ({_bind_request(_PORT_STATE_SQL)}) END::text
    FROM unnest((SELECT $1::text[]), (SELECT $2::text[]::jsonb[]))
    WITH ORDINALITY request (host, revisions) ORDER BY ordinality)"""
_MAX_BATCH_SIZE, _BATCH_CONCURRENCY, _MAX_BATCH_DELAY_S = 32, 3, 0.1
_RULE_PAGE_SQL = "SELECT id::text, rules FROM guests WHERE id = ANY ($1)"
_APPLIED_RULES_SQL = """
SELECT id::text, applied_rules_revision FROM guests
WHERE host = $1 AND state = 'running' AND migration_id IS NULL"""
MAX_REPEATED_RULE_COUNT = 50_000  # Of a host whose every reply lists all ports.

# One statement for all routes of a large cloud would exceed its timeout, and block the conductor.
ROUTE_PAGE_SIZE = 5000
_ROUTES_JSON = """ARRAY(
    SELECT json_build_object(
        'address', host(address), 'floating_address', host(floating_address),
        'tunnel_address', coalesce((SELECT tunnel_address FROM nodes WHERE name = routes.host), ''))
    FROM routes WHERE revision > $1 {} LIMIT $2)"""
_ROUTE_STATE_SQL = f"""
SELECT json_build_object(
    'revision', route_clock.revision,
    'routes', {_ROUTES_JSON.format("")},
    'draining', EXISTS (SELECT FROM node_state WHERE name = $3 AND cordons <> '{{}}'),
    'gateways', {_GATEWAYS_JSON})
FROM route_clock"""
_ROUTE_PAGE_SQL = f"SELECT to_json({_ROUTES_JSON.format('AND address > $3 ORDER BY address')})"

# A row version that the previous snapshot missed was written by its oldest running transaction, $1,
# or by a later one. So no column has to record the order of the changes.
_REVISIONS_SQL = f"""
SELECT json_object_agg(name, revision), pg_snapshot_xmin(pg_current_snapshot())::text FROM (
    SELECT name, desired_revision FROM node_state
    WHERE $1::text IS NULL OR age(xmin) <= (SELECT age($1::xid8::xid)) OR name = ANY ($2)
    UNION ALL SELECT '{ROUTES_KEY}', revision FROM route_clock
) revisions (name, revision)"""


async def load_revisions(
    database: Database, cursor: str | None = None, names: Sequence[str] = ()
) -> tuple[dict[str, int], str]:
    """Return the revisions of `names`, those changed since `cursor` (None: all), and a cursor."""
    [(content, next_cursor)] = await database.fetch(_REVISIONS_SQL, cursor, names)
    return msgspec.json.decode(content, type=dict[str, int]), next_cursor


class StateReader:
    """The states that agents need at the same time share one statement and its barrier."""

    def __init__(self, database: Database) -> None:
        self.database = database
        self._slots = asyncio.Semaphore(_BATCH_CONCURRENCY)  # Full batches start beyond that.
        self._batches = Batcher(
            self._fetch_states,
            max_size=_MAX_BATCH_SIZE,
            concurrency=_BATCH_CONCURRENCY,
            max_delay_s=_MAX_BATCH_DELAY_S,
        )

    async def fetch_state(self, host: str, known_revisions: str | None) -> str:
        """Return the JSON of the ports, or without `known_revisions` that of the guests."""
        return await self._batches.submit(None, (host, known_revisions))

    async def _fetch_states(self, _: None, requests: list[tuple[str, str | None]]) -> list[str]:
        database, timeout_s = self.database, REQUEST_QUEUE_TIMEOUT_S
        async with (
            database.admit_request(timeout_s, self._slots),
            database.admit_request(timeout_s),
        ):
            states: list[str] = await database.fetch_value(
                _STATES_SQL, *zip(*requests, strict=True), is_urgent=True
            )
        return states


async def load_host_state(reader: StateReader, host: str) -> HostState:
    return _host_state_decoder.decode(await reader.fetch_state(host, None))


async def load_port_state(
    reader: StateReader, host: str, known_ports: Collection[Port] = ()
) -> PortState:
    """The database sends no rules that `known_ports` have at the same revision."""
    known = {port.guest_id: port for port in known_ports if port.rules}
    revisions = msgspec.json.encode({key: port.rules_revision for key, port in known.items()})
    content = await reader.fetch_state(host, revisions.decode())
    state, rules, missing_ids = _decode_port_state(content, known)
    if missing_ids:
        async with (
            reader.database.admit_request(REQUEST_QUEUE_TIMEOUT_S),
            reader.database.transaction(_PAGING_TIMEOUT_S) as connection,
        ):
            await connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            content = await connection.fetchval(_PORT_STATE_SQL, host, revisions.decode())
            state, rules, missing_ids = _decode_port_state(content, known)
            for start in range(0, len(missing_ids), _RULE_PAGE_SIZE):
                page = missing_ids[start : start + _RULE_PAGE_SIZE]
                for guest_id, text in await connection.fetch(_RULE_PAGE_SQL, page):
                    rules[guest_id] = msgspec.json.decode(text, type=_Rules)
    ports = (replace(port, rules=rules.get(port.guest_id, port.rules)) for port in state.ports)
    return replace(state, ports=tuple(ports))


def _decode_port_state(
    content: str, known: Mapping[str, Port]
) -> tuple[PortState, dict[str, _Rules], list[str]]:
    """Also return the omitted rules that are `known`, and the guests whose rules are not."""
    state, omitted_ids = _port_state_decoder.decode(content)
    revisions = {port.guest_id: port.rules_revision for port in state.ports}
    rules = {
        key: known[key].rules
        for key in omitted_ids
        if key in known and known[key].rules_revision == revisions[key]
    }
    return state, rules, [key for key in omitted_ids if key not in rules]


async def omit_enforced_ports(
    database: Database, host: str, state: PortState, received: PortState
) -> PortState:
    """Keep a host's many unchanged rules from delaying each change. Its agent has `received`.

    An agent keeps an unlisted port that it has applied, as long as the guest's interface exists.
    """
    if sum(len(port.rules) for port in state.ports) <= MAX_REPEATED_RULE_COUNT:
        return state
    async with database.admit_request(REQUEST_QUEUE_TIMEOUT_S):
        applied_revisions = {
            row[0]: row[1] for row in await database.fetch(_APPLIED_RULES_SQL, host)
        }
    previous_ports = {port.guest_id: port for port in received.ports}
    ports = (
        port
        for port in state.ports
        if len(port.rules) <= MAX_INLINE_RULE_COUNT
        or applied_revisions.get(port.guest_id) != port.rules_revision
        or previous_ports.get(port.guest_id) != port
        or port.incoming
        or port.deleted
    )
    return replace(state, ports=tuple(ports))


async def load_route_state(
    database: Database, node: str, after_revision: int, *, accepts_pages: bool = False
) -> RouteState:
    """Many routes take several statements, and may then be newer than the result's revision.

    Each such route has a later revision, so the next request returns it again.
    """
    content = await database.fetch_value(
        _ROUTE_STATE_SQL, after_revision, ROUTE_PAGE_SIZE, node, is_urgent=True
    )
    state = msgspec.json.decode(content, type=RouteState)
    if len(state.routes) < ROUTE_PAGE_SIZE:
        return replace(state, routes=_withdraw_invalid_routes(state.routes))
    page = await load_route_page(database, after_revision, "0.0.0.0/0")
    routes = list(page.routes)
    while page.has_more and not accepts_pages:
        page = await load_route_page(database, after_revision, routes[-1].address)
        routes += page.routes
    return replace(state, routes=tuple(routes), has_more=page.has_more)


async def load_route_page(
    database: Database, after_revision: int, after_address: str
) -> RouteState:
    content = await database.fetch_value(
        _ROUTE_PAGE_SQL, after_revision, ROUTE_PAGE_SIZE, after_address
    )
    routes = _withdraw_invalid_routes(msgspec.json.decode(content, type=tuple[Route, ...]))
    return RouteState(after_revision, routes, has_more=len(routes) == ROUTE_PAGE_SIZE)


def _withdraw_invalid_routes(routes: tuple[Route, ...]) -> tuple[Route, ...]:
    """A conductor of hitless 0.3.0 registers any `tunnel_address`, which would fail the reply."""
    addresses = {route.tunnel_address for route in routes}
    invalid = {address for address in addresses if address and not is_unicast_address(address)}
    return tuple(
        replace(route, tunnel_address="") if route.tunnel_address in invalid else route
        for route in routes
    )
