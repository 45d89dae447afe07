"""Tenants, schedulers, agents and the drain planner change the same rows at once."""

import asyncio
import itertools
import random

import pytest

from hitless.orchestrator.driver import Move
from hitless_cloud.services.messages import ReportPorts, ReportRoutes, WatchRoutes
from hitless_cloud.services.store import operations, reservations
from tests.support.control_plane import get_guests, report_guest, start_migration, uncordon_node

MIGRATION_COUNT = 10
VIOLATIONS_SQL = """
SELECT 'overcommitted', name FROM nodes
WHERE memory_mib < (SELECT sum(memory_mib) FROM guests WHERE name IN (host, spare_host))
UNION ALL
SELECT 'shared by a group', name FROM guests, unnest(ARRAY[host, spare_host]) name
WHERE name IS NOT NULL AND group_id IS NOT NULL GROUP BY group_id, name HAVING count(*) > 1
UNION ALL
SELECT 'wrong route', host(address) FROM guests g FULL JOIN routes r USING (address)
WHERE g.host IS DISTINCT FROM r.host"""
LEFTOVERS_SQL = """
SELECT 'guest' FROM guests UNION ALL SELECT 'migration' FROM migrations WHERE NOT finished"""


class Actors:
    def __init__(self, cloud, hosts, network, group_id, seed):
        self.cloud, self.hosts, self.network, self.group_id = cloud, hosts, network, group_id
        self.generator = random.Random(seed)
        self.server_ids = []
        self.migration_ids = map(str, itertools.count())

    async def act_as_tenant(self):
        if len(self.server_ids) < 8:
            group_id = self.generator.choice([None, None, self.group_id])
            server = await self.cloud.create_server(memory_mib=20, group_id=group_id)
            self.server_ids.append(server["id"])
        elif self.generator.random() < 0.1:
            await self.delete_server()
        else:
            path = f"/v1/servers/{self.generator.choice(self.server_ids)}/rules"
            assert (await self.cloud.client.put(path, json={"rules": []})).status_code in (200, 404)

    async def delete_server(self):
        server_id = self.server_ids.pop(self.generator.randrange(len(self.server_ids)))
        (await self.cloud.client.delete(f"/v1/servers/{server_id}")).raise_for_status()

    async def act_as_agents(self):
        for name, link in self.hosts.items():
            guests = await get_guests(link)
            await link.call(ReportPorts(dict.fromkeys(guests, 1)))
            for guest_id, guest in guests.items():
                state = "deleted" if guest.state == "deleted" else "running"
                progress = self.choose_progress(name, guest.migration) if guest.migration else ()
                await report_guest(link, guest_id, state, *progress)
        await self.network.call(ReportRoutes((await self.network.call(WatchRoutes(-1))).revision))

    def choose_progress(self, host, migration):
        if migration.phase in ("completed", "aborted"):
            return migration.migration_id, "finished"
        if host == migration.destination:
            return migration.migration_id, "listening"
        if migration.phase in ("copying", "aborting"):
            return migration.migration_id, self.generator.choice(["switched", "aborted"])
        return ()

    async def act_as_planner(self):
        run_operation = self.cloud.run_operation
        source, destination = self.generator.sample(list(self.hosts), 2)
        guests = (await run_operation(operations.get_host, source)).guests
        moves = [
            Move(next(self.migration_ids), guest.guest_id, source, destination)
            for guest in [guest for guest in guests if guest.running][:1]
        ]
        if await run_operation(reservations.reserve, moves, cordon=source, owner="test") and moves:
            await run_operation(start_migration, moves[0].migration_id, 1, 0)
        await run_operation(uncordon_node, source, "test", preferred=True)
        await run_operation(operations.set_preferred, [destination])

    async def check_ledger(self):
        assert await self.cloud.database.fetch(VIOLATIONS_SQL) == []


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.usefixtures("long_lock_timeout")
async def test_ledger_stays_consistent_and_nothing_deadlocks(cloud, seed):
    hosts = {f"host-{index}": await cloud.add_node(f"host-{index}") for index in range(3)}
    network = await cloud.add_node("network-0", "network")
    group = (await cloud.client.post("/v1/groups", json={})).json()
    actors = Actors(cloud, hosts, network, group["id"], seed)

    async def repeat_action(action):
        sql = "SELECT FROM migrations WHERE finished"
        while len(await cloud.database.fetch(sql)) < MIGRATION_COUNT:
            await action()
            await asyncio.sleep(actors.generator.uniform(0, 0.02))

    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        for action in (
            *[actors.act_as_tenant, cloud.schedule_guests] * 2,
            *(actors.act_as_agents, actors.act_as_planner, actors.check_ledger),
        ):
            tasks.create_task(repeat_action(action))

    while actors.server_ids:
        await actors.delete_server()
    for _ in range(6):  # More than a migration and a deletion have phases.
        await cloud.schedule_guests()
        await actors.act_as_agents()
    await actors.check_ledger()
    assert await cloud.database.fetch(LEFTOVERS_SQL) == []
    sql = "SELECT deadlocks FROM pg_stat_database WHERE datname = current_database()"
    assert (await cloud.database.fetch(sql))[0][0] == 0
