"""The inventory file's tables. An entry describes one node, or a range of like nodes."""

import ipaddress
import re
from collections.abc import Iterator
from typing import Annotated, ClassVar

import msgspec
from msgspec import Meta

from hitless.protocol.configuration import Strict
from hitless.rpc.peer import split_address
from hitless.server.config import ROLES, ExpiryTime, Hook, Role, Webhook
from hitless.server.signal_config import PrometheusConfig, SignalConfig, check_signals
from hitless_cloud.deployment.site import Node
from hitless_cloud.failover.config import check_parameters
from hitless_cloud.services.config import HypervisorConfig
from hitless_cloud.services.limits import MAX_MEMORY_MIB

MAX_RANGE_LENGTH = 65_536
# A node's name is also a TLS server name, a directory, and a word in HAProxy's configuration.
_NODE_NAME = re.compile(r"(?=.{1,63}\Z)[A-Za-z][\w-]*(\.[A-Za-z0-9][\w-]*)*", re.ASCII)
_IDENTIFIER = re.compile(r"[A-Za-z0-9][\w.-]{0,62}", re.ASCII)
_NAME_RANGE = re.compile(r"(.*)\[([0-9]{1,9}):([0-9]{1,9})\](.*)")
# Ansible gives these a meaning of its own.
_RESERVED_NAME = re.compile(r"all|ungrouped|localhost|hitless_(control|network|host|storage)")
_MAX_INTERFACE_LENGTH = 15
Bandwidth = Annotated[float, Meta(ge=0, le=1e9)]


def check_identifier(key: str, value: str, max_length: int = 63) -> None:
    if not _IDENTIFIER.fullmatch(value) or len(value) > max_length:
        raise ValueError(
            f"{key}={value!r} must be 1 to {max_length} ASCII letters, digits, _ . or -,"
            " and start with a letter or digit"
        )


def parse_address(key: str, value: str) -> ipaddress.IPv4Address:
    try:
        address = ipaddress.IPv4Address(value)
    except ValueError:
        raise ValueError(f"{key}={value!r} is not an IPv4 address, such as 10.1.0.10") from None
    if address.is_unspecified or address.is_loopback or address.is_multicast or address.is_reserved:
        raise ValueError(f"{key}={value!r} is not an address that other machines can reach")
    return address


def parse_network(key: str, value: str) -> ipaddress.IPv4Network:
    try:
        network = ipaddress.IPv4Network(value)
    except ValueError as error:
        raise ValueError(f"{key}={value!r} is not an IPv4 network: {error}") from None
    if str(network) != value:
        raise ValueError(f"{key}={value!r} needs a prefix length, such as 172.20.0.0/16")
    return network


def expand_names(key: str, pattern: str) -> list[str]:
    """The pattern host-[08:10] stands for host-08, host-09 and host-10."""
    names = [pattern]
    if match := _NAME_RANGE.fullmatch(pattern):
        prefix, first, last, suffix = match.groups()
        numbers = range(int(first), int(last) + 1)
        if not 0 < len(numbers) <= MAX_RANGE_LENGTH:
            raise ValueError(
                f"{key}={pattern!r} has {len(numbers)} names, expected 1 to {MAX_RANGE_LENGTH}"
            )
        names = [f"{prefix}{number:0{len(first)}}{suffix}" for number in numbers]
    for name in names:
        if not _NODE_NAME.fullmatch(name):
            raise ValueError(
                f"{key}={pattern!r} must be a host name of at most 63 ASCII letters, digits, _ . or"
                " -, that starts with a letter and has at most one range such as [0:19]"
            )
        if _RESERVED_NAME.fullmatch(name):
            raise ValueError(f"{key}={name!r} is reserved by Ansible")
    return names


class NodeEntry(Strict, frozen=True, kw_only=True):
    """In a range, each address is that of the first node, and the others follow it."""

    role: ClassVar[str]
    networks: ClassVar[tuple[str, ...]]
    name: str
    management: str

    def __post_init__(self) -> None:
        list(self.iterate_nodes())

    def iterate_nodes(self) -> Iterator[Node]:
        values = msgspec.structs.asdict(self)
        names = expand_names("name", values.pop("name"))
        first_addresses = {key: parse_address(key, values.pop(key)) for key in self.networks}
        for key, address in first_addresses.items():
            parse_address(f"the last {key} address", str(address + len(names) - 1))
        values.pop("server_name", None)
        for key, value in values.items():
            if key.endswith("_interface"):
                check_identifier(key, value, _MAX_INTERFACE_LENGTH)
            elif key in ("rack", "pool") or (key == "hardware_class" and value):
                check_identifier(key, value)
            elif key == "public_gateway":
                parse_address(key, value)
        for index, name in enumerate(names):
            addresses = {key: str(address + index) for key, address in first_addresses.items()}
            yield Node(name, self.role, addresses, **values)


class ControlEntry(NodeEntry, frozen=True, kw_only=True):
    role = "control"
    networks = ("management", "public")
    public: str
    server_name: str = ""  # Of `hitless server` on this node. By default NAME-server.
    hardware_class: str = ""

    def __post_init__(self) -> None:
        super().__post_init__()
        self.list_server_names()

    def list_server_names(self) -> dict[str, str]:
        names = expand_names("name", self.name)
        server_names = expand_names("server_name", self.server_name or f"{self.name}-server")
        if len(server_names) != len(names):
            raise ValueError(
                f"server_name={self.server_name!r} has {len(server_names)} names,"
                f" but name={self.name!r} has {len(names)}"
            )
        return dict(zip(names, server_names, strict=True))


class NetworkEntry(NodeEntry, frozen=True, kw_only=True):
    role = "network"
    networks = ("management", "tenant", "public", "tenant_health", "public_health")
    tenant: str
    public: str
    tenant_health: str  # Spare addresses, which the node holds while it can forward.
    public_health: str
    public_gateway: str
    tenant_interface: str = "tenant"
    public_interface: str = "public"
    hardware_class: str = ""


class HostEntry(NodeEntry, frozen=True, kw_only=True):
    role = "host"
    networks = ("management", "tenant", "migration")
    tenant: str
    migration: str
    rack: str
    memory_mib: Annotated[int, Meta(ge=1, le=1 << 40)]  # What guests may use.
    migration_mib_per_s: Annotated[float, Meta(gt=0, le=1e9)]
    rack_uplink_mib_per_s: Bandwidth = 0
    pool: str = "general"
    tenant_interface: str = "tenant"
    hardware_class: str = ""


class StorageEntry(NodeEntry, frozen=True, kw_only=True):
    role = "storage"
    networks = ("management", "storage")
    storage: str


class UserEntry(Strict, frozen=True):
    name: str
    role: str
    # Without it, the token is in NAME.token beside the inventory.
    token_sha256: Annotated[str, Meta(pattern=r"\A[0-9a-fA-F]{64}\Z")] | None = None
    expires_at: ExpiryTime | None = None

    def __post_init__(self) -> None:
        check_identifier("name", self.name)
        self.get_role()
        if self.name.lower() == "admin" and not self.token_sha256:
            raise ValueError(
                f"name={self.name!r} needs token_sha256, because admin.token is the tenant API's"
            )

    def get_role(self) -> Role:
        for role in ROLES:
            if role == self.role.lower():
                return role
        raise ValueError(f"role={self.role!r} is not one of {list(ROLES)}")


class DatabaseSettings(Strict, frozen=True):
    client_networks: tuple[str, ...] = ()  # By default, only the control nodes may log in.
    data_directory: Annotated[str, Meta(pattern=r"\A/")] | None = None
    parameters: dict[str, str | int | float] = {}

    def __post_init__(self) -> None:
        check_parameters(self.parameters)


class ServerSettings(Strict, frozen=True):
    hooks: tuple[Hook, ...] = ()
    webhooks: tuple[Webhook, ...] = ()
    prometheus: PrometheusConfig | None = None
    signals: tuple[SignalConfig, ...] = ()
    probe_memory_mib: Annotated[int, Meta(ge=0, le=MAX_MEMORY_MIB)] = 0

    def __post_init__(self) -> None:
        check_signals(self.signals, self.prometheus)


class Inventory(Strict, frozen=True):
    release: str | int  # That the cloud runs, and a new node starts with.
    private_network: str
    floating_network: str
    hypervisor: HypervisorConfig
    users: tuple[UserEntry, ...]
    control_nodes: tuple[ControlEntry, ...]
    network_nodes: tuple[NetworkEntry, ...]
    hosts: tuple[HostEntry, ...]
    storage_nodes: tuple[StorageEntry, ...] = ()
    storage_addresses: tuple[str, ...] = ()  # HOST:PORT of NBD servers that exist already.
    api_addresses: tuple[str, ...] = ()  # Of a load balancer in front of the control nodes.
    host_programs: tuple[str, ...] = ()  # Files that each host gets in /usr/local/bin.
    database: DatabaseSettings = DatabaseSettings()
    server: ServerSettings = ServerSettings()

    def __post_init__(self) -> None:
        check_identifier("release", str(self.release))
        for address in self.api_addresses:
            parse_address("api_addresses", address)
        for endpoint in self.storage_addresses:
            if not re.fullmatch(r"[^:]+:[0-9]{1,5}", endpoint):
                raise ValueError(f"storage_addresses={endpoint!r} is not ADDRESS:PORT")
            address, port = split_address(endpoint)
            parse_address("storage_addresses", address)
            if not 0 < port <= 0xFFFF:
                raise ValueError(f"storage_addresses={endpoint!r} needs a port from 1 to 65535")
        command, runtime = self.hypervisor.guest_command, self.hypervisor.runtime
        if not command or not command[0].startswith("/"):
            raise ValueError(f"hypervisor.guest_command={list(command)} needs an absolute path")
        if runtime not in ("process", "qemu"):
            raise ValueError(f"hypervisor.runtime={runtime!r} is neither 'process' nor 'qemu'")

    def list_nodes(self) -> list[Node]:
        entries = (*self.control_nodes, *self.network_nodes, *self.hosts, *self.storage_nodes)
        return [node for entry in entries for node in entry.iterate_nodes()]

    def list_server_names(self) -> dict[str, str]:
        """Return the name of each control node's server."""
        return {k: v for entry in self.control_nodes for k, v in entry.list_server_names().items()}
