"""The row format of `servers`, which each release defines."""

import dataclasses
from collections.abc import Mapping


@dataclasses.dataclass(frozen=True)
class FieldFormat:
    """How one API field is stored."""

    read_sql: str  # An expression over the columns.
    write_sql: Mapping[str, str]  # By column: an expression in which {0} is the field's value.


@dataclasses.dataclass(frozen=True)
class RowFormat:
    label: FieldFormat
    priority: FieldFormat

    def get_select_list(self) -> str:
        return f"{self.label.read_sql} AS label, {self.priority.read_sql} AS priority"

    def get_assignments(self, label_sql: str, priority_sql: str) -> dict[str, str]:
        """Return the expression for each column, given those for the fields' values."""
        return {
            column: template.format(value_sql)
            for field, value_sql in ((self.label, label_sql), (self.priority, priority_sql))
            for column, template in field.write_sql.items()
        }
