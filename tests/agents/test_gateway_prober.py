import concurrent.futures
import subprocess

import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.linux import libc
from hitless_cloud.services.messages import Gateway
from hitless_cloud.services.network.health import GatewayProber
from hitless_cloud.services.network.messages import ConnectPort
from tests.agents.test_network import cut_link
from tests.support.waiting import block_until


def choose_uplinks_after_a_drain():
    libc.unshare(libc.CLONE_NEWNET)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    gateways = [
        Gateway(node="drained", tunnel_address="10.2.0.1", health_address="192.0.2.1"),
        Gateway(node="serving", tunnel_address="10.2.0.2", health_address="127.0.0.1"),
    ]
    predecessor, successor = GatewayProber(), GatewayProber()
    try:
        predecessor.probe(gateways, {"10.2.0.1", "10.2.0.2"})
        subprocess.run(["ip", "address", "del", "192.0.2.1/32", "dev", "lo"], check=True)
        return successor.probe(gateways, {"10.2.0.2"})
    finally:
        predecessor.close()
        successor.close()


def test_successor_ignores_the_replies_that_it_received_while_idle():
    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # The namespace is this thread's.
        assert executor.submit(choose_uplinks_after_a_drain).result() == {"10.2.0.2"}


def test_host_that_reaches_no_network_node_refuses_incoming_guests(overlay):
    host, (resident, incoming, _) = overlay.hosts[0], overlay.guests
    host.conductor.update_state(ports=(resident.build_port(), incoming.build_port(incoming=True)))
    overlay.wait_until_applied()

    def connect_port(guest):
        return host.run(host.agent._connect_port(None, ConnectPort(guest.guest_id)))

    cut_link(host, "tunnel")
    block_until(lambda: "no network node answers" in "".join(host.query_problems()), 10)
    connect_port(resident)
    with pytest.raises(RemoteError, match="no network node answers the pings of n21 on tunnel"):
        connect_port(incoming)

    for gateway in overlay.gateways:  # Their kernels still forward.
        gateway.stop_agent()
        gateway.configure("address flush dynamic")
    host.execute("nft", "delete table netdev test")
    block_until(lambda: host.query_problems() == ())
    connect_port(incoming)


def test_replaced_agent_knows_at_once_that_it_reaches_no_network_node(overlay, monkeypatch):
    """An upgrade checks a host, and migrates guests to it, right after it replaces the agent."""
    host, (resident, incoming, _) = overlay.hosts[0], overlay.guests
    host.conductor.update_state(ports=(resident.build_port(), incoming.build_port(incoming=True)))
    overlay.wait_until_applied()
    cut_link(host, "tunnel")
    monkeypatch.setattr(GatewayProber, "get_interval_s", lambda _: 3600)  # Before its first round.
    host.switch_agent(host.prepare_agent(2))

    with pytest.raises(RemoteError, match="no network node answers"):
        host.run(host.agent._connect_port(None, ConnectPort(incoming.guest_id)))
    assert "no network node answers" in "".join(host.query_problems())
