"""Describes a lab, and writes the certificates and configuration files of its nodes."""

import hashlib
import importlib.metadata
import os
from pathlib import Path

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.linux.files import write_file
from hitless.node.certificates import issue_certificate, write_credential
from hitless.protocol.configuration import NodeConfig
from hitless.rpc.tls import ORCHESTRATOR_ROLE, TlsConfig
from hitless.server.config import ClientConfig, OperatorConfig, ServerConfig, User
from hitless_cloud.compat.membership import NodeDescription
from hitless_cloud.driver.config import BuiltinConfig
from hitless_cloud.services.config import (
    CloudConfig,
    ConductorAddress,
    ControlConfig,
    NetworkConfig,
)
from hitless_lab import description as constants
from hitless_lab.description import LabDescription, LabNode, LabTenant
from hitless_lab.guest.program import describe_hypervisor, install_guest_files
from hitless_lab.launcher import (
    bundles,
    clock,
    database,
    disks,
    installations,
    network,
    proxy,
    storage,
    topology,
)
from hitless_lab.launcher.credentials import LabCredentials
from hitless_lab.launcher.node_init import BOOT_FILE, BOOT_ID_FILE
from hitless_lab.launcher.units import BootFile, Unit, compute_serving_nice, count_cpus, select_cpus
from hitless_lab.layout import Layout
from hitless_lab.scenario import Scenario
from hitless_lab.scenario_values import Release

NODE_AGENT_WATCHDOG_S = 30
_MAX_POOL_SIZE = 10


def describe_lab(
    scenario: Scenario,
    layout: Layout,
    directory: Path,
    credentials: LabCredentials,
    machines: tuple[str, ...],
    machine: int,
) -> LabDescription:
    nodes = topology.plan_nodes(scenario, layout, directory, max(1, len(machines)))
    control_nodes = [node for node in nodes if node.role == "control"]
    tenant_ids = [f"tenant-{index}" for index in range(scenario.api.tenant_count)]
    return LabDescription(
        directory=str(directory),
        scenario=scenario,
        nodes=nodes,
        api_url=f"https://{topology.BALANCER_ADDRESS}",
        authority=str(directory / "authority.crt"),
        admin_token=credentials.derive_token("admin"),
        server_urls=tuple(_get_server_url(node) for node in control_nodes),
        operator_token=credentials.derive_token("operator"),
        operator_config=str(directory / "operator.toml"),
        database=_describe_database(control_nodes, directory, database.CLOUD_DATABASE),
        bundle_directory=str(directory / "bundles"),
        release_key=str(directory / "release.pub"),
        machines=machines,
        machine=machine,
        tenants=tuple(LabTenant(name, credentials.derive_token(name)) for name in tenant_ids),
    )


def _format_endpoint(node: LabNode, port: int) -> str:
    return f"{node.addresses['management']}:{port}"


def _get_server_url(node: LabNode) -> str:
    return f"https://{_format_endpoint(node, constants.SERVER_PORT)}"


def _describe_database(control_nodes: list[LabNode], directory: Path, name: str) -> DatabaseConfig:
    return DatabaseConfig(
        addresses=tuple(_format_endpoint(node, constants.POSTGRES_PORT) for node in control_nodes),
        name=name,
        user=name,
        password_file=_get_token_path(directory, name),
        authority=str(directory / "authority.crt"),
        # On a small machine, more connections only add backends that start during each burst.
        pool_size=min(_MAX_POOL_SIZE, count_cpus() + 1),
    )


def _get_token_path(directory: Path, purpose: str) -> str:
    return str(directory / f"{purpose}.token")


def _write_tokens(credentials: LabCredentials, directory: Path, *purposes: str) -> None:
    for purpose in purposes:
        token = credentials.derive_token(purpose).encode()
        write_file(Path(_get_token_path(directory, purpose)), token, sync=False)


def _write_toml(path: Path, config: msgspec.Struct) -> str:
    document = msgspec.to_builtins(config)
    path.write_bytes(msgspec.toml.encode({k: v for k, v in document.items() if v is not None}))
    return str(path)


def configure_clients(description: LabDescription, credentials: LabCredentials) -> None:
    """Write the files that programs in `lab exec` use."""
    directory = Path(description.directory)
    Path(description.authority).write_bytes(credentials.authority.certificate)
    Path(description.release_key).write_bytes(credentials.release_keys.public)
    _write_tokens(credentials, directory, "operator", "viewer", database.CLOUD_DATABASE)
    token_path = _get_token_path(directory, "operator")
    client = ClientConfig(description.server_urls, description.authority, token_path)
    _write_toml(Path(description.operator_config), OperatorConfig(client=client))


def configure_node(
    description: LabDescription, credentials: LabCredentials, node: LabNode, release: Release
) -> None:
    """Write everything that `node` needs to boot on `release`."""
    for directory in (node.config_directory, node.disk_directory, node.log_directory):
        directory.mkdir(parents=True, exist_ok=True)
    (node.config_directory / "authority.crt").write_bytes(credentials.authority.certificate)
    network_path = node.config_directory / "network.batch"
    network_path.write_text("\n".join(network.list_node_commands(node)) + "\n")
    commands: list[tuple[str, ...]] = [("ip", "-batch", str(network_path))]
    if node.host:
        shaper = network.format_shaper("migration", node.host.migration_mib_per_s)
        commands.append(("tc", *shaper.split()))
    libraries = clock.install_clock_skew(description, node)
    libraries += disks.install_sync_queue(description, node)
    environment = {"LD_PRELOAD": ":".join(libraries)} if libraries else {}
    if node.role == "client":
        units = [proxy.configure_balancer(description, node, environment)]
    elif node.role == "storage":
        commands.append(storage.BOOT_COMMAND)
        units = storage.configure_nbd_servers(description, node)
    else:
        commands.append(
            (bundles.KERNEL_TOOL_PATH, "load", description.scenario.upgrade.get_kernel(release))
        )
        if description.scenario.fleet.own_installations:
            installations.install_version(node, importlib.metadata.version("hitless"))
        tls = _issue_node_certificate(credentials, node, "node", node.role)
        units = [_configure_node_agent(description, node, tls, release)]
        if node.role == "control":
            commands.append(database.BOOT_COMMAND)
            units += [
                database.configure_agent(description, credentials, node),
                proxy.configure_api_proxy(description, node, tls, environment),
                _configure_server(description, credentials, node),
            ]
    sysctls = network.get_sysctls(forwards=node.role in ("network", "host"))
    host_count = len(description.get_local_nodes("host"))
    boot = BootFile(
        node.name,
        compute_serving_nice(host_count),
        node.role == "control",
        select_cpus(node.role, host_count),
        environment,
        sysctls,
        commands,
        units,
    )
    Path(node.directory, BOOT_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(boot)))


def _issue_node_certificate(
    credentials: LabCredentials, node: LabNode, stem: str, role: str
) -> TlsConfig:
    addresses = list(node.addresses.values())
    if role == "control":
        addresses.append(topology.BALANCER_ADDRESS)
    authority = credentials.authority
    credential = issue_certificate(authority, node.name, role, addresses)
    return write_credential(node.config_directory, stem, credential, authority.certificate)


def _configure_node_agent(
    description: LabDescription, node: LabNode, tls: TlsConfig, release: Release
) -> Unit:
    directory = node.config_directory
    os.link(bundles.get_bundle_path(description, release), directory / "initial.bundle")
    os.link(description.release_key, directory / "release.pub")
    tool_path = directory / Path(bundles.KERNEL_TOOL_PATH).name
    write_file(tool_path, bundles.KERNEL_TOOL.encode(), mode=0o755, sync=False)
    if node.host:
        runtime = description.scenario.guests.runtime
        install_guest_files(runtime, Path(description.directory), directory)
    config = NodeConfig(
        name=node.name,
        role=node.role,
        listen=_format_endpoint(node, constants.NODE_AGENT_PORT),
        tls=tls,
        release_key=str(directory / "release.pub"),
        initial_bundle=str(directory / "initial.bundle"),
        service_config=_write_toml(
            directory / "cloud.toml", _describe_cloud(description, node, tls)
        ),
        state_directory=str(node.state_directory),
        boot_id_file=BOOT_ID_FILE,
        variables={bundles.KERNEL_TOOL_VARIABLE: bundles.KERNEL_TOOL_PATH},
        hardware_class=description.scenario.fleet.get_hardware_class(node.name) or msgspec.UNSET,
    )
    config_path = _write_toml(directory / "node.toml", config)
    command = (*installations.get_command(description), "node", "serve", "--config", config_path)
    return Unit("node_agent", command, {"SSLKEYLOGFILE": str(node.key_log)}, NODE_AGENT_WATCHDOG_S)


def _describe_node(description: LabDescription, node: LabNode) -> NodeDescription:
    result = NodeDescription(
        node.name, node.role, _format_endpoint(node, constants.NODE_AGENT_PORT)
    )
    if tunnel_address := node.addresses.get("tenant"):
        health_address = topology.get_health_address(node, "tenant")
        result = msgspec.structs.replace(
            result, tunnel_address=tunnel_address, health_address=health_address
        )
    if node.host:
        result = msgspec.structs.replace(
            result,
            rack=node.host.rack,
            pool=node.host.pool,
            memory_mib=node.host.memory_mib,
            migration_address=f"{node.addresses['migration']}:{constants.MIGRATION_PORT}",
            migration_mib_per_s=node.host.migration_mib_per_s,
            rack_uplink_mib_per_s=description.scenario.migration.rack_uplink_mib_per_s,
        )
    return result


def _describe_cloud(description: LabDescription, node: LabNode, tls: TlsConfig) -> CloudConfig:
    control_nodes, directory = description.get_nodes("control"), node.config_directory
    networks = NetworkConfig(constants.PRIVATE_NETWORK, constants.FLOATING_NETWORK, "tenant")
    control = hypervisor = None
    if node.role == "network":
        networks = msgspec.structs.replace(
            networks,
            public_interface="public",
            public_health_address=topology.get_health_address(node, "public"),
            public_gateway=topology.get_gateway("public"),
        )
    elif node.role == "control":
        control = ControlConfig(
            database=_describe_database(control_nodes, directory, database.CLOUD_DATABASE),
            api_listen=_format_endpoint(node, constants.API_PORT),
            conductor_listen=_format_endpoint(node, constants.CONDUCTOR_PORT),
            admin_token_file=_get_token_path(directory, "admin"),
            storage_addresses=tuple(
                f"{server.addresses['storage']}:{port}"
                for server in description.get_nodes("storage")
                for port in topology.list_nbd_ports(description)
            ),
        )
    else:
        hypervisor = describe_hypervisor(description.scenario.guests.runtime, directory)
        host_count = len(description.get_local_nodes("host"))
        hypervisor = msgspec.structs.replace(
            hypervisor,
            cpus=tuple(select_cpus("hypervisor", host_count)),
            guest_cpus=tuple(select_cpus("guest", host_count)),
        )
    conductors = tuple(
        ConductorAddress(peer.name, _format_endpoint(peer, constants.CONDUCTOR_PORT))
        for peer in control_nodes
    )
    identity = _describe_node(description, node)
    return CloudConfig(identity, tls, conductors, networks, control, hypervisor)


def _configure_server(
    description: LabDescription, credentials: LabCredentials, node: LabNode
) -> Unit:
    control_nodes, directory = description.get_nodes("control"), node.config_directory
    names = (database.CLOUD_DATABASE, database.JOURNAL_DATABASE)
    _write_tokens(credentials, directory, "admin", *names)
    cloud, journal = (_describe_database(control_nodes, directory, name) for name in names)
    (directory / "bundles").mkdir()
    for path in Path(description.bundle_directory).iterdir():
        os.link(path, directory / "bundles" / path.name)
    driver = BuiltinConfig(
        kind="builtin",
        database=cloud,
        api_health_url=f"https://{node.addresses['public']}/health/database",
        database_agents={
            peer.name: _format_endpoint(peer, constants.DATABASE_AGENT_PORT)
            for peer in control_nodes
        },
    )

    def hash_token(purpose: str) -> str:
        return hashlib.sha256(credentials.derive_token(purpose).encode()).hexdigest()

    server = ServerConfig(
        name=node.name,
        listen=_format_endpoint(node, constants.SERVER_PORT),
        url=_get_server_url(node),
        tls=_issue_node_certificate(credentials, node, "server", ORCHESTRATOR_ROLE),
        journal=journal,
        release_key=str(directory / "release.pub"),
        bundle_directory=str(directory / "bundles"),
        users=(
            User("operator", "operator", hash_token("operator")),
            User("viewer", "viewer", hash_token("viewer")),
        ),
        driver=msgspec.to_builtins(driver),
    )
    config_path = _write_toml(directory / "server.toml", OperatorConfig(server=server))
    return Unit(
        "server", (*installations.get_command(description), "server", "--config", config_path)
    )
