"""Version 5 of the storage agent's state file."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v4 import attachments as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({4: previous.FORMATS, 5: FORMATS})
