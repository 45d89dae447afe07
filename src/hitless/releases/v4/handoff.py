"""Handoff state, version 4."""

from hitless.compat.codec import Codec, Formats
from hitless.releases.v3 import handoff as previous

FORMATS: Formats = {**previous.FORMATS}
STATE_CODEC = Codec({3: previous.FORMATS, 4: FORMATS})
