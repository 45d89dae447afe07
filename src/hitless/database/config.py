"""Where a replicated PostgreSQL database is, and how its failures are reported."""

import msgspec


class DatabaseConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    addresses: tuple[str, ...]  # HOST:PORT of every server; the client finds the primary.
    name: str
    user: str
    password_file: str
    authority: str = ""  # PEM file that verifies the servers. Empty only for a loopback server.
    pool_size: int = 10


class DatabaseUnavailableError(ConnectionError):
    """The operation had no effect, and can be retried."""


class LockTimeoutError(DatabaseUnavailableError):
    """The statement was rolled back, because it waited too long for a lock or was in a deadlock."""


class OutcomeUnknownError(ConnectionError):
    """The commit was sent and not confirmed. It may or may not survive."""
