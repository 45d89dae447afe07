"""Migrates a guest that receives numbered datagrams, and counts the lost and the reordered ones.

    python -m benchmarks.migration_traffic [--gbit-per-s 1] [--runs 20]

The route changes to the destination during each migration. The exit code is 1 for any such
datagram, or if the sender stays below 95% of the rate.
"""

import argparse
import asyncio
import json
import multiprocessing
import socket
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.handoff_pause import summarize
from hitless_lab.guest import protocol
from hitless_lab.guest.build import build_guest
from tests.hypervisor.load import MAX_DURATION_S, Pinger
from tests.migration.clients import connect
from tests.migration.cluster import run_cluster

DATAGRAM_BYTES = 1400
MAX_BURST_S = 0.02


def send_datagrams(address, packets_per_s, stopped, sent_count):
    bodies = protocol.compute_datagram_bodies(0, DATAGRAM_BYTES, is_echoed=False)
    sequence, due_at = 0, time.monotonic()
    deadline = due_at + MAX_DURATION_S
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect((address, protocol.BULK_PORT))
        while not stopped.value and (now := time.monotonic()) < deadline:
            if now >= due_at:
                sender.send(sequence.to_bytes(8, "little") + bodies[sequence % len(bodies)])
                sequence, due_at = sequence + 1, max(due_at, now - MAX_BURST_S) + 1 / packets_per_s
    sent_count.value = sequence


async def measure(guest_path, arguments):
    async with run_cluster(guest_path, link_mib_per_s=0) as cluster:
        spec = await cluster.start_guest(16, protocol.Workload(0, bulk_flow_count=1))
        control, pauses_s = await connect(spec.address), []
        stopped, sent_count = multiprocessing.RawValue("b"), multiprocessing.RawValue("q")
        rate = arguments.gbit_per_s * 1e9 / 8 / DATAGRAM_BYTES
        sender = multiprocessing.get_context("spawn").Process(
            target=send_datagrams, args=(spec.address, rate, stopped, sent_count), daemon=True
        )
        sender.start()

        async def read_flow():
            return protocol.decode_flow((await control.call(protocol.Operation.READ_FLOW)).payload)

        await asyncio.sleep(2)
        first_sequence, start_time = (await read_flow()).next_sequence, time.monotonic()
        lost_ping_count = overflow_count = 0
        for _ in range(arguments.runs):
            pinger = Pinger([spec.address], 0.001, protocol.RAW_ECHO_PORT)
            if (outcome := await cluster.migrate(spec)).status != "switched":
                raise RuntimeError(f"the migration failed: {outcome}")
            await asyncio.sleep(0.5)
            lost_ping_count += await pinger.finish()
            pauses_s.append(max(delay for _, delay in pinger.samples.values()))
            overflow_count += (await read_flow()).overflow_count
        stopped.value, duration_s = 1, time.monotonic() - start_time
        sender.join()
        await asyncio.sleep(0.2)
        flow = await read_flow()
    achieved_ratio = (sent_count.value - first_sequence) / duration_s / rate
    lost_count = sent_count.value - flow.received_count + lost_ping_count
    has_errors = lost_count or flow.reordered_count or flow.corrupt_count
    return {
        "gbit_per_s": round(achieved_ratio * arguments.gbit_per_s, 3),
        "sent": sent_count.value,
        "lost": lost_count,
        "lost_in_socket": overflow_count,
        "reordered": flow.reordered_count,
        "pause_ms": summarize(pauses_s),
        "met": not has_errors and achieved_ratio >= 0.95,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit-per-s", type=float, default=1)
    parser.add_argument("--runs", type=int, default=20)
    with tempfile.TemporaryDirectory() as directory:
        result = uvloop.run(measure(build_guest(Path(directory)), parser.parse_args()))
    print(json.dumps(result))
    sys.exit(0 if result["met"] else 1)


if __name__ == "__main__":
    main()
