"""A pytest plugin that shares the machine's CPUs among the tests (journal/design/test-schedule.md).

A virtual machine's host may withhold CPU time, and the more CPUs are busy, the longer it stalls
each. The xdist controller samples the stolen time. During a shortage, labs and timed tests wait for
its end, and then run serially for a while. No test is repeated, and no limit changes.
"""

import contextlib
import fcntl
import math
import os
import threading
import time
from pathlib import Path

import pytest

from hitless_lab.cpu_usage import CpuMeter
from hitless_lab.load.busy_loops import run_busy_loops

MAX_WORKER_CPU_COUNT = 8
SAMPLE_INTERVAL_S = 3
MIN_STOLEN_CPU_COUNT = 1
MIN_STOLEN_RATIO = 0.1  # Of the CPU time that the machine asked for.
PROBE_CPU_COUNT = 4  # An idle machine has no stolen time.
PROBE_DURATION_S = 3 * SAMPLE_INTERVAL_S
SERIAL_DURATION_S = 60  # After the last sample with a shortage.
MAX_WAIT_SAMPLE_COUNT = 100  # After so many samples with a shortage, its end is no longer awaited.
LOCK_INTERVAL_S = 0.1
# One line for each sample with a shortage. `make test` removes it first.
SHORTAGE_PATH = Path(__file__).parents[2] / "build/cpu-shortage"


def pytest_addoption(parser):
    parser.addoption("--pin-workers", action="store_true", help="Give each worker its own CPUs.")
    parser.addoption(
        "--max-serial-minutes",
        type=float,
        default=15,
        help="After this time from the start, a shortage of CPU time delays no test.",
    )


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        if config.getoption("--pin-workers"):
            pin_worker(config.workerinput)
        duration_s = 60 * config.getoption("--max-serial-minutes")
        config.pluginmanager.register(Admission(SHORTAGE_PATH, duration_s))
    elif config.getoption("numprocesses", None):
        threading.Thread(target=record_shortages, args=[SHORTAGE_PATH], daemon=True).start()


def pin_worker(worker_input):
    """Labs that share CPUs delay each other's guests, and each sizes itself for all of them."""
    cpus, worker_count = sorted(os.sched_getaffinity(0)), worker_input["workercount"]
    index = int(worker_input["workerid"].removeprefix("gw")) % worker_count
    size = min(len(cpus) // worker_count, MAX_WORKER_CPU_COUNT)
    os.sched_setaffinity(0, cpus[index * size : (index + 1) * size] or cpus)


def pytest_terminal_summary(terminalreporter):
    if lines := list_shortages(SHORTAGE_PATH):
        duration_s = len(lines) * SAMPLE_INTERVAL_S
        terminalreporter.write_line(f"CPU time was short for {duration_s} s, last at {lines[-1]}")


def is_shortage(usage):
    demanded_count = usage.busy_count + usage.stolen_count
    return usage.stolen_count > max(MIN_STOLEN_CPU_COUNT, MIN_STOLEN_RATIO * demanded_count)


def record_shortages(path):
    while True:
        meter = CpuMeter()
        time.sleep(SAMPLE_INTERVAL_S)
        if is_shortage(usage := meter.get_usage()):
            path.parent.mkdir(exist_ok=True)
            with path.open("a") as file:
                print(time.strftime("%T"), usage, file=file)


def list_shortages(path):
    return path.read_text().splitlines() if path.exists() else []


def probe_cpus():
    with run_busy_loops(PROBE_CPU_COUNT, PROBE_DURATION_S):
        time.sleep(PROBE_DURATION_S)


def get_group(item):
    marker = item and item.get_closest_marker("xdist_group")
    return marker and marker.args


class Admission:
    """A worker's plugin, which decides when its next lab or timed test starts."""

    def __init__(self, path, duration_s):
        path.parent.mkdir(exist_ok=True)
        self._path = path
        self._lock = os.open(path, os.O_RDONLY | os.O_CREAT)
        self._deadline = time.monotonic() + duration_s
        self._max_sample_count = len(list_shortages(path)) + MAX_WAIT_SAMPLE_COUNT
        self._is_admitted = self._has_probed = False

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item, nextitem):
        """The wait precedes the test's own timeout. The tests of a group share one running lab."""
        is_timed = item.get_closest_marker("timed")
        if is_timed and not self._has_probed:
            self._has_probed = True
            probe_cpus()
        if (is_timed or item.get_closest_marker("lab")) and not self._is_admitted:
            self.acquire_lock()
        try:
            return (yield)
        finally:
            if not get_group(item) or get_group(item) != get_group(nextitem):
                self.release_lock()

    def acquire_lock(self):
        """Polls, since a blocked request would stay exclusive after the shortage."""
        while not self._is_admitted:
            is_serial = self._get_shortage_age_s() < SERIAL_DURATION_S
            with contextlib.suppress(BlockingIOError):
                operation = fcntl.LOCK_EX if is_serial else fcntl.LOCK_SH
                fcntl.flock(self._lock, operation | fcntl.LOCK_NB)
                self._is_admitted = True
                break
            time.sleep(LOCK_INTERVAL_S)
        while (
            self._get_shortage_age_s() < PROBE_DURATION_S
            and len(list_shortages(self._path)) < self._max_sample_count
        ):
            probe_cpus()

    def release_lock(self):
        fcntl.flock(self._lock, fcntl.LOCK_UN)
        self._is_admitted = False

    def _get_shortage_age_s(self):
        status = os.fstat(self._lock)
        is_relevant = status.st_size and time.monotonic() < self._deadline
        return time.time() - status.st_mtime if is_relevant else math.inf
