"""The copies of deploy/libvirt and deploy/ceph are complete. `make test-libvirt` installs them."""

import shutil
import subprocess
import sys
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
