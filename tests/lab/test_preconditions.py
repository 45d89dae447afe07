"""Broken preconditions of an upgrade, on one running cloud. Each test leaves it on release 1."""

import asyncio
import contextlib
import json
import os
import signal
import time
from pathlib import Path

import msgspec
import pytest

from hitless.linux.files import write_file
from hitless.node.certificates import issue_certificate, write_credential
from hitless.protocol.bundle import MANIFEST_PATH, open_bundle, pack_bundle
from hitless_cloud.deployment.ports import POSTGRES_PORT
from hitless_lab.description import load_description
from hitless_lab.launcher.control import ControlRequest, send_request
from hitless_lab.launcher.credentials import load_credentials
from hitless_lab.launcher.node_init import HOLD_FILE_PREFIX
from tests.support.lab import run_lab_command, write_scenario
from tests.support.postgres import PROGRAM_DIRECTORY
from tests.support.waiting import block_until

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("preconditions")]
REBOOTING_HOST, HOST = "host-0", "host-1"
DAY_S = 86400
EXPIRED_S = -3600


class Cloud:
    def __init__(self, directory):
        self.options = ("--directory", directory)
        self.description = load_description(directory)
        self.credentials = load_credentials(directory / "credentials.json")
        self.servers = self.description.get_nodes("control")
        self.bundle = Path(self.description.bundle_directory, "2.bundle").read_bytes()
        root = self.description.get_node(REBOOTING_HOST).init_directory / "root"
        self.kernel_path = root / "run/kernel"

    def run_hitless(self, *arguments, expected_code=0):
        command = ("exec", *self.options, "--", "hitless", *arguments)
        result = run_lab_command(*command, expected_code=expected_code)
        return " ".join((result.stdout + result.stderr).split())  # Undoes line wrapping.

    def get_status(self):
        return json.loads(self.run_hitless("status", "--json"))

    def find_blockers(self):
        return self.run_hitless("check", "--to", "2", expected_code=3)

    def apply_upgrade(self):
        self.run_hitless("apply", "--to", "2", "--soak", "0s", "--yes")

    def roll_back(self):
        self.run_hitless("rollback", "--yes", "--wait-on-pause")
        assert self.get_status()["state"] == "rolled_back"
        assert self.list_releases() == {"1"}

    def list_processes(self):
        return json.loads(run_lab_command("inventory", "--json", *self.options).stdout)["processes"]

    def list_releases(self):
        return {str(item["release"]) for item in self.list_processes() if item["release"]}

    def kill_processes(self, nodes, *components):
        for process in self.list_processes():
            if process["node"] in nodes and process["component"] in components:
                os.kill(process["pid"], signal.SIGKILL)

    def control_node(self, command, name):
        asyncio.run(send_request(self.description.directory, ControlRequest(command, (name,))))

    def get_leader(self):
        logs = {node.name: (node.log_directory / "server.log").read_text() for node in self.servers}
        text = f"is the leader of epoch {self.get_status()['epoch']}"
        return next(name for name, log in logs.items() if text in log)

    @contextlib.contextmanager
    def stop_servers(self, names):
        roots = [self.description.get_node(name).init_directory / "root" for name in names]
        hold_paths = [Path(f"{root}{HOLD_FILE_PREFIX}server") for root in roots]
        for path in hold_paths:
            path.touch()
        self.kill_processes(names, "server")
        try:
            yield
        finally:
            for path in hold_paths:
                path.unlink()

    def write_bundle(self, content, servers=None):
        for node in servers or self.servers:
            path = node.config_directory / "bundles/2.bundle"
            write_file(path, content) if content else path.unlink()

    def edit_manifest(self, edit):
        keys = self.credentials.release_keys
        files = dict(open_bundle(self.bundle, keys.public).files)
        edit(manifest := msgspec.toml.decode(files[MANIFEST_PATH]))
        self.write_bundle(
            pack_bundle(files | {MANIFEST_PATH: msgspec.toml.encode(manifest)}, keys.private)
        )

    def write_certificate(self, name, valid_s=365 * DAY_S, stem="node"):
        node, authority = self.description.get_node(name), self.credentials.authority
        role = "orchestrator" if stem == "server" else node.role
        addresses = node.addresses.values()
        credential = issue_certificate(authority, name, role, addresses, valid_s / DAY_S)
        write_credential(node.config_directory, stem, credential, authority.certificate)

    def run_on_journal(self, program, *arguments):
        node = self.servers[0]
        hosts = ",".join(server.addresses["management"] for server in self.servers)
        password = (node.config_directory / "journal.token").read_text()
        database = f"host={hosts} port={POSTGRES_PORT} user=journal target_session_attrs=primary"
        command = ("env", f"PGPASSWORD={password}", PROGRAM_DIRECTORY / program, "-d", database)
        run_lab_command("exec", *self.options, "--node", node.name, "--", *command, *arguments)

    def dump_journal(self, path):
        self.run_on_journal("pg_dump", "--format=custom", "--file", path)

    def restore_journal(self, path):
        with self.stop_servers([node.name for node in self.servers]):
            self.run_on_journal("pg_restore", "--clean", "--single-transaction", path)


@pytest.fixture(scope="module")
def running_cloud(tmp_path_factory):
    directory = tmp_path_factory.mktemp("preconditions")
    fleet = {"reboot_required_ranges": [[0, 0]], "reboot_duration_s": 1}
    # `lab up` injects no fault, but this one gives the nodes disks that can be filled.
    fault = {
        "id": "disk",
        "when": {"event": "upgrade_started"},
        "action": "fill_disk",
        "target": {"host": 1},
    }
    scenario = write_scenario(directory, "smoke", fleet=fleet, faults=[fault])
    run_lab_command("up", scenario, "--directory", directory / "lab")
    try:
        yield Cloud(directory / "lab")
    finally:
        run_lab_command("down", "--directory", directory / "lab")


@pytest.fixture
def cloud(running_cloud):
    yield running_cloud
    running_cloud.write_bundle(running_cloud.bundle)
    running_cloud.write_certificate(HOST)


@pytest.mark.parametrize("name", ["hypervisor", "api"])
def test_manifest_that_omits_a_running_component_is_refused(cloud, name):
    def omit_component(manifest):
        manifest["components"] = [item for item in manifest["components"] if item["name"] != name]

    cloud.edit_manifest(omit_component)
    assert f"/{name}: release 2 omits" in cloud.find_blockers()
    cloud.run_hitless("apply", "--to", "2", "--yes", expected_code=3)
    assert cloud.list_releases() == {"1"}


def test_reboot_pattern_that_matches_no_node_is_refused(cloud):
    cloud.edit_manifest(lambda manifest: manifest["reboot"]["nodes"].append("hots-*"))
    assert "'hots-*', which matches no node" in cloud.find_blockers()


def test_certificate_that_expires_before_the_window_ends_is_refused(cloud):
    cloud.run_hitless("check", "--to", "2")  # Opens the connection, which outlives the expiry.
    cloud.write_certificate(HOST, EXPIRED_S)
    assert f"{HOST}/config/node.crt expired at" in cloud.find_blockers()
    cloud.write_certificate(HOST, 7200)
    assert "before the window ends" in cloud.find_blockers()
    cloud.run_hitless("plan", "--to", "2", "--window", "1h")


def test_expiring_certificate_of_any_server_is_refused_until_its_renewal(cloud):
    for node in cloud.servers:
        cloud.write_certificate(node.name, 7200, "server")
        blockers = cloud.find_blockers()
        cloud.write_certificate(node.name, stem="server")
        assert f"{node.name}/server" in blockers
    cloud.run_hitless("check", "--to", "2")


def test_full_disk_is_refused(cloud):
    cloud.control_node("fill_disk", HOST)
    try:
        assert "No space left on device" in cloud.find_blockers()
    finally:
        cloud.control_node("free_disk", HOST)
    cloud.run_hitless("check", "--to", "2")


def test_release_list_shows_a_damaged_bundle(cloud):
    cloud.write_bundle(cloud.bundle[:-100])
    assert "2.bundle: the bundle's signature does not match" in cloud.run_hitless("release", "list")


def test_switch_names_an_expired_certificate(cloud):
    cloud.run_hitless("node", "stage", HOST, "--to", "2")
    cloud.write_certificate(HOST, EXPIRED_S)
    output = cloud.run_hitless("node", "switch", HOST, "--to", "2", expected_code=3)
    cloud.write_certificate(HOST)
    cloud.run_hitless("node", "switch", HOST, "--to", "1")
    assert "did not answer register" in output
    assert "CERTIFICATE_EXPIRED" in output


def test_renewed_certificate_needs_no_restart_and_an_expired_one_is_named(cloud):
    expires_at = time.monotonic() + 8
    cloud.write_certificate(HOST, 8)
    cloud.kill_processes([HOST], "node_agent", "compute_agent")  # Their successors load it.
    time.sleep(5)
    cloud.write_certificate(HOST)
    time.sleep(max(expires_at - time.monotonic(), 0))
    cloud.apply_upgrade()  # Each conductor's switch makes its agents reconnect.

    cloud.write_certificate(HOST, EXPIRED_S)
    cloud.kill_processes([HOST], "compute_agent")
    block_until(lambda: "CERTIFICATE_EXPIRED" in str(cloud.get_status()["blockers"]))
    cloud.write_certificate(HOST)
    block_until(lambda: not cloud.get_status()["blockers"])
    cloud.roll_back()


def test_any_leader_rolls_back_without_the_bundle_files(cloud):
    leader = cloud.description.get_node(cloud.get_leader())
    cloud.edit_manifest(lambda manifest: manifest["reboot"].update(timeout_s=100))
    cloud.write_bundle(None, [node for node in cloud.servers if node != leader])
    cloud.apply_upgrade()
    with cloud.stop_servers([leader.name]):
        cloud.run_hitless("plan", "--rollback")
    cloud.write_bundle(cloud.bundle)  # Another bundle of the release that the cloud runs.
    cloud.roll_back()


def test_restored_journal_offers_both_directions(cloud, tmp_path):
    cloud.dump_journal(tmp_path / "before.dump")
    cloud.apply_upgrade()
    cloud.dump_journal(tmp_path / "hold.dump")
    with cloud.stop_servers([cloud.get_leader()]):
        lost_epoch = cloud.get_status()["epoch"]

    cloud.restore_journal(tmp_path / "before.dump")
    status = cloud.get_status()
    assert (status["state"], status["can_roll_back"]) == ("paused", True)
    assert [item["reason"] for item in status["blockers"]] == ["journal_restored"]
    assert status["epoch"] >= lost_epoch
    cloud.run_hitless("resume", "--soak", "0s")
    cloud.run_hitless("wait", "--state", "ready_to_finalize", "--timeout", "60s")

    cloud.restore_journal(tmp_path / "before.dump")
    cloud.roll_back()
    assert cloud.kernel_path.read_text() == "1\n"

    cloud.restore_journal(tmp_path / "hold.dump")  # It describes an upgrade that is undone.
    assert cloud.get_status()["state"] == "idle"
    assert cloud.list_releases() == {"1"}


def test_finalize_finds_a_host_that_runs_its_old_kernel_again(cloud):
    """The last test, since it finalizes."""
    cloud.apply_upgrade()
    cloud.kernel_path.write_text("1\n")
    output = cloud.run_hitless("finalize", "--yes", expected_code=3)
    assert "kernel 1, expected 2" in output
    assert cloud.get_status()["can_roll_back"]
    cloud.run_hitless("resume")
    cloud.run_hitless("wait", "--state", "finalized", "--timeout", "60s")
    assert cloud.kernel_path.read_text() == "2\n"
