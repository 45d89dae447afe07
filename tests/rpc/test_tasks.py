"""What the failure of a background task does to its process."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, threading, time
from hitless.rpc.tasks import TaskSet

async def raise_error():
    raise ValueError("the cause")

async def main():
    threading.Thread(target=time.sleep, args=({thread_duration_s},)).start()
    tasks = TaskSet()
    tasks.spawn(asyncio.sleep(60)).cancel()
    await asyncio.wait([tasks.{method}(raise_error())])
    print("still running")

asyncio.run(main())
"""


@pytest.mark.parametrize(
    ("method", "thread_duration_s", "expected"),
    [("spawn", 600, (1, "")), ("spawn_isolated", 0, (0, "still running\n"))],
)
def test_only_a_task_that_is_not_isolated_ends_its_process(method, thread_duration_s, expected):
    program = PROGRAM.format(method=method, thread_duration_s=thread_duration_s)
    result = subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, timeout=60
    )
    assert (result.returncode, result.stdout) == expected
    assert "ValueError: the cause" in result.stderr
