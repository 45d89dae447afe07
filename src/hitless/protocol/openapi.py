"""Turns msgspec types into the parts of an OpenAPI document."""

from collections.abc import Mapping
from typing import Any

import msgspec

Document = dict[str, Any]


class DocumentBuilder:
    def __init__(self) -> None:
        self._pending_schemas: list[tuple[Any, Document]] = []  # Each with its type.

    def describe_content(self, value_type: Any, media_type: str = "application/json") -> Document:
        if value_type is None:
            return {}
        return {"content": {media_type: {"schema": self._build_schema(value_type)}}}

    def describe_parameter(self, location: str, name: str, value_type: Any) -> Document:
        schema = self._build_schema(value_type)
        return {"in": location, "name": name, "required": location == "path", "schema": schema}

    def finish(self, title: str, paths: Mapping[str, Document]) -> Document:
        # In one call, since msgspec then gives distinct names to classes that share one.
        schemas, components = msgspec.json.schema_components(
            [value_type for value_type, _ in self._pending_schemas],
            ref_template="#/components/schemas/{name}",
        )
        for (_, pending), schema in zip(self._pending_schemas, schemas, strict=True):
            pending.update(schema)
        document = {
            "openapi": "3.1.0",
            "info": {"title": title, "version": "1"},
            "paths": dict(paths),
            "components": {
                "schemas": components,
                "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
            },
        }
        return dict(_translate_anchors(document))

    def _build_schema(self, value_type: Any) -> Document:
        """Return an object that `finish` fills."""
        schema: Document = {}
        self._pending_schemas.append((value_type, schema))
        return schema


def _translate_anchors(value: Any) -> Any:
    r"""JSON Schema's patterns have no \A and \Z, and its ^ and $ mean the same."""
    if isinstance(value, dict):
        return {
            key: item.replace(r"\A", "^").replace(r"\Z", "$")
            if key == "pattern" and isinstance(item, str)
            else _translate_anchors(item)
            for key, item in value.items()
        }
    return [_translate_anchors(item) for item in value] if isinstance(value, list) else value
