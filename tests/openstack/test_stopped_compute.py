"""A compute service that is stopped and forced down holds the pin until it is upgraded."""

import pytest

from tests.openstack.deployment import APPLY
from tests.openstack.lab import log_phase
from tests.openstack.nodes import (
    CONTROL_NODES,
    IN_PLACE_NODE,
    NEW_RELEASE,
    OLD_RELEASE,
    REBOOTING_NODES,
)
from tests.openstack.observer import assert_unnoticed, observe_cloud
from tests.openstack.versions import list_pinned_nodes, read_unit_releases
from tests.openstack.waiting import wait_until

pytestmark = [pytest.mark.timeout(2400), pytest.mark.filterwarnings("ignore:::openstack.*")]


def test_stopped_compute_holds_the_pin(cloud, deployment):
    def get_blocked_status():
        status = deployment.run_query("status")
        assert not status["needs_resume"], status["blockers"]
        is_last = status["completed_host_count"] == len(REBOOTING_NODES)
        return status if is_last and IN_PLACE_NODE in str(status["blockers"]) else None

    compute, node = cloud.connect().compute, cloud.nodes[IN_PLACE_NODE]
    service = next(compute.services(host=node.name, binary="nova-compute"))
    deployment.run_command("host", "cordon", node.name)
    with observe_cloud(cloud) as report:
        log_phase(f"upgrading without {node.name}")
        deployment.run_command(*APPLY, "--finalize", "--detach")
        deployment.run_command("host", "defer", node.name)
        node.run_script("systemctl kill --signal=STOP nova-compute")
        compute.update_service_forced_down(service, forced=True)
        assert wait_until(get_blocked_status, 1500)["version"]["cap"] == OLD_RELEASE
        assert deployment.try_command("wait", "--state=finalized", "--timeout=20s").returncode
        assert list_pinned_nodes(cloud) == [*CONTROL_NODES, *REBOOTING_NODES]
        assert "cannot roll back" in deployment.run_command("rollback", "--yes", expected_code=1)

        # Nova refuses to clear forced_down for a service that is older than all others.
        log_phase(f"upgrading {node.name}")
        node.run_script("systemctl kill --signal=CONT nova-compute")
        for verb in ("stage", "switch"):
            deployment.run_command("node", verb, node.name, f"--to={NEW_RELEASE}")
        compute.update_service_forced_down(service, forced=False)
        deployment.run_command("host", "uncordon", node.name)
        deployment.run_command("host", "defer", "--undo", node.name)
        deployment.run_command("wait", "--state=finalized", "--timeout=15m")
    assert set(read_unit_releases(cloud).values()) == {NEW_RELEASE}
    assert list_pinned_nodes(cloud) == []
    assert_unnoticed(report)
