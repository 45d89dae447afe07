"""Starts nbdkit on a storage node, which has no hitless installation.

    nbdkit_start.py ADDRESS PORT VOLUME_DIRECTORY RECORD_DIRECTORY size=SIZE

nbdkit locks an export until its connection ends, and has no option that ends the connection of a
client without power. So its sockets inherit timeouts from the listener that this program binds.

It also creates any missing export. RECORD_DIRECTORY has an empty file for each export that has
existed, so that the guest of a lost one waits, and does not read zeros. Without COMPLETE_MARKER
there, the records may be lost too, and no export is created: `hitless deploy install` restores them
from the cloud's database. If the records are outdated, a hypervisor that has used the export still
notices: a new export is one byte smaller for each second that has passed.
"""

import contextlib
import os
import socket
import sys
from pathlib import Path

CLIENT_TIMEOUT_S = 20  # A client that outlasts it reconnects, and repeats its requests.
COMPLETE_MARKER = ".complete"  # nbdkit refuses an export name that starts with a dot.
_KEEPALIVE_IDLE_S, _KEEPALIVE_INTERVAL_S = 10, 2
_TCP_RTO_MAX_MS, _MAX_RETRANSMISSION_TIMEOUT_MS = 44, 1000
_ACTIVATION_DESCRIPTOR = 3
# nbdkit sets these variables. The rename keeps a power loss from leaving an export of 0 bytes.
# nbdkit syncs only the file, so its name must be durable before any write is acknowledged. The
# record's sync runs in the background, because nbdkit opens no other export until this returns.
_CREATE_COMMAND = """
record="$records/${disk##*/}"
if [ -e "$record" ]; then
    echo "$disk is lost: restore it, or delete $record to continue with zeros" >&2
    exit 1
fi
if [ ! -e "$records/.complete" ]; then
    echo "$disk may be lost, since $records is incomplete: run hitless deploy install" >&2
    exit 1
fi
size=$((size - ($(date +%s) - 1700000000)))
truncate -s "$size" "$disk.new" && mv "$disk.new" "$disk" && sync "$disk" "${disk%/*}" || exit
{ : >"$record" && sync "$record" "$records"; } &
"""


def create_listener(address: str, port: int) -> socket.socket:
    listener = socket.create_server((address, port), backlog=socket.SOMAXCONN)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listener.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_S)
    listener.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_INTERVAL_S)
    # Unlike a keepalive, this also ends a connection with an unacknowledged reply.
    listener.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, CLIENT_TIMEOUT_S * 1000)
    # A reply that an outage has dropped would wait about as long again. Linux 6.15 has the option.
    with contextlib.suppress(OSError):
        listener.setsockopt(socket.SOL_TCP, _TCP_RTO_MAX_MS, _MAX_RETRANSMISSION_TIMEOUT_MS)
    return listener


def record_exports(volume_directory: str, record_directory: str) -> None:
    """Add those that an earlier version, or an operator, has created."""
    for name in set(os.listdir(volume_directory)) - set(os.listdir(record_directory)):
        try:
            Path(record_directory, name).touch()
        except OSError as error:  # On a full disk, the guests must still read.
            print(f"cannot record the export {name}: {error}", file=sys.stderr)
            return


def main(address: str, port: str, volume_directory: str, record_directory: str, size: str) -> None:
    record_exports(volume_directory, record_directory)
    os.dup2(create_listener(address, int(port)).detach(), _ACTIVATION_DESCRIPTOR)
    os.set_inheritable(_ACTIVATION_DESCRIPTOR, True)
    os.environ.update(LISTEN_FDS="1", LISTEN_PID=str(os.getpid()))
    # One thread for each connection keeps 9,000 of them within the PID limit.
    command = ["nbdkit", "--foreground", "--threads=1", "ondemand", f"dir={volume_directory}", size]
    os.execvp(command[0], [*command, f"records={record_directory}", f"command={_CREATE_COMMAND}"])


if __name__ == "__main__":
    main(*sys.argv[1:])
