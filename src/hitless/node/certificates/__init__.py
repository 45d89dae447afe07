"""Issues, verifies and renews certificates."""
