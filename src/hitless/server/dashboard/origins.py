"""Which web pages may use this server: its own, and those of the other servers.

A browser never adds the bearer token by itself, so this is a second defence against other sites.
"""

from starlette.datastructures import Headers, MutableHeaders
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from hitless.server.api.routing import create_error_response
from hitless.server.monitoring.peers import Peers
from hitless.server.storage.directory import get_origin

_SECURITY_HEADERS = {
    # A page learns the servers' URLs only after the sign-in, so connect-src cannot list them.
    "Content-Security-Policy": "default-src 'self'; connect-src https:; img-src data:;"
    " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
    " require-trusted-types-for 'script'",
    "Cache-Control": "no-store",  # A cached script may not match an upgraded server.
    "X-Content-Type-Options": "nosniff",
}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Headers": "Authorization, Content-Type",
    "Access-Control-Max-Age": "600",
}


class OriginPolicy:
    def __init__(self, application: ASGIApp, peers: Peers) -> None:
        self._application = application
        self._peers = peers

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        headers, added_headers = Headers(scope=scope), dict(_SECURITY_HEADERS)
        origin, application = headers.get("origin"), self._application
        if origin is not None and origin in self._peers.origins.values():
            added_headers["Access-Control-Allow-Origin"] = origin
            if scope["method"] == "OPTIONS":
                application = Response(status_code=204, headers=_PREFLIGHT_HEADERS)
        elif origin is not None and not _is_same_origin(origin, headers):
            message = f"the origin {origin[:255]!r} is not the `url` of a server"
            application = create_error_response("forbidden", message)

        async def send_with_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                MutableHeaders(scope=message).update(added_headers)
            await send(message)

        await application(scope, receive, send_with_headers)


def _is_same_origin(origin: str, headers: Headers) -> bool:
    """A proxy may have replaced Host. No script can set Sec-Fetch-Site."""
    own_origin = get_origin(f"https://{headers.get('host')}")
    return origin == own_origin or headers.get("sec-fetch-site") == "same-origin"
