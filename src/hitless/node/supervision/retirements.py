"""The exited processes of a component that may still be registered as members."""

import contextlib
from pathlib import Path

from hitless.protocol.configuration import NodeConfig


class PendingRetirements:
    """One empty file for each incarnation, so that a restarted node agent retires it too."""

    def __init__(self, config: NodeConfig, component: str) -> None:
        self._directory = Path(config.runtime_directory, "retirements", component)
        self.incarnations = {path.name for path in self._directory.glob("*")}

    def add(self, incarnation: str) -> None:
        self.incarnations.add(incarnation)
        with contextlib.suppress(OSError):  # A full disk must not stop a crash recovery.
            self._directory.mkdir(parents=True, exist_ok=True)
            (self._directory / incarnation).touch()

    def discard(self, incarnation: str) -> None:
        self.incarnations.discard(incarnation)
        (self._directory / incarnation).unlink(missing_ok=True)
