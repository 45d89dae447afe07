"""The driver's trace, with the real agents and packets."""

import pytest

from hitless.protocol.node_api import NodeRefusedError
from hitless_cloud.driver.tracing import trace_pings
from hitless_cloud.services.messages import SecurityRule
from hitless_cloud.services.network.trace import FINISH_TRACE_QUERY, START_TRACE_QUERY
from hitless_cloud.services.store.probes import ProbedGuest
from tests.support.waiting import block_until


class Cloud:
    """The database and the node API."""

    def __init__(self, overlay, silent_node=None):
        self._nodes = {node.files.name: node for node in overlay.nodes}
        self._silent_node = silent_node

    async def fetch(self, sql, guest_ids):
        return [(name,) for name in self._nodes]

    async def query(self, name, component, query, argument):
        if name == self._silent_node:
            raise NodeRefusedError(f"{component} has no query {query!r}")
        return self._nodes[name].run(self._nodes[name].agent.answer_query(query, argument))


def trace_guests(overlay, **options):
    rules = (SecurityRule("icmp", 0, 0, "0.0.0.0/0"),)
    for host, guests in zip(overlay.hosts, (overlay.guests[:2], overlay.guests[2:]), strict=True):
        host.conductor.update_state(ports=tuple(guest.build_port(rules, 2) for guest in guests))
    overlay.wait_until_applied()
    guests = [ProbedGuest(guest.guest_id, guest.floating_address, 2) for guest in overlay.guests]
    cloud = Cloud(overlay, **options)
    return overlay.client.run(trace_pings(cloud, cloud, guests, 10, 0.3))


def drop_packets(node, condition):
    chain = f"chain drop_some {{ type filter hook forward priority 0; {condition} drop; }}"
    node.execute("nft", f"table ip test {{ {chain}; }}")


@pytest.mark.parametrize("direction", ["echo-request", "echo-reply"])
def test_each_loss_is_attributed_to_its_node(overlay, direction):
    assert trace_guests(overlay) == {}
    drop_packets(overlay.hosts[1], f"icmp type {direction}")
    assert trace_guests(overlay) == {"100.64.0.4": ["n22"]}

    overlay.route_through(11)
    overlay.gateways[1].configure("link set tunnel down")
    block_until(lambda: "172.16.0.12" not in overlay.hosts[0].execute("ip", "r", "l", "t", "101"))
    address = "ip daddr 10.128.0.2" if direction == "echo-request" else "ip saddr 100.64.0.2"
    drop_packets(overlay.gateways[0], f"{address} numgen inc mod 2 0")
    assert trace_guests(overlay)["100.64.0.2"] == ["n11"]
    assert trace_guests(overlay, silent_node="n11")["100.64.0.2"] == []


@pytest.mark.parametrize(
    ("query", "argument"), [(START_TRACE_QUERY, b"long"), (FINISH_TRACE_QUERY, b"no")]
)
def test_invalid_identifier_is_refused(overlay, query, argument):
    with pytest.raises(ValueError, match=f"identifier={argument.hex()}"):
        overlay.hosts[0].run(overlay.hosts[0].agent.answer_query(query, argument))
