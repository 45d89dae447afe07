"""The capacity ledger: which guest claims memory on which host.

A claim is a guest's row, so no counter can drift from it. `transactions.py` has the locks under
which a claim, a cordon, a route or a migration changes.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

import asyncpg
import msgspec
from msgspec.structs import replace

from hitless.database.client import Connection
from hitless.placement import rules
from hitless.placement.model import Guest, Host
from hitless_cloud.services import limits
from hitless_cloud.services.store.transactions import LEDGER_CHANNEL, LedgerChange

SCHEDULER_CHANNEL = "scheduler_work"

# The pool of a probe guest of the driver. A suffix names the node whose scheduler must place it.
PROBE_POOL_PREFIX = "probe:"
IS_PROBE = f"starts_with(g.pool, '{PROBE_POOL_PREFIX}')"
# After lost commits such a guest can still read `running`, since another host may have it.
HAS_EXITED = "(g.state = 'exited' OR (g.id, g.host) IN (TABLE unverified_exits))"
# An exited guest has no process and no memory, and never runs again. Its row stays with its host,
# which cleans up once the tenant deletes it, but it claims nothing and no drain has to move it.
# Nor does a probe guest: like an agent, it uses the memory that the host keeps for itself.
HOLDS_CLAIM = f"((NOT {HAS_EXITED} OR g.migration_id IS NOT NULL) AND NOT {IS_PROBE})"
# The fields of Guest, from "guests g".
GUEST_JSON = """json_build_object(
    'guest_id', g.id, 'memory_mib', g.memory_mib, 'pool', g.pool,
    'group_id', coalesce(g.group_id::text, ''),
    'group_scope', coalesce((SELECT scope FROM groups WHERE id = g.group_id), 'host'),
    'migratable', g.migratable AND g.state <> 'exited', 'handoff', g.handoff,
    'running', g.state IN ('running', 'exited') AND NOT g.deleted,
    'dirty_mib_per_s', g.dirty_mib_per_s, 'working_set_mib', g.working_set_mib)"""

# For a planner, a guest stays on the source until its migration has finished.
# A probe guest is listed only as a member of its group, with which the driver tests anti-affinity.
# A removed host is listed only beside groups, whose members it may still run, and takes no guest.
_SELECT_HOSTS_SQL = f"""
SELECT json_build_object(
    'name', name, 'rack', rack, 'pool', n.pool, 'memory_mib', n.memory_mib,
    'claimed_mib', (
        SELECT coalesce(sum(memory_mib), 0) FROM guests g WHERE host = n.name AND {HOLDS_CLAIM})
        + (SELECT coalesce(sum(memory_mib), 0) FROM guests g
           WHERE spare_host = n.name AND NOT {IS_PROBE}),
    'cordons', CASE WHEN removed THEN '{{removed}}' ELSE cordons END,
    'preferred', preferred, 'revision', ledger_revision,
    'migration_mib_per_s', migration_mib_per_s, 'rack_uplink_mib_per_s', rack_uplink_mib_per_s,
    'guests', coalesce(guests, '[]'), 'incoming', coalesce(incoming, '[]')), name
FROM nodes n JOIN node_state USING (name), LATERAL (
    SELECT json_agg(guest) FILTER (WHERE destination IS DISTINCT FROM n.name) AS guests,
           json_agg(guest) FILTER (WHERE destination = n.name) AS incoming
    FROM (
        SELECT {GUEST_JSON} AS guest,
               (SELECT destination FROM migrations WHERE id = g.migration_id)
        FROM guests g
        WHERE cardinality($2::uuid[]) IS DISTINCT FROM 0 AND ($2 IS NULL OR g.group_id = ANY ($2))
          AND (g.host = n.name OR g.spare_host = n.name)
          AND ({HOLDS_CLAIM} OR ($2 IS NOT NULL AND {IS_PROBE}))
        ORDER BY g.key
    ) listed
) lists
WHERE role = 'host' AND (NOT removed OR cardinality($2) > 0)"""
HOSTS_SQL = f"{_SELECT_HOSTS_SQL} AND ($1::text[] IS NULL OR name = ANY ($1)) ORDER BY name"

_FREE_SLOTS_SQL = f"""(
    SELECT least($3 - count(*) FILTER (WHERE {HOLDS_CLAIM}), $4 - count(*))
    FROM guests g WHERE host = name OR spare_host = name)"""

# The hosts $1 and those of the groups $2, with only these groups' guests, and their free slots.
_CAPACITY_SQL = f"""
SELECT description, {_FREE_SLOTS_SQL} FROM (
    {_SELECT_HOSTS_SQL} AND name = ANY ($1::text[] || ARRAY(
        SELECT unnest(ARRAY[host, spare_host]) FROM guests WHERE group_id = ANY ($2)))
) hosts (description, name)"""

# A component without any member, as after `member remove`, is as absent as an unreachable one.
# Only those that some node has are required, since a release may drop one.
_RESPONSIVE_HOSTS_SQL = """
WITH required AS MATERIALIZED (
    SELECT ARRAY(SELECT name FROM unnest($2::text[]) name
                 WHERE EXISTS (SELECT FROM members WHERE component = name)) AS components)
SELECT ARRAY(
    SELECT node FROM (
        SELECT node, component, bool_or(reachable) OR $3 AS reachable FROM member_status
        WHERE {is_selected} GROUP BY 1, 2
    ) components
    GROUP BY node HAVING bool_and(reachable) AND array_agg(component) @> (TABLE required)
    INTERSECT SELECT name FROM nodes WHERE role = 'host' AND NOT removed)"""
_HOST_COMPONENTS = ["compute_agent", "network_agent", "storage_agent", "hypervisor"]

UNLISTED_TENANT = "hitless:unlisted"  # The API creates no tenant whose name has a colon.
# An unlisted guest may have taken its volume from a server that the lost commits had deleted.
_DELETE_GUESTS_SQL = f"""
WITH removed AS (
    DELETE FROM guests WHERE id = ANY ($1)
    RETURNING id, tenant, volume_id, host, spare_host, address, floating_address, migration_id
), detached AS (
    UPDATE volumes SET deleted = delete_with_server,
        server_id = CASE WHEN removed.tenant = '{UNLISTED_TENANT}' THEN (
            SELECT g.id FROM guests g
            WHERE g.volume_id = volumes.id AND g.id <> ALL ($1) AND state <> 'lost' LIMIT 1) END
    FROM removed WHERE volumes.id = volume_id AND server_id = removed.id
), cancelled AS (
    UPDATE migrations SET phase = 'aborted', reason = 'cancelled', detail = 'the guest was deleted',
                          source_finished = true, destination_finished = true, finished = true
    FROM removed WHERE guest_id = removed.id AND NOT finished
)
SELECT host, spare_host, address, floating_address, migration_id FROM removed"""

_host_decoder = msgspec.json.Decoder(Host)


async def load_hosts(
    connection: Connection,
    names: Collection[str] | None = None,
    group_ids: Collection[str] | None = None,
) -> list[Host]:
    """Return the hosts in `names`, listing only the guests in `group_ids`. None means all."""
    arguments = [None if items is None else list(items) for items in (names, group_ids)]
    return decode_hosts(await connection.fetch(HOSTS_SQL, *arguments))


def decode_hosts(rows: Iterable[asyncpg.Record]) -> list[Host]:
    return [_host_decoder.decode(row[0]) for row in rows]


async def list_responsive_hosts(
    connection: Connection,
    names: Collection[str] | None = None,
    *,
    ignores_heartbeats: bool = False,
) -> list[str]:
    """Return the hosts in `names` that can start a guest. None means all."""
    selected = None if names is None else list(names)
    # Two statements, since a plan for both cases would scan all members.
    is_selected = "$1::text[] IS NULL" if names is None else "node = ANY ($1)"
    hosts: list[str] = await connection.fetchval(
        _RESPONSIVE_HOSTS_SQL.format(is_selected=is_selected),
        selected,
        _HOST_COMPONENTS,
        ignores_heartbeats,
    )
    return hosts


class Capacity:
    """Applies the placement rules to a series of claims that are not committed yet."""

    def __init__(self, hosts: Iterable[Host], free_slots: Mapping[str, int]) -> None:
        self.hosts = {host.name: host for host in hosts}
        self.free_slots = dict(free_slots)  # Every claim but a probe's needs a slot.

    def copy(self) -> "Capacity":
        return Capacity(self.hosts.values(), self.free_slots)

    def claim_host(self, guest: Guest, name: str) -> bool:
        """Claim the host `name`, and return True, if it may take `guest`."""
        host = self.hosts.get(name)
        occupied = rules.find_occupied_domains(guest, self.hosts.values())
        if host is None or not can_take_guest(host, self.free_slots.get(name, 0), guest, occupied):
            return False
        self.free_slots[name] -= needs_slot(guest)
        self.hosts[name] = add_claim(host, guest)
        return True

    def release_claim(self, guest: Guest, name: str) -> None:
        """Remove the reservation of `guest` from the host `name`, if that host is loaded."""
        if host := self.hosts.get(name):
            incoming = tuple(item for item in host.incoming if item.guest_id != guest.guest_id)
            claimed_mib = host.claimed_mib - guest.memory_mib
            self.hosts[name] = replace(host, claimed_mib=claimed_mib, incoming=incoming)
            self.free_slots[name] = self.free_slots.get(name, 0) + 1


def needs_slot(guest: Guest) -> bool:
    return guest.memory_mib > 0  # A probe guest claims nothing.


def can_take_guest(
    host: Host, free_slot_count: int, guest: Guest, occupied_domains: Collection[str]
) -> bool:
    has_slot = free_slot_count > 0 or not needs_slot(guest)
    free_mib = rules.get_free_mib(host)
    return has_slot and not rules.find_refusal(guest, host, free_mib, occupied_domains)


def add_claim(host: Host, guest: Guest) -> Host:
    """Return `host` with a claim for `guest`, which it lists only as a member of a group."""
    incoming = (*host.incoming, guest) if guest.group_id else host.incoming
    return replace(host, claimed_mib=host.claimed_mib + guest.memory_mib, incoming=incoming)


async def load_capacity(
    connection: Connection, guests: Collection[Guest], host_names: Collection[str]
) -> Capacity:
    """Load what placing `guests` on `host_names` depends on: those, and their groups' hosts.

    The result stays valid while the claim locks of `host_names` and of the groups are held.
    """
    group_ids = {guest.group_id for guest in guests if guest.group_id}
    if not (host_names or group_ids):
        return Capacity((), {})
    maximums = limits.MAX_CLAIM_COUNT_PER_HOST, limits.MAX_ROW_COUNT_PER_HOST
    rows = await connection.fetch(_CAPACITY_SQL, list(host_names), list(group_ids), *maximums)
    hosts = decode_hosts(rows)
    return Capacity(hosts, {host.name: row[1] for host, row in zip(hosts, rows, strict=True)})


async def delete_guests(change: LedgerChange, guest_ids: Sequence[object]) -> None:
    """Release the claims, routes and volumes of locked guests that are known to run nowhere."""
    for row in await change.connection.fetch(_DELETE_GUESTS_SQL, guest_ids) if guest_ids else ():
        change.notified_hosts.add(row["host"])
        change.changed_hosts.add(row["spare_host"])
        change.withdrawn_addresses[row["address"]] = row["floating_address"]
        if row["migration_id"]:
            change.connection.commit_notifications.append((LEDGER_CHANNEL, [row["migration_id"]]))
