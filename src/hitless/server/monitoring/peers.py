"""The other servers: where they listen, and forwarding of a page's requests to the leader."""

import asyncio
import contextlib
from typing import NoReturn

import httpx
import msgspec
from starlette.requests import Request
from starlette.responses import Response

from hitless.rpc.tls import create_anonymous_context
from hitless.server.leadership.leader import Leadership
from hitless.server.storage.directory import find_leader_url, get_origin, list_urls

_FORWARDED_HEADER = "X-Hitless-Forwarded"
_POLL_INTERVAL_S = 1.0
_READ_TIMEOUT_S = 4.0  # A hung leader has a successor by then.
_COMMAND_TIMEOUT_S = 60.0


class Peers:
    def __init__(self, leadership: Leadership) -> None:
        config = leadership.config
        self.origins = {config.name: get_origin(config.url)}  # Of every server, by name.
        self._leadership = leadership
        context = create_anonymous_context(config.tls.authority)
        self._http = httpx.AsyncClient(verify=context, trust_env=False)

    async def run(self) -> NoReturn:
        await self._leadership.has_tables.wait()
        while True:
            with contextlib.suppress(ConnectionError):
                urls = await list_urls(self._leadership.database)
                self.origins = {name: get_origin(url) for name, url in sorted(urls.items())}
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def close(self) -> None:
        await self._http.aclose()

    async def forward_request(self, request: Request, body: object) -> Response:
        """A browser may reach or trust only one of the servers."""
        has_tables = self._leadership.has_tables.is_set()
        url = await find_leader_url(self._leadership.database) if has_tables else None
        if url is None or _FORWARDED_HEADER in request.headers:
            raise ConnectionError(self._leadership.describe_refusal())
        headers = {"Authorization": request.headers["authorization"], _FORWARDED_HEADER: "1"}
        try:
            reply = await self._http.request(
                "GET" if body is None else request.method,
                get_origin(url) + request.scope["raw_path"].decode("latin-1"),
                params=tuple(request.query_params.multi_items()),
                headers=headers,
                content=None if body is None else msgspec.json.encode(body),
                timeout=_READ_TIMEOUT_S if body is None else _COMMAND_TIMEOUT_S,
            )
        except (httpx.HTTPError, httpx.InvalidURL, OSError) as error:
            cause = str(error) or type(error).__name__
            raise ConnectionError(f"the leader at {url} did not answer: {cause}") from None
        retry_headers = {"Retry-After": "1"} if "retry-after" in reply.headers else {}
        if reply.status_code == 401:  # A page would otherwise sign out.
            raise ConnectionError(f"the leader at {url} lacks this user in its `users`")
        return Response(reply.content, reply.status_code, retry_headers, "application/json")
