"""The file of `hitless database serve`."""

import ipaddress
import re

from hitless.protocol.configuration import Name, Strict
from hitless.rpc.tls import TlsConfig

REFUSAL_PORT = 8009  # On loopback, for HAProxy.
REPLICATION_USER = "replicator"
# On the command line, which neither `parameters` nor ALTER SYSTEM overrides.
FIXED_PARAMETERS = {
    "fsync": "on",
    "full_page_writes": "on",
    "synchronous_commit": "on",
    "hot_standby": "on",
    "restart_after_crash": "off",  # The restarted primary would write in its old epoch.
    "restore_command": "",
    "recovery_target_timeline": "latest",
    "recovery_min_apply_delay": "0",
}
# A standby cannot replay with less than its primary had. The values are pg_controldata's labels.
REPLAY_LIMITS = {
    "max_connections": "max_connections setting",
    "max_worker_processes": "max_worker_processes setting",
    "max_wal_senders": "max_wal_senders setting",
    "max_prepared_transactions": "max_prepared_xacts setting",
    "max_locks_per_transaction": "max_locks_per_xact setting",
}
_MANAGED_PARAMETERS = ("synchronous_standby_names", "primary_conninfo", "primary_slot_name")


class AgentConfig(Strict, frozen=True):
    name: Name
    members: dict[Name, str]  # The management address of each control node.
    tls: TlsConfig
    replication_password_file: str
    client_networks: tuple[str, ...]  # May log in with a password, over TLS.
    data_directory: str = "/var/lib/postgresql/cloud"
    runtime_directory: str = "/run/postgresql"
    bin_directory: str = "/usr/lib/postgresql/15/bin"
    port: int = 8008
    refusal_port: int = REFUSAL_PORT
    postgres_port: int = 5432
    parameters: dict[str, str | int | float] = {}  # Further PostgreSQL settings.

    def __post_init__(self) -> None:
        if self.name not in self.members:
            raise ValueError(f"name={self.name!r} is not among members {sorted(self.members)}")
        for address in self.members.values():
            ipaddress.ip_address(address)
        for network in self.client_networks:
            ipaddress.ip_network(network)
        check_parameters(self.parameters)

    def get_agent_addresses(self) -> dict[str, str]:
        return {name: f"{address}:{self.port}" for name, address in self.members.items()}


def check_parameters(parameters: dict[str, str | int | float]) -> None:
    for name, value in parameters.items():
        if not re.fullmatch(r"[a-z_][a-z0-9_.]*", name):
            raise ValueError(f"parameters: {name!r} is not a setting's name in lower case")
        if name in REPLAY_LIMITS and not isinstance(value, int):
            raise ValueError(f"parameters.{name}={value!r} is not an integer")
        if name in (*FIXED_PARAMETERS, *_MANAGED_PARAMETERS):
            raise ValueError(f"parameters.{name} is set by the database agent; remove it")
