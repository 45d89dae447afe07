"""What a supervised service implements. `hitless.protocol.supervised.run_service` drives it.

    first start   prepare, register(sole), start
    restart       successor: prepare ... predecessor: stop, killed. successor: register(sole), start
    socket_pass   successor: prepare ... register, start. predecessor: stop, exit
    handoff       successor: prepare ... register. Then, concurrently:
                    predecessor: export_state, then release_state, or resume after an abort
                    successor:   import_state, then resume, or release_state after an abort

A handoff is decided by a single token that both processes try to take: the successor once it has
imported, the predecessor once its deadline has passed or the successor has exited. So exactly one
of them resumes, even if the node agent dies. If the one with the token then fails, the node agent
kills it and calls `start` on the other, which recovers from the descriptor store.
"""

import dataclasses
import socket
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol


class StoredEntry(NamedTuple):
    metadata: bytes
    descriptors: Sequence[int]  # Owned by the receiver.


class DescriptorStore(Protocol):
    """Copies of descriptors that the node agent keeps for this component until a reboot.

    Keep the descriptors open until `drop`: they are sent again when the node agent restarts. For
    the same reason a successor stores its entries again after a handoff.
    """

    def store(self, key: str, metadata: bytes, descriptors: Sequence[int]) -> None:
        """Add or replace an entry of at most 250 descriptors and 60 KiB, without blocking."""

    def drop(self, key: str) -> None: ...


@dataclasses.dataclass(frozen=True)
class ServiceContext:
    node: str
    component: str
    release: str
    incarnation: str  # Unique to this process: "NODE:RANDOM:RELEASE".
    config_path: str
    state_directory: str  # Of this component; shared by its releases; survives a reboot.
    runtime_directory: str  # Of this node; emptied by a reboot.
    descriptors: DescriptorStore


class Service(Protocol):
    async def prepare(self) -> None:
        """Warm up beside a running predecessor, with no effect that anyone can notice."""

    async def register(self, *, sole: bool) -> None:
        """Join the member registry. `sole`: every earlier process of this component has ended.

        With `sole`, a service that guests depend on may return at once and register later.
        """

    async def start(self, stored: Mapping[str, StoredEntry]) -> None:
        """Adopt whatever is running and begin to serve. Returning means ready."""

    async def stop(self) -> None:
        """Finish the work in flight and leave everything running. The process then exits.

        A successor may start as soon as this returns, so no thread may have an effect afterwards.
        """

    async def retire_peer(self, incarnation: str) -> None:
        """Deregister another process of this component, which has exited or is killed."""

    async def answer_query(self, name: str, argument: bytes) -> bytes: ...


class HandoffService(Service, Protocol):
    async def quiesce(self) -> None:
        """Before the pause: finish or refuse work that cannot be handed off. `resume` undoes it."""

    async def export_state(self, channel: socket.socket, successor_format: str) -> None:
        """Stop all guest I/O and send the state over `channel` (SOCK_SEQPACKET, non-blocking).

        `successor_format` is the successor's `cloud_format_version`, or without one its release's
        name. Cancelled at the deadline.
        """

    async def import_state(self, channel: socket.socket) -> None:
        """Receive the state. Do no guest I/O."""

    def resume(self) -> None:
        """This process has the token: start guest I/O on the state that it holds."""

    def release_state(self) -> None:
        """The other process has the token: forget the state, and be ready for `start`."""
