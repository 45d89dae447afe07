"""One tenant's valid rules do not keep another tenant's removed rules open."""

import asyncio
import itertools
import math
import threading
import time

import pytest

from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from hitless_cloud.services.messages import Port, SecurityRule
from hitless_cloud.services.network import agent, generation, port_queue
from hitless_cloud.services.network.host import HostNetworkAgent
from hitless_cloud.services.network.messages import ConnectPort
from hitless_cloud.services.network.port_queue import PortQueue
from hitless_cloud.services.network.ruleset import RulesetReader
from tests.agents.overlay import is_received
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import block_until


def build_udp_rules(first_port, port_count):
    return tuple(
        SecurityRule("udp", port, port, network)
        for port in range(first_port, first_port + 2 * port_count, 2)
        for network in ("192.0.2.0/24", "203.0.113.0/24")
    )


def build_large_ports(revision, count=3):
    rules = (build_udp_rules(1000 + revision + index, 1000) for index in range(count))
    return [Port(f"g{i}", f"10.128.1.{i}", item, revision) for i, item in enumerate(rules)]


def test_udp_rules_for_ephemeral_ports_add_no_anonymous_sets(overlay):
    guest, host = overlay.guests[2], overlay.hosts[1]

    def count_anonymous_sets():
        return host.execute("nft", "--debug=netlink", "list", "ruleset").count(
            "lookup reg 1 set __"
        )

    initial_count = count_anonymous_sets()
    host.conductor.update_state(ports=(guest.build_port(build_udp_rules(40_000, 50), 2),))
    overlay.wait_until_applied()
    assert count_anonymous_sets() == initial_count
    for port, is_permitted in (40_050, True), (40_051, False):
        server = guest.open_socket(address=("", port))
        overlay.client.open_socket().sendto(b"probe", (guest.floating_address, port))
        assert is_received(server, 5 if is_permitted else 0.2) == is_permitted


def test_removal_precedes_the_large_changes_of_other_guests(overlay, monkeypatch):
    guest, host = overlay.guests[2], overlay.hosts[1]
    batches, apply_routes = [], host.agent.apply_routes

    def record_batch(**keywords):
        batches.append({port.guest_id: port.rules_revision for port in host.agent._ports.values()})
        apply_routes(**keywords)

    monkeypatch.setattr(host.agent, "apply_routes", record_batch)
    host.conductor.update_state(ports=(*build_large_ports(1), guest.build_port((), 2)))
    block_until(lambda: host.agent.applied_revision == host.conductor.state.revision, 60)
    first_batch = next(batch for batch in batches if batch[guest.guest_id] == 2)
    assert len(first_batch) <= 2
    assert len(batches[-1]) == 4
    assert not overlay.client.is_answered(guest.floating_address)
    reports = host.conductor.reports
    block_until(lambda: any("g2" in item.applied_rules_revisions for item in reports))


def test_waiting_port_keeps_its_rules_and_revision_and_is_not_starved(monkeypatch):
    queue, now = PortQueue(), 0
    monkeypatch.setattr(port_queue, "time", type("Clock", (), {"monotonic": lambda: now}))
    (large,), (replacement,) = build_large_ports(1, 1), build_large_ports(2, 1)
    current = {large.address: large}
    for now in range(30):
        small = Port("small", "10.128.2.1", build_udp_rules(1000 + now, 1), now)
        current = queue.take_batch(current, {large.address: replacement, small.address: small})
        if current[large.address] == replacement:
            break
        assert current == {large.address: large, small.address: small}
    assert 0 < now < 29


def test_successor_first_deletes_the_generations_of_killed_successors(overlay):
    host = overlay.hosts[0]
    (active,) = host.list_generations()
    host.stop_agent()
    host.execute("nft", "add chain inet hitless r2_00000000_entry")
    successor = host.prepare_agent(2)
    generations = host.list_generations()
    host.switch_agent(successor)
    assert generations == [active, successor._generation.prefix]


@pytest.mark.lab
@pytest.mark.chaos
def test_successor_loads_many_rules_without_a_stall_of_its_start_timeout(overlay, monkeypatch):
    host, times = overlay.hosts[1], []
    host.timeout_s = 600  # As long as a node agent waits.
    host.conductor.update_state(ports=tuple(build_large_ports(1, 100)))
    block_until(lambda: host.agent.applied_revision == host.conductor.state.revision, 400)
    monkeypatch.setattr(agent, "report_progress", lambda: times.append(time.monotonic()))
    times.append(time.monotonic())

    host.switch_agent(host.prepare_agent(2))

    gaps_s = [later - earlier for earlier, later in itertools.pairwise([*times, time.monotonic()])]
    assert host.agent._generation.active
    assert len(gaps_s) > 10 and max(gaps_s) < 30


def test_successor_reports_progress_while_it_loads_rules(overlay, monkeypatch):
    host, loading_threads = overlay.hosts[1], []
    update_rules, outcomes = HostNetworkAgent.update_rules, iter([False, False])
    host.stop_agent()
    monkeypatch.setattr(
        HostNetworkAgent,
        "update_rules",
        lambda *arguments: next(outcomes, True) and update_rules(*arguments),
    )
    monkeypatch.setattr(
        agent, "report_progress", lambda: loading_threads.append(threading.current_thread())
    )

    host.switch_agent(host.prepare_agent(2))

    block_until(lambda: loading_threads.count(host.call(threading.current_thread)) >= 3)


def test_only_an_agent_without_a_predecessor_starts_before_its_rules_are_loaded(
    overlay, monkeypatch
):
    monkeypatch.setattr(agent, "MAX_SOLE_PREPARATION_S", 0)
    guest, host = overlay.guests[2], overlay.hosts[1]
    update_rules, allowed_at = HostNetworkAgent.update_rules, [time.monotonic() + 3]
    monkeypatch.setattr(
        HostNetworkAgent,
        "update_rules",
        lambda *arguments: time.monotonic() > allowed_at[0] and update_rules(*arguments),
    )
    host.switch_agent(host.prepare_agent(2))
    assert host.agent._generation.active
    host.stop_agent()
    host.conductor.update_state(ports=(guest.build_port((), 2),))

    allowed_at[0] = math.inf
    host.switch_agent(host.prepare_agent(2))
    assert overlay.client.is_answered(guest.floating_address, timeout_s=5)
    allowed_at[0] = 0

    overlay.wait_until_applied()
    assert not overlay.client.is_answered(guest.floating_address)


@mark_known_issue("host-state-overflow")
def test_event_loop_runs_while_many_rules_are_read_back(overlay, monkeypatch):
    """The time for which it is blocked grows with the rules, until the agent misses heartbeats."""
    host, has_rules, threads = overlay.hosts[1], RulesetReader._has_rules, set()

    def record_thread(reader, name, chain):
        if "10.128.1.0" in name:
            threads.add(threading.current_thread())
        return has_rules(reader, name, chain)

    monkeypatch.setattr(RulesetReader, "_has_rules", record_thread)
    host.conductor.update_state(ports=tuple(build_large_ports(1, 1)))
    overlay.wait_until_applied()
    host.query_problems()
    block_until(lambda: threads)

    with expect_known_issue():
        assert host.call(threading.current_thread) not in threads


def test_requests_for_a_port_load_no_rules(overlay, monkeypatch):
    """Those of all starting guests arrive in one iteration of the event loop."""
    guest, host = overlay.guests[2], overlay.hosts[1]
    update_rules, tasks, is_blocked = HostNetworkAgent.update_rules, [], [True]

    def record_task(*arguments):
        tasks.append(asyncio.current_task())
        return not is_blocked[0] and update_rules(*arguments)

    async def connect_port():
        await host.agent._connect_port(None, ConnectPort(guest.guest_id))
        return asyncio.current_task()

    monkeypatch.setattr(HostNetworkAgent, "update_rules", record_task)
    host.conductor.update_state(ports=(guest.build_port((), 2),))
    block_until(lambda: tasks)

    assert host.run(connect_port()) not in tasks

    is_blocked[0] = False
    overlay.wait_until_applied()


def test_successor_waits_for_a_slow_first_view(overlay, monkeypatch):
    host, receive_state = overlay.hosts[1], HostNetworkAgent.receive_state

    async def receive_state_slowly(self):
        if self.revision < 0:
            await asyncio.sleep(self.conductor_wait_s + 0.5)
        await receive_state(self)

    monkeypatch.setattr(HostNetworkAgent, "receive_state", receive_state_slowly)

    successor = host.prepare_agent(2)
    is_loaded = successor._generation.is_loaded
    host.switch_agent(successor)

    assert is_loaded


def test_many_rules_are_read_in_a_thread_after_a_foreign_commit(overlay, monkeypatch):
    monkeypatch.setattr(generation, "MIN_PREFETCHED_RULE_COUNT", 2000)
    host, read_rules, threads = overlay.hosts[1], NftablesNetlink.read_rules, set()
    host.conductor.update_state(ports=tuple(build_large_ports(1, 1)))
    overlay.wait_until_applied()
    host.assert_no_problems()
    chains = host.agent._generation._loaded.chains
    name = max(chains, key=lambda key: len(chains[key].rules))

    def record_thread(netlink, table, chain):
        if chain == name:
            threads.add(threading.current_thread())
        return read_rules(netlink, table, chain)

    monkeypatch.setattr(NftablesNetlink, "read_rules", record_thread)
    host.execute("nft", "add table ip other")
    host.assert_no_problems()
    assert threads and host.call(threading.current_thread) not in threads

    damaged = host.agent._generation
    host.execute("nft", f"insert rule inet hitless {name} accept")
    block_until(lambda: host.agent._generation is not damaged)
    block_until(lambda: host.agent._generation.active)
