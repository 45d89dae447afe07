import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from hitless_lab.description import LabError
from hitless_lab.launcher.commands import run_program
from tests.support.waiting import wait_until

EXIT_DURING_CALL = """
import asyncio
from hitless_lab.launcher.commands import run_program
from hitless_lab.probes.worker import Worker

async def start_program(iteration_count):
    asyncio.create_task({call})
    for _ in range(iteration_count):
        await asyncio.sleep(0)

for iteration_count in range(10):
    asyncio.run(start_program(iteration_count))
"""


@pytest.mark.parametrize("call", ['run_program("sleep", "60")', 'Worker.start(["true"], [], dict)'])
def test_event_loop_exits_at_each_iteration_of_a_call(call):
    program = EXIT_DURING_CALL.format(call=call)
    subprocess.run([sys.executable, "-c", program], check=True, timeout=30)


async def test_input_and_output_may_exceed_the_capacity_of_a_pipe():
    lines = [str(index) for index in range(100_000)]
    assert (await run_program("cat", lines=lines)).splitlines() == lines


async def test_error_has_the_exit_code_and_both_output_streams():
    with pytest.raises(LabError, match="exited with 3: first\nsecond"):
        await run_program("sh", lines=["echo first", "echo second >&2", "exit 3"])


async def test_cancellation_kills_and_reaps_the_process(tmp_path):
    pid_path = tmp_path / "pid"
    task = asyncio.create_task(run_program("sh", "-c", "echo $$ >pid; exec sleep 60", cwd=tmp_path))
    pid = await wait_until(lambda: pid_path.exists() and pid_path.read_text().strip())
    task.cancel()
    async with asyncio.timeout(30):
        await asyncio.wait([task])
    assert task.cancelled()
    assert not Path("/proc", pid).exists()
