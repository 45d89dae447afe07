"""The guards of docs/security.md that depend on how a whole cloud is configured."""

import hashlib
import json
import os
import stat
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

from hitless_lab.description import load_description
from tests.support.lab import LAB_COMMAND, run_lab_command, write_scenario

pytestmark = [pytest.mark.lab, pytest.mark.xdist_group("guards")]


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    directory = tmp_path_factory.mktemp("guards")
    scenario = write_scenario(directory, "smoke", fleet={"control_node_count": 1})
    run_lab_command("up", scenario, "--directory", directory / "lab")
    yield load_description(directory / "lab")
    run_lab_command("down", "--directory", directory / "lab")


def run_on_node(lab, node, *command, **variables):
    prefix = (*LAB_COMMAND, "exec", "--directory", lab.directory, "--node", node, "--")
    environment = os.environ | variables
    return subprocess.run([*prefix, *command], capture_output=True, text=True, env=environment)


def get_inventory(lab):
    return json.loads(run_lab_command("inventory", "--json", "--directory", lab.directory).stdout)


def run_query(lab, query, user="cloud", database="cloud", password=None, sslmode="require"):
    password_path = lab.get_node("control-0").config_directory / f"{user}.token"
    connection = f"postgresql://{user}@{lab.database.addresses[0]}/{database}?sslmode={sslmode}"
    password = password or password_path.read_text()
    return run_on_node(lab, "control-0", "psql", connection, "-Atc", query, PGPASSWORD=password)


def test_database_needs_tls_a_password_and_the_owner(lab):
    query = "SELECT count(*) FROM leader_lease"
    assert run_query(lab, query, "journal", "journal").stdout == "1\n"
    assert "no encryption" in run_query(lab, "SELECT 1", sslmode="disable").stderr
    assert "authentication failed" in run_query(lab, "SELECT 1", password="wrong").stderr
    assert "permission denied" in run_query(lab, query, "cloud", "journal").stderr
    assert "permission denied" in run_query(lab, "TABLE servers", "journal").stderr


def test_hosts_have_no_password_and_only_digests_of_tokens_are_stored(lab):
    control_directory = lab.get_node("control-0").config_directory
    secrets = [path.read_bytes() for path in control_directory.glob("*.token")]
    host_files = [path.read_bytes() for path in lab.get_node("host-0").config_directory.iterdir()]
    assert len(secrets) == 3
    assert not [secret for secret in secrets if any(secret in content for content in host_files)]
    for token, stored in (
        (lab.tenants[0].token, run_query(lab, "TABLE tenants").stdout),
        (lab.operator_token, (control_directory / "server.toml").read_text()),
    ):
        assert token not in stored
        assert hashlib.sha256(token.encode()).hexdigest() in stored


def test_certificate_of_a_host_commands_no_database_agent(lab, tmp_path):
    def list_statuses(node):
        document = tomllib.loads(
            (lab.get_node("control-0").config_directory / "database/database.toml").read_text()
        )
        document["tls"] = tomllib.loads(
            (lab.get_node(node).config_directory / "node.toml").read_text()
        )["tls"]
        (path := tmp_path / "database.toml").write_text(tomli_w.dumps(document))
        command = (sys.executable, "-m", "hitless", "database", "status", "--json", "--config")
        return json.loads(run_on_node(lab, node, *command, path).stdout).values()

    assert "primary" in [status["role"] for status in list_statuses("control-0")]
    assert ["has none of the roles" in status for status in list_statuses("host-0")] == [True]


def test_sockets_of_a_host_are_for_root_alone(lab):
    pid = next(p["pid"] for p in get_inventory(lab)["processes"] if p["component"] == "hypervisor")
    directory = Path(f"/proc/{pid}/root/run/hitless")
    sockets = [path for path in directory.rglob("*") if path.is_socket()]
    assert len(sockets) >= 4
    modes = {(path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) for path in sockets}
    assert modes == {(0, 0o600)}


def test_guest_reaches_no_private_address_of_any_node(lab):
    prefix = ("nsenter", "--net", f"--target={get_inventory(lab)['guests'][0]['pid']}")
    client_address = lab.client.addresses["public"]
    subprocess.run([*prefix, "ping", "-c1", "-W10", client_address], check=True)
    pings = {
        address: subprocess.Popen([*prefix, "ping", "-c1", "-W2", address])
        for node in lab.nodes
        for network, address in node.addresses.items()
        if network != "public"
    }
    assert len(pings) > 15
    assert [address for address, process in pings.items() if process.wait() == 0] == []
