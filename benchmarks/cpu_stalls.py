"""Prints each time that a CPU ran no thread for long, whatever its priority.

    python -m benchmarks.cpu_stalls [--duration-s 900] [--limit-ms 100] [--stacks]

Run it beside a lab. A thread of the highest priority wakes up on each CPU. When it is late, the
kernel or the host of a virtual machine had that CPU. Times are in seconds since the epoch.

With --stacks, `perf` samples every CPU, and each stall is listed again at the end with its most
frequent kernel stack. A CPU that lacks samples took no timer interrupt, so it probably did not run.
"""

import argparse
import bisect
import collections
import multiprocessing
import os
import re
import signal
import subprocess
import tempfile
import time

TICK_S = 0.025
SAMPLES_PER_S = 200


def watch_cpu(cpu, duration_s, limit_s, stalls):
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    deadline = (woke_at := time.monotonic()) + duration_s
    while woke_at < deadline:
        time.sleep(TICK_S)
        if (delay_s := time.monotonic() - woke_at - TICK_S) > limit_s:
            print(f"{time.time() - delay_s:.2f} CPU {cpu}: {delay_s * 1000:.0f} ms", flush=True)
            stalls.put((woke_at + TICK_S, delay_s, cpu))
        woke_at = time.monotonic()


def read_samples(path):
    """Return the monotonic time and the description of each sample, by CPU."""
    command = ["perf", "script", "-i", path, "-F", "comm,cpu,time,ip,sym"]
    samples = collections.defaultdict(list)
    for text in subprocess.check_output(command, text=True).split("\n\n"):
        if match := re.match(r"\s*(.*?) +\[(\d+)\] +([\d.]+):", text):
            frames = re.findall(r"\bffff\w{12} (\S+)", text)
            samples[int(match[2])].append((float(match[3]), f"{match[1]}: {' < '.join(frames)}"))
    return samples


def print_stacks(stalls, samples):
    for start, delay_s, cpu in sorted(stalls):
        first, last = (bisect.bisect(samples[cpu], (item,)) for item in (start, start + delay_s))
        stacks = collections.Counter(text for _, text in samples[cpu][first:last])
        print(
            f"{start + time.time() - time.monotonic():.2f} CPU {cpu}: {delay_s * 1000:.0f} ms,"
            f" {last - first} of {delay_s * SAMPLES_PER_S:.0f} samples,"
            f" {max(stacks, key=stacks.get, default='no stack')}"
        )


def watch_cpus(duration_s, limit_s):
    """Return the stalls after `duration_s`, or at SIGTERM."""
    queue = multiprocessing.Queue()
    processes = [
        multiprocessing.Process(
            target=watch_cpu, args=(cpu, duration_s, limit_s, queue), daemon=True
        )
        for cpu in sorted(os.sched_getaffinity(0))
    ]
    for process in processes:
        process.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.sigtimedwait([signal.SIGTERM], duration_s)
    return [queue.get() for _ in range(queue.qsize())]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--duration-s", type=float, default=900)
    parser.add_argument("--limit-ms", type=float, default=100)
    parser.add_argument("--stacks", action="store_true")
    arguments = parser.parse_args()
    limits = (arguments.duration_s, arguments.limit_ms / 1000)
    if not arguments.stacks:
        watch_cpus(*limits)
        return
    with tempfile.TemporaryDirectory() as directory:
        command = f"perf record -qag -e cpu-clock -F {SAMPLES_PER_S} -k monotonic -o".split()
        with subprocess.Popen([*command, path := f"{directory}/perf.data"]) as recorder:
            stalls = watch_cpus(*limits)
            recorder.terminate()
        print_stacks(stalls, read_samples(path))


if __name__ == "__main__":
    main()
