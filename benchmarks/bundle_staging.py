"""Stages one bundle on real node agents behind one shared link, in a network namespace of its own.

    python -m benchmarks.bundle_staging --nodes 32 --bundle-mib 1 --mbit-per-s 2 [--window 32]

It also counts the failed status requests to those nodes, each of which could pause an upgrade.
"""

import argparse
import asyncio
import contextlib
import ctypes
import subprocess
import tempfile
import time
from pathlib import Path

from hitless.node import transfers
from hitless.node.certificates.issuance import create_authority, create_release_keys
from hitless.protocol.node_api import NodeUnreachableError
from hitless_cloud.linux.libc import CLONE_NEWNET
from tests.node.conftest import NodeHarness
from tests.node.test_transfers import build_large_bundle


async def measure_staging(options, nodes):
    keys = {"components": [{"name": "service", "roles": ["host"], "command": ["sleep", "900"]}]}
    keys["components"][0]["readiness_command"] = ["true"]
    for node in nodes.values():
        await node.start(node.build_bundle("1", **keys))
    first = next(iter(nodes.values()))
    bundle = build_large_bundle(first, int(options.bundle_mib * 2**20))
    client = first.create_client()
    client._resolve_address = lambda name: asyncio.sleep(0, nodes[name].config.listen)
    await asyncio.gather(*map(client.get_status, nodes))
    if options.mbit_per_s:
        shaper = f"tbf rate {options.mbit_per_s}mbit burst 32kb latency 50ms"
        subprocess.run(f"tc qdisc add dev lo root {shaper}".split(), check=True)
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    failures, latencies_s, started_at = [], [], time.monotonic()

    async def stage_node(name):
        for _ in range(20):
            with contextlib.suppress(NodeUnreachableError):
                await client.stage(name, bundle)
                return time.monotonic() - started_at
            failures.append("stage")
        raise TimeoutError(f"{name} was unreachable 20 times")

    async def poll_status(name):
        while not staging.done():
            sent_at = time.monotonic()
            try:
                await client.get_status(name)
                latencies_s.append(time.monotonic() - sent_at)
            except NodeUnreachableError:
                failures.append("status")
            await asyncio.wait([staging], timeout=5)

    staging = asyncio.gather(*map(stage_node, nodes))
    await asyncio.gather(*map(poll_status, nodes))
    times_s, latencies_s = sorted(await staging), sorted(latencies_s)
    print(
        f"{vars(options)}: half {times_s[len(nodes) // 2]:.1f} s, last {times_s[-1]:.1f} s;"
        f" failed: {failures.count('stage')} stagings, {failures.count('status')} status requests;"
        f" status p50 {latencies_s[len(latencies_s) // 2]:.2f} s, max {latencies_s[-1]:.1f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--bundle-mib", type=float, default=1)
    parser.add_argument("--mbit-per-s", type=float, default=0, help="By default, no limit.")
    parser.add_argument("--window", type=int, help="A fixed window in place of the adaptive one.")
    options = parser.parse_args()
    if size := options.window:
        transfers.MIN_CONCURRENCY = transfers.INITIAL_CONCURRENCY = transfers.MAX_CONCURRENCY = size
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise PermissionError("cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    keys, authority, nodes = create_release_keys(), create_authority(), {}
    with tempfile.TemporaryDirectory(prefix="hitless-") as directory:
        for index in range(options.nodes):
            (path := Path(directory, name := f"node-{index}")).mkdir()
            nodes[name] = NodeHarness(path, name, keys, authority)
        try:
            asyncio.run(measure_staging(options, nodes))
        finally:
            for node in nodes.values():
                if node.process:
                    node.power_off()


if __name__ == "__main__":
    main()
