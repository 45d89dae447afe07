"""PostgreSQL's configuration. It is in the runtime directory, where a full disk cannot block it."""

import hashlib
import os
import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

from hitless.database.config import WAIT_REASON_SETTING
from hitless.database.standbys import SLOT_PREFIX
from hitless.linux.files import read_secret, write_file
from hitless.rpc.pem_files import Contents
from hitless.rpc.tls import follow_certificate
from hitless_cloud.failover.config import FIXED_PARAMETERS, REPLICATION_USER, AgentConfig
from hitless_cloud.failover.rules import get_majority

# A large control node's services keep about 90, and twice as many while they switch.
_CONNECTIONS_PER_MEMBER, _MIN_CONNECTION_COUNT = 130, 400
_DEFAULT_PARAMETERS: dict[str, str | int | float] = {
    "jit": "off",
    "timezone": "UTC",
    "log_timezone": "UTC",
    # A standby that falls further behind is cloned.
    "wal_keep_size": "256MB",
    "max_slot_wal_keep_size": "1GB",
    "checkpoint_timeout": "1min",  # Bounds the replay after a restart.
    "log_checkpoints": "off",
    # A backfill needs new segments, and filling one with zeros stalls every commit.
    "wal_init_zero": "off",
    "wal_retrieve_retry_interval": "100ms",
    # A query on a standby must not delay its promotion.
    "max_standby_streaming_delay": 0,
    "max_standby_archive_delay": 0,
    # A client that vanishes must release its locks soon.
    "tcp_keepalives_idle": 5,
    "tcp_keepalives_interval": 1,
    "tcp_keepalives_count": 5,
    "tcp_user_timeout": 10_000,
}


def _get_parameters(config: AgentConfig) -> dict[str, str | int | float]:
    connection_count = max(_CONNECTIONS_PER_MEMBER * len(config.members), _MIN_CONNECTION_COUNT)
    return {**_DEFAULT_PARAMETERS, "max_connections": connection_count, **config.parameters}


def _quote(value: object) -> str:
    """For both postgresql.conf and a connection string."""
    return "'" + re.sub(r"['\\]", r"\\\g<0>", str(value)).replace("\n", " ") + "'"


def _format_pairs(values: Mapping[str, object], separator: str) -> str:
    return separator.join(f"{name}={_quote(value)}" for name, value in values.items())


def get_slot_name(config: AgentConfig, member: str, epoch: int) -> str:
    """A slot exists only while `epoch`'s primary runs, so it binds a connection to that epoch."""
    return f"{SLOT_PREFIX}{epoch}_{sorted(config.members).index(member)}"


def find_parameter_problem(config: AgentConfig) -> str:
    """For one wrong parameter, a running server would ignore the whole file at every reload."""
    command = [
        f"{config.bin_directory}/postgres",
        "-C",
        "port",
        "-D/",
        f"--config_file={os.devnull}",
    ]
    command += (f"--{name}={value}" for name, value in config.parameters.items())
    result = subprocess.run(command, capture_output=True, text=True, cwd="/", timeout=30)
    return f"PostgreSQL refuses `parameters`: {result.stderr.strip()}" if result.returncode else ""


class Settings:
    def __init__(self, config: AgentConfig) -> None:
        self._config = config
        self._directory = Path(config.runtime_directory)
        self._content = b""
        self._certificate_files = follow_certificate(config.tls)
        self._certificate_path = self._directory / "server.pem"
        self._authority_path = self._directory / "authority.crt"
        self._copied_contents: Contents | None = None
        self.upstream: tuple[str, int] | None = None  # The primary's name and epoch.
        self.wait_reason = ""

    def format_connection(self, member: str, **options: object) -> str:
        config = self._config
        self._copy_certificate()  # A clone needs the authority before any server has started.
        values = {
            "host": config.members[member],
            "port": config.postgres_port,
            "user": REPLICATION_USER,
            "passfile": self._directory / "pgpass",
            "sslmode": "verify-full",  # Every host has a certificate of the same authority.
            "sslrootcert": self._authority_path,
            "keepalives_idle": 1,
            "keepalives_interval": 1,
            "tcp_user_timeout": 2000,
        }
        return _format_pairs(values | options, " ")

    def write_access_files(self) -> None:
        config = self._config
        password = re.sub(r"[:\\]", r"\\\g<0>", read_secret(config.replication_password_file))
        write_file(self._directory / "pgpass", f"*:*:*:*:{password}\n".encode(), sync=False)
        lines = ["local all all peer"]
        lines += (f"hostssl all all {network} scram-sha-256" for network in config.client_networks)
        lines += (
            f"hostssl replication,postgres {REPLICATION_USER} {address}/32 scram-sha-256"
            for address in config.members.values()
        )
        write_file(self._directory / "pg_hba.conf", "\n".join([*lines, ""]).encode(), sync=False)

    def write(self) -> bool:
        """Return whether PostgreSQL needs a reload."""
        config = self._config
        values: dict[str, object] = {**_get_parameters(config)}
        values[WAIT_REASON_SETTING] = self.wait_reason
        # So that PostgreSQL loads a renewed certificate.
        values["hitless.certificate_digest"] = self._copy_certificate()
        if self.upstream is not None:
            member, epoch = self.upstream
            values["primary_slot_name"] = get_slot_name(config, config.name, epoch)
            values["primary_conninfo"] = self.format_connection(
                member,
                application_name=config.name,
                # The sender of a lost connection must release the slot soon.
                options="-c tcp_user_timeout=2000",
            )
        content = f"{_format_pairs(values, chr(10))}\n".encode()
        if content == self._content:
            return False
        write_file(self._directory / "postgresql.conf", content, sync=False)
        self._content = content
        return True

    def _copy_certificate(self) -> str:
        """Return the digest of PostgreSQL's copy, which no half-written renewal reaches."""
        contents = self._certificate_files.load_contents()
        content = self._config.tls.join_key_pair(contents)
        if contents is not self._copied_contents:
            write_file(self._certificate_path, content, sync=False)
            write_file(self._authority_path, contents[self._config.tls.authority], sync=False)
            self._copied_contents = contents
        return hashlib.sha256(content).hexdigest()[:16]

    def list_arguments(self, replay_limits: Mapping[str, int]) -> list[str]:
        config = self._config
        configured = _get_parameters(config)
        limits = {
            name: max(int(configured.get(name, 0)), least) for name, least in replay_limits.items()
        }
        others = ", ".join(f'"{name}"' for name in sorted(config.members.keys() - {config.name}))
        quorum = others and f"ANY {get_majority(config.members) - 1} ({others})"
        values = (
            FIXED_PARAMETERS
            | limits
            | {
                "synchronous_standby_names": quorum,
                "config_file": self._directory / "postgresql.conf",
                "hba_file": self._directory / "pg_hba.conf",
                "ident_file": os.devnull,
                "unix_socket_directories": self._directory,
                "listen_addresses": config.members[config.name],
                "port": config.postgres_port,
                "ssl": "on",
                "ssl_cert_file": self._certificate_path,
                "ssl_key_file": self._certificate_path,
            }
        )
        return ["-D", config.data_directory, *(f"--{key}={value}" for key, value in values.items())]
