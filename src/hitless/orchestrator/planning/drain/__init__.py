"""Empties hosts by live migration, within memory, bandwidth and placement constraints."""
