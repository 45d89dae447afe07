"""A network node's event loop, which sends its heartbeats, does not wait for the kernel's RTNL."""

import threading

from hitless_cloud.linux.netlink import RTM_NEWADDR, RTM_NEWROUTE, Netlink
from hitless_cloud.services.messages import ReportRoutes, Route
from hitless_cloud.services.network import gateway as gateway_agent
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import block_until


def test_routes_and_health_addresses_are_written_beside_the_event_loop(overlay, monkeypatch):
    gateway, guest = overlay.gateways[0], overlay.guests[0]
    block_until(lambda: ReportRoutes(5) in gateway.conductor.reports)
    execute_batch, loop_thread = Netlink.execute_batch, gateway.call(threading.current_thread)
    is_released, writes = threading.Event(), []

    def execute_when_released(netlink, messages):
        if messages and netlink in gateway.agent.own_netlinks:
            writes.append((messages[0].kind, threading.current_thread() is loop_thread))
            if messages[0].kind == RTM_NEWROUTE:
                is_released.wait(10)
        return execute_batch(netlink, messages)

    apply = gateway.agent._apply  # An audit would write the missing route itself.
    monkeypatch.setattr(gateway.agent, "_apply", lambda scope: scope == "changes" and apply(scope))
    monkeypatch.setattr(Netlink, "execute_batch", execute_when_released)
    block_until(lambda: writes)
    overlay.update_routes(Route(guest.address, guest.floating_address, "172.16.0.22"))
    block_until(lambda: RTM_NEWROUTE in dict(writes))
    applied_revision = gateway.call(lambda: gateway.agent.applied_revision)
    is_released.set()
    assert set(writes) == {(RTM_NEWADDR, False), (RTM_NEWROUTE, False)}
    assert applied_revision == 5
    block_until(lambda: ReportRoutes(6) in gateway.conductor.reports)
    gateway.assert_no_problems()


def record_writing_threads(monkeypatch):
    execute_batch, threads = Netlink.execute_batch, set()

    def record_thread(netlink, messages):
        if messages:
            threads.add(threading.current_thread())
        return execute_batch(netlink, messages)

    monkeypatch.setattr(Netlink, "execute_batch", record_thread)
    return threads


def test_start_writes_nothing_on_the_event_loop(overlay, monkeypatch):
    gateway = overlay.gateways[0]
    successor = gateway.prepare_agent(2)
    monkeypatch.setattr(gateway_agent, "HEALTH_LIFETIME_S", 3600)
    gateway.call(gateway.agent._write_health_addresses, gateway.agent.netlink, True)
    threads = record_writing_threads(monkeypatch)

    gateway.switch_agent(successor)

    block_until(lambda: threads.intersection(successor._writer._threads))  # The first renewal.
    assert gateway.call(threading.current_thread) not in threads


@mark_known_issue("blocked-network-node", strict=False)
def test_withdrawal_writes_nothing_on_the_event_loop(overlay, monkeypatch):
    gateway, peer = overlay.gateways
    threads = record_writing_threads(monkeypatch)

    gateway.conductor.update_state(draining=True)
    peer.conductor.update_state()

    block_until(lambda: ReportRoutes(6) in gateway.conductor.reports)
    with expect_known_issue():
        assert gateway.call(threading.current_thread) not in threads
