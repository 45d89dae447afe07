"""Keeps copies of a driver's state, from which a leader recovers after the loss of its database."""

import re
from pathlib import Path

from hitless.linux.files import write_file
from hitless.protocol.node_api import NodeRefusedError

_NAME_PATTERN = re.compile(r"[a-z_]{1,64}")


class ReplicaStore:
    def __init__(self, state_directory: str) -> None:
        self._directory = Path(state_directory)
        # By name. A request of an earlier session is refused, so these need not be durable.
        self._versions: dict[str, tuple[int, int]] = {}

    def save_replica(self, name: str, epoch: int, revision: int, content: bytes) -> None:
        """A request that has timed out can arrive after a later one, and then has no effect."""
        if (epoch, revision) < self._versions.get(name, (0, 0)):
            return
        try:
            write_file(self._get_path(name), content)
        except OSError as error:
            raise NodeRefusedError(f"cannot save the replica {name}: {error}") from None
        self._versions[name] = (epoch, revision)

    def load_replica(self, name: str) -> bytes:
        """Return no bytes if none was saved."""
        try:
            return self._get_path(name).read_bytes()
        except FileNotFoundError:
            return b""
        except OSError as error:
            raise NodeRefusedError(f"cannot read the replica {name}: {error}") from None

    def _get_path(self, name: str) -> Path:
        if not _NAME_PATTERN.fullmatch(name):
            raise NodeRefusedError(f"name={name!r} does not match {_NAME_PATTERN.pattern}")
        return self._directory / f"replica-{name}"
