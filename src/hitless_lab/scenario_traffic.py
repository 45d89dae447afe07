"""The `traffic` table of a named guest."""

from typing import Annotated

from msgspec import Meta

from hitless.protocol.configuration import Strict
from hitless_lab.guest.protocol import MAX_FLOW_COUNT

_Rate = Annotated[float, Meta(ge=0, le=100_000)]


class Traffic(Strict, frozen=True):
    """Each rate is the total of the guest."""

    tcp_mbit_per_s: _Rate = 0  # In each direction: the guest echoes it.
    tcp_stream_count: Annotated[int, Meta(ge=1, le=64)] = 1
    udp_packets_per_s: Annotated[float, Meta(ge=0, le=10_000_000)] = 0
    udp_payload_bytes: Annotated[int, Meta(ge=16, le=1472)] = 1400
    udp_flow_count: Annotated[int, Meta(ge=1, le=MAX_FLOW_COUNT)] = 1  # Each has a sending process.
    udp_echo: bool = False
    disk_mib_per_s: _Rate = 0  # Of synced writes. As much is read back.
