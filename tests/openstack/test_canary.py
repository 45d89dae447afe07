"""OVN's central part goes first without the pin, which breaks only new connections."""

import tomllib

import msgspec
import pytest

from hitless_openstack.evidence import CONNECTIONS_METRIC
from tests.openstack.guests import is_listening, read_guests
from tests.openstack.nodes import COMPUTE_NODES, OLD_RELEASE, OVN_NODE
from tests.openstack.versions import read_unit_releases
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(1200), pytest.mark.filterwarnings("ignore")]
RELEASE = "central-first"


def test_preflight_and_canary_each_catch_the_missing_pin(cloud, deployment):
    deployment.generate_releases(RELEASE, ovn_central_first=True)
    deployment.pack_release(RELEASE)
    result = deployment.try_command("check", f"--to={RELEASE}")
    assert result.returncode != 0
    assert "ovn-match-northd-version=true" in "".join((result.stdout + result.stderr).split())

    # Without the preflight, and with OVN before the other services.
    path = deployment.directory / RELEASE / "manifest.toml"
    manifest = tomllib.loads(path.read_text())
    [ovn] = (service for service in manifest["services"] if service["name"] == "ovn")
    manifest |= {
        "release": "unchecked",
        "commands": [],
        "services": [{"name": "ovn", "steps": ovn["steps"]}],
        "schema_steps": [step for step in manifest["schema_steps"] if step["role"] == "ovn"],
        "expected_durations_s": {},
    }
    path.write_bytes(msgspec.toml.encode(manifest))
    path.parent.rename(deployment.directory / "unchecked")
    deployment.pack_release("unchecked")
    assert all(is_listening(guest.address) for guest in read_guests(cloud))
    print(deployment.run_command("apply", "--to=unchecked", "--soak=30s", "--yes", expected_code=3))

    blockers = deployment.run_query("status")["blockers"]
    assert {item["reason"] for item in blockers} == {"guest_probe_failed"}
    # The conversion soaks beside northd, and its analysis names the hosts whose canaries fail.
    nodes = {item["subject"].partition("/")[0] for item in blockers}
    assert nodes - set(COMPUTE_NODES) == {OVN_NODE}
    wait_until(lambda: read_unit_releases(cloud)[OVN_NODE, "ovn-northd"] == OLD_RELEASE, 60)
    wait_until(lambda: all(is_listening(guest.address) for guest in read_guests(cloud)), 60)
    assert CONNECTIONS_METRIC in str(blockers)
    for name in COMPUTE_NODES:
        selected = deployment.run_query("node", "status", name)["selected"]
        assert set(selected.values()) == {OLD_RELEASE}
