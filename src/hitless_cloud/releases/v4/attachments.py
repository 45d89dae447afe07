"""Version 4 of the storage agent's state file."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v3 import attachments as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({3: previous.FORMATS, 4: FORMATS})
