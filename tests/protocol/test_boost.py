"""The real-time priority during a switch."""

import os
import time

import pytest

from hitless.linux import scheduling
from hitless.protocol.boost import MAX_BOOST_CPU_S, boost_for_switch


async def test_boost_ends_while_the_event_loop_is_blocked(monkeypatch):
    monkeypatch.setattr(scheduling, "can_boost", lambda: True)
    scheduling.end_boost()  # Of an earlier test, whose event loop has closed.
    boost_for_switch()
    if not os.sched_getparam(0).sched_priority:
        pytest.skip("needs real-time scheduling")
    cpu_s, previous_time = 0, time.thread_time()
    while cpu_s < 3 * MAX_BOOST_CPU_S:
        sum(range(1000))
        # `thread_time` can include a stall of the virtual CPU. The limit's timer counts ticks.
        cpu_s += min((current_time := time.thread_time()) - previous_time, 0.001)
        previous_time = current_time
    priority = os.sched_getparam(0).sched_priority
    scheduling.end_boost()
    assert priority == 0
