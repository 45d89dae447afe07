"""An idle successor compares its rules again only if a foreign transaction concerns them."""

import re

import pytest

from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from tests.agents.overlay import DENIED_PORT
from tests.support.waiting import block_until

FILLER = ", ".join(f"10.9.{index // 250}.{index % 250}" for index in range(5000))


def test_switch_reads_no_guest_chain_after_an_unrelated_transaction(overlay, monkeypatch):
    host, chains, read_rules = overlay.hosts[1], [], NftablesNetlink.read_rules

    def record_chain(netlink, table, chain):
        chains.append(chain)
        return read_rules(netlink, table, chain)

    successor = host.prepare_agent(2)
    host.execute("nft", "add table inet other")
    monkeypatch.setattr(NftablesNetlink, "read_rules", record_chain)
    host.switch_agent(successor)
    host.assert_no_problems()
    assert [name for name in chains if name.startswith(successor._generation.prefix)] == []


@pytest.mark.parametrize("damage", ["replacement", "flush", "rename", "overflow"])
def test_switch_does_not_activate_rules_that_were_changed_while_idle(overlay, damage):
    host, guest = overlay.hosts[1], overlay.guests[2]
    successor = host.prepare_agent(1)
    prefix = successor._generation.prefix
    chain = f"inet hitless {prefix}guest_{guest.address}"
    listing = host.execute("nft", "-a", f"list chain {chain}")
    comment, handle = re.search(r'dport 7 accept (comment "\w+") # handle (\d+)', listing).groups()
    command = f"replace rule {chain} handle {handle} udp dport {DENIED_PORT} accept {comment}"
    if damage == "overflow":
        host.execute("nft", f"add set inet hitless s {{ type ipv4_addr; elements = {{{FILLER}}} }}")
    commands = {"flush": f"flush chain {chain}", "rename": f"rename chain {chain} renamed"}
    host.execute("nft", commands.get(damage, command))
    host.switch_agent(successor)
    assert prefix not in host.execute("nft", "list chain inet hitless dispatch")
    block_until(lambda: host.query_problems() == ())
    assert overlay.client.is_answered(guest.floating_address, timeout_s=5)
    assert not overlay.client.is_answered(guest.floating_address, DENIED_PORT)
