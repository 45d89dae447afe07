"""Handoff state, version 4."""

from hitless_cloud.compat.codec import Codec, Formats
from hitless_cloud.releases.v3 import handoff as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({3: previous.FORMATS, 4: FORMATS})
