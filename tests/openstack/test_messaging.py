"""Why the preflight requires `use_queue_manager`."""

from pathlib import Path

import pytest

from tests.openstack.nodes import INSTALL_DIRECTORY, NEW_RELEASE, OLD_RELEASE

pytestmark = pytest.mark.filterwarnings("ignore:::openstack.*")


@pytest.mark.parametrize("release", [OLD_RELEASE, NEW_RELEASE])
def test_queue_manager_keeps_requests_that_reach_a_stopping_service(cloud, release):
    def count_lost_requests(use_queue_manager):
        script = Path(__file__).with_name("rpc_stop.py")
        variable = f"OS_OSLO_MESSAGING_RABBIT__USE_QUEUE_MANAGER={use_queue_manager}"
        command = f"{variable} {INSTALL_DIRECTORY}/{release}/bin/python {script} /etc/nova"
        return int(cloud.controls[0].run_script(command))

    assert count_lost_requests(use_queue_manager=False) > 0
    assert count_lost_requests(use_queue_manager=True) == 0
