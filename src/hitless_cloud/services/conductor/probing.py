"""Passes an agent's requests through this conductor's codec and handlers, for the driver."""

from typing import cast

import msgspec

from hitless.rpc.peer import Frame, FrameKind, Handler, Peer
from hitless.rpc.tls import Identity
from hitless_cloud.compat.codec import Codec, ReplyT, Request
from hitless_cloud.services.checks import ConductorProbe
from hitless_cloud.services.messages import (
    GuestReport,
    MigrationReport,
    ReportGuests,
    ReportPorts,
    WatchHost,
    WatchPorts,
)


async def run_probe(handler: Handler, codec: Codec, version: int, probe: ConductorProbe) -> bytes:
    """Return the guest's GuestSpec and Port as an agent gets them. The reports change no row."""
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
    await send_request(ReportPorts({probe.guest_id: 0}))
    if (
        probe.is_writing
    ):  # No migration has the guest's ID, so the transaction finds nothing to change.
        progress = MigrationReport(probe.guest_id, "listening")
        await send_request(
            ReportGuests((GuestReport(probe.guest_id, "incoming", migration=progress),))
        )
    guest = next((item for item in state.guests if item.guest_id == probe.guest_id), None)
    port = next((item for item in ports if item.guest_id == probe.guest_id), None)
    if guest is None or port is None:
        raise ValueError(f"the desired state of {probe.host} lacks guest {probe.guest_id}")
    return msgspec.msgpack.encode((guest, port))
