"""The users of the operator API. A change of their configuration file needs no restart."""

import hashlib
import hmac
import os

import structlog

from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless.server.config import OperatorConfig, User

_log = structlog.get_logger("audit")


class UserStore:
    def __init__(self, users: tuple[User, ...], config_path: str | None = None) -> None:
        self.error = ""  # Why the file's latest change was refused.
        self._users = users
        self._config_path = config_path
        # Unknown at first, since the file may have changed after `users` was read.
        self._file_version: tuple[int, ...] | None = None

    def load_users(self) -> tuple[User, ...]:
        """Return the users of the latest valid file."""
        if self._config_path is not None:
            version = _get_file_version(self._config_path)
            if version != self._file_version:
                self._file_version = version
                self._reload_users(self._config_path)
        return self._users

    def find_users(self, token: str) -> list[User]:
        """Return the entries that have `token`, expired or not."""
        digest = hashlib.sha256(token.encode()).hexdigest()
        return [u for u in self.load_users() if hmac.compare_digest(digest, u.token_sha256.lower())]

    def _reload_users(self, path: str) -> None:
        try:
            if (config := load_toml(path, OperatorConfig).server) is None:
                raise ConfigurationError(f"{path} has no [server] table")
        except ConfigurationError as error:
            self.error = str(error)
            _log.error("keeping the previous users", error=self.error)
            return
        if config.users != self._users:
            _log.info("users changed", users=[f"{u.name}:{u.role}" for u in config.users])
        self._users, self.error = config.users, ""


def _get_file_version(path: str) -> tuple[int, ...]:
    try:
        status = os.stat(path)
    except OSError:
        return ()
    return status.st_ino, status.st_ctime_ns, status.st_size
