"""When the playbook asks the database for a storage node's volumes."""

import subprocess

import pytest
import yaml

from tests.deployment.machines import REPOSITORY

DEPLOYMENT = REPOSITORY / "src/hitless_cloud/deployment"
UNIT = (DEPLOYMENT / "units/nbdkit.service").read_text()


@pytest.mark.parametrize(
    ("unit", "expected"),
    [(UNIT, "unknown"), ("ExecStart=/usr/bin/nbdkit ondemand", "earlier_version")],
    ids=["lost-records", "earlier-version"],
)
def test_running_server_without_records(tmp_path, unit, expected):
    path = DEPLOYMENT / "playbook/roles/hitless/tasks/volume_records.yml"
    script = yaml.safe_load(path.read_text())[0]["ansible.builtin.shell"]
    directory = str(tmp_path / "records")
    (tmp_path / "nbdkit.service").write_text(unit.replace("/var/lib/volume-records", directory))
    script = script.replace("{{ hitless_record_directory }}", directory)
    script = "systemctl() { true; }\n" + script.replace("/etc/systemd/system", str(tmp_path))

    assert subprocess.check_output(["sh", "-c", script], text=True).strip() == expected
