"""The row format of release 2, which splits the label into its key and its value."""

import dataclasses

from hitless_cloud.releases.v1 import rows as previous
from hitless_cloud.services.api.rows import FieldFormat

ROW_FORMAT = dataclasses.replace(
    previous.ROW_FORMAT,
    label=FieldFormat(
        "CASE label_key WHEN '' THEN '' ELSE label_key || '=' || label_value END",
        {
            "label_key": "split_part({0}, '=', 1)",
            "label_value": "substr({0}, strpos({0}, '=') + 1)",
        },
    ),
)
ROW_FORMATS = {1: previous.ROW_FORMAT, 2: ROW_FORMAT}
