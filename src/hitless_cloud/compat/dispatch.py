"""Serves neutral request handlers, replying in each request's version."""

from collections.abc import Awaitable, Callable, Mapping
from typing import Any

from hitless.rpc.peer import Frame, Handler, Peer, RemoteError
from hitless_cloud.compat.codec import Codec, Request, UnreadableFormatError

RequestHandlers = Mapping[type[Request[Any]], Callable[[Peer, Any], Awaitable[object]]]


def create_handler(codec: Codec, handlers: RequestHandlers) -> Handler:
    request_types = {request_type.__name__: request_type for request_type in handlers}

    async def handle_frame(peer: Peer, frame: Frame) -> bytes:
        request_type = request_types.get(frame.method)
        if request_type is None:
            raise RemoteError("unreadable", f"unknown method {frame.method!r}")
        try:
            request = codec.decode(frame.body, request_type, frame.version)
        except UnreadableFormatError as error:
            raise RemoteError("unreadable", str(error)) from None
        return codec.encode(await handlers[request_type](peer, request), frame.version)

    return handle_frame
