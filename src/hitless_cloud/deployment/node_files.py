"""The files of one node, by their paths on that node."""

import functools
from pathlib import Path
from typing import Any

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.node.certificates.authority import hash_token
from hitless.rpc.tls import ORCHESTRATOR_ROLE
from hitless.server.config import OperatorConfig, User
from hitless_cloud.deployment import proxy
from hitless_cloud.deployment.credentials import Credentials
from hitless_cloud.deployment.inventory import Inventory
from hitless_cloud.deployment.ports import FIRST_NBD_PORT
from hitless_cloud.deployment.site import (
    CLOUD_DATABASE,
    JOURNAL_DATABASE,
    Node,
    Site,
    describe_node_agent,
    describe_tls,
)

# A Path as the content is a large file that several nodes share, relative to the shared directory.
Files = dict[str, bytes | Path]
BUNDLE_FILE = Path("initial.bundle")
LIBRARY_FILE = Path("monotonic_time.so")
PROGRAM_DIRECTORY = Path("programs")
# The role compares a file without it more strictly, because it can hold an operator's edits.
HEADER = "# Written by `hitless deploy`. Change the inventory, not this file.\n"
_CONFIG_DIRECTORY = Path("/etc/hitless")
_DATABASE_DIRECTORY = _CONFIG_DIRECTORY / "database"
_SERVER_DIRECTORY = _CONFIG_DIRECTORY / "server"
_UNIT_DIRECTORY = "/etc/systemd/system"
_list_fields = functools.cache(msgspec.structs.fields)


class NodeFiles:
    def __init__(self, inventory: Inventory, nodes: list[Node], credentials: Credentials) -> None:
        self._inventory = inventory
        self._credentials = credentials
        self._units = {p.name: p.read_bytes() for p in Path(__file__).with_name("units").iterdir()}
        storage_nodes = [node for node in nodes if node.role == "storage"]
        self.site = Site(
            tuple(sorted((n for n in nodes if n.role == "control"), key=lambda node: node.name)),
            inventory.private_network,
            inventory.floating_network,
            (
                *inventory.storage_addresses,
                *(node.format_endpoint(FIRST_NBD_PORT, "storage") for node in storage_nodes),
            ),
        )

    def list_files(self, node: Node) -> Files:
        if node.role == "storage":
            unit = self._units["nbdkit.service"].decode().format(address=node.addresses["storage"])
            program = Path(__file__).with_name("nbdkit_start.py")
            return {
                f"{_UNIT_DIRECTORY}/nbdkit.service": unit.encode(),
                f"/usr/local/lib/hitless/{program.name}": program.read_bytes(),
            }
        inventory, tls = self._inventory, describe_tls(_CONFIG_DIRECTORY)
        agent = describe_node_agent(node, _CONFIG_DIRECTORY, tls)
        files: Files = {
            agent.initial_bundle: BUNDLE_FILE,
            agent.release_key: self._credentials.release_public_key,
            **self._list_units("hitless-node.service"),
        }
        control = hypervisor = None
        if node.role == "control":
            database = self._describe_database(_CONFIG_DIRECTORY, CLOUD_DATABASE)
            control = self.site.describe_control(node, database, f"{_CONFIG_DIRECTORY}/admin.token")
            files |= self._list_control_files(node) | self._list_server_files(node)
        else:
            files |= self._list_tls_files(_CONFIG_DIRECTORY, node.name, node.role, [])
        if node.role == "host":
            hypervisor = inventory.hypervisor
            names = (Path(path).name for path in inventory.host_programs)
            files |= {f"/usr/local/bin/{name}": PROGRAM_DIRECTORY / name for name in names}
        cloud = self.site.describe_cloud(node, tls, control, hypervisor)
        files[agent.service_config] = encode_config(cloud)
        files[f"{_CONFIG_DIRECTORY}/node.toml"] = encode_config(agent)
        return files

    def _list_control_files(self, node: Node) -> Files:
        addresses = [*node.addresses.values(), *self._inventory.api_addresses]
        credential = self._credentials.ensure_certificate(node.name, node.role, addresses)
        proxy_config = HEADER + proxy.format_proxy_config(self.site, node, _CONFIG_DIRECTORY)
        return {
            **self._list_tls_files(_CONFIG_DIRECTORY, node.name, node.role, addresses),
            **self._list_secrets(_CONFIG_DIRECTORY, "admin.token", "cloud.password"),
            **self._list_tls_files(_DATABASE_DIRECTORY, node.name, node.role, addresses),
            **self._list_secrets(_DATABASE_DIRECTORY, "replication.password"),
            f"{_DATABASE_DIRECTORY}/database.toml": self._encode_database_config(node),
            **self._list_units("hitless-database.service"),
            **{f"{_CONFIG_DIRECTORY}/{k}": v for k, v in proxy.list_error_files().items()},
            f"{_CONFIG_DIRECTORY}/haproxy.pem": credential.certificate + credential.key,
            "/etc/haproxy/haproxy.cfg": proxy_config.encode(),
            **{
                f"{_UNIT_DIRECTORY}/haproxy.service.d/{name}": self._units[name]
                for name in ("haproxy.conf", "haproxy-restart.conf")
            },
            f"/usr/local/lib/hitless/{LIBRARY_FILE}": LIBRARY_FILE,
        }

    def _encode_database_config(self, node: Node) -> bytes:
        settings = self._inventory.database
        peers = (f"{peer.addresses['management']}/32" for peer in self.site.control_nodes)
        networks = settings.client_networks or tuple(peers)
        config = self.site.describe_database_agent(node, _DATABASE_DIRECTORY, networks)
        config = msgspec.structs.replace(
            config,
            data_directory=settings.data_directory or config.data_directory,
            parameters=config.parameters | settings.parameters,
        )
        return encode_config(config)

    def _list_server_files(self, node: Node) -> Files:
        inventory, credentials, directory = self._inventory, self._credentials, _SERVER_DIRECTORY
        name = inventory.list_server_names()[node.name]
        users = tuple(
            User(
                user.name,
                user.get_role(),
                (user.token_sha256 or hash_token(credentials.ensure_user_token(user.name))).lower(),
                user.expires_at,
            )
            for user in inventory.users
        )
        config = self.site.describe_server(
            node,
            directory,
            describe_tls(directory),
            cloud=self._describe_database(directory, CLOUD_DATABASE),
            journal=self._describe_database(directory, JOURNAL_DATABASE),
            users=users,
        )
        settings = msgspec.structs.asdict(inventory.server)
        if probe_memory_mib := settings.pop("probe_memory_mib"):
            settings["driver"] = config.driver | {"probe_memory_mib": probe_memory_mib}
        config = msgspec.structs.replace(config, name=name, **settings)
        addresses = [node.addresses["management"]]
        return {
            **self._list_tls_files(directory, name, ORCHESTRATOR_ROLE, addresses),
            **self._list_secrets(directory, "cloud.password", "journal.password"),
            config.release_key: credentials.release_public_key,
            f"{config.bundle_directory}/{inventory.release}.bundle": BUNDLE_FILE,
            f"{directory}/server.toml": encode_config(OperatorConfig(server=config)),
            **self._list_units("hitless-server.service"),
        }

    def _describe_database(self, directory: Path, name: str) -> DatabaseConfig:
        paths = (f"{directory}/{name}.password", describe_tls(directory).authority)
        return self.site.describe_database(name, *paths)

    def _list_tls_files(self, directory: Path, name: str, role: str, addresses: list[str]) -> Files:
        credential = self._credentials.ensure_certificate(name, role, addresses)
        tls = describe_tls(directory)
        return {
            tls.authority: self._credentials.authority_certificate,
            tls.certificate: credential.certificate,
            tls.key: credential.key,
        }

    def _list_secrets(self, directory: Path, *names: str) -> Files:
        secrets = self._credentials.secrets
        return {f"{directory}/{name}": f"{secrets[name]}\n".encode() for name in names}

    def _list_units(self, name: str) -> Files:
        return {f"{_UNIT_DIRECTORY}/{name}": self._units[name]}


def encode_config(config: msgspec.Struct, header: str = HEADER) -> bytes:
    return header.encode() + msgspec.toml.encode(_convert_value(config))


def _convert_value(value: Any) -> Any:
    """Omits each default, because the services of an older bundle refuse a key that is newer."""
    if isinstance(value, msgspec.Struct):
        return {
            field.encode_name: _convert_value(item)
            for field, item in zip(
                _list_fields(type(value)), msgspec.structs.astuple(value), strict=True
            )
            if item != field.default and not (item == {} and field.default_factory is dict)
        }
    if isinstance(value, tuple):
        return [_convert_value(item) for item in value]
    return value
