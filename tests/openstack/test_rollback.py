"""An upgrade to the hold and its rollback, under the clients."""

import pytest

from tests.openstack.deployment import APPLY
from tests.openstack.lab import log_phase
from tests.openstack.nodes import CONTROL_NODES
from tests.openstack.observer import assert_unnoticed, observe_cloud
from tests.openstack.versions import read_unit_releases

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]


def test_rollback_from_the_hold_is_unnoticed(cloud, deployment):
    initial_releases = read_unit_releases(cloud)
    expected_switched = {(CONTROL_NODES[0], "nova-conductor"), (CONTROL_NODES[0], "cinder-api")} | {
        (node, unit)
        for node, unit in initial_releases
        if node in CONTROL_NODES and not unit.startswith(("nova", "cinder-api"))
    }
    with observe_cloud(cloud) as report:
        log_phase("upgrading to the hold")
        deployment.run_command(*APPLY)
        changes = read_unit_releases(cloud).items() - initial_releases.items()
        assert dict(changes).keys() == expected_switched
        log_phase("rolling back")
        deployment.run_command("rollback", "--yes")
    assert read_unit_releases(cloud) == initial_releases
    assert_unnoticed(report)
