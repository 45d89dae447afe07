"""Health checks, tenants, and the administrator's view of guests."""

import msgspec

from hitless.protocol.configuration import Name
from hitless_cloud.services.api.access import hash_token
from hitless_cloud.services.api.draining import DrainMonitor
from hitless_cloud.services.api.operation import (
    ApiError,
    ApiOperation,
    Call,
    build_collision_error,
    render_json,
)
from hitless_cloud.services.api.resources import (
    GuestMobility,
    GuestPlacement,
    Health,
    MobilityUpdate,
    Page,
    PageQuery,
    Tenant,
    TenantUpdate,
)
from hitless_cloud.services.store.transactions import SUPPRESS_NOTIFY_CALL

_HEALTHY = '{"status":"ok"}'
_PUT_TENANT_SQL = f"""result AS (
    INSERT INTO tenants (name, token_hash) VALUES ($2, $3)
    ON CONFLICT (name) DO UPDATE SET token_hash = $3 RETURNING {render_json("name")} AS body)"""
_GUEST_JSON = render_json("""
    id, tenant, host, CASE WHEN deleted THEN 'deleting' ELSE state END AS status, memory_mib,
    host(address) AS address, host(floating_address) AS floating_address""")
_GUESTS_SQL = f"SELECT {_GUEST_JSON}, id FROM guests WHERE $1 IN ('', tenant)"
_UPDATE_MOBILITY_SQL = f"""
g AS (
    UPDATE guests SET migratable = coalesce($3, migratable), handoff = coalesce($4, handoff)
    WHERE $1 IN ('', tenant) AND id = $2 AND NOT deleted RETURNING *
), result AS (
    SELECT {render_json("id, migratable, handoff")} AS body,
           advance_revisions(NULL, ARRAY[host, spare_host])
    FROM g, {SUPPRESS_NOTIFY_CALL}
)"""


async def get_database_health(call: Call) -> str:
    """Check that this process reaches a database primary that has a quorum."""
    await call.database.fetch_value("SELECT 1")
    return _HEALTHY


async def put_tenant(call: Call) -> str:
    """Create a tenant, or replace its token."""
    token_hash = hash_token(call.body.token)
    return await call.write(
        _PUT_TENANT_SQL, call.resource_id, token_hash, explain_refusal=_explain_refused_token
    )


async def _explain_refused_token(call: Call) -> ApiError:
    sql = "SELECT true FROM tenants WHERE name <> $1 AND token_hash = $2"
    if not await call.database.fetch_value(sql, call.resource_id, hash_token(call.body.token)):
        return build_collision_error()  # With a concurrent creation of this same tenant.
    return ApiError("conflict", "another tenant has this token")


async def get_guest(call: Call) -> str:
    """Get the host of a guest."""
    return await call.read(f"{_GUESTS_SQL} AND id = $2", call.resource_id)


async def update_guest(call: Call) -> str:
    """Pin or unpin a guest, or allow or forbid its handoff. A move that has started goes on."""
    fields = (call.body.migratable, call.body.handoff)
    values = [None if value is msgspec.UNSET else value for value in fields]
    return await call.write_guest(_UPDATE_MOBILITY_SQL, call.resource_id, *values)


async def list_guests(call: Call) -> str:
    """List guests and their hosts in ID order."""
    return await call.read_page(f"{_GUESTS_SQL} AND id > $2 ORDER BY id LIMIT $3")


def list_operations(drain: DrainMonitor) -> list[ApiOperation]:
    async def get_health(call: Call) -> str:
        """Check that a load balancer should send requests to this process."""
        if drain.is_draining:
            raise ApiError("unavailable", "this control node is cordoned")
        return _HEALTHY

    return [
        ApiOperation("GET", "/health", get_health, Health, access="public"),
        ApiOperation("GET", "/health/database", get_database_health, Health, access="public"),
        ApiOperation(
            "PUT",
            "/admin/tenants/{id}",
            put_tenant,
            Tenant,
            200,
            TenantUpdate,
            id_type=Name,
            access="admin",
        ),
        ApiOperation(
            "GET",
            "/admin/guests",
            list_guests,
            Page[GuestPlacement],
            query_type=PageQuery,
            access="admin",
        ),
        ApiOperation("GET", "/admin/guests/{id}", get_guest, GuestPlacement, access="admin"),
        ApiOperation(
            "PATCH",
            "/admin/guests/{id}",
            update_guest,
            GuestMobility,
            200,
            MobilityUpdate,
            access="admin",
        ),
    ]
