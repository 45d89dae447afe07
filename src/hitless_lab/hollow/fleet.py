"""Starts a lab in which the scenario's hosts are hollow."""

import asyncio
import contextlib
import importlib
import os
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hitless.database.client import Database
from hitless_cloud.compat.membership import NodeDescription
from hitless_cloud.deployment import ports
from hitless_cloud.services.store.transactions import change_ledger
from hitless_lab import description as constants
from hitless_lab.description import LabDescription, LabError
from hitless_lab.hollow.host import Shard
from hitless_lab.launcher import control, readiness, topology
from hitless_lab.launcher.bundles import get_bundle_path
from hitless_lab.launcher.commands import run_program
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.lifecycle import CREDENTIALS_FILE, LaunchOptions, open_lab
from hitless_lab.launcher.units import count_cpus
from hitless_lab.layout import Layout, expand_scenario
from hitless_lab.scenario import Fleet, Guests, HostClass, Scenario

_FIRST_AGENT_PORT = 10_000
_MAX_HOST_COUNT = 20_000  # Further ports are ephemeral.
_SETUP_TIMEOUT_S = 300
_INSERT_BATCH_SIZE = 2000
# glibc would return each staged bundle's buffers to the kernel, for 900 page faults a host.
_ALLOCATOR_SETTINGS = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 20),
}
_RULE = {"protocol": "tcp", "port_min": 22, "port_max": 22, "source_network": "0.0.0.0/0"}

_INSERT_GUESTS_SQL = f"""
WITH plan AS (
    SELECT *, gen_random_uuid() AS id, 'tenant-' || tenant_index AS tenant,
           md5(nullif("group", ''))::uuid AS group_id, 2 + nextval('address_counter') AS number
    FROM json_to_recordset($1::text::json) AS plan(
        name text, memory_mib integer, pool text, host text, tenant_index integer, "group" text,
        group_scope text, volume_size_gb integer, flow_rule_count integer)
), new_groups AS (
    INSERT INTO groups SELECT group_id, tenant, "group", group_scope FROM plan
    WHERE group_id IS NOT NULL ON CONFLICT DO NOTHING
), new_volumes AS (
    INSERT INTO volumes SELECT id, tenant, '', volume_size_gb, $2, id, true FROM plan
), new_servers AS (
    INSERT INTO servers (id, tenant, name, {{columns}})
    SELECT id, tenant, name, {{values}} FROM plan
)
INSERT INTO guests (id, tenant, memory_mib, pool, migratable, handoff, user_data, group_id,
                    volume_id, address, floating_address, state, host, rules,
                    applied_rules_revision)
SELECT id, tenant, memory_mib, pool, true, true, '', group_id, id,
       set_masklen('{constants.PRIVATE_NETWORK}'::inet, 32) + number,
       set_masklen('{constants.FLOATING_NETWORK}'::inet, 32) + number, 'running',
       'hollow-' || host, to_jsonb(array_fill($3::text::jsonb, ARRAY[flow_rule_count])), 1
FROM plan RETURNING id, host"""

_LAGGING_GATEWAYS_SQL = """
SELECT string_agg(name, ', ') || ' lack routes' FROM nodes JOIN node_state USING (name), route_clock
WHERE role = 'network' AND applied_route_revision < revision"""


def build_base_scenario(scenario: Scenario) -> Scenario:
    """Return the real part of `scenario`: all other roles, and one host in a pool of its own."""
    if (host_count := scenario.fleet.host_count) > _MAX_HOST_COUNT:
        raise LabError(f"hollow hosts need host_count <= {_MAX_HOST_COUNT}, not {host_count}")
    if scenario.faults or scenario.fleet.reboot_required_ranges or scenario.upgrade.soak_s:
        raise LabError("hollow hosts support no faults, reboot_required_ranges or soak_s")
    counts = scenario.fleet.control_node_count, scenario.fleet.network_node_count
    fleet = Fleet(*counts, 1, (HostClass(1, 64, "real-hosts"),))
    return replace(scenario, fleet=fleet, guests=Guests(()))


@contextlib.asynccontextmanager
async def open_base_lab(
    scenario: Scenario, options: LaunchOptions
) -> AsyncIterator[LabDescription]:
    """Start this machine's real nodes."""
    async with open_lab(build_base_scenario(scenario), options) as lab:
        # The router's kernel answers the gates' TCP probes and the network nodes' pings to hosts.
        router = f"--net=/proc/{control.get_supervisor_pid(Path(lab.directory))}/ns/net"
        tunnel_addresses = (
            topology.create_node(Path(), "host", index + 1, 0).addresses["tenant"]
            for index in range(scenario.fleet.host_count)
        )
        destinations = (constants.FLOATING_NETWORK, *tunnel_addresses)
        routes = [f"route add local {destination} dev lo" for destination in destinations]
        await run_program("nsenter", router, "ip", "-batch", "-", lines=routes)
        yield lab


@contextlib.asynccontextmanager
async def open_hollow_lab(
    scenario: Scenario, options: LaunchOptions
) -> AsyncIterator[tuple[LabDescription, Database]]:
    """Like `open_lab`, on machine 0. The hollow hosts share the client node's network namespace."""
    layout = expand_scenario(scenario)
    async with contextlib.AsyncExitStack() as stack:
        lab = await stack.enter_async_context(open_base_lab(scenario, options))
        options.report_progress(f"Starting {scenario.fleet.host_count} hollow hosts")
        await _start_shards(stack, lab, layout)
        database = Database(lab.database)
        stack.push_async_callback(database.close)
        options.report_progress(f"Inserting {scenario.guests.guest_count} guests")
        await _insert_guests(database, lab, layout)

        async def check_routes() -> str:
            return await database.fetch_value(_LAGGING_GATEWAYS_SQL) or ""

        await readiness.wait_until_resolved(check_routes, _SETUP_TIMEOUT_S)
        yield lab, database


async def _start_shards(
    stack: contextlib.AsyncExitStack, lab: LabDescription, layout: Layout
) -> None:
    hosts = []
    for index, host in enumerate(layout.hosts, start=1):
        addresses = topology.create_node(Path(), "host", index, 0).addresses
        hosts.append(
            NodeDescription(
                f"hollow-{host.name}",
                "host",
                f"{lab.client.addresses['management']}:{_FIRST_AGENT_PORT + index}",
                host.rack,
                host.pool,
                host.memory_mib,
                tunnel_address=addresses["tenant"],
                migration_address=f"{addresses['migration']}:{ports.MIGRATION_PORT}",
                migration_mib_per_s=host.migration_mib_per_s,
            )
        )
    template = Shard(
        [],
        {
            node.name: f"{node.addresses['management']}:{ports.CONDUCTOR_PORT}"
            for node in lab.get_nodes("control")
        },
        load_credentials(Path(lab.directory, CREDENTIALS_FILE)).authority,
        Path(lab.release_key).read_bytes(),
        Path(get_bundle_path(lab, lab.scenario.upgrade.releases[0])).read_bytes(),
    )
    processes, shard_count = [], min(count_cpus(), 1 + len(hosts) // 100)
    for index in range(shard_count):
        path = Path(lab.directory, "hollow", str(index), "shard")
        path.parent.mkdir(parents=True)
        path.write_bytes(msgspec.msgpack.encode(replace(template, hosts=hosts[index::shard_count])))
        command = (sys.executable, "-P", "-m", "hitless_lab.hollow.host", path)
        with open(path.with_suffix(".log"), "wb") as log:
            pipe = asyncio.subprocess.PIPE
            process = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, stderr=log, env=os.environ | _ALLOCATOR_SETTINGS
            )
        stack.push_async_callback(_kill_process, process)
        processes.append((path, process))
    for path, process in processes:
        if process.stdout:
            async with asyncio.timeout(_SETUP_TIMEOUT_S):
                line = await process.stdout.readline()
            if line != b"\n":
                raise LabError(f"the hollow hosts did not start: {line.decode()}; see {path}.log")


async def _kill_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


async def _insert_guests(database: Database, lab: LabDescription, layout: Layout) -> None:
    """Write the rows of running guests. Creating 90,000 through the API would take minutes."""
    storage = f"{lab.get_nodes('storage')[0].addresses['storage']}:{ports.FIRST_NBD_PORT}"
    rule = msgspec.json.encode(_RULE).decode()
    version = lab.scenario.upgrade.get_format_version(lab.scenario.upgrade.releases[0])
    row_format = importlib.import_module(f"hitless_cloud.releases.v{version}.rows").ROW_FORMAT
    fields = row_format.get_assignments("'tier=0'", "0")
    sql = _INSERT_GUESTS_SQL.format(columns=", ".join(fields), values=", ".join(fields.values()))
    guests = sorted(layout.guests, key=lambda guest: guest.host)
    for start in range(0, len(guests), _INSERT_BATCH_SIZE):
        plans = msgspec.json.encode(guests[start : start + _INSERT_BATCH_SIZE]).decode()
        async with database.transaction(_SETUP_TIMEOUT_S) as connection:
            await connection.execute("SET LOCAL lock_timeout = 0")
            rows = await connection.fetch(sql, plans, storage, rule)
            async with change_ledger(connection) as change:
                change.routed_guest_ids.update(row["id"] for row in rows)
                change.notified_hosts.update(row["host"] for row in rows)
    # Like autovacuum, it leaves the empty tables, whose cached plans would scan them as they grow.
    tables = "nodes, node_state, members, groups, volumes, servers, guests, routes"
    await database.execute(f"ANALYZE (SKIP_LOCKED) {tables}", timeout_s=_SETUP_TIMEOUT_S)
