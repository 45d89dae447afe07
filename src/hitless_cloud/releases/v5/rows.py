"""The row format of release 5."""

from hitless_cloud.releases.v4 import rows as previous

ROW_FORMAT = previous.ROW_FORMAT
ROW_FORMATS = {4: previous.ROW_FORMAT, 5: ROW_FORMAT}
