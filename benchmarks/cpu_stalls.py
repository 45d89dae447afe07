"""Prints each time that a CPU ran no thread for long, whatever its priority.

    python -m benchmarks.cpu_stalls [--duration-s 900] [--limit-ms 100]

Run it beside a lab. A thread of the highest priority wakes up on each CPU. When it is late, the
kernel or the host of a virtual machine had that CPU. Times are in seconds since the epoch.
"""

import argparse
import multiprocessing
import os
import signal
import sys
import time

TICK_S = 0.025


def watch_cpu(cpu, duration_s, limit_s):
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    deadline = (woke_at := time.monotonic()) + duration_s
    while woke_at < deadline:
        time.sleep(TICK_S)
        if (delay_s := time.monotonic() - woke_at - TICK_S) > limit_s:
            print(f"{time.time() - delay_s:.2f} CPU {cpu}: {delay_s * 1000:.0f} ms", flush=True)
        woke_at = time.monotonic()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--duration-s", type=float, default=900)
    parser.add_argument("--limit-ms", type=float, default=100)
    arguments = parser.parse_args()
    limits = (arguments.duration_s, arguments.limit_ms / 1000)
    processes = [
        multiprocessing.Process(target=watch_cpu, args=(cpu, *limits), daemon=True)
        for cpu in sorted(os.sched_getaffinity(0))
    ]
    for process in processes:
        process.start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # The exit ends the daemons.
    for process in processes:
        process.join()


if __name__ == "__main__":
    main()
