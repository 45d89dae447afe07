"""Message formats of release 1, in which every neutral type is its own wire type."""

from hitless_cloud.compat.codec import Codec, Formats

FORMATS: Formats = {}
CODEC = Codec({1: FORMATS})
