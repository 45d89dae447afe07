"""Some network node forwards while any can, and none that has outdated routes beside it."""

import time

import pytest
from msgspec.structs import replace

from hitless_cloud.services.messages import ReportRoutes
from hitless_cloud.services.network import gateway as gateway_agent
from hitless_cloud.services.network import host as host_agent
from hitless_cloud.services.network import peers
from tests.agents.overlay import Guest, list_paths
from tests.agents.support import Conductor
from tests.agents.test_network import cut_link, has_health_addresses, list_uplinks
from tests.support.waiting import block_until


def wait_for_uplinks(overlay, *gateways):
    expected = [gateway.tunnel_address for gateway in gateways]
    block_until(lambda: all(list_uplinks(host) == expected for host in overlay.hosts), 10)


def assert_stable(condition, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        assert condition()
        time.sleep(0.1)


def cordon_first_gateway(overlay):
    first, second = overlay.gateways
    first.conductor.update_state(draining=True)
    second.conductor.update_state()
    block_until(lambda: ReportRoutes(6) in first.conductor.reports)
    wait_for_uplinks(overlay, second)


def test_cordoned_node_forwards_while_its_peer_is_dead(overlay):
    first, second = overlay.gateways
    cordon_first_gateway(overlay)
    cut_link(second, "tunnel")
    wait_for_uplinks(overlay, first)
    overlay.route_through(11)
    assert all(source.is_answered(address, timeout_s=5) for source, address in list_paths(overlay))
    first.assert_no_problems()

    block_until(lambda: not has_health_addresses(second))
    first.conductor.update_state()
    second.conductor.update_state()
    first.switch_agent(first.prepare_agent(2))
    assert_stable(lambda: has_health_addresses(first), peers.ANNOUNCEMENT_LIFETIME_S)
    assert ReportRoutes(7) not in first.conductor.reports
    second.execute("nft", "delete table netdev test")
    wait_for_uplinks(overlay, second)
    block_until(lambda: ReportRoutes(7) in first.conductor.reports)


def test_cordoned_node_replaces_a_peer_without_a_public_link(overlay):
    first, second = overlay.gateways
    cordon_first_gateway(overlay)
    cut_link(second, "public")
    wait_for_uplinks(overlay, first)
    assert_stable(lambda: has_health_addresses(first) and not has_health_addresses(second), 2)


def test_last_of_two_cordoned_nodes_keeps_forwarding_and_reports_no_drain(overlay):
    cordon_first_gateway(overlay)
    overlay.gateways[0].conductor.update_state()
    overlay.gateways[1].conductor.update_state(draining=True)
    assert_stable(lambda: has_health_addresses(overlay.gateways[1]), 5)
    assert ReportRoutes(7) not in overlay.gateways[1].conductor.reports


def test_removed_node_that_hears_no_conductor_stays_withdrawn(overlay, monkeypatch):
    """No route has changed, so only the removal tells its peer that the node is outdated."""
    monkeypatch.setattr(peers, "MAX_ROUTE_LAG_S", 0.5)
    first, removed = overlay.gateways
    block_until(lambda: removed.tunnel_address in first.agent._peers._known_peers)
    first.agent.gateways = first.agent.gateways[:1]
    block_until(lambda: not has_health_addresses(removed), 10)
    first.conductor.update_state(gateways=first.agent.gateways)
    first.switch_agent(first.prepare_agent(2))
    time.sleep(peers.ANNOUNCEMENT_LIFETIME_S)
    assert_stable(lambda: not has_health_addresses(removed), 1.5)


def test_node_without_a_conductor_withdraws_at_once_for_a_newer_peer(overlay, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ROUTE_LAG_S", 600)
    first, second = overlay.gateways
    first.agent.link.get_heartbeat_age_s = lambda: 60
    second.conductor.update_state()
    wait_for_uplinks(overlay, second)


def test_agent_that_restarts_without_a_conductor_forwards_and_learns_routes(overlay):
    (first, second), host, guest = overlay.gateways, overlay.hosts[1], Guest(5)
    overlay.guests.append(guest)
    conductor = Conductor()
    first.stop_agent()
    first.configure("address flush dynamic")
    first.switch_agent(first.prepare_agent(2, conductor))
    first.agent.link.get_heartbeat_age_s = lambda: 60
    cut_link(second, "tunnel")
    overlay.route_through(11)
    host.conductor.update_state(ports=(*host.conductor.state.ports, guest.build_port()))
    guest.attach(host)
    wait_for_uplinks(overlay, first)
    for item in overlay.guests:
        block_until(lambda item=item: overlay.client.is_answered(item.floating_address), 15)
    assert first.query_problems() == ("no conductor has sent the desired state",)
    assert conductor.reports == []

    conductor.state = replace(first.conductor.state)
    block_until(lambda: ReportRoutes(5) in conductor.reports)
    first.assert_no_problems()


def test_removed_node_stays_withdrawn_while_its_only_peer_is_cordoned(overlay, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ROUTE_LAG_S", 0.5)
    first, removed = overlay.gateways
    block_until(lambda: first.call(first.agent._peers.has_healthy_peer))
    first.conductor.update_state(gateways=first.agent.gateways[:1])
    block_until(lambda: not has_health_addresses(removed), 10)
    first.conductor.update_state(draining=True)
    assert_stable(lambda: has_health_addresses(first) and not has_health_addresses(removed), 2)


@pytest.mark.parametrize("is_source_listing", [False, True])
def test_node_without_a_conductor_follows_a_guest_that_its_host_no_longer_lists(
    overlay, monkeypatch, is_source_listing
):
    """No migration waits for a cordoned node, which forwards once its peer has died."""
    monkeypatch.setattr(host_agent, "_GUEST_LIST_INTERVAL_S", 0)
    monkeypatch.setattr(gateway_agent, "_UNLISTED_TIMEOUT_S", 0)
    (first, second), (source, destination) = overlay.gateways, overlay.hosts
    guest = overlay.guests[0]
    lists, add_guests = [], first.agent._add_unknown_guests
    monkeypatch.setattr(first.agent, "_add_unknown_guests", lambda x: lists.append(add_guests(x)))

    def get_routed_host():
        return first.call(first.agent.guest_table.read)[f"{guest.address}/32"][0].tunnel_destination

    cordon_first_gateway(overlay)
    block_until(lambda: source.tunnel_address in first.agent._listing_hosts, 15)
    first.agent.link.get_heartbeat_age_s = lambda: 60
    cut_link(second, "tunnel")
    wait_for_uplinks(overlay, first)
    overlay.route_through(11)
    port, other = source.conductor.state.ports
    source.conductor.update_state(ports=(replace(port, deleted=True), other))
    source.configure(f"link delete {guest.interface}")
    guest.attach(destination)
    destination.conductor.update_state(ports=(port, *destination.conductor.state.ports))

    block_until(lambda: overlay.client.is_answered(guest.floating_address), 15)
    if is_source_listing:  # The conductor's route prevails.
        source.conductor.update_state(ports=(port, other))
        monkeypatch.setattr(gateway_agent, "_UNLISTED_TIMEOUT_S", 3600)
    else:
        first.agent.link.get_heartbeat_age_s = lambda: 1
    block_until(lambda: get_routed_host() == source.tunnel_address)
    list_count = len(lists)
    block_until(lambda: len(lists) > list_count + 4 or not is_source_listing)
    assert get_routed_host() == source.tunnel_address


def test_node_in_service_keeps_a_conductors_route(overlay, monkeypatch):
    monkeypatch.setattr(gateway_agent, "_UNLISTED_TIMEOUT_S", 0)
    gateway, (routed, other), guest = overlay.gateways[0], overlay.hosts, overlay.guests[0]

    def follow_other_host():
        gateway.agent._listing_hosts.add(routed.tunnel_address)
        gateway.agent._follow_listed_guest(guest.address, other.tunnel_address)
        return gateway.agent._routes[f"{guest.address}/32"][0].tunnel_destination

    assert gateway.call(follow_other_host) == routed.tunnel_address
