"""Certificate renewal, uploads and journal backups, in that order, on one running cloud."""

import contextlib
import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from hitless.node.certificates.issuance import create_authority
from hitless.protocol.bundle import MAX_BUNDLE_BYTES, open_bundle, pack_bundle
from hitless_lab.launcher.renewal import renew_certificates, write_authority
from tests.support.cloud import DAY_S, Cloud
from tests.support.lab import LAB_COMMAND, run_lab_command, write_scenario
from tests.support.waiting import block_until

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("operations")]
EXPIRY = "hitless_certificate_expiry_timestamp_seconds"
ERROR = "hitless_certificate_error"
# Each request has a new TLS connection. The loop ends once the file $1 exists.
LOAD_SCRIPT = """for i in $(seq 3000); do [ -e "$1" ] && break
curl -sS -m 30 -o /dev/null -w '%{http_code}\\n' --cacert "$2" \\
    -H "Authorization: Bearer $CLOUD_API_TOKEN" "$CLOUD_API_URL/v1/servers"; sleep 0.05; done"""


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    directory = tmp_path_factory.mktemp("operations")
    run_lab_command("up", write_scenario(directory, "smoke"), "--directory", directory / "lab")
    try:
        yield Cloud(directory / "lab")
    finally:
        run_lab_command("down", "--directory", directory / "lab")


def call_server(cloud, url, *options, user="viewer"):
    token = Path(cloud.description.directory, f"{user}.token").read_text()
    command = ("curl", "-sS", "-H", f"Authorization: Bearer {token}", *options, url)
    return run_lab_command("exec", *cloud.options, "--", *command).stdout


def fetch_metric(cloud, name):
    text = "".join(call_server(cloud, f"{url}/metrics") for url in cloud.description.server_urls)
    samples = (s for family in text_string_to_metric_families(text) for s in family.samples)
    return {
        (sample.labels["subject"], Path(sample.labels["location"]).name): sample.value
        for sample in samples
        if sample.name == name
    }


@contextlib.contextmanager
def run_load(cloud, directory, authorities):
    (directory / "trusted.crt").write_bytes(authorities)
    script = ("sh", "-c", LOAD_SCRIPT, "load", directory / "stop", directory / "trusted.crt")
    command = [*LAB_COMMAND, "exec", *cloud.options, "--", *script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield
        finally:
            (directory / "stop").touch()
        assert set(process.stdout.read().split()) == {"200"}


def run_journal_command(cloud, *arguments, expected_code=0):
    node = cloud.servers[0]
    command = ("hitless", "--config", node.config_directory / "server.toml", "journal", *arguments)
    options = (*cloud.options, "--node", node.name)
    return run_lab_command("exec", *options, "--", *command, expected_code=expected_code)


def restore_journal(cloud, path):
    with cloud.stop_servers([node.name for node in cloud.servers]):
        run_journal_command(cloud, "restore", path, "--yes")


def run_check(cloud):
    command = [*LAB_COMMAND, "exec", *cloud.options, "--", "hitless", "check", "--to", "2"]
    return subprocess.run(command, capture_output=True, text=True)


def restart_processes(cloud, nodes, *components):
    cloud.kill_processes(nodes, *components)
    block_until(lambda: run_check(cloud).returncode == 0, 90)


def drain_host(cloud, host):
    cloud.run_hitless("host", "drain", host)
    cloud.run_hitless("host", "uncordon", host)


def test_every_process_follows_a_new_authority_without_a_restart(cloud, tmp_path):
    """A process that kept any of its first files could connect to nothing afterwards."""
    description, old, new = cloud.description, cloud.credentials.authority, create_authority("new")
    drain_host(cloud, "host-0")  # The hypervisors load their certificates for migrations.
    write_authority(description, old.certificate + new.certificate)
    block_until(lambda: "reload HAProxy" in " ".join(run_check(cloud).stderr.split()), 60)
    restart_processes(cloud, [node.name for node in cloud.servers], "haproxy")
    proxies = {((node.name, "haproxy.pem"), 0) for node in cloud.servers}
    block_until(lambda: proxies <= fetch_metric(cloud, ERROR).items(), 60)
    retry = ("--retry", "30", "--retry-delay", "1", "--retry-all-errors")  # For the balancer.
    call_server(cloud, f"{description.api_url}/health", "--fail", *retry)
    processes = cloud.list_processes()
    with run_load(cloud, tmp_path, old.certificate + new.certificate):
        for node in cloud.servers:  # A key arrives without its certificate.
            for path in node.config_directory.rglob("node.key"):
                shutil.copyfile(description.get_node("host-0").config_directory / "node.key", path)
        assert "key belongs to another certificate" in cloud.find_blockers()
        errors = {(node.name, "node.crt") for node in cloud.servers}
        block_until(lambda: {k for k, v in fetch_metric(cloud, ERROR).items() if v} == errors, 60)
        drain_host(cloud, "host-1")

        renew_certificates(description, old, valid_s=7200)

        def count_database_blockers():
            reply = cloud.run_hitless("check", "--to", "2", "--json", expected_code=3)
            return reply.count('"subject": "database ')

        block_until(lambda: count_database_blockers() == 3, 60)
        renew_certificates(description, new, valid_s=730 * DAY_S)
        min_expiry = time.time() + 700 * DAY_S

        def is_renewed():
            expiries = fetch_metric(cloud, EXPIRY)
            # For each node its certificate and authority; and HAProxy, the server's file, the
            # server and PostgreSQL.
            return len(expiries) == 8 * 2 + 4 * 3 and min(expiries.values()) > min_expiry

        block_until(is_renewed, 60)
        cloud.run_hitless("check", "--to", "2")
        write_authority(description, new.certificate)
        drain_host(cloud, "host-2")
    assert cloud.list_processes() == processes

    # New connections: to the conductors, to and between the databases, and to the node agents.
    cloud.kill_processes([node.name for node in cloud.servers], "haproxy")
    components = ("server", "conductor", "database_agent", "postgres")
    restart_processes(cloud, [cloud.get_leader()], *components)


def test_uploaded_bundle_outlives_the_leader(cloud, tmp_path):
    keys = cloud.credentials.release_keys
    files = dict(open_bundle(cloud.bundle, keys.public).files)
    (path := tmp_path / "2.bundle").write_bytes(pack_bundle(files | {"a": b""}, keys.private))
    assert "delete that file" in cloud.run_hitless("release", "upload", path, expected_code=1)
    cloud.write_bundle(None)
    (tmp_path / "truncated").write_bytes(cloud.bundle[:-1])
    output = cloud.run_hitless("release", "upload", tmp_path / "truncated", expected_code=1)
    assert "signature does not match" in output
    url = cloud.description.server_urls[0]
    options = ("--data-binary", "start", "--header", f"Content-Length: {MAX_BUNDLE_BYTES + 1}")
    assert "forbidden" in call_server(cloud, f"{url}/v1/uploads", *options)
    assert "exceeds" in call_server(cloud, f"{url}/v1/uploads", *options, user="operator")
    assert "no bundle of release '2'" in cloud.run_hitless("check", "--to", "2", expected_code=1)
    run_journal_command(cloud, "backup", Path(cloud.description.directory, "before.backup"))

    cloud.run_hitless("release", "upload", path)
    path.write_bytes(cloud.bundle)
    assert "--replace" in cloud.run_hitless("release", "upload", path, expected_code=1)
    reply = json.loads(cloud.run_hitless("release", "upload", path, "--replace", "--json"))
    with cloud.stop_servers([cloud.get_leader()]):
        assert reply in json.loads(cloud.run_hitless("release", "list", "--json"))
        cloud.apply_upgrade()
    path.write_bytes(pack_bundle(files | {"a": b""}, keys.private))
    assert "is in use" in cloud.run_hitless("release", "upload", path, "--replace", expected_code=1)
    assert "release upload" in cloud.run_hitless("history", "--commands", "--all")
    cloud.run_hitless("release", "remove", "2")
    cloud.run_hitless("plan", "--rollback")


def test_backup_that_is_older_than_the_fleet(cloud, tmp_path):
    before_path, hold_path = Path(cloud.description.directory, "before.backup"), tmp_path / "hold"
    run_journal_command(cloud, "backup", hold_path)
    result = run_journal_command(cloud, "restore", before_path, "--yes", expected_code=1)
    assert "stop every server" in result.stderr
    services = [item for item in cloud.list_processes() if item["release"]]

    restore_journal(cloud, before_path)  # It has neither the upgrade nor its bundle.
    block_until(lambda: cloud.get_status()["can_roll_back"], 60)
    assert [item["reason"] for item in cloud.get_status()["blockers"]] == ["journal_restored"]
    cloud.run_hitless("resume", "--soak", "0s")
    cloud.run_hitless("wait", "--state", "ready_to_finalize", "--timeout", "60s")
    cloud.run_hitless("finalize", "--yes")

    restore_journal(cloud, hold_path)  # It describes an upgrade that can still be rolled back.
    cloud.run_hitless("wait", "--state", "finalized", "--timeout", "60s")  # Without a pause.
    status = cloud.get_status()
    assert (status["state"], status["version"]["contracted"]) == ("finalized", "2")
    assert not status["can_roll_back"]
    assert [item for item in cloud.list_processes() if item["release"]] == services
    cloud.run_hitless("check", "--to", "3")
