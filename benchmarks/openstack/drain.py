"""Usage: tests/openstack/isolate.sh python -m benchmarks.openstack.drain

Moves eight real guests between two hosts of a new OpenStack lab, and prints the time in which the
link was idle. The link is slowed until a copy takes about as long as one of 16 GiB on 10 GbE.
"""

import argparse
import asyncio
import json
import tempfile
import time
import tomllib
import uuid
from pathlib import Path

import msgspec

from hitless.orchestrator.driver import Move
from hitless_openstack.config import OpenStackConfig
from hitless_openstack.driver import OpenStackDriver
from hitless_openstack.pacing import estimate_link_idle_s
from tests.openstack.cloud import Cloud
from tests.openstack.deployment import Deployment
from tests.openstack.lab import install_lab
from tests.openstack.nodes import IN_PLACE_NODES

GUEST_COUNT = 8
LINK_MIB_PER_S = 6
# The number of concurrent migrations, and the option that spaces their starts unless it is 1.
METHODS = {"serial": (1, 1), "together": (4, 1), "spaced": (4, 4)}
# libvirt's migration ports start at 49152.
_SHAPING_SCRIPT = f"""
    tc qdisc replace dev eth0 root handle 1: htb
    tc class replace dev eth0 parent 1: classid 1:1 htb rate {LINK_MIB_PER_S}mibps
    tc filter add dev eth0 parent 1: protocol ip u32 match ip dport 49152 0xffc0 flowid 1:1
"""


def read_sent_mib(node):
    words = node.run_script("tc -s class show dev eth0").split()
    return int(words[words.index("Sent") + 1]) / 2**20


async def move_guests(driver, moves, slot_count):
    """Return the duration of each migration."""
    start_times, durations_s = {}, []
    while moves or start_times:
        while moves and len(start_times) < slot_count:
            move = moves.pop()
            assert await driver.reserve([move], cordon=None, owner="benchmark")
            start_times[move.migration_id] = time.monotonic()
            await driver.start_migration(move.migration_id, LINK_MIB_PER_S, 0)
        await driver.wait_for_change(1)
        for migration in await driver.list_migrations(list(start_times)):
            if migration.state != "running":
                assert migration.state == "completed", migration
                durations_s.append(time.monotonic() - start_times.pop(migration.move.migration_id))
    return durations_s


def plan_moves(hosts, sources, destination):
    guests = [(guest.guest_id, name) for name in sources for guest in hosts[name].guests]
    return [Move(str(uuid.uuid4()), *guest, destination) for guest in guests]


async def measure_drains(cloud, methods):
    deployment = Deployment(cloud)
    table = tomllib.loads((deployment.directory / "driver.toml").read_text())["server"]["driver"]
    source, destination = IN_PLACE_NODES
    for index, method in enumerate(["gather", *methods]):
        slot_count, option = METHODS.get(method, (GUEST_COUNT, 1))
        # A wrong initial rate shows what the driver measures.
        changes = {"max_concurrent_live_migrations": option, "migration_mib_per_s": 9}
        config = msgspec.convert(table | changes, OpenStackConfig)
        driver = OpenStackDriver(config, None, deployment.create_database())
        await driver.fence(deployment.run_query("status")["epoch"])
        hosts = await driver.list_hosts({})
        if index == 0:
            moves = plan_moves(hosts, hosts.keys() - {source, destination}, source)
            await move_guests(driver, moves[: GUEST_COUNT - len(hosts[source].guests)], slot_count)
            hosts = await driver.list_hosts({})
            guest_ids = {guest.guest_id for guest in hosts[source].guests}
            for name in IN_PLACE_NODES:
                cloud.nodes[name].run_script(_SHAPING_SCRIPT)
        else:
            moves = [m for m in plan_moves(hosts, [source], destination) if m.guest_id in guest_ids]
            initial_mib, started_at = read_sent_mib(cloud.nodes[source]), time.monotonic()
            durations_s = await move_guests(driver, moves, slot_count)
            duration_s = time.monotonic() - started_at
            copy_s = (read_sent_mib(cloud.nodes[source]) - initial_mib) / LINK_MIB_PER_S
            model = msgspec.structs.replace(config, max_concurrent_live_migrations=slot_count)
            result = {
                "migration_count": len(durations_s),
                "drain_s": duration_s,
                "copy_s": copy_s,
                "idle_s": duration_s - copy_s,
                "forecast_idle_s": estimate_link_idle_s(
                    model, [copy_s / GUEST_COUNT] * GUEST_COUNT
                ),
                "measured_mib_per_s": (await driver.get_host(source)).migration_mib_per_s,
            }
            print(method, json.dumps({k: round(v, 1) for k, v in result.items()}), flush=True)
            source, destination = destination, source
        await driver.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("methods", nargs="*", default=[*["together", "spaced"] * 3, "serial"])
    methods = parser.parse_args().methods
    if unknown := set(methods) - METHODS.keys():
        parser.error(f"the methods {sorted(unknown)} are not among {list(METHODS)}")
    cloud = Cloud(Path(tempfile.mkdtemp(prefix="hitless-openstack-")))
    with cloud.boot_nodes():
        install_lab(cloud)
        asyncio.run(measure_drains(cloud, methods))


if __name__ == "__main__":
    main()
