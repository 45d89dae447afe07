"""Servers and their security rules, read and written in the row format of the cap."""

import random
import uuid
from collections.abc import Mapping, Sequence

import msgspec

from hitless.database.client import Database, add_barrier
from hitless_cloud.services.api import resources
from hitless_cloud.services.api.batches import render_batch_read
from hitless_cloud.services.api.operation import (
    MAX_PAGE_BYTES,
    ApiError,
    ApiOperation,
    Call,
    build_collision_error,
    render_json,
    render_write,
)
from hitless_cloud.services.api.rows import RowFormat
from hitless_cloud.services.api.volumes import explain_unusable_volume, find_recovery_error
from hitless_cloud.services.config import NetworkConfig
from hitless_cloud.services.limits import MAX_PENDING_SERVER_COUNT, MAX_VOLUME_SIZE_GB
from hitless_cloud.services.store.history import (
    IS_RECOVERING_SQL,
    HistoryMonitor,
    build_continuity_sql,
)
from hitless_cloud.services.store.ledger import SCHEDULER_CHANNEL
from hitless_cloud.services.store.transactions import SUPPRESS_NOTIFY_CALL
from hitless_cloud.services.store.unverified_volumes import build_unverified_sql

LIVE_SERVERS = "tenant = $1 AND deleted_at IS NULL"
_DEFAULT_VOLUME_SIZE_GB = 1

# After a switchover, packets pass the source's rules until every network node has the new route.
# `host` shows the switchover, since a locked guest's row can be newer than the snapshot.
_RULE_COLUMNS = """
    rules, rules_revision, applied_rules_revision = rules_revision AND (
        migration_id IS NULL OR spare_applied_rules_revision = rules_revision OR NOT EXISTS (
            SELECT FROM migrations m
            WHERE m.id = migration_id AND m.destination = host AND m.phase <> 'completed')
    ) AS rules_applied"""
_SERVER_JSON = render_json(f"""
    s.id, name, label, priority, revision, state AS status, memory_mib, user_data, pool,
    migratable, handoff, group_id, volume_id, host(address) AS address,
    host(floating_address) AS floating_address, {_RULE_COLUMNS}""")

_CREATE_SQL = """
request AS (
    SELECT $2::uuid AS id WHERE {is_admitted} AND ($6::uuid IS NULL
        OR EXISTS (SELECT FROM groups WHERE id = $6 AND tenant = $1 FOR KEY SHARE))
), attached_volume AS (
    UPDATE volumes SET server_id = request.id FROM request
    WHERE volumes.id = $7 AND tenant = $1 AND server_id IS NULL AND NOT deleted
      AND size_gb <= {max_size_gb} AND NOT {is_unverified}
    RETURNING volumes.id
), new_volume AS (
    INSERT INTO volumes (id, tenant, name, size_gb, server_address, server_id, delete_with_server)
    SELECT gen_random_uuid(), $1, '', $8, $9, id, true FROM request WHERE $7 IS NULL RETURNING id
), g AS (
    INSERT INTO guests (id, tenant, group_id, volume_id, memory_mib, pool, migratable, handoff,
                        user_data, rules, requested_host, address, floating_address)
    SELECT $2, $1, $6, id, $10, $11, $12, $13, $14, $15, $16,
           set_masklen($17::cidr::inet, 32) + address_offset,
           set_masklen($18::cidr::inet, 32) + address_offset
    FROM (TABLE attached_volume UNION ALL TABLE new_volume) volume,
         allocate_address_offset($17) address_offset
    RETURNING *
), s AS (
    INSERT INTO servers (id, tenant, name, {columns}) SELECT id, $1, $3, {values} FROM g
    RETURNING {select_list}
), result AS (SELECT {server_json} AS body FROM s, g)"""

_LIVE_GUEST = "tenant = $1 AND id = $2 AND NOT deleted"
# An unlisted guest has no server. The count only locks the server first.
_DELETE_SQL = f"""
s AS (UPDATE servers SET deleted_at = now() WHERE {LIVE_SERVERS} AND id = $2 RETURNING id),
g AS (
    UPDATE guests SET deleted = true WHERE {_LIVE_GUEST} AND (SELECT count(*) FROM s) >= 0
    RETURNING host, spare_host
), result AS (
    SELECT '' AS body, advance_revisions(ARRAY[host, spare_host], NULL)
    FROM g, {SUPPRESS_NOTIFY_CALL}
)"""

_GET_RULES_SQL = f"SELECT {render_json(_RULE_COLUMNS)} FROM guests WHERE {_LIVE_GUEST}"
_REPLACE_RULES_SQL = f"""
g AS (
    UPDATE guests SET rules = $3, rules_revision = rules_revision + 1
    WHERE {_LIVE_GUEST} AND {build_continuity_sql("$4")} RETURNING *
), result AS (
    SELECT {render_json(_RULE_COLUMNS)} AS body, advance_revisions(ARRAY[host, spare_host], NULL)
    FROM g, {SUPPRESS_NOTIFY_CALL}
)"""

# One server at a time, so that it reads no rules beyond the page: its lock on `servers` must end
# within the time that a schema step waits.
_LIST_SQL = f"""
WITH RECURSIVE page (body, id, row_count, byte_count) AS (
    SELECT NULL::text, $2::uuid, 0, 0
    UNION ALL
    SELECT item.body, item.id, row_count + 1, byte_count + coalesce(octet_length(item.body), 0)
    FROM page, LATERAL (
        SELECT (SELECT {_SERVER_JSON} FROM guests g WHERE g.id = s.id) AS body, s.id FROM (
            SELECT {{}} FROM servers WHERE {LIVE_SERVERS} AND id > page.id ORDER BY id LIMIT 1
        ) s OFFSET 0
    ) item
    WHERE row_count < $3 AND byte_count <= {MAX_PAGE_BYTES}
) SELECT body, id FROM page WHERE body IS NOT NULL ORDER BY row_count"""

_PENDING_COUNT = """(
    SELECT count(*) FROM guests
    WHERE host IS NULL AND state = 'pending' AND NOT deleted AND tenant = $1)"""
_GROUP_SQL = "SELECT FROM groups WHERE tenant = $1 AND id = $2"


class _Statements:
    """Each names only the columns of its format, so it survives the expansion and contraction."""

    def __init__(self, row_format: RowFormat) -> None:
        select_list = f"id, name, revision, {row_format.get_select_list()}"
        assignments = row_format.get_assignments("$4::text", "$5::integer")
        self.get = f"""
            SELECT {_SERVER_JSON}
            FROM (SELECT {select_list} FROM servers WHERE {LIVE_SERVERS} AND id = $2) s
            JOIN guests g USING (id)"""
        self.list = _LIST_SQL.format(select_list)
        has_quota = f"{_PENDING_COUNT} < {MAX_PENDING_SERVER_COUNT}"
        self.create = _CREATE_SQL.format(
            is_admitted=f"NOT {IS_RECOVERING_SQL} AND {has_quota}",
            max_size_gb=MAX_VOLUME_SIZE_GB,
            is_unverified=build_unverified_sql("volumes.id"),
            columns=", ".join(assignments),
            values=", ".join(assignments.values()),
            select_list=select_list,
            server_json=_SERVER_JSON,
        )
        updates = ", ".join(
            f"{column} = coalesce({value}, {column})" for column, value in assignments.items()
        )
        # The lock rereads the guest, and keeps a PUT of its rules from committing first.
        self.update = f"""
            s AS (
                UPDATE servers SET revision = revision + 1, name = coalesce($3, name), {updates}
                WHERE {LIVE_SERVERS} AND id = $2 AND {build_continuity_sql("$6")}
                RETURNING {select_list}
            ), g AS (SELECT * FROM guests WHERE id = (SELECT id FROM s) FOR SHARE),
            result AS (SELECT {_SERVER_JSON} AS body FROM s, g)"""


class Servers:
    def __init__(
        self,
        row_formats: Mapping[int, RowFormat],
        network: NetworkConfig,
        storage_addresses: Sequence[str],
        history: HistoryMonitor,
    ) -> None:
        self._history = history
        self._statements = {cap: _Statements(item) for cap, item in row_formats.items()}
        self._network = network
        self._storage_addresses = storage_addresses

    def list_operations(self) -> list[ApiOperation]:
        server, page = resources.Server, resources.Page[resources.Server]
        path, rule_set = "/v1/servers/{id}", resources.RuleSet
        return [
            ApiOperation("GET", path, self.get_server, server),
            ApiOperation("PATCH", path, self.update_server, server, 200, resources.ServerUpdate),
            ApiOperation("DELETE", path, delete_server, None, 204, is_expensive=True),
            ApiOperation(
                "GET",
                "/v1/servers",
                self.list_servers,
                page,
                query_type=resources.PageQuery,
                is_expensive=True,
            ),
            ApiOperation(
                "POST", "/v1/servers", self.create_server, server, 202, resources.ServerCreation
            ),
            ApiOperation("GET", f"{path}/rules", get_rules, rule_set),
            ApiOperation(
                "PUT",
                f"{path}/rules",
                self.replace_rules,
                rule_set,
                200,
                resources.RulesUpdate,
                is_expensive=True,
            ),
        ]

    async def warm_up(self, database: Database, cap: int) -> None:
        """Prepare the frequent statements. They match no row, as no tenant has an empty name."""
        if (statements := self._statements.get(cap)) is None:
            return  # This release will be refused registration.
        server_id = uuid.UUID(int=0)
        get_sql = render_batch_read(statements.get)
        for sql in (get_sql, add_barrier(get_sql)):
            await database.warm_up_statement(sql, [""], [str(server_id)])
        await database.warm_up_statement(statements.list, "", server_id, 1)
        arguments = (server_id, None, None, None, 0)
        update_sql = render_write(statements.update, len(arguments))
        await database.warm_up_statement(update_sql, "", *arguments, "", b"")

    async def get_server(self, call: Call) -> str:
        """Get a server."""
        return await call.read_resource(self._statements[call.cap].get)

    async def list_servers(self, call: Call) -> str:
        """List servers in ID order."""
        return await call.read_page(self._statements[call.cap].list)

    async def update_server(self, call: Call) -> str:
        """Change the given fields of a server."""
        update: resources.ServerUpdate = call.body
        fields = (update.name, update.label, update.priority)
        values = [None if value is msgspec.UNSET else value for value in fields]
        sql = self._statements[call.cap].update
        return await call.write(
            sql,
            *(call.resource_id, *values, self._history.seen_tick),
            is_batched=True,
            explain_refusal=_explain_refused_update,
        )

    async def replace_rules(self, call: Call) -> str:
        """Replace all security rules of a server."""
        rules = msgspec.json.encode(call.body.rules).decode()
        return await call.write_guest(
            _REPLACE_RULES_SQL,
            *(call.resource_id, rules, self._history.seen_tick),
            explain_refusal=_explain_refused_update,
        )

    async def create_server(self, call: Call) -> str:
        """Create a server, which is pending until a host can take it."""
        server: resources.ServerCreation = call.body
        if server.host is not None and not call.is_admin:
            raise ApiError("forbidden", "only the administrator may set host")
        body = await call.write(
            self._statements[call.cap].create,
            *(uuid.uuid4(), server.name, server.label, server.priority),
            *(server.group_id, server.volume_id),
            server.volume_size_gb or _DEFAULT_VOLUME_SIZE_GB,
            random.choice(self._storage_addresses),
            *(server.memory_mib, server.pool, server.migratable, server.handoff),
            *(server.user_data, msgspec.json.encode(server.rules).decode(), server.host),
            *(self._network.private_network, self._network.floating_network),
            explain_refusal=_explain_refused_creation,
        )
        call.database.notify(SCHEDULER_CHANNEL)
        return body


async def _explain_refused_update(call: Call) -> ApiError:
    sql = f"SELECT true FROM servers WHERE {LIVE_SERVERS} AND id = $2"
    if isinstance(call.body, resources.RulesUpdate):  # An unlisted guest has rules, but no server.
        sql = f"SELECT true FROM guests WHERE {_LIVE_GUEST}"
    if await call.database.fetch_value(sql, call.tenant, call.resource_id):
        return ApiError("unavailable", "the database was restored; revisions are being raised")
    return call.build_not_found_error()


async def _explain_refused_creation(call: Call) -> ApiError:
    server: resources.ServerCreation = call.body
    if server.group_id and not await call.database.fetch(_GROUP_SQL, call.tenant, server.group_id):
        return ApiError("not_found", f"group {server.group_id} does not exist")
    pending_count = await call.database.fetch_value(f"SELECT {_PENDING_COUNT}", call.tenant)
    if pending_count >= MAX_PENDING_SERVER_COUNT:
        message = f"tenant {call.tenant} has {pending_count} pending servers, which is the limit"
        return ApiError("rate_limited", message)
    if server.volume_id:
        return await explain_unusable_volume(call, server.volume_id, MAX_VOLUME_SIZE_GB)
    # Otherwise two creates drew the last address.
    return await find_recovery_error(call) or build_collision_error()


async def delete_server(call: Call) -> str:
    """Delete a server."""
    return await call.write_guest(_DELETE_SQL, call.resource_id)


async def get_rules(call: Call) -> str:
    """Get a server's security rules, and whether its host enforces them."""
    return await call.read(_GET_RULES_SQL, call.resource_id)


async def read_server_column(call: Call, column: str) -> str:
    """Return `column` of the server in the path, as a JSON object with that one key."""
    sql = f"SELECT {render_json(column)} FROM servers WHERE {LIVE_SERVERS} AND id = $2"
    return await call.read(sql, call.resource_id)


async def write_server_column(call: Call, column: str) -> str:
    """Store the body's field `column` in the column of that name, and return it as JSON."""
    sql = f"""result AS (
        UPDATE servers SET {column} = $3 WHERE {LIVE_SERVERS} AND id = $2
        RETURNING {render_json(column)} AS body)"""
    return await call.write(sql, call.resource_id, getattr(call.body, column), is_batched=True)
