"""Passes an agent's requests through this conductor's codec and handlers, for the driver."""

from typing import cast

from hitless.rpc.peer import Frame, FrameKind, Handler, Peer
from hitless.rpc.tls import Identity
from hitless_cloud.compat.codec import Codec, ReplyT, Request
from hitless_cloud.services.checks import ConductorProbe
from hitless_cloud.services.messages import ReportPorts, WatchHost, WatchPorts


async def run_probe(handler: Handler, codec: Codec, version: int, probe: ConductorProbe) -> None:
    """Raises if a request fails or a reply is wrong. The report changes no row."""
    peer = Peer()
    peer.identity = Identity(probe.host, "host")

    async def send_request(request: Request[ReplyT]) -> ReplyT:
        body = codec.encode(request, version)
        frame = Frame(FrameKind.REQUEST, 0, type(request).__name__, version, body)
        return cast(ReplyT, codec.decode(await handler(peer, frame), request.reply_type, version))

    state = await send_request(WatchHost(-1))
    # Answered only once this conductor has noticed the host's latest change.
    state = await send_request(WatchHost(state.revision - 1))
    ports = (await send_request(WatchPorts(-1))).ports
    await send_request(ReportPorts({} if probe.is_writing else {probe.guest_id: 0}))
    listed_ids = {guest.guest_id for guest in state.guests} & {port.guest_id for port in ports}
    if probe.guest_id not in listed_ids:
        raise ValueError(f"the desired state of {probe.host} lacks guest {probe.guest_id}")
