"""The row format of release 3, which stores the priority as an integer."""

import dataclasses

from hitless_cloud.releases.v2 import rows as previous
from hitless_cloud.services.api.rows import FieldFormat

ROW_FORMAT = dataclasses.replace(
    previous.ROW_FORMAT, priority=FieldFormat("priority_number", {"priority_number": "{0}"})
)
ROW_FORMATS = {2: previous.ROW_FORMAT, 3: ROW_FORMAT}
