import concurrent.futures
import random
import subprocess

import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.linux import libc
from hitless_cloud.services.messages import Gateway
from hitless_cloud.services.network.health import MAX_DETECTION_S, GatewayProber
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


class SimulatedProber(GatewayProber):
    """Pings 16 gateways on a virtual clock. `is_lost(address, time)` decides each request."""

    def __init__(self, is_lost):
        super().__init__()
        self.close()
        self.time, self.sent_count, self._is_lost, self._replies = 0, 0, is_lost, set()
        self._gateways = [Gateway(f"n{i}", f"10.2.0.{i}", f"10.2.0.{i}") for i in range(16)]
        self.uplinks = {gateway.tunnel_address for gateway in self._gateways}

    def _send_request(self, address):
        self.sent_count += 1
        if not self._is_lost(address, self.time):
            self._replies.add(address)

    def _receive_replies(self):
        replies, self._replies = self._replies, set()
        return replies

    def run_until(self, end):
        while self.time + self.get_interval_s() <= end:
            self.time += self.get_interval_s()
            self.uplinks = self.probe(self._gateways, self.uplinks)


def test_lossy_link_gets_few_further_pings():
    generator = random.Random(1)
    prober = SimulatedProber(lambda *_: generator.random() < 0.1)
    prober.run_until(100)
    assert 1 < prober.sent_count / (16 * 2 * 100) < 1.15


@pytest.mark.parametrize("second_failure_time", [2 + index / 20 for index in range(30)])
def test_confirmation_of_one_failure_does_not_delay_another(second_failure_time):
    failure_times = {"10.2.0.0": 2, "10.2.0.1": second_failure_time}
    prober = SimulatedProber(lambda address, time: time >= failure_times.get(address, 1000))
    prober.run_until(second_failure_time + MAX_DETECTION_S + 1e-6)
    assert prober.uplinks == {f"10.2.0.{index}" for index in range(2, 16)}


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
