"""Describes a lab, and writes the certificates and configuration files of its nodes."""

import importlib.metadata
import os
from pathlib import Path

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.linux.files import write_file
from hitless.node.certificates.authority import hash_token
from hitless.node.certificates.issuance import issue_certificate, write_credential
from hitless.rpc.tls import ORCHESTRATOR_ROLE, TlsConfig
from hitless.server.config import ClientConfig, OperatorConfig, User
from hitless_cloud.deployment.site import (
    CLOUD_DATABASE,
    JOURNAL_DATABASE,
    Site,
    describe_node_agent,
)
from hitless_cloud.services.config import (
    CloudConfig,
)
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


def describe_lab(
    scenario: Scenario,
    layout: Layout,
    directory: Path,
    credentials: LabCredentials,
    machines: tuple[str, ...],
    machine: int,
    probe_machine_count: int = 0,
) -> LabDescription:
    nodes = topology.plan_nodes(
        scenario, layout, directory, max(1, len(machines)), probe_machine_count
    )
    site = topology.describe_site(scenario, nodes)
    tenant_ids = [f"tenant-{index}" for index in range(scenario.api.tenant_count)]
    return LabDescription(
        directory=str(directory),
        scenario=scenario,
        nodes=nodes,
        api_url=f"https://{topology.BALANCER_ADDRESS}",
        authority=str(directory / "authority.crt"),
        admin_token=credentials.derive_token("admin"),
        server_urls=tuple(node.format_server_url() for node in site.control_nodes),
        operator_token=credentials.derive_token("operator"),
        operator_config=str(directory / "operator.toml"),
        database=_describe_database(site, directory, CLOUD_DATABASE),
        bundle_directory=str(directory / "bundles"),
        release_key=str(directory / "release.pub"),
        machines=machines,
        machine=machine,
        probe_machine_count=probe_machine_count,
        tenants=tuple(LabTenant(name, credentials.derive_token(name)) for name in tenant_ids),
    )


def _describe_database(site: Site, directory: Path, name: str) -> DatabaseConfig:
    password_file, authority = _get_token_path(directory, name), str(directory / "authority.crt")
    config = site.describe_database(name, password_file, authority)
    # On a small machine, more connections only add backends that start during each burst.
    return msgspec.structs.replace(config, pool_size=min(config.pool_size, count_cpus() + 1))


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
    _write_tokens(credentials, directory, "operator", "viewer", CLOUD_DATABASE)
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
    libraries = clock.install_clock_skew(description, node)
    libraries += disks.install_sync_queue(description, node)
    environment = {"LD_PRELOAD": ":".join(libraries)} if libraries else {}
    if node.role == "client":
        units = [proxy.configure_balancer(description, node, environment)]
    elif node.role == "storage":
        storage.initialize_records(node)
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
        0 if description.scenario.fleet.control_groups else compute_serving_nice(host_count),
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
    _write_toml(directory / "cloud.toml", _describe_cloud(description, node, tls))
    config = msgspec.structs.replace(
        describe_node_agent(topology.describe_node(description.scenario, node), directory, tls),
        state_directory=str(node.state_directory),
        boot_id_file=BOOT_ID_FILE,
        variables={bundles.KERNEL_TOOL_VARIABLE: bundles.KERNEL_TOOL_PATH},
    )
    if config.haproxy:
        config = msgspec.structs.replace(config, haproxy=proxy.describe_paths(config.haproxy))
    config_path = _write_toml(directory / "node.toml", config)
    command = (*installations.get_command(description), "node", "serve", "--config", config_path)
    return Unit("node_agent", command, {"SSLKEYLOGFILE": str(node.key_log)}, NODE_AGENT_WATCHDOG_S)


def _describe_cloud(description: LabDescription, node: LabNode, tls: TlsConfig) -> CloudConfig:
    site = topology.describe_site(description.scenario, description.nodes)
    site_node, directory = topology.describe_node(description.scenario, node), node.config_directory
    control = hypervisor = None
    if node.role == "control":
        cloud = _describe_database(site, directory, CLOUD_DATABASE)
        control = site.describe_control(site_node, cloud, _get_token_path(directory, "admin"))
    elif node.role == "host":
        hypervisor = describe_hypervisor(description.scenario.guests.runtime, directory)
        host_count = len(description.get_local_nodes("host"))
        hypervisor = msgspec.structs.replace(
            hypervisor,
            cpus=tuple(select_cpus("hypervisor", host_count)),
            guest_cpus=tuple(select_cpus("guest", host_count)),
        )
    return site.describe_cloud(site_node, tls, control, hypervisor)


def _configure_server(
    description: LabDescription, credentials: LabCredentials, node: LabNode
) -> Unit:
    site = topology.describe_site(description.scenario, description.nodes)
    directory = node.config_directory
    names = (CLOUD_DATABASE, JOURNAL_DATABASE)
    _write_tokens(credentials, directory, "admin", *names)
    cloud, journal = (_describe_database(site, directory, name) for name in names)
    (directory / "bundles").mkdir()
    for path in Path(description.bundle_directory).iterdir():
        os.link(path, directory / "bundles" / path.name)
    server = site.describe_server(
        topology.describe_node(description.scenario, node),
        directory,
        _issue_node_certificate(credentials, node, "server", ORCHESTRATOR_ROLE),
        cloud=cloud,
        journal=journal,
        users=(
            User("operator", "operator", hash_token(credentials.derive_token("operator"))),
            User("viewer", "viewer", hash_token(credentials.derive_token("viewer"))),
        ),
    )
    config_path = _write_toml(directory / "server.toml", OperatorConfig(server=server))
    return Unit(
        "server", (*installations.get_command(description), "server", "--config", config_path)
    )
