"""One `hitless apply --finalize` of every layer, with a killed orchestrator."""

import pytest

from tests.openstack.deployment import APPLY
from tests.openstack.guests import read_guests
from tests.openstack.lab import log_phase
from tests.openstack.nodes import NEW_RELEASE, REBOOTING_NODES
from tests.openstack.observer import assert_unnoticed, observe_cloud
from tests.openstack.versions import (
    list_pinned_nodes,
    read_invocation_id,
    read_qemu_releases,
    read_unit_releases,
)
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]


def read_boot_ids(cloud):
    script = "cat /proc/sys/kernel/random/boot_id"
    return {(node.name, node.run_script(script)) for node in cloud.nodes.values()}


def read_server_hosts(cloud):
    return {server.id: server.compute_host for server in cloud.connect().compute.servers()}


def assert_no_leaks(cloud):
    connection, guests = cloud.connect(), read_guests(cloud)
    server_ids = {guest.server_id for guest in guests}
    consumers = cloud.query_database("SELECT DISTINCT consumer_id FROM placement.allocations")
    assert {consumer_id for [consumer_id] in consumers} == server_ids
    ports = [port for port in connection.network.ports() if port.device_owner == "compute:nova"]
    assert {port.device_id for port in ports} == server_ids
    volumes = connection.block_storage.volumes()
    assert {volume.id for volume in volumes} == {guest.volume_id for guest in guests}


def test_upgrade_of_every_layer_is_unnoticed(cloud, deployment):
    boot_ids, hosts, control = read_boot_ids(cloud), read_server_hosts(cloud), cloud.controls[0]
    old_invocation_id = read_invocation_id(control, "neutron-api")
    with observe_cloud(cloud) as report:
        log_phase("upgrading")
        deployment.run_command(*APPLY, "--finalize", "--detach")
        wait_until(
            lambda: read_invocation_id(control, "neutron-api") not in ("", old_invocation_id), 900
        )
        invocation_id = read_invocation_id(control, "neutron-api")
        log_phase("killing the orchestrator in the switch of a Neutron API")
        cloud.infra.run_script("systemctl kill --signal=KILL hitless-server")
        wait_until(lambda: deployment.try_command("status").returncode == 0)
        deployment.run_command("wait", "--state=finalized", "--timeout=30m")
    print(deployment.run_command("report"))
    assert read_invocation_id(control, "neutron-api") == invocation_id
    assert set(read_unit_releases(cloud).values()) == {NEW_RELEASE}
    assert_unnoticed(report)
    assert read_qemu_releases(cloud) == [NEW_RELEASE] * len(hosts)
    assert list_pinned_nodes(cloud) == []
    assert sorted(dict(read_boot_ids(cloud) - boot_ids)) == REBOOTING_NODES
    for server_id, host in read_server_hosts(cloud).items():
        assert host == hosts[server_id] or hosts[server_id] in REBOOTING_NODES
    assert_no_leaks(cloud)
