"""The API operations of release 4, which are those of release 3."""

from hitless_cloud.releases.v3 import features as previous

FEATURES = previous.FEATURES
