"""Broken preconditions of an upgrade, on one running cloud. Each test leaves it on release 1."""

import time

import pytest

from tests.support.cloud import Cloud
from tests.support.lab import run_lab_command, write_scenario
from tests.support.waiting import block_until

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("preconditions")]
HOST = "host-1"
EXPIRED_S = -3600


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
    cloud.run_hitless("wait", "--state", "rolled_back", "--timeout", "60s")  # Without a pause.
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
