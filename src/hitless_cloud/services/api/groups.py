"""Anti-affinity groups."""

from hitless_cloud.services.api.operation import ApiError, ApiOperation, Call, render_json
from hitless_cloud.services.api.resources import Group, GroupCreation, Page, PageQuery

_GROUP_JSON = render_json("id, name, scope")
_READ_SQL = f"SELECT {_GROUP_JSON}, id FROM groups WHERE tenant = $1"
_CREATE_SQL = f"""result AS (
    INSERT INTO groups (id, tenant, name, scope) VALUES (gen_random_uuid(), $1, $2, $3)
    RETURNING {_GROUP_JSON} AS body)"""
_DELETE_SQL = "result AS (DELETE FROM groups WHERE tenant = $1 AND id = $2 RETURNING '' AS body)"
_HAS_MEMBERS_SQL = """
SELECT EXISTS (SELECT FROM guests WHERE group_id = $2 AND NOT deleted)
FROM groups WHERE tenant = $1 AND id = $2"""


async def create_group(call: Call) -> str:
    """Create an anti-affinity group."""
    return await call.write(_CREATE_SQL, call.body.name, call.body.scope)


async def get_group(call: Call) -> str:
    """Get an anti-affinity group."""
    return await call.read(f"{_READ_SQL} AND id = $2", call.resource_id)


async def list_groups(call: Call) -> str:
    """List anti-affinity groups in ID order."""
    return await call.read_page(f"{_READ_SQL} AND id > $2 ORDER BY id LIMIT $3")


async def delete_group(call: Call) -> str:
    """Delete an anti-affinity group that has no members."""
    return await call.write(
        _DELETE_SQL, call.resource_id, explain_refusal=_explain_refused_deletion
    )


async def _explain_refused_deletion(call: Call) -> ApiError:
    has_members = await call.database.fetch_value(_HAS_MEMBERS_SQL, call.tenant, call.resource_id)
    if has_members is None:
        return call.build_not_found_error()
    if has_members:
        return ApiError("conflict", f"group {call.resource_id} has members")
    return ApiError("unavailable", f"a deleted member of group {call.resource_id} is stopping")


OPERATIONS = [
    ApiOperation("POST", "/v1/groups", create_group, Group, 201, GroupCreation),
    ApiOperation("GET", "/v1/groups", list_groups, Page[Group], query_type=PageQuery),
    ApiOperation("GET", "/v1/groups/{id}", get_group, Group),
    ApiOperation("DELETE", "/v1/groups/{id}", delete_group, None, 204),
]
