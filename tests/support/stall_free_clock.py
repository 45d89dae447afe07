"""An event loop clock that omits the time in which this process does not run.

It is for tests with short timeouts whose sockets have both ends in one event loop. After a stall
of the process, a real clock would expire a timeout before the other end has had a chance to answer.
"""

import asyncio
import time

import pytest

MAX_BUSY_STEP_S = 0.002
MAX_IDLE_STEP_S = 0.05  # Of an iteration that has waited, and found no socket ready.


@pytest.fixture
async def stall_free_clock():
    """The running loop's clock follows real time, but by a limited step in each iteration."""
    loop = asyncio.get_running_loop()
    select = loop._selector.select
    loop_time = real_time = loop.time()

    def select_and_advance(timeout_s):
        nonlocal loop_time, real_time
        wait_s = MAX_IDLE_STEP_S if timeout_s is None else min(timeout_s, MAX_IDLE_STEP_S)
        events = select(wait_s)
        max_step_s = MAX_BUSY_STEP_S if events else max(wait_s, MAX_BUSY_STEP_S)
        previous_time, real_time = real_time, time.monotonic()
        loop_time += min(real_time - previous_time, max_step_s)
        return events

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(loop, "time", lambda: loop_time)
        patch.setattr(loop._selector, "select", select_and_advance)
        yield
