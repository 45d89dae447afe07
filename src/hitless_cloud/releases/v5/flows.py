"""The flow layout of release 5, which is that of release 4."""

from hitless_cloud.releases.v4 import flows as previous

LAYOUT = previous.LAYOUT
