"""Copies of the sets that tell a server's connections apart, for the repair of a flushed ruleset.

Without them the repaired filter would take each inbound connection for one that the guest opened.
"""

import contextlib
import logging
import socket
import struct
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.protocol.configuration import Strict
from hitless_cloud.linux.nftables_netlink import NftablesNetlink
from hitless_cloud.services.hypervisor.messages import get_interface_name
from hitless_cloud.services.messages import Port
from hitless_cloud.services.network.guard import list_accepting_ports
from hitless_cloud.services.network.names import (
    EXCEPTIONS,
    EXTRA_EXCEPTIONS,
    SERVED_PORTS,
    SERVER_MARKER_KEY,
    TABLE_ID,
)

# The set with the server's marker is read and written last, so the marker proves a whole copy.
_KEY_SIZES = {EXCEPTIONS: 16, EXTRA_EXCEPTIONS: 16, SERVED_PORTS: 8}
_log = logging.getLogger(__name__)


class _Copy(Strict, frozen=True):
    format_version: Literal[1]
    guest_id: str
    sets: dict[str, dict[bytes, int]]  # By kind of set, each key with its milliseconds to live.


class SavedFlows:
    def __init__(self, directory: Path, netlink: NftablesNetlink) -> None:
        self._directory = directory
        self._netlink = netlink

    def save(self, port: Port) -> bool:
        """Return False, and keep the previous copy, if the sets have lost the server's marker."""
        sets = {
            kind: self._netlink.list_expiring_keys(TABLE_ID, kind + port.address, b"", size)
            for kind, size in _KEY_SIZES.items()
        }
        if SERVER_MARKER_KEY not in sets[SERVED_PORTS]:
            return False
        try:
            self._directory.mkdir(exist_ok=True)
            content = msgspec.msgpack.encode(_Copy(1, port.guest_id, sets))
            write_file(self._directory / port.address, content, sync=False)
        except OSError as error:  # A full directory must not delay a report.
            _log.error("the connections of guest %s are not saved: %s", port.guest_id, error)
        return True

    def restore(self, port: Port) -> bool:
        """Add the saved keys to the guest's sets, and return whether there was a copy."""
        try:
            copy = msgspec.msgpack.decode((self._directory / port.address).read_bytes(), type=_Copy)
        except (FileNotFoundError, ValueError):
            return False
        if copy.guest_id != port.guest_id:
            return False
        # These include the ports that accepted their first connection after the copy.
        numbers = list_accepting_ports(self._netlink, get_interface_name(port.address))
        keys = [(struct.pack("!B3xH2x", socket.IPPROTO_TCP, number), 0) for number in numbers]
        self._netlink.add_keys(TABLE_ID, SERVED_PORTS + port.address, keys)
        for kind in _KEY_SIZES:
            keys = [item for item in copy.sets[kind].items() if item[1]]
            keys.sort(key=lambda item: item[0] == SERVER_MARKER_KEY)
            # Only the exceptions can be full, and a missing exception admits nothing.
            with contextlib.suppress(*(() if kind == SERVED_PORTS else (OSError,))):
                self._netlink.add_keys(TABLE_ID, kind + port.address, keys)
        return True

    def delete(self, address: str) -> None:
        (self._directory / address).unlink(missing_ok=True)
