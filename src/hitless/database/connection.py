"""A connection on which a transaction can defer work to its commit, and to the time after it."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, TypeAlias

import asyncpg

if TYPE_CHECKING:
    BaseConnection: TypeAlias = asyncpg.Connection[asyncpg.Record]
else:
    BaseConnection = asyncpg.Connection


def quote_literal(text: str) -> str:
    """Return `text` as an SQL string constant, for statements that cannot have parameters."""
    if "\0" in text:
        raise ValueError(f"text {text!r} contains NUL")
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


def quote_array(items: Iterable[object], type_name: str = "text") -> str:
    """Return an SQL expression for the array of the `items` that are not None."""
    values = (str(item) for item in items if item is not None)
    escaped = (value.replace("\\", "\\\\").replace('"', '\\"') for value in values)
    elements = ",".join(f'"{value}"' for value in escaped)
    return f"{quote_literal('{' + elements + '}')}::{type_name}[]"


class Connection(BaseConnection):
    """Both lists belong to the current `Database.transaction`, and a rollback discards them."""

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        # Sent in one message with COMMIT, so their locks do not last for a round trip.
        self.commit_statements: list[str] = []
        # Channels and keys, as for `Database.notify`. The server sends them after the commit.
        self.commit_notifications: list[tuple[str, Iterable[str]]] = []
