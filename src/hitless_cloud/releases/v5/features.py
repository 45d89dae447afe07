"""The API operations of release 5, which are those of release 4."""

from hitless_cloud.releases.v4 import features as previous

FEATURES = previous.FEATURES
