import os
import re
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from hitless.cli.certificate import certificate
from hitless.drivers.discovery import load_driver_factory
from hitless.node.certificates.authority import Authority
from hitless.protocol.configuration import ConfigurationError, NodeConfig, load_toml
from hitless.server.config import OperatorConfig
from hitless_cloud.cli.deploy import deploy
from hitless_cloud.deployment.generation import generate_deployment
from hitless_cloud.deployment.playbook.roles.hitless.library.hitless_files import (
    find_conflicts,
    find_role_conflicts,
    get_permissions,
)
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.services.config import CloudConfig
from tests.deployment.test_inventory import edit_inventory
from tests.upgrade.released import extract_commit

SUBNETS = {"control": 0, "network": 1, "host": 2}  # In the first guide's addresses.
CONTROL_NODES = ["control-0", "control-1", "control-2"]


def read_files(directory):
    paths = (path for path in directory.rglob("*") if not path.is_dir())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def read_node_files(inventory_path, name):
    files = read_files(inventory_path.parent / "generated/nodes" / name)
    return {Path("/", path): content for path, content in files.items()}


def list_conflicts(old_files, new_files):
    paths = sorted(old_files.keys() & new_files.keys())
    return [x for path in paths for x in find_conflicts(path, old_files[path], new_files[path])]


def test_every_configuration_loads_and_names_files_that_its_node_gets(inventory_path):
    nodes = generate_deployment(inventory_path).output_directory / "nodes"
    for name in ("control-1", "network-1", "host-1"):
        directory = nodes / name / "etc/hitless"
        assert load_toml(directory / "node.toml", NodeConfig).name == name
        assert load_toml(directory / "cloud.toml", CloudConfig).node.name == name
        text = "".join(path.read_text() for path in directory.rglob("*.toml"))
        paths = [word for word in text.split('"') if word.startswith(("/etc", "/usr"))]
        assert paths and all((nodes / name / path[1:]).exists() for path in paths)
    directory = nodes / "control-1/etc/hitless"
    assert load_toml(directory / "database/database.toml", AgentConfig).name == "control-1"
    server = load_toml(directory / "server/server.toml", OperatorConfig).server
    assert load_driver_factory(server.driver)
    assert (
        server.url in load_toml(inventory_path.parent / "client.toml", OperatorConfig).client.urls
    )


def test_each_node_gets_only_its_own_secrets(inventory_path):
    output_directory = generate_deployment(inventory_path).output_directory
    patterns = ("*.token", "*.password", "authority/**/*.key")
    secrets = {
        str(path.relative_to(inventory_path.parent)): path.read_bytes().strip()
        for pattern in patterns
        for path in inventory_path.parent.glob(pattern)
    }
    cloud_secrets = {"admin.token", "cloud.password", "journal.password", "replication.password"}
    expected = {name: {f"authority/issued/{name}/node.key"} for name in ("host-0", "network-1")}
    keys = {f"authority/issued/control-2{suffix}/node.key" for suffix in ("", "-server")}
    for name, names in (expected | {"storage-0": set(), "control-2": keys | cloud_secrets}).items():
        files = read_node_files(inventory_path, name)
        found = [(key, path) for key in secrets for path in files if secrets[key] in files[path]]
        assert {key for key, _ in found} == names
        assert all(get_permissions(path)[1] == 0o600 for _, path in found)
    assert stat.S_IMODE(output_directory.stat().st_mode) == 0o700


def test_second_run_changes_nothing_and_a_new_host_changes_no_other_node(inventory_path):
    generate_deployment(inventory_path)
    files = read_files(inventory_path.parent)
    assert generate_deployment(inventory_path).changed_nodes == []
    assert read_files(inventory_path.parent) == files

    edit_inventory(inventory_path, "host-[0:1]", "host-[0:2]")
    assert generate_deployment(inventory_path).changed_nodes == ["host-2"]
    changes = read_files(inventory_path.parent).items() - files.items()
    assert {x for x, _ in changes if "/host-2/" not in x} == {"cloud.toml", "generated/hosts.json"}

    edit_inventory(inventory_path, "host-[0:2]", "host-[0:1]")
    outcome = generate_deployment(inventory_path)
    assert (outcome.changed_nodes, outcome.removed_nodes) == ([], ["host-2"])
    assert read_node_files(inventory_path, "host-2") == {}


def test_certificate_is_issued_again_only_if_it_does_not_fit(inventory_path, tmp_path):
    generate_deployment(inventory_path)
    issued = inventory_path.parent / "authority/issued"
    (other := Authority(tmp_path / "other")).create_keys()
    foreign_directory = other.issue_certificate("host-0", "host", [])
    shutil.copytree(foreign_directory, issued / "host-0", dirs_exist_ok=True)
    shutil.copy(issued / "network-0/node.key", issued / "host-1")
    (issued / "network-1/node.crt").write_text("")
    edit_inventory(inventory_path, "[hyper", 'api_addresses = ["10.5.9.9"]\n[hyper')
    changed_nodes = generate_deployment(inventory_path).changed_nodes
    assert changed_nodes == [*CONTROL_NODES, "network-1", "host-0", "host-1"]
    assert generate_deployment(inventory_path).changed_nodes == []


def test_authority_with_another_key_is_refused(inventory_path, tmp_path):
    for directory in (inventory_path.parent / "authority", tmp_path / "other"):
        Authority(directory).create_keys()
    shutil.copy(tmp_path / "other/authority.key", inventory_path.parent / "authority")
    with pytest.raises(ConfigurationError, match=r"authority\.key is not the key of"):
        generate_deployment(inventory_path)


def test_expiring_certificate_is_reported_and_its_renewal_changes_one_node(inventory_path):
    generate_deployment(inventory_path)
    directory = inventory_path.parent / "authority"
    Authority(directory).issue_certificate("host-1", "host", [], valid_days=5)
    output = CliRunner().invoke(deploy, ["generate", str(inventory_path)]).output
    assert "the certificates of host-1 expire within 60 days" in output
    assert CliRunner().invoke(certificate, ["renew", "--directory", str(directory)]).exit_code == 0
    output = CliRunner().invoke(deploy, ["generate", str(inventory_path)]).output
    assert output.endswith("has 8 nodes. Changed: host-1.\n")


@pytest.mark.parametrize("name", ["authority/authority.crt", "cloud.password", "1.bundle"])
def test_lost_file_is_not_replaced_by_a_new_one(inventory_path, name):
    generate_deployment(inventory_path)
    (inventory_path.parent / name).unlink()
    with pytest.raises(ConfigurationError, match=name):
        generate_deployment(inventory_path)
    assert not (inventory_path.parent / name).exists()


@pytest.mark.parametrize(
    ("old", "new", "name", "conflict"),
    [
        ("172.20.0.0", "172.21.0.0", "host-0", "network.private_network='172.20.0.0/16'"),
        ("10.2.2.10", "10.2.9.10", "host-0", "node.tunnel_address='10.2.2.10'"),
        ("control-[0:2]", "control-[1:3]", "control-1", "members="),
        ("262144", "4096", "host-0", None),
    ],
)
def test_role_refuses_only_changes_that_break_a_node(inventory_path, old, new, name, conflict):
    generate_deployment(inventory_path)
    files = read_node_files(inventory_path, name)
    edit_inventory(inventory_path, old, new)
    assert name in generate_deployment(inventory_path).changed_nodes
    conflicts = list_conflicts(files, read_node_files(inventory_path, name))
    assert conflict in str(conflicts) if conflict else conflicts == []


def test_files_of_the_released_deployment_do_not_conflict(inventory_path, tmp_path):
    """The keys that hitless 0.2.1 generated stay, and its nodes accept this version's files."""
    source = extract_commit(tmp_path / "released") / "src"
    command = [sys.executable, "-Pm", "hitless", "deploy", "generate", inventory_path]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": str(source)}, check=True)
    authority_files = read_files(inventory_path.with_name("authority"))
    names = ("control-1", "network-1", "host-1", "storage-0")
    old_files = {name: read_node_files(inventory_path, name) for name in names}

    generate_deployment(inventory_path)

    assert authority_files.items() <= read_files(inventory_path.with_name("authority")).items()
    for name in names:
        assert list_conflicts(old_files[name], read_node_files(inventory_path, name)) == []


def list_blocks(path):
    return re.findall(r"```sh\n# On .*?\.\n(.*?)```", path.read_text(), re.S)


def adapt_example(example, role, index, repository):
    """Give the example the node's own name and addresses. Lines that list peers stay."""

    def adapt_line(line):
        if line.startswith("ETCDCTL_ENDPOINTS"):
            return line.replace(f"10.1.0.1{index}", "10.1.0.10")
        if re.search(r"10\.1\.0\.11|node = |^control-\d = |server control-|storage_addr", line):
            return line
        line = re.sub(rf"\b({role}|server)-0", rf"\1-{index}", line)
        return re.sub(r"\b(10\.\d\.\d\.1?1)0\b(?!/2)", rf"\g<1>{index}", line)

    text = (repository / "deploy/examples" / example).read_text()
    if example == "node.toml":
        text = text.replace('"host', f'"{role}').replace("10.1.2.", f"10.1.{SUBNETS[role]}.")
    return "".join(map(adapt_line, text.splitlines(keepends=True)))


def test_cloud_installed_by_hand_keeps_its_keys_and_settings(inventory_path, tmp_path):
    """Its files are those of the first guide, which had no inventory."""
    released, home = extract_commit(tmp_path / "released", "c6c4a59"), tmp_path / ".hitless"
    environment = {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}:/usr/bin"}
    keys_block = list_blocks(released / "docs/deployment.md")[0]
    subprocess.run(["bash", "-euc", keys_block], env=environment, check=True, capture_output=True)
    shutil.copytree(inventory_path.parent, home, dirs_exist_ok=True)
    inventory_path, files = home / inventory_path.name, read_files(home)
    storage = inventory_path.read_text().partition("[[storage_nodes]]")[2].partition("\n\n")[0]
    edit_inventory(inventory_path, f"[[storage_nodes]]{storage}", "")
    edit_inventory(inventory_path, "[hyper", 'storage_addresses = ["10.4.0.10:10809"]\n[hyper')
    edit_inventory(inventory_path, "[[network", 'server_name = "server-[0:2]"\n[[network')
    del files[inventory_path.name]

    generate_deployment(inventory_path)

    assert files.items() <= read_files(home).items()
    digest = (home / "alice.sha256").read_text().strip()
    for role in ("control", "network", "host"):
        examples = {"node.toml": "node.toml", "cloud.toml": f"cloud-{role}.toml"}
        examples |= {"server/server.toml": "server.toml"} if role == "control" else {}
        old_files = read_files(home / f"authority/issued/{role}-1")
        for name, example in examples.items():
            text = adapt_example(example, role, 1, released).replace("0" * 64, digest)
            text = text.replace("patroni_urls", "database_agents")  # Renamed by 0.2.1.
            old_files[name] = re.sub(r'"https://([^"]*:8008)"', r'"\1"', text).encode()
        old_files = {Path("/etc/hitless", name): content for name, content in old_files.items()}
        new_files = read_node_files(inventory_path, f"{role}-1")
        assert list_conflicts(old_files, new_files) == []
        old_files[Path("/etc/hitless/node.toml")] += b'[variables]\nsite = "a"\n'
        assert "variables.site='a'" in str(list_conflicts(old_files, new_files))


def test_changed_role_storage_address_or_control_nodes_conflict(inventory_path):
    generate_deployment(inventory_path)
    host, storage = (read_node_files(inventory_path, name) for name in ("host-0", "storage-0"))
    for old, new in ((host, host), (storage, storage), ({}, host), ({}, storage)):
        assert list(find_role_conflicts(old, new)) == []
    assert "makes this a storage node" in next(find_role_conflicts(host, storage))
    assert "another role" in next(find_role_conflicts(storage, host))

    text = inventory_path.read_text().replace("10.4.3.10", "10.4.3.20")
    inventory_path.write_text(text.replace("control-[", "ctl-["))
    generate_deployment(inventory_path)
    [conflict] = find_role_conflicts(storage, read_node_files(inventory_path, "storage-0"))
    assert "serves volumes at 10.4.3.10" in conflict
    [conflict] = list_conflicts(host, read_node_files(inventory_path, "host-0"))
    assert "has conductors=" in conflict


def test_systemd_never_gives_up_on_a_unit(inventory_path):
    generate_deployment(inventory_path)
    for node, unit in (("control-0", "haproxy"), ("storage-0", "nbdkit")):
        files = read_node_files(inventory_path, node)
        text = b"".join(files[path] for path in files if f"/system/{unit}.service" in str(path))
        assert b"\nStartLimitIntervalSec=0\n" in text and b"\nRestartSec=" in text


def test_proxy_finds_out_within_4_s_that_it_is_cut_off(inventory_path):
    """A client then still needs a new connection within the 5 s of A1."""
    generate_deployment(inventory_path)
    files = read_node_files(inventory_path, "control-0")
    [config] = [content.decode() for path, content in files.items() if path.name == "haproxy.cfg"]
    # A dropped connection attempt fails after 1 s, and a query on a dead link after 2 s, once.
    for backend, failures_s in (("own_database", (2, 0, 0)), ("other_apis", (1, 1))):
        line = re.search(rf"backend {backend}\n(?:.+\n)*? +(server .*)", config)[1]
        assert int((re.findall(r"fall (\d+)", line) or [2])[0]) == len(failures_s)
        interval_s = int((re.findall(r"fastinter (\d+)ms", line) or [1000])[0]) / 1000
        assert 1 + sum(failures_s) + interval_s * (len(failures_s) - 1) < 4
