"""The built-in cloud's configuration: one TOML file on each node, read by all its services."""

from typing import Annotated

from msgspec import Meta

from hitless.compat.membership import NodeDescription
from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import Strict
from hitless.rpc.tls import TlsConfig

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
    cpus: tuple[CpuNumber, ...] = ()  # Of the hypervisor and its guests. Default: the node agent's.
    # Guests get the forwarder's priority. On a crowded machine this cuts the p99 round trip from
    # 100 to 5 ms (journal/cpu-scheduling.md). It is off because a guest that spins then holds a CPU
    # against the host's services; turn it on only for trusted guests.
    real_time_guests: bool = False

    def __post_init__(self) -> None:
        if self.real_time_guests and self.runtime != "process":
            raise ValueError(f"real_time_guests is not supported with runtime={self.runtime!r}")


class CloudConfig(Strict, frozen=True):
    node: NodeDescription
    tls: TlsConfig
    conductors: tuple[ConductorAddress, ...]
    network: NetworkConfig
    control: ControlConfig | None = None
    hypervisor: HypervisorConfig | None = None
