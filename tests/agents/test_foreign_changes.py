"""The agent finds and repairs changes that keep the names and comments of its objects."""

import re
import socket
import subprocess

import pytest

from hitless_cloud.linux.nftables_netlink import NftablesError
from hitless_cloud.services.network import agent as network_agent
from hitless_cloud.services.network.ruleset import RulesetReader
from tests.agents.overlay import DENIED_PORT, is_received
from tests.agents.test_audit import suspend_repairs
from tests.support.waiting import block_until

BASE_CHAIN = "{ type filter hook forward priority -1; policy drop; }"
DAMAGE = [
    "nft 'chain inet hitless guard_mark { policy drop; }'",
    f"nft 'add chain inet hitless extra {BASE_CHAIN}'",
    f"nft 'delete chain inet hitless dispatch; add chain inet hitless dispatch {BASE_CHAIN}'",
    "ip rule add priority 100 from 10.128.0.0/16 blackhole",
    "ip link add br9 type bridge; ip link set overlay master br9",
    "ip link set overlay down; ip link set overlay name overlay2",
]


@pytest.mark.parametrize("role", ["host", "network"])
def test_query_reports_each_change_and_the_agent_repairs_it(overlay, role):
    node = overlay.hosts[0] if role == "host" else overlay.gateways[0]
    overlay.route_through(11)
    icmp_damage = [f"nft 'add chain ip hitless_icmp extra {BASE_CHAIN}'"]
    for damage in DAMAGE + icmp_damage * (role == "network"):
        block_until(lambda: len(node.list_generations()) == 1)
        with suspend_repairs(node):
            node.execute("sh", "-c", damage)
            assert node.query_problems() != (), damage
        node.call(node.agent._schedule_audit, 0)
        block_until(lambda: node.query_problems() == ())
        block_until(lambda: overlay.client.is_answered("100.64.0.2"))


@pytest.mark.parametrize("is_updated", [False, True])
def test_replaced_rule_that_keeps_its_comment_is_repaired(overlay, is_updated):
    host, guest = overlay.hosts[1], overlay.guests[2]
    if is_updated:
        host.conductor.update_state(ports=(guest.build_port(guest.build_port().rules[1:], 2),))
        overlay.wait_until_applied()
    chain = f"inet hitless {host.list_generations()[0]}guest_{guest.address}"
    listing = host.execute("nft", "-a", f"list chain {chain}")
    comment, handle = re.search(
        r'udp dport 7 accept (comment "\w+") # handle (\d+)', listing
    ).groups()
    with suspend_repairs(host):
        rule = f"udp dport {DENIED_PORT} accept {comment}"
        host.execute("nft", f"replace rule {chain} handle {handle} {rule}")
        assert overlay.client.is_answered(guest.floating_address, DENIED_PORT, timeout_s=5)
        assert "differs from the desired rules" in "".join(host.query_problems())
    block_until(lambda: overlay.client.is_answered(guest.floating_address), 20)
    assert not overlay.client.is_answered(guest.floating_address, DENIED_PORT)


def test_guard_exists_from_the_start_and_covers_ipv6(overlay):
    host, guest = overlay.hosts[0], overlay.guests[0]
    host.stop_agent()
    for descriptor in host.files.stores["network_agent"].pop("netfilter_sockets").descriptors:
        socket.close(descriptor)  # As a reboot would.
    assert "guard" not in host.execute("nft", "list", "tables")
    successor = host.prepare_agent(1)
    successor.audit_delay_s = 600
    host.switch_agent(successor)
    host.stop_agent()
    host.execute("nft", "flush ruleset")
    host.configure(f"address add fd00::1/64 dev {guest.interface} nodad")
    guest.configure("address add fd00::2/64 dev eth0 nodad")
    receivers = [guest.open_socket(address=("", 9))]
    overlay.client.open_socket().sendto(b"denied", (guest.floating_address, 9))
    with host.call(socket.socket, socket.AF_INET6, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("::", 9))
        with guest.call(socket.socket, socket.AF_INET6, socket.SOCK_DGRAM) as sender:
            sender.sendto(b"denied", ("fd00::1", 9))
        assert [is_received(item) for item in (*receivers, receiver)] == [False, False]


def test_guard_that_cannot_be_installed_is_reported_and_retried(overlay, monkeypatch):
    def fail_build(*arguments):
        raise NftablesError("nftables: Cannot allocate memory")

    host = overlay.hosts[0]
    with monkeypatch.context() as patch:
        patch.setattr(network_agent, "build_guard_commands", fail_build)
        host.switch_agent(host.prepare_agent(2))
        assert "would leave this node unfiltered" in "".join(host.query_problems())
        host.conductor.update_state()
        overlay.wait_until_applied()
    host.call(host.agent._schedule_audit, 0)
    block_until(lambda: host.query_problems() == ())


def test_rule_that_is_replaced_before_its_read_back_is_repaired(overlay, monkeypatch):
    host, guest = overlay.hosts[1], overlay.guests[2]
    name = f"{host.list_generations()[0]}guest_{guest.address}"
    record_expressions, listings = RulesetReader.record_expressions, []

    def replace_rule(reader, names):
        if name in names and not listings:
            command = ["nft", "-a", f"list chain inet hitless {name}"]
            listings.append(subprocess.check_output(command, text=True))  # In the host's thread.
            match = re.search(r'udp dport 7 accept (comment "\w+") # handle (\d+)', listings[0])
            rule = f"udp dport {DENIED_PORT} accept {match[1]}"
            subprocess.check_call(
                ["nft", f"replace rule inet hitless {name} handle {match[2]} {rule}"]
            )
        record_expressions(reader, names)

    monkeypatch.setattr(RulesetReader, "record_expressions", replace_rule)

    host.conductor.update_state(ports=(guest.build_port(guest.build_port().rules[1:], 2),))
    overlay.wait_until_applied()

    assert listings
    assert "udp dport 7 accept" in host.execute("nft", f"list chain inet hitless {name}")
