"""The built-in cloud's configuration: one TOML file on each node, read by all its services."""

from typing import Annotated

from msgspec import Meta

from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import Strict
from hitless.rpc.tls import TlsConfig
from hitless_cloud.compat.membership import NodeDescription

CpuNumber = Annotated[int, Meta(ge=0, le=8191)]


class ConductorAddress(Strict, frozen=True):
    node: str
    address: str  # HOST:PORT


class ControlConfig(Strict, frozen=True):
    database: DatabaseConfig
    api_listen: str  # HOST:PORT; the API serves HTTPS to HAProxy with the node's certificate.
    conductor_listen: str
    admin_token_file: str
    storage_addresses: tuple[str, ...]  # HOST:PORT of the NBD servers that volumes are spread over.


class NetworkConfig(Strict, frozen=True):
    private_network: str  # CIDR of the guests' own addresses.
    floating_network: str  # CIDR of their public addresses; the same size.
    tunnel_interface: str  # Carries VXLAN, and has the node's tunnel_address.
    # Network nodes only. While the node can forward for every guest and is not being drained, it
    # holds node.health_address on tunnel_interface and public_health_address on public_interface.
    # Hosts and the upstream router ping these to choose their next hops.
    public_interface: str = ""
    public_health_address: str = ""
    public_gateway: str = ""


class HypervisorConfig(Strict, frozen=True):
    guest_command: tuple[str, ...]
    runtime: str = "process"
    # Separate sets keep guests from waiting behind real-time threads. With hundreds of hypervisors
    # on one machine that cuts the p99 round trip from 100 to 10 ms
    # (journal/measurements/cpu-scheduling.md). A host with one hypervisor seldom needs them, so by
    # default each process inherits its CPUs. Set them where guests saturate the CPUs.
    cpus: tuple[CpuNumber, ...] = ()
    guest_cpus: tuple[CpuNumber, ...] = ()


class CloudConfig(Strict, frozen=True):
    node: NodeDescription
    tls: TlsConfig
    conductors: tuple[ConductorAddress, ...]
    network: NetworkConfig
    control: ControlConfig | None = None
    hypervisor: HypervisorConfig | None = None
