"""The fault slow_host."""

import asyncio
import os
import statistics
import subprocess
import sys
import time
import types
from unittest import mock

from hitless_lab.launcher.slow_hosts import SlowHosts
from tests.support.waiting import wait_until

HOST = types.SimpleNamespace(name="host-0", host=object())
COUNTING_PROGRAM = """
import os, time
for _ in range(100_000):
    os.write(1, b"x")
    time.sleep(0.0002)
"""


async def test_overlapping_faults_multiply_and_end_separately(tmp_path):
    fabric, path = mock.AsyncMock(), tmp_path / "steps"
    slow_hosts = SlowHosts(fabric, is_enabled=True)

    async def measure_step_rate():
        """A stall of the machine can stop the program, or let it run, for a whole sample."""
        rates = []
        for _ in range(7):
            size, start_time = os.path.getsize(path), time.monotonic()
            await asyncio.sleep(0.5)
            rates.append((os.path.getsize(path) - size) / (time.monotonic() - start_time))
        return statistics.median(rates)

    with path.open("wb") as output:
        process = subprocess.Popen([sys.executable, "-c", COUNTING_PROGRAM], stdout=output)
    try:
        await wait_until(lambda: os.path.getsize(path))
        await slow_hosts.add_host(HOST, process.pid, None)
        await slow_hosts.set_speed_ratio(HOST, "first", 0.25)
        await slow_hosts.set_speed_ratio(HOST, "second", 0.125)
        slow_rate = await measure_step_rate()
        for fault_id in ("first", "second"):
            await slow_hosts.set_speed_ratio(HOST, fault_id, 1)
        assert slow_rate < await measure_step_rate() / 4
    finally:
        slow_hosts.remove_host(HOST)
        process.kill()
        process.wait()
        slow_hosts.close()
    ratios = [call.args[2] for call in fabric.scale_links.call_args_list]
    assert ratios == [1, 0.25, 0.03125, 0.125, 1]
