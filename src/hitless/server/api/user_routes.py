"""`GET /v1/users`. Each server answers with its own users."""

from starlette.requests import Request
from starlette.responses import Response

from hitless.protocol.escaping import encode_json
from hitless.server.api.messages import UsersReply, UserStatus
from hitless.server.api.routing import Call, Endpoint
from hitless.server.leadership.leader import Leadership


def create_endpoints(leadership: Leadership) -> list[Endpoint]:
    def build_response() -> Response:
        store = leadership.users
        users = [
            UserStatus(u.name, u.role, u.get_expiry_time(), u.token_sha256[:8].lower())
            for u in store.load_users()
        ]
        reply = UsersReply(leadership.config.name, users, store.error)
        return Response(encode_json(reply), media_type="application/json")

    async def list_users(_call: Call) -> Response:
        """The users that this server accepts. A server that does not lead answers too."""
        return build_response()

    async def list_own_users(_request: Request, _body: None) -> Response:
        return build_response()

    return [Endpoint("GET", "/v1/users", "operator", list_users, UsersReply, None, list_own_users)]
