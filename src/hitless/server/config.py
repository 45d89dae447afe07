"""The operator's configuration file. `hitless server` reads `[server]`, the CLI `[client]`."""

import datetime
from typing import Annotated, Any, Literal, get_args

import msgspec

from hitless.database.config import DatabaseConfig
from hitless.orchestrator.model.hooks import HookKind
from hitless.protocol.configuration import Name, Strict
from hitless.protocol.manifest import Command, Seconds
from hitless.rpc.tls import TlsConfig
from hitless.server.signal_config import PrometheusConfig, SignalConfig, check_signals

HttpsUrl = Annotated[str, msgspec.Meta(pattern=r"^https://[^\s/]+/?$")]
Role = Literal["viewer", "oncall", "operator"]  # Each may do what those before it may.
ROLES: tuple[Role, ...] = get_args(Role)
ExpiryTime = Annotated[datetime.datetime, msgspec.Meta(tz=True)]


class User(Strict, frozen=True, omit_defaults=True):
    """One token. During a rotation, two entries have the same `name`."""

    name: str
    role: Role
    token_sha256: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    expires_at: ExpiryTime | None = None

    def get_expiry_time(self) -> float | None:
        return self.expires_at.timestamp() if self.expires_at else None

    def has_role(self, role: Role) -> bool:
        return ROLES.index(self.role) >= ROLES.index(role)


class Hook(Strict, frozen=True):
    """A command that the leader runs for each host, with HITLESS_HOST and others set."""

    name: str
    kind: HookKind
    command: Command
    timeout_s: Seconds = 60
    # After a `before_host` hook has exited with 75, its host waits this long. By default, 300.
    retry_delay_s: Seconds | msgspec.UnsetType = msgspec.UNSET


class Webhook(Strict, frozen=True):
    name: str
    url_file: str  # A file, because a chat service's URL is itself a secret.
    secret_file: str  # The key of the HMAC-SHA256 signature.
    authority: str = ""  # PEM file that verifies the receiver; by default, the system's.


class ServerConfig(Strict, frozen=True, omit_defaults=True):
    name: Name
    listen: str  # HOST:PORT, HTTPS.
    url: HttpsUrl  # How clients reach this server.
    tls: TlsConfig  # A certificate with the orchestrator role.
    journal: DatabaseConfig  # An existing database; the server creates its tables.
    release_key: str
    bundle_directory: str  # Holds *.bundle files; the same ones on every server.
    users: tuple[User, ...]
    driver: dict[str, Any]  # `kind` selects the driver, which validates the other keys.
    hooks: tuple[Hook, ...] = ()
    webhooks: tuple[Webhook, ...] = ()
    prometheus: PrometheusConfig | None = None
    signals: tuple[SignalConfig, ...] = ()

    def __post_init__(self) -> None:
        check_signals(self.signals, self.prometheus)
        names = [webhook.name for webhook in self.webhooks]  # Each names a durable cursor.
        if duplicates := sorted({name for name in names if names.count(name) > 1}):
            raise ValueError(f"webhooks repeats the names {duplicates}; give each its own")


class ClientConfig(Strict, frozen=True):
    urls: Annotated[tuple[HttpsUrl, ...], msgspec.Meta(min_length=1)]
    authority: str
    token_file: str


class OperatorConfig(Strict, frozen=True):
    server: ServerConfig | None = None
    client: ClientConfig | None = None
