"""Volumes."""

import math
import random
from collections.abc import Sequence
from uuid import UUID

from hitless_cloud.services.api.operation import ApiError, ApiOperation, Call, render_json
from hitless_cloud.services.api.resources import Page, PageQuery, Volume, VolumeCreation
from hitless_cloud.services.store.history import IS_RECOVERING_SQL
from hitless_cloud.services.store.unverified_volumes import build_unverified_sql

_VOLUME_JSON = render_json("id, name, size_gb, server_id")
# A deleted server holds its volume until its guest has stopped, which a tenant does not see.
_VISIBLE_VOLUMES = """(
    SELECT v.id, name, size_gb, CASE WHEN g.deleted IS NOT TRUE THEN server_id END AS server_id
    FROM volumes v LEFT JOIN guests g ON g.id = server_id
    WHERE v.tenant = $1 AND NOT v.deleted AND NOT (delete_with_server AND g.deleted IS TRUE)
) volumes"""
_READ_SQL = f"SELECT {_VOLUME_JSON}, id FROM {_VISIBLE_VOLUMES}"
_IS_UNVERIFIED = build_unverified_sql("volumes.id")
_HOLDER_SQL = f"""
SELECT server_id, size_gb, {_IS_UNVERIFIED} AS is_unverified
FROM {_VISIBLE_VOLUMES} WHERE id = $2"""
_CREATE_SQL = f"""result AS (
    INSERT INTO volumes (id, tenant, name, size_gb, server_address)
    VALUES (gen_random_uuid(), $1, $2, $3, $4) RETURNING {_VOLUME_JSON} AS body)"""
_DELETE_SQL = f"""result AS (
    UPDATE volumes SET deleted = true
    WHERE tenant = $1 AND id = $2 AND NOT deleted AND server_id IS NULL AND NOT {IS_RECOVERING_SQL}
      AND NOT {_IS_UNVERIFIED}
    RETURNING '' AS body)"""


def list_operations(storage_addresses: Sequence[str]) -> list[ApiOperation]:
    async def create_volume(call: Call) -> str:
        """Create a detached volume."""
        volume: VolumeCreation = call.body
        address = random.choice(storage_addresses)
        return await call.write(_CREATE_SQL, volume.name, volume.size_gb, address)

    return [
        ApiOperation("POST", "/v1/volumes", create_volume, Volume, 201, VolumeCreation),
        ApiOperation("GET", "/v1/volumes", list_volumes, Page[Volume], query_type=PageQuery),
        ApiOperation("GET", "/v1/volumes/{id}", get_volume, Volume),
        ApiOperation("DELETE", "/v1/volumes/{id}", delete_volume, None, 204),
    ]


async def get_volume(call: Call) -> str:
    """Get a volume."""
    return await call.read(f"{_READ_SQL} WHERE id = $2", call.resource_id)


async def list_volumes(call: Call) -> str:
    """List volumes in ID order."""
    return await call.read_page(f"{_READ_SQL} WHERE id > $2 ORDER BY id LIMIT $3")


async def delete_volume(call: Call) -> str:
    """Delete a detached volume and its data."""
    return await call.write(
        _DELETE_SQL,
        call.resource_id,
        explain_refusal=lambda call: explain_unusable_volume(call, call.resource_id),
    )


async def explain_unusable_volume(
    call: Call, volume_id: UUID, max_size_gb: float = math.inf
) -> ApiError:
    """Return why a statement could not attach or delete the volume."""
    if not (rows := await call.database.fetch(_HOLDER_SQL, call.tenant, volume_id)):
        return ApiError("not_found", f"volume {volume_id} does not exist")
    if server_id := rows[0]["server_id"]:
        return ApiError("conflict", f"volume {volume_id} is attached to server {server_id}")
    if (size_gb := rows[0]["size_gb"]) > max_size_gb:  # Older releases accepted it.
        message = f"volume {volume_id} has size_gb={size_gb}; the storage holds {max_size_gb}"
        return ApiError("conflict", message)
    if rows[0]["is_unverified"]:
        message = f"the database was restored; a host may still use volume {volume_id}"
        return ApiError("unavailable", message)
    detaching = ApiError("unavailable", f"volume {volume_id} is still being detached")
    return await find_recovery_error(call) or detaching


async def find_recovery_error(call: Call) -> ApiError | None:
    if await call.database.fetch_value(f"SELECT {IS_RECOVERING_SQL}"):
        return ApiError(
            "unavailable", "the database was restored; hosts are reporting their guests"
        )
    return None
