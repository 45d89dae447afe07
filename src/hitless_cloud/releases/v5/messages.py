"""Message formats of release 5."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v4 import messages as previous

FORMATS: Formats = {**previous.FORMATS}
CODEC = Codec({4: previous.FORMATS, 5: FORMATS})
