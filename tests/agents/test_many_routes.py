"""Routes to many tunnel destinations, which the kernel compares within a hash bucket."""

import collections
import contextlib
import json
import subprocess

from hitless_cloud.linux import libc
from hitless_cloud.linux.netlink import Netlink, build_link_change
from hitless_cloud.linux.routes import NextHop, RouteTable
from hitless_cloud.services.network.agent import GATEWAY_MAC, HOST_MAC, synchronize_routes
from hitless_cloud.services.network.settings import GUEST_TABLE_ID, OVERLAY_NEXT_HOP, NodeSettings
from tests.agents.test_large_maps import run_in_thread

HOST_COUNT = 1000


@contextlib.contextmanager
def open_table():
    """Yield the table and the overlay's index, in a new network namespace."""
    libc.unshare(libc.CLONE_NEWNET)
    with Netlink() as netlink:
        netlink.execute(build_link_change(1, up=True))
        settings = NodeSettings(netlink, GATEWAY_MAC, HOST_MAC)
        for drift in settings.find_overlay_drift():
            drift.repair()
        yield RouteTable(netlink, GUEST_TABLE_ID, "10.3.0.1"), settings.overlay_index


def verify_routes():
    with open_table() as (table, overlay_index):
        suffixes = [f"{index // 256}.{index % 256}" for index in range(HOST_COUNT)]
        for hosts in suffixes, reversed(suffixes):  # The second pass moves every guest.
            expected = {
                f"10.1.{guest}/32": (NextHop(overlay_index, OVERLAY_NEXT_HOP, f"10.2.{host}"),)
                for guest, host in zip(suffixes, hosts, strict=True)
            }
            table.replace(expected)
            assert table.read() == expected
            command = ["ip", "-json", "route", "show", "table", str(GUEST_TABLE_ID)]
            routes = json.loads(subprocess.check_output(command))
            route_counts = collections.Counter(route.get("scope") for route in routes)
            assert route_counts.total() == HOST_COUNT
            assert max(route_counts.values()) < HOST_COUNT / 30
        table.delete(list(expected))
        assert not table.read()


def test_routes_are_spread_over_scopes_and_replace_each_other():
    run_in_thread(verify_routes)


def verify_inherited_route():
    with open_table() as (table, _):
        route = f"10.1.0.2 table {GUEST_TABLE_ID} via {OVERLAY_NEXT_HOP} dev overlay onlink"
        # One of the protocols of hitless 0.2.0.
        subprocess.run(["ip", "route", "add", *route.split(), "protocol", "112"], check=True)
        installed = table.read()
        assert list(installed) == ["10.1.0.2/32"]
        synchronize_routes(table, installed, {})
        assert not table.read()


def test_route_that_0_2_0_wrote_can_be_deleted():
    run_in_thread(verify_inherited_route)
