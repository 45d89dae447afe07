"""Guests with thousands of security rules."""

import asyncio
import ipaddress
import itertools
import random
import time

import pytest

from hitless_cloud.releases.v4.flows import LAYOUT
from hitless_cloud.services.messages import Port, ReportPorts, SecurityRule
from hitless_lab.checker.history import format_rule
from hitless_lab.probes.firewall import parse_listing
from tests.agents.overlay import ALLOW_ECHO, DENIED_PORT, EVERY_RELEASE, assert_no_loss
from tests.support.waiting import block_until

pytestmark = pytest.mark.timed  # They limit the delay of a change, and of the replies.

RULE_COUNT = 2000


def draw_rules(seed, count=RULE_COUNT):
    """Overlapping sources in 198.18.0.0/20, and ports from 1,000 to 6,000."""
    generator, rules = random.Random(seed), set()
    while len(rules) < count:
        protocol = generator.choices(("tcp", "udp", "icmp"), (10, 10, 1))[0]
        source = f"198.18.{generator.randrange(16)}.{generator.randrange(256)}"
        network = ipaddress.IPv4Network((source, generator.choice((24, 28, 32))), strict=False)
        first = generator.randrange(1000, 5000)
        ports = (first, first + generator.choice((0, 10, 1000))) if protocol != "icmp" else (0, 0)
        rules.add(SecurityRule(protocol, *ports, str(network)))
    return tuple(sorted(rules, key=repr))


@EVERY_RELEASE
def test_each_packet_is_decided_as_the_rules_say(overlay):
    guest, host, rules = overlay.guests[2], overlay.hosts[1], draw_rules(1)
    host.conductor.update_state(ports=(guest.build_port(rules, 2),))
    block_until(lambda: ReportPorts({guest.guest_id: 2}) in host.conductor.reports)
    block_until(lambda: len(host.list_generations()) == 1)
    installed = set(parse_listing(host.execute("nft", "-n", "list", "ruleset")))
    assert installed == {
        f"{guest.address} {format_rule(r.protocol, r.port_min, r.port_max, r.source_network)}"
        for r in rules
    }

    overlay.client.configure("route add local 198.18.0.0/15 dev lo")
    capture = guest.open_raw_socket("udp")
    permissions = [
        (ipaddress.IPv4Network(r.source_network), r) for r in rules if r.protocol == "udp"
    ]
    outcomes = []
    for network, rule in permissions[::10]:
        for source in network[0] - 1, network[0], network[-1], network[-1] + 1:
            if source < ipaddress.IPv4Address("198.18.0.1"):
                continue
            ports = rule.port_min - 1, rule.port_min, rule.port_max, rule.port_max + 1
            expected = [
                port
                for port in ports
                if any(source in n and r.port_min <= port <= r.port_max for n, r in permissions)
            ]
            with overlay.client.open_socket(address=(str(source), 0)) as sender:
                for port in ports:
                    sender.sendto(b"", (guest.floating_address, port))
            assert [int.from_bytes(capture.recv(100)[22:24]) for _ in expected] == expected
            outcomes += [port in expected for port in ports]
    assert 0.2 < sum(outcomes) / len(outcomes) < 0.8


def test_release_4_keeps_each_chain_short():
    ruleset = LAYOUT.build_filter("prefix_", [Port("a", "10.128.0.2", draw_rules(1), 1)])
    assert max(len(chain.rules) for chain in ruleset.chains.values()) <= 17


@pytest.mark.parametrize("overlay", [1, 4], indirect=True)
def test_change_on_a_host_with_40000_rules_loads_only_that_guests_rules(overlay, monkeypatch):
    guest, host = overlay.guests[2], overlay.hosts[1]
    others = tuple(Port(f"g{i}", f"10.128.1.{i}", draw_rules(i), 1) for i in range(20))
    ticks = []

    async def record_ticks():
        for _ in range(10_000):
            ticks.append(await asyncio.sleep(0.01) or time.thread_time())

    ticker = asyncio.run_coroutine_threadsafe(record_ticks(), host.loop)
    # The echo server shares its interpreter with the busy agents.
    with assert_no_loss((overlay.client, guest.floating_address), timeout_s=30):
        host.conductor.update_state(ports=(guest.build_port(), *others))
        block_until(lambda: host.agent.applied_revision == host.conductor.state.revision, 60)
        host.switch_agent(host.prepare_agent(int(host.agent.context.release)))
        assert host.query_problems() == ()
        block_until(lambda: len(host.list_generations()) == 1)
    ticker.cancel()
    # CPU time, which other tests do not lengthen. The node agent waits 2 s for a ping's reply.
    assert max(later - earlier for earlier, later in itertools.pairwise(ticks)) < 2

    commands, commit = [], host.agent.nftables.commit
    monkeypatch.setattr(host.agent.nftables, "commit", lambda c: commands.extend(c) or commit(c))
    rules = (*ALLOW_ECHO, *draw_rules(99, 1997), SecurityRule("udp", 8, 8, "192.0.2.0/24"))
    host.conductor.update_state(ports=(guest.build_port(rules, 2), *others))
    block_until(lambda: overlay.client.is_answered(guest.floating_address, DENIED_PORT), 5)
    assert RULE_COUNT * 0.9 < len(commands) < RULE_COUNT * 1.3
