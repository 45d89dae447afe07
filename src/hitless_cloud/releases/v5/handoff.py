"""Handoff state, version 5."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v4 import handoff as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({4: previous.FORMATS, 5: FORMATS})
