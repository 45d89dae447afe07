"""A virtual machine whose migration is aborted while QEMU waits for its disk."""

import asyncio
import os
import signal
import subprocess

import pytest

from hitless_lab.guest import image
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.host import NBD_PORT
from tests.hypervisor.test_qemu import is_listening, qemu_config  # noqa: F401
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
ATTEMPT_COUNT = 4  # QEMU's defect is a race, which about every second attempt hits.
# "cont" reactivates the disks. After a long outage, it is this late.
DELAY_CONTINUATION = """
import asyncio
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
execute = Monitor.execute
async def execute_late(self, command, *arguments):
    await asyncio.sleep(0.5 * (command == "cont"))
    return await execute(self, command, *arguments)
Monitor.execute = execute_late
"""


def has_unread_request():
    command = ["ss", "-Htn", "state", "established", f"sport = {NBD_PORT}"]
    return any(int(line.split()[0]) for line in subprocess.check_output(command).splitlines())


async def test_machine_survives_a_storage_outage_in_its_pause(qemu_config):  # noqa: F811
    async with run_cluster(None, 200, (DELAY_CONTINUATION, ""), qemu_config) as cluster:
        spec = await cluster.start_guest(image.MIN_MEMORY_MIB)
        await wait_until(lambda: is_listening(spec.address), timeout_s=90)
        connection = await connect(spec.address)
        nonce = (await connection.call(Operation.WRITE_BLOCK, 0, 1)).nonce

        async def write_blocks():
            return {(await connection.call(Operation.WRITE_BLOCK, n, 1)).nonce for n in range(3)}

        for _ in range(ATTEMPT_COUNT):
            cluster.storage.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, cluster.storage.pid, os.WSTOPPED)
            writes = asyncio.create_task(write_blocks())
            await wait_until(has_unread_request)
            migration = await cluster.start_migration(spec)
            assert (await migration.wait_for_outcome()).status == "aborted"
            cluster.storage.send_signal(signal.SIGCONT)
            assert await writes == {nonce}
            await migration.finish()
