"""One cloud and one tenant load, through a rollback and then a whole upgrade with faults."""

import asyncio
import collections
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
import types
from pathlib import Path

import pytest

from hitless.drivers.openstack.config import OpenStackConfig, OpenStackNode
from hitless.drivers.openstack.driver import OpenStackDriver
from hitless.orchestrator.driver import BlockedError, Move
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
from tests.openstack.nodes import find_units
from tests.openstack.stubs import IMAGE

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]
DISABLED_NODE, STRAGGLER = "compute-4", "compute-5"
MAX_LOAD_S = 2400
LIVE_SERVER_COUNT = 10
EXPAND_COMMANDS = ["api_db_sync", "db_sync", "upgrade_check"]
APPLY = ("apply", "--to", NEW_RELEASE, "--soak=0s", "--max-hosts-in-maintenance=2", "--yes")


class Tenant(threading.Thread):
    """Creates, lists and deletes servers, with no retries."""

    def __init__(self, cloud):
        super().__init__(daemon=True)
        self.compute = cloud.connect().compute
        self.flavor = self.compute.create_flavor(name=self.name, ram=512, vcpus=1, disk=1)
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
    with cloud.cleanups:
        cloud.start()
        yield cloud
    if not request.session.testsfailed:
        shutil.rmtree(directory, ignore_errors=True)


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


async def create_driver(cloud, names):
    """Return a driver with a database of its own, which can only read the node agents."""

    async def get_status(node):
        return types.SimpleNamespace(**cloud.query_hitless("node", "status", node))

    nodes = tuple(OpenStackNode(name, name.split("-")[0], "") for name in names)
    clouds_file = str(cloud.directory / "clouds.yaml")
    config = OpenStackConfig("openstack", clouds_file, "lab", OLD_RELEASE, nodes)
    node_api = types.SimpleNamespace(get_status=get_status)
    driver = OpenStackDriver(config, node_api, cloud.postgres.create_database())
    await driver.fence(1)
    return driver


async def list_pin_holders(cloud):
    """The orchestrator stops before it asks, so this reaches the driver's own refusal."""
    driver = await create_driver(cloud, (*CONTROL_NODES, *COMPUTE_NODES))
    with pytest.raises(BlockedError) as refusal:
        await driver.set_cap(NEW_RELEASE)
    await driver.close()
    return [blocker.subject for blocker in refusal.value.blockers]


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
    check_units(cloud)
    assert list_commands(cloud) == [*EXPAND_COMMANDS, "unpin", "online_data_migrations"]
    check_pin(cloud, unpinned_at)
    consumers = cloud.query_database("SELECT DISTINCT consumer_id FROM placement.allocations")
    assert {consumer_id for [consumer_id] in consumers} == servers.keys()
    log_phase(f"{tenant.request_count} requests, {len(tenant.deleted_ids)} deletes, no error")
    print(cloud.run_hitless("report"))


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


async def test_driver_aborts_a_requested_or_running_migration(cloud):
    source, destination = "compute-slow", COMPUTE_NODES[3]
    [[release]] = get_releases(cloud, CONTROL_NODES[:1], "nova-conductor")
    cloud.start_slow_compute(source, release)
    tenant = Tenant(cloud)
    server_id = tenant.create_server(availability_zone=f"nova:{source}")
    tenant.compute.wait_for_server(tenant.compute.get_server(server_id), interval=0.5)
    driver = await create_driver(cloud, (source, destination))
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
    await driver.close()
