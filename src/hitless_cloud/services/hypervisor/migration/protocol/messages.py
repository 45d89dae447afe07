"""The migration stream. The source sends in the format of the cap; replies use the same format.

    source                          destination
    Hello(copy)                ->   checks the certificate against the migration's source
                               <-   Accepted
    Pages, Pages, ... EndRound ->   once for all pages, then for those written meanwhile
                               <-   Accepted
    parks the guest and holds its packets
    Pages, ... Checkpoint      ->   restores the sockets; the guest stays parked, its packets held
                               <-   Accepted
    ExportSize, if it is known ->   keeps it for the volume's first connection
                               <-   Accepted
    UdpFlows, if it has any    ->   adds them to the host's filter
                               <-   Accepted
    records its decision
    Forward                    ->   the first one starts the guest
                               <-   Accepted

The pages of a large guest take other streams, each with a copy process at both ends, and a round
ends once each has acknowledged it. From FRAMES_VERSION on, such a stream begins with `FramesHello`,
and continues without TLS as `memory/frames.py` describes. Below that cap it begins with
`Hello(pages)` and carries `Pages`, and its handshake offers PAGES_PROTOCOL, by which the
destination passes it to a copy process.

The destination sends `FallbackAddress` before it accepts `Hello(copy)`. `ExpectSockets` may come
between two rounds. The source does not wait between `ExportSize` and `UdpFlows`.

Any request may be answered with `Refused`. A failure before the decision aborts the migration.
After it, the source reconnects with `Hello(forward)`, alternately to the migration address and the
fallback address, and repeats `Forward` until it is accepted.
"""

from typing import Annotated, ClassVar, Literal

from msgspec import Meta

from hitless.protocol.configuration import Strict
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.tcp_repair import Connection, UrgentMark

# ALPN names, for peers of release 4. Unless the handshake selects the first, such a peer omits
# FallbackAddress, ExportSize, UdpFlows and parts of a socket's state. This release always has them.
RELEASE_4_PROTOCOL = "hitless-migration-export-size/1"
PAGES_PROTOCOL = "hitless-migration-pages/1"
FRAMES_VERSION = 5
ECN_VERSION = 6  # An earlier destination would refuse `socket_options.ECN`.
KEY_SIZE = 32
AbortReason = Literal["not_converging", "not_migratable", "cancelled", "failed"]


class MigrationError(Exception):
    """Aborts a migration. The guest continues on the source."""

    def __init__(self, reason: AbortReason, detail: str) -> None:
        super().__init__(detail)
        self.reason = reason


class Hello(Strict, frozen=True):
    guest_id: str
    migration_id: str
    purpose: Literal["copy", "pages", "forward"]


class Pages(Strict, frozen=True):
    """The contents of the ranges follow the message, unencoded."""

    ranges: list[tuple[int, int]]  # Offset and size in bytes.


class EndRound(Strict, frozen=True):
    pass


class SocketState(Strict, frozen=True, array_like=True):
    descriptor: int | None  # None if the guest has closed it.
    protocol: Literal["tcp", "udp"]
    blocking: bool
    local: Address
    peer: Address | None
    options: dict[str, bytes]  # Those that differ from a new socket's.
    buffer_sizes: tuple[int, int]  # Send, receive.
    buffer_locks: int  # SO_BUF_LOCK: which of the sizes the program has fixed.
    backlog: int | None = None  # Of a listener.
    connection: Connection | None = None
    initial_sequence: int | None = None  # Of a TCP socket that is still connecting.
    # By sender. For TCP they are whole packets, which `handshakes.py` describes.
    datagrams: tuple[tuple[Address, bytes], ...] = ()
    duplicate_of: int | None = None  # An earlier descriptor of the same socket.
    urgent_mark: UrgentMark | None = None
    has_fin_before_reset: bool = False
    pending_error: int | None = None  # Of a UDP socket, as an errno.
    shutdown: int | None = None  # The argument of a `shutdown` that `connection` does not show.
    window_clamp: int = 0  # TCP_WINDOW_CLAMP, which the kernel changes too.


class Checkpoint(Strict, frozen=True):
    sockets: list[SocketState]
    connection_batches: tuple[bytes, ...] = ()  # See `sockets/workers.py`.


class Forward(Strict, frozen=True):
    """The source has decided to switch. These packets reached it for the guest."""

    packets: list[bytes]


class Accepted(Strict, frozen=True):
    pass


class Refused(Strict, frozen=True):
    detail: str


class MachineState(Strict, frozen=True):
    """A part of a virtual machine's own migration stream, in place of `Pages` and sockets."""

    content: bytes


class UdpFlows(Strict, frozen=True):
    flows: list[tuple[bytes, int]]  # From `udp_flows.export_flows`.


class FallbackAddress(Strict, frozen=True):
    address: str  # HOST:PORT of the destination's listener on the tenant network, or empty.


class ExportSize(Strict, frozen=True):
    size: int  # At the volume's last connection. A smaller export was lost and created again.


class FramesHello(Strict, frozen=True):
    """Opens a stream for pages. Each key is new, and encrypts what that end sends."""

    guest_id: str
    migration_id: str
    source_key: Annotated[bytes, Meta(min_length=KEY_SIZE, max_length=KEY_SIZE)]
    destination_key: Annotated[bytes, Meta(min_length=KEY_SIZE, max_length=KEY_SIZE)]
    purpose: ClassVar[str] = "pages"

    def __repr__(self) -> str:
        return f"FramesHello({self.guest_id!r}, {self.migration_id!r})"  # Without the keys.


class MachineSetup(Strict, frozen=True):
    """From FRAMES_VERSION on, it precedes `MachineState`, and the streams of `channel_count`.

    The destination accepts it with a copy, whose `has_zero_ranges` also holds for its own QEMU.
    """

    ram_kib: Annotated[int, Meta(ge=1)]
    channel_count: Annotated[int, Meta(ge=1, le=255)]  # Of QEMU's multifd.
    has_zero_ranges: bool  # Whether multifd packets can list zero pages, as from QEMU 9.0 on.


class ExpectSockets(Strict, frozen=True):
    """From FRAMES_VERSION on, it announces `Checkpoint.connection_batches` before the pause."""

    count: Annotated[int, Meta(ge=0)]


STREAM_MESSAGES = (Hello, Pages, EndRound, Checkpoint, Forward, Accepted, Refused, MachineState)
# A message's index here is its kind in the frame header: append only.
MESSAGE_KINDS = (
    *STREAM_MESSAGES,
    UdpFlows,
    FallbackAddress,
    ExportSize,
    FramesHello,
    MachineSetup,
    ExpectSockets,
)
