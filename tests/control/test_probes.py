"""The probe guests in the ledger, and the attribution of lost probes."""

import pytest

from hitless_cloud.driver.probes.packets import Hop, Probe
from hitless_cloud.driver.probes.paths import LossAttribution
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import operations, probes


async def test_probe_guest_fits_a_full_host_and_blocks_no_drain(cloud):
    await cloud.add_node("host-0", memory_mib=10)
    guest_id = (await cloud.create_server(memory_mib=11, pool="none"))["id"]
    await cloud.run_operation(probes.request_placement, guest_id, "host-0", "control-1")

    await schedule_guests(cloud.database, "control-0")
    assert await cloud.database.fetch_value("SELECT host FROM guests") is None
    await schedule_guests(cloud.database, "control-1")
    assert await cloud.database.fetch_value("SELECT host FROM guests") == "host-0"

    host = await cloud.run_operation(operations.get_host, "host-0")
    assert (host.claimed_mib, host.guests) == (0, ())
    await cloud.database.execute(operations.SET_CORDON_SQL, "host-0", "test", True, None)
    assert await cloud.run_operation(operations.is_drained, "host-0")


def create_probe(gateway, host, failure):
    probe = Probe(host, "100.64.0.2", "connection", 0, 0, None if failure else 0.001)
    probe.hops[gateway, False] = Hop(0, None if failure == "request" else 1000)
    if failure in ("", "reply"):
        probe.hops[gateway, True] = Hop(0, None if failure else 1000)
    return probe


@pytest.mark.parametrize(
    ("culprit", "failure"),
    [("n0", "request"), ("n0", "reply"), ("n0", "no_reply"), ("h0", "no_reply")],
)
def test_loss_is_attributed_only_to_its_node(culprit, failure):
    sent = [
        create_probe(gateway, host, failure if culprit in (gateway, host) else "")
        for gateway in ("n0", "n1")
        for host in ("h0", "h1")
    ]

    passages = LossAttribution().list_passages(sent, untraced=())

    assert [item.node for item in passages if item.latency_s is None] == [culprit] * 2
