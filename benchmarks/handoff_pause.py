"""Measures from outside how long a handoff, or a hypervisor crash, pauses the guests of one host.

    python -m benchmarks.handoff_pause [--guests 25] [--probed N] [--busy] [--crash]

Four guests are probed every millisecond and the rest every 10 ms, and each makes one synced write
a second. A pause is the longest round trip of a probe sent during the switch. The baseline is the
same figure for an interval of equal length just before it.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import os
import random
import signal
import statistics
import subprocess
import time

import uvloop

from tests.hypervisor.host import build_spec, run_host
from tests.hypervisor.load import MAX_DURATION_S, Pinger

FAST_PROBE_GUEST_COUNT = 4
CRASH_INTERVAL_S = 5.5  # The node agent delays restarts that follow each other more closely.


async def write_periodically(connection):
    for _ in range(MAX_DURATION_S):
        await connection.call("write", 0, "x" * 4096)
        await asyncio.sleep(random.uniform(0.5, 1.5))


@contextlib.contextmanager
def occupy_cores(process_count):
    """Run busy loops, each in its own session as a guest is."""
    program = f"import time\nend = time.time() + {MAX_DURATION_S}\nwhile time.time() < end: pass"
    command = ["/usr/bin/python3", "-S", "-c", program]
    processes = [subprocess.Popen(command, start_new_session=True) for _ in range(process_count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def summarize(values_s):
    values_ms = sorted(round(value * 1000, 2) for value in values_s)
    p99 = values_ms[min(len(values_ms) - 1, int(len(values_ms) * 0.99))]
    return {"p50": statistics.median_low(values_ms), "p99": p99, "max": values_ms[-1]}


async def interrupt_host(host, crash):
    """Return the start and end of one handoff or crash recovery."""
    if not crash:
        await host.prepare_successor(3 - host.release)
    await asyncio.sleep(CRASH_INTERVAL_S if crash else 0.4)
    started_at = time.monotonic()
    if crash:
        await host.kill_hypervisor()
    elif (outcome := await host.switch_release(3 - host.release)).state != "succeeded":
        raise RuntimeError(outcome.detail)
    return started_at, time.monotonic()


async def measure(arguments):
    gc.disable()  # A collection of the samples would delay the probes.
    async with run_host() as host:
        host.get_bundle(2)
        specs = [build_spec(index, memory_mib=1) for index in range(arguments.guests)]
        connections = await asyncio.gather(*map(host.start_guest, specs))
        addresses = [spec.address for spec in specs]
        # The probes must not wait for a core themselves.
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))
        with occupy_cores(2 * os.cpu_count() if arguments.busy else 0):
            writers = asyncio.gather(*map(write_periodically, connections))
            pingers = [
                Pinger(addresses[:FAST_PROBE_GUEST_COUNT], 0.001),
                Pinger(addresses[FAST_PROBE_GUEST_COUNT : arguments.probed], 0.01),
            ]
            started_at = time.monotonic()
            intervals = [await interrupt_host(host, arguments.crash) for _ in range(arguments.runs)]
            sent_count = sum(pinger.sent_count for pinger in pingers)
            sent_per_s = round(sent_count / (time.monotonic() - started_at))
            lost_count = sum([await pinger.finish() for pinger in pingers])
            writers.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await writers
    samples = [sample for pinger in pingers for sample in pinger.samples.values()]

    def find_longest(start, end):
        return max((delay for sent_at, delay in samples if start <= sent_at <= end), default=0)

    return {
        "pause_ms": summarize(find_longest(start, end) for start, end in intervals),
        "baseline_ms": summarize(find_longest(2 * a - b - 0.05, a - 0.05) for a, b in intervals),
        "switch_ms": summarize(end - start for start, end in intervals),
        "pings": {"sent": sent_count, "sent_per_s": sent_per_s, "lost": lost_count},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", type=int, default=25)
    parser.add_argument("--probed", type=int, help="probe only this many of the guests")
    parser.add_argument("--runs", type=int, default=30)
    parser.add_argument("--busy", action="store_true", help="run two busy loops for each core")
    parser.add_argument("--crash", action="store_true", help="kill the hypervisor instead")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the busy loops too.
    print(json.dumps(uvloop.run(measure(parser.parse_args()))))


if __name__ == "__main__":
    main()
