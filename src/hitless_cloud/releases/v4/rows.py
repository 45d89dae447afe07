"""The row format of release 4."""

from hitless_cloud.releases.v3 import rows as previous

ROW_FORMAT = previous.ROW_FORMAT
ROW_FORMATS = {3: previous.ROW_FORMAT, 4: ROW_FORMAT}
