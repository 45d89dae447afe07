"""The flow layout of release 6, which is that of release 5."""

from hitless_cloud.releases.v5 import flows as previous

LAYOUT = previous.LAYOUT
