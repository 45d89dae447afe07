"""Measures a process guest's packet path against a veth pair behind the same host.

    python -m benchmarks.packet_path [--rounds 3] [--handoffs 100]

iperf3 runs in the guest's network namespace. The path has no overlay and no filter, whose costs
would add to both sides of a ratio. It then hands the host off under 80% of the veth's packet rate,
and probes the neighbour of a flooded guest. The exit code is 1 if a target is missed.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import subprocess
import sys

import uvloop

from benchmarks.handoff_pause import interrupt_host, summarize
from hitless_cloud.linux.namespaces import enter_network_namespace
from tests.hypervisor.host import PROCESS_GUESTS, run_ip
from tests.hypervisor.load import Pinger
from tests.migration.cluster import create_namespace, run_cluster

REFERENCE_ADDRESS = "10.5.0.2"
DURATION_S = 3
PORTS = (5201, 5202)  # One paced sender does not reach 80% of an unpaced one's rate.
UDP_OPTIONS = "-u -l 64 -w 4M"
LOADS = {"tcp_in_gbit_s": "", "tcp_out_gbit_s": "-R", "packets_per_s": f"{UDP_OPTIONS} -b 0"}
FLOODS = {"udp": f"{UDP_OPTIONS} -b 0", "8 tcp streams": "-P 8"}


def create_reference(stack, host):
    namespace = create_namespace()
    stack.callback(os.close, namespace)
    path = f"/proc/{os.getpid()}/fd/{namespace}"
    host.run(f"ip link add reference up type veth peer name eth0 netns {path}")
    host.run("ip address add 10.5.0.1/24 dev reference")
    with enter_network_namespace(namespace):
        run_ip(f"address add {REFERENCE_ADDRESS}/24 dev eth0")
        run_ip("link set eth0 up mtu 1450")
        run_ip("route add default via 10.5.0.1")
    run_ip(f"route add {REFERENCE_ADDRESS} via {host.address}")
    return path


def start_server(stack, namespace_path):
    for port in PORTS:
        command = ["nsenter", f"--net={namespace_path}", "iperf3", "--server", f"--port={port}"]
        server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(server.kill)


async def run_client(address, options, duration_s=DURATION_S):
    """Return the receiver's totals."""
    await asyncio.sleep(0.3)  # The server listens again.
    arguments = f"--json -c {address} -t {duration_s} {options}".split()
    process = await asyncio.create_subprocess_exec("iperf3", *arguments, stdout=subprocess.PIPE)
    result = json.loads((await process.communicate())[0])
    if "error" in result:
        raise RuntimeError(f"iperf3 {' '.join(arguments)}: {result['error']}")
    return result["end"]["sum_received"]


async def measure_rate(address, options):
    totals = await run_client(address, options)
    if "packets" in totals:
        return round((totals["packets"] - totals["lost_packets"]) / totals["seconds"])
    return round(totals["bits_per_second"] / 1e9, 2)


async def compare_rates(address, options, round_count):
    rates = {"veth": [], "guest": []}
    for _ in range(round_count):
        rates["veth"].append(await measure_rate(REFERENCE_ADDRESS, options))
        rates["guest"].append(await measure_rate(address, options))
    ratio = statistics.median(rates["guest"]) / statistics.median(rates["veth"])
    return rates | {"ratio": round(ratio, 2), "met": ratio >= 0.8}


async def measure_handoffs(host, address, packets_per_s, count):
    intervals, loads = [], []
    pinger = Pinger([address], 0.001)
    while len(intervals) < count:
        options = f"{UDP_OPTIONS} -b {int(packets_per_s * 64 * 8 / len(PORTS))}"
        load = asyncio.gather(*(run_client(address, f"{options} -p {port}", 10) for port in PORTS))
        while not load.done():
            interval = await interrupt_host(host, crash=False)
            intervals += [] if load.done() else [interval]
        loads += load.result()
    lost_count = await pinger.finish() + sum(totals["lost_packets"] for totals in loads)
    pause_ms = summarize(
        max(delay for sent_at, delay in pinger.samples.values() if start <= sent_at <= end)
        for start, end in intervals
    )
    sent_count = sum(totals["packets"] for totals in loads)
    sent_per_s = sent_count * len(PORTS) / sum(totals["seconds"] for totals in loads)
    return {
        "count": len(intervals),
        "packets_per_s": round(sent_per_s),
        "sent": sent_count,
        "lost": lost_count,
        "pause_ms": pause_ms,
        "met": lost_count == 0 and pause_ms["p99"] <= 10 and sent_per_s > 0.99 * packets_per_s,
    }


async def measure_neighbour(address, neighbour_address, options):
    pinger = Pinger([neighbour_address], 0.001)
    await run_client(address, options, 5)
    lost_count = await pinger.finish()
    delays_ms = summarize(delay for _, delay in pinger.samples.values())
    is_met = lost_count == 0 and delays_ms["max"] <= 20
    return {"round_trip_ms": delays_ms, "lost": lost_count, "met": is_met}


async def measure(arguments):
    results = {}
    async with run_cluster(None, config=PROCESS_GUESTS) as cluster:
        host = cluster.hosts[0]
        host.get_bundle(2)
        spec, neighbour = [await cluster.start_guest() for _ in range(2)]
        with contextlib.ExitStack() as stack:
            start_server(stack, create_reference(stack, host))
            start_server(stack, f"/proc/{host.find_guest_pids()[spec.guest_id]}/ns/net")
            for name, options in LOADS.items():
                results[name] = await compare_rates(spec.address, options, arguments.rounds)
            rate = 0.8 * statistics.median(results["packets_per_s"]["veth"])
            results["handoff"] = await measure_handoffs(
                host, spec.address, rate, arguments.handoffs
            )
            for name, options in FLOODS.items():
                addresses = spec.address, neighbour.address
                results[f"neighbour, {name}"] = await measure_neighbour(*addresses, options)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--handoffs", type=int, default=100)
    results = uvloop.run(measure(parser.parse_args()))
    for name, result in results.items():
        print(json.dumps({"measure": name} | result))
    sys.exit(0 if all(result["met"] for result in results.values()) else 1)


if __name__ == "__main__":
    main()
