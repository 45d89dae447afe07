"""The row format of release 1."""

from hitless_cloud.services.api.rows import FieldFormat, RowFormat

ROW_FORMAT = RowFormat(
    label=FieldFormat("label", {"label": "{0}"}),
    priority=FieldFormat("priority::integer", {"priority": "{0}::text"}),
)
ROW_FORMATS = {1: ROW_FORMAT}
