"""The ports that a host's agent has applied, for its successors. They last as long as the rules."""

from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.protocol.configuration import Strict
from hitless_cloud.services.messages import Port


class _SavedPorts(Strict, frozen=True):
    format_version: Literal[1]
    revision: int
    ports: tuple[Port, ...]


def save_ports(path: Path, revision: int, ports: Collection[Port]) -> None:
    write_file(path, msgspec.msgpack.encode(_SavedPorts(1, revision, tuple(ports))), sync=False)


def load_ports(path: Path, installed_revision: int) -> dict[str, Port] | None:
    """Return the ports by address, or None if the agent of `installed_revision` saved none."""
    try:
        saved = msgspec.msgpack.decode(path.read_bytes(), type=_SavedPorts)
    except (FileNotFoundError, ValueError):
        return None
    if saved.revision != installed_revision:
        return None
    return {port.address: port for port in saved.ports}
