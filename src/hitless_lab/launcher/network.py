"""The lab's links. Each is a veth pair between a node and the router.

The router is the lab's own network namespace. Every link is routed and has permanent neighbour
entries, so there is no broadcast, and the machine-wide limit on neighbour entries does not apply.
Migration links end at a rack's switch, which is a namespace with one uplink to the router. The
routers of several machines are joined by one VXLAN device, the trunk.
"""

import asyncio
import os
from collections.abc import Sequence
from pathlib import Path

from hitless_cloud.linux import libc
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_lab.description import FLOATING_NETWORK, LabDescription, LabNode
from hitless_lab.launcher import topology
from hitless_lab.launcher.commands import open_descriptor, run_program
from hitless_lab.launcher.control import LinkCut
from hitless_lab.scenario_values import Network

TRUNK = "trunk"
LOCAL_GATEWAY_TABLE = 100  # Routes of the floating network for packets that came over the trunk.
_TRUNK_PORT = 4790
_MTU = 9000
_ROUTER_MAC = "02:00:00:00:00:01"
_NODE_MAC = "02:00:00:00:00:02"
_UPLINK_GATEWAY = "10.0.255.254"
_QUEUE_LATENCY_MS = 5
_MIN_BURST_BYTES = 128 << 10  # Holds a whole GSO packet.
_DEFAULT_LINK_MIB_PER_S = 1192  # 10 GbE. What a slow host's ratio applies to, if it has no rate.
_UNLIMITED_MIB_PER_S = 50_000
_DRAW_MODULUS = 1_000_000
_DRAW_LIFETIME_MS = 1000  # Covers the streams that one attempt opens.
_FAILING_STREAM_BYTES = 64 << 10  # Past the handshakes, which the source would repeat.


def get_link_name(node: LabNode, network: Network) -> str:
    """Return the name of the router's end of the link."""
    return f"{network[:3]}-{node.name}"


def get_trunk_address(machine: int) -> str:
    return f"10.0.{machine >> 8}.{machine & 0xFF}"


def _get_trunk_mac(machine: int) -> str:
    return f"02:00:00:01:{machine >> 8:02x}:{machine & 0xFF:02x}"


def get_sysctls(*, forwards: bool) -> dict[str, int]:
    """Return the settings under /proc/sys of a namespace that has no link yet."""
    settings = {"net/ipv4/ip_forward": int(forwards), "net/ipv4/fib_multipath_hash_policy": 1}
    settings["net/ipv4/ip_early_demux"] = int(not forwards)  # A socket lookup for each packet.
    for scope in ("all", "default"):
        settings[f"net/ipv4/conf/{scope}/rp_filter"] = 0
        settings[f"net/ipv4/conf/{scope}/send_redirects"] = 0
    return settings


def _configure_router_sysctls() -> None:
    for name, value in get_sysctls(forwards=True).items():
        Path("/proc/sys", name).write_text(str(value))


def _enable_link(device: str, next_hop: str, mac: str) -> list[str]:
    return [
        f"link set {device} addrgenmode none",
        f"link set {device} up",
        f"neighbour replace {next_hop} lladdr {mac} dev {device} nud permanent",
    ]


def _add_veth(name: str, peer: str, peer_namespace: str, group: int = 0) -> str:
    return (
        f"link add {name} address {_ROUTER_MAC} mtu {_MTU} group {group} type veth "
        f"peer name {peer} address {_NODE_MAC} mtu {_MTU} netns {peer_namespace}"
    )


def format_shaper(device: str, mib_per_s: float) -> str:
    """Return the `tc` line that limits what `device` sends; 0 removes the limit."""
    if not mib_per_s:
        return f"qdisc replace dev {device} root pfifo"
    rate = round(mib_per_s * 2**20)
    burst = max(_MIN_BURST_BYTES, rate * _QUEUE_LATENCY_MS // 1000)
    options = f"rate {rate}bps burst {burst} latency {_QUEUE_LATENCY_MS}ms"
    return f"qdisc replace dev {device} root tbf {options}"


def list_node_commands(node: LabNode) -> list[str]:
    """Return the `ip` lines that a node runs on its own ends of its links."""
    lines = ["link set lo up"]
    for network, address in node.addresses.items():
        gateway = topology.get_gateway(network)
        lines += _enable_link(network, gateway, _ROUTER_MAC)
        lines += [
            f"address add {address} peer {gateway} dev {network}",
            f"route add {topology.NETWORKS[network]} via {gateway} src {address}",
        ]
        # Without this, a ping of a withdrawn health address would loop through the router.
        if health_address := topology.get_health_address(node, network):
            lines.append(f"route add blackhole {health_address}")
    if node.role in ("client", "control"):
        lines.append(f"route add {FLOATING_NETWORK} via {topology.get_gateway('public')}")
    if node.role == "client":
        lines.append(f"address add {topology.BALANCER_ADDRESS} dev lo")
    return lines


def _list_addresses(node: LabNode, network: Network) -> list[str]:
    return list(filter(None, (node.addresses[network], topology.get_health_address(node, network))))


async def create_trunk(description: LabDescription, lab_pid: int) -> None:
    """Create the trunk inside the lab. Its UDP socket stays in the caller's network namespace."""
    mac = _get_trunk_mac(description.machine)
    line = (
        f"link add {TRUNK} netns {lab_pid} address {mac} mtu {_MTU} type vxlan id 1 nolearning "
        f"local {description.machines[description.machine]} dstport {_TRUNK_PORT}"
    )
    await run_program("ip", "-batch", "-", lines=[line])


async def delete_interfaces(pid: int) -> None:
    """Delete those of the namespace of `pid` together: each alone takes two RCU grace periods."""
    rows = Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]
    names = {row.partition(":")[0].strip() for row in rows} - {"lo"}
    lines = [*(f"link set {name} group 1" for name in names), "link delete group 1"]
    await run_program("nsenter", f"--net=/proc/{pid}/ns/net", "ip", "-batch", "-", lines=lines)


async def _run_tc(pid: int, lines: list[str]) -> None:
    await run_program("nsenter", f"--net=/proc/{pid}/ns/net", "tc", "-batch", "-", lines=lines)


def _format_migration_failures(table: str, addresses: Sequence[str], ratio: float) -> list[str]:
    """Return a switch's rules that reset `ratio` of the copies that its hosts begin.

    The streams that one host opens to another within `_DRAW_LIFETIME_MS` share one draw.
    """
    pair, threshold = "ip saddr . ip daddr", round(ratio * _DRAW_MODULUS)
    pairs = f"type ipv4_addr . ipv4_addr; flags dynamic; timeout {_DRAW_LIFETIME_MS}ms;"
    return [
        f"table ip {table} {{",
        f"set affected {{ type ipv4_addr; elements = {{ {', '.join(addresses)} }}; }}",
        *(f"set {name} {{ {pairs} }}" for name in ("drawn", "failing")),
        "chain draw {",
        f"{pair} != @drawn numgen random mod {_DRAW_MODULUS} offset 1 <= {threshold}"
        f" add @failing {{ {pair} }}",
        f"add @drawn {{ {pair} }}",
        f"{pair} @failing ct mark set 1",
        "}",
        "chain forward { type filter hook forward priority 0;",
        *(
            f'iifname != "uplink" tcp flags syn / syn,ack ip {end} @affected goto draw'
            for end in ("saddr", "daddr")
        ),
        f"ct mark 1 ct bytes > {_FAILING_STREAM_BYTES} reject with tcp reset",
        "}",
        "}",
    ]


class Fabric:
    """The router and the rack switches. It is used from the router's network namespace."""

    def __init__(self, description: LabDescription) -> None:
        self._description = description
        self._switches: dict[str, str] = {}  # Rack to the path of its network namespace.
        self._switch_lock = asyncio.Lock()

    async def configure_router(self) -> None:
        _configure_router_sysctls()
        lines = ["link set lo up", "route add blackhole default"]
        addresses = [topology.get_gateway(name) for name in topology.NETWORKS]
        addresses.append(topology.get_router_address(self._description.machine))
        lines += [f"address add {address} dev lo" for address in addresses]
        await run_program("ip", "-batch", "-", lines=lines)
        private = [str(value) for name, value in topology.NETWORKS.items() if name != "public"]
        rules = [
            "table ip isolation { chain forward { type filter hook forward priority 0;",
            f'iifname "pub-*" ip daddr {{ {", ".join(private)} }} drop; }}; }}',
        ]
        await run_program("nft", "-f", "-", lines=rules)
        if self._description.machines:
            await self._configure_trunk()

    async def _configure_trunk(self) -> None:
        description = self._description
        lines = [f"rule add iif {TRUNK} to {FLOATING_NETWORK} lookup {LOCAL_GATEWAY_TABLE}"]
        lines.append(f"route add blackhole default table {LOCAL_GATEWAY_TABLE}")
        entries = []
        for machine, address in enumerate(description.machines):
            if machine != description.machine:
                lines += _enable_link(TRUNK, get_trunk_address(machine), _get_trunk_mac(machine))
                next_hop = f"via {get_trunk_address(machine)} dev {TRUNK} onlink"
                lines.append(f"route add {topology.get_router_address(machine)} {next_hop}")
                entries.append(f"fdb add {_get_trunk_mac(machine)} dev {TRUNK} dst {address}")
        lines += [
            f"route add {address} via {get_trunk_address(node.machine)} dev {TRUNK} onlink"
            for node in description.nodes
            if node.machine != description.machine
            for network in node.addresses
            for address in _list_addresses(node, network)
        ]
        await run_program("ip", "-batch", "-", lines=lines)
        await run_program("bridge", "-batch", "-", lines=entries)

    async def connect_node(self, node: LabNode, pid: int) -> None:
        """Create the links into the network namespace of the process `pid`."""
        router_lines = []
        for network, address in node.addresses.items():
            name = get_link_name(node, network)
            lines = [_add_veth(name, network, str(pid), topology.get_node_number(node))]
            lines += _enable_link(name, address, _NODE_MAC)
            lines += [
                f"route replace {destination} via {address} dev {name} onlink"
                for destination in _list_addresses(node, network)
            ]
            if network == "migration" and node.host:
                rack = node.host.rack
                await self._create_switch(rack)
                await self._run_on_switch(rack, "ip", lines)
                shaper = format_shaper(name, node.host.migration_mib_per_s)
                await self._run_on_switch(rack, "tc", [shaper])
                await _run_tc(pid, [format_shaper(network, node.host.migration_mib_per_s)])
                lines = [f"route replace {address} via {_UPLINK_GATEWAY} dev {rack} onlink"]
            router_lines += lines
        await run_program("ip", "-batch", "-", lines=router_lines)

    async def set_links_down(self, node: LabNode) -> None:
        """Drop everything that the node sends from now on."""
        await self._run_on_links(node, f"link set group {topology.get_node_number(node)} down")

    async def disconnect_node(self, node: LabNode) -> None:
        await self._run_on_links(node, f"link delete group {topology.get_node_number(node)}")

    async def _run_on_links(self, node: LabNode, line: str) -> None:
        await run_program("ip", "-batch", "-", lines=[line])
        if node.host:
            await self._run_on_switch(node.host.rack, "ip", [line])

    async def cut_link(self, node: LabNode, cut: LinkCut) -> None:
        """Drop packets. Those of the clients pass, so that they can observe the node."""
        name = get_link_name(node, cut.network)
        clients = ", ".join(
            n.addresses["management"] for n in self._description.get_nodes("client")
        )
        chains = []
        for direction, hook, interface, peer_address, peer_port in (
            ("outbound", "prerouting", "iifname", "ip daddr", "tcp dport"),
            ("inbound", "postrouting", "oifname", "ip saddr", "tcp sport"),
        ):
            # The kernel cannot reject a packet after routing it.
            hook, verdict = ("forward", "reject with tcp reset") if cut.reset else (hook, "drop")
            rule = f'{hook} priority 0; {interface} "{name}" {peer_address} != {{ {clients} }}'
            if cut.server:
                rule += f" {peer_address} {cut.server[0]} {peer_port} {cut.server[1]}"
            if bytes_per_s := round(cut.mib_per_s * 2**20):
                rule += f" limit rate over {bytes_per_s} bytes/second burst {_MTU} bytes"
            if cut.direction in ("both", direction):
                chains.append(f"chain {direction} {{ type filter hook {rule} {verdict}; }}")
        lines = [f"table ip cut-{cut.cut_id}-{name} {{", *chains, "}"]
        await self._run_nft(node, cut.network, lines)

    async def restore_link(self, node: LabNode, cut: LinkCut) -> None:
        line = f"delete table ip cut-{cut.cut_id}-{get_link_name(node, cut.network)}"
        await self._run_nft(node, cut.network, [line])

    async def _run_nft(self, node: LabNode, network: Network, lines: list[str]) -> None:
        """Run `lines` in the namespace where the node's link to `network` ends."""
        rack = node.host.rack if node.host and network == "migration" else None
        prefix = ("nsenter", f"--net={self._switches[rack]}") if rack else ()
        await run_program(*prefix, "nft", "-f", "-", lines=lines)

    async def scale_links(self, node: LabNode, pid: int, speed_ratio: float) -> None:
        """Limit each link of a host to `speed_ratio` of its migration rate; 1 restores them.

        Only the first call drops packets, since the later ones change each qdisc in place.
        """
        assert node.host is not None
        rates = dict.fromkeys(node.addresses, float(_UNLIMITED_MIB_PER_S))
        rates["migration"] = node.host.migration_mib_per_s or _UNLIMITED_MIB_PER_S
        if speed_ratio < 1:
            rate = (node.host.migration_mib_per_s or _DEFAULT_LINK_MIB_PER_S) * speed_ratio
            rates = dict.fromkeys(rates, rate)
        await _run_tc(pid, [format_shaper(name, rate) for name, rate in rates.items()])
        lines = {name: format_shaper(get_link_name(node, name), rates[name]) for name in rates}
        await self._run_on_switch(node.host.rack, "tc", [lines.pop("migration")])
        await run_program("tc", "-batch", "-", lines=lines.values())

    async def fail_migrations(self, fault_id: str, addresses: Sequence[str], ratio: float) -> None:
        """Reset `ratio` of the copies from this machine that have an end in `addresses`."""
        lines = _format_migration_failures(f"failures-{fault_id}", addresses, ratio)
        await self._run_nft_on_switches(lines)

    async def restore_migrations(self, fault_id: str) -> None:
        table = f"table ip failures-{fault_id}"  # A switch that is newer than the fault has none.
        await self._run_nft_on_switches([f"add {table}", f"delete {table}"])

    async def _run_nft_on_switches(self, lines: list[str]) -> None:
        await asyncio.gather(
            *(
                run_program("nsenter", f"--net={path}", "nft", "-f", "-", lines=lines)
                for path in self._switches.values()
            )
        )

    async def set_rack_uplink(self, rack: str, mib_per_s: float) -> None:
        await run_program("tc", "-batch", "-", lines=[format_shaper(rack, mib_per_s)])
        await self._run_on_switch(rack, "tc", [format_shaper("uplink", mib_per_s)])

    async def _create_switch(self, rack: str) -> None:
        async with self._switch_lock:
            if rack in self._switches:
                return
            with open_descriptor("/proc/self/ns/net") as router, enter_network_namespace(router):
                libc.unshare(libc.CLONE_NEWNET)
                _configure_router_sysctls()
                descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            self._switches[rack] = f"/proc/{os.getpid()}/fd/{descriptor}"
            lines = [_add_veth(rack, "uplink", self._switches[rack])]
            lines += _enable_link(rack, _UPLINK_GATEWAY, _NODE_MAC)
            await run_program("ip", "-batch", "-", lines=lines)
            lines = ["link set lo up", *_enable_link("uplink", _UPLINK_GATEWAY, _ROUTER_MAC)]
            lines.append(f"route add default via {_UPLINK_GATEWAY} dev uplink onlink")
            await self._run_on_switch(rack, "ip", lines)
            if mib_per_s := self._description.scenario.migration.rack_uplink_mib_per_s:
                await self.set_rack_uplink(rack, mib_per_s)

    async def _run_on_switch(self, rack: str, program: str, lines: list[str]) -> None:
        namespace = f"--net={self._switches[rack]}"
        await run_program("nsenter", namespace, program, "-batch", "-", lines=lines)
