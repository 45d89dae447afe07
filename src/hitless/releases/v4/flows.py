"""Flow layout 4."""

from hitless.releases.v3 import flows as previous

LAYOUT = previous.LAYOUT
