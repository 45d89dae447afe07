"""The API operations of release 6, which are those of release 5."""

from hitless_cloud.releases.v5 import features as previous

FEATURES = previous.FEATURES
