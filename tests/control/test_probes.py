"""The probe guests in the ledger, and the attribution of lost probes."""

import msgspec
import pytest

from hitless_cloud.driver.probes.flows import Flow, list_network_flows
from hitless_cloud.driver.probes.packets import Hop, Probe, is_reply_to
from hitless_cloud.driver.probes.paths import LossAttribution, Passage, detect_stalls
from hitless_cloud.driver.probes.timeouts import AdaptiveTimeout
from hitless_cloud.linux import packets
from hitless_cloud.services.checks import PROBE_QUERY, ConductorProbe
from hitless_cloud.services.scheduler import schedule_guests
from hitless_cloud.services.store import operations, probes
from tests.support.control_plane import cordon_node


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
    await cloud.run_operation(cordon_node, "host-0", "test")
    assert await cloud.run_operation(operations.is_drained, "host-0")


async def test_probe_guest_is_refused_the_host_of_its_group(cloud):
    await cloud.add_node("host-0", memory_mib=10)
    group_id = (await cloud.client.post("/v1/groups", json={})).json()["id"]
    for _ in range(2):
        guest_id = (await cloud.create_server(memory_mib=1, pool="none", group_id=group_id))["id"]
        await cloud.run_operation(probes.request_placement, guest_id, "host-0", "control-0")
        await schedule_guests(cloud.database, "control-0")

    rows = await cloud.database.fetch("SELECT host FROM guests ORDER BY key")
    assert [row[0] for row in rows] == ["host-0", None]


async def test_deleted_probe_guests_do_not_shorten_a_page(cloud, monkeypatch):
    ids = sorted([(await cloud.create_server(memory_mib=1, pool="none"))["id"] for _ in range(4)])
    tenant = await cloud.database.fetch_value("SELECT tenant FROM guests LIMIT 1")
    monkeypatch.setattr(probes, "PROBE_TENANT", tenant)

    await cloud.run_operation(probes.delete_guests, ids[:2])
    await schedule_guests(cloud.database, "control-0")

    page = (await cloud.client.get("/v1/servers?limit=1")).json()
    assert ([item["id"] for item in page["items"]], page["next"]) == ([ids[2]], ids[2])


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


@pytest.mark.parametrize(
    ("latencies_s", "expected_hosts"),
    [
        ({"h0": [0.4]}, ["h0"]),
        ({"h0": [None] * 10}, ["h0"]),
        ({"h0": [0.15, None]}, []),
        ({"h0": [0.5], "h1": [0.4], "h2": [0.4]}, []),
    ],
)
def test_stall_is_a_long_delay_or_a_burst_of_losses_on_one_node(latencies_s, expected_hosts):
    passages = [
        Passage(host, create_probe("n0", host, ""), latency_s)
        for host in ("h0", "h1", "h2")
        for latency_s in [0.001] * 30 + latencies_s.get(host, [])
    ]

    assert [host for host, is_hit in detect_stalls(passages).items() if is_hit] == expected_hosts


@pytest.mark.parametrize(("lossy_pairs", "expected_count"), [(["ab", "da"], 0), (["ab", "cd"], 40)])
def test_network_nodes_get_the_losses_that_no_host_explains(lossy_pairs, expected_count):
    flows = [Flow(tuple(pair), 40, 40 * (pair in lossy_pairs)) for pair in ("ab", "bc", "cd", "da")]

    assert sum(flow.lost_count for flow in list_network_flows(flows)) == expected_count


@pytest.mark.parametrize(
    ("durations_s", "expected_s"),
    [([], 10), ([0.4] * 30, 10), ([9.5] * 30, 28.5), ([0.4, 9.5] * 15, 10), ([50] * 30, 60)],
)
def test_timeout_grows_only_if_most_probes_are_slow(durations_s, expected_s):
    timeout = AdaptiveTimeout()
    for duration_s in durations_s:
        timeout.record_success(duration_s)
    assert timeout.get_timeout_s(10) == expected_s


def test_only_the_probed_port_answers_a_probe():
    probe = Probe("host-0", "100.64.0.2", "connection", 0, 0, port=7008)
    guest, prober = (probe.address, 7008), ("10.5.0.1", 20000)
    reply, other_port = (
        packets.build_tcp_segment((probe.address, port), prober, 1, 0, packets.TCP_ACK, 0, b"")
        for port in (7008, 7007)
    )
    later_fragment = reply[:6] + (178).to_bytes(2) + reply[8:]
    candidates = reply, other_port, later_fragment, packets.build_udp_datagram(guest, prober, b"")
    assert [is_reply_to(probe, packet) for packet in candidates] == [True, False, False, False]


async def test_writing_probe_of_a_conductor_changes_no_row(cloud):
    guest_id = await cloud.run_server(await cloud.add_node("host-0"))
    before = await cloud.database.fetch("SELECT xmin::text, * FROM guests")
    probe = msgspec.msgpack.encode(ConductorProbe("host-0", guest_id, is_writing=True))

    guest, port = msgspec.msgpack.decode(await cloud.conductor.answer_query(PROBE_QUERY, probe))

    assert guest["guest_id"] == port["guest_id"] == guest_id
    assert await cloud.database.fetch("SELECT xmin::text, * FROM guests") == before
    assert await cloud.database.fetch_value(
        "SELECT xmax::text <> '0' FROM guests"
    )  # It was locked.
