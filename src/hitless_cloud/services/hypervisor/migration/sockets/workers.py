"""Shares the plain TCP connections of a pause among processes, on the source and the destination.

Each takes about 130 system calls, so one thread moves 2,000 at most. A connection is *plain* if its
restore depends on no other socket and on no injected packet. The hypervisor moves all others itself
(journal/design/parallel-sockets.md).
"""

import array
import collections
import contextlib
import fcntl
import itertools
import math
import os
import socket
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from hitless.protocol.guest import MAX_INSTALL_COUNT
from hitless.rpc.channel import close_descriptors
from hitless_cloud.compat.codec import Codec
from hitless_cloud.linux import libc
from hitless_cloud.linux.descriptor_table import reserve_descriptors
from hitless_cloud.linux.namespaces import enter_network_namespace
from hitless_cloud.services.hypervisor.guest import Guest
from hitless_cloud.services.hypervisor.launcher import get_user_id
from hitless_cloud.services.hypervisor.migration.memory.copy_process import CopyProcess, ForkServer
from hitless_cloud.services.hypervisor.migration.memory.endpoint import PageEndpoint
from hitless_cloud.services.hypervisor.migration.protocol.messages import (
    MigrationError,
    SocketState,
)
from hitless_cloud.services.hypervisor.migration.protocol.stream import Stream
from hitless_cloud.services.hypervisor.migration.sockets import checkpoint as sockets
from hitless_cloud.services.hypervisor.migration.sockets import socket_options, socket_restore

MIN_SOCKET_COUNT = 512  # Fewer take under 100 ms in one thread.
_MAX_WORKER_COUNT = 24
_MAX_CPU_RATIO = 0.75
_MIN_SOCKETS_PER_WORKER, _MAX_SOCKETS_PER_CPU = 128, 500
_BATCH_LENGTH = 32  # Descriptors that a worker takes at a time, for about 3 ms.
_MAX_SOCKET_COUNT = 12_000  # Above it, the serial steps fill the pause.
_SILENCE_TIMEOUT_S = 1.0  # In a pause. Then a worker is killed.
_spare_sockets: list[socket.socket] = []  # In a worker of a destination, created before the pause.


class Batch(NamedTuple):
    descriptors: list[int]  # In the guest.
    content: bytes  # Their states, as a MessagePack list of `SocketState`.


def get_max_socket_count() -> int:
    """Return how many sockets can move in one pause with this host's CPUs."""
    count = min(len(os.sched_getaffinity(0)) * _MAX_SOCKETS_PER_CPU, _MAX_SOCKET_COUNT)
    return max(count, sockets.MAX_SOCKET_COUNT)


def _get_max_worker_count() -> int:
    return max(1, min(_MAX_WORKER_COUNT, int(len(os.sched_getaffinity(0)) * _MAX_CPU_RATIO)))


class SocketWorkers:
    """Those of one migration. Call `start` and `close` in the event loop; the others block.

    A cancellation must not kill a worker, which may have a socket of the guest in repair mode.
    """

    def __init__(self, guest: Guest, codec: Codec) -> None:
        self._guest = guest
        self._codec = codec
        self._processes: list[CopyProcess] = []
        self._stack = contextlib.ExitStack()

    def start(self, socket_count: int) -> None:
        """Start as many workers as `socket_count` is worth, unless there are any."""
        if self._processes or socket_count < MIN_SOCKET_COUNT:
            return
        server = ForkServer(self._codec, preloaded_module=__name__)
        self._stack.callback(server.stop)
        count = min(_get_max_worker_count(), math.ceil(socket_count / _MIN_SOCKETS_PER_WORKER))
        for _ in range(count):
            unconnected = contextlib.closing(Stream(socket.socket(), self._codec))
            self._processes.append(server.start_process(self._stack.enter_context(unconnected)))

    def close(self) -> None:
        self._processes.clear()
        self._stack.close()

    def wait_until_ready(self) -> None:
        reserve_descriptors(len(os.listdir("/proc/self/fd")) + _MAX_SOCKET_COUNT)
        self._call_all(_list_inodes, itertools.repeat((self._guest.pid, [])))
        for process in self._processes:
            process.timeout_s = _SILENCE_TIMEOUT_S

    def create_spare_sockets(self, socket_count: int) -> None:
        """Create sockets for `restore_connections` while the guest still runs on its source."""
        if self._processes:
            count = min(socket_count, _MAX_SOCKET_COUNT) // len(self._processes) + _BATCH_LENGTH
            arguments = (self._guest.network_namespace, self._guest.spec.address, count)
            self._call_all(_create_spare_sockets, itertools.repeat(arguments))

    def read_socket_inodes(self) -> dict[int, int]:
        """Like `checkpoint.read_socket_inodes`."""
        if not self._processes:
            return sockets.read_socket_inodes(self._guest)
        pid = self._guest.pid
        shares = self._split(sorted(map(int, os.listdir(f"/proc/{pid}/fd"))))
        parts = self._call_all(_list_inodes, [(pid, share) for share in shares])
        return {descriptor: inode for part in parts for descriptor, inode in part.items()}

    def read_connections(
        self, inodes: Mapping[int, int], deadline: float, *, includes_ecn: bool = False
    ) -> list[Batch]:
        """Return the plain connections among the `inodes` of a parked guest."""
        if not self._processes:
            return []
        guest, counts = self._guest, collections.Counter(inodes.values())
        unshared = array.array("i", (key for key, inode in inodes.items() if counts[inode] == 1))
        # The workers take their batches from this pipe, so a slow CPU delays only one batch.
        queue, output = os.pipe()
        try:
            with open(output, "wb") as file:
                fcntl.fcntl(file, fcntl.F_SETPIPE_SZ, unshared.itemsize * len(unshared))
                file.write(unshared)
            arguments = (guest.pidfd, guest.spec.address, queue, deadline, includes_ecn)
            results = self._call_all(_read_connections, itertools.repeat(arguments))
        except OSError:
            sockets.cancel_reading(guest)  # A worker may have died.
            raise
        finally:
            os.close(queue)
        return [batch for batches in results for batch in batches]

    @contextlib.contextmanager
    def restore_connections(self, batches: Sequence[bytes]) -> Iterator[dict[int, int]]:
        """Yield the new sockets of an incoming guest, by the descriptors that they had."""
        if not self._processes:
            raise ValueError("a checkpoint has connection_batches, but none were announced")
        guest, numbers = self._guest, dict[int, int]()
        with contextlib.ExitStack() as stack:
            stack.callback(lambda: close_descriptors(list(numbers.values())))
            shares = self._split(batches)
            pairs = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in shares]
            for end in (end for pair in pairs for end in pair):
                stack.enter_context(end).setblocking(False)
            arguments = [
                (guest.network_namespace, guest.spec.address, share, pair[1].fileno())
                for share, pair in zip(shares, pairs, strict=True)
            ]
            results = self._call_all(_restore_connections, arguments)
            for (targets, segments), (receiver, _) in zip(results, pairs, strict=True):
                for start in range(0, len(targets), MAX_INSTALL_COUNT):
                    received = socket.recv_fds(receiver, 1, MAX_INSTALL_COUNT)[1]
                    chunk = targets[start : start + MAX_INSTALL_COUNT]
                    numbers |= dict(zip(chunk, received, strict=True))
                for segment in segments:
                    guest.inbound.inject(segment)
            yield numbers

    def _split(self, items: Sequence[Any]) -> list[Sequence[Any]]:
        """Return one contiguous share of `items` for each worker."""
        count = len(self._processes)
        bounds = [index * len(items) // count for index in range(count + 1)]
        return [items[start:end] for start, end in itertools.pairwise(bounds)]

    def _call_all(self, function: Callable[..., Any], arguments: Iterable[Any]) -> list[Any]:
        """Call `function` in each worker. Raise only after every call has ended."""
        results, errors = [], []
        for process, own_arguments in zip(self._processes, arguments, strict=False):
            process.start_call(function, *own_arguments)
        for process in self._processes:
            try:
                results.append(process.finish_call())
            except (OSError, ValueError) as error:
                errors.append(error)
        if errors:
            raise errors[0]
        return results


# The functions below run in a worker. Their descriptors are numbers in the hypervisor.


def _list_inodes(_: PageEndpoint, pid: int, descriptors: Sequence[int]) -> dict[int, int]:
    return sockets.list_socket_inodes(pid, descriptors)


def _is_plain(state: SocketState, guest_address: str) -> bool:
    connection = state.connection
    return (
        connection is not None
        and state.peer is not None
        and (connection.local_fin, connection.peer_ending) == ("none", "none")
        and state.urgent_mark is None
        and not socket_restore.is_local_host(state.peer[0], guest_address)
        and not socket_options.has_final_options(state.options)
    )


def _read_connections(
    endpoint: PageEndpoint,
    pidfd: int,
    address: str,
    queue: int,
    deadline: float,
    includes_ecn: bool,
) -> list[Batch]:
    """Take batches from the pipe `queue` until its end, or until `deadline`."""
    pidfd, queue, batches = endpoint.copy_descriptor(pidfd), endpoint.copy_descriptor(queue), []
    try:
        while time.monotonic() <= deadline and (content := os.read(queue, 4 * _BATCH_LENGTH)):
            batches.append(_read_batch(pidfd, address, array.array("i", content), includes_ecn))
    finally:
        close_descriptors([pidfd, queue])
    return batches


def _read_batch(pidfd: int, address: str, descriptors: Sequence[int], includes_ecn: bool) -> Batch:
    """Omit each socket that is not plain or cannot move."""
    states = []
    for descriptor in descriptors:
        with (
            socket.socket(fileno=libc.pidfd_getfd(pidfd, descriptor)) as connection,
            contextlib.suppress(MigrationError, sockets.NotTransferableError),
        ):
            if sockets.get_protocol(descriptor, connection) == "tcp":
                state = sockets.read_socket(
                    descriptor, "tcp", connection, includes_ecn=includes_ecn
                )
                if _is_plain(state, address):
                    states.append(state)
    return Batch([state.descriptor or 0 for state in states], msgspec.msgpack.encode(states))


def _create_spare_sockets(endpoint: PageEndpoint, namespace: int, address: str, count: int) -> None:
    """Fill `_spare_sockets` up to `count`."""
    user_id = get_user_id(address)
    with open(endpoint.copy_descriptor(namespace)) as file, enter_network_namespace(file.fileno()):
        while len(_spare_sockets) < count:
            _spare_sockets.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            os.fchown(_spare_sockets[-1].fileno(), user_id, -1)


def _restore_connections(
    endpoint: PageEndpoint, namespace: int, address: str, batches: Sequence[bytes], output: int
) -> tuple[list[int], list[bytes]]:
    """Send the sockets to `output`. Return their descriptors in the guest, and packets for them."""
    targets: list[int] = []
    segments: list[bytes] = []  # Each only provokes a delayed ACK.
    numbers: list[int] = []
    for batch in batches:  # Each reuses the memory of the one before, which saves page faults.
        states = msgspec.msgpack.decode(batch, type=list[SocketState])
        if not all(state.descriptor is not None and _is_plain(state, address) for state in states):
            raise ValueError("connection_batches has a socket that is no plain connection")
        if len(_spare_sockets) < len(states):
            _create_spare_sockets(endpoint, namespace, address, len(states))
        pairs = [(state, _spare_sockets.pop()) for state in states]
        socket_restore.restore_sockets(pairs, address, segments.append)
        numbers += (connection.detach() for _, connection in pairs)
        targets += (state.descriptor or 0 for state in states)
    with socket.socket(fileno=endpoint.copy_descriptor(output)) as sender:
        for start in range(0, len(numbers), MAX_INSTALL_COUNT):
            socket.send_fds(sender, [b"\0"], numbers[start : start + MAX_INSTALL_COUNT])
    close_descriptors(numbers)
    return targets, segments
