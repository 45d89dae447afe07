"""One `apply --finalize` of every layer, with a killed orchestrator and two failed computes."""

import collections
import time

import pytest

from tests.openstack.deployment import APPLY, NEW_RPC_VERSION, OLD_RPC_VERSION
from tests.openstack.guests import read_guests
from tests.openstack.lab import log_phase
from tests.openstack.nodes import (
    COMPUTE_NODES,
    CONTROL_NODES,
    DRAINED_NODES,
    IN_PLACE_NODES,
    NEW_RELEASE,
    OLD_RELEASE,
)
from tests.openstack.observer import assert_unnoticed, observe_cloud
from tests.openstack.versions import (
    count_reloads,
    list_pinned_nodes,
    read_invocation_id,
    read_qemu_releases,
    read_selected_rpc_version,
    read_unit_releases,
)
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
STOPPED_NODE = IN_PLACE_NODES[-1]


def read_boot_ids(cloud):
    script = "cat /proc/sys/kernel/random/boot_id"
    return {(node.name, node.run_script(script)) for node in cloud.nodes.values()}


def read_server_hosts(cloud):
    return {server.id: server.compute_host for server in cloud.connect().compute.servers()}


def measure_rpc_version(cloud, server_id):
    """Migrate the server, and return the RPC version with which its source has called."""
    compute = cloud.connect().compute
    source = compute.get_server(server_id).compute_host
    compute.live_migrate_server(server_id, block_migration="auto")

    def has_completed():
        sql = "SELECT status FROM nova.migrations WHERE instance_uuid = '{}' ORDER BY id"
        has_moved = compute.get_server(server_id).compute_host != source
        return has_moved and cloud.query_database(sql.format(server_id))[-1] == ["completed"]

    wait_until(has_completed, 300)
    return read_selected_rpc_version(cloud.nodes[source])


def choose_moved_servers(cloud, initial_hosts):
    """Return a host, and two servers of drained hosts that it has received."""
    server_ids = collections.defaultdict(list)
    for server_id, host in read_server_hosts(cloud).items():
        if initial_hosts.get(server_id) in DRAINED_NODES:
            server_ids[host].append(server_id)
    host = max(server_ids, key=lambda name: len(server_ids[name]))
    return cloud.nodes[host], server_ids[host][:2]


def list_allocations(cloud):
    """Return the consumer and the host of each allocation."""
    sql = """SELECT DISTINCT consumer_id, name FROM placement.allocations
        JOIN placement.resource_providers AS providers ON resource_provider_id = providers.id"""
    return cloud.query_database(sql)


def assert_no_leaks(cloud):
    connection, guests = cloud.connect(), read_guests(cloud)
    server_ids = {guest.server_id for guest in guests}
    assert {consumer_id for consumer_id, _ in list_allocations(cloud)} == server_ids
    ports = [port for port in connection.network.ports() if port.device_owner == "compute:nova"]
    assert {port.device_id for port in ports} == server_ids
    volumes = connection.block_storage.volumes()
    assert {volume.id for volume in volumes} == {guest.volume_id for guest in guests}


def kill_orchestrator_in_a_switch(cloud, deployment, old_invocation_id):
    """Return the invocation ID of the Neutron API that the killed orchestrator has started."""

    def find_new_invocation_id():
        invocation_id = read_invocation_id(cloud.controls[0], "neutron-api")
        return invocation_id != old_invocation_id and invocation_id

    invocation_id = wait_until(find_new_invocation_id, 900)
    log_phase("killing the orchestrator in the switch of a Neutron API")
    cloud.infra.run_script("systemctl kill --signal=KILL hitless-server")
    wait_until(lambda: deployment.try_command("status").returncode == 0)
    return invocation_id


def lose_host_in_its_reboot(cloud):
    """Return the first host that reboots, which stays off."""
    nodes = [cloud.nodes[name] for name in DRAINED_NODES]
    for node in nodes:
        node.boot_inhibitor.touch()
    lost_node = wait_until(lambda: next((n for n in nodes if not n.is_powered), None), 1500)
    log_phase(f"{lost_node.name} stays off")
    for node in set(nodes) - {lost_node}:
        node.boot_inhibitor.unlink()
    return lost_node


def read_compute_services(cloud):
    return {item.host: item for item in cloud.connect().compute.services(binary="nova-compute")}


def read_service_versions(cloud):
    sql = "SELECT host, version FROM nova.services WHERE `binary` = 'nova-compute' AND NOT deleted"
    return {host: int(version) for host, version in cloud.query_database(sql)}


def assert_host_is_out_of_service(cloud, host):
    service, versions = read_compute_services(cloud)[host], read_service_versions(cloud)
    assert (service.status, service.state, service.is_forced_down) == ("disabled", "down", False)
    assert versions.pop(host) < min(versions.values())  # Its record holds the hosts' pin.
    assert host not in {name for _, name in list_allocations(cloud)}


def assert_deferred_hosts_hold_the_pin(cloud, deployment, hosts):
    def get_blocked_status():
        time.sleep(2)  # Each command starts an interpreter.
        status = deployment.run_query("status")
        assert not status["needs_resume"], status["blockers"]
        is_last = status["completed_host_count"] >= len(COMPUTE_NODES) - 2
        subjects = {blocker["subject"] for blocker in status["blockers"]}
        return status if is_last and subjects == hosts else None

    assert wait_until(get_blocked_status, 1500)["version"]["cap"] == OLD_RELEASE
    assert deployment.try_command("wait", "--state=finalized", "--timeout=20s").returncode
    assert list_pinned_nodes(cloud) == CONTROL_NODES
    assert not any(map(count_reloads, cloud.computes))
    assert "cannot roll back" in deployment.run_command("rollback", "--yes", expected_code=1)


def test_upgrade_of_every_layer_is_unnoticed(cloud, deployment):
    boot_ids, hosts, control = read_boot_ids(cloud), read_server_hosts(cloud), cloud.controls[0]
    old_invocation_id = read_invocation_id(control, "neutron-api")
    compute, stopped_node = cloud.connect().compute, cloud.nodes[STOPPED_NODE]
    service = next(compute.services(host=STOPPED_NODE, binary="nova-compute"))
    deployment.run_command("host", "cordon", STOPPED_NODE)
    with observe_cloud(cloud) as report:
        log_phase("upgrading")
        deployment.run_command(*APPLY, "--finalize", "--detach", "--max-deferred-hosts=2")
        deployment.run_command("host", "defer", STOPPED_NODE)
        stopped_node.run_script("systemctl kill --signal=STOP nova-compute")
        compute.update_service_forced_down(service, forced=True)
        invocation_id = kill_orchestrator_in_a_switch(cloud, deployment, old_invocation_id)
        lost_node = lose_host_in_its_reboot(cloud)
        assert_deferred_hosts_hold_the_pin(cloud, deployment, {STOPPED_NODE, lost_node.name})
        source, server_ids = choose_moved_servers(cloud, hosts)
        source_invocation_id = read_invocation_id(source, "nova-compute")
        assert measure_rpc_version(cloud, server_ids[0]) == OLD_RPC_VERSION

        # Nova refuses to clear forced_down for a service that is older than all others.
        log_phase(f"upgrading {STOPPED_NODE}")
        stopped_node.run_script("systemctl kill --signal=CONT nova-compute")
        for verb in ("stage", "switch"):
            deployment.run_command("node", verb, STOPPED_NODE, f"--to={NEW_RELEASE}")
        compute.update_service_forced_down(service, forced=False)
        deployment.run_command("host", "uncordon", STOPPED_NODE)
        deployment.run_command("host", "defer", "--undo", STOPPED_NODE)
        assert_deferred_hosts_hold_the_pin(cloud, deployment, {lost_node.name})
        assert_host_is_out_of_service(cloud, lost_node.name)

        log_phase(f"booting {lost_node.name}")
        lost_node.boot_inhibitor.unlink()
        deployment.run_command("wait", "--state=finalized", "--timeout=30m")
        assert measure_rpc_version(cloud, server_ids[1]) == NEW_RPC_VERSION
    print(deployment.run_command("report"))
    assert read_invocation_id(control, "neutron-api") == invocation_id
    assert set(read_unit_releases(cloud).values()) == {NEW_RELEASE}
    assert read_qemu_releases(cloud) == [NEW_RELEASE] * len(hosts)
    assert list_pinned_nodes(cloud) == []
    services = read_compute_services(cloud).values()
    assert {(item.status, item.state) for item in services} == {("enabled", "up")}
    assert len(set(read_service_versions(cloud).values())) == 1
    assert all(map(count_reloads, cloud.computes))
    assert read_invocation_id(source, "nova-compute") == source_invocation_id
    assert {name for name, _ in read_boot_ids(cloud) - boot_ids} == set(DRAINED_NODES)
    for server_id, host in read_server_hosts(cloud).items():
        assert host == hosts[server_id] or hosts[server_id] in DRAINED_NODES
    assert_no_leaks(cloud)
    assert_unnoticed(report)  # Last, since a busy machine alone can fail it.
