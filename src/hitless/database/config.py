"""Where a replicated PostgreSQL database is, and how its failures are reported."""

import ipaddress

import msgspec

from hitless.rpc.peer import split_address


class DatabaseConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    addresses: tuple[str, ...]  # HOST:PORT of every server; the client finds the primary.
    name: str
    user: str
    password_file: str
    authority: str = ""  # PEM file that verifies the servers. Empty only for a loopback server.
    pool_size: int = 10

    def __post_init__(self) -> None:
        for address in self.addresses:
            if not (self.authority or _is_loopback(split_address(address)[0])):
                raise ValueError(f"database address {address!r} is not loopback; set authority")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class DatabaseUnavailableError(ConnectionError):
    """The operation had no effect, and can be retried."""


class LockTimeoutError(DatabaseUnavailableError):
    """The statement was rolled back, because it waited too long for a lock or was in a deadlock."""


class OutcomeUnknownError(ConnectionError):
    """The commit was sent and not confirmed. It may or may not survive."""
