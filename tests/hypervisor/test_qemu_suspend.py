"""A virtual machine that is suspended to RAM keeps its memory, and can run, after it has moved."""

import asyncio
import subprocess
import tempfile
from pathlib import Path

import pytest

from hitless_cloud.services.config import HypervisorConfig
from hitless_lab.guest import image
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Operation
from tests.hypervisor.test_qemu import is_listening, wait_until_replaced
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster
from tests.support.waiting import wait_until

pytestmark = pytest.mark.qemu
SUSPEND_PORT = 7999
SUSPEND_LOOP = f"while nc -l -p {SUSPEND_PORT} -e true; do echo mem >/sys/power/state; done &\n"
# QEMU's defect is a race, so this hypervisor refuses to provoke it.
CHECKING_PATCH = """
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
execute = Monitor.execute
async def execute_if_awake(self, command, *arguments):
    if command == "migrate" and (await execute(self, "query-status"))["status"] == "suspended":
        fail()
    return await execute(self, command, *arguments)
Monitor.execute = execute_if_awake
"""


@pytest.fixture
def suspending_config():
    with tempfile.TemporaryDirectory(prefix="hitless-image-") as name:
        directory = Path(name)
        image.build_image(directory, build_guest(directory))
        init = Path(image.__file__).with_name("init.sh").read_text()
        (directory / "init").write_text(init.replace("exec /", f"{SUSPEND_LOOP}exec /"))
        (directory / "init").chmod(0o755)
        command = [image.PACKAGE_DIRECTORY / "bin/busybox", "cpio", "-o", "-H", "newc"]
        archive = subprocess.check_output(command, input=b"init", cwd=directory)
        with (directory / "initramfs.cpio").open("ab") as file:  # The later /init wins.
            file.write(bytes(-file.tell() % 4) + archive)
        yield HypervisorConfig(image.build_qemu_command(directory, image.EMULATION), "qemu")


async def read_nonce(spec):
    await wait_until(lambda: is_listening(spec.address), timeout_s=90)
    connection = await connect(spec.address)
    nonce = (await connection.call(Operation.ECHO)).nonce
    connection.writer.close()
    return nonce


async def suspend_guest(spec):
    (await connect(spec.address, SUSPEND_PORT)).writer.close()

    async def is_silent():
        return not any([await is_listening(spec.address) for _ in range(6)])

    await wait_until(is_silent)


async def test_suspended_machine_runs_after_a_migration_and_a_replacement(suspending_config):
    async with run_cluster(None, 200, (CHECKING_PATCH, ""), suspending_config) as cluster:
        spec = await cluster.start_guest(image.MIN_MEMORY_MIB)
        nonce = await read_nonce(spec)
        await suspend_guest(spec)
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome
        assert await read_nonce(spec) == nonce
        await asyncio.sleep(0.5)  # The loop listens again.
        await suspend_guest(spec)
        assert (await cluster.hosts[1].switch_release(2)).state == "succeeded"
        await wait_until_replaced(cluster.hosts[1])
        assert await read_nonce(spec) == nonce
