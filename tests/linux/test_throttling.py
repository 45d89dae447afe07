import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hitless.linux.throttling import CpuBudget, limit_thread, throttle_thread


def test_idle_time_earns_at_most_one_millisecond():
    budget = CpuBudget(0.5)
    assert budget.charge_time(0.001, now=100) == pytest.approx(0)
    assert budget.charge_time(0.001, now=100.001) == pytest.approx(0.001)
    assert budget.charge_time(0.010, now=200) == pytest.approx(0.009)


def test_threads_share_a_budget():
    budget = CpuBudget(0.25)

    def use_cpu():
        limit_thread(CpuBudget(1), budget)
        while time.thread_time() < 0.03:
            throttle_thread()

    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
        futures = [executor.submit(use_cpu) for executor in (first, second)]
    assert [future.exception() for future in futures] == [None, None]
    assert time.monotonic() - start_time > 0.9 * 2 * 0.03 / 0.25
