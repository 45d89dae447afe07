"""Virtual machines that never receive a packet, as at a boot menu."""

import pytest

from hitless_lab.guest import image
from tests.hypervisor.test_qemu import extend_command, list_qemu_releases, qemu_config  # noqa: F401
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
GUEST_COUNT = 2
# With one slot, which no attempt may keep while it waits for its guest.
REFUSE_WAIT_IN_SLOT = """
import runpy
from hitless_cloud.services.hypervisor.qemu import runtime, sending
runtime._CONCURRENT_REPLACEMENT_COUNT, sending._RECEIVING_TIMEOUT_S = 1, 1.0
runtime.PAUSE_TIMEOUT_S = 10
align_log = sending.Sender._align_log
async def align_log_once(sender):
    assert not hasattr(sender, "is_aligned")
    sender.is_aligned = True
    return await align_log(sender)
sending.Sender._align_log = align_log_once
runpy.run_module("hitless_cloud.releases.v2.hypervisor", run_name="__main__")
"""


async def test_machines_that_never_receive_wait_outside_their_slot(qemu_config):  # noqa: F811
    config = extend_command(qemu_config, "-append", "rdinit=/absent")
    async with run_cluster(None, config=config) as cluster:
        host = cluster.hosts[0]
        for _ in range(GUEST_COUNT):
            await cluster.start_guest(image.MIN_MEMORY_MIB)
        host.replace_program(2, REFUSE_WAIT_IN_SLOT)
        assert (await host.switch_release(2)).state == "succeeded"
        await wait_until(lambda: list_qemu_releases(host) == ["2"] * GUEST_COUNT, timeout_s=60)
