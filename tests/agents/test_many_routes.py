"""Routes to many tunnel destinations, which the kernel compares within a hash bucket."""

import collections
import json
import subprocess

from hitless.linux import libc
from hitless.linux.netlink import Netlink, build_link_change
from hitless.linux.routes import NextHop, RouteTable
from hitless_cloud.services.network.agent import GATEWAY_MAC, HOST_MAC
from hitless_cloud.services.network.settings import GUEST_TABLE_ID, OVERLAY_NEXT_HOP, NodeSettings
from tests.agents.test_large_maps import run_in_thread

HOST_COUNT = 1000


def verify_routes():
    libc.unshare(libc.CLONE_NEWNET)
    with Netlink() as netlink:
        netlink.execute(build_link_change(1, up=True))
        settings = NodeSettings(netlink, GATEWAY_MAC, HOST_MAC)
        for drift in settings.find_overlay_drift():
            drift.repair()
        table = RouteTable(netlink, GUEST_TABLE_ID, "10.3.0.1")
        suffixes = [f"{index // 256}.{index % 256}" for index in range(HOST_COUNT)]
        for hosts in suffixes, reversed(suffixes):  # The second pass moves every guest.
            expected = {
                f"10.1.{guest}/32": (
                    NextHop(settings.overlay_index, OVERLAY_NEXT_HOP, f"10.2.{host}"),
                )
                for guest, host in zip(suffixes, hosts, strict=True)
            }
            table.replace(expected)
            assert table.read() == expected
            command = ["ip", "-json", "route", "show", "table", str(GUEST_TABLE_ID)]
            routes = json.loads(subprocess.check_output(command))
            route_counts = collections.Counter(route.get("scope") for route in routes)
            assert route_counts.total() == HOST_COUNT
            assert max(route_counts.values()) < HOST_COUNT / 30
        deleted = next(iter(expected))
        # An agent of hitless 0.1.0 names this protocol in each deletion, also after a rollback.
        command = ["ip", "route", "delete", deleted, "table", str(GUEST_TABLE_ID)]
        subprocess.run([*command, "protocol", "static"], check=True)
        table.delete(list(expected))
        assert not table.read()


def test_routes_are_spread_over_scopes_replace_each_other_and_are_static():
    run_in_thread(verify_routes)
