"""A network node reports a moved route only after its packets have reached the previous host."""

import re

from hitless_cloud.services.messages import ReportRoutes, Route
from hitless_cloud.services.network import health
from tests.support.waiting import block_until

# The pings of a flush are longer than the others.
DROP_RULE = "icmp type echo-request ip length 32 counter drop"


def move_route_from_silent_host(overlay):
    """Return the previous host, which drops the pings of a flush."""
    source, destination = overlay.hosts
    chain = f"chain input {{ type filter hook input priority 0; {DROP_RULE}; }}"
    source.execute("nft", f"table ip test {{ {chain}; }}")
    guest = overlay.guests[0]
    overlay.update_routes(Route(guest.address, guest.floating_address, destination.tunnel_address))
    return source


def list_reporting_gateways(overlay):
    return [gateway for gateway in overlay.gateways if ReportRoutes(6) in gateway.conductor.reports]


def test_report_waits_for_the_previous_host(overlay, monkeypatch):
    monkeypatch.setattr(health, "_FLUSH_ROUND_COUNT", 600)
    source = move_route_from_silent_host(overlay)

    def count_dropped_pings():
        return int(re.search(r"packets (\d+)", source.execute("nft", "list table ip test"))[1])

    block_until(lambda: count_dropped_pings() >= 6)
    assert list_reporting_gateways(overlay) == []
    source.execute("nft", "delete table ip test")
    block_until(lambda: list_reporting_gateways(overlay) == overlay.gateways)


def test_previous_host_that_never_answers_does_not_block_the_report(overlay):
    move_route_from_silent_host(overlay)
    block_until(lambda: list_reporting_gateways(overlay) == overlay.gateways)
