"""Handoff state, version 1: the neutral types are their own wire types."""

from hitless_cloud.compat.codec import Codec, Formats

FORMATS: Formats = {}
STATE_CODEC = Codec({1: FORMATS})
