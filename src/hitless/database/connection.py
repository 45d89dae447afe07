"""A connection on which a transaction can defer work to its commit, and to the time after it."""

from collections.abc import Callable, Iterable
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
    """The public attributes belong to the current `Database.transaction`."""

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        # Sent in one message with COMMIT, so their locks do not last for a round trip.
        self.commit_statements: list[str] = []
        # Channels and keys, as for `Database.notify`. The server sends them after the commit.
        self.commit_notifications: list[tuple[str, Iterable[str]]] = []
        # Release the locks and the connection, and notify, before the wait for a quorum. That still
        # precedes the caller's result, and other sessions confirm their reads by a barrier too.
        self.commits_before_barrier = False
        self.on_commit: Callable[[], None] = lambda: None  # Called before that barrier.
        self._statement_names: dict[str, str] = {}  # By SQL, for the connection's whole life.
        self._unprepared: list[str] = []

    def format_call(self, sql: str, *arguments: str) -> str:
        """Return a commit statement that runs `sql` with SQL `arguments`, and reuses its plan."""
        if sql not in self._statement_names:
            self._statement_names[sql] = f"commit_statement_{len(self._statement_names)}"
            self._unprepared.append(sql)
        return f"EXECUTE {self._statement_names[sql]}({', '.join(arguments)})"

    async def prepare_calls(self) -> None:
        """Prepare what `format_call` has named since. A rollback does not undo this."""
        while self._unprepared:
            sql = self._unprepared[-1]
            await self.execute(f"PREPARE {self._statement_names[sql]} AS {sql}")
            self._unprepared.pop()

    def is_in_transaction(self) -> bool:
        """asyncpg's own method raises AttributeError once the connection is terminated."""
        return not self.is_closed() and bool(super().is_in_transaction())
