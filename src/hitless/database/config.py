"""Where a replicated PostgreSQL database is, and how its failures are reported."""

import ipaddress

import msgspec

from hitless.rpc.peer import split_address

# The database agent sets it on its server, to say what the next commit waits for.
WAIT_REASON_SETTING = "hitless.wait_reason"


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


class NoPrimaryError(DatabaseUnavailableError):
    """`wait_reason` is what the database agents wait for, if any has said so."""

    def __init__(self, wait_reason: str, failures: list[str]) -> None:
        causes = "; ".join(filter(None, (wait_reason, *failures)))
        super().__init__(f"no database primary with a quorum: {causes}")
        self.wait_reason = wait_reason


class LockTimeoutError(DatabaseUnavailableError):
    """The statement was rolled back, because it waited too long for a lock or was in a deadlock."""


class OutcomeUnknownError(ConnectionError):
    """The commit was sent and not confirmed. It may or may not survive."""
