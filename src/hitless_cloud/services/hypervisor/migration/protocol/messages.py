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

The pages of a large guest take one or two other streams, which begin with `Hello(pages)`. A round
ends once each has had its `EndRound` accepted. Their TLS handshake offers PAGES_PROTOCOL, by which
the destination passes them to a copy process; one that ignores it receives them in a thread.

The source sends `UdpFlows`, and `datagrams` in a TCP socket's state, only if the TLS handshake has
selected the protocol UDP_FLOWS_PROTOCOL. That does not depend on the cap, and a build that does not
know these extensions never receives them. FALLBACK_PROTOCOL includes them, and makes the
destination send `FallbackAddress` before it accepts `Hello(copy)`. EXPORT_SIZE_PROTOCOL includes
both, and adds `ExportSize` and a socket's TCP_WINDOW_CLAMP.

Any request may be answered with `Refused`. A failure before the decision aborts the migration.
After it, the source reconnects with `Hello(forward)`, alternately to the migration address and the
fallback address, and repeats `Forward` until it is accepted.
"""

from typing import Literal

from hitless.protocol.configuration import Strict
from hitless_cloud.linux.packets import Address
from hitless_cloud.linux.tcp_repair import Connection

UDP_FLOWS_PROTOCOL = "hitless-migration-udp-flows/1"
FALLBACK_PROTOCOL = "hitless-migration-fallback/1"
EXPORT_SIZE_PROTOCOL = "hitless-migration-export-size/1"
# In the order of preference.
STREAM_PROTOCOLS = (EXPORT_SIZE_PROTOCOL, FALLBACK_PROTOCOL, UDP_FLOWS_PROTOCOL)
PAGES_PROTOCOL = "hitless-migration-pages/1"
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


class Checkpoint(Strict, frozen=True):
    sockets: list[SocketState]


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


STREAM_MESSAGES = (Hello, Pages, EndRound, Checkpoint, Forward, Accepted, Refused, MachineState)
# A message's index here is its kind in the frame header: append only.
MESSAGE_KINDS = (*STREAM_MESSAGES, UdpFlows, FallbackAddress, ExportSize)
