"""Holds the volumes that a guest of the lost commits may use, until every host has ruled it out.

Such a volume is not deleted, erased or attached, and its guest does not start. A host that has
sent no `VolumeUsage` holds all of them until it reports or is removed.
"""

import uuid

from hitless.database.client import Database
from hitless_cloud.services.messages import VolumeUsage
from hitless_cloud.services.store.transactions import change_ledger

# Even a volume that is deleted with its server is detached by the removal of its recorded host.
# A tenant may have deleted one between the restore and its detection.
HOLD_VOLUMES_SQL = """
INSERT INTO unverified_hosts SELECT name FROM nodes WHERE role = 'host' AND NOT removed
ON CONFLICT (name) DO UPDATE SET volume_ids = NULL;
INSERT INTO unverified_volumes SELECT id FROM volumes ON CONFLICT DO NOTHING;
UPDATE volumes SET erasing_host = NULL WHERE deleted"""

_HOSTS = "unverified_hosts JOIN nodes USING (name) WHERE NOT removed"
UNREPORTED_HOSTS_SQL = f"SELECT name FROM {_HOSTS} AND volume_ids IS NULL"
# A report needs the host's compute agent, its hypervisor and its storage agent.
RESPONSIVE_NODES_SQL = """SELECT node FROM (
    SELECT node, bool_or(reachable) AS reachable FROM member_status GROUP BY node, component
) components GROUP BY node HAVING bool_and(reachable)"""
REPORTED_VOLUME_IDS_SQL = f"ARRAY(SELECT unnest(volume_ids) FROM {_HOSTS})"
_VERIFIED_VOLUMES = f"""unverified_volumes WHERE NOT EXISTS ({UNREPORTED_HOSTS_SQL})
    AND id <> ALL ({REPORTED_VOLUME_IDS_SQL})"""
HAS_VERIFIED_VOLUMES_SQL = f"EXISTS (SELECT FROM {_VERIFIED_VOLUMES})"
_RELEASE_SQL = f"""
WITH released AS (DELETE FROM {_VERIFIED_VOLUMES} RETURNING id)
SELECT DISTINCT host FROM guests WHERE state = 'starting' AND volume_id IN (TABLE released)"""

# A report about an earlier revision says nothing about the guests that were lost since. The lock
# rereads the base revision after a concurrent rebase.
_RECORD_USAGE_SQL = """
UPDATE unverified_hosts SET volume_ids = $3
WHERE name = $1 AND volume_ids IS DISTINCT FROM $3 AND (volume_ids IS NULL OR volume_ids @> $3)
  AND $2 >= (SELECT base_revision FROM database_history FOR SHARE)
  AND $2 <= (SELECT desired_revision FROM node_state WHERE name = $1)"""


def build_unverified_sql(volume_id_sql: str) -> str:
    return f"EXISTS (SELECT FROM unverified_volumes held WHERE held.id = {volume_id_sql})"


async def record_volume_usage(database: Database, host: str, usage: VolumeUsage) -> None:
    """Raises ValueError for an invalid `usage`."""
    if not 0 <= usage.revision < 1 << 63:
        raise ValueError(f"revision {usage.revision} is out of range")
    volume_ids = sorted(map(uuid.UUID, usage.volume_ids))
    await database.execute(_RECORD_USAGE_SQL, host, usage.revision, volume_ids)


async def release_verified_volumes(database: Database) -> None:
    async with database.transaction() as connection, change_ledger(connection) as change:
        change.notified_hosts.update(row["host"] for row in await connection.fetch(_RELEASE_SQL))
