"""A guest whose switchover is repeated keeps over half of its time."""

from tests.migration.cluster import run_cluster

# The first attempt ends after a long pause, and the second at once. Both record their times.
PATCH = """
import asyncio, time
from hitless_cloud.services.hypervisor.migration.protocol.switchover import Switchover
times = []
async def delay_and_refuse(switchover, _):
    times.append(switchover.pause_start_time)
    if len(times) > 1:
        with open(MARKER + "-times", "w") as file:
            print(*times, file=file)
        fail()
    await asyncio.sleep(0.5)
    times.append(time.monotonic())
    raise sockets.NotTransferableError("injected delay")
async def park_only(switchover):
    await parking.park_guest(switchover._guest)
    switchover.pause_start_time = time.monotonic()
Switchover.pause, Switchover.transfer_state = park_only, delay_and_refuse
"""


async def test_guest_runs_for_longer_than_its_last_pause(guest_path):
    async with run_cluster(guest_path, 0, (PATCH, "")) as cluster:
        assert "injected failure" in (await cluster.migrate(await cluster.start_guest(4))).detail
        times = (cluster.hosts[0].directory / "armed-times").read_text().split()
        start_time, end_time, next_start_time = map(float, times)
        assert next_start_time - end_time > 2 * (end_time - start_time)
