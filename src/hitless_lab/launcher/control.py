"""Requests to a lab's supervisor, over a Unix socket in the lab's directory."""

import asyncio
import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from hitless_lab.description import LabError
from hitless_lab.launcher.commands import open_descriptor
from hitless_lab.scenario_values import Network

LOCK_FILE = "supervisor.lock"  # Holds the supervisor's PID, and is locked while the lab exists.
LOG_FILE = "supervisor.log"


class LinkCut(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Which packets of a node's link are dropped."""

    cut_id: str
    network: Network = "management"
    direction: Literal["both", "inbound", "outbound"] = "both"
    server: tuple[str, int] | None = None  # Only those to and from this address and TCP port.
    mib_per_s: float = 0  # Only those above this rate, in each direction.
    reset: bool = False  # Answer each TCP packet with a reset.


class ControlRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    command: Literal[
        "power_on",
        "power_off",
        "reboot",
        "extend_reboot",
        "set_rack_uplink",
        "save_disk",
        "replace_disk",
        "fill_disk",
        "free_disk",
        "set_sync_rate",
        "cut_link",
        "restore_link",
        "set_clock_offset",
        "block_boot",
        "allow_boot",
        "set_speed_ratio",
        "fail_migrations",
        "restore_migrations",
    ]
    names: tuple[str, ...] = ()  # Of nodes, or of racks.
    # MiB/s for set_rack_uplink, syncs/s for set_sync_rate, a ratio for set_speed_ratio and
    # fail_migrations, otherwise seconds.
    value: float = 0
    disk: Literal["intact", "old", "empty"] = "intact"  # For replace_disk.
    cut: LinkCut | None = None  # For cut_link and restore_link.
    fault_id: str = ""  # Pairs set_speed_ratio or fail_migrations with the request that ends it.
    addresses: tuple[str, ...] = ()  # For fail_migrations: one end of each migration to affect.


@contextlib.contextmanager
def open_socket_path(directory: str | Path) -> Iterator[str]:
    """Yield a path of the socket that fits in `sockaddr_un`, however long `directory` is."""
    with open_descriptor(directory) as descriptor:
        yield f"/proc/self/fd/{descriptor}/supervisor.sock"


async def send_request(directory: str | Path, request: ControlRequest) -> None:
    """Return once the supervisor has done what `request` asks. Raises LabError."""
    try:
        with open_socket_path(directory) as path:
            reader, writer = await asyncio.open_unix_connection(path)
        with contextlib.closing(writer):
            writer.write(msgspec.json.encode(request))
            writer.write_eof()
            error = msgspec.json.decode(await reader.read(), type=str)
    except (OSError, msgspec.DecodeError) as failure:
        error = f"no answer ({failure}); see {Path(directory, LOG_FILE)}"
    if error:
        raise LabError(f"the lab's supervisor failed to {request.command}: {error}")


def get_supervisor_pid(directory: str | Path) -> int | None:
    """Return None unless a lab runs in `directory`."""
    with contextlib.suppress(FileNotFoundError), open(Path(directory, LOCK_FILE)) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(file.read())
    return None
