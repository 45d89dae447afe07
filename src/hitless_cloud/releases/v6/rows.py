"""The row format of release 6."""

from hitless_cloud.releases.v5 import rows as previous

ROW_FORMAT = previous.ROW_FORMAT
ROW_FORMATS = {5: previous.ROW_FORMAT, 6: ROW_FORMAT}
