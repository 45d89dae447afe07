"""The driver's operations on real Nova and Placement, with no orchestrator."""

import asyncio
import contextlib
import functools
import subprocess

import pytest

from hitless.orchestrator.driver import BlockedError, Move, ReservationRefusedError
from tests.openstack.cloud import CELL_DATABASE_PORT, COMPUTE_NODES, run_together, wait_until
from tests.openstack.tenants import Tenant

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
MANAGED_HOST = COMPUTE_NODES[3]
SLOW_HOST = "compute-slow"  # Its migrations run for 5 s, and can be aborted.
SPARE_HOST = "compute-spare"  # It compares the power states every 2 s, and not every 10 minutes.
SHUTDOWN_POWER_STATE = "4"


@pytest.fixture(scope="module")
def tenant(cloud):
    start = cloud.start_unmanaged_compute
    run_together(
        functools.partial(start, SLOW_HOST, compute_driver="fake.FakeLiveMigrateDriver"),
        functools.partial(start, SPARE_HOST, sync_power_state_interval=2),
    )
    return Tenant(cloud)


@pytest.fixture
async def driver(cloud, tenant):
    driver = await cloud.create_driver((MANAGED_HOST, SLOW_HOST, SPARE_HOST))
    yield driver
    await driver.close()


@contextlib.contextmanager
def cut_off_cell_database():
    """Affects only the network namespace that `make test-openstack` creates."""
    rule = (
        f"type filter hook input priority 0; tcp dport {CELL_DATABASE_PORT} reject with tcp reset"
    )
    subprocess.run(["nft", f"table inet outage {{ chain input {{ {rule}; }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet outage"], check=True)


async def test_operators_migration_blocks_the_reboot_of_its_destination(tenant, driver):
    server_id = tenant.create_active_server(SLOW_HOST)
    await driver.prepare_reboot(SPARE_HOST)
    tenant.compute.live_migrate_server(server_id, host=SPARE_HOST, block_migration="auto")
    wait_until(lambda: list(tenant.compute.server_migrations(server_id)))
    assert [guest.guest_id for guest in (await driver.get_host(SPARE_HOST)).incoming] == [server_id]
    with pytest.raises(BlockedError, match=server_id):
        await driver.prepare_reboot(SPARE_HOST)
    wait_until(lambda: tenant.compute.get_server(server_id).compute_host == SPARE_HOST)
    async with asyncio.timeout(60):
        while (await driver.get_host(SLOW_HOST)).guests:
            await asyncio.sleep(0.2)


async def wait_for_migration(driver, move, condition):
    async with asyncio.timeout(120):
        while True:
            [migration] = await driver.list_migrations([move.migration_id])
            if condition(migration):
                return migration
            assert migration.state == "running", migration
            await asyncio.sleep(0.1)


async def check_cordon_waits_for_build(cloud, driver, server_id, host):
    """Hold the server in the state that follows a build's claim: a host, and no task state."""
    sql = f"UPDATE nova.instances SET vm_state = '{{}}' WHERE uuid = '{server_id}'"
    cloud.query_database(sql.format("building"))
    cordon = asyncio.create_task(driver.cordon(host, "test"))
    await asyncio.wait([cordon], timeout=5)
    assert not cordon.done()
    cloud.query_database(sql.format("active"))
    await cordon


async def check_source_cleanup(driver, tenant, move):
    """The source is neither empty nor restartable between the server's arrival and its cleanup."""
    assert await driver.reserve([move], cordon=None, owner="test")
    await driver.start_migration(move.migration_id, 1100, 0)
    wait_until(lambda: tenant.compute.get_server(move.guest_id).compute_host == move.destination)
    [guest] = (await driver.get_host(move.source)).guests
    assert (guest.guest_id, guest.handoff) == (move.guest_id, False)
    with pytest.raises(BlockedError, match=move.guest_id):
        await driver.prepare_reboot(move.source)
    await wait_for_migration(driver, move, lambda item: item.state == "completed")
    await driver.prepare_reboot(move.source)


async def test_driver_aborts_a_requested_or_running_migration(cloud, tenant, driver):
    source, destination = SLOW_HOST, MANAGED_HOST
    server_id = tenant.create_active_server(source)
    allocations_sql = "SELECT resource_provider_id, consumer_id, used FROM placement.allocations"
    allocations = sorted(cloud.query_database(allocations_sql))

    for phase in ("requested", "running"):
        move = Move(phase, server_id, source, destination)
        assert await driver.reserve([move], cordon=None, owner="test")
        [incoming] = (await driver.get_host(destination)).incoming
        assert incoming.guest_id == server_id
        await driver.start_migration(phase, 1100, 0)
        if phase == "running":
            await wait_for_migration(driver, move, lambda item: item.is_waiting)
            await wait_for_migration(driver, move, lambda item: not item.is_waiting)
            # The fake driver copies nothing, so write the counter as libvirt's monitor would.
            cloud.query_database(
                f"UPDATE nova.migrations SET memory_processed = 3 << 20"
                f" WHERE instance_uuid = '{server_id}' AND status = 'running'"
            )
            await wait_for_migration(driver, move, lambda item: item.copied_mib == 3)
        await driver.cancel_migration(phase)
        migration = await wait_for_migration(driver, move, lambda item: item.state != "running")
        assert (migration.state, migration.reason) == ("aborted", "cancelled")
        server = tenant.compute.get_server(server_id)
        assert (server.status, server.compute_host) == ("ACTIVE", source)
        assert sorted(cloud.query_database(allocations_sql)) == allocations
    await check_cordon_waits_for_build(cloud, driver, server_id, source)
    await check_source_cleanup(driver, tenant, Move("last", server_id, source, destination))


async def test_gate_fails_for_a_dead_guest_that_nova_still_reports_active(cloud, tenant, driver):
    server_id = tenant.create_active_server(MANAGED_HOST)
    baseline = await driver.record_baseline(MANAGED_HOST)
    assert await driver.check_node(MANAGED_HOST, baseline) == []
    (cloud.directory / MANAGED_HOST / "guests" / server_id).write_text(SHUTDOWN_POWER_STATE)
    blockers = await driver.check_node(MANAGED_HOST, baseline)
    assert [(item.reason, item.subject) for item in blockers] == [("guest_probe_failed", server_id)]


async def test_gate_tells_a_dead_guest_from_one_that_its_tenant_stopped(cloud, tenant, driver):
    dead_id, stopped_id = (tenant.create_active_server(SPARE_HOST) for _ in range(2))
    baseline = await driver.record_baseline(SPARE_HOST)
    (cloud.directory / SPARE_HOST / "guests" / dead_id).write_text(SHUTDOWN_POWER_STATE)
    tenant.compute.stop_server(stopped_id)
    wait_until(
        lambda: (
            {tenant.compute.get_server(key).status for key in (dead_id, stopped_id)} == {"SHUTOFF"}
        )
    )
    assert [item.subject for item in await driver.check_node(SPARE_HOST, baseline)] == [dead_id]


async def test_reservation_names_the_hosts_without_free_vcpus(cloud, tenant, driver):
    server_id = tenant.create_active_server(MANAGED_HOST)
    cloud.query_database(
        "UPDATE placement.inventories SET reserved = total WHERE resource_class_id = 0 AND"
        " resource_provider_id IN (SELECT id FROM placement.resource_providers"
        f" WHERE name = '{SPARE_HOST}')"
    )
    with pytest.raises(ReservationRefusedError, match="VCPU") as error:
        move = Move("refused", server_id, MANAGED_HOST, SPARE_HOST)
        await driver.reserve([move], cordon=None, owner="test")
    assert [(item.guest_id, item.hosts) for item in error.value.refusals] == [
        (server_id, {SPARE_HOST})
    ]
    assert await driver.list_migrations() == []


async def test_failing_cell_database_does_not_make_a_host_look_empty(cloud, tenant, driver):
    server_id = tenant.create_active_server(MANAGED_HOST)
    assert server_id in {guest.guest_id for guest in (await driver.get_host(MANAGED_HOST)).guests}
    with cut_off_cell_database():
        assert list(tenant.compute.servers(all_projects=True, compute_host=MANAGED_HOST)) == []
        with pytest.raises(ConnectionError):
            await driver.prepare_reboot(MANAGED_HOST)
        with pytest.raises(ConnectionError, match="cell"):
            await driver.list_hosts({})
        assert [blocker.reason for blocker in await driver.check_cloud()] == ["api_unhealthy"]
