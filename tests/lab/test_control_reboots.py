"""A daemon of the control nodes does not start after a reboot."""

import re

import pytest

from hitless_lab.description import load_description
from tests.lab.test_recovery import start_lab

pytestmark = pytest.mark.lab
FLEET = {"reboot_required_roles": ["control"], "reboot_duration_s": 1}
# Each server probes the API through its own HAProxy, and control-0 can lead after its reboot.
STANDBY_CAUSE = "10.1.0.1:7003 must answer before control-1 reboots: 503 the cloud's API"
LEADER_CAUSE = "api_health_url did not succeed"


@pytest.mark.parametrize(
    ("file_name", "cause_pattern"),
    [
        ("database/database.toml", "the database agent on control-0 is unreachable"),
        ("haproxy.cfg", f"{STANDBY_CAUSE}|{LEADER_CAUSE}"),
        ("server.toml", "https://10.1.0.1:7003 must answer"),
    ],
    ids=["database_agent", "haproxy", "server"],
)
def test_no_second_node_reboots_until_the_first_has_its_daemon(tmp_path, file_name, cause_pattern):
    with start_lab(tmp_path, fleet=FLEET) as lab:
        nodes = load_description(lab.directory).get_nodes("control")
        paths = [node.config_directory / file_name for node in nodes]
        contents = [path.read_text() for path in paths]
        for path in paths:  # The running daemons do not read it again.
            path.write_text("invalid\n")

        output = lab.run_hitless("apply --to 2 --soak 0 --yes", expected_code=3)

        status = lab.get_json("status")
        assert re.search(cause_pattern, str(status["blockers"])), (output, status)
        assert [lab.get_kernel(node.name) for node in nodes] == ["2", "1", "1"]
        assert lab.call_admin_api("GET", "/admin/guests")["items"]
        for path, content in zip(paths, contents, strict=True):
            path.write_text(content)
        lab.run_hitless("wait --state ready_to_finalize --timeout 90s")
        assert [lab.get_kernel(node.name) for node in nodes] == ["2"] * 3
