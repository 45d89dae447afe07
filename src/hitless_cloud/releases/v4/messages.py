"""Message formats of release 4."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v3 import messages as previous

FORMATS: Formats = {**previous.FORMATS}
CODEC = Codec({3: previous.FORMATS, 4: FORMATS})
