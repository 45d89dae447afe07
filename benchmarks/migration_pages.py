"""Migrates guests of real sizes between two hypervisors, and prints a JSON line for each migration.

Run as root, from the repository's root: python -m benchmarks.migration_pages CASE...
`CASES` has the names. A suffix changes a field of `Case`, as in `bulk,memory_mib=2048`.
The guest verifies all of its memory after each migration, and a wrong page ends the benchmark.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import tempfile
import time
from pathlib import Path

from hitless.placement.convergence import predict_precopy
from hitless_cloud.services.hypervisor.messages import WatchGuests
from hitless_lab.guest import protocol
from hitless_lab.guest.build import build_guest
from hitless_lab.guest.protocol import Operation, Workload
from tests.migration.clients import Connection
from tests.migration.cluster import Migration, run_cluster
from tests.support.waiting import wait_until

TEN_GBE_MIB_PER_S, TWENTY_FIVE_GBE_MIB_PER_S = 1192, 2980
TIMEOUT_S = 300
MEMORY_PACKAGE = "hitless_cloud.services.hypervisor.migration.memory"
# Each disables one mechanism, as statements for `tests.migration.cluster.PATCHED_PROGRAM`.
ABLATIONS = {
    "": "",
    "parallel_scan": f"from {MEMORY_PACKAGE} import tracking; tracking._MAX_SCAN_THREAD_COUNT = 1",
    "deltas": f"from {MEMORY_PACKAGE} import sizing; sizing._MAX_DELTA_RATIO = 0",
    "processes": f"from {MEMORY_PACKAGE} import sizing; sizing.MAX_FRAME_PROCESS_COUNT = 2",
    "huge_pages": f"from {MEMORY_PACKAGE} import precopy; precopy.STRIPE_BYTES = 1 << 20",
}


@dataclasses.dataclass(frozen=True)
class Case:
    memory_mib: int
    resident_mib: int = 0  # 0 for all of it.
    link_mib_per_s: int = 0  # 0 for an unshaped link.
    dirty_mib_per_s: int = 0
    working_set_mib: int = 16
    writes_randomly: int = 1
    changed_word_count: int = protocol.PAGE_WORD_COUNT
    release: int = 5  # Also the cap: below 5, the pages take TLS.
    without: str = ""  # A key of `ABLATIONS`.
    repeat_count: int = 3
    settle_s: int = 0  # Before each migration, for the measurement of the guest's activity.


CASES = {
    "bulk": Case(16 << 10),
    "small": Case(8, repeat_count=10),
    "medium": Case(256, repeat_count=10),
    "sparse-128": Case(128 << 10, 1024, dirty_mib_per_s=10),
    "sparse-384": Case(384 << 10, 1024, dirty_mib_per_s=10),
    "random-10gbe": Case(4096, 0, TEN_GBE_MIB_PER_S, 954, 3072, settle_s=8),
    "random-25gbe": Case(4096, 0, TWENTY_FIVE_GBE_MIB_PER_S, 2384, 3072, settle_s=8),
    "words-10gbe": Case(4096, 0, TEN_GBE_MIB_PER_S, 2384, 1024, changed_word_count=4, settle_s=8),
}


def parse_case(text):
    name, *changes = text.split(",")
    pairs = (change.split("=") for change in changes)
    fields = {key: value if key == "without" else int(value) for key, value in pairs}
    return dataclasses.replace(CASES[name], **fields)


def read_cpu_s(pid):
    """Return the CPU time of a hypervisor and of its copy processes, past and present."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            if MEMORY_PACKAGE.encode() in Path(f"/proc/{child}/cmdline").read_bytes():
                cpu_s += read_cpu_s(child)
    return cpu_s


async def connect(spec):
    async def try_connect():
        with contextlib.suppress(ConnectionRefusedError):
            return Connection(*await asyncio.open_connection(spec.address, protocol.SERVICE_PORT))

    return await wait_until(try_connect, TIMEOUT_S)


async def measure_longest_call_ms(connection, operation, finished):
    longest_s, deadline = 0.0, time.monotonic() + TIMEOUT_S
    while not finished.is_set() and (start_time := time.monotonic()) < deadline:
        await connection.call(operation)
        longest_s = max(longest_s, time.monotonic() - start_time)
        await asyncio.sleep(0.002)
    return round(longest_s * 1000, 1)


async def wait_for_outcome(migration):
    revision = -1
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            reply = await migration.source.call_hypervisor(WatchGuests(revision))
            revision, reports = reply.revision, {item.guest_id: item for item in reply.guests}
            outcome = reports[migration.spec.guest_id].migration
            if outcome is not None and outcome.status in ("switched", "aborted"):
                return outcome


async def measure_migration(cluster, spec, guest, neighbour):
    """The time runs from the phase "preparing" to the source's decision."""
    migration, finished = Migration(cluster, spec), asyncio.Event()
    report = await migration.source.get_report(spec)
    pids = [await host.get_hypervisor_pid() for host in (migration.source, migration.destination)]
    cpu_s, status = list(map(read_cpu_s, pids)), await guest.get_status()
    probes = asyncio.gather(
        measure_longest_call_ms(guest, Operation.ECHO, finished),
        measure_longest_call_ms(neighbour, Operation.READ_BLOCK, finished),
    )
    start_time = time.monotonic()
    await migration.start()
    outcome = await wait_for_outcome(migration)
    duration_s = time.monotonic() - start_time
    await asyncio.sleep(0.05)
    finished.set()
    pause_ms, neighbour_read_ms = await probes
    end_status = await guest.get_status()
    written_mib = (end_status.dirtied_page_count - status.dirtied_page_count) / 256
    await migration.finish()
    guest_pid = cluster.locations[spec.guest_id].find_guest_pids()[spec.guest_id]
    resident_mib = os.stat(f"/proc/{guest_pid}/fd/3").st_blocks / 2048
    result = {
        "status": outcome.reason or outcome.status,
        "s": round(duration_s, 3),
        "copied_mib": round(outcome.copied_mib),
        "mib_per_s": round(outcome.copied_mib / duration_s),
        "cpu_s": [round(read_cpu_s(pid) - old, 2) for pid, old in zip(pids, cpu_s, strict=True)],
        "pause_ms": pause_ms,
        "neighbour_read_ms": neighbour_read_ms,
        "resident_mib": round(resident_mib),
    }
    if written_mib:
        result["written_mib_per_s"] = round(
            written_mib / (end_status.clock_ns - status.clock_ns) * 1e9
        )
    if cluster.link_mib_per_s and report.dirty_mib_per_s:
        activity = (report.dirty_mib_per_s, report.working_set_mib)
        prediction = predict_precopy(resident_mib, *activity, cluster.link_mib_per_s)
        result["reported"] = list(map(round, activity))
        result["predicted_mib"] = round(prediction.copied_mib)
    return result | ({"detail": outcome.detail} if outcome.reason else {})


async def check_memory(guest):
    guest.writer.write(protocol.encode_request(Operation.CHECK_MEMORY, 0))
    async with asyncio.timeout(TIMEOUT_S):
        reply = protocol.decode_reply(await guest.reader.readexactly(protocol.REPLY_HEADER_SIZE))
    if reply.first:
        raise SystemExit(f"{reply.first} pages are wrong after the migration")


async def run_case(guest_path, name, case):
    resident_mib = case.resident_mib or case.memory_mib
    workload = Workload(
        dirty_mib_per_s=case.dirty_mib_per_s,
        working_set_ratio=min(1, case.working_set_mib / resident_mib),
        resident_ratio=resident_mib / case.memory_mib,
        writes_randomly=bool(case.writes_randomly),
        changed_word_count=case.changed_word_count,
    )
    patches = (ABLATIONS[case.without],) * 2
    async with run_cluster(
        guest_path,
        case.link_mib_per_s,
        patches,
        release=case.release,
        host_mib_per_s=case.link_mib_per_s,
    ) as cluster:
        spec = await cluster.start_guest(case.memory_mib, workload)
        guest, neighbour = await connect(spec), await connect(await cluster.start_guest())
        await neighbour.call(Operation.READ_BLOCK)
        for _ in range(case.repeat_count):
            await asyncio.sleep(case.settle_s)
            result = await measure_migration(cluster, spec, guest, neighbour)
            await check_memory(guest)
            print(name, json.dumps(result, separators=(",", ":")), flush=True)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    cases = [(text, parse_case(text)) for text in parser.parse_args().cases]
    with tempfile.TemporaryDirectory() as directory:
        guest_path = build_guest(Path(directory))
        for name, case in cases:
            await run_case(guest_path, name, case)


if __name__ == "__main__":
    asyncio.run(main())
