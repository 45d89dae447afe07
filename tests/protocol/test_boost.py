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
    deadline = time.thread_time() + 3 * MAX_BOOST_CPU_S
    while time.thread_time() < deadline:
        sum(range(1000))
    priority = os.sched_getparam(0).sched_priority
    scheduling.end_boost()
    assert priority == 0
