"""What every route shares: authentication, the leader check, body limits and error replies."""

import asyncio
import collections
import dataclasses
import tempfile
import time
from collections.abc import Callable, Coroutine
from typing import Annotated, Any

import msgspec
import structlog
from starlette.middleware import Middleware
from starlette.middleware.gzip import GZipMiddleware
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import ASGIApp, Receive, Scope, Send

from hitless.linux.files import Buffer, map_file
from hitless.orchestrator.driver import BlockedError, Blocker
from hitless.orchestrator.model.errors import NotFoundError, RefusedError
from hitless.orchestrator.runtime.command_guards import Observed
from hitless.protocol.bundle import MAX_BUNDLE_BYTES
from hitless.protocol.escaping import encode_json
from hitless.protocol.node_api import StaleEpochError
from hitless.rpc.http_server import extend_request_timeout
from hitless.rpc.rate_limit import RateLimiter
from hitless.server.api.messages import MAX_TEXT_LENGTH, OBSERVED_HEADER, ErrorCode, ErrorReply
from hitless.server.config import Role, User
from hitless.server.leadership.leader import Leadership, Term
from hitless.server.users import UserStore

MAX_BODY_BYTES = 1 << 20
UPLOAD_IDLE_TIMEOUT_S = 60.0
REQUESTS_PER_S = 200.0  # For one user on one server.
MAX_CONCURRENT_REQUESTS = 200  # Likewise. An event stream counts for as long as it is open.
PathName = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]{1,255}\Z")]
SequenceNumber = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
STATUS_CODES: dict[ErrorCode, int] = {
    "invalid_request": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "refused": 409,
    "blocked": 409,
    "rate_limited": 429,
    "not_leader": 503,
    "unavailable": 503,
}
_log = structlog.get_logger("audit")
_refusal_limiter = RateLimiter(20)  # Anyone can cause these lines, so they must not fill a disk.


class RequestError(Exception):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code: ErrorCode = code


@dataclasses.dataclass(frozen=True)
class Call:
    request: Request
    leadership: Leadership
    term: Term
    actor: str
    body: Any  # Of the endpoint's `request_type`.

    def get_user(self) -> User:
        """Raises RequestError once the token has expired or is revoked."""
        return authenticate(self.request, self.leadership.users)

    def require_operator(self, action: str) -> None:
        _require_role(self.get_user(), "operator", action)

    def get_query_parameter(self, name: str, value_type: Any, default: object) -> Any:
        return _convert(name, self.request.query_params.get(name, str(default)), value_type)

    def get_path_parameter(self, name: str) -> str:
        return str(_convert(name, self.request.path_params[name], PathName))

    def get_flag(self, name: str) -> bool:
        return bool(self.get_query_parameter(name, bool, "false"))

    def get_observed(self) -> Observed | None:
        if (text := self.request.headers.get(OBSERVED_HEADER)) is None:
            return None
        numbers = text.partition(":")[::2]
        return Observed(*(_convert(OBSERVED_HEADER, item, SequenceNumber) for item in numbers))

    def get_after_sequence(self) -> int:
        return int(self.get_query_parameter("after", SequenceNumber, 0))


@dataclasses.dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    role: Role
    # Returns a Response, a value of `reply_type`, or None for an empty object.
    handler: Callable[[Call], Coroutine[Any, Any, object]]
    reply_type: Any = dict
    request_type: Any = None  # `bytes` is a bundle, and every other type is JSON.
    # Answers on a server that is not the leader. It receives the request and its decoded body.
    follower_handler: Callable[[Request, Any], Coroutine[Any, Any, Response]] | None = None
    is_compressed: bool = False

    @property
    def reads_bundles(self) -> bool:
        fields = getattr(self.request_type, "__struct_fields__", ())
        return "release" in fields or self.path.endswith(("/releases", "/uploads"))


class ConcurrencyLimiter:
    """Keeps one user's requests in progress from occupying every connection of the server."""

    def __init__(self, application: ASGIApp, users: UserStore) -> None:
        self._application = application
        self._users = users
        self._request_counts: collections.Counter[str] = collections.Counter()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            name = authenticate(Request(scope), self._users).name
        except RequestError:
            return await self._application(scope, receive, send)
        if self._request_counts[name] >= MAX_CONCURRENT_REQUESTS:
            message = f"{name} has {MAX_CONCURRENT_REQUESTS} requests in progress"
            return await create_error_response("rate_limited", message)(scope, receive, send)
        self._request_counts[name] += 1
        try:
            await self._application(scope, receive, send)
        finally:
            self._request_counts[name] -= 1


def create_route(endpoint: Endpoint, leadership: Leadership, limiter: RateLimiter) -> Route:
    async def respond(request: Request) -> Response:
        try:
            result = await _call_endpoint(endpoint, leadership, limiter, request)
        except RequestError as error:
            return create_error_response(error.code, str(error))
        except NotFoundError as error:
            return create_error_response("not_found", str(error))
        except RefusedError as error:
            return create_error_response("refused", str(error))
        except BlockedError as error:
            return create_error_response("blocked", str(error), error.blockers)
        except StaleEpochError as error:
            return create_error_response("not_leader", str(error))
        except (ConnectionError, ClientDisconnect) as error:
            return create_error_response("unavailable", str(error))
        if isinstance(result, Response):
            return result
        content = encode_json({} if result is None else result)
        return Response(content, media_type="application/json")

    middleware = [Middleware(GZipMiddleware, compresslevel=1)] if endpoint.is_compressed else []
    return Route(endpoint.path, respond, methods=[endpoint.method], middleware=middleware)


def create_error_response(
    code: ErrorCode, message: str, blockers: tuple[Blocker, ...] = ()
) -> Response:
    headers = {
        401: {"WWW-Authenticate": "Bearer"},
        429: {"Retry-After": "1"},
        503: {"Retry-After": "1"},
    }
    content = encode_json(ErrorReply(code, message, blockers))
    status_code = STATUS_CODES[code]
    return Response(content, status_code, headers.get(status_code), "application/json")


def authenticate(request: Request, users: UserStore) -> User:
    scheme, _, token = request.headers.get("authorization", "").partition(" ")
    message = "the Authorization header has no valid bearer token"
    if scheme.lower() == "bearer" and token.strip():
        for user in users.find_users(token.strip()):
            if user.expires_at is None or time.time() < user.expires_at.timestamp():
                return user
            message = f"the token of {user.name} expired at {user.expires_at.isoformat()}"
    raise RequestError("unauthenticated", message)


def _require_role(user: User, role: Role, action: str = "this") -> None:
    if not user.has_role(role):
        message = f"{user.name} has the role {user.role}; {action} needs the role {role}"
        raise RequestError("forbidden", message)


async def _call_endpoint(
    endpoint: Endpoint, leadership: Leadership, limiter: RateLimiter, request: Request
) -> object:
    user = None
    try:
        user = authenticate(request, leadership.users)
        if not limiter.admit(user.name):
            raise RequestError("rate_limited", f"{user.name} exceeds {REQUESTS_PER_S:g} requests/s")
    except RequestError as error:
        if endpoint.role != "viewer" and _refusal_limiter.admit(error.code):
            _log_command(request, user, refusal=error.code)
        raise
    if endpoint.role != "viewer":  # The journal has only the commands that were accepted.
        _log_command(request, user)
    _require_role(user, endpoint.role)
    body = await _read_body(request, endpoint.request_type) if endpoint.request_type else None
    if (term := leadership.get_term()) is None:
        if endpoint.follower_handler is not None:
            return await endpoint.follower_handler(request, body)
        raise RequestError("not_leader", leadership.describe_refusal())
    if endpoint.reads_bundles:  # On the loop, a large new file could cost the leader its lease.
        await asyncio.to_thread(leadership.bundles.load_bundles)
    return await term.run_command(
        endpoint.handler(Call(request, leadership, term, user.name, body))
    )


def _log_command(request: Request, user: User | None, **fields: str) -> None:
    _log.info(
        "command",
        actor=user and user.name,
        role=user and user.role,
        method=request.method,
        path=request.url.path[:MAX_TEXT_LENGTH],
        client=request.client and request.client.host,
        **fields,
    )


async def _receive_body(request: Request, max_bytes: int) -> bytes:
    content = bytearray()
    async for chunk in request.stream():
        content += chunk
        if len(content) > max_bytes:
            raise RequestError("invalid_request", f"the body exceeds {max_bytes} bytes")
    return bytes(content)


async def _receive_bundle(request: Request) -> Buffer:
    """Spool the body to a temporary file, for as long as it keeps arriving."""
    declared_bytes = int(request.headers.get("content-length", 0))
    extend_request_timeout(request.scope, UPLOAD_IDLE_TIMEOUT_S)
    try:
        with tempfile.TemporaryFile() as file:
            async for chunk in request.stream():
                if max(declared_bytes, file.tell() + len(chunk)) > MAX_BUNDLE_BYTES:
                    message = f"the body exceeds {MAX_BUNDLE_BYTES} bytes"
                    raise RequestError("invalid_request", message)
                await asyncio.to_thread(file.write, chunk)
                extend_request_timeout(request.scope, UPLOAD_IDLE_TIMEOUT_S)
            return map_file(file)
    except OSError as error:
        raise RefusedError(f"cannot store the upload in the temporary directory: {error}") from None


async def _read_body(request: Request, body_type: Any) -> Any:
    if body_type is bytes:
        return await _receive_bundle(request)
    content = await _receive_body(request, MAX_BODY_BYTES)
    try:
        document = msgspec.json.Decoder(float_hook=_parse_number).decode(content or b"{}")
        _check_text_lengths(document, "$")
        return msgspec.convert(document, body_type)
    except (ValueError, RecursionError) as error:
        raise RequestError("invalid_request", f"invalid body: {error}") from None


def _check_text_lengths(value: object, path: str) -> None:
    """A policy's own type cannot have this limit, because stored journals decode into it."""
    if isinstance(value, str) and len(value) > MAX_TEXT_LENGTH:
        raise ValueError(f"{path} has {len(value)} characters; the limit is {MAX_TEXT_LENGTH}")
    if isinstance(value, list):
        for item in value:
            _check_text_lengths(item, path)
    if isinstance(value, dict):
        for key, item in value.items():
            _check_text_lengths(key, f"a key of {path}")
            _check_text_lengths(item, f"{path[:80]}.{key}")


def _parse_number(text: str) -> float:
    """JSON Schema counts 4.0 as an integer."""
    number = float(text)
    return int(number) if number.is_integer() else number


def _convert(name: str, text: str, value_type: Any) -> Any:
    try:
        return msgspec.convert(text, value_type, strict=False)
    except msgspec.ValidationError as error:
        raise RequestError("invalid_request", f"{name}={text[:80]!r}: {error}") from None
