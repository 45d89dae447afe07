"""A virtual machine whose source loses power after the destination has loaded it."""

import os
import signal

import pytest

from hitless_lab.guest import image
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.test_qemu import is_listening, qemu_config  # noqa: F401
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster
from tests.migration.test_decision_faults import ABORT_AFTER_CHECKPOINT, STOP_AT_DECISION
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
PATCHES = {
    "stop": STOP_AT_DECISION.format(is_decided=False),
    "fail": ABORT_AFTER_CHECKPOINT.format(action="fail"),
    "die": ABORT_AFTER_CHECKPOINT.format(action="die"),
}


@pytest.mark.parametrize("action", PATCHES)
async def test_destination_continues_only_a_machine_that_never_resumed(qemu_config, action):  # noqa: F811
    async with run_cluster(None, 200, (PATCHES[action], ""), qemu_config) as cluster:
        source, spec = cluster.hosts[0], await cluster.start_guest(image.MIN_MEMORY_MIB)
        await wait_until(lambda: is_listening(spec.address), timeout_s=90)
        connection, pid = await connect(spec.address), await source.get_hypervisor_pid()
        nonce = (await connection.call(Operation.ECHO)).nonce
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        if action == "stop":
            os.kill(pid, signal.SIGSTOP)
        else:
            await connection.call(Operation.WRITE_PAGE, 0, 1)
        await source.reboot()
        await migration.advance("copying", source)
        if action == "stop":
            assert (await migration.finish()).status == "switched"
            assert (await connection.call(Operation.ECHO)).nonce == nonce
        else:
            assert (await migration.wait_for_outcome()).status == "aborted"
