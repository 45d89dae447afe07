"""One `apply --finalize` of every layer, with a killed orchestrator and a stopped compute."""

import time

import pytest

from tests.openstack.deployment import APPLY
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
    list_pinned_nodes,
    read_invocation_id,
    read_qemu_releases,
    read_unit_releases,
)
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
STOPPED_NODE = IN_PLACE_NODES[-1]
RUNNING_COMPUTE_NODES = [name for name in COMPUTE_NODES if name != STOPPED_NODE]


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


def assert_stopped_compute_holds_the_pin(cloud, deployment):
    def get_blocked_status():
        time.sleep(2)  # Each command starts an interpreter.
        status = deployment.run_query("status")
        assert not status["needs_resume"], status["blockers"]
        is_last = status["completed_host_count"] == len(RUNNING_COMPUTE_NODES)
        return status if is_last and STOPPED_NODE in str(status["blockers"]) else None

    assert wait_until(get_blocked_status, 1500)["version"]["cap"] == OLD_RELEASE
    assert deployment.try_command("wait", "--state=finalized", "--timeout=20s").returncode
    assert list_pinned_nodes(cloud) == [*CONTROL_NODES, *RUNNING_COMPUTE_NODES]
    assert "cannot roll back" in deployment.run_command("rollback", "--yes", expected_code=1)


def test_upgrade_of_every_layer_is_unnoticed(cloud, deployment):
    boot_ids, hosts, control = read_boot_ids(cloud), read_server_hosts(cloud), cloud.controls[0]
    old_invocation_id = read_invocation_id(control, "neutron-api")
    compute, stopped_node = cloud.connect().compute, cloud.nodes[STOPPED_NODE]
    service = next(compute.services(host=STOPPED_NODE, binary="nova-compute"))
    deployment.run_command("host", "cordon", STOPPED_NODE)
    with observe_cloud(cloud) as report:
        log_phase("upgrading")
        deployment.run_command(*APPLY, "--finalize", "--detach")
        deployment.run_command("host", "defer", STOPPED_NODE)
        stopped_node.run_script("systemctl kill --signal=STOP nova-compute")
        compute.update_service_forced_down(service, forced=True)
        invocation_id = kill_orchestrator_in_a_switch(cloud, deployment, old_invocation_id)
        assert_stopped_compute_holds_the_pin(cloud, deployment)

        # Nova refuses to clear forced_down for a service that is older than all others.
        log_phase(f"upgrading {STOPPED_NODE}")
        stopped_node.run_script("systemctl kill --signal=CONT nova-compute")
        for verb in ("stage", "switch"):
            deployment.run_command("node", verb, STOPPED_NODE, f"--to={NEW_RELEASE}")
        compute.update_service_forced_down(service, forced=False)
        deployment.run_command("host", "uncordon", STOPPED_NODE)
        deployment.run_command("host", "defer", "--undo", STOPPED_NODE)
        deployment.run_command("wait", "--state=finalized", "--timeout=30m")
    print(deployment.run_command("report"))
    assert read_invocation_id(control, "neutron-api") == invocation_id
    assert set(read_unit_releases(cloud).values()) == {NEW_RELEASE}
    assert_unnoticed(report)
    assert read_qemu_releases(cloud) == [NEW_RELEASE] * len(hosts)
    assert list_pinned_nodes(cloud) == []
    assert {name for name, _ in read_boot_ids(cloud) - boot_ids} == set(DRAINED_NODES)
    for server_id, host in read_server_hosts(cloud).items():
        assert host == hosts[server_id] or hosts[server_id] in DRAINED_NODES
    assert_no_leaks(cloud)
