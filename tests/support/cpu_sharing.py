"""A pytest plugin that shares the machine's CPUs among the tests (journal/design/test-schedule.md).

A virtual machine's host may withhold CPU time, and a limit in milliseconds then holds only for one
test at a time. Every test measures the stolen time. After a shortage, timed tests run serially.
"""

import fcntl
import os
import time
from pathlib import Path

import pytest

MAX_WORKER_CPU_COUNT = 8
MIN_MEASUREMENT_S = 10
MIN_STOLEN_CPU_COUNT = 2
MIN_STOLEN_RATIO = 0.25  # Of the CPU time that the machine asked for.
# `make test` removes it first. It is not empty once a test has met a shortage.
SHORTAGE_PATH = Path(__file__).parents[2] / "build/cpu-shortage"


def pytest_addoption(parser):
    parser.addoption("--pin-workers", action="store_true", help="Give each worker its own CPUs.")


def pytest_configure(config):
    """Labs that share CPUs delay each other's guests, and each sizes itself for all of them."""
    if config.getoption("--pin-workers") and (name := os.environ.get("PYTEST_XDIST_WORKER")):
        cpus, worker_count = sorted(os.sched_getaffinity(0)), config.workerinput["workercount"]
        index = int(name.removeprefix("gw")) % worker_count
        size = min(len(cpus) // worker_count, MAX_WORKER_CPU_COUNT)
        os.sched_setaffinity(0, cpus[index * size : (index + 1) * size] or cpus)


def pytest_terminal_summary(terminalreporter):
    if SHORTAGE_PATH.exists() and (lines := SHORTAGE_PATH.read_text().splitlines()):
        terminalreporter.write_line(f"Timed tests run serially: {lines[0]}")


def read_cpu_times_s():
    """Return the machine's stolen and busy CPU time."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _idle, _iowait, irq, softirq, stolen = ticks
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    return stolen / ticks_per_s, (user + nice + system + irq + softirq) / ticks_per_s


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """The wait for the lock precedes the test's own timeout."""
    SHORTAGE_PATH.parent.mkdir(exist_ok=True)
    with SHORTAGE_PATH.open("a") as file:
        if item.get_closest_marker("timed"):
            fcntl.flock(file, fcntl.LOCK_EX if file.tell() else fcntl.LOCK_SH)
        start_time, (stolen_s, busy_s) = time.monotonic(), read_cpu_times_s()
        try:
            return (yield)
        finally:
            duration_s, later = time.monotonic() - start_time, read_cpu_times_s()
            stolen_s, busy_s = later[0] - stolen_s, later[1] - busy_s
            min_stolen_s = max(
                MIN_STOLEN_CPU_COUNT * duration_s, MIN_STOLEN_RATIO * (stolen_s + busy_s)
            )
            if duration_s >= MIN_MEASUREMENT_S and stolen_s > min_stolen_s:
                print(f"{stolen_s / duration_s:.1f} CPUs were stolen in {item.nodeid}", file=file)
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked child may still have the descriptor.
