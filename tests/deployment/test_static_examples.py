"""The copies of deploy/libvirt and deploy/ceph are complete. `make test-libvirt` installs them."""

import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from hitless.drivers.static.commands import find_command_problems
from hitless.protocol.configuration import load_toml
from hitless.protocol.manifest import Manifest
from tests.deployment.machines import REPOSITORY


@pytest.mark.parametrize("name", ["libvirt", "ceph"])
def test_copy_has_a_valid_playbook_and_valid_releases(tmp_path, name):
    directory = shutil.copytree(REPOSITORY / "deploy" / name, tmp_path / name)
    command = [Path(sys.executable).with_name("ansible-playbook"), "--syntax-check", "install.yml"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, input="")
    assert result.returncode == 0, result.stderr
    releases = list((directory / "releases").iterdir())
    assert len(releases) == 2
    for release in releases:
        manifest = load_toml(release / "manifest.toml", Manifest)
        assert (manifest.release, list(find_command_problems(manifest))) == (release.name, [])
        for text in (release / "manifest.toml").read_text().split("{bundle}/")[1:]:
            assert (release / text.partition('"')[0]).exists()


CONFIGURATION_PLAYBOOK = """
- hosts: servers
  gather_facts: false
  tasks:
    - ansible.builtin.include_tasks: server-configuration.yml
    - ansible.builtin.copy:
        content: "has_journal = {{ has_journal | lower }}\\n{{ server_configuration }}"
        dest: "{{ directory }}/result.toml"
"""


def derive_configurations(directory, addresses):
    """Return what the playbook would write on each server, whose /etc is a subdirectory."""
    lines = ["[all:vars]", "ansible_connection=local", "initial_release=1"]
    lines += [f"ansible_python_interpreter={sys.executable}", "[servers]"]
    for name, address in addresses.items():
        (directory / name).mkdir(exist_ok=True)
        lines.append(f"{name} address={address} directory={directory / name}")
    (directory / "hosts.ini").write_text("\n".join(lines))
    command = [Path(sys.executable).with_name("ansible-playbook"), "-i", "hosts.ini", "test.yml"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, input="")
    assert result.returncode == 0, result.stdout + result.stderr
    return {name: (directory / name / "result.toml").read_text() for name in addresses}


def test_repeat_keeps_the_users_and_the_journal_for_old_and_new_servers(tmp_path):
    directory = shutil.copytree(REPOSITORY / "deploy/playbook", tmp_path / "playbook")
    (directory / "test.yml").write_text(CONFIGURATION_PLAYBOOK)
    (directory / "operator.token").write_text("revoked")
    text = derive_configurations(directory, {"old": "192.0.2.2"})["old"]
    [user] = tomllib.loads(text)["server"]["users"]
    installed = text.partition("\n")[2].replace(user["token_sha256"], "0" * 64)
    (directory / "old/server.toml").write_text(installed)

    addresses = {"new": "192.0.2.1", "old": "192.0.2.2"}
    for name, text in derive_configurations(directory, addresses).items():
        has_journal, server = tomllib.loads(text).values()
        assert (has_journal, server["journal"]["addresses"]) == (name == "old", ["192.0.2.2:7432"])
        assert (server["name"], server["listen"]) == (name, f"{addresses[name]}:7003")
        assert server["users"] == [user | {"token_sha256": "0" * 64}]
