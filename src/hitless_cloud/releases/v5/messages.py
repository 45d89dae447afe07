"""Message formats of release 5.

request  ReportGuests has a field for each kind of report, where version 4 reserves migration IDs
request  HostHeartbeat is new, and with it the relay of compat/relay.py
request  CopyAhead is new
request  WatchRoutes can ask for a page
reply    RouteState can be a page
"""

from hitless.protocol.configuration import Strict
from hitless_cloud.compat.codec import Codec, Format, Formats
from hitless_cloud.compat.membership import HostHeartbeat, HostHeartbeatReply
from hitless_cloud.releases.v2.messages import pack_routes, unpack_routes
from hitless_cloud.releases.v4 import messages as previous
from hitless_cloud.services import messages as neutral
from hitless_cloud.services.hypervisor.messages import CopyAhead

_OWN_WIRE_TYPES = (
    neutral.ReportGuests,
    neutral.WatchRoutes,
    HostHeartbeat,
    HostHeartbeatReply,
    CopyAhead,
)


class RouteState(Strict, frozen=True):
    revision: int
    packed_routes: bytes
    draining: bool
    gateways: tuple[neutral.Gateway, ...]
    has_more: bool


def _encode_routes(state: neutral.RouteState) -> RouteState:
    packed_routes = pack_routes(state.routes)
    return RouteState(state.revision, packed_routes, state.draining, state.gateways, state.has_more)


def _decode_routes(state: RouteState) -> neutral.RouteState:
    routes = unpack_routes(state.packed_routes)
    if state.has_more and not routes:
        raise ValueError("has_more=True needs at least one route")
    return neutral.RouteState(
        state.revision, routes, state.draining, state.gateways, state.has_more
    )


FORMATS: Formats = {
    **{key: item for key, item in previous.FORMATS.items() if key not in _OWN_WIRE_TYPES},
    neutral.RouteState: Format(RouteState, _encode_routes, _decode_routes),
}
CODEC = Codec({4: previous.FORMATS, 5: FORMATS})
