"""Prints the CPUs on which the tests with limits in milliseconds run, as a list for taskset.

That is 16 CPUs, or 8 on a virtual machine whose host is short of CPU time. A lab takes the first 8.
"""

import multiprocessing
import os
import sys
import time
from pathlib import Path

LAB_CPU_COUNT = 8
MAX_STOLEN_RATIO = 0.05
MEASUREMENT_S = 3


def read_ticks():
    """Return the stolen and the total CPU time."""
    ticks = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def occupy_cpu(deadline):
    while time.monotonic() < deadline:
        pass


def measure_stolen_ratio(cpu_count):
    with multiprocessing.Pool(cpu_count) as pool:
        stolen, total = read_ticks()
        pool.map(occupy_cpu, [time.monotonic() + MEASUREMENT_S] * cpu_count, 1)
        later_stolen, later_total = read_ticks()
    return (later_stolen - stolen) / (later_total - total)


if __name__ == "__main__":
    cpus = sorted(os.sched_getaffinity(0))[: 2 * LAB_CPU_COUNT]
    if (ratio := measure_stolen_ratio(len(cpus))) > MAX_STOLEN_RATIO:
        cpus = cpus[:LAB_CPU_COUNT]
    print(f"{ratio:.0%} of the CPU time is stolen; using {len(cpus)} CPUs", file=sys.stderr)
    print(",".join(map(str, cpus)))
