"""One cloud and one tenant load, through a rollback and then a whole upgrade with faults."""

import asyncio
import os
import re
import signal
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

from hitless.orchestrator.driver import BlockedError
from tests.openstack.cloud import (
    COMPUTE_NODES,
    CONTROL_NODES,
    NEW_RELEASE,
    NOVA_ROOT,
    OLD_RELEASE,
    OLD_RPC_VERSION,
    REBOOTING_NODES,
    wait_until,
)
from tests.openstack.nodes import find_units
from tests.openstack.tenants import Tenant, VolumeTenant

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
VOLUME_NODE, DISABLED_NODE, STRAGGLER = "compute-0", "compute-4", "compute-5"
EXPAND_COMMANDS = ["api_db_sync", "db_sync", "upgrade_check"]
APPLY = ("apply", "--to", NEW_RELEASE, "--soak=0s", "--max-hosts-in-maintenance=2", "--yes")


def get_releases(cloud, nodes, program):
    return [set(cloud.find_processes(node, program).values()) for node in nodes]


def get_service(compute, node):
    return next(compute.services(host=node, binary="nova-compute"))


def list_commands(cloud):
    """Return the manifest's commands that the first control node ran, in order."""
    state = (cloud.directory / CONTROL_NODES[0] / "state/node-state.jsonl").read_text()
    return list(dict.fromkeys(re.findall(rf'"{NEW_RELEASE}/(\w+)/\d+"', state)))


def wait_for_blocker(cloud, text):
    def find_blockers():
        status = cloud.query_hitless("status")
        assert not status["needs_resume"] or text in str(status["blockers"]), status["blockers"]
        return status if text in str(status["blockers"]) else None

    return wait_until(find_blockers, 900)


def log_phase(text):
    print(time.strftime("%X"), text)


async def list_pin_holders(cloud):
    """The orchestrator stops before it asks, so this reaches the driver's own refusal."""
    driver = await cloud.create_driver((*CONTROL_NODES, *COMPUTE_NODES))
    with pytest.raises(BlockedError) as refusal:
        await driver.set_cap(NEW_RELEASE)
    await driver.close()
    return [blocker.subject for blocker in refusal.value.blockers]


def check_rollback(cloud):
    log_phase("upgrading to the end of rollback")
    plan = cloud.query_hitless("plan", "--to", NEW_RELEASE)
    assert plan["rollback_ends_at"] == "last_node:control/nova-conductor"
    cloud.run_hitless(*APPLY)
    assert get_releases(cloud, CONTROL_NODES, "nova-conductor") == [{NEW_RELEASE}, {OLD_RELEASE}]
    assert get_releases(cloud, CONTROL_NODES, "nova-scheduler") == [{OLD_RELEASE}] * 2
    log_phase("rolling back")
    cloud.run_hitless("rollback", "--yes")
    assert get_releases(cloud, CONTROL_NODES, "nova-conductor") == [{OLD_RELEASE}] * 2
    assert len(cloud.query_database("SELECT DISTINCT version FROM nova.services")) == 1


def check_killed_orchestrator(cloud):
    log_phase("upgrading, and killing the orchestrator in a control node's switch")
    cloud.run_hitless(*APPLY, "--detach")
    wait_until(lambda: NEW_RELEASE in get_releases(cloud, CONTROL_NODES, "nova-conductor")[0])
    conductors = cloud.find_processes(CONTROL_NODES[0], "nova-conductor")
    cloud.server.kill()
    cloud.server.wait()
    cloud.start_server()
    cloud.run_hitless("wait", "--state", "ready_to_finalize", "--timeout", "10m")
    assert conductors.keys() <= cloud.find_processes(CONTROL_NODES[0], "nova-conductor").keys()
    assert get_releases(cloud, CONTROL_NODES, "nova-conductor") == [{NEW_RELEASE}, {OLD_RELEASE}]


def check_attachments(cloud, volume_tenant):
    """Release 33's API sends each attachment to any conductor, in a version that 32's refuses."""

    def is_control_plane_new():
        steps = cloud.query_hitless("status")["steps"]
        return any((step["name"], step["state"]) == ("role:control", "finished") for step in steps)

    wait_until(is_control_plane_new, 900)
    volume_tenant.stopping.set()
    volume_tenant.join()
    log_phase(f"{len(volume_tenant.volume_ids)} attachments, {len(volume_tenant.errors)} errors")
    assert volume_tenant.errors == []
    assert volume_tenant.volume_ids
    assert cloud.read_attached_volume_ids() == volume_tenant.volume_ids


def check_straggler(cloud, tenant, compute, volume_tenant):
    log_phase("stopping a compute service")
    tenant.avoided_host = STRAGGLER
    cloud.run_hitless("host", "cordon", STRAGGLER)
    pids = cloud.find_processes(STRAGGLER, "nova-compute")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_for_blocker(cloud, f"{STRAGGLER}/nova-compute")
    compute.update_service_forced_down(get_service(compute, STRAGGLER), forced=True)
    cloud.run_hitless("host", "defer", STRAGGLER)
    log_phase("finalizing, with that service forced down")
    cloud.run_hitless("finalize", "--yes", "--detach")
    check_attachments(cloud, volume_tenant)
    wait_until(lambda: cloud.query_hitless("status")["completed_host_count"] >= 1, 900)
    assert "cannot roll back" in cloud.run_hitless("rollback", "--yes", expected_code=1)
    status = wait_for_blocker(cloud, STRAGGLER)
    assert (status["version"]["cap"], status["completed_host_count"]) == (OLD_RELEASE, 5)
    assert not list(cloud.directory.glob("*/state/unpinned-*"))
    assert list_commands(cloud) == EXPAND_COMMANDS
    assert asyncio.run(list_pin_holders(cloud)) == [f"{STRAGGLER}/nova-compute"]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def release_straggler(cloud, tenant, compute):
    # Nova refuses to clear forced_down for a service that is older than all others.
    log_phase("upgrading the straggler, and unpinning")
    cloud.run_hitless("node", "stage", STRAGGLER, "--to", NEW_RELEASE)
    cloud.run_hitless("node", "switch", STRAGGLER, "--to", NEW_RELEASE)
    compute.update_service_forced_down(get_service(compute, STRAGGLER), forced=False)
    cloud.run_hitless("host", "uncordon", STRAGGLER)
    cloud.run_hitless("host", "defer", "--undo", STRAGGLER)
    tenant.avoided_host = None
    cloud.run_hitless("wait", "--state", "finalized", "--timeout", "15m")


def check_pin(cloud, unpinned_at):
    """Only RPC 6.5 has the second topic, which carries live migrations."""
    cloud.run_hitless("host", "drain", COMPUTE_NODES[0])
    requests = cloud.read_compute_requests()
    pinned = [request for request in requests if request[0] < unpinned_at]
    assert "live_migration" in {method for _, _, method, _ in pinned}
    assert {topic for _, topic, _, _ in pinned} == {"compute"}
    assert max(version or "" for *_, version in pinned) <= OLD_RPC_VERSION
    assert "compute-alt" in {topic for _, topic, _, _ in requests}


def check_units(cloud):
    node = CONTROL_NODES[0]
    for name in COMPUTE_NODES:
        assert find_units(cloud.find_processes(name, "nova-compute")) == {"nova@nova-compute"}
    assert find_units(cloud.find_processes(node, "nova-conductor")) == {"hitless-node"}
    processes = cloud.query_hitless("node", "status", node)["processes"]
    assert {item["release"] for item in processes} == {NEW_RELEASE}
    assert len(processes) == 3


def count_lost_requests(cloud, release, environment):
    python = NOVA_ROOT / f"nova-{release}/bin/python"
    script = Path(__file__).with_name("rpc_stop.py")
    command = [python, script, cloud.directory / CONTROL_NODES[0] / "nova"]
    return int(subprocess.check_output(command, env=environment, start_new_session=True))


@pytest.mark.parametrize("release", [OLD_RELEASE, NEW_RELEASE])
def test_manifest_keeps_requests_that_reach_a_stopping_service(cloud, release):
    manifest = tomllib.loads((cloud.directory / f"release-{release}/manifest.toml").read_text())
    environments = {item["name"]: item["environment"] for item in manifest["components"]}
    environment = environments["nova-conductor"]
    del environments["nova-compute"]["NOVA_COMMAND"]
    assert environment == environments["nova-scheduler"] == environments["nova-compute"]
    assert count_lost_requests(cloud, release, {}) > 0
    assert count_lost_requests(cloud, release, environment) == 0


def test_upgrade_loses_no_accepted_request(cloud):
    tenant, compute = Tenant(cloud), cloud.connect().compute
    resident_ids = {
        tenant.create_server(availability_zone=f"nova:{node}"): node for node in COMPUTE_NODES * 2
    }
    compute.disable_service(get_service(compute, DISABLED_NODE), disabled_reason="failing fan")
    boot_ids = {node: (cloud.directory / node / "boot_id").read_text() for node in COMPUTE_NODES}
    tenant.start()
    volume_server_ids = [key for key, node in resident_ids.items() if node == VOLUME_NODE]
    volume_tenant = VolumeTenant(cloud, volume_server_ids)
    volume_tenant.start()

    check_rollback(cloud)
    check_killed_orchestrator(cloud)
    check_straggler(cloud, tenant, compute, volume_tenant)
    unpinned_at = time.time()
    release_straggler(cloud, tenant, compute)
    tenant.stopping.set()
    tenant.join()

    def get_settled_servers():
        servers = tenant.list_servers()
        # The last seconds of a delete have the status DELETED and no task state.
        is_busy = any(s.task_state or s.status in ("BUILD", "DELETED") for s in servers.values())
        return None if is_busy else servers

    servers = wait_until(get_settled_servers, 120)
    assert tenant.errors == []
    assert servers.keys() == {*resident_ids, *tenant.live_ids}
    assert {server.status for server in servers.values()} == {"ACTIVE"}
    for server_id, node in resident_ids.items():
        assert (servers[server_id].compute_host != node) == (node in REBOOTING_NODES)
    for node, boot_id in boot_ids.items():
        has_rebooted = (cloud.directory / node / "boot_id").read_text() != boot_id
        assert has_rebooted == (node in REBOOTING_NODES)
    assert get_releases(cloud, COMPUTE_NODES, "nova-compute") == [{NEW_RELEASE}] * 6
    assert len(cloud.query_database("SELECT DISTINCT version FROM nova.services")) == 1
    disabled = {s.host: s.disabled_reason for s in compute.services() if s.status != "enabled"}
    assert disabled == {DISABLED_NODE: "failing fan"}
    check_units(cloud)
    assert list_commands(cloud) == [*EXPAND_COMMANDS, "unpin", "online_data_migrations"]
    check_pin(cloud, unpinned_at)
    consumers = cloud.query_database("SELECT DISTINCT consumer_id FROM placement.allocations")
    assert {consumer_id for [consumer_id] in consumers} == servers.keys()
    log_phase(f"{tenant.request_count} requests, {len(tenant.deleted_ids)} deletes, no error")
    print(cloud.run_hitless("report"))
