"""Generates the OpenAPI document from the declared operations."""

import collections
import http
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from hitless.cloud.api.operation import ERROR_STATUSES, Operation
from hitless.cloud.api.resources import Error, IdempotencyKey, Name

Document = dict[str, Any]


def build_document(operations: Sequence[Operation]) -> Document:
    components: Document = {}

    def get_schema(value_type: Any) -> Document:
        (schema,), referenced = msgspec.json.schema_components(
            [value_type], ref_template="#/components/schemas/{name}"
        )
        components.update(referenced)
        return schema

    paths: dict[str, Document] = collections.defaultdict(dict)
    for operation in operations:
        paths[operation.path][operation.method.lower()] = _describe_operation(operation, get_schema)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Tenant API", "version": "1"},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(operation: Operation, get_schema: Callable[[Any], Document]) -> Document:
    def describe_content(value_type: Any) -> Document:
        if value_type is None:
            return {}
        return {"content": {"application/json": {"schema": get_schema(value_type)}}}

    parameters = [
        ("query", field.name, field.type) for field in msgspec.structs.fields(operation.query_type)
    ]
    if "{id}" in operation.path:
        parameters.append(("path", "id", operation.id_type))
    if operation.access == "tenant":
        parameters.append(("header", "X-Tenant", Name))
        if operation.method != "GET":
            parameters.append(("header", "Idempotency-Key", IdempotencyKey))
    success = http.HTTPStatus(operation.status).phrase
    responses = {
        str(operation.status): {"description": success, **describe_content(operation.response_type)}
    }
    error_content = describe_content(Error)
    for status in sorted(set(ERROR_STATUSES.values())):
        codes = " or ".join(code for code, item in ERROR_STATUSES.items() if item == status)
        responses[str(status)] = {"description": codes, **error_content}
    description: Document = {
        "operationId": operation.handler.__name__,
        "summary": operation.handler.__doc__,
        "security": [] if operation.access == "public" else [{"bearer": []}],
        "parameters": [
            {
                "in": location,
                "name": name,
                "required": location == "path",
                "schema": get_schema(item),
            }
            for location, name, item in parameters
        ],
        "responses": responses,
    }
    if operation.body_type is not None:
        description["requestBody"] = {"required": True, **describe_content(operation.body_type)}
    return description
