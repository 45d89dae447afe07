import asyncio

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hitless.orchestrator.driver import Move
from hitless.rpc.peer import RemoteError
from hitless_cloud.services.conductor import revisions
from hitless_cloud.services.messages import (
    GuestReport,
    MigrationReport,
    ReportGuests,
    ReportPorts,
    ReportRoutes,
    WatchHost,
    WatchPorts,
    WatchRoutes,
)
from hitless_cloud.services.store import operations, reservations
from hitless_cloud.services.store.migration_state import MigrationRow
from hitless_cloud.services.store.migrations import HAS_DUE_MIGRATIONS_SQL
from tests.support.control_plane import cordon_node, get_guests, report_guest, start_migration
from tests.support.waiting import wait_until


class Fleet:
    """One guest of 60 MiB on `source`, reserved on `destination` as the migration "move"."""

    async def start(self, cloud, release=1):
        self.cloud = cloud
        self.source = await cloud.add_node("source", release=release)
        self.destination = await cloud.add_node(
            "destination", release=release, migration_address="10.4.0.2:1"
        )
        self.network = await cloud.add_node("network", "network", release)
        self.guest_id = await cloud.run_server(self.source, memory_mib=60)
        await self.confirm_routes()
        self.move = Move("move", self.guest_id, "source", "destination")
        assert await self.reserve([self.move], cordon="source")

    async def reserve(self, moves, cordon=None):
        return await self.cloud.run_operation(
            reservations.reserve, moves, cordon=cordon, owner="upgrade"
        )

    async def begin_copy(self):
        await self.cloud.run_operation(start_migration, "move", 100, 0)
        await self.report(self.destination, "listening")

    async def report(self, link, status, **fields):
        await report_guest(link, self.guest_id, "incoming", "move", status, **fields)

    async def confirm_routes(self):
        await self.network.call(ReportRoutes((await self.network.call(WatchRoutes(-1))).revision))
        # The conductor applies a report's effects after its acknowledgement.
        await wait_until(
            lambda: self.cloud.database.fetch_value(f"SELECT NOT {HAS_DUE_MIGRATIONS_SQL}")
        )

    async def finish_cleanup(self):
        for link in (self.source, self.destination):
            assert await self.get_state() == "running"
            await self.report(link, "finished")

    async def get_row(self):
        rows = await self.cloud.run_operation(operations.list_migrations, ["move"])
        return next(row for row in rows if row.id == "move")

    async def get_state(self):
        return operations.get_migration_state(await self.get_row())

    async def get_phase(self):
        return (await get_guests(self.source))[self.guest_id].migration.phase

    async def get_claims(self):
        hosts = await self.cloud.list_hosts({})
        return {name: host.claimed_mib for name, host in hosts.items() if host.claimed_mib}


@pytest.fixture
async def fleet(cloud):
    fleet = Fleet()
    await fleet.start(cloud)
    return fleet


async def test_reports_of_an_unregistered_member_change_nothing(cloud, fleet):
    await fleet.begin_copy()
    await cloud.database.execute("UPDATE route_clock SET revision = revision + 1")
    revision = (await fleet.network.call(WatchRoutes(-1))).revision
    stored_sql = """
    SELECT phase, spare_applied_rules_revision, (SELECT max(applied_route_revision) FROM node_state)
    FROM migrations, guests"""
    expected = await cloud.database.fetch(stored_sql)
    switched = GuestReport(fleet.guest_id, "running", migration=MigrationReport("move", "switched"))
    for link, report in (
        (fleet.destination, ReportGuests((switched,))),
        (fleet.destination, ReportPorts({fleet.guest_id: 1})),
        (fleet.network, ReportRoutes(revision)),
    ):
        await link._tasks.cancel()  # Its heartbeats would register it again.
        incarnation = link.registration.incarnation
        await cloud.database.execute("DELETE FROM members WHERE incarnation = $1", incarnation)
        with pytest.raises(RemoteError, match="is not registered"):
            await link.call_peer(await link._route.get_peer(), report)

    assert await cloud.database.fetch(stored_sql) == expected


async def test_network_agent_is_woken_only_by_a_phase_that_changes_its_ports(
    create_cloud, monkeypatch
):
    monkeypatch.setattr(revisions, "RECHECK_INTERVAL_S", 3600)
    fleet = Fleet()
    await fleet.start(await create_cloud(5), 5)

    async def watch_next(request_type):
        revision = (await fleet.destination.call(request_type(-1))).revision
        watch = asyncio.create_task(fleet.destination.call(request_type(revision)))
        await asyncio.sleep(0.1)
        return watch

    ports = await watch_next(WatchPorts)
    await fleet.cloud.run_operation(start_migration, "move", 100, 0)
    assert (await asyncio.wait_for(ports, 5)).ports[0].incoming

    ports, guests = await watch_next(WatchPorts), await watch_next(WatchHost)
    await fleet.report(fleet.destination, "listening")
    assert (await asyncio.wait_for(guests, 5)).guests[0].migration.phase == "copying"
    await fleet.report(fleet.source, "switched")
    assert not ports.done()
    await fleet.confirm_routes()
    assert not (await asyncio.wait_for(ports, 5)).ports[0].incoming


async def test_abort_names_the_deletion_of_its_guest(cloud, fleet):
    await fleet.begin_copy()
    await cloud.client.delete(f"/v1/servers/{fleet.guest_id}")

    await fleet.report(fleet.source, "aborted", reason="failed", detail="has no such guest")

    row = await fleet.get_row()
    assert (row.phase, row.reason, row.detail) == ("aborted", "cancelled", "the guest was deleted")


async def test_administrator_pins_and_unpins_a_guest(cloud, fleet):
    path = f"/admin/guests/{fleet.guest_id}"
    revision = (await cloud.run_operation(operations.get_host, "source")).revision
    assert (await cloud.client.patch(path, json={"migratable": False})).status_code == 403
    response = await cloud.admin.patch(path, json={"migratable": False})
    assert response.json() == {"id": fleet.guest_id, "migratable": False, "handoff": True}
    host = await cloud.run_operation(operations.get_host, "source")
    assert (host.revision > revision, host.guests[0].migratable) == (True, False)
    await cloud.run_operation(start_migration, "move", 100, 0)
    assert await fleet.get_state() == "aborted"

    await cloud.admin.patch(path, json={"migratable": True})
    assert await fleet.reserve([Move("again", fleet.guest_id, "source", "destination")])


async def test_migration_completes_after_every_route_is_confirmed(cloud, fleet):
    assert await fleet.reserve([fleet.move], cordon="source")  # A repeated request.
    assert await get_guests(fleet.destination) == {}
    await fleet.confirm_routes()
    await fleet.begin_copy()
    migration = (await get_guests(fleet.destination))[fleet.guest_id].migration
    assert (migration.phase, migration.destination_address) == ("copying", "10.4.0.2:1")
    assert (await fleet.destination.call(WatchPorts(-1))).ports[0].incoming
    for link in (fleet.source, fleet.destination):
        await link.call(ReportPorts({fleet.guest_id: 1}))

    await fleet.report(fleet.source, "switched", copied_mib=61)
    assert (await cloud.get_placement(fleet.guest_id))["host"] == "destination"
    assert (await cloud.client.get(f"/v1/servers/{fleet.guest_id}")).json()["rules_applied"]
    assert (await fleet.network.call(WatchRoutes(-1))).routes[0].tunnel_address == "10.2.0.2"
    assert await fleet.get_phase() == "switched"
    await fleet.confirm_routes()
    assert await fleet.get_phase() == "completed"
    assert (await fleet.source.call(WatchPorts(-1))).ports[0].deleted

    hosts = await cloud.list_hosts({})
    assert hosts["source"].guests == hosts["destination"].incoming != ()
    assert not await cloud.run_operation(operations.is_drained, "source")
    await fleet.finish_cleanup()
    assert (await fleet.get_state(), (await fleet.get_row()).copied_mib) == ("completed", 61)
    assert await fleet.get_claims() == {"destination": 60}
    assert await cloud.run_operation(operations.is_drained, "source")


@pytest.mark.parametrize("remedy", ["report", "routes"])
async def test_rules_are_not_applied_while_an_outdated_source_forwards(cloud, fleet, remedy):
    path = f"/v1/servers/{fleet.guest_id}/rules"
    await fleet.begin_copy()
    await cloud.client.put(path, json={"rules": [{"protocol": "icmp"}]})
    await fleet.destination.call(ReportPorts({fleet.guest_id: 2}))
    await fleet.report(fleet.source, "switched")
    assert not (await cloud.client.get(path)).json()["rules_applied"]
    if remedy == "report":
        await fleet.source.call(ReportPorts({fleet.guest_id: 2}))
    else:
        await fleet.confirm_routes()
    assert (await cloud.client.get(path)).json()["rules_applied"]


@pytest.mark.parametrize("remedy", ["drain", "remove"])
async def test_silent_network_node_blocks_completion_unless_it_cannot_forward(cloud, fleet, remedy):
    if remedy == "drain":
        await cloud.run_operation(cordon_node, "network", "upgrade")
        await fleet.confirm_routes()
    await fleet.begin_copy()
    await fleet.report(fleet.source, "switched")
    if remedy == "remove":
        await cloud.run_operation(cordon_node, "network", "upgrade")  # Never applied.
        await fleet.report(fleet.source, "switched")
        assert await fleet.get_phase() == "switched"
        await cloud.run_operation(operations.remove_host, "network", powered_off=True)
    assert await fleet.get_phase() == "completed"


async def test_reservation_is_all_or_nothing(cloud, fleet):
    other = await cloud.add_node("other")
    await cloud.add_node("large", pool="large")
    first, second = [await cloud.run_server(other, memory_mib=30) for _ in range(2)]
    pinned = await cloud.run_server(other, migratable=False)
    valid = Move("valid", first, "other", "destination")
    before = await cloud.list_hosts({})
    for refused in [
        Move("full", second, "other", "destination"),
        Move("cordoned", second, "other", "source"),
        Move("pool", second, "other", "large"),
        Move("twice", first, "other", "destination"),
        Move("pinned", pinned, "other", "destination"),
        Move("moving", fleet.guest_id, "source", "other"),
    ]:
        assert not await fleet.reserve([valid, refused], cordon="other"), refused
    assert not await fleet.reserve([Move("stale", first, "large", "destination")])
    assert not await fleet.reserve([], cordon="destination")
    assert await cloud.list_hosts({}) == before
    assert await fleet.reserve([valid], cordon="other")


async def test_reservation_counts_for_the_scheduler_until_cancelled(cloud, fleet):
    server = await cloud.create_server(memory_mib=50)
    await cloud.schedule_guests()
    assert (await cloud.get_placement(server["id"]))["host"] is None
    await cloud.run_operation(operations.cancel_migration, "move")
    assert await fleet.get_state() == "aborted"
    await cloud.schedule_guests()
    assert await fleet.get_claims() == {"source": 60, "destination": 50}


@pytest.mark.parametrize(("decision", "host"), [("aborted", "source"), ("switched", "destination")])
async def test_source_decides_a_cancelled_migration(cloud, fleet, decision, host):
    await fleet.begin_copy()
    await cloud.run_operation(operations.cancel_migration, "move")
    await fleet.report(fleet.destination, "aborted")
    assert await fleet.get_phase() == "aborting"
    await fleet.report(fleet.source, decision)
    await fleet.confirm_routes()
    await fleet.finish_cleanup()
    assert await fleet.get_claims() == {host: 60}


async def test_deletion_follows_the_end_of_a_migration(cloud, fleet):
    await fleet.begin_copy()
    await cloud.client.delete(f"/v1/servers/{fleet.guest_id}")
    guest = (await get_guests(fleet.source))[fleet.guest_id]
    assert (guest.state, guest.migration.phase) == ("deleted", "aborting")
    await fleet.report(fleet.source, "aborted", reason="cancelled")
    await fleet.finish_cleanup()
    assert (await get_guests(fleet.source))[fleet.guest_id].state == "deleted"
    await report_guest(fleet.source, fleet.guest_id, "deleted")
    assert await fleet.get_claims() == {}


async def test_deletion_releases_a_reservation(cloud, fleet):
    await cloud.client.delete(f"/v1/servers/{fleet.guest_id}")
    await report_guest(fleet.source, fleet.guest_id, "deleted")
    assert (await fleet.get_state(), await fleet.get_claims()) == ("aborted", {})


async def test_guest_that_switched_survives_the_power_loss_of_its_source(cloud, fleet):
    await fleet.begin_copy()
    await cloud.run_operation(operations.remove_host, "source", powered_off=True)
    await fleet.report(fleet.destination, "switched")
    await fleet.confirm_routes()
    await fleet.report(fleet.destination, "finished")
    placement = await cloud.get_placement(fleet.guest_id)
    assert (placement["host"], placement["status"]) == ("destination", "running")
    assert await fleet.get_state() == "completed"


STATUSES = ["listening", "copying", "switched", "aborted", "finished"]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(st.sampled_from(["source", "destination", "other"]), st.sampled_from(STATUSES))
        | st.just(("operator", "cancel"))
    )
)
def test_switch_is_final_and_only_the_source_ends_a_copy(events):
    row = MigrationRow("move", "guest", "source", "destination", "preparing")
    for sender, status in events:
        before = row.phase
        if sender == "operator":
            row.request_abort("cancelled")
        else:
            row.apply_report(sender, MigrationReport("move", status))
        if before == "switched" or sender == "other":
            assert row.phase == before
        if before in ("copying", "aborting") and row.phase == "aborted":
            assert sender == "source"


async def test_sources_detail_is_stored_after_the_destination_reported_the_switch(fleet):
    await fleet.begin_copy()
    await fleet.report(fleet.destination, "switched")
    await fleet.report(fleet.source, "switched", detail="the pause")
    await fleet.confirm_routes()
    row = await fleet.get_row()
    assert (row.phase, row.detail) == ("completed", "the pause")
