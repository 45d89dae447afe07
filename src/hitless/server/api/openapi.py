"""The operator API's OpenAPI description, generated from its endpoints."""

import collections
import http
import inspect
import re
from collections.abc import Sequence
from typing import Any

import msgspec

from hitless.protocol.logs import LineCount
from hitless.protocol.openapi import Document, DocumentBuilder
from hitless.server.api.messages import ErrorReply, Text
from hitless.server.api.routing import STATUS_CODES, Endpoint, PathName, SequenceNumber

_MEDIA_TYPES = {"/v1/events": "application/x-ndjson", "/metrics": "text/plain"}
_PAGED_PATHS = ("/v1/history", "/v1/events")


def build_document(endpoints: Sequence[Endpoint]) -> Document:
    builder = DocumentBuilder()
    paths: dict[str, Document] = collections.defaultdict(dict)
    for endpoint in endpoints:
        paths[endpoint.path][endpoint.method.lower()] = _describe_endpoint(endpoint, builder)
    return builder.finish("hitless operator API", paths)


def _describe_endpoint(endpoint: Endpoint, builder: DocumentBuilder) -> Document:
    parameters: list[tuple[str, str, Any]] = [
        ("path", name, PathName) for name in re.findall(r"\{(\w+)\}", endpoint.path)
    ]
    if endpoint.path in _PAGED_PATHS:
        parameters.append(("query", "after", SequenceNumber))
    if endpoint.path in ("/v1/hosts", "/v1/dashboard/hosts"):
        parameters.append(("query", "selector", Text))
    if endpoint.path == "/v1/report":
        parameters += [("query", "to", str), ("query", "ticket", str), ("query", "all", bool)]
    if endpoint.path.endswith("/nodes/{node}/logs"):
        parameters += [("query", "lines", LineCount), ("query", "component", Text)]
    if endpoint.request_type is bytes:
        parameters.append(("query", "replace", bool))
    media_type = _MEDIA_TYPES.get(endpoint.path, "application/json")
    responses = {200: builder.describe_content(endpoint.reply_type, media_type)}
    responses |= dict.fromkeys(STATUS_CODES.values(), builder.describe_content(ErrorReply))
    description: Document = {
        "operationId": endpoint.handler.__name__,
        "summary": inspect.getdoc(endpoint.handler),
        "description": f"Needs the role {endpoint.role}.",
        "security": [{"bearer": []}],
        "parameters": [builder.describe_parameter(*parameter) for parameter in parameters],
        "responses": {
            str(status): {"description": http.HTTPStatus(status).phrase, **content}
            for status, content in responses.items()
        },
    }
    if endpoint.request_type is bytes:
        binary = {"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}}
        description["requestBody"] = {"required": True, "content": binary}
    elif endpoint.request_type is not None:
        is_required = any(field.required for field in msgspec.structs.fields(endpoint.request_type))
        content = builder.describe_content(endpoint.request_type)
        description["requestBody"] = {"required": is_required, **content}
    return description
