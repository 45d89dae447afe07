"""A serving network agent repairs all that it configures. An idle one changes nothing."""

import contextlib
import shlex
import time

import msgspec
import pytest

from hitless_cloud.linux import routes
from hitless_cloud.services.network import agent as network_agent
from hitless_cloud.services.network import host as host_agent
from tests.agents.overlay import DENIED_PORT, is_received, list_paths
from tests.agents.support import Conductor
from tests.support.waiting import block_until

MAX_REPAIR_S = 2
SHARED_DAMAGE = [
    "ip rule delete priority 100",
    "ip rule delete priority 101",
    "ip rule add priority 50 iif overlay lookup 101",
    "ip route flush table 100",
    "ip route add blackhole 10.128.0.0/24 table 100",
    "ip route prepend blackhole 10.128.0.2 table 100",
    "ip neighbour delete 169.254.100.1 dev overlay",
    "ip neighbour replace 169.254.100.1 dev overlay lladdr 02:00:00:00:00:09",
    "ip link set overlay down",
    "ip link set overlay mtu 1200",
    "ip link set overlay address 02:00:00:00:00:09",
    "ip link delete overlay",
    "ip link delete overlay; ip link add overlay up type vxlan external dstport 4790",
    "echo 0 >/proc/sys/net/ipv4/ip_forward",
    "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter",
    "echo 0 >/proc/sys/net/ipv4/conf/overlay/forwarding",
    "nft flush ruleset",
    "nft insert rule inet hitless dispatch accept",
    "nft 'add table inet hitless { flags dormant; }'",
]
HOST_DAMAGE = [
    "ip route flush table 101",
    "ip route add blackhole 192.0.2.0/24 table 101",
    "ip link set vm0a800002 down; ip link set vm0a800002 up",
    "echo 0 >/proc/sys/net/ipv4/conf/vm0a800002/forwarding",
    "nft flush set inet hitless PREFIXsenders",
]
GATEWAY_DAMAGE = [
    "ip rule delete priority 102",
    "ip link set public down; ip link set public up",
    "ip address delete 192.0.2.111/32 dev public",
    "ip address delete 172.16.0.111/32 dev tunnel",
    "echo 0 >/proc/sys/net/ipv4/conf/public/forwarding",
    "nft flush table ip hitless_icmp",
    "nft delete table ip hitless_icmp",
    "nft 'add table ip hitless_icmp { flags dormant; }'",
    *(
        f"nft {shlex.quote(command.replace('MAP', 'inet hitless PREFIXinbound'))}"
        for command in (
            "delete element MAP { 100.64.0.2 }",
            "delete element MAP { 100.64.0.2 }; add element MAP { 100.64.0.2 : 10.128.0.9 }",
            "add element MAP { 100.64.9.9 : 10.128.9.9 }",
            "add element MAP { * : 10.128.0.2 }",
            "flush map MAP",
        )
    ),
]


@pytest.fixture(autouse=True)
def disable_periodic_audit(monkeypatch):
    monkeypatch.setattr(network_agent, "AUDIT_INTERVAL_S", 600)


@contextlib.contextmanager
def suspend_repairs(node):
    def replace_methods():
        agent._apply = agent._write_health_addresses = lambda *arguments: None

    agent = node.agent
    node.call(replace_methods)
    if writer := getattr(agent, "_writer", None):  # A gateway's renewal may be in progress.
        writer.submit(lambda: None).result()
    yield
    del agent._apply, agent._write_health_addresses


def read_live_state(node):
    commands = "ip rule; ip route list table all; ip neighbour list nud permanent; ip -d link"
    commands += "; grep -r . /proc/sys/net/ipv4/conf; nft list ruleset ip"
    return node.execute("sh", "-c", commands + "; nft list chain inet hitless dispatch 2>&1 || :")


@pytest.mark.parametrize("role", ["host", "network"])
@pytest.mark.timed
def test_query_reports_each_damage_and_the_agent_repairs_it(overlay, role):
    node = overlay.hosts[0] if role == "host" else overlay.gateways[0]
    overlay.route_through(11)
    for damage in SHARED_DAMAGE + (HOST_DAMAGE if role == "host" else GATEWAY_DAMAGE):
        block_until(lambda: len(node.list_generations()) == 1)
        command = damage.replace("PREFIX", node.list_generations()[0])
        with suspend_repairs(node):
            node.execute("sh", "-c", command)
            assert node.query_problems() != (), damage
        node.call(node.agent._apply, "everything")
        block_until(lambda: node.query_problems() == ())

        # This time only the kernel's notification or its commit count can start the repair.
        block_until(lambda: len(node.list_generations()) == 1)
        time.sleep(0.2)
        node.execute("sh", "-c", damage.replace("PREFIX", node.list_generations()[0]))
        block_until(lambda: node.query_problems() == (), MAX_REPAIR_S)
        for source, address in list_paths(overlay):
            assert source.is_answered(address, timeout_s=5, payload=bytes(1400)), damage
        assert not overlay.client.is_answered("100.64.0.2", DENIED_PORT, timeout_s=0.02), damage


def test_another_table_with_the_same_names_is_no_damage(overlay):
    gateway = overlay.gateways[0]
    name = f"{gateway.list_generations()[0]}inbound"
    gateway.execute("nft", f"add table inet other; add set inet other {name} {{ type mark; }}")
    gateway.execute("nft", "add chain inet other dispatch")
    generations = gateway.list_generations()
    gateway.assert_no_problems()
    assert gateway.list_generations() == generations


@pytest.mark.timed
def test_settings_are_repaired_without_a_conductor(overlay):
    host = overlay.hosts[0]
    host.switch_agent(host.prepare_agent(1, Conductor()))
    host.configure("rule delete priority 100", "rule delete priority 101", "route flush table 101")
    block_until(lambda: overlay.client.is_answered("100.64.0.2"), MAX_REPAIR_S)


def test_policy_rules_have_the_protocol_that_networkd_leaves_alone(overlay):
    for node in overlay.nodes:
        rules = [line for line in node.execute("ip", "-d", "rule").splitlines() if "up 10" in line]
        assert len(rules) >= 2
        assert all("proto kernel" in line for line in rules)


def test_query_names_a_kernel_that_omits_the_realm(overlay, monkeypatch):
    monkeypatch.setattr(
        "hitless_cloud.services.network.settings.add_policy_rule",
        lambda netlink, rule: routes.add_policy_rule(netlink, rule._replace(realm=0)),
    )
    overlay.hosts[0].configure("rule delete priority 100")
    block_until(lambda: "CONFIG_IP_ROUTE_CLASSID" in "".join(overlay.hosts[0].query_problems()))
    assert overlay.client.is_answered("100.64.0.2", timeout_s=5)


@pytest.mark.parametrize("role", ["host", "network"])
def test_idle_successor_with_other_settings_changes_nothing(overlay, role, monkeypatch):
    node = overlay.hosts[0] if role == "host" else overlay.gateways[0]
    node.stop_agent()  # It would repair the changes.
    node.configure("address flush dynamic")  # The health addresses would expire meanwhile.
    node.execute("sh", "-c", "echo 1 >/proc/sys/net/ipv4/conf/all/send_redirects")
    path = node.files.directory / "cloud.toml"
    path.write_text(path.read_text().replace('"192.0.2.1"', '"192.0.2.99"'))
    monkeypatch.setattr(host_agent.HostNetworkAgent, "peer_mac", bytes.fromhex("020000000009"))
    # The kernel adds a route when it has confirmed a link-local IPv6 address.
    block_until(lambda: not node.execute("ip", "-6", "address", "list", "tentative"))
    expected = read_live_state(node)

    conductor = Conductor()
    successor = node.prepare_agent(2, conductor)  # It retries while it has no desired state.
    conductor.state = msgspec.structs.replace(node.conductor.state)
    block_until(lambda: len(node.list_generations()) == 2)
    time.sleep(0.3)
    assert read_live_state(node) == expected

    node.switch_agent(successor)
    assert read_live_state(node) != expected


@pytest.mark.parametrize("damage", ["flush ruleset", "add table inet hitless { flags dormant; }"])
@pytest.mark.timed
def test_host_without_its_table_denies_everything_until_the_repair(overlay, damage):
    host, guest = overlay.hosts[0], overlay.guests[0]
    receivers = [guest.open_socket(address=("", 9)), host.open_socket(address=("", 9))]
    block_until(lambda: "netfilter_sockets" in host.agent.context.descriptors)
    host.stop_agent()
    host.execute("nft", damage)
    overlay.client.open_socket().sendto(b"denied", (guest.floating_address, 9))
    guest.open_socket().sendto(b"denied", (host.tunnel_address, 9))
    assert [is_received(receiver) for receiver in receivers] == [False, False]

    host.switch_agent(host.prepare_agent(1))
    block_until(lambda: overlay.client.is_answered(guest.floating_address), MAX_REPAIR_S)
