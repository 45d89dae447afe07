"""One cloud and one tenant load, through a rollback and then a whole upgrade with faults."""

import collections
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import pytest

from tests.openstack.cloud import (
    COMPUTE_NODES,
    CONTROL_NODES,
    NEW_RELEASE,
    NOVA_ROOT,
    OLD_RELEASE,
    OLD_RPC_VERSION,
    REBOOTING_NODES,
    Cloud,
    wait_until,
)
from tests.openstack.stubs import IMAGE

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
DISABLED_NODE, STRAGGLER = "compute-4", "compute-5"
MAX_LOAD_S = 2400
LIVE_SERVER_COUNT = 10
APPLY = ("apply", "--to", NEW_RELEASE, "--soak", "0s", "--yes")


class Tenant(threading.Thread):
    """Creates, lists and deletes servers, with no retries."""

    def __init__(self, cloud):
        super().__init__(daemon=True)
        self.compute = cloud.connect().compute
        self.flavor = self.compute.create_flavor(name="small", ram=512, vcpus=1, disk=1)
        self.live_ids, self.deleted_ids = collections.deque(), set()
        self.errors, self.request_count = [], 0
        self.avoided_host = None  # Nova would queue the delete of a stopped compute's server.
        self.stopping = threading.Event()

    def create_server(self, **options):
        return self.compute.create_server(
            name="server",
            image_id=IMAGE["id"],
            flavor_id=self.flavor.id,
            networks="none",
            **options,
        ).id

    def list_servers(self):
        return {server.id: server for server in self.compute.servers()}

    def run(self):
        deadline = time.monotonic() + MAX_LOAD_S
        while not self.stopping.wait(1) and time.monotonic() < deadline:
            try:
                self._run_round()
            except Exception as error:
                self.errors.append(f"{time.strftime('%X')} {error!r}")

    def _run_round(self):
        self.live_ids.append(self.create_server())
        servers = self.list_servers()
        self.request_count += 2
        assert set(self.live_ids) <= servers.keys(), "a list lacks an accepted server"
        # Two deletes for each create, so that the backlog of a slow period shrinks again.
        for _ in range(min(2, len(self.live_ids) - LIVE_SERVER_COUNT)):
            oldest = servers[self.live_ids[0]]
            assert oldest.status != "ERROR", f"{oldest.id} failed: {oldest.fault}"
            if oldest.status == "ACTIVE" and oldest.compute_host != self.avoided_host:
                self.compute.delete_server(oldest, ignore_missing=False)
                self.deleted_ids.add(self.live_ids.popleft())
                self.request_count += 1
            else:
                self.live_ids.rotate(-1)


@pytest.fixture(scope="module")
def cloud(request):
    directory = Path(tempfile.mkdtemp(prefix="hitless-openstack-"))
    print(f"\nLogs are in {directory}, which is kept if the test fails.")
    cloud = Cloud(directory)
    try:
        cloud.start()
        yield cloud
    finally:
        cloud.postgres.remove()
    if not request.session.testsfailed:
        shutil.rmtree(directory, ignore_errors=True)


def get_releases(cloud, nodes, program):
    return [set(cloud.find_processes(node, program).values()) for node in nodes]


def get_service(compute, node):
    return next(compute.services(host=node, binary="nova-compute"))


def wait_for_blocker(cloud, text):
    def find_blockers():
        status = cloud.query_hitless("status")
        assert not status["needs_resume"] or text in str(status["blockers"]), status["blockers"]
        return status if text in str(status["blockers"]) else None

    return wait_until(find_blockers, 900)


def log_phase(text):
    print(time.strftime("%X"), text)


def check_rollback(cloud):
    log_phase("upgrading to the end of rollback")
    plan = cloud.query_hitless("plan", "--to", NEW_RELEASE)
    assert [step["kind"] for step in plan["steps"] if step["ends_rollback"]] == ["last_node"]
    cloud.run_hitless(*APPLY)
    assert get_releases(cloud, CONTROL_NODES, "nova-conductor") == [{NEW_RELEASE}, {OLD_RELEASE}]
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


def check_straggler(cloud, tenant, compute):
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
    wait_until(lambda: cloud.query_hitless("status")["completed_host_count"] >= 1, 900)
    assert "cannot roll back" in cloud.run_hitless("rollback", "--yes", expected_code=1)
    status = wait_for_blocker(cloud, STRAGGLER)
    assert (status["version"]["cap"], status["completed_host_count"]) == (OLD_RELEASE, 5)
    assert not list(cloud.directory.glob("*/state/unpinned-*"))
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

    check_rollback(cloud)
    check_killed_orchestrator(cloud)
    check_straggler(cloud, tenant, compute)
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
    check_pin(cloud, unpinned_at)
    consumers = cloud.query_database("SELECT DISTINCT consumer_id FROM placement.allocations")
    assert {consumer_id for [consumer_id] in consumers} == servers.keys()
    log_phase(f"{tenant.request_count} requests, {len(tenant.deleted_ids)} deletes, no error")
    print(cloud.run_hitless("report"))
