"""The upstream router: spreads the floating network over the network nodes that answer pings."""

import collections
import contextlib
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

from hitless_lab.description import FLOATING_NETWORK, LabDescription, LabNode, load_description
from hitless_lab.launcher import network, topology
from hitless_lab.launcher.units import HIGHEST_PRIORITY_NICE

_INTERVAL_S = 0.05
# On a machine with only hosts, just `lab exec` uses the routes.
_HOST_MACHINE_INTERVAL_S = 1.0
_MAX_MISS_COUNT = 4
_ECHO_REQUEST = struct.pack("!BBHHH", 8, 0, 0, 0, 0)  # The kernel fills in the checksum.


def main() -> NoReturn:
    os.setpriority(os.PRIO_PROCESS, 0, HIGHEST_PRIORITY_NICE)
    description = load_description(sys.argv[1])
    nodes = {topology.get_health_address(n, "public"): n for n in description.get_nodes("network")}
    Path("/proc/sys/net/ipv4/ping_group_range").write_text("0 0")
    probe = socket.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP)
    probe.setblocking(False)
    probe.bind((topology.get_router_address(description.machine), 0))
    miss_counts = dict.fromkeys(nodes, _MAX_MISS_COUNT)
    roles = {node.role for node in description.get_local_nodes()}
    interval_s = _HOST_MACHINE_INTERVAL_S if roles == {"client", "host"} else _INTERVAL_S
    installed: list[str] = []
    while True:
        for address in nodes:
            miss_counts[address] += 1
            with contextlib.suppress(OSError):  # A node that is off has no route.
                probe.sendto(_ECHO_REQUEST, (address, 0))
        time.sleep(interval_s)
        with contextlib.suppress(OSError):
            while True:
                miss_counts[probe.recvfrom(64)[1][0]] = 0
        healthy = [nodes[key] for key, count in miss_counts.items() if count < _MAX_MISS_COUNT]
        lines = _format_routes(description, healthy)
        # With no healthy node, the last routes stay.
        if healthy and lines != installed:
            print(f"{time.time():.3f} next hops:", *(node.name for node in healthy), flush=True)
            result = subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True)
            lines = lines if result.returncode == 0 else []
        installed = lines


def _format_routes(description: LabDescription, healthy: list[LabNode]) -> list[str]:
    """A remote node is reached through its machine's router, which chooses among its own."""
    local = " ".join(
        f"nexthop via {node.addresses['public']} dev {network.get_link_name(node, 'public')} onlink"
        for node in healthy
        if node.machine == description.machine
    )
    remote = " ".join(
        f"nexthop via {network.get_trunk_address(machine)} dev {network.TRUNK} onlink "
        f"weight {count}"
        for machine, count in collections.Counter(node.machine for node in healthy).items()
        if machine != description.machine
    )
    lines = [f"route replace {FLOATING_NETWORK} {local} {remote}"]
    if local:
        lines.append(
            f"route replace {FLOATING_NETWORK} table {network.LOCAL_GATEWAY_TABLE} {local}"
        )
    return lines


if __name__ == "__main__":
    main()
