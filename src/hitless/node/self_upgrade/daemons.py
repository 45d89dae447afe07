"""Finds, probes and kills the daemons that the service manager runs from an installation."""

import contextlib
import os
import signal
import socket
import ssl
import struct
from collections.abc import Iterator
from pathlib import Path

from hitless.protocol.installation import Daemon

NODE_AGENT = "node"
_PROBE_TIMEOUT_S = 2.0
_TCP_LISTEN = "0A"


def list_daemons(root: Path) -> list[Daemon]:
    """Return each child of PID 1 that runs `hitless server` or `hitless NAME serve` from `root`."""
    return [daemon for pid in _list_pids() if (daemon := _identify_daemon(root, pid))]


def kill_daemon(root: Path, daemon: Daemon) -> None:
    """Sends SIGKILL, because the database agent would stop PostgreSQL at SIGTERM."""
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(daemon.pid)) as pidfd:
        if _identify_daemon(root, daemon.pid) == daemon:
            signal.pidfd_send_signal(pidfd.fileno(), signal.SIGKILL)


def is_answering(daemon: Daemon) -> bool:
    """Whether one of its ports completes a TLS handshake, which takes a running event loop."""
    try:
        return any(map(_completes_handshake, _list_own_listeners(daemon.pid)))
    except OSError:  # It has exited.
        return False


def _completes_handshake(address: tuple[str, int]) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # Nothing is sent.
    try:
        with socket.create_connection(address, _PROBE_TIMEOUT_S) as connection:
            context.wrap_socket(connection).close()
    except OSError:
        return False
    return True


def _list_pids() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def _identify_daemon(root: Path, pid: int) -> Daemon | None:
    try:
        arguments = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
        if len(arguments) < 4 or not arguments[1].endswith("/bin/hitless"):
            return None
        parent_pid = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    except (FileNotFoundError, ProcessLookupError):
        return None
    interpreter, _, name, subcommand = arguments[:4]
    prefix = Path(interpreter).parent.parent.resolve()
    if parent_pid == 1 and prefix.parent == root and (name == "server" or subcommand == "serve"):
        return Daemon(name, prefix.name, pid)
    return None


def _list_socket_inodes(pid: int) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for entry in os.scandir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if (target := os.readlink(entry)).startswith("socket:["):
                    yield target.removeprefix("socket:[").removesuffix("]")


def _list_own_listeners(pid: int) -> list[tuple[str, int]]:
    inodes, listeners = set(_list_socket_inodes(pid)), {}
    for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        if fields[3] == _TCP_LISTEN and fields[9] in inodes:
            address, port = (int(item, 16) for item in fields[1].split(":"))
            listeners[fields[9]] = (socket.inet_ntoa(struct.pack("=I", address)), port)
    if len(listeners) > 1:  # A node agent also keeps copies of its services' sockets.
        for other_pid in set(_list_pids()) - {pid}:
            for inode in _list_socket_inodes(other_pid):
                listeners.pop(inode, None)
    return list(listeners.values())
