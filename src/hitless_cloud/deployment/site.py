"""Derives each daemon's configuration from a cloud's nodes and addresses."""

from pathlib import Path

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.protocol.configuration import HaproxyConfig, NodeConfig
from hitless.rpc.tls import TlsConfig
from hitless.server.config import ServerConfig, User
from hitless_cloud.compat.membership import NodeDescription
from hitless_cloud.deployment import ports
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.failover.config import AgentConfig
from hitless_cloud.services.config import (
    CloudConfig,
    ConductorAddress,
    ControlConfig,
    HypervisorConfig,
    NetworkConfig,
)

CLOUD_DATABASE = "cloud"  # Each database has an owner of the same name.
JOURNAL_DATABASE = "journal"


class Node(msgspec.Struct, frozen=True):
    name: str
    role: str
    # By network: management, tenant, migration, storage and public. A network node also has
    # tenant_health and public_health.
    addresses: dict[str, str]
    tenant_interface: str = "tenant"
    public_interface: str = ""
    public_gateway: str = ""
    rack: str = ""
    pool: str = ""
    memory_mib: int = 0
    migration_mib_per_s: float = 0
    rack_uplink_mib_per_s: float = 0
    hardware_class: str = ""

    def format_endpoint(self, port: int, network: str = "management") -> str:
        return f"{self.addresses[network]}:{port}"

    def format_server_url(self) -> str:
        return f"https://{self.format_endpoint(ports.SERVER_PORT)}"


class Site(msgspec.Struct, frozen=True):
    """It names no host and no network node, so adding one changes no other node's files."""

    control_nodes: tuple[Node, ...]
    private_network: str
    floating_network: str
    storage_addresses: tuple[str, ...]

    def describe_database(self, name: str, password_file: str, authority: str) -> DatabaseConfig:
        addresses = tuple(self._list_endpoints(ports.POSTGRES_PORT).values())
        return DatabaseConfig(addresses, name, name, password_file, authority)

    def describe_control(
        self, node: Node, database: DatabaseConfig, admin_token_file: str
    ) -> ControlConfig:
        return ControlConfig(
            database=database,
            api_listen=node.format_endpoint(ports.API_PORT),
            conductor_listen=node.format_endpoint(ports.CONDUCTOR_PORT),
            admin_token_file=admin_token_file,
            storage_addresses=self.storage_addresses,
        )

    def describe_cloud(
        self,
        node: Node,
        tls: TlsConfig,
        control: ControlConfig | None = None,
        hypervisor: HypervisorConfig | None = None,
    ) -> CloudConfig:
        networks = NetworkConfig(
            self.private_network,
            self.floating_network,
            tunnel_interface=node.tenant_interface,
            public_interface=node.public_interface,
            public_health_address=node.addresses.get("public_health", ""),
            public_gateway=node.public_gateway,
        )
        endpoints = self._list_endpoints(ports.CONDUCTOR_PORT)
        conductors = tuple(ConductorAddress(*item) for item in endpoints.items())
        return CloudConfig(_describe_member(node), tls, conductors, networks, control, hypervisor)

    def describe_database_agent(
        self, node: Node, directory: Path, client_networks: tuple[str, ...]
    ) -> AgentConfig:
        return AgentConfig(
            name=node.name,
            members={peer.name: peer.addresses["management"] for peer in self.control_nodes},
            tls=describe_tls(directory),
            replication_password_file=str(directory / "replication.password"),
            client_networks=client_networks,
            port=ports.DATABASE_AGENT_PORT,
            postgres_port=ports.POSTGRES_PORT,
            parameters={"shared_buffers": "512MB"},
        )

    def describe_server(
        self,
        node: Node,
        directory: Path,
        tls: TlsConfig,
        *,
        cloud: DatabaseConfig,
        journal: DatabaseConfig,
        users: tuple[User, ...],
    ) -> ServerConfig:
        driver = BuiltinConfig(
            kind="builtin",
            database=cloud,
            api_health_url=f"https://{node.addresses['public']}/health/database",
            database_agents=self._list_endpoints(ports.DATABASE_AGENT_PORT),
        )
        return ServerConfig(
            name=node.name,
            listen=node.format_endpoint(ports.SERVER_PORT),
            url=node.format_server_url(),
            tls=tls,
            journal=journal,
            release_key=str(directory / "release.pub"),
            bundle_directory=str(directory / "bundles"),
            users=users,
            driver=msgspec.to_builtins(driver),
        )

    def _list_endpoints(self, port: int) -> dict[str, str]:
        return {node.name: node.format_endpoint(port) for node in self.control_nodes}


def describe_tls(directory: Path) -> TlsConfig:
    return TlsConfig(*(f"{directory}/{name}" for name in ("authority.crt", "node.crt", "node.key")))


def describe_node_agent(node: Node, directory: Path, tls: TlsConfig) -> NodeConfig:
    haproxy = HaproxyConfig(ports.PROXY_ADMIN_SOCKET, f"{directory}/haproxy.pem")
    return NodeConfig(
        name=node.name,
        role=node.role,
        listen=node.format_endpoint(ports.NODE_AGENT_PORT),
        tls=tls,
        release_key=f"{directory}/release.pub",
        initial_bundle=f"{directory}/initial.bundle",
        service_config=f"{directory}/cloud.toml",
        hardware_class=node.hardware_class or msgspec.UNSET,
        haproxy=haproxy if node.role == "control" else msgspec.UNSET,
    )


def _describe_member(node: Node) -> NodeDescription:
    is_host = node.role == "host"
    return NodeDescription(
        node.name,
        node.role,
        node.format_endpoint(ports.NODE_AGENT_PORT),
        rack=node.rack,
        pool=node.pool,
        memory_mib=node.memory_mib,
        tunnel_address=node.addresses.get("tenant", ""),
        health_address=node.addresses.get("tenant_health", ""),
        migration_address=node.format_endpoint(ports.MIGRATION_PORT, "migration")
        if is_host
        else "",
        migration_mib_per_s=node.migration_mib_per_s,
        rack_uplink_mib_per_s=node.rack_uplink_mib_per_s,
    )
