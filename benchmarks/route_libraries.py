"""Times the route and link code against pyroute2, which is not a dependency of the project.

uv pip install --target DIRECTORY pyroute2
PYTHONPATH=DIRECTORY unshare --net python -m benchmarks.route_libraries own|pyroute2 [ROUTES]
"""

import asyncio
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

TABLE_ID, HOST_COUNT, LINK_COUNT, GATEWAY, SOURCE = 100, 2000, 200, "169.254.0.1", "10.3.0.1"


def read_private_mib():
    text = Path("/proc/self/smaps_rollup").read_text()
    return int(re.search(r"Private_Dirty: +(\d+)", text)[1]) / 1024


def list_routes(route_count):
    """Return each guest's prefix, and its host's tunnel address."""
    return {
        f"172.20.{i // 256}.{i % 256}/32": f"10.2.{i % HOST_COUNT // 256}.{i % HOST_COUNT % 256}"
        for i in range(route_count)
    }


async def run_own(routes, index):
    from hitless_cloud.linux import links
    from hitless_cloud.linux.netlink import Netlink
    from hitless_cloud.linux.routes import NextHop, RouteTable

    table = RouteTable(netlink := Netlink(), TABLE_ID, SOURCE)
    yield "import"
    table.replace({key: (NextHop(index, GATEWAY, host),) for key, host in routes.items()})
    yield "write"
    for phase in ("read", "read again"):
        assert len(table.read()) == len(routes)
        yield phase
    for _ in range(LINK_COUNT):
        assert links.read_link(netlink, "overlay").is_up
    yield "links"


async def run_pyroute2(routes, index):
    from pyroute2 import AsyncIPRoute

    async with AsyncIPRoute() as netlink:
        await netlink.link("get", index=1)
        yield "import"
        for key in routes:  # It cannot encode an IP tunnel, so these routes are simpler.
            await netlink.route("replace", dst=key, table=TABLE_ID, oif=index)
        yield "write"
        for phase in ("read", "read again"):
            dump = await netlink.route("dump", family=socket.AF_INET, table=TABLE_ID)
            assert len({x.get("dst"): x.get("RTA_ENCAP") async for x in dump}) == len(routes)
            yield phase
        for _ in range(LINK_COUNT):
            assert (await netlink.link("get", ifname="overlay"))[0]["state"] == "up"
        yield "links"


async def main(library, route_count="60000"):
    creation = "link add overlay up type vxlan external dstport 4789"
    for command in ("link set lo up", creation):
        subprocess.run(["ip", *command.split()], check=True)
    routes, index = list_routes(int(route_count)), socket.if_nametoindex("overlay")
    initial_mib, started_at = read_private_mib(), time.process_time()
    async for phase in {"own": run_own, "pyroute2": run_pyroute2}[library](routes, index):
        cpu_ms = (time.process_time() - started_at) * 1000
        print(f"{phase} {cpu_ms:.1f} ms (+{read_private_mib() - initial_mib:.1f} MiB)", end="; ")
        started_at = time.process_time()
    print(library)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
