"""What a running lab is. `lab up` writes it to `lab.json` in the lab's directory."""

from pathlib import Path
from typing import Literal

import msgspec

from hitless.database.config import DatabaseConfig
from hitless_lab.guest.protocol import Workload
from hitless_lab.layout import PlannedGuest, PlannedHost
from hitless_lab.scenario import Scenario
from hitless_lab.scenario_values import Network

DESCRIPTION_FILE = "lab.json"
PRIVATE_NETWORK = "172.20.0.0/14"
FLOATING_NETWORK = "100.64.0.0/14"

Role = Literal["control", "network", "host", "storage", "client"]


class LabError(Exception):
    """The lab could not do what was asked. The message is meant for the user."""


class LabNode(msgspec.Struct, frozen=True):
    """Its paths are valid outside the lab, and stay the same across the node's reboots."""

    name: str
    role: Role
    directory: str
    addresses: dict[Network, str]  # The node's interfaces are named after these networks.
    machine: int = 0  # Index into LabDescription.machines.
    host: PlannedHost | None = None

    @property
    def init_directory(self) -> Path:
        """A link to the /proc directory of the node's init process; dangling while it is off."""
        return Path(self.directory, "init")

    @property
    def network_namespace(self) -> Path:
        return self.init_directory / "ns/net"

    @property
    def proc_directory(self) -> Path:
        """The node's own /proc, which lists only its processes."""
        return self.init_directory / "root/proc"

    @property
    def command_prefix(self) -> list[str]:
        """Runs the command that follows it in the node's network namespace."""
        return ["nsenter", f"--net={self.network_namespace}", "--"]

    @property
    def config_directory(self) -> Path:
        return Path(self.directory, "config")

    @property
    def disk_directory(self) -> Path:
        """Everything that the node's programs store."""
        return Path(self.directory, "disk")

    @property
    def state_directory(self) -> Path:
        """Of the node agent."""
        return self.disk_directory / "hitless"

    @property
    def volume_directory(self) -> Path:
        """On a storage node: one sparse file for each NBD export, named after it.

        The path leads through the node's mounts, so it is valid only while the node is on.
        """
        return self.init_directory / "root" / self.disk_directory.relative_to("/") / "volumes"

    @property
    def log_directory(self) -> Path:
        """Has UNIT.log for each unit, and init.log."""
        return Path(self.directory, "logs")

    @property
    def key_log(self) -> Path:
        """The SSLKEYLOGFILE of the node agent and its services."""
        return Path(self.directory, "tls-keys.log")

    @property
    def boot_log(self) -> Path:
        """One JSON line for each power event: {"event", "monotonic_s", "boot_id"}.

        The events are "boot", "reboot" (the node asked for it) and "power_loss".
        """
        return Path(self.directory, "boots.jsonl")


class LabTenant(msgspec.Struct, frozen=True):
    tenant_id: str
    token: str


class LabGuest(msgspec.Struct, frozen=True):
    """A guest that `lab up` created."""

    plan: PlannedGuest
    guest_id: str
    address: str
    floating_address: str
    workload: Workload
    volume_id: str


class LabDescription(msgspec.Struct, frozen=True):
    directory: str
    scenario: Scenario
    nodes: tuple[LabNode, ...]
    api_url: str  # Valid in the client's network namespace, as are server_urls and database.
    authority: str  # Path of the PEM file that verifies every listener.
    admin_token: str  # Of the cloud's API.
    server_urls: tuple[str, ...]
    operator_token: str
    operator_config: str  # Path for HITLESS_CONFIG.
    database: DatabaseConfig  # The cloud's.
    bundle_directory: str  # Has NAME.bundle for each release.
    release_key: str  # Path of the public key.
    machines: tuple[str, ...] = ()  # Addresses; empty when the whole lab is on this machine.
    machine: int = 0
    probe_machine_count: int = 0  # Machines 1 to this one probe the guests, in place of machine 0.
    tenants: tuple[LabTenant, ...] = ()  # By PlannedGuest.tenant_index.
    guests: tuple[LabGuest, ...] = ()
    format_version: Literal[1] = 1

    @property
    def client(self) -> LabNode:
        """This machine's client node, where load and probes run."""
        return self.get_local_nodes("client")[0]

    def get_node(self, name: str) -> LabNode:
        for node in self.nodes:
            if node.name == name:
                return node
        raise LabError(f"the lab has no node {name!r}")

    def get_nodes(self, role: Role) -> list[LabNode]:
        return [node for node in self.nodes if node.role == role]

    def get_local_nodes(self, role: Role | None = None) -> list[LabNode]:
        """Return the nodes on this machine, whose paths and processes can be inspected."""
        return [n for n in self.nodes if n.machine == self.machine and role in (None, n.role)]


def load_description(directory: str | Path) -> LabDescription:
    path = Path(directory, DESCRIPTION_FILE)
    try:
        return msgspec.json.decode(path.read_bytes(), type=LabDescription)
    except FileNotFoundError:
        raise LabError(f"{directory} holds no lab; start one with `hitless lab up`") from None
    except (OSError, msgspec.DecodeError) as error:
        raise LabError(f"{path}: {error}") from None


def save_description(description: LabDescription) -> None:
    temporary_path = Path(description.directory, DESCRIPTION_FILE + ".new")
    temporary_path.touch(mode=0o600)
    temporary_path.write_bytes(msgspec.json.encode(description))
    temporary_path.rename(Path(description.directory, DESCRIPTION_FILE))
