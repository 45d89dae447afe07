"""The driver's operations on the real cloud, with no orchestrator."""

import asyncio
import contextlib
import time
import tomllib

import msgspec
import pytest

from hitless.orchestrator.driver import Move, ReservationRefusedError
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.driver import OpenStackDriver
from tests.openstack.guests import RESOURCE_NAME, is_listening, read_guests
from tests.openstack.nodes import DRAINED_NODES, IN_PLACE_NODES
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(1200), pytest.mark.filterwarnings("ignore")]
SOURCE, DESTINATION = IN_PLACE_NODES


@pytest.fixture
async def driver(cloud, deployment):
    table = tomllib.loads((deployment.directory / "driver.toml").read_text())["server"]["driver"]
    database = deployment.create_database()
    driver = OpenStackDriver(msgspec.convert(table, OpenStackConfig), None, database)
    # HAProxy refuses an earlier epoch, and a later one would end the server's term.
    await driver.fence(deployment.run_query("status")["epoch"])
    await driver.list_hosts({})
    yield driver
    await driver.close()


@pytest.fixture
def server_id(cloud):
    """Of a server on `SOURCE`."""
    return next(cloud.connect().compute.servers(all_projects=True, compute_host=SOURCE)).id


@contextlib.contextmanager
def change_database(cloud, sql, undo_sql):
    cloud.query_database(sql)
    try:
        yield
    finally:
        cloud.query_database(undo_sql)


async def wait_for_migration(driver, move, condition):
    async with asyncio.timeout(120):
        while True:
            [migration] = await driver.list_migrations([move.migration_id])
            if condition(migration):
                return migration
            assert migration.state == "running", migration
            await asyncio.sleep(0.2)


async def test_gate_fails_for_a_dead_guest_that_nova_still_reports_active(cloud, driver, server_id):
    """Nova does not plug the restarted domain's port, so the libvirt hook must restore it."""
    node, baseline = cloud.nodes[SOURCE], await driver.record_baseline(SOURCE)
    assert await driver.check_node(SOURCE, baseline) == []
    node.run_script(f"virsh destroy {server_id}")
    blockers = await driver.check_node(SOURCE, baseline)
    external_ids = node.run_script(f"""
        ovs-vsctl --bare --columns=external_ids find Interface external_ids:vm-uuid={server_id}
        virsh --quiet start $(virsh domname {server_id})
    """)
    assert [(item.reason, item.subject) for item in blockers] == [("guest_probe_failed", server_id)]
    keys = {item.partition("=")[0] for item in external_ids.split()}
    assert keys & {"iface-id", "released-iface-id", "ovn-installed"} == {"released-iface-id"}
    node.run_script(f"""
        port=$(ovs-vsctl --bare --columns=name find Interface external_ids:vm-uuid={server_id})
        ovs-vsctl --timeout=30 wait-until Interface $port external_ids:ovn-installed=true
    """)

    # The userspace datapath does not reopen a recreated tap, with or without the hook.
    compute = cloud.connect().compute
    compute.reboot_server(server_id, "HARD")
    compute.wait_for_server(compute.get_server(server_id), interval=1, wait=120)
    [address] = (guest.address for guest in read_guests(cloud) if guest.server_id == server_id)
    wait_until(lambda: is_listening(address), 120)


async def test_snapshot_and_lock_outlast_a_restart_of_nova_compute(cloud, driver, server_id):
    connection, node = cloud.connect(), cloud.nodes[SOURCE]

    def send_action(body):
        path = f"/servers/{server_id}/action"
        return connection.compute.post(path, json=body, microversion="2.79", raise_exc=True)

    def is_compute_serving():
        path = f"/servers/{server_id}/diagnostics"
        return connection.compute.get(path).ok

    await driver.prepare_switch(SOURCE)
    node.run_script("systemctl stop nova-compute")
    bodies = ({"createImage": {"name": "snapshot"}}, {"lock": None})
    replies = asyncio.gather(*(asyncio.to_thread(send_action, body) for body in bodies))
    await asyncio.wait([replies], timeout=5)
    node.run_script("systemctl start nova-compute")
    wait_until(is_compute_serving, 120)
    await driver.finish_switch(SOURCE)
    image_id = (await replies)[0].json()["image_id"]
    wait_until(lambda: connection.image.get_image(image_id).status == "active", 180)
    wait_until(lambda: connection.compute.get_server(server_id).task_state is None, 60)
    assert connection.compute.get_server(server_id).is_locked
    send_action({"unlock": None})


async def test_reservation_names_the_host_without_free_vcpus(cloud, driver, server_id):
    sql = (
        "UPDATE placement.inventories SET reserved = {} WHERE resource_class_id = 0 AND"
        " resource_provider_id IN (SELECT id FROM placement.resource_providers"
        f" WHERE name = '{DESTINATION}')"
    )
    move = Move("refused", server_id, SOURCE, DESTINATION)
    with (
        change_database(cloud, sql.format("total"), sql.format(0)),
        pytest.raises(ReservationRefusedError, match="VCPU") as error,
    ):
        await driver.reserve([move], cordon=None, owner="test")
    refusals = [(item.guest_id, item.hosts) for item in error.value.refusals]
    assert refusals == [(server_id, {DESTINATION})]
    assert await driver.list_migrations() == []


@pytest.fixture
def slow_server_id(cloud, server_id):
    """At 1 MiB/s, its copy cannot end before an abort. libvirt keeps that limit for later ones."""
    node = cloud.nodes[SOURCE]
    speed_mib_per_s = node.run_script(f"virsh migrate-getspeed {server_id}")
    node.run_script(f"virsh migrate-setspeed {server_id} 1")
    yield server_id
    node.run_script(f"virsh migrate-setspeed {server_id} {speed_mib_per_s}")


async def test_cancelled_migration_leaves_the_server_on_its_source(cloud, driver, slow_server_id):
    server_id = slow_server_id
    sql = "SELECT resource_provider_id, consumer_id, used FROM placement.allocations"
    allocations = sorted(cloud.query_database(sql))
    move = Move("cancelled", server_id, SOURCE, DESTINATION)
    assert await driver.reserve([move], cordon=None, owner="test")
    await driver.start_migration(move.migration_id, 1100, 0)
    await wait_for_migration(driver, move, lambda item: item.copied_mib > 0)
    assert server_id in {guest.guest_id for guest in (await driver.get_host(DESTINATION)).incoming}
    await driver.cancel_migration(move.migration_id)
    migration = await wait_for_migration(driver, move, lambda item: item.state != "running")
    assert (migration.state, migration.reason) == ("aborted", "cancelled")
    server = cloud.connect().compute.get_server(server_id)
    assert (server.status, server.compute_host) == ("ACTIVE", SOURCE)
    wait_until(lambda: sorted(cloud.query_database(sql)) == allocations, 60)


async def test_stopped_server_moves_cold_and_starts_again(cloud, driver):
    connection = cloud.connect()
    compute = connection.compute
    server = compute.create_server(
        name="stopped",
        image_id=connection.image.find_image(RESOURCE_NAME).id,
        flavor_id=compute.find_flavor(RESOURCE_NAME).id,
        networks="none",
        host=SOURCE,
    )
    server = compute.wait_for_server(server, interval=1, wait=180)
    cloud.nodes[SOURCE].run_script(f"virsh destroy {server.id}")
    server = compute.wait_for_server(server, "SHUTOFF", interval=1, wait=180)
    move = Move("cold", server.id, SOURCE, DESTINATION)
    assert await driver.reserve([move], cordon=None, owner="test")
    await driver.start_migration(move.migration_id, 1100, 0)
    migration = await wait_for_migration(driver, move, lambda item: item.state != "running")
    assert migration.state == "completed", migration
    server = compute.get_server(server.id)
    assert (server.status, server.compute_host) == ("SHUTOFF", DESTINATION)
    compute.start_server(server)
    compute.wait_for_server(server, interval=1, wait=120)
    compute.delete_server(server)
    compute.wait_for_delete(server, interval=1)


def list_canary_migrations(cloud):
    """Return the source, the destination and the status of each, also of deleted servers."""
    sql = """SELECT source_compute, dest_compute, status FROM nova.migrations JOIN nova.instances
        ON instance_uuid = instances.uuid WHERE display_name = 'hitless-canary'
        ORDER BY migrations.id"""
    return [tuple(row) for row in cloud.query_database(sql)]


async def test_migration_check_returns_only_to_an_equal_qemu_and_finds_a_closed_port(cloud, driver):
    async def check_migration(host, peers):
        known_count, started_at = len(list_canary_migrations(cloud)), time.monotonic()
        blockers = await driver.check_migration(host, peers)
        print(f"the check of {host} took {time.monotonic() - started_at:.0f} s: {blockers}")
        return blockers, list_canary_migrations(cloud)[known_count:]

    first, second, canary = DRAINED_NODES
    assert await check_migration(DESTINATION, [first]) == ([], [(first, DESTINATION, "completed")])

    rule = "INPUT -p tcp --dport 49152:49215 -j REJECT --reject-with tcp-reset"
    cloud.nodes[canary].run_script(f"iptables -A {rule}")
    try:
        [blocker], migrations = await check_migration(canary, [first, second])
    finally:
        cloud.nodes[canary].run_script(f"iptables -D {rule}")
    assert (blocker.reason, blocker.subject) == ("guest_probe_failed", f"{canary}/canary.migration")
    assert [item for item in migrations if item[2] == "completed"] == [
        (second, first, "completed"),
        (first, second, "completed"),
    ]
