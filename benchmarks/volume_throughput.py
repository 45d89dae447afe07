"""Compares a process guest's volume with its nbdkit server used directly. Needs fio.

    python -m benchmarks.volume_throughput [--release 4] [--runs 3] [--duration-s 3]

The two alternate. A volume's write is durable when it returns, so the direct writer follows each
write with a flush; "unsynced_write" omits that flush. Each direct job has its own connection.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess

import uvloop

from hitless_cloud.linux import libc, seccomp
from hitless_cloud.services.hypervisor.launcher import VOLUME_PATH, get_user_id
from tests.hypervisor.host import NBD_PORT, build_spec, run_host

SEQUENTIAL_OPTIONS = ("--bs=1M", "--size=512M")
PARALLEL_OPTIONS = ("--bs=4k", "--size=32M", "--offset_increment=32M", "--numjobs=16")
DSYNC_OPTION = "--sync=dsync"  # fio's NBD engine ignores it, and needs a flush instead.
WORKLOADS = {
    "synced_write": ("--rw=write", "--fsync=1", *SEQUENTIAL_OPTIONS),
    "read": ("--rw=read", *SEQUENTIAL_OPTIONS),
    "16_dsync_writers": ("--rw=randwrite", DSYNC_OPTION, *PARALLEL_OPTIONS),
    "16_fsync_writers": ("--rw=randwrite", "--fsync=1", *PARALLEL_OPTIONS),
    "unsynced_write": ("--rw=write", "--end_fsync=1", *SEQUENTIAL_OPTIONS),
}
COMMON_OPTIONS = (
    *("--name=job", "--thread", "--iomem=mmap", "--group_reporting", "--output-format=json"),
    *("--fallocate=none", "--invalidate=0", "--verify_state_save=0"),
)


async def run_fio(options, **process_options):
    """Return the MB/s."""
    command = ["fio", *COMMON_OPTIONS, *options]
    output = await asyncio.to_thread(subprocess.check_output, command, **process_options)
    (job,) = json.loads(output[output.index(b"{") :])["jobs"]
    return round((job["read"]["bw_bytes"] + job["write"]["bw_bytes"]) / 1e6, 1)


def apply_guest_filter():
    """A guest has this filter for its volume's descriptor. Each job of fio opens another."""
    libc.prctl(libc.PR_SET_NO_NEW_PRIVS, 1)
    seccomp.skip_sync_calls(range(3, 1024))


async def measure(arguments):
    async with run_host(release=arguments.release) as host:
        spec = build_spec(0)
        host.start_parallel_storage(spec)
        await host.start_guest(spec)
        user_id, pid = get_user_id(spec.address), host.find_guest_pids()[spec.guest_id]
        root = os.open(f"/proc/{pid}/root", os.O_PATH)
        direct_options = ["--ioengine=nbd", f"--uri=nbd://127.0.0.1:{NBD_PORT}"]

        async def run_on_volume(options):
            # Only the guest's user may open its mount.
            options = [*options, f"--filename=/proc/self/fd/{root}{VOLUME_PATH}"]
            identity = {"user": user_id, "group": user_id, "preexec_fn": apply_guest_filter}
            return await run_fio(options, pass_fds=[root], cwd="/", **identity)

        # fio fails if a block reads back wrong.
        for name in ("synced_write", "16_dsync_writers", "16_fsync_writers"):
            await run_on_volume([*WORKLOADS[name], "--verify=crc32c", "--number_ios=512"])
        for name, workload in WORKLOADS.items():
            options = [*workload, "--time_based", f"--runtime={arguments.duration_s}"]
            flushed_options = ["--fsync=1" if item == DSYNC_OPTION else item for item in options]
            direct_rates, volume_rates = [], []
            for _ in range(arguments.runs):
                direct_rates.append(await run_fio([*flushed_options, *direct_options]))
                volume_rates.append(await run_on_volume(options))
            ratio = round(statistics.median(volume_rates) / statistics.median(direct_rates), 2)
            rates = {"volume_mb_per_s": volume_rates, "direct_mb_per_s": direct_rates}
            print(json.dumps({"workload": name, "ratio": ratio, **rates}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=3)
    uvloop.run(measure(parser.parse_args()))


if __name__ == "__main__":
    main()
