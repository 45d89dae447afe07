"""One adapter for each kind of cloud."""
