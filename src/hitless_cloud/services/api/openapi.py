"""Generates the OpenAPI document from the declared operations."""

import collections
import http
from collections.abc import Sequence

import msgspec

from hitless.protocol.configuration import Name
from hitless.protocol.openapi import Document, DocumentBuilder
from hitless_cloud.services.api.operation import ERROR_STATUSES, ApiOperation
from hitless_cloud.services.api.resources import Error, IdempotencyKey


def build_document(operations: Sequence[ApiOperation]) -> Document:
    builder = DocumentBuilder()
    paths: dict[str, Document] = collections.defaultdict(dict)
    for operation in operations:
        paths[operation.path][operation.method.lower()] = _describe_operation(builder, operation)
    return builder.finish("Tenant API", paths)


def _describe_operation(builder: DocumentBuilder, operation: ApiOperation) -> Document:
    parameters = [
        ("query", field.name, field.type) for field in msgspec.structs.fields(operation.query_type)
    ]
    if "{id}" in operation.path:
        parameters.append(("path", "id", operation.id_type))
    if operation.access == "tenant":
        parameters.append(("header", "X-Tenant", Name))
    if operation.method != "GET":
        parameters.append(("header", "Idempotency-Key", IdempotencyKey))
    responses = {
        str(operation.status): {
            "description": http.HTTPStatus(operation.status).phrase,
            **builder.describe_content(operation.response_type),
        }
    }
    error_content = builder.describe_content(Error)
    for status in sorted(set(ERROR_STATUSES.values())):
        codes = " or ".join(code for code, item in ERROR_STATUSES.items() if item == status)
        responses[str(status)] = {"description": codes, **error_content}
    description: Document = {
        "operationId": operation.handler.__name__,
        "summary": operation.handler.__doc__,
        "security": [] if operation.access == "public" else [{"bearer": []}],
        "parameters": [builder.describe_parameter(*parameter) for parameter in parameters],
        "responses": responses,
    }
    if operation.body_type is not None:
        content = builder.describe_content(operation.body_type)
        description["requestBody"] = {"required": True, **content}
    return description
