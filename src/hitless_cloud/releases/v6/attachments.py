"""Version 6 of the storage agent's state file."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v5 import attachments as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({5: previous.FORMATS, 6: FORMATS})
